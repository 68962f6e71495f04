// Package writethrough writes to the store, syncs the path at its owner, and only then acknowledges.
package writethrough

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/store/scheduler"
	"github.com/loxbridge/ringcache/internal/system/recentmap"
	"github.com/loxbridge/ringcache/internal/timeouts"
)

const (
	// peekTimeout keeps a slow owner from delaying the upload: the result is only a guess.
	peekTimeout = 50 * time.Millisecond
	// optionalReadTimeout bounds a read that only explains a mutation, so that an outage of the store does not delay that for long.
	optionalReadTimeout = time.Second
	// syncTimeout also outlasts the view of an unreachable server, at the default staleness bound.
	syncTimeout = timeouts.WriteSync
	// sendWindow is how long after its turn at its path's lock a mutation may still be sent or resent. It is the common
	// read timeout of S3 clients.
	sendWindow = 60 * time.Second
	// maxLargeRejectionCount ends the uploads of a large body whose key is replaced faster than the body is sent.
	maxLargeRejectionCount = 6
	// maxAdmittedBodySize excludes the uploads whose run time depends on their size. The store scheduler has a quota for those.
	maxAdmittedBodySize = 1 << 20
	// From costlyResendSize on, a wasted upload costs several times as much as a HEAD.
	costlyResendSize = 8 << 20
	// Above maxGuessedSize, a HEAD adds so little to an upload that no guess is worth its risk.
	maxGuessedSize = 64 << 20
	// A writer without progress holds its path's lock for baseLockDuration plus lockDurationPerByte, which is 20 MB/s.
	baseLockDuration, lockDurationPerByte = time.Second, 50 * time.Nanosecond
)

var errSendWindowEnded = object.ErrUnavailable.Withf("the write could not be applied within %v", sendWindow)

// Store is the part of the store client that write-through uses. A mutation's object.ErrInternal is an unknown outcome.
type Store interface {
	object.Writer
	Head(ctx context.Context, path object.Path) (object.Info, error)
	Inspect(ctx context.Context, path object.Path) (object.Details, error)
	HeadBucket(ctx context.Context, bucket string) error
	List(ctx context.Context, request object.ListRequest) (object.ListPage, error)
	ListParts(ctx context.Context, upload object.Upload) ([]object.Part, error)
	GetMaxStreamCount() int
	CheckConnectionShortage(bucket string) bool
}

// Metadata reaches the owner of a path, as a router does.
type Metadata interface {
	Peek(ctx context.Context, path object.Path) (version object.Fingerprint, isKnown bool, err error)
	// GuessVersion can take a HEAD. It returns the zero version for an absent path, and is no client's lookup.
	GuessVersion(ctx context.Context, path object.Path) (object.Fingerprint, error)
	Sync(ctx context.Context, path object.Path, isRemoval bool) error
	IsOwner(path object.Path) bool
	CallOwner(ctx context.Context, path object.Path, call func(remote *native.Remote) error) error
}

// Config is the configuration of a Writer.
type Config struct {
	Store        Store
	Metadata     Metadata
	Capabilities store.Capabilities
	// AllowsUnconditionalWrites permits the mutations whose conditions the store ignores.
	AllowsUnconditionalWrites bool
	// Trash is nil if no version is copied.
	Trash Trash
	// ProofMemoryLimit bounds the records that exempt this worker's writes from the trash.
	ProofMemoryLimit int64
	// Admit runs a delete, or a small PUT whose body has arrived, once the worker has capacity for it. The steps of a
	// multipart upload are exempt, because refusing one would waste the others.
	Admit func(ctx context.Context, path object.Path, run func(context.Context) (object.ETag, error)) (object.ETag, error)
	// Bind, unless it is nil, gives a copy of the Config the Store, Metadata and Admit that charge caller.
	Bind func(config *Config, caller object.Caller)
	// SpoolDirectory holds the bodies that exceed SpoolMemoryLimit bytes in total.
	SpoolDirectory   string
	SpoolMemoryLimit int64
}

// Writer is an object.Writer whose acknowledged writes are in the store and visible on every worker.
type Writer struct {
	*writerState
	config Config
	caller object.Caller
}

