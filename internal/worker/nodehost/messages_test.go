package nodehost

import (
	"testing"
	"testing/synctest"
)

func TestEnvelopeBacklogIsBoundedAndDelaysNoHeartbeat(t *testing.T) {
	const payloadSize, envelopeCount = 1<<20 - envelopeOverhead, 100
	synctest.Test(t, func(t *testing.T) {
		r, release, handledCount, countAtHeartbeat := New(Config{}), make(chan struct{}), 0, -1
		defer r.Close()
		r.queue.push(routine, func() { <-release })
		synctest.Wait()
		go func() {
			for range envelopeCount {
				r.submitEnvelope(r.queue.push, shared, payloadSize, r.isQueueFull(payloadSize), func() { handledCount++ })
			}
		}()
		synctest.Wait()
		if length, expected := r.queue.getLength(), maxQueuedEnvelopeBytes>>20+1; length != expected {
			t.Errorf("%d envelopes are queued, expected %d", length, expected)
		}
		if r.TryHandleMessage([]byte{controlClass}) {
			t.Error("TryHandleMessage took a message for a full queue, expected false")
		}
		r.queue.push(heartbeat, func() { countAtHeartbeat = handledCount })
		close(release)
		synctest.Wait()
		if countAtHeartbeat != 0 || handledCount != envelopeCount {
			t.Errorf("the heartbeat ran after %d of %d envelopes, expected 0 of %d", countAtHeartbeat, handledCount, envelopeCount)
		}
	})
}
