package meter

import (
	"context"
	"encoding/json"
	"io"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
)

// SeriesLog writes the operations of each second as that second ends. Unlike a Report, it waits for no operation and no
// server, so a generator that is overloaded or killed still leaves its results. It is safe for concurrent use.
type SeriesLog struct {
	recorder *Recorder

	mu       sync.Mutex
	failures Failures
}

// Failures are the failed operations of one second.
type Failures struct {
	CountsByOperation map[string]int64 `json:"errors_by_operation,omitempty"`
	WrongAnswers      int64            `json:"wrong_answers,omitempty"`
	FirstError        string           `json:"first_error,omitempty"`
}

// SeriesLine is one line of a SeriesLog. Index counts the seconds from the log's start.
type SeriesLine struct {
	Index int `json:"second"`
	Second
	Failures
}

// NewSeriesLog returns a log without operations.
func NewSeriesLog() *SeriesLog { return &SeriesLog{recorder: NewRecorder()} }

// Record adds an outcome to the current second.
func (l *SeriesLog) Record(callerIndex int, outcome *Outcome, latency time.Duration, isWrongAnswer bool) {
	l.recorder.Record(callerIndex, outcome, latency)
	if outcome.Err == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.failures.CountsByOperation == nil {
		l.failures = Failures{CountsByOperation: map[string]int64{}, FirstError: outcome.Err.Error()}
	}
	l.failures.CountsByOperation[outcome.Operation.String()]++
	if isWrongAnswer {
		l.failures.WrongAnswers++
	}
}

// WriteLines writes a line of JSON at the end of each second after start, and a last one when ctx ends. The seconds that
// pass while the process is stalled have no line.
func (l *SeriesLog) WriteLines(ctx context.Context, output io.Writer, start time.Time) error {
	for isLast := false; !isLast; {
		line := SeriesLine{Index: int(max(time.Since(start), 0) / time.Second)}
		isLast = clock.Sleep(ctx, time.Until(start.Add(time.Duration(line.Index+1)*time.Second))) != nil
		line.Second = l.recorder.takeSecond()
		line.SmallP99 = line.SmallLatency.GetMilliseconds(99)
		l.mu.Lock()
		line.Failures, l.failures = l.failures, Failures{}
		l.mu.Unlock()
		if err := json.NewEncoder(output).Encode(line); err != nil {
			return err
		}
	}
	return nil
}
