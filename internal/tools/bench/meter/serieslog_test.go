package meter

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestSeriesLogWritesEachSecondAsItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, output := NewSeriesLog(), new(bytes.Buffer)
		ctx, cancel := context.WithCancel(t.Context())
		result, start := make(chan error), time.Now().Add(10*time.Second)
		go func() { result <- log.WriteLines(ctx, output, start) }()
		time.Sleep(10500 * time.Millisecond)
		log.Record(0, &Outcome{Operation: Stat}, 5*time.Millisecond, false)
		log.Record(1, &Outcome{Operation: List, Err: errors.New("refused")}, time.Second, false)
		time.Sleep(2 * time.Second)
		log.Record(0, &Outcome{Operation: Stat, Err: errors.New("outdated")}, time.Second, true)
		cancel()
		if err := <-result; err != nil {
			t.Fatal(err)
		}

		var lines []SeriesLine
		for decoder := json.NewDecoder(output); decoder.More(); {
			var line SeriesLine
			if err := decoder.Decode(&line); err != nil || line.Index != len(lines) {
				t.Fatalf("line %d is of second %d, with error %v", len(lines), line.Index, err)
			}
			lines = append(lines, line)
		}
		if len(lines) != 3 {
			t.Fatalf("the log has %d lines, expected 3", len(lines))
		}
		if l := lines[0]; l.Operations != 1 || l.SmallLatency.Count() != 1 || l.CountsByOperation["list"] != 1 || l.WrongAnswers != 0 {
			t.Errorf("second 0 is %+v, expected one stat and one failed listing", l)
		}
		if l := lines[1]; l.Operations+l.Errors != 0 || l.FirstError != "" {
			t.Errorf("second 1 is %+v, expected it to be empty", l)
		}
		if l := lines[2]; l.WrongAnswers != 1 || l.FirstError != "outdated" {
			t.Errorf("second 2 is %+v, expected one wrong answer", l)
		}
	})
}
