// Package storeprobe lets a client ask the store, through a worker, whether any key has a prefix. A probe leaves the cache
// as it is, and the concurrent probes of one prefix share their store requests.
package storeprobe

import (
	"context"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
)

const (
	probeCall = "probe-prefix"
	// storeTimeout bounds a probe's wait for the store. The worker applies it, so that a client can tell a slow store from
	// a silent worker, whose probes the next owner answers.
	storeTimeout = time.Second
	// listTimeout bounds a shared listing, which no single caller can cancel.
	listTimeout = 30 * time.Second
)

// Result is the store's answer to a listing that has started after the probe.
type Result struct {
	HasKey bool
	// Date is the store's clock in Unix seconds, or 0.
	Date int64
}

// ProbePrefix makes the call from a client. A worker of an earlier release answers object.ErrNotImplemented.
func ProbePrefix(ctx context.Context, cluster *router.Router, prefix object.Path) (result Result, err error) {
	err = cluster.CallOwner(ctx, prefix, func(remote *native.Remote) (err error) {
		result, err = native.CallMethod[Result](ctx, remote, probeCall, prefix)
		return err
	})
	return result, err
}

// Prober serves the probes on a worker.
type Prober struct {
	// ListStore reads a page from the store.
	ListStore func(context.Context, object.ListRequest) (object.ListPage, error)
	listings  singleflight.Group
}

// Register adds the call of p to server.
func (p *Prober) Register(server *native.Server) {
	native.RegisterMethod(server, probeCall, auth.Read, func(ctx context.Context, caller *auth.Key, prefix object.Path) (Result, error) {
		if err := native.AuthorizePrefix(caller, auth.Read, prefix); err != nil {
			return Result{}, err
		}
		return p.probePrefix(ctx, prefix)
	})
}

type listing struct {
	Result
	startedAt clock.Time
}

// probePrefix waits out a listing that is in flight, which can miss a write that preceded the call, and shares the next.
func (p *Prober) probePrefix(ctx context.Context, prefix object.Path) (Result, error) {
	for arrivedAt, timeout := clock.Now(), time.After(storeTimeout); ; {
		select {
		case shared := <-p.listings.DoChan(string(prefix), func() (any, error) { return p.listFirstKey(prefix) }):
			if listed := shared.Val.(listing); listed.startedAt >= arrivedAt {
				return listed.Result, shared.Err
			}
		case <-timeout:
			return Result{}, object.ErrUnavailable.Withf("the store has not listed %s within %s", prefix, storeTimeout)
		case <-ctx.Done():
			return Result{}, ctx.Err()
		}
	}
}

func (p *Prober) listFirstKey(prefix object.Path) (listing, error) {
	ctx, cancel := context.WithTimeout(context.Background(), listTimeout)
	defer cancel()
	startedAt := clock.Now()
	for request := (object.ListRequest{Prefix: prefix, Delimiter: "/", MaxKeys: 1}); ; {
		page, err := p.ListStore(ctx, request)
		if err != nil || page.Count > 0 || page.NextToken == "" {
			return listing{Result{HasKey: page.Count > 0, Date: page.Date}, startedAt}, err
		}
		request.Token = page.NextToken
	}
}
