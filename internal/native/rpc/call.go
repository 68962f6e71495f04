package rpc

import "sync"

// Call is one request and its response. Calls are pooled, so a round trip allocates nothing.
type Call struct {
	Method uint8
	// Request is an empty buffer to which the caller appends the payload.
	Request []byte
	// KeyID is the access key for which a peer makes the call. A client's is ignored.
	KeyID string
	// Destination receives the data of the response if it is large enough.
	Destination []byte
	// IsDataPooled puts data that is not in Destination in a Buffer. Otherwise the garbage collector owns it.
	IsDataPooled bool
	// IsLongPoll means that the server holds the call by design, so that it never counts as stalled.
	IsLongPoll bool

	// Head is valid until Release.
	Head []byte
	// Data outlives the call. If Buffer is not nil, it holds Data and the caller releases it.
	Data   []byte
	Buffer *Buffer

	id        uint32
	startTick uint32
	err       error
	done      chan struct{} // receives one value per round trip
	continued chan struct{} // receives one value per continue frame of a stream
}

var callPool = sync.Pool{New: func() any { return &Call{done: make(chan struct{}, 1)} }}

// NewCall returns an empty call.
func NewCall(method uint8) *Call {
	call := callPool.Get().(*Call)
	call.Method = method
	return call
}

// Release returns c to the pool.
func (c *Call) Release() {
	if cap(c.Request) <= MaxInlineRequestSize {
		*c = Call{Request: c.Request[:0], Head: c.Head[:0], done: c.done}
		callPool.Put(c)
	}
}

func (c *Call) allocateData(size int) {
	switch {
	case size <= len(c.Destination):
		c.Data = c.Destination[:size]
	case c.IsDataPooled:
		c.Buffer = NewBuffer(size)
		c.Data = c.Buffer.Bytes
	default:
		c.Data = make([]byte, size)
	}
}

func (c *Call) complete(err error) {
	c.err = err
	c.done <- struct{}{}
}
