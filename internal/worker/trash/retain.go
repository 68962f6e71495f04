package trash

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/worker/writethrough"
)

const (
	// defaultMaxWait is how long a request waits for its copy. It is well below the read timeouts of S3 clients.
	defaultMaxWait = 20 * time.Second
	// maxReuseAge is how long after its end a copy still serves a repeated request.
	maxReuseAge = 10 * time.Minute
	// A write that follows another has its Last-Modified for recurrencePeriod at most. recurrenceDelay adds the skew of Date.
	recurrencePeriod, recurrenceDelay = 2 * time.Second, 7 * time.Second
	// recentCopyCount is the least number of ended copies that are remembered.
	recentCopyCount = 4096
)

// ErrCopyFailed means that the store has refused a copy, and would refuse it again. The mutation was not sent.
var ErrCopyFailed = object.ErrTrashCopyFailed

// copyKey is equal for the requests that one copy can serve.
type copyKey struct {
	path    object.Path
	version object.Info
	reason  string
}

// copyTask is a copy that is in progress or has ended.
type copyTask struct {
	writethrough.RetainRequest
	location, name object.Path
	isHashed       bool
	done           chan struct{}
	// err and endedAt are valid once done is closed.
	err     error
	endedAt clock.Time
}

func (c *copyTask) hasEnded() bool {
	select {
	case <-c.done:
		return true
	default:
		return false
	}
}

// Retain returns nil once the trash holds a copy of request.Version. The copy outlives ctx, and a later call for the same
// version continues to wait for it, so an object of any size can be deleted by a client with a short timeout.
//
// It returns object.ErrVersionChanged if the store no longer has the version, and object.ErrTrashCopyPending after
// defaultMaxWait. No error is object.ErrInternal, which would mean that the caller's mutation may have been applied.
func (t *Trash) Retain(ctx context.Context, request writethrough.RetainRequest) error {
	waitCtx, cancel := context.WithTimeout(ctx, t.maxWait)
	defer cancel()
	task, err := t.forCaller(request.Caller).findOrStartCopy(waitCtx, request)
	if err != nil {
		return explainFailure(request.Path, err)
	}
	if request.IsEarly {
		return nil
	}
	select {
	case <-task.done:
		return task.err
	case <-waitCtx.Done():
	}
	if ctx.Err() != nil {
		return object.ToError(ctx.Err())
	}
	return object.ErrTrashCopyPending.Withf("the %d bytes of s3://%s are being copied to the trash first; repeat the request",
		request.Version.Size, request.Path)
}

func (t *Trash) findOrStartCopy(ctx context.Context, request writethrough.RetainRequest) (*copyTask, error) {
	key := copyKey{request.Path, request.Version.Info, request.Reason}
	t.mutex.Lock()
	latest := t.getLatestCopyLocked(key)
	t.mutex.Unlock()
	if latest != nil && t.canReuse(ctx, latest) {
		return latest, nil
	}
	location := t.getLocation(request.Path.Bucket())
	if err := t.checkRegion(ctx, request.Path.Bucket(), location); err != nil {
		return nil, err
	}
	// Only a request that still waits can queue a copy, so the copies that outlive their requests form no backlog.
	if err := t.waitForRateLimit(ctx, location); err != nil {
		return nil, err
	}
	if err := t.recordLocation(ctx, request.Path.Bucket(), t.checkWritable); err != nil {
		return nil, err
	}

	t.mutex.Lock()
	defer t.mutex.Unlock()
	if current := t.getLatestCopyLocked(key); current != nil && current != latest {
		return current, nil
	}
	if t.ctx.Err() != nil {
		return nil, object.ErrUnavailable.Withf("the worker is stopping")
	}
	storeTime := getStoreTime(request.Version.Date)
	id := copyID{storeTime.Add(t.config.Retention).Unix(), request.Reason, t.newOrderedNonceLocked(storeTime), false}
	directory, isHashed := getShard(location, native.GetTrashShard(request.Path)).getDirectory(request.Path)
	task := &copyTask{RetainRequest: request, location: location, name: directory + object.Path(id.String()), isHashed: isHashed, done: make(chan struct{})}
	t.runningCopies[key] = task
	t.latestVersions.Set(request.Path, request.Version.Info)
	t.tasks.Go(func() {
		defer close(task.done)
		task.err, task.endedAt = t.runCopy(t.ctx, task, id), clock.Now()
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.runningCopies, key)
		t.endedCopies.Set(key, task)
	})
	return task, nil
}

