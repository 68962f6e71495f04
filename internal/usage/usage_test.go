package usage

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/must"
)

func recordReads(m *Meter, path string, count int) {
	for range count {
		m.Record(&Request{KeyID: "key", Path: object.Path(path), Status: 200, SentBytes: 10})
	}
}

func TestManyNamesAreBoundedAndLoseNoRequest(t *testing.T) {
	const writerCount, nameCount = 4, 3000
	m := NewMeter(nil)
	var group sync.WaitGroup
	for writer := range writerCount {
		group.Go(func() {
			for i := range nameCount {
				m.Record(&Request{KeyID: fmt.Sprint(writer, "-", i), Path: object.Path(fmt.Sprintf("b/%d-%d/file", writer, i)), Status: 200})
			}
		})
	}
	group.Wait()
	byKey, byPrefix := m.GetCounts()
	for limit, byName := range map[int]map[string]Counts{MaxKeyCount: byKey, MaxPrefixCount: byPrefix} {
		var total Counts
		for _, counts := range byName {
			total = total.Add(counts)
		}
		if len(byName) != limit+1 || total[Requests] != writerCount*nameCount {
			t.Errorf("%d names have %d requests, expected %d and %d", len(byName), total[Requests], limit+1, writerCount*nameCount)
		}
	}
}

func TestLongPrefixHasNoRow(t *testing.T) {
	m, longest := NewMeter(nil), "b/"+strings.Repeat("x", MaxPrefixLength-3)+"/"
	recordReads(m, longest+"file", 1)
	recordReads(m, "b"+longest+"file", 2)
	if _, byPrefix := m.GetCounts(); len(byPrefix) != 2 || byPrefix[longest][Requests] != 1 || byPrefix[OtherName][Requests] != 2 {
		t.Errorf("the counts are %v, expected 1 request of the prefix of %d bytes and 2 others", byPrefix, MaxPrefixLength)
	}
}

func TestRefusedRequestNamesNoPrefix(t *testing.T) {
	m := NewMeter(nil)
	for _, status := range []int{400, 403, 405, 501} {
		m.Record(&Request{KeyID: "key", Path: "b/forbidden/file", Status: status})
	}
	if _, byPrefix := m.GetCounts(); len(byPrefix) != 1 || byPrefix[OtherName][Requests] != 4 {
		t.Errorf("the counts are %v, expected 4 requests without a prefix", byPrefix)
	}
}

func TestBusyNameReplacesOnlyAnIdleRow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewMeter(nil)
		recordRound := func(firstIndex int, latePath string) (hasRow bool) {
			for range 200 {
				for i := firstIndex; i < MaxPrefixCount; i++ {
					recordReads(m, fmt.Sprintf("b/%d/file", i), 1)
				}
				recordReads(m, latePath+"file", 1)
			}
			_, byPrefix := m.GetCounts()
			return byPrefix[latePath] != Counts{}
		}
		if recordRound(0, "b/late/") {
			t.Error("a name replaced a row that is as busy")
		}
		time.Sleep(2 * windowLength)
		if !recordRound(1, "b/late/") {
			t.Error("a busy name did not replace an idle row")
		}
		if _, byPrefix := m.GetCounts(); byPrefix["b/0/"] != (Counts{}) {
			t.Error("the idle row is not the one that was replaced")
		}
	})
}

func TestTallyCountsEachHitWithoutAllocation(t *testing.T) {
	m := NewMeter(nil)
	tally := m.NewTally("host", "key")
	paths := []object.Path{"b/0/x", "b/1/x", "b/0/y/z", "b/2/x", "b/3/x", "b/4/x", "b/file", "b/0/x"}
	addHits := func(paths []object.Path) {
		for _, path := range paths {
			tally.AddHit("Read", path, 7)
		}
	}
	addHits(paths)
	tally.Flush()
	byKey, byPrefix := m.GetCounts()
	if byKey["key"] != (Counts{Requests: 8, SentBytes: 56}) || byPrefix["b/0/"][Requests] != 3 || byPrefix["b/"][SentBytes] != 7 || len(byPrefix) != 6 {
		t.Errorf("the counts are %v and %v", byKey, byPrefix)
	}
	if count := testing.AllocsPerRun(100, func() { addHits(paths[:5]) }); count != 0 {
		t.Errorf("hits make %g allocations", count)
	}
}

