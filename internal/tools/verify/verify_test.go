package verify

import (
	"context"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/emulatortest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/tools/history"
)

// neverExpiringCache remembers the first HEAD of each path that contains pathPart.
type neverExpiringCache struct {
	object.Backend
	pathPart string
	infos    sync.Map
}

func (c *neverExpiringCache) Head(ctx context.Context, path object.Path) (object.Info, error) {
	info, err := c.Backend.Head(ctx, path)
	if err == nil && strings.Contains(string(path), c.pathPart) {
		cached, _ := c.infos.LoadOrStore(path, info)
		info = cached.(object.Info)
	}
	return info, err
}

// absenceInferringCache serves the files that a commit creates absent, as an older listing would.
type absenceInferringCache struct{ object.Backend }

func (c absenceInferringCache) Head(ctx context.Context, path object.Path) (object.Info, error) {
	if strings.HasSuffix(string(path), "/part-3") {
		return object.Info{}, object.ErrNotFound
	}
	return c.Backend.Head(ctx, path)
}

type corruptingCache struct{ object.Backend }

func (c corruptingCache) Get(ctx context.Context, path object.Path, options object.GetOptions) (object.GetResult, error) {
	result, err := c.Backend.Get(ctx, path, options)
	if err == nil {
		_ = result.Body.Close()
		result.Body = io.NopCloser(dataset.NewReader(0, result.Length))
	}
	return result, err
}

type truncatingCache struct{ object.Backend }

func (c truncatingCache) List(ctx context.Context, request object.ListRequest) (object.ListPage, error) {
	page, err := c.Backend.List(ctx, request)
	if strings.Contains(string(request.Prefix), "/keys/") {
		page.NextToken = ""
	}
	return page, err
}

type deleteLosingCache struct{ object.Backend }

func (deleteLosingCache) Delete(context.Context, object.Path, object.MutationOptions) error {
	return nil
}

// opaqueETagStore returns an ETag that is no MD5 digest for the sample that Start writes first.
type opaqueETagStore struct{ object.Backend }

func (s opaqueETagStore) Put(
	ctx context.Context, path object.Path, body object.Body, options object.PutOptions,
) (object.ETag, error) {
	etag, err := s.Backend.Put(ctx, path, body, options)
	if strings.HasSuffix(string(path), "etag-scheme") {
		etag = object.ParseETag("opaque")
	}
	return etag, err
}

func keepBackend(backend object.Backend) object.Backend { return backend }

