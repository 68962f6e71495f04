// Package s3server serves an object.Backend as an S3 endpoint. It fronts every worker, the gateway and the emulator.
package s3server

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net/http"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/s3/readguard"
	"github.com/loxbridge/ringcache/internal/system/overload"
	"github.com/loxbridge/ringcache/internal/usage"
)

// Config is the configuration of a Server. Only Backend and Keys are required.
type Config struct {
	// Backend serves the requests. If it implements object.Syncer, the endpoint accepts POST ?sync.
	// versionId, partNumber, GetObjectAttributes and the expected owner need an object.StoreQuerier.
	// Its ctx is cancelled when the client disconnects. If the body of a Get fails, the connection is closed.
	Backend object.Backend
	Keys    auth.KeySource
	// AllowAnonymousReads gives unsigned requests read access to every bucket.
	AllowAnonymousReads bool
	// Region is the answer to GetBucketLocation (default us-east-1). A signature may name any region.
	Region string
	// Domains are the host names whose subdomains are buckets (virtual-hosted URLs), in addition to "localhost".
	Domains []string
	TLS     *tls.Config
	// MaxActiveRequests defaults to DefaultMaxActiveRequests. Further requests get 503 SlowDown.
	MaxActiveRequests int
	// PageCacheBytes is the memory for the XML of listing pages that are requested repeatedly. 0 keeps none.
	PageCacheBytes int64
	// VersionBufferBytes is the memory for reads by versionId that pass the cache. It is at least 16 MiB.
	VersionBufferBytes int64
	// Guard, if it is not nil, refuses ranges and deletes that build on an outdated version. A cache needs one.
	Guard *readguard.Guard
	// Overload, if it is not nil, gives late HeadObject and GetObject requests 503 SlowDown.
	Overload *overload.Controller
	// Usage, if it is not nil, counts and logs each request.
	Usage *usage.Meter
	// Routes maps a URL path prefix, such as "/_emulator/", to a handler that needs no signature.
	// The response is buffered.
	Routes map[string]http.Handler
	// CheckSessionToken, if it is not nil, can reject an authenticated request. token is empty if the request has none.
	CheckSessionToken func(token string) error
	// BeforeOperation, if it is not nil, runs once per authenticated request, before any call of Backend. An error
	// becomes the response. path is the object, "bucket/prefix" for a listing, or "bucket/" for other bucket calls.
	BeforeOperation func(ctx context.Context, operation Operation, path object.Path) error
	Logger          *slog.Logger
}

// DefaultMaxActiveRequests is the default of Config.MaxActiveRequests.
const DefaultMaxActiveRequests = 16384

// maxConnections is the number of connections above which a new one gets 503 SlowDown.
const maxConnections = 32768

// ErrDropConnection, returned by Backend or BeforeOperation, closes the connection without a response.
var ErrDropConnection = errors.New("connection dropped without a response")

// ErrErrorInBody, returned by Backend or BeforeOperation, sends status 200, whitespace and an InternalError document,
// as S3 may for CompleteMultipartUpload and copies.
var ErrErrorInBody = errors.New("error reported in the body of a 200 response")
