package writethrough

import (
	"context"
	"crypto/md5"
	"errors"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/store"
)

// mutation is one write-through in progress.
type mutation struct {
	Machine
	path     object.Path
	options  object.MutationOptions
	bodySize int64
	body     *spool // nil unless it is a PUT
	send     func(context.Context, object.WriteConditions) (object.ETag, error)
	// describeContent, unless it is nil, returns what send would store. Its result is nil if the ETag cannot be predicted.
	describeContent func(context.Context) (*content, error)
	// isResult, unless it is nil, reports whether stored, which is zero for an absence, may count as the mutation's result.
	// Another client's equal write may not if the client has a condition: both would then have won.
	isResult func(ctx context.Context, stored object.Info) bool
	// properties are those that the client has named, if the request has any.
	properties object.Properties
	// attributes are those of the new version, or nil if the request does not name them.
	attributes *object.Attributes
	// optionsHash is storeRequest.optionsHash.
	optionsHash uint64
	// guard stands for the DELETE of a mutation with a WriteHash, from before the HEAD that compares it.
	guard *storeRequest

	// unlock and renewLock are nil until the mutation has waited for its path's lock.
	unlock, renewLock func()
	deadline          clock.Time
	// found is the result of the latest HEAD. isMissed says that the owner serves another version.
	found    object.Details
	isMissed bool
	// admitAttempt precedes the last bytes of the current attempt. If that finds an immutable rule, it sets hasNewRule.
	admitAttempt func() error
	hasNewRule   bool
	// hasOneLayout is set for a directory marker whose multipart upload the store has refused.
	hasOneLayout bool
	// stagedUpload has an ID if the current attempt is the completion of an upload of the worker's own.
	stagedUpload object.Upload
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
	m.deadline = clock.Now().Add(sendWindow)
	var err error
	if m.IsImmutable, err = w.isImmutable(ctx, m.path); err != nil {
		return object.ETag{}, err
	}
	w.config.Cache.ForgetWrite(m.path)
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
			if err := w.sendMutation(ctx, m, action.Conditions); m.hasNewRule && !m.IsImmutable && getOutcome(err) == outcomeRejected {
				action = m.HandleImmutableRule()
			} else {
				action = m.HandleResponse(err)
			}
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
			if m.guard != nil {
				w.requests.finish(m.guard, min(getOutcome(action.Err), outcomeApplied), object.ETag{}) // The DELETE has its own record.
			}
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
	return Version{ETag: version.ETag}, isKnown
}

