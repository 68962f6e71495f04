package store

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	dialTimeout = 3 * time.Second
	// randomDialTimeout bounds the attempt at one random address, after which all are tried in the resolver's order.
	randomDialTimeout = 500 * time.Millisecond
	maxUnsentSize     = 256 << 10
)

// spreadingDialer spreads connections over the addresses of a host, as S3's performance guidelines ask. A net.Dialer alone
// connects to the first address that accepts, so one server of the store would get all of a worker's requests.
type spreadingDialer struct {
	lookUpAddresses func(ctx context.Context, network, host string) ([]netip.Addr, error)
	dial            func(ctx context.Context, network, address string) (net.Conn, error)
}

func newSpreadingDialer() spreadingDialer {
	return spreadingDialer{net.DefaultResolver.LookupNetIP, (&net.Dialer{Control: limitUnsentBytes}).DialContext}
}

// DialContext has the signature of net.Dialer.DialContext.
func (d spreadingDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := d.dialAny(ctx, network, address)
	if socket, ok := connection.(*net.TCPConn); ok {
		return uploadConnection{socket}, nil
	}
	return connection, err
}

// uploadConnection sends each chunk of a body with one system call. net/http would copy 32 KiB at a time.
type uploadConnection struct{ *net.TCPConn }

var uploadBuffers = sync.Pool{New: func() any { return new([encodedChunkSize + 1<<10]byte) }}

// ReadFrom implements io.ReaderFrom.
func (c uploadConnection) ReadFrom(source io.Reader) (int64, error) {
	buffer := uploadBuffers.Get().(*[encodedChunkSize + 1<<10]byte)
	defer uploadBuffers.Put(buffer)
	return io.CopyBuffer(struct{ io.Writer }{c.TCPConn}, source, buffer[:])
}

func (d spreadingDialer) dialAny(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	if selected, ok := d.selectAddress(ctx, address); ok {
		attemptCtx, cancelAttempt := context.WithTimeout(ctx, randomDialTimeout)
		defer cancelAttempt()
		if connection, err := d.dial(attemptCtx, network, selected); err == nil {
			return connection, nil
		}
	}
	return d.dial(ctx, network, address)
}

// selectAddress returns a random address of the family that the resolver prefers, if there are several.
func (d spreadingDialer) selectAddress(ctx context.Context, address string) (selected string, ok bool) {
	host, port, _ := net.SplitHostPort(address)
	candidates, err := d.lookUpAddresses(ctx, "ip", host)
	if err != nil || len(candidates) == 0 {
		return "", false // The dial reports the error.
	}
	prefersIPv4 := candidates[0].Unmap().Is4()
	candidates = slices.DeleteFunc(candidates, func(candidate netip.Addr) bool { return candidate.Unmap().Is4() != prefersIPv4 })
	return net.JoinHostPort(candidates[rand.IntN(len(candidates))].Unmap().String(), port), len(candidates) > 1
}

// limitUnsentBytes keeps the kernel from taking megabytes of an upload ahead of a slow store. The client of a stream
// would see no progress while they drain.
func limitUnsentBytes(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentSize) // Uploads work without it.
	})
}
