// Package trash keeps copies of the versions that mutations destroy, and lists, restores, purges and expires them.
// Package writethrough decides which versions need a copy. journal/trash.md has the reasons for the design.
//
// All durable state is in the names of the copies, so any worker can continue the work of one that has crashed.
package trash

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/system/recentmap"
)

// The default and the limit of Policy.Retention.
const (
	DefaultRetention = 7 * 24 * time.Hour
	MaxRetention     = 100 * 365 * 24 * time.Hour
)

// Policy is the operator's settings of the trash.
type Policy struct {
	// Retention is how long a new copy is kept.
	Retention time.Duration
	// ExcludedPrefixes hold the paths that are destroyed without a copy, as are ExcludedPaths.
	ExcludedPrefixes, ExcludedPaths []object.Path
	// Locations maps a bucket to the prefix, ending in a slash, that holds its copies in place of the control prefix.
	Locations map[string]object.Path
}

// Config is the configuration of a Trash.
type Config struct {
	Policy
	// Control is the cluster's control prefix, which is the default location.
	Control object.Path
	// Store reaches the trash. VisibleStore denies the paths that clients cannot reach.
	Store        *store.Client
	VisibleStore object.Reader
	Capabilities store.Capabilities
	// IsOwner reports whether this worker owns a key in the ring.
	IsOwner func(object.Path) bool
	Logger  *slog.Logger
}

// Trash is one worker's access to the trash. It is safe for concurrent use.
type Trash struct {
	*trashState
	config Config
}

// trashState is what the Trashes of all callers share.
type trashState struct {
	// controlLimiter paces the requests to the default location.
	controlLimiter *rate.Limiter
	// reachedBuckets has the buckets of the locations whose regions the store client has learned.
	reachedBuckets sync.Map
	// versionedBuckets has those in which the probe of a location has found versioning.
	versionedBuckets sync.Map
	// kmsBuckets has, for each bucket that was probed, whether it has a default KMS key.
	kmsBuckets sync.Map
	// writableLocations has the locations that have accepted the PUT of a probe.
	writableLocations sync.Map
	// locationRecordTimes has the clock.Time at which this worker has last written the record of each bucket's location.
	locationRecordTimes  sync.Map
	locationRecordWrites singleflight.Group
	metrics              metrics
	// These are constant, except in tests. An object above minPartSize is copied in parts.
	maxWait     time.Duration
	minPartSize int64
	maxPageSize int

	// ctx ends at Close, which waits for tasks.
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	mutex sync.Mutex
	// A copy stays in runningCopies until its end: a request that did not find it would start another, at each repetition.
	runningCopies map[copyKey]*copyTask
	endedCopies   *recentmap.Map[copyKey, *copyTask]
	// latestVersions has the version of each path's newest copy.
	latestVersions *recentmap.Map[object.Path, object.Info]
	// unansweredCopies has, by path, until when the store can still apply a request of a copy. The key "" stands for all paths.
	unansweredCopies map[object.Path]clock.Time
	// nonceTimes has the time of the latest nonce in each recent second. A copy starts within defaultMaxWait of its HEAD.
	nonceTimes [64]time.Time
}

// New returns a Trash. It sends no request before Start or Retain.
func New(config Config) *Trash {
	config.Retention = cmp.Or(config.Retention, DefaultRetention)
	t := &Trash{config: config, trashState: &trashState{
		controlLimiter: rate.NewLimiter(maxControlRate, maxControlRate), metrics: newMetrics(),
		maxWait: defaultMaxWait, minPartSize: object.MinCopyPartSize, maxPageSize: defaultMaxPageSize,
		runningCopies: map[copyKey]*copyTask{}, endedCopies: recentmap.New[copyKey, *copyTask](recentCopyCount),
		latestVersions: recentmap.New[object.Path, object.Info](recentCopyCount), unansweredCopies: map[object.Path]clock.Time{},
	}}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	return t
}

// forCaller returns the Trash whose store requests are charged to caller.
func (t *Trash) forCaller(caller object.Caller) *Trash {
	bound := *t
	bound.config.Store = t.config.Store.ForCaller(caller)
	return &bound
}

// Start checks the locations and expires copies in the background, until Close.
func (t *Trash) Start() {
	t.tasks.Go(func() {
		for _, location := range t.listConfiguredLocations() {
			t.checkLocation(t.ctx, location)
		}
		for bucket := range t.config.Locations {
			t.recordReadableLocation(t.ctx, bucket)
		}
		t.sweepPeriodically(t.ctx)
	})
}

// Close ends the copies in progress, whose mutations then fail.
func (t *Trash) Close() {
	t.mutex.Lock() // findOrStartCopy adds no task afterwards.
	t.cancel()
	t.mutex.Unlock()
	t.tasks.Wait()
}

// Covers reports whether versions of path are copied before they are destroyed.
func (t *Trash) Covers(path object.Path) bool {
	return !slices.ContainsFunc(t.config.ExcludedPrefixes, path.HasPrefix) && !slices.Contains(t.config.ExcludedPaths, path)
}

// getLocation returns the location of this worker's new copies of bucket.
func (t *Trash) getLocation(bucket string) object.Path {
	return cmp.Or(t.config.Locations[bucket], t.config.Control)
}

func (t *Trash) listConfiguredLocations() []object.Path {
	locations := append(slices.Collect(maps.Values(t.config.Locations)), t.config.Control)
	slices.Sort(locations)
	return slices.Compact(locations)
}