// findLastKnownVersion returns only an ETag unless the version is from the owner's valid entry.
func (w *Writer) findLastKnownVersion(ctx context.Context, m *mutation) (known object.Fingerprint, isKnown bool) {
	hasWaited := w.lockPath(ctx, m)
	if m.Kind != KindDelete && w.checkFencing(m, true) != nil {
		m.PrefersHead = true // Only the store can tell whether this is an overwrite, which is refused.
		return known, false
	}
	if m.isStreaming() && (m.body.storageErr != nil || m.body.isDiskNearlyFull || w.hasLostStream.Load()) {
		m.PrefersHead = true // With a full disk, the body could not be resent after a wrong guess.
		return known, false
	}
	known.ETag, isKnown = w.keys.getETag(m.path)
	score := w.keys.getOverwriteScore(m.path)
	shouldStat := !isKnown && score.isOverwriting() && !m.HasTrash // With a trash, a HEAD would follow the stat.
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
	if m.WriteHash != 0 && m.guard == nil && !m.IsUnconditional {
		m.guard = &storeRequest{path: m.path, ifMatch: m.Conditions.IfMatch, namesWrite: true}
		w.requests.add(m.guard)
	}
	m.found, err = w.config.Store.Inspect(ctx, m.path)
	w.proofs.recordStoreDate(m.found.Date)
	if m.Kind == KindDelete && errors.Is(err, object.ErrNotFound) {
		// A HEAD does not tell a missing key from a missing bucket, and no DELETE follows that would.
		if bucketErr := w.config.Store.HeadBucket(ctx, m.path.Bucket()); errors.Is(bucketErr, object.ErrNoSuchBucket) {
			err = bucketErr
		}
	}
	return Version{m.found.ETag, m.found.HashWrite(), err == nil && m.HasTrash && w.needsCopy(ctx, m)}, err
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

// sendAttempt sends m with conditions. It returns an ETag only if no known earlier request can destroy that version.
func (w *Writer) sendAttempt(ctx context.Context, m *mutation, conditions object.WriteConditions) (object.ETag, error) {
	etag, isAtRisk, err := w.sendOnce(ctx, m, conditions)
	if getOutcome(err) == outcomeUnknown && m.options.RepeatsUnknownOutcome {
		etag, isAtRisk, err = w.resolveUnknownOutcome(ctx, m, conditions, err)
	}
	if isAtRisk {
		return w.changeETag(ctx, m, etag)
	}
	return etag, err
}

func (w *Writer) sendOnce(ctx context.Context, m *mutation, conditions object.WriteConditions) (_ object.ETag, isAtRisk bool, _ error) {
	request := &storeRequest{path: m.path, ifMatch: conditions.IfMatch, optionsHash: m.optionsHash}
	if replaced := object.ParseETag(conditions.IfMatch); replaced.IsSinglePart() && m.body != nil && m.body.contentMD5 != nil {
		request.keepsBytes = [md5.Size]byte(m.body.contentMD5.Sum(nil)) == replaced.Digest
	}
	send, err := w.chooseLayout(ctx, m, request, conditions)
	if err != nil {
		return object.ETag{}, false, err
	}
	m.admitAttempt = func() error { return w.admitAttempt(ctx, m, request) }
	etag, isAtRisk, err := w.sendRequest(ctx, request, func() (object.ETag, error) {
		if !m.isStreaming() {
			if err := m.admitAttempt(); err != nil {
				return object.ETag{}, err
			}
		}
		return send()
	})
	if err != nil && m.stagedUpload.ID != "" {
		w.abortOwnUpload(ctx, m.stagedUpload)
	}
	m.stagedUpload = object.Upload{}
	return etag, isAtRisk && !m.hasOneLayout, err
}

func (w *Writer) sendMutation(ctx context.Context, m *mutation, conditions object.WriteConditions) (err error) {
	if err := w.checkFencing(m, conditions.IfMatch != ""); err != nil {
		return err
	}
	if conditions.IfMatch != "" || w.requests.hasConditionalRequest(m.path, object.ETag{}) {
		w.lockPath(ctx, m) // Only a request that the store answers late then makes another write change its ETag.
	}
	replacedETag := w.findReplacedETag(ctx, m, conditions)
	if err := m.confirmSend(ctx, conditions); err != nil {
		return err
	}
	wasStreaming := m.isStreaming()
	sendCtx, responseDate := store.WithResponseDate(ctx)
	m.etag, err = w.replacements.sendAndLog(m, replacedETag, func() (object.ETag, error) { return w.sendAttempt(sendCtx, m, conditions) })
	if m.bodySize > store.MaxSmallBodySize {
		if m.rejectionCount == 0 || wasStreaming {
			m.deadline = clock.Now().Add(sendWindow)
		}
		if errors.Is(err, object.ErrUnavailable) && !m.body.hasReaderFailed {
			return w.explainInterruption(ctx, m, conditions, err)
		}
	}
	if err == nil {
		w.proofs.recordWrite(m.path, replacedETag, m.etag, newProof(responseDate.Load(), m.attributes))
		w.keys.setETag(m.path, m.etag)
		if m.wasUnknown {
			w.keys.recordUnknownPath(m.path, conditions.IfMatch != "")
		}
	}
	return err
}
