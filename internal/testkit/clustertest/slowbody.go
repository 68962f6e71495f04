package clustertest

import (
	"io"
	"time"
)

type slowBody struct {
	size    int
	started chan struct{}
	release <-chan struct{}
}

// SlowBodySize is the length of a NewSlowBody.
const SlowBodySize = 16 << 20

// NewSlowBody returns SlowBodySize zeros. It gives one KiB per 20 ms until release is closed, and sends to started after 64 KiB.
func NewSlowBody(started chan struct{}, release <-chan struct{}) io.Reader {
	return &slowBody{SlowBodySize, started, release}
}

func (b *slowBody) Read(destination []byte) (int, error) {
	if b.size == 0 {
		return 0, io.EOF
	}
	select {
	case <-b.release:
	case <-time.After(20 * time.Millisecond):
		destination = destination[:min(len(destination), 1<<10)]
	}
	count := min(len(destination), b.size)
	clear(destination[:count])
	// After 64 KiB, an HTTP client has sent its header and had an answer to it.
	if threshold := SlowBodySize - 64<<10; b.size > threshold && b.size-count <= threshold {
		b.started <- struct{}{}
	}
	b.size -= count
	return count, nil
}
