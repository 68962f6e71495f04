package fuse

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"syscall"
	"time"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/transfer"
)

// retryDelays precede the further attempts of a mutation. Shells and exiting processes ignore the result of
// close, so the mount retries in their place.
var retryDelays = []time.Duration{20 * time.Millisecond, 200 * time.Millisecond}

// requireVersion returns the conditions under which a mutation replaces only version.
func requireVersion(version object.Fingerprint) object.WriteConditions {
	if version.Exists() {
		return object.WriteConditions{IfMatch: version.ETag.Quoted()}
	}
	return object.WriteConditions{IfNoneMatch: "*"}
}

// isFailedCondition reports whether a conditional mutation found another version.
func isFailedCondition(err error) bool {
	return errors.Is(err, object.ErrPreconditionFailed) || errors.Is(err, object.ErrNotFound)
}

func isTransient(err error) bool {
	return errors.Is(err, object.ErrInternal) || errors.Is(err, object.ErrUnavailable) ||
		errors.Is(err, object.ErrThrottled) || errors.Is(err, object.ErrConflict)
}

// isOutage is isTransient, or the end of Config.Timeout.
func isOutage(err error) bool { return isTransient(err) || errors.Is(err, context.DeadlineExceeded) }

// retryUnapplied repeats a mutation after each transient failure that proves it was not applied.
func retryUnapplied[Result any](send func() (Result, error)) (Result, error) {
	result, err := send()
	for _, delay := range retryDelays {
		if isTransient(err) && !errors.Is(err, object.ErrInternal) {
			time.Sleep(delay)
			result, err = send()
		}
	}
	return result, err
}

// errBaseReplaced is the failure of an upload with replaceBaseFirst.
var errBaseReplaced = errors.New("another client has replaced the version that the file was opened on")

// errReplacedAfterUnknownOutcome is a conflict for which ESTALE and EEXIST would wrongly claim that nothing was stored. Unlike
// the earlier failure, it is not transient.
var errReplacedAfterUnknownOutcome = errors.New("the file was replaced after an upload with an unknown outcome")

// storeLocked returns nil once the store holds the content, or the file is unlinked.
func (f *fileSystem) storeLocked(s *sharedFile, cause uploadCause) error {
	err := f.tryStoreLocked(s, cause)
	if errors.Is(err, errBaseReplaced) {
		return f.tryStoreLocked(s, cause)
	}
	return err
}

// tryStoreLocked is storeLocked, but returns errBaseReplaced instead of planning the upload again. That happens at most
// once for the same content.
func (f *fileSystem) tryStoreLocked(s *sharedFile, cause uploadCause) error {
	switch {
	case s.spoolError != nil:
		return s.spoolError
	case !s.isDirty.Load():
		return nil
	case s.owner.path == "":
		s.markStored()
		return nil
	}
	plan := planUpload(s.describe(nil), cause)
	err := f.loadSpoolLocked(s, 0)
	if err == nil {
		s.uploadingSpool.Store(s.spool)
		defer s.uploadingSpool.Store(nil)
		err = f.uploadLocked(s, plan)
	}
	if isFailedCondition(err) {
		if _, isAdopted := f.adoptCurrentUploadLocked(s); isAdopted {
			return f.tryStoreLocked(s, cause)
		}
	}
	// A store without conditional writes cannot tell whether the base has been replaced.
	mayBeReplaced := isFailedCondition(err) || errors.Is(err, object.ErrNotImplemented)
	switch {
	case err == nil, isFailedCondition(err) && s.truncation == truncationDeferred:
		s.markStored()
		return nil
	case mayBeReplaced && plan.condition == replaceBaseFirst:
		s.isBaseReplaced = true
		return errBaseReplaced
	case !isFailedCondition(err):
		return err
	case s.uncertain.err != nil:
		return fmt.Errorf("%w: %s", errReplacedAfterUnknownOutcome, s.uncertain.err.Error())
	case s.base.Exists():
		return syscall.ESTALE
	}
	return syscall.EEXIST
}

