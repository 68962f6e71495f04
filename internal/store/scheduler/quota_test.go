package scheduler

import "testing"

func TestFreedBodyMemoryGoesToTheAccessKeyThatHoldsLeast(t *testing.T) {
	const bufferSize, bufferCount, smallCount = 1 << 20, 4, 20
	s := newModel(1).workers[0]
	s.LimitBodyMemory(bufferCount*bufferSize, bufferSize)
	var sent []*Request
	submit := func(accessKeyID string, bodySize int64, count int) {
		for range count {
			r := &Request{Path: "b/p/key", Kind: KindGet, BodySize: bodySize, Priority: Priority{AccessKeyID: accessKeyID}}
			r.OnAdmit = func(error) { sent = append(sent, r) }
			s.Submit(r)
		}
	}
	submit("large", 8*bufferSize, 3*bufferCount)
	submit("small", 4096, smallCount)
	s.Release(sent[0])
	sentSmallCount := 0
	for _, r := range sent {
		if r.Priority.AccessKeyID == "small" {
			sentSmallCount++
		}
	}
	if sentSmallCount != smallCount {
		t.Errorf("one freed buffer admitted %d small GETs, expected %d", sentSmallCount, smallCount)
	}
}