// writerState is what the Writers of all callers share.
type writerState struct {
	spoolMemory, smallSpoolMemory *semaphore.Weighted
	keys                          keyTable
	replacements                  replacementLog
	proofs                        proofLog
	outage                        outageSignal
	streamCount                   atomic.Int64
	// hasLostStream is true once the spool has failed during a stream.
	hasLostStream atomic.Bool
}

var _ object.Writer = (*Writer)(nil)

// New returns a Writer, and creates the spool directory.
func New(config Config) (*Writer, error) {
	if err := os.MkdirAll(config.SpoolDirectory, 0o700); err != nil {
		return nil, fmt.Errorf("create the spool directory: %w", err)
	}
	smallSpoolLimit := config.SpoolMemoryLimit / smallSpoolShare
	return &Writer{config: config, writerState: &writerState{
		spoolMemory:      semaphore.NewWeighted(config.SpoolMemoryLimit - smallSpoolLimit),
		smallSpoolMemory: semaphore.NewWeighted(smallSpoolLimit),
		keys: keyTable{
			locks: map[object.Path]*keyLock{}, largePutCounts: map[object.Path]int{},
			etags: recentmap.New[object.Path, object.ETag](recentWriteCount),
		},
		proofs: proofLog{entries: recentmap.New[uint64, proof](max(int(config.ProofMemoryLimit/proofSize/2), 1))},
		replacements: replacementLog{
			entries:   recentmap.New[uint64, replacement](recentWriteCount),
			creations: recentmap.New[uint64, creation](recentWriteCount),
		},
	}}, nil
}

// ForCaller returns the Writer for the mutations of caller.
func (w *Writer) ForCaller(caller object.Caller) *Writer {
	bound := &Writer{w.writerState, w.config, caller}
	if w.config.Bind != nil {
		w.config.Bind(&bound.config, caller)
	}
	return bound
}

// mutation is one write-through in progress.
type mutation struct {
	Machine
	path     object.Path
	options  object.MutationOptions
	bodySize int64
	body     *spool // nil unless it is a PUT
	send     func(context.Context, object.WriteConditions) (object.ETag, error)

	// unlock and renewLock are nil until the mutation has waited for its path's lock.
	unlock, renewLock   func()
	startedAt, deadline clock.Time
	// found is the result of the latest HEAD.
	found object.Details
	// confirmed is the last condition that the client has confirmed, or nil.
	confirmed *object.WriteConditions
	etag      object.ETag
	// wasUnknown is true if there was no version to guess.
	wasUnknown bool
	// replacedHash is the object.HashVersion of the version that the mutation has replaced, or 0.
	replacedHash uint64
}

// isStreaming reports whether the client is still sending the body.
func (m *mutation) isStreaming() bool { return m.body != nil && !m.body.isComplete() }

// run drives the machine of m to its reply.
func (w *Writer) run(ctx context.Context, m *mutation) (object.ETag, error) {
	if err := m.path.Validate(); err != nil {
		return object.ETag{}, err
	}
	if m.options.Confirmer == nil {
		return object.ETag{}, object.ErrNoConfirmer
	}
	ctx, cancel := w.outage.deriveContext(ctx)
	defer cancel()
	m.path = m.path.Clone()
	m.startedAt = clock.Now()
	m.deadline = m.startedAt.Add(sendWindow)
	w.configureRetention(m)
	defer m.unlockPath()
	for action := m.Start(); ; {
		if action.Backoff > 0 {
			_ = store.WaitBeforeRetry(ctx, action.Backoff-1) // the step sees that ctx has ended
		}
		switch action.Step {
		case StepGuess:
			action = m.HandleGuess(w.guessVersion(ctx, m))
		case StepHead:
			action = m.HandleHead(w.headVersion(ctx, m))
		case StepRetain:
			action = m.HandleRetain(w.retainVersion(ctx, m))
		case StepSend:
			action = m.HandleResponse(w.sendMutation(ctx, m, action.Conditions))
		case StepSync:
			m.unlockPath()
			syncCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), syncTimeout)
			err := w.config.Metadata.Sync(syncCtx, m.path, action.IsRemoval)
			action = m.HandleSync(err)
			w.proofs.recordSync(m.path, m.etag, err == nil)
			w.replacements.logSync(m)
			if err == nil {
				w.reportToOwner(syncCtx, m)
			}
			cancel()
		case StepReply:
			return m.etag, action.Err
		}
	}
}

