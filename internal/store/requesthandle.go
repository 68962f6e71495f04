package store

import (
	"sync"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
)

// RequestHandle is the scheduler.Handle of the store requests of Client.WithRequestHandle. Unlike the end of their
// context, Cancel lets an attempt that was sent finish: the store does that work anyway, and aborting the attempt
// would close its connection.
type RequestHandle struct {
	mutex       sync.Mutex
	priority    scheduler.Priority
	isCancelled bool
	scheduler   *scheduler.Scheduler
	requests    []*scheduler.Request
}

// NewRequestHandle returns a RequestHandle with the given priority.
func NewRequestHandle(priority scheduler.Priority) *RequestHandle {
	return &RequestHandle{priority: priority}
}

// WithRequestHandle returns a Client whose requests handle controls. It shares the connections and the scheduler of c.
func (c *Client) WithRequestHandle(handle *RequestHandle) *Client {
	return &Client{clientState: c.clientState, handle: handle, caller: c.caller}
}

// ForCaller returns a Client whose requests are charged to caller. It shares the connections and the scheduler of c.
func (c *Client) ForCaller(caller object.Caller) *Client {
	return &Client{clientState: c.clientState, caller: caller}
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

// SetPriority implements scheduler.Handle.
func (h *RequestHandle) SetPriority(priority scheduler.Priority) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.priority = priority
	for _, request := range h.requests {
		h.scheduler.SetPriority(request, priority)
	}
}

// applyRequestHandle sets the priority of a request that has not been submitted, and puts it under the handle of c.
func (c *Client) applyRequestHandle(request *scheduler.Request) (keyID string) {
	h, owner := c.handle, c.scheduler
	if h == nil {
		request.Priority.AccessKeyID = c.caller.KeyID
		return c.caller.KeyID
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	request.Priority, h.scheduler, h.requests = h.priority, owner, append(h.requests, request)
	if h.isCancelled {
		owner.Cancel(request)
	}
	return h.priority.AccessKeyID
}