// getLatestCopyLocked returns nil if no copy is remembered for key.
func (t *Trash) getLatestCopyLocked(key copyKey) *copyTask {
	return cmp.Or(t.runningCopies[key], t.endedCopies.Get(key))
}

// canReuse checks that a finished copy has been neither purged nor expired, and has most of its retention left.
// It must also have the version of the path's newest copy, which a restore selects: a fingerprint can recur within a second.
func (t *Trash) canReuse(ctx context.Context, task *copyTask) bool {
	if !task.hasEnded() {
		return true
	}
	if task.err != nil || clock.Now().Sub(task.endedAt) > min(maxReuseAge, t.config.Retention/sweepsPerRetention) {
		return false
	}
	t.mutex.Lock()
	latestVersion, isKnown := t.latestVersions.Lookup(task.Path)
	t.mutex.Unlock()
	if isKnown && latestVersion != task.Version.Info {
		return false
	}
	_, err := t.inspectObject(ctx, task.name)
	return err == nil
}

// runCopy makes the copy, and reports its outcome in the log and the metrics.
func (t *Trash) runCopy(ctx context.Context, task *copyTask, id copyID) error {
	err := t.copyVersion(ctx, task)
	logger := t.config.Logger.With("path", "s3://"+string(task.Path), "reason", task.Reason, "size", task.Version.Size, "key_id", task.Caller.KeyID)
	switch {
	case errors.Is(err, object.ErrVersionChanged):
		return err
	case err != nil:
		t.metrics.failedCopies.Inc()
		logger.Warn("cannot copy a version to the trash, so it is not destroyed", "error", err)
		return explainFailure(task.Path, err)
	}
	t.metrics.copies.WithLabelValues(task.Reason).Inc()
	t.metrics.copiedBytes.Add(float64(task.Version.Size))
	level, message := slog.LevelInfo, "copied a version to the trash"
	if task.Reason == object.RetainMissed.String() {
		level, message = slog.LevelWarn, "copied a version to the trash that the deleting client can have missed"
	}
	logger.Log(ctx, level, message, "id", id.String())
	return nil
}

func explainFailure(path object.Path, err error) error {
	failure := object.ToError(err)
	switch {
	case errors.Is(err, object.ErrThrottled):
		return err
	case isTransient(failure):
		return object.ErrUnavailable.Withf("s3://%s is unchanged, because its copy to the trash failed: %s", path, failure.Message)
	}
	return ErrCopyFailed.Withf("s3://%s is unchanged, because it cannot be copied to the trash (%v). To destroy it without a copy, "+
		"run `ringcache rm --permanent`, or start the workers with --no-trash for its prefix", path, failure)
}

