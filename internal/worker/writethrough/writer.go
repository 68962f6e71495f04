// Package writethrough writes to the store, syncs the path at its owner, and only then acknowledges.
package writethrough

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
	"github.com/loxbridge/ringcache/internal/system/recentmap"
	"github.com/loxbridge/ringcache/internal/timeouts"
	"github.com/loxbridge/ringcache/internal/worker/writecache"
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
	Get(ctx context.Context, path object.Path, options object.GetOptions) (object.GetResult, error)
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
	// IsImmutable, unless it is nil, reports whether a rule that was acknowledged before the call forbids replacing path.
	IsImmutable func(ctx context.Context, path object.Path) (bool, error)
	// Cache is nil if written bytes are not cached.
	Cache *writecache.Service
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
	spoolMemory, smallSpoolMemory, loanMemory *semaphore.Weighted
	keys                                      keyTable
	requests                                  requestTable
	replacements                              replacementLog
	proofs                                    proofLog
	outage                                    outageSignal
	streamCount                               atomic.Int64
	// hasLostStream is true once the spool has failed during a stream.
	hasLostStream atomic.Bool
	// spoolDiskMargin is defaultSpoolDiskMargin, except in tests.
	spoolDiskMargin int64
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
		loanMemory:       semaphore.NewWeighted(loanBudgetFactor * config.SpoolMemoryLimit),
		smallSpoolMemory: semaphore.NewWeighted(smallSpoolLimit),
		spoolDiskMargin:  defaultSpoolDiskMargin,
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

// Put implements object.Writer.
func (w *Writer) Put(ctx context.Context, path object.Path, body object.Body, options object.PutOptions) (object.ETag, error) {
	// Stores differ in how they separate aws-chunked from an object's own encoding.
	canStream := options.Attributes.Get("content-encoding") == "" && !w.config.Capabilities.BlocksReadsDuringPut
	if body.Size > maxAdmittedBodySize { // A stream outlasts its lock, so a series of them would keep overtaking another PUT.
		finish, isAlone := w.keys.startLargePut(path)
		defer finish()
		canStream = canStream && isAlone && !w.requests.hasUnknownOutcome(path) // The ETag of a stream cannot be predicted.
	}
	onStored := func(etag object.ETag, stored writecache.Body) { w.config.Cache.RecordPut(ctx, path, etag, stored) }
	return w.sendUpload(path, body, canStream, onStored, func(spooled *spool) (object.ETag, error) {
		m := &mutation{
			Machine: Machine{Kind: KindPut, Conditions: options.Conditions},
			path:    path, options: options.GetMutationOptions(), bodySize: body.Size, body: spooled,
			properties: options.Properties, attributes: &options.Attributes, optionsHash: hashOptions(options),
		}
		m.isResult = func(_ context.Context, stored object.Info) bool {
			return options.Conditions == object.WriteConditions{} && m.isPutOf(stored, options)
		}
		m.describeContent = func(context.Context) (*content, error) { return w.describeSpool(spooled, options), nil }
		m.send = func(ctx context.Context, conditions object.WriteConditions) (object.ETag, error) {
			var lateConfirmer object.Confirmer
			if m.isStreaming() {
				lateConfirmer = streamConfirmer{m}
			}
			attemptBody := spooled.open(ctx, lateConfirmer)
			if m.renewLock != nil && !m.isStreaming() {
				attemptBody.Reader = progressReader{attemptBody.Reader, m.renewLock}
			}
			attemptOptions := options
			attemptOptions.Conditions = conditions
			return w.config.Store.Put(ctx, path, attemptBody, attemptOptions)
		}
		if body.Size > maxAdmittedBodySize {
			return w.runPut(ctx, m, options)
		}
		return w.config.Admit(ctx, path, func(ctx context.Context) (object.ETag, error) { return w.runPut(ctx, m, options) })
	})
}

var optionsSeed = maphash.MakeSeed()

