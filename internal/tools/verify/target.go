package verify

import (
	"context"
	"strings"

	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
)

// Target is one way into the cache.
type Target struct {
	Name   string
	Reader object.Reader
	// StrictReader is nil for a mount.
	StrictReader object.Reader
	// Writer and Syncer are nil for a mount, and for a target that is only read.
	Writer object.Writer
	Syncer object.Syncer

	router            *router.Router
	mount             *mount
	isStore, isStrict bool
}

// newStrictTarget returns the target whose reads are the strict ones of t.
func (t Target) newStrictTarget() Target {
	strict := Target{Name: t.Name, Reader: t.StrictReader, isStrict: true}
	strict.router, _ = t.StrictReader.(*router.Router)
	return strict
}

// NewNativeTarget returns the target that uses the native protocol, as the Go client does.
func NewNativeTarget(routes *router.Router) Target {
	strict := routes.ForCaller(object.Caller{IsStrict: true})
	return Target{Name: "native", Reader: routes, StrictReader: strict, Writer: routes, Syncer: routes, router: routes}
}

// NewS3Target returns the target for the S3 endpoint of a worker or a gateway. It never repeats a request.
func NewS3Target(ctx context.Context, config store.Config) (Target, error) {
	config.IsUnlimited, config.IsSingleAttempt = true, true
	endpoint, err := store.New(ctx, config)
	if err != nil {
		return Target{}, err
	}
	config.IsStrict = true
	strict, err := store.New(ctx, config)
	_, host, _ := strings.Cut(config.Endpoint, "://")
	return Target{Name: host, Reader: endpoint, StrictReader: strict, Writer: endpoint, Syncer: store.CacheSyncer{Client: endpoint}}, err
}