// copyVersion returns nil only if the copy has the bytes of task.Version.
func (t *Trash) copyVersion(ctx context.Context, task *copyTask) error {
	if task.isHashed {
		if err := t.putRecord(ctx, task); err != nil {
			return err
		}
	}
	etag, err := t.sendCopy(ctx, task)
	// While a write can still give the source its fingerprint again, the HEAD below proves nothing about an unconditional copy.
	mayRecur := t.config.Capabilities.IgnoresSourceConditions && task.Version.IsModifiedWithin(recurrencePeriod, task.Version.Date)
	if err == nil && etag != task.Version.ETag && mayRecur {
		if err = clock.Sleep(ctx, recurrenceDelay); err == nil {
			etag, err = t.sendCopy(ctx, task)
		}
	}
	isRejected := errors.Is(err, object.ErrPreconditionFailed) || errors.Is(err, object.ErrNotFound) ||
		errors.Is(err, object.ErrSourceChanged) || errors.Is(err, object.ErrInvalidRange)
	if task.isHashed && !isRejected { // A purge removes a record that has no copy yet.
		err = cmp.Or(err, t.putRecord(ctx, task))
	}
	isUnverified := err == nil && etag != task.Version.ETag
	if !isRejected && !isUnverified {
		return err
	}
	// A store can ignore the condition on a copy's source, or reject it wrongly. Only the source tells what has happened.
	current, headErr := t.config.Store.Head(ctx, task.Path)
	switch {
	case headErr == nil && current.Fingerprint == task.Version.Fingerprint:
		return err
	case headErr == nil, errors.Is(headErr, object.ErrNotFound):
		headErr = object.ErrVersionChanged
	}
	if isUnverified || task.isHashed {
		_ = t.deleteCopy(ctx, task.name, task.isHashed) // A leftover expires.
	}
	return headErr
}

// putRecord writes the record of a hashed copy, which has its path, so a purge must know of an attempt that can still be applied.
func (t *Trash) putRecord(ctx context.Context, task *copyTask) error {
	name := task.name + recordSuffix
	return t.sendLimited(ctx, name, func() error {
		err := t.putTextOnce(ctx, name, string(task.Path))
		t.recordOutcome(task.Path, err)
		return err
	})
}

// sendCopy has already waited for the rate limit once. It leaves no unencrypted copy of an encrypted version if it succeeds.
func (t *Trash) sendCopy(ctx context.Context, task *copyTask) (etag object.ETag, err error) {
	source := sourceVersion{path: task.Path, limitedName: task.name, Info: task.Version.Info}
	if source.Attributes.GetProperties().Encryption.Algorithm == object.EncryptionS3 {
		if source.usesDefaultEncryption, err = t.hasDefaultKMSKey(ctx, task.location); err != nil {
			return etag, err
		}
	}
	if etag, err = t.copySource(ctx, task, source); err != nil || !source.usesDefaultEncryption {
		return etag, err
	}
	details, err := t.inspectObject(ctx, task.name)
	if err == nil && details.Attributes.GetProperties().Encryption.Algorithm != "" {
		return etag, nil
	}
	if err == nil { // The default was removed after the probe.
		t.kmsBuckets.Store(task.location.Bucket(), false)
		source.usesDefaultEncryption = false
		etag, err = t.copySource(ctx, task, source)
	}
	if err != nil {
		_ = t.deleteCopy(ctx, task.name, task.isHashed) // A leftover expires.
	}
	return etag, err
}

func (t *Trash) copySource(ctx context.Context, task *copyTask, source sourceVersion) (etag object.ETag, err error) {
	if source.Size > t.minPartSize {
		return t.copyInParts(ctx, task.name, source, func(upload object.Upload, parts []object.Part) (etag object.ETag, err error) {
			err = t.sendLimited(ctx, task.name, func() (err error) {
				etag, err = t.config.Store.CompleteUpload(ctx, upload, parts, object.MutationOptions{})
				t.recordOutcome(task.Path, err)
				return err
			})
			if errors.Is(err, object.ErrNoSuchUpload) { // An attempt whose response was lost can have completed it.
				if details, headErr := t.inspectObject(ctx, task.name); headErr == nil {
					return details.ETag, nil
				}
			}
			return etag, err
		})
	}
	err = t.sendWithRetries(ctx, task.name, func() (err error) {
		etag, err = t.copyWhole(ctx, task.name, source, object.WriteConditions{})
		t.recordOutcome(task.Path, err)
		return err
	})
	return etag, err
}
