// Package nativetest runs native servers in a test's process. Its workers check ownership and then answer straight
// from one shared store, so that the protocol, the router and the client are tested apart from the cache.
package nativetest

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/ring"
	"github.com/loxbridge/ringcache/internal/tools/emulator/storage"
)

// Bucket exists in every cluster.
const Bucket = "test"

// The credentials that every worker accepts.
var (
	Unrestricted = rpc.DialConfig{KeyID: "unrestricted", Secret: "unrestricted-secret"}
	// Restricted may read "test/readable/" and write "test/writable/".
	Restricted = rpc.DialConfig{KeyID: "restricted", Secret: "restricted-secret"}
	Peer       = rpc.DialConfig{Secret: "peer-secret"}
)

// Cluster is a set of workers that always agree on the ring.
type Cluster struct {
	Store   *storage.Storage
	Workers []*Worker
	ring    atomic.Pointer[ring.Ring]
}

// Start starts workerCount workers that stop when the test ends. Each configure runs before a worker serves.
func Start(t testing.TB, workerCount int, configure ...func(*Worker, *native.ServerConfig)) *Cluster {
	t.Helper()
	store, err := storage.Open(t.TempDir(), storage.Options{SkipSync: true})
	Check(t, err)
	t.Cleanup(func() { store.Close() })
	Check(t, store.EnsureBucket(Bucket))
	c := &Cluster{Store: store}
	document := ring.Document{ClusterID: "cluster", Epoch: 1}
	for index := range workerCount {
		worker := &Worker{Storage: store, cluster: c}
		listener := Listen(t)
		worker.Proxy = StartProxy(t, listener.Addr().String())
		worker.Member = ring.Member{
			ID: fmt.Sprint("worker-", index), Incarnation: ring.Incarnation(index + 1), Address: worker.Proxy.Address,
			DirectoryID: rand.Uint64(),
		}
		config := native.ServerConfig{
			Cluster: rpc.NewClusterIdentity("control/", Peer.Secret), DirectoryID: worker.Member.DirectoryID,
			Service: worker, Cached: worker, PeerSecret: Peer.Secret, Logger: slog.New(slog.DiscardHandler),
			Keys: auth.Keyring{
				Unrestricted.KeyID: auth.NewUnrestrictedKey(Unrestricted.KeyID, Unrestricted.Secret),
				Restricted.KeyID: {ID: Restricted.KeyID, Secret: Restricted.Secret, Grants: []auth.Grant{
					{Prefix: Bucket + "/readable/", Access: auth.Read}, {Prefix: Bucket + "/writable/", Access: auth.Write},
				}},
			},
		}
		for _, apply := range configure {
			apply(worker, &config)
		}
		worker.Server = native.NewServer(config)
		t.Cleanup(worker.Server.Close)
		go worker.Server.Serve(listener) //nolint:errcheck // returns nil after Close
		c.Workers, document.Members = append(c.Workers, worker), append(document.Members, worker.Member)
	}
	c.SetRing(document)
	return c
}

// Ring returns the current ring.
func (c *Cluster) Ring() *ring.Ring { return c.ring.Load() }

// SetRing replaces the ring of every worker.
func (c *Cluster) SetRing(document ring.Document) {
	for _, worker := range c.Workers {
		worker.Server.AcceptBranch(&document)
	}
	c.ring.Store(ring.New(document))
}

// GetAddresses returns the address of every worker.
func (c *Cluster) GetAddresses() (addresses []string) {
	for _, worker := range c.Workers {
		addresses = append(addresses, worker.Member.Address)
	}
	return addresses
}

// GetOwner returns the worker that owns hash.
func (c *Cluster) GetOwner(hash uint64) *Worker {
	return c.Workers[c.Ring().GetOwner(hash).Incarnation-1]
}

// SetMembership adds worker to the ring or removes it, in a new epoch.
func (c *Cluster) SetMembership(worker *Worker, isMember bool) {
	document := c.Ring().Document
	document.Epoch++
	document.Members = slices.DeleteFunc(slices.Clone(document.Members), func(member ring.Member) bool {
		return member == worker.Member
	})
	if isMember {
		document.Members = append(document.Members, worker.Member)
	}
	c.ring.Store(ring.New(document))
}

// Check fails the test unless err is nil.
func Check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Listen returns a loopback listener that is closed when the test ends.
func Listen(t testing.TB) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	Check(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

// StartWorkerOfVersion returns the address of a server that refuses each handshake as a worker with that protocol version does.
func StartWorkerOfVersion(t testing.TB, version byte) string {
	listener := Listen(t)
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go func() {
				defer connection.Close()
				_, _ = connection.Write(append([]byte{'R', 'N', 'G', 'C', version}, make([]byte, 17)...))
				_, _ = io.Copy(io.Discard, connection)
			}()
		}
	}()
	return listener.Addr().String()
}

// Proxy forwards TCP connections, and can go silent as a paused process does.
type Proxy struct {
	Address, Upstream string
	isSilent          atomic.Bool
	destination       atomic.Pointer[string]

	mutex    sync.Mutex
	recorded []byte
}

// StartProxy forwards to upstream until the test ends.
func StartProxy(t testing.TB, upstream string) *Proxy {
	listener := Listen(t)
	p := &Proxy{Address: listener.Addr().String(), Upstream: upstream}
	p.Redirect(upstream)
	t.Cleanup(func() { p.SetSilent(false) })
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			server, err := net.Dial("tcp", *p.destination.Load())
			if err != nil {
				client.Close()
				continue
			}
			go p.forward(client, server)
			go p.forward(server, client)
		}
	}()
	return p
}

// Redirect forwards later connections to address.
func (p *Proxy) Redirect(address string) { p.destination.Store(&address) }

// SetSilent stops or resumes forwarding.
func (p *Proxy) SetSilent(isSilent bool) { p.isSilent.Store(isSilent) }

// GetRecorded returns the first few KiB that passed in either direction.
func (p *Proxy) GetRecorded() []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.recorded
}

func (p *Proxy) forward(destination io.WriteCloser, source io.Reader) {
	defer destination.Close()
	for buffer := make([]byte, 64<<10); ; {
		count, err := source.Read(buffer)
		for p.isSilent.Load() {
			time.Sleep(5 * time.Millisecond)
		}
		if err != nil {
			return
		}
		p.mutex.Lock()
		if len(p.recorded) < 4<<10 {
			p.recorded = append(p.recorded, buffer[:count]...)
		}
		p.mutex.Unlock()
		if _, err := destination.Write(buffer[:count]); err != nil {
			return
		}
	}
}