// lockPath queues m behind the other writers of its path. A stream runs at its client's pace, so its size does not extend
// the lock: if it then loses a race, it is resent from the spool.
func (w *Writer) lockPath(ctx context.Context, m *mutation) (hasWaited bool) {
	if m.unlock == nil {
		startedAt, maxDuration := clock.Now(), baseLockDuration
		if !m.isStreaming() {
			maxDuration += time.Duration(m.bodySize) * lockDurationPerByte
		}
		m.unlock, m.renewLock, hasWaited = w.keys.lock(ctx, m.path, maxDuration)
		m.deadline = m.deadline.Add(clock.Now().Sub(startedAt))
	}
	return hasWaited
}

// unlockPath is idempotent.
func (m *mutation) unlockPath() {
	if m.unlock != nil {
		m.unlock()
	}
}

func (w *Writer) guessVersion(ctx context.Context, m *mutation) (guess Version, isKnown bool) {
	version, isKnown := w.findLastKnownVersion(ctx, m)
	return Version{version.ETag, version.Exists() && !w.isGuessExempt(m, version)}, isKnown
}

// findLastKnownVersion returns only an ETag unless the version is from the owner's valid entry.
func (w *Writer) findLastKnownVersion(ctx context.Context, m *mutation) (known object.Fingerprint, isKnown bool) {
	hasWaited := w.lockPath(ctx, m)
	if m.Kind != KindDelete && w.checkFencing(m, true) != nil {
		m.PrefersHead = true // Only the store can tell whether this is an overwrite, which is refused.
		return known, false
	}
	if m.isStreaming() && (m.body.storageErr != nil || w.hasLostStream.Load()) {
		m.PrefersHead = true // With a full disk, the body could not be resent after a wrong guess.
		return known, false
	}
	known.ETag, isKnown = w.keys.getETag(m.path)
	score := w.keys.getOverwriteScore(m.path)
	shouldStat := !isKnown && score.isOverwriting()
	// After a wait, the previous writer's ETag is newer than the owner's. Otherwise the owner is asked even before a stat,
	// because the score must count only unknown paths. A mutation runs at its path's owner, so a peek is a local read.
	if !hasWaited {
		peekCtx, cancel := context.WithTimeout(ctx, peekTimeout)
		defer cancel()
		if version, isCached, err := w.config.Metadata.Peek(peekCtx, m.path); err != nil {
			shouldStat = false // the upload does not wait for a takeover
		} else if isCached {
			known, isKnown = version, true
		}
	}
	if !isKnown && m.Kind != KindDelete {
		m.wasUnknown, m.PrefersHead = true, score.shouldHeadFirst(m.bodySize)
	}
	// A stat costs the same HEAD as the machine's. Hit or miss, it counts as demand, so range sync can supply the next ETags.
	if shouldStat {
		if version, err := w.config.Metadata.GuessVersion(ctx, m.path); err == nil {
			return version, true
		}
	}
	return known, isKnown
}

func (w *Writer) headVersion(ctx context.Context, m *mutation) (_ Version, err error) {
	if m.rejectionCount > 0 && m.unlock != nil && m.bodySize > store.MaxSmallBodySize {
		m.unlock() // the rejected upload has used up the lock's duration
		m.unlock = nil
	}
	w.lockPath(ctx, m)
	m.found, err = w.config.Store.Inspect(ctx, m.path)
	w.proofs.recordStoreDate(m.found.Date)
	if m.Kind == KindDelete && errors.Is(err, object.ErrNotFound) {
		// A HEAD does not tell a missing key from a missing bucket, and no DELETE follows that would.
		if bucketErr := w.config.Store.HeadBucket(ctx, m.path.Bucket()); errors.Is(bucketErr, object.ErrNoSuchBucket) {
			err = bucketErr
		}
	}
	return Version{m.found.ETag, err == nil && w.needsCopy(m)}, err
}

