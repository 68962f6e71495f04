package readguard

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/timeouts"
)

// If a worker is both the endpoint and the owner, one crash loses both records. So its successor for the path, which
// becomes the owner after that crash, keeps the record too.

const (
	readsCall = "guard-reads"
	// flushTimeout is shorter than verdictTimeout, because a flush delays the next for every successor.
	verdictTimeout, flushTimeout = timeouts.SuccessorVerdict, time.Second
	// A read whose verdict the endpoint does not need is sent within flushDelay, unless maxQueuedReads are waiting.
	flushDelay, maxQueuedReads = 10 * time.Millisecond, 1024
)

// servedRead is a response that an endpoint tells a successor of.
type servedRead struct {
	_      struct{} `cbor:",toarray"`
	Path   object.Path
	Reader native.Reader
	Info   object.Info
}

// readQueue holds the reads that have not been sent, by successor.
type readQueue struct {
	// flushMutex keeps the batches in order.
	flushMutex, mutex sync.Mutex
	reads             map[*native.Remote][]servedRead
	count             int
	// flushed is closed once the latest batch has been sent. It is nil before the first.
	flushed chan struct{}
}

// handleReads returns the verdict on the last of reads.
func (o *Owner) handleReads(ctx context.Context, _ *auth.Key, reads []servedRead) (_ struct{}, err error) {
	receivedAt := time.Now().Add(-maxAdmissionDelay)
	for i := range reads {
		err = o.admit(ctx, &native.StatRequest{Path: reads[i].Path, Reader: reads[i].Reader}, &reads[i].Info, receivedAt)
	}
	return struct{}{}, err
}

func sendReads(ctx context.Context, successor *native.Remote, timeout time.Duration, reads ...servedRead) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := native.CallMethod[struct{}](ctx, successor, readsCall, reads)
	return err
}

func (q *readQueue) add(successor *native.Remote, read *servedRead) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.reads == nil {
		q.reads, q.flushed = map[*native.Remote][]servedRead{}, make(chan struct{})
		time.AfterFunc(flushDelay, q.flush)
	}
	if q.count < maxQueuedReads {
		q.reads[successor], q.count = append(q.reads[successor], *read), q.count+1
	}
}

func (q *readQueue) flush() {
	q.flushMutex.Lock()
	defer q.flushMutex.Unlock()
	q.mutex.Lock()
	defer close(q.flushed)
	batches := q.reads
	q.reads, q.count = nil, 0
	q.mutex.Unlock()
	var senders sync.WaitGroup
	for successor, reads := range batches {
		senders.Go(func() { _ = sendReads(context.Background(), successor, flushTimeout, reads...) }) // The endpoint still has its records.
	}
	senders.Wait()
}

// waitForFlush returns once the reads that have been added are sent or lost.
func (q *readQueue) waitForFlush() {
	q.mutex.Lock()
	flushed := q.flushed
	q.mutex.Unlock()
	if flushed != nil {
		<-flushed
	}
}

// admitAtSuccessor waits only for a range that the endpoint has no record for. It returns nil if there is no answer.
func (g *Guard) admitAtSuccessor(ctx context.Context, request *Request, response *Response) error {
	if g.localOwner == nil {
		return nil
	}
	successor := g.cluster.GetSuccessor(request.Path)
	if successor == nil {
		return nil
	}
	read := servedRead{
		Path: request.Path.Clone(), Reader: g.NewReader(request, response.Kind, response.Range),
		Info: object.Info{Fingerprint: response.Version, Attributes: response.Attributes},
	}
	if response.Kind != Ranged || !read.Reader.IsNew {
		g.successorReads.add(successor, &read)
	} else if errors.Is(sendReads(ctx, successor.ChargeTo(g.caller), verdictTimeout, read), ErrObjectChanged) {
		return ErrObjectChanged
	}
	return nil
}

// querySuccessor is queryOwner for the successor.
func (g *Guard) querySuccessor(ctx context.Context, query *mutationQuery, state *mutationState) error {
	successor := g.cluster.GetSuccessor(query.Path)
	if successor == nil {
		return nil
	}
	if !query.Reader.IsNew {
		g.successorReads.waitForFlush() // A read must not arrive after the mutation that ends its record.
	}
	query.IsForSuccessor = true
	answer, err := native.CallMethod[mutationAnswer](ctx, successor.ChargeTo(g.caller), mutationCall, query)
	state.merge(query.Path, &answer)
	if errors.Is(err, rpc.ErrDisconnected) {
		return nil
	}
	return err
}
