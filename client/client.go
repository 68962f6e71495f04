// Package client is the Go client of a ringcache cluster. It speaks the native protocol, sends each request straight to
// the worker that owns it, and follows ring changes. It caches no metadata and no data.
//
// A Client is safe for concurrent use, and is fastest when shared: concurrent calls share system calls on both sides.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
)

// Config is the configuration of a Client.
type Config struct {
	// Endpoints are the native addresses (host:port) of some workers. One reachable worker is enough, so name several.
	Endpoints                    []string
	AccessKeyID, SecretAccessKey string
	// Without an access key, the client assumes Role, an ID or ARN, with the web identity token that GetToken returns. It renews
	// its temporary key by itself, and calls GetToken each time, from any goroutine.
	Role     string
	GetToken func() (string, error)
	// TLS is nil for plain TCP.
	TLS *tls.Config
	// Reload, if it is not nil, is called before each connection, from any goroutine. The access key and TLS of its result replace those above.
	// Once validity ends, further calls use new connections. That lets a running client change its key.
	Reload func() (current Config, validity context.Context)
	// ReadAheadBytes (default 128 MiB) is the memory that all sequential reads together hold ahead of their readers.
	ReadAheadBytes int64
	// RetryTimeout (default 30 s) is how long a request is sent again while its worker is unreachable, and how long Dial waits.
	RetryTimeout time.Duration
	// Strict makes every stat, read and listing see direct writes at once, like Client.Strict. It is off because each then takes a
	// store request, and fails with the store. Turn it on for files that others replace directly. See journal/strict-reads.md.
	Strict bool
	// Zone is the --zone of the workers from which objects over 64 KiB are read. If no worker has it, they are read from all.
	// It saves the transfers between zones. It is empty because each zone then caches its own copy. Set it if the data fits one zone's
	// workers. See journal/zone-local-blocks.md.
	Zone string
}

// ConfigFromEnvironment reads RINGCACHE_ENDPOINTS (comma-separated), RINGCACHE_ZONE, AWS_ACCESS_KEY_ID,
// AWS_SECRET_ACCESS_KEY, AWS_ROLE_ARN and AWS_WEB_IDENTITY_TOKEN_FILE.
func ConfigFromEnvironment() Config {
	role, getToken := auth.LookupWebIdentity()
	return Config{
		Role: role, GetToken: getToken,
		Endpoints:       strings.Fields(strings.ReplaceAll(os.Getenv("RINGCACHE_ENDPOINTS"), ",", " ")),
		Zone:            strings.TrimSpace(os.Getenv("RINGCACHE_ZONE")),
		AccessKeyID:     strings.TrimSpace(os.Getenv("AWS_ACCESS_KEY_ID")),
		SecretAccessKey: strings.TrimSpace(os.Getenv("AWS_SECRET_ACCESS_KEY")),
	}
}

func (c *Config) assumesRole() bool { return c.AccessKeyID == "" && c.Role != "" && c.GetToken != nil }

func (c *Config) validate() error {
	switch {
	case len(c.Endpoints) == 0:
		return errors.New("no endpoint: set RINGCACHE_ENDPOINTS or Config.Endpoints")
	case (c.AccessKeyID == "" || c.SecretAccessKey == "") && !c.assumesRole():
		return errors.New("no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or Config.AccessKeyID and Config.SecretAccessKey, " +
			"or a role and its token")
	case c.ReadAheadBytes < 0 || c.RetryTimeout < 0:
		return fmt.Errorf("ReadAheadBytes is %d and RetryTimeout is %v, expected neither to be negative",
			c.ReadAheadBytes, c.RetryTimeout)
	}
	for _, endpoint := range c.Endpoints {
		if _, _, err := net.SplitHostPort(endpoint); err != nil || strings.Contains(endpoint, "/") {
			return fmt.Errorf("endpoint %q is not host:port, the native address of a worker", endpoint)
		}
	}
	return nil
}

// Client is a connection to a cluster. It connects to each worker on first use.
type Client struct {
	router       *router.Router
	retryTimeout time.Duration
}