// revalidateBaseLocked covers a later write of the same bytes, which a condition on the ETag does not detect. That
// supersedes a deferred truncation and a killed job's overwrite, and gives its attributes to a file that is changed in place.
func (f *fileSystem) revalidateBaseLocked(s *sharedFile, plan uploadPlan) error {
	if isKilledOverwrite := plan.condition == replaceBase && s.needsExactBase(); isKilledOverwrite || s.truncation == truncationDeferred {
		stat := f.statFile
		if isKilledOverwrite {
			stat = f.statCurrentFile
		}
		version, err := stat(s.owner.path)
		if err == nil && version != s.base {
			return object.ErrPreconditionFailed
		}
		return err
	}
	if !s.keepsAttributes && !s.isChangedInPlace() {
		return nil
	}
	ctx, cancel := f.newRequestContext()
	defer cancel()
	info, err := f.Client.Head(ctx, s.owner.path)
	if err == nil && info.ETag == s.base.ETag {
		s.attributes = info.Attributes
	}
	return err
}

// uploadLocked uploads the content, at most once, and makes it the base. After an attempt with an unknown outcome,
// further ones replace only the base. A new file gets none: another client may have read and deleted it since.
// If a further one succeeds, the call still fails, because the earlier one can yet replace a later write of base's bytes.
func (f *fileSystem) uploadLocked(s *sharedFile, plan uploadPlan) error {
	if err := f.checkWALClaimForUpload(s); err != nil {
		return err
	}
	if err := f.revalidateBaseLocked(s, plan); err != nil {
		return err
	}
	options, appendID := s.newPutOptions(plan)
	var unknownOutcome error
	unknownCount := 0
	for attempt, deadline := 0, time.Now().Add(f.Timeout); ; attempt++ {
		etag, err := f.sendContentLocked(s, options)
		if err == nil {
			f.setBaseLocked(s, object.Fingerprint{ETag: etag, Size: s.size.Load(), LastModified: time.Now().Unix()})
			if unknownOutcome != nil {
				f.Logger.Warn("stored changes, but the store may still apply an earlier attempt", "path", s.owner.path)
				s.markStored()
			}
			return unknownOutcome
		}
		if errors.Is(err, object.ErrInternal) {
			unknownOutcome, unknownCount, options.Conditions = err, unknownCount+1, requireVersion(s.base)
		}
		canRetry := isTransient(err) && (unknownOutcome == nil || s.base.Exists())
		if canRetry && attempt < len(retryDelays) && time.Now().Before(deadline) {
			time.Sleep(retryDelays[attempt])
			continue
		}
		if unknownOutcome == nil {
			return err
		}
		// Equal bytes may be another client's, which only an overwrite can report as its own.
		uploaded := s.recordUncertainUpload(unknownOutcome, appendID)
		stored, isAdopted := f.adoptCurrentUploadLocked(s)
		if isAdopted && stored == uploaded && unknownCount == 1 && (s.mayReplaceAnyVersion() || s.truncation == truncationDeferred) {
			ctx, cancel := f.newRequestContext()
			isSafe := transfer.IsVersionSafe(ctx, f.Client, s.owner.path, s.base.ETag)
			if cancel(); isSafe {
				return nil
			}
		}
		return unknownOutcome
	}
}

// newPutOptions also returns the ID that it has given to an append, or "".
func (s *sharedFile) newPutOptions(plan uploadPlan) (options client.PutOptions, appendID string) {
	options.Attributes, options.ExpectedSize = s.attributes, s.size.Load()
	if s.hasAppend && !s.mayReplaceAnyVersion() {
		appendID = rand.Text()
		options.Attributes = addAppendID(cmp.Or(s.attributes, transfer.InferAttributes(s.owner.path)), appendID)
	}
	if plan.condition != replaceAny {
		options.Conditions, options.KeepsMetadata = requireVersion(s.base), s.isChangedInPlace()
	}
	if plan.retainsReplaced {
		options.Retention = object.RetainTruncation
	}
	return options, appendID
}

func (s *sharedFile) newSpoolReader() io.Reader {
	return io.NewSectionReader(s.spool, 0, s.size.Load())
}

func (f *fileSystem) setBaseLocked(s *sharedFile, version object.Fingerprint) {
	s.base, s.hasExactBase, s.wasBaseSynced = version, false, true
	f.history.RecordWrite(s.owner.path, version.ETag)
	f.nodes.recordKey(s.owner.path)
}