// runSession runs until isDone returns true, and requires an empty store afterwards.
func runSession(
	t *testing.T, wrapStore, wrap func(object.Backend) object.Backend, isDone func(violations []history.Violation, resultCount int64) bool,
) Report {
	backend := wrapStore(emulatortest.Start(t).Store)
	cache := wrap(backend)
	var resultCount atomic.Int64
	session, err := Start(t.Context(), Config{
		Store: backend, Targets: []Target{{Name: "cache", Reader: cache, StrictReader: cache, Writer: cache}}, Prefix: emulatortest.Bucket + "/v/",
		StalenessBound: time.Second, ReaderCount: 1, StrictReaderCount: 1, WriterCount: 4, OnResult: func(result Result) {
			if !result.Operation.IsRead() && !strings.HasPrefix(string(result.Operation), "strict") {
				resultCount.Add(1)
			}
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(10 * time.Millisecond) {
		if violations, _ := session.checker.Violations(); isDone(violations, resultCount.Load()) {
			break
		}
	}
	report, err := session.Stop(t.Context())
	page, listErr := backend.List(t.Context(), object.ListRequest{Prefix: emulatortest.Bucket + "/", MaxKeys: 1})
	if err != nil || listErr != nil || page.Count > 0 {
		t.Errorf("Stop returned %v and left %d objects (%v)", err, page.Count, listErr)
	}
	return report
}

func TestTheStoreItselfPasses(t *testing.T) {
	for _, wrapStore := range []func(object.Backend) object.Backend{keepBackend, func(b object.Backend) object.Backend { return opaqueETagStore{b} }} {
		report := runSession(t, wrapStore, keepBackend, func(_ []history.Violation, writeCount int64) bool { return writeCount > 200 })
		if report.ViolationCount > 0 || report.ErrorCount() > 0 || report.Operations[OperationList].Count == 0 {
			t.Errorf("expected listings, no violation and no error:\n%v", report)
		}
	}
}

func TestBrokenCachesAreCaught(t *testing.T) {
	for name, test := range map[string]struct {
		wrap     func(object.Backend) object.Backend
		expected []history.Promise
	}{
		"stale metadata":    {func(b object.Backend) object.Backend { return &neverExpiringCache{Backend: b, pathPart: "/keys/"} }, []history.Promise{history.P2, history.P3}},
		"ignored marker":    {func(b object.Backend) object.Backend { return &neverExpiringCache{Backend: b, pathPart: "/commit-"} }, []history.Promise{history.P6}},
		"inferred absence":  {func(b object.Backend) object.Backend { return absenceInferringCache{b} }, []history.Promise{history.P6}},
		"wrong bytes":       {func(b object.Backend) object.Backend { return corruptingCache{b} }, []history.Promise{history.P4}},
		"truncated listing": {func(b object.Backend) object.Backend { return truncatingCache{b} }, []history.Promise{history.P2, history.P3}},
		"lost delete":       {func(b object.Backend) object.Backend { return deleteLosingCache{b} }, []history.Promise{history.P1, history.P2}},
	} {
		t.Run(name, func(t *testing.T) {
			report := runSession(t, keepBackend, test.wrap, func(violations []history.Violation, _ int64) bool { return len(violations) > 0 })
			if report.ViolationCount == 0 || !slices.Contains(test.expected, report.Violations[0].Promise) {
				t.Errorf("expected a violation of one of %v:\n%v", test.expected, report)
			}
		})
	}
}

// interruptedStore fails the requests with which a session starts and ends, as often as failureCount says.
type interruptedStore struct {
	object.Backend
	failureCount atomic.Int64
}

func (s *interruptedStore) Put(
	ctx context.Context, path object.Path, body object.Body, options object.PutOptions,
) (object.ETag, error) {
	if strings.HasSuffix(string(path), "etag-scheme") && s.failureCount.Add(-1) >= 0 {
		return object.ETag{}, object.ErrUnavailable
	}
	return s.Backend.Put(ctx, path, body, options)
}

func (s *interruptedStore) ListUploads(ctx context.Context, prefix object.Path) ([]object.PendingUpload, error) {
	if s.failureCount.Add(-1) >= 0 {
		return nil, object.ErrUnavailable
	}
	return s.Backend.ListUploads(ctx, prefix)
}

func TestOutageBetweenSessionsIsAwaited(t *testing.T) {
	t.Parallel()
	backend := &interruptedStore{Backend: emulatortest.Start(t).Store}
	backend.failureCount.Store(minAttemptCount + 1)
	session, err := Start(t.Context(), Config{Store: backend, Prefix: emulatortest.Bucket + "/v/", StalenessBound: time.Second, OutageTimeout: time.Minute})
	if err != nil {
		t.Fatalf("Start returned %v, expected it to wait for the store", err)
	}
	backend.failureCount.Store(2)
	if _, err := session.Stop(t.Context()); err != nil {
		t.Errorf("Stop returned %v, expected it to wait for the store", err)
	}
}

// firstHeadCache repeats its first answer for each path, so that no path goes back. It serves only HEADs.
type firstHeadCache struct {
	store object.Reader
	infos sync.Map
}

func (c *firstHeadCache) Head(ctx context.Context, path object.Path) (object.Info, error) {
	info, err := c.store.Head(ctx, path)
	if err != nil {
		return info, object.ErrUnavailable
	}
	first, _ := c.infos.LoadOrStore(path, info)
	return first.(object.Info), nil
}

func (*firstHeadCache) Get(context.Context, object.Path, object.GetOptions) (object.GetResult, error) {
	return object.GetResult{}, object.ErrUnavailable
}

func (*firstHeadCache) List(context.Context, object.ListRequest) (object.ListPage, error) {
	return object.ListPage{}, object.ErrUnavailable
}

// A cache whose entries never expire keeps every promise until the bound, unless it also serves strict reads from them.
func TestCachedAnswerToStrictReadIsCaught(t *testing.T) {
	backend := emulatortest.Start(t).Store
	session, err := Start(t.Context(), Config{
		Store: backend, Prefix: emulatortest.Bucket + "/v/", StalenessBound: time.Hour, MarkerName: "none", StrictReaderCount: 8, WriterCount: 4,
		Targets: []Target{{Name: "cache", Reader: backend, StrictReader: &firstHeadCache{store: backend}}},
	})
	if err != nil {
		t.Fatal(err)
	}
	isStrictViolation := func(violation history.Violation) bool {
		return strings.Contains(violation.Summary, "a strict read served")
	}
	var violations []history.Violation
	for start := time.Now(); time.Since(start) < time.Minute && len(violations) == 0; time.Sleep(10 * time.Millisecond) {
		violations, _ = session.checker.Violations()
	}
	if report, err := session.Stop(t.Context()); err != nil || !slices.ContainsFunc(report.Violations, isStrictViolation) {
		t.Errorf("Stop returned %v, expected the violation of a strict read in:\n%v", err, report)
	}
}
