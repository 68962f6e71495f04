package scheduler

import (
	"cmp"
	"slices"
)

// quota is a resource of which requests hold different amounts until they are released. The last one to pass can
// exceed the limit, so that no request is too large.
type quota struct {
	limiter
	used     int64
	getLimit func() int64
}

func (q *quota) isAvailable(*Scheduler) bool { return q.used < q.getLimit() }

// acquire takes one transfer. bodyMemory and unansweredQuota have their own.
func (q *quota) acquire(r *Request) { q.resize(&r.heldTransfers, 1) }

// unansweredQuota bounds the requests of hanging prefixes that await a response. Fair turns alone would give them the
// whole window, because each keeps its slot a hundred times as long as another request.
type unansweredQuota struct{ quota }

func (q *unansweredQuota) acquire(r *Request) { q.resize(&r.heldUnanswered, 1) }

func (q *quota) resize(held *int64, amount int64) { q.used, *held = q.used-*held+amount, amount }

// bodyMemory is the quota of the buffers into which GET bodies are read, in bytes.
type bodyMemory struct {
	quota
	// bufferSize is the most that one body needs at a time. It is 0 if there is no limit.
	limit, bufferSize int64
	// meanSize is the smoothed need of the bodies whose size was not known.
	meanSize int64
	// usedByKey has the access keys that hold memory.
	usedByKey map[string]int64
}

func (s *Scheduler) initializeQuotas() {
	s.transfers.resource, s.memory.resource = &s.transfers, &s.memory
	s.transfers.getLimit = func() int64 { return int64(s.concurrency.connectionLimit / 2) }
	s.unanswered.resource = &s.unanswered
	s.unanswered.getLimit = func() int64 { return int64(min(s.concurrency.window, s.concurrency.connectionLimit) / 2) }
	s.memory.getLimit = func() int64 { return s.memory.limit }
	s.memory.usedByKey = map[string]int64{}
}

func (m *bodyMemory) acquire(r *Request) {
	r.chargedKeyID = r.Priority.AccessKeyID
	m.setShare(r, min(cmp.Or(r.BodySize, m.meanSize), m.bufferSize))
}

func (m *bodyMemory) setShare(r *Request, byteCount int64) {
	if byteCount == r.heldBytes {
		return
	}
	m.usedByKey[r.chargedKeyID] += byteCount - r.heldBytes
	if m.usedByKey[r.chargedKeyID] == 0 {
		delete(m.usedByKey, r.chargedKeyID)
	}
	m.resize(&r.heldBytes, byteCount)
}

// selectAccessKey returns the flow of the waiting access key that holds the least memory. Equal turns would not be
// fair: a large body keeps its buffer hundreds of times as long as a small one, and its size is seldom known in advance.
func (m *bodyMemory) selectAccessKey() *flow {
	return slices.MinFunc(m.flows.children, func(a, b *flow) int {
		return cmp.Or(cmp.Compare(m.usedByKey[a.name], m.usedByKey[b.name]), cmp.Compare(a.tag, b.tag))
	})
}

// LimitBodyMemory makes each GET reserve the size of its body, up to bufferSize, out of limit before it is sent.
func (s *Scheduler) LimitBodyMemory(limit, bufferSize int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.memory.limit, s.memory.bufferSize = max(limit, bufferSize), bufferSize
}

// recordBodySize corrects the reservation of r.
func (m *bodyMemory) recordBodySize(r *Request, size int64) {
	size = min(size, m.bufferSize)
	if r.BodySize == 0 {
		m.meanSize += (size - m.meanSize) / latencySmoothing
	}
	m.setShare(r, size)
}