// Dial fetches the ring from one of config.Endpoints. While none answers, it tries again for config.RetryTimeout. ctx limits only Dial.
func Dial(ctx context.Context, config Config) (*Client, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	dial := rpc.DialConfig{KeyID: config.AccessKeyID, Secret: config.SecretAccessKey, TLS: config.TLS}
	if config.assumesRole() {
		dial.Session = rpc.NewSession(config.Role, config.GetToken)
	}
	if config.Reload != nil {
		dial.Reload = func(dial *rpc.DialConfig) context.Context {
			current, validity := config.Reload()
			dial.KeyID, dial.Secret, dial.TLS = current.AccessKeyID, current.SecretAccessKey, current.TLS
			return validity
		}
	}
	routes, err := router.Dial(ctx, config.Endpoints, router.Config{
		Dial: dial, ReadAheadBytes: config.ReadAheadBytes, RetryTimeout: config.RetryTimeout, Zone: config.Zone,
	})
	if err != nil {
		return nil, err
	}
	return &Client{routes.ForCaller(object.Caller{IsStrict: config.Strict}), cmp.Or(config.RetryTimeout, router.DefaultRetryTimeout)}, nil
}

// Close closes the connections. Calls in flight fail, except writes that a worker has accepted. It returns nil.
func (c *Client) Close() error {
	c.router.Close()
	return nil
}

// Strict returns a client whose stats, reads and listings are strict: each is answered by a store request that starts after
// the call, so it sees every direct write that the store has acknowledged. Bytes of that version still come from the cache.
// The result shares the connections of c and costs no request. Closing either closes both.
func (c *Client) Strict() *Client {
	strict := *c
	strict.router = c.router.ForCaller(object.Caller{IsStrict: true})
	return &strict
}

// IsStrict reports whether c is strict: by Config.Strict, by Strict, or by its access key.
func (c *Client) IsStrict() bool { return c.router.IsStrict() }

// Stat returns the current version of path, or ErrNotFound.
func (c *Client) Stat(ctx context.Context, path Path) (Version, error) {
	return c.router.Stat(ctx, path)
}

// Head is Stat with the object's attributes. A listing does not have those, so Head can cost a store request where
// Stat does not.
func (c *Client) Head(ctx context.Context, path Path) (Info, error) { return c.router.Head(ctx, path) }

// ReadInto reads the current version of path into buffer, and returns the byte count and that version. A negative
// offset counts from the end, or starts at byte 0 of a shorter object. The count is less than len(buffer) only at the
// end of the object, which is not an error.
//
// Bytes within the first MiB take one round trip, and without Config.Zone no allocation.
func (c *Client) ReadInto(ctx context.Context, path Path, buffer []byte, offset int64) (int, Version, error) {
	return c.router.ReadInto(ctx, path, buffer, offset)
}

// ReadFile returns all bytes of the current version of path.
func (c *Client) ReadFile(ctx context.Context, path Path) ([]byte, error) {
	return c.router.ReadAll(ctx, path)
}

// Sync makes a direct write of path to the store visible to every client.
func (c *Client) Sync(ctx context.Context, path Path) error { return c.router.Sync(ctx, path) }

// SyncPrefix is Sync for every path that starts with prefix.
func (c *Client) SyncPrefix(ctx context.Context, prefix Path) error {
	return c.router.SyncPrefix(ctx, prefix)
}

// PrefixProbe has the fields HasKey, and Date, which is the store's clock in Unix seconds or 0.
type PrefixProbe = native.PrefixProbe

// ProbePrefix asks the store whether any key has prefix. It costs one store request, and leaves the cache as it is.
func (c *Client) ProbePrefix(ctx context.Context, prefix Path) (PrefixProbe, error) {
	return c.router.ProbePrefix(ctx, prefix)
}

// Tag has the fields Key and Value.
type Tag = object.Tag

// ListTags reads the tags of path from the store, or returns ErrNotFound.
func (c *Client) ListTags(ctx context.Context, path Path) ([]Tag, error) {
	return c.router.ListTags(ctx, path)
}

// ReadStoreClock returns the store's Date, truncated to seconds, for comparisons with LastModified. It costs one store
// request: a listing of prefix, which leaves the cache as it is.
func (c *Client) ReadStoreClock(ctx context.Context, prefix Path) (time.Time, error) {
	result, err := c.ProbePrefix(ctx, prefix)
	if err == nil && result.Date == 0 {
		err = object.ErrNotImplemented.Withf("the store's listing of %q has no Date", prefix)
	}
	return time.Unix(result.Date, 0), err
}

// CommitMarkers returns the patterns of the workers' --commit-markers. It sends no request.
func (c *Client) CommitMarkers() []string {
	return slices.Clone(c.router.Ring().Settings.CommitMarkers)
}

// ListBuckets returns the buckets in which the access key has a grant.
func (c *Client) ListBuckets(ctx context.Context) ([]Bucket, error) { return c.router.ListBuckets(ctx) }