// checkFencing refuses a mutation that could replace a later write if it reached the store after its client gave up.
func (w *Writer) checkFencing(m *mutation, isOverwrite bool) error {
	const remedy = "so one that arrives late could undo a later write; start the workers with --allow-unconditional-writes to accept that"
	switch {
	case w.config.AllowsUnconditionalWrites:
	case m.IsUnconditional:
		return object.ErrNotImplemented.Withf("the store ignores conditions on this operation, %s", remedy)
	case isOverwrite && m.Kind != KindDelete && w.config.Capabilities.IgnoresIfMatchOnAbsentKey:
		return object.ErrNotImplemented.Withf("the store applies a conditional overwrite to a deleted key too, %s", remedy)
	}
	return nil
}

// confirmSend returns nil if m may be sent with conditions. The client confirms each choice of conditions once.
func (m *mutation) confirmSend(ctx context.Context, conditions object.WriteConditions) (err error) {
	switch {
	case clock.Now() > m.deadline:
		err = errSendWindowEnded
	case m.bodySize > store.MaxSmallBodySize && m.rejectionCount >= maxLargeRejectionCount:
		err = object.ErrUnavailable.Withf("it is replaced faster than %d bytes are uploaded", m.bodySize)
	case m.isStreaming(): // spoolReader confirms it.
	case m.confirmed == nil || *m.confirmed != conditions || ctx.Err() != nil:
		err, m.confirmed = object.ConfirmClient(ctx, m.options.Confirmer), &conditions
	}
	if err != nil && m.rejectionCount > immediateRetryCount {
		return object.ErrUnavailable.Withf("another writer changed the key during %d attempts in a row: %s",
			m.rejectionCount, object.ToError(err).Message)
	}
	return err
}

// explainInterruption returns the rejection that can have interrupted a large upload, or else cause. A store that rejects a
// condition early closes the connection, and the reset can overtake its response. The upload was not applied either way.
func (w *Writer) explainInterruption(ctx context.Context, m *mutation, conditions object.WriteConditions, cause error) error {
	if m.choosesCondition() && m.rejectionCount == 0 {
		return object.ErrPreconditionFailed // The HEAD that follows a rejection corrects a wrong guess.
	}
	switch info, err := w.config.Store.Head(ctx, m.path); {
	case errors.Is(err, object.ErrNotFound) && conditions.IfMatch != "":
		return object.ErrNotFound
	case errors.Is(err, object.ErrNotFound) && errors.Is(w.config.Store.HeadBucket(ctx, m.path.Bucket()), object.ErrNoSuchBucket):
		return object.ErrNoSuchBucket
	case err == nil && (object.ReadConditions{IfMatch: conditions.IfMatch, IfNoneMatch: conditions.IfNoneMatch}).Check(info.Fingerprint) != nil:
		return object.ErrPreconditionFailed
	}
	return cause
}

func (w *Writer) sendMutation(ctx context.Context, m *mutation, conditions object.WriteConditions) (err error) {
	if err := w.checkFencing(m, conditions.IfMatch != ""); err != nil {
		return err
	}
	replacedETag := w.findReplacedETag(ctx, m, conditions)
	if err := m.confirmSend(ctx, conditions); err != nil {
		return err
	}
	wasStreaming := m.isStreaming()
	sendCtx, responseDate := store.WithResponseDate(ctx)
	m.etag, err = w.replacements.sendAndLog(sendCtx, m, conditions, replacedETag)
	if m.bodySize > store.MaxSmallBodySize {
		if m.rejectionCount == 0 || wasStreaming {
			m.deadline = clock.Now().Add(sendWindow)
		}
		if errors.Is(err, object.ErrUnavailable) && !m.body.hasReaderFailed {
			return w.explainInterruption(ctx, m, conditions, err)
		}
	}
	if err == nil {
		w.proofs.recordWrite(m.path, replacedETag, m.etag, responseDate.Load())
		w.keys.setETag(m.path, m.etag)
		if m.wasUnknown {
			w.keys.recordUnknownPath(m.path, conditions.IfMatch != "")
		}
	}
	return err
}