func TestLogSurvivesRotationAndAnyKey(t *testing.T) {
	const key = "b/\xff\"\\\n%41é"
	path := filepath.Join(t.TempDir(), "access.log")
	log, err := OpenLog(path, slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	if err := os.Rename(path, path+".1"); err != nil {
		t.Fatal(err)
	}
	recordReads(NewMeter(log), key, 1)
	log.Close()
	<-log.done
	var line struct{ Path string }
	content, _ := os.ReadFile(path)
	err = json.Unmarshal(content, &line)
	if decoded, _ := url.PathUnescape(line.Path); err != nil || decoded != key {
		t.Errorf("the log has %q (%v), expected the path %q", content, err, key)
	}
}

func TestLogToPipeWithoutReaderDropsLines(t *testing.T) {
	const childVariable = "RINGCACHE_TEST_LOG_CHILD"
	if os.Getenv(childVariable) != "" {
		log := must.Get(OpenLog("-", slog.Default()))
		m := NewMeter(log)
		recordReads(m, "b/file", 1)
		log.Close()
		<-log.done
		fmt.Fprintln(os.Stderr, "dropped lines:", m.CountDroppedLogLines())
		return
	}
	reader, writer, err := os.Pipe()
	must.Get(0, errors.Join(err, reader.Close()))
	defer writer.Close()
	var output strings.Builder
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env, child.Stdout, child.Stderr = append(os.Environ(), childVariable+"=1"), writer, &output
	if err := child.Run(); !strings.Contains(output.String(), "dropped lines: 1\n") {
		t.Errorf("the process ended with %v and the output %q, expected 1 dropped line", err, output.String())
	}
}

func TestStalledLogDropsAndCountsLines(t *testing.T) {
	m := NewMeter(&Log{}) // Nothing takes its pending lines.
	recordReads(m, "b/"+strings.Repeat("x", 1000), 10000)
	if written := int64(strings.Count(string(m.log.pending), "\n")); len(m.log.pending) > maxPendingLogSize || written+m.CountDroppedLogLines() != 10000 {
		t.Errorf("%d lines of %d bytes are pending, and %d dropped", written, len(m.log.pending), m.CountDroppedLogLines())
	}
}

func TestQuantileIsInTheBucketOfItsDuration(t *testing.T) {
	var h Histogram
	h.Record(time.Microsecond, 980)
	earlier := h.GetLatencies()
	h.Record(time.Second, 20)
	latencies := h.GetLatencies()
	if median, p99 := latencies.EstimateQuantile(0.5), latencies.EstimateQuantile(0.99); median > 33*time.Microsecond || p99 < time.Second/2 || p99 > 2*time.Second {
		t.Errorf("the median is %v and p99 is %v", median, p99)
	}
	if count := latencies.Subtract(earlier).Count(); count != 20 {
		t.Errorf("the difference has %d durations, expected 20", count)
	}
}

func BenchmarkHit(b *testing.B) {
	for _, batchSize := range []int{1, 32} {
		b.Run(fmt.Sprint("native/batch=", batchSize), func(b *testing.B) {
			m := NewMeter(nil)
			b.ReportAllocs()
			b.RunParallel(func(iterations *testing.PB) {
				tally := m.NewTally("host", "key")
				for count := 1; iterations.Next(); count++ {
					if tally.AddHit("Read", "bucket/train/000123.jpg", 100); count%batchSize == 0 {
						tally.Flush()
						m.RecordHitLatency(time.Microsecond, int64(batchSize))
					}
				}
			})
		})
	}
	b.Run("s3", func(b *testing.B) {
		m := NewMeter(nil)
		b.ReportAllocs()
		b.RunParallel(func(iterations *testing.PB) {
			for iterations.Next() {
				recordReads(m, "bucket/train/000123.jpg", 1)
			}
		})
	})
}
