package verify

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
)

const violationPollInterval = 100 * time.Millisecond

// noopSyncer is the Syncer of a target without a cache.
type noopSyncer struct{}

func (noopSyncer) Sync(context.Context, object.Path) error       { return nil }
func (noopSyncer) SyncPrefix(context.Context, object.Path) error { return nil }

// currentReader pages through a listing as a worker does.
type currentReader struct{ object.Reader }

func (r currentReader) List(ctx context.Context, request object.ListRequest) (object.ListPage, error) {
	return store.ListCurrent(ctx, request, r.Reader.List)
}

// CheckStore runs the workload with the store in the position of each target, for duration or until the first violation.
// A store that behaves as Amazon S3 does keeps every promise, so each violation in the report is the store's.
func CheckStore(ctx context.Context, config Config, duration time.Duration) (Report, error) {
	config.Rules, config.ChangesRules = nil, false
	config.Targets = make([]Target, len(config.Targets))
	for index := range config.Targets {
		config.Targets[index] = Target{
			Name: fmt.Sprint("no-cache", index), Reader: currentReader{config.Store}, Writer: config.Store,
			StrictReader: currentReader{config.Store}, Syncer: noopSyncer{},
		}
	}
	session, err := Start(ctx, config)
	if err != nil {
		return Report{}, err
	}
	for deadline := clock.Now().Add(duration); clock.Now() < deadline && clock.Sleep(ctx, violationPollInterval) == nil; {
		if _, violationCount := session.checker.Violations(); violationCount > 0 {
			break
		}
	}
	report, err := session.Stop(ctx)
	return report, errors.Join(err, ctx.Err())
}

// DescribeStoreCheck says what the result of CheckStore implies about violations that were seen through the cache.
func DescribeStoreCheck(report Report, err error) string {
	switch {
	case len(report.Violations) > 0:
		return fmt.Sprintf("the store itself is at fault: without the cache, %d of its answers violated a promise, such as:\n%v",
			report.ViolationCount, report.Violations[0])
	case err != nil:
		return fmt.Sprintf("the store could not be checked without the cache: %v", err)
	}
	return fmt.Sprintf("the cache is the likely cause: without it, the store kept every promise in %d requests",
		report.CheckedCount)
}
