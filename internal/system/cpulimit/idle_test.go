package cpulimit

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

func TestIdleMeterMeasuresOnlyOnRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter, startedAt, readCount := NewIdleMeter(), time.Now(), 0
		meter.readTimes = func() (idle, total float64) {
			readCount++
			elapsed := float64(time.Since(startedAt))
			return elapsed / 4, elapsed
		}
		ctx, cancel := context.WithCancel(t.Context())
		go meter.Run(ctx)
		time.Sleep(time.Minute)
		first := meter.GetIdleShare()
		time.Sleep(time.Minute)
		cancel()
		synctest.Wait()
		if second := meter.GetIdleShare(); first != 1 || second != 0.25 || readCount != 2 {
			t.Errorf("the shares are %v and %v after %d reads, expected 1 and 0.25 after 2", first, second, readCount)
		}
	})
}

func TestProcessorTimesAreReadOnLinux(t *testing.T) {
	if idle, total := readProcessorTimes(); runtime.GOOS == "linux" && (idle <= 0 || total <= idle) {
		t.Errorf("%v of %v seconds were idle, expected a part", idle, total)
	}
}
