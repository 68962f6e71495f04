// Package worker runs the protocol's state machines over real sockets, disks and the store.
package worker

import (
	"crypto/tls"
	"log/slog"
	"time"

	"github.com/loxbridge/ringcache/internal/auth"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/usage"
	"github.com/loxbridge/ringcache/internal/worker/trash"
)

// Config is the configuration of a worker.
type Config struct {
	// ID fixes the ring position. If it is empty, the worker generates one and keeps it in DataDirectory.
	ID     string
	Weight int
	// Zone names the workers that can fail together, and those from which the S3 endpoint reads blocks.
	Zone string
	// FillsZoneFromStore is that of datapath.Config.
	FillsZoneFromStore bool
	// IgnoresSlowWorkers is that of router.Config.
	IgnoresSlowWorkers bool
	// Version is the program's version, for status and metrics.
	Version string

	// StoreEndpoint is the store's URL. If it is empty, the AWS configuration chain selects the endpoint.
	StoreEndpoint string
	// StoreName is equal on every worker. If it is empty, the store's URL is the name.
	StoreName string
	// AllowsUnconditionalWrites permits the mutations whose conditions the store ignores, which otherwise get 501. It is off because
	// one that the store applies late can undo an acknowledged write. Turn it on for such a store if its buckets have versioning.
	// See journal/bugs/late-mutation-undid-later-write.md.
	AllowsUnconditionalWrites bool
	// Control is the prefix, ending in a slash, that holds the ring document. Clients cannot reach it.
	Control object.Path
	Trash   trash.Policy

	// NativeAddress serves the native and peer protocols, and AdminAddress serves metrics and health checks.
	NativeAddress, S3Address, AdminAddress string
	// AdvertiseHost replaces the host of the listen addresses in the ring document.
	AdvertiseHost string
	// S3Domains are the host names whose subdomains are buckets.
	S3Domains []string

	DataDirectory string
	// CacheDirectories has one directory for each disk of the disk tier. Without any, the tier is in DataDirectory.
	CacheDirectories []string
	// MemoryLimit covers entries, views, blocks and buffers. DiskLimit is for each disk, and 0 disables the disk tier.
	MemoryLimit, DiskLimit int64
	// StalenessBound is the longest that a direct write stays invisible. It is equal on every worker.
	StalenessBound time.Duration
	// OutageLease is ring.Settings.OutageLease.
	OutageLease time.Duration
	// Markers recognizes commit markers. It is equal on every worker.
	Markers *object.Markers

	// Keys are those of the clients. An *auth.KeySet follows the key with which the worker reaches the store.
	Keys auth.KeySource
	// ServerTLS, if it is not nil, protects the S3, native and peer listeners. ClientTLS dials peers.
	ServerTLS, ClientTLS *tls.Config
	// CertificateExpiry is when the chain of ServerTLS expires, or zero without TLS.
	CertificateExpiry time.Time
	// AccessLog can be nil.
	AccessLog *usage.Log
	Logger    *slog.Logger
}
