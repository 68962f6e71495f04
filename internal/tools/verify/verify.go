// Package verify drives a running cluster with reads, listings, syncs and writes from both sides, and checks every
// answer against the cache's promises. One process records everything, so the workers can be on any machines.
package verify

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/freshness"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/tools/history"
)

const (
	// requestTimeout is longer than any wait inside a worker.
	requestTimeout = 60 * time.Second
	// setupConcurrency is the number of parallel requests outside the workload.
	setupConcurrency = 32
	minAttemptCount  = 8
	// delayAfterError keeps a client of a dead endpoint from spinning.
	delayAfterError = 20 * time.Millisecond
)

// Config is the configuration of a Session.
type Config struct {
	// Store reaches the backing store directly.
	Store   object.Backend
	Targets []Target
	// Prefix gets a new, randomly named directory. A session writes and deletes nothing outside that.
	Prefix         object.Path
	StalenessBound time.Duration
	// Rules is nil if Prefix has no freshness rule. With ChangesRules, the session keeps changing rules in its directory.
	Rules        RuleClient
	ChangesRules bool
	// MarkerName is the name of one of the cluster's commit markers, or "none". It defaults to DefaultMarkerName.
	MarkerName string
	// ReaderCount and WriterCount are the concurrent clients of each target, beside one that reads only stable keys
	// and one that probes the staleness bound. The store gets WriterCount writers too.
	ReaderCount, WriterCount int
	// StrictReaderCount is the concurrent strict readers of each target that has a StrictReader.
	StrictReaderCount int
	// OutageTimeout is how long the creation, final check and deletion of the keys wait for the store or a target.
	OutageTimeout time.Duration
	// OnResult, if it is not nil, is called concurrently after each operation of the workload.
	OnResult func(Result)
}

// Session is one run of the workload, on its own keys.
type Session struct {
	config   Config
	root     object.Path
	keys     keyspace
	direct   Target
	checker  *history.Checker
	contents contentTable
	// outerRule applied to root at the start. policy has it and the session's own rules, which changedPrefixes can have.
	outerRule       *freshness.Rule
	policy          *freshness.Policy
	changedPrefixes []object.Path

	stopClients context.CancelFunc
	clients     sync.WaitGroup
	outageLog   rate.Sometimes

	mutex  sync.Mutex
	report Report
}

// Start creates the keys and starts the clients, which run until Stop. If ctx ends, requests in flight are cancelled.
func Start(ctx context.Context, config Config) (*Session, error) {
	start := clock.Now()
	config.MarkerName = cmp.Or(config.MarkerName, DefaultMarkerName)
	markers, err := object.ParseMarkers(config.MarkerName)
	if err != nil {
		return nil, err
	}
	getTime := func() time.Duration { return clock.Now().Sub(start) }
	s := &Session{
		outageLog: rate.Sometimes{Interval: 10 * time.Second},
		config:    config, root: config.Prefix + object.Path(rand.Text()[:10]+"/"),
		direct:  Target{Name: "store", Reader: config.Store, Writer: config.Store, isStore: true},
		checker: history.NewChecker(history.Config{StalenessBound: config.StalenessBound, Markers: markers, Now: getTime}),
	}
	s.contents.hasZoneCopies = slices.ContainsFunc(config.Targets, func(t Target) bool { return t.router != nil && t.router.Zone() != "" })
	s.keys = newKeyspace(s.root + keysDirectory)
	if err := s.adoptOuterRule(ctx); err != nil {
		return nil, err
	}
	if err := s.populate(ctx); err != nil {
		return nil, errors.Join(fmt.Errorf("create the keys under s3://%s: %w", s.root, err), s.deleteKeys(ctx))
	}
	running, stop := context.WithCancel(ctx)
	s.stopClients = stop
	startClients := func(target Target, count int, role string, step func(*client, context.Context) Result) {
		for index := range count {
			c := &client{Session: s, target: target, name: fmt.Sprintf("%s/%s%d", target.Name, role, index)}
			s.clients.Go(func() { c.runSteps(ctx, running, step) })
		}
	}
	for _, target := range config.Targets {
		startClients(target, config.ReaderCount, "r", (*client).readRandomKey)
		startClients(target, 1, "s", (*client).readStableKey)
		startClients(target, 1, "p", (*client).probeStaleness)
		if target.StrictReader != nil {
			startClients(target.newStrictTarget(), config.StrictReaderCount, "strict", (*client).readStrictly)
		}
		if target.Writer != nil {
			startClients(target, config.WriterCount, "w", (*client).writeRandomKey)
		} else if target.mount != nil {
			startClients(target, config.WriterCount, "w", (*client).writeRandomFile)
		}
	}
	startClients(s.direct, config.WriterCount, "w", (*client).writeRandomKey)
	startClients(s.direct, 1, "r", (*client).auditRandomKey)
	startClients(s.direct, min(config.WriterCount, len(config.Targets)), "c", (*client).commitDirectory)
	for _, class := range []KeyClass{ClassQuiet, ClassUnlisted, ClassListed} {
		s.clients.Go(func() { s.writeQuietKeys(ctx, running, class) })
	}
	if config.ChangesRules {
		s.clients.Go(func() { s.changeRules(ctx, running) })
	}
	return s, nil
}