// Put implements object.Writer.
func (w *Writer) Put(ctx context.Context, path object.Path, body object.Body, options object.PutOptions) (object.ETag, error) {
	// Stores differ in how they separate aws-chunked from an object's own encoding.
	canStream := options.Attributes.Get("content-encoding") == "" && !w.config.Capabilities.BlocksReadsDuringPut
	if body.Size > maxAdmittedBodySize { // A stream outlasts its lock, so a series of them would keep overtaking another PUT.
		finish, isAlone := w.keys.startLargePut(path)
		defer finish()
		canStream = canStream && isAlone
	}
	return w.sendUpload(path, body, canStream, func(spooled *spool) (object.ETag, error) {
		m := &mutation{
			Machine: Machine{Kind: KindPut, Conditions: options.Conditions},
			path:    path, options: options.GetMutationOptions(), bodySize: body.Size, body: spooled,
		}
		m.send = func(ctx context.Context, conditions object.WriteConditions) (object.ETag, error) {
			var lateConfirmer object.Confirmer
			if m.isStreaming() {
				lateConfirmer = options.Confirmer
			}
			attemptBody := spooled.open(ctx, lateConfirmer)
			if m.renewLock != nil && !m.isStreaming() {
				attemptBody.Reader = progressReader{attemptBody.Reader, m.renewLock}
			}
			options.Conditions = conditions
			return w.config.Store.Put(ctx, path, attemptBody, options)
		}
		if body.Size > maxAdmittedBodySize {
			return w.run(ctx, m)
		}
		return w.config.Admit(ctx, path, func(ctx context.Context) (object.ETag, error) { return w.run(ctx, m) })
	})
}

// progressReader calls onRead before each read.
type progressReader struct {
	io.Reader
	onRead func()
}

func (r progressReader) Read(buffer []byte) (int, error) {
	r.onRead()
	return r.Reader.Read(buffer)
}

// sourceError hides a copy source's 404 or 412 from the machine, which would take it for the destination's.
type sourceError struct{ cause error }

func (e sourceError) Error() string { return e.cause.Error() }

// Copy implements object.Writer.
func (w *Writer) Copy(
	ctx context.Context, path object.Path, source object.CopySource, options object.CopyOptions,
) (version object.Fingerprint, err error) {
	_, err = w.Commit(ctx, path, OperationCopy, options.GetMutationOptions(), func(ctx context.Context, conditions object.WriteConditions) (_ object.ETag, err error) {
		options.Conditions = conditions
		version, err = w.config.Store.Copy(ctx, path, source, options)
		if errors.Is(err, object.ErrNotFound) ||
			errors.Is(err, object.ErrPreconditionFailed) && source.Conditions != (object.ReadConditions{}) {
			info, headErr := w.config.Store.Head(ctx, source.Path)
			if headErr != nil {
				err = sourceError{headErr}
			} else if source.Conditions.Check(info.Fingerprint) != nil {
				err = sourceError{object.ErrPreconditionFailed}
			}
		}
		return version.ETag, err
	})
	if failure, ok := errors.AsType[sourceError](err); ok {
		err = failure.cause
	}
	return version, err
}

// Delete implements object.Writer.
func (w *Writer) Delete(ctx context.Context, path object.Path, options object.MutationOptions) error {
	machine := Machine{Kind: KindDelete, Conditions: options.Conditions, IsUnconditional: w.config.Capabilities.IgnoresDeleteConditions}
	_, err := w.config.Admit(ctx, path, func(ctx context.Context) (object.ETag, error) {
		return w.run(ctx, &mutation{Machine: machine, path: path, options: options, send: func(ctx context.Context, conditions object.WriteConditions) (object.ETag, error) {
			return object.ETag{}, w.config.Store.Delete(ctx, path, object.MutationOptions{Conditions: conditions})
		}})
	})
	return err
}

