package store

import (
	"context"
	"sync"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

// RequestHandle is the scheduler.Handle of the store requests of a context, which all use one Client. Unlike the end of the
// context, Cancel lets an attempt that was sent finish: the store does that work anyway, and aborting the attempt
// would close its connection.
type RequestHandle struct {
	mutex       sync.Mutex
	demand      scheduler.Demand
	isCancelled bool
	scheduler   *scheduler.Scheduler
	requests    []*scheduler.Request
}

// NewRequestHandle returns a RequestHandle with the given demand.
func NewRequestHandle(demand scheduler.Demand) *RequestHandle { return &RequestHandle{demand: demand} }

type requestHandleKey struct{}

// WithRequestHandle returns a context whose store requests handle controls. Without one, or with nil, each is a foreground
// request of the context's access key.
func WithRequestHandle(ctx context.Context, handle *RequestHandle) context.Context {
	return context.WithValue(ctx, requestHandleKey{}, handle)
}

// GetRequestHandle returns the RequestHandle of ctx, or nil.
func GetRequestHandle(ctx context.Context) *RequestHandle {
	handle, _ := ctx.Value(requestHandleKey{}).(*RequestHandle)
	return handle
}

// Cancel implements scheduler.Handle.
func (h *RequestHandle) Cancel() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isCancelled = true
	for _, request := range h.requests {
		h.scheduler.Cancel(request)
	}
}

// SetDemand implements scheduler.Handle.
func (h *RequestHandle) SetDemand(demand scheduler.Demand) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.demand = demand
	for _, request := range h.requests {
		h.scheduler.SetDemand(request, demand)
	}
}

// applyRequestHandle sets the demand of a request that has not been submitted, and puts it under the RequestHandle of ctx.
func applyRequestHandle(ctx context.Context, owner *scheduler.Scheduler, request *scheduler.Request) {
	h := GetRequestHandle(ctx)
	if h == nil {
		request.Demand.AccessKeyID = auth.GetKeyID(ctx)
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	request.Demand, h.scheduler, h.requests = h.demand, owner, append(h.requests, request)
	if h.isCancelled {
		owner.Cancel(request)
	}
}
