// Package storeprobe serves native.ProbePrefixCall, which asks the store whether any key has a prefix. A probe leaves the cache
// as it is, and the concurrent probes of one prefix share their store requests.
package storeprobe

import (
	"context"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

// listTimeout bounds a shared listing, which no single caller can cancel.
const listTimeout = 30 * time.Second

// Prober serves the probes on a worker.
type Prober struct {
	// ListStore reads a page from the store.
	ListStore func(context.Context, object.ListRequest) (object.ListPage, error)
	listings  singleflight.Group
}

// Register adds the call of p to server.
func (p *Prober) Register(server *native.Server) {
	native.RegisterMethod(server, native.ProbePrefixCall, auth.Read, func(ctx context.Context, caller *auth.Key, prefix object.Path) (native.PrefixProbe, error) {
		if err := native.AuthorizePrefix(caller, auth.Read, prefix); err != nil {
			return native.PrefixProbe{}, err
		}
		return p.probePrefix(ctx, prefix)
	})
}

type listing struct {
	native.PrefixProbe
	startedAt clock.Time
}

// probePrefix waits out a listing that is in flight, which can miss a write that preceded the call, and shares the next.
func (p *Prober) probePrefix(ctx context.Context, prefix object.Path) (native.PrefixProbe, error) {
	for arrivedAt := clock.Now(); ; {
		select {
		case shared := <-p.listings.DoChan(string(prefix), func() (any, error) { return p.listFirstKey(prefix) }):
			if listed := shared.Val.(listing); listed.startedAt >= arrivedAt {
				return listed.PrefixProbe, shared.Err
			}
		case <-ctx.Done():
			return native.PrefixProbe{}, ctx.Err()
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
			return listing{native.PrefixProbe{HasKey: page.Count > 0, Date: page.Date}, startedAt}, err
		}
		request.Token = page.NextToken
	}
}