// CompleteUpload implements object.Writer.
func (w *Writer) CompleteUpload(
	ctx context.Context, upload object.Upload, parts []object.Part, options object.MutationOptions,
) (object.ETag, error) {
	return w.Commit(ctx, upload.Path, OperationComplete, options, func(ctx context.Context, conditions object.WriteConditions) (object.ETag, error) {
		return w.config.Store.CompleteUpload(ctx, upload, parts, object.MutationOptions{Conditions: conditions})
	})
}

// Operation is the request with which a mutation reaches the store.
type Operation int

// The operations that Commit takes.
const (
	OperationPut Operation = iota
	OperationCopy
	OperationComplete
)

// Commit runs a write of path whose request send sends, once for each attempt. A restore uses it to read a source that
// Config.Store hides, so the caller must have checked that path is not hidden too.
func (w *Writer) Commit(
	ctx context.Context, path object.Path, operation Operation, options object.MutationOptions,
	send func(context.Context, object.WriteConditions) (object.ETag, error),
) (object.ETag, error) {
	machine := Machine{Kind: KindPut, Conditions: options.Conditions}
	switch operation {
	case OperationCopy:
		machine.IsUnconditional = w.config.Capabilities.IgnoresCopyConditions
	case OperationComplete:
		machine.Kind, machine.IsUnconditional = KindComplete, w.config.Capabilities.IgnoresCompleteConditions
	}
	return w.run(ctx, &mutation{Machine: machine, path: path, options: options, send: send})
}

// retryThrottled repeats a request that changes no visible object while the store throttles it.
func retryThrottled[Result any](ctx context.Context, send func() (Result, error)) (Result, error) {
	for throttleCount := 0; ; throttleCount++ {
		result, err := send()
		canRetry := errors.Is(err, object.ErrThrottled) && !scheduler.IsShed(err) && throttleCount < maxThrottleCount
		if !canRetry || store.WaitBeforeRetry(ctx, throttleCount) != nil {
			return result, err
		}
	}
}

// CreateUpload implements object.Writer.
func (w *Writer) CreateUpload(ctx context.Context, path object.Path, options object.PutOptions) (string, error) {
	completion := mutation{Machine: Machine{Kind: KindComplete, IsUnconditional: w.config.Capabilities.IgnoresCompleteConditions}}
	if err := w.checkFencing(&completion, false); err != nil {
		return "", err
	}
	return retryThrottled(ctx, func() (string, error) { return w.config.Store.CreateUpload(ctx, path, options) })
}

// UploadPart implements object.Writer.
func (w *Writer) UploadPart(ctx context.Context, upload object.Upload, partNumber int, body object.Body) (object.ETag, error) {
	return w.sendUpload(upload.Path, body, true, func(spooled *spool) (object.ETag, error) {
		etag, err := retryThrottled(ctx, func() (object.ETag, error) {
			return w.config.Store.UploadPart(ctx, upload, partNumber, spooled.open(ctx, nil))
		})
		if body.Size > store.MaxSmallBodySize && errors.Is(err, object.ErrUnavailable) && !spooled.hasReaderFailed {
			err = w.explainPartInterruption(ctx, upload, err)
		}
		return etag, err
	})
}

// explainPartInterruption is explainInterruption for a part.
func (w *Writer) explainPartInterruption(ctx context.Context, upload object.Upload, cause error) error {
	ctx, cancel := context.WithTimeout(ctx, optionalReadTimeout)
	defer cancel()
	if _, err := w.config.Store.ListParts(ctx, upload); errors.Is(err, object.ErrNoSuchUpload) || errors.Is(err, object.ErrNoSuchBucket) {
		return err
	}
	return cause
}

// UploadPartCopy implements object.Writer.
func (w *Writer) UploadPartCopy(
	ctx context.Context, upload object.Upload, partNumber int, source object.CopySource,
) (object.Fingerprint, error) {
	return retryThrottled(ctx, func() (object.Fingerprint, error) {
		return w.config.Store.UploadPartCopy(ctx, upload, partNumber, source)
	})
}

// AbortUpload implements object.Writer.
func (w *Writer) AbortUpload(ctx context.Context, upload object.Upload) error {
	_, err := retryThrottled(ctx, func() (struct{}, error) { return struct{}{}, w.config.Store.AbortUpload(ctx, upload) })
	return err
}