// retry repeats a request outside the workload that fails with a server error, through Config.OutageTimeout.
func (s *Session) retry(ctx context.Context, send func(context.Context) error) error {
	deadline := clock.Now().Add(s.config.OutageTimeout)
	for attemptCount := 1; ; attemptCount++ {
		requestCtx, cancel := context.WithTimeout(ctx, requestTimeout)
		err := send(requestCtx)
		cancel()
		if err == nil || object.ToError(err).Status < 500 || (attemptCount >= minAttemptCount && clock.Now() > deadline) {
			return err
		}
		if attemptCount == minAttemptCount {
			s.outageLog.Do(func() {
				slog.Warn("waiting for the store or the cluster", "timeout", s.config.OutageTimeout, "error", err)
			})
		}
		if store.WaitBeforeRetry(ctx, attemptCount-1) != nil {
			return err
		}
	}
}

// runInParallel calls run for each element, with retries.
func runInParallel[Element any](
	ctx context.Context, s *Session, elements []Element, run func(context.Context, Element) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(setupConcurrency)
	for _, element := range elements {
		group.Go(func() error { return s.retry(ctx, func(ctx context.Context) error { return run(ctx, element) }) })
	}
	return group.Wait()
}

func (s *Session) writeKeysDirectly(ctx context.Context, keys []key) error {
	writer := &client{Session: s, target: s.direct, name: "setup"}
	return runInParallel(ctx, s, keys, func(ctx context.Context, k key) error { return writer.put(ctx, k, object.WriteConditions{}) })
}

func (s *Session) populate(ctx context.Context) error {
	if err := s.retry(ctx, func(ctx context.Context) error {
		return s.contents.detectETagScheme(ctx, s.config.Store, s.root+"etag-scheme")
	}); err != nil {
		return err
	}
	if err := s.writeKeysDirectly(ctx, s.keys.all); err != nil {
		return err
	}
	// The cache can hold a listing of a parent directory from before the keys existed.
	for _, target := range s.config.Targets {
		if target.Syncer != nil {
			syncer := &client{Session: s, target: target, name: "setup"}
			if err := runInParallel(ctx, s, []object.Path{s.root}, syncer.syncPrefix); err != nil {
				return err
			}
			return s.prepareProbeKeys(ctx)
		}
	}
	return nil
}

// Stop waits for the requests in flight, checks every key in the store and through every target, and deletes the keys.
// The report is valid even with an error.
func (s *Session) Stop(ctx context.Context) (Report, error) {
	s.stopClients()
	s.clients.Wait()
	var errs []error
	for _, target := range append([]Target{s.direct}, s.config.Targets...) {
		auditor := &client{Session: s, target: target, name: target.Name + "/audit"}
		err := runInParallel(ctx, s, s.keys.all, func(ctx context.Context, k key) error { return auditor.stat(ctx, k) })
		if err != nil && ctx.Err() == nil {
			errs = append(errs, fmt.Errorf("final check through %s: %w", target.Name, err))
		}
	}
	s.report.CheckedCount = s.checker.CheckedCount()
	s.report.Violations, s.report.ViolationCount = s.checker.Violations()
	if s.report.ViolationCount > 0 {
		errs = append(errs, s.checkOuterRule(ctx))
	}
	return s.report, errors.Join(append(errs, s.deleteKeys(ctx))...)
}

// deleteKeys deletes the session's rules, objects and uploads. It continues for requestTimeout after parent has ended.
func (s *Session) deleteKeys(parent context.Context) error {
	ctx, cancel := context.WithCancel(context.WithoutCancel(parent))
	defer cancel()
	defer context.AfterFunc(parent, func() { time.AfterFunc(requestTimeout, cancel) })()
	ruleErr := s.removeRules(ctx)
	var uploads []object.PendingUpload
	var paths []object.Path
	err := s.retry(ctx, func(ctx context.Context) (err error) {
		paths = nil
		for entry, err := range store.ListAll(ctx, s.config.Store,
			object.ListRequest{Prefix: s.root, MaxKeys: object.StorePageSize}) {
			if err != nil {
				return err
			}
			paths = append(paths, object.NewPath(s.root.Bucket(), entry.Key))
		}
		uploads, err = s.config.Store.ListUploads(ctx, s.root)
		return err
	})
	err = errors.Join(err,
		runInParallel(ctx, s, paths, func(ctx context.Context, path object.Path) error {
			return s.config.Store.Delete(ctx, path, object.MutationOptions{})
		}),
		runInParallel(ctx, s, uploads, func(ctx context.Context, pending object.PendingUpload) error {
			if err := s.config.Store.AbortUpload(ctx, pending.Upload); !errors.Is(err, object.ErrNoSuchUpload) {
				return err
			}
			return nil
		}))
	if err != nil {
		err = fmt.Errorf("delete s3://%s: %w", s.root, err)
	}
	return errors.Join(ruleErr, err)
}