// hashOptions covers what a PUT with options stores beside its bytes.
func hashOptions(options object.PutOptions) uint64 {
	return maphash.Comparable(optionsSeed, object.PutOptions{
		Attributes: options.Attributes, Properties: options.Properties, KeepsMetadata: options.KeepsMetadata, Inheritance: options.Inheritance,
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
	requested := options.GetMutationOptions()
	m := &mutation{Machine: w.newMachine(OperationCopy, requested), path: path, options: requested, properties: options.Properties}
	if options.ReplaceAttributes {
		m.attributes = &options.Attributes
	}
	m.send = func(ctx context.Context, conditions object.WriteConditions) (_ object.ETag, err error) {
		attemptOptions := options
		attemptOptions.Conditions = conditions
		version, err = w.config.Store.Copy(ctx, path, source, attemptOptions)
		mayHaveFailedSourceCondition := errors.Is(err, object.ErrPreconditionFailed) && source.Conditions != (object.ReadConditions{})
		if errors.Is(err, object.ErrNotFound) || mayHaveFailedSourceCondition {
			info, headErr := w.config.Store.Head(ctx, source.Path)
			if headErr != nil {
				err = sourceError{headErr}
			} else if source.Conditions.Check(info.Fingerprint) != nil {
				err = sourceError{object.ErrPreconditionFailed}
			}
		}
		return version.ETag, err
	}
	m.describeContent = func(ctx context.Context) (*content, error) {
		version.LastModified = time.Now().Unix() // A completion's response has none.
		return w.describeCopy(ctx, path, source, options)
	}
	m.isResult = func(ctx context.Context, stored object.Info) bool {
		version = stored.Fingerprint
		return options.Conditions == object.WriteConditions{} && w.isCopyOf(ctx, stored, path, source, options)
	}
	etag, err := w.run(ctx, m)
	version.ETag = etag
	if failure, ok := errors.AsType[sourceError](err); ok {
		err = failure.cause
	} else if isImmutableRefusal(err) {
		return w.acceptRepeatedCopy(ctx, path, source, options, requested.Conditions, err)
	}
	if err == nil {
		w.config.Cache.RecordCopy(ctx, path, version.ETag, source)
	}
	return version, err
}

// Delete implements object.Writer.
func (w *Writer) Delete(ctx context.Context, path object.Path, options object.MutationOptions) error {
	machine := Machine{Kind: KindDelete, Conditions: options.Conditions, WriteHash: options.WriteHash, IsUnconditional: w.config.Capabilities.IgnoresDeleteConditions}
	if options.Conditions.IfMatch != "" {
		path = path.Clone()
		w.requests.countDelete(path, 1)
		defer w.requests.countDelete(path, -1)
	}
	_, err := w.config.Admit(ctx, path, func(ctx context.Context) (object.ETag, error) {
		return w.run(ctx, &mutation{
			Machine: machine, path: path, options: options,
			send: func(ctx context.Context, conditions object.WriteConditions) (object.ETag, error) {
				return object.ETag{}, w.config.Store.Delete(ctx, path, object.MutationOptions{Conditions: conditions})
			},
			isResult: func(_ context.Context, stored object.Info) bool {
				return options.Conditions == object.WriteConditions{} && !stored.Exists()
			},
		})
	})
	return err
}

// CompleteUpload implements object.Writer.
func (w *Writer) CompleteUpload(
	ctx context.Context, upload object.Upload, parts []object.Part, options object.MutationOptions,
) (object.ETag, error) {
	parts, checksum := slices.Clone(parts), w.filterChecksum(options.Checksum)
	for index := range parts {
		parts[index].Checksum = w.filterChecksum(parts[index].Checksum)
	}
	complete := func(ctx context.Context, conditions object.WriteConditions) (object.ETag, error) {
		return w.config.Store.CompleteUpload(ctx, upload, parts, object.MutationOptions{Conditions: conditions, Checksum: checksum})
	}
	commit := func() (object.ETag, error) {
		return w.run(ctx, &mutation{
			Machine: w.newMachine(OperationComplete, options), path: upload.Path, options: options, send: complete,
			isResult: func(ctx context.Context, stored object.Info) bool {
				return w.isCompletionOf(ctx, stored, upload, parts)
			},
		})
	}
	etag, err := commit()
	if isImmutableRefusal(err) {
		return w.acceptRepeatedCompletion(ctx, upload, parts, options.Conditions, err)
	}
	if isBadRequest(err) && w.addMissingChecksums(ctx, upload, parts) {
		etag, err = commit()
	}
	if err == nil {
		w.config.Cache.RecordCompletion(ctx, upload, parts, etag)
	}
	return etag, err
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
	return w.run(ctx, &mutation{Machine: w.newMachine(operation, options), path: path, options: options, send: send})
}

func (w *Writer) newMachine(operation Operation, options object.MutationOptions) Machine {
	machine := Machine{Kind: KindPut, Conditions: options.Conditions}
	switch operation {
	case OperationCopy:
		machine.IsUnconditional = w.config.Capabilities.IgnoresCopyConditions
	case OperationComplete:
		machine.Kind, machine.IsUnconditional = KindComplete, w.config.Capabilities.IgnoresCompleteConditions
	}
	return machine
}
