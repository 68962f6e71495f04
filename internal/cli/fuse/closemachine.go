package fuse

import "slices"

// This file decides what each close of a descriptor does. It performs no I/O: close.go gathers the inputs and executes the
// result.
//
// FUSE reports every close, including those of duplicated and inherited descriptors, and says neither which is the last nor
// why the process closes. The rules:
//
//  1. A close stores the file, or fails.
//  2. It may leave that to a later close only if one is certain: a process with unstored writes has yet to close, or /proc
//     shows another descriptor of the open.
//  3. A closer that /proc shows to be killed stores no unfinished overwrite or commit marker. It stores the bytes of any other new
//     file, as a local disk does, since a log is written with the same calls as a checkpoint. Once a writer has been killed,
//     every upload of the open requires the base, so that the job cannot replace the output of its rerun.
//  4. No close proves that the content is complete, so the version that it drops is copied to the trash. See planUpload.
//  5. An immutable file has only one upload. It counts as an unfinished overwrite, and waits for any close that is certain to
//     follow, unless its opener has written it and keeps no descriptor. If it is empty and /proc shows nothing, the RELEASE stores it.
//     Of several opens with changes, the last to close stores it, even after a kill if an earlier close depends on that.

// changeKind is what the store lacks of the changes that were made through an open.
type changeKind uint8

const (
	changeNone changeKind = iota
	// changeToBase may replace only the base version.
	changeToBase
	// changeOverwrite was made through O_TRUNC, and may replace any version.
	changeOverwrite
)

// closePhase is the effect of the last close on the unstored changes of an open.
type closePhase uint8

const (
	// phasePending lasts from a change until a close fails. The RELEASE stores what is pending.
	phasePending closePhase = iota
	// phaseFailed follows a close that has reported that the changes are not stored.
	phaseFailed
	// phaseAbandoned follows the kill of the opener or of a writer. Until the next change, the exit of a process that only
	// inherited the open counts as a kill too.
	phaseAbandoned
)

// jobState is what signals have done to the processes that share an open. It only increases.
type jobState uint8

const (
	jobIntact jobState = iota
	// jobLostIdleProcess follows the kill of a process without unstored writes, such as a worker of a pool, while the opener
	// keeps its descriptor.
	jobLostIdleProcess
	// jobLostWriter follows any other kill. The remaining processes may never finish the content.
	jobLostWriter
	// jobLostOpener follows the kill of the opener. If that has closed its descriptors, as a launcher does, any kill beside
	// unstored writes counts.
	jobLostOpener
)

// openState is the state of one open for writing.
type openState struct {
	change changeKind
	phase  closePhase
	job    jobState
	// writers are the lock owners of the processes that have unstored writes, and so have a close ahead of them.
	writers []uint64
}

// mayReplaceAnyVersion reports whether the open has changes whose upload needs no condition.
func (o openState) mayReplaceAnyVersion() bool {
	return o.change == changeOverwrite && o.job < jobLostWriter
}

// recordChange follows a change by the process lockOwner, which is 0 if that is unknown.
func (o openState) recordChange(kind changeKind, lockOwner uint64) openState {
	o.change, o.phase = kind, phasePending
	if lockOwner != 0 && !slices.Contains(o.writers, lockOwner) {
		o.writers = append(slices.Clip(o.writers), lockOwner)
	}
	return o
}

// recordMappedChange follows the write-back of a page, which names neither a process nor its open.
func (o openState) recordMappedChange(kind changeKind) openState {
	if o.phase == phaseAbandoned {
		return o
	}
	return o.recordChange(max(o.change, kind), 0)
}

// clearChanges follows the upload or the truncation of the changes.
func (o openState) clearChanges() openState { return openState{job: o.job} }

// truncationState follows a file from its creation, or a truncation to 0 bytes, until its next upload.
type truncationState uint8

const (
	truncationNone truncationState = iota
	// truncationUnclosed lasts from an O_TRUNC of stored bytes until the first close. The overwrite counts as unfinished.
	truncationUnclosed
	truncationVisible
	// truncationDeferred lasts from a close that left an overwrite empty and unstored until the next change. The truncation
	// counts as made at that close, so any version other than the base supersedes it.
	truncationDeferred
	// truncationCreated is truncationUnclosed for a file whose previous version is absent or empty. Lookups show it.
	truncationCreated
)

// fileState is what the decisions need to know about the file that an open shares with others.
type fileState struct {
	truncation truncationState
	isEmpty    bool
	// dropsStoredBytes is set if the upload replaces a version that is not empty, and from which the content does not derive.
	dropsStoredBytes bool
	// mayReplaceAnyVersion is that of any open.
	mayReplaceAnyVersion bool
	// needsRetry is set from a failed close until the content is stored.
	needsRetry   bool
	isImmutable  bool
	isUnlinked   bool
	isMapped     bool
	hasOtherOpen bool
	// awaitsOtherClose is set if another open has changes, and is certain to be closed.
	awaitsOtherClose bool
	// hasDelegatedClose is set once a close has succeeded by leaving the upload of its bytes to another open.
	hasDelegatedClose bool
	// isCommitMarker is determined only for a close that can follow a kill.
	isCommitMarker bool
}

func (s fileState) wouldEmpty() bool { return s.isEmpty && s.dropsStoredBytes }

// awaitsContent reports whether the file is empty since a truncation or creation that the store lacks.
func (s fileState) awaitsContent() bool {
	return s.wouldEmpty() || (s.isEmpty && s.truncation != truncationNone)
}

// canDefer is false for a creation that depends on the name being free, as with O_EXCL. Its caller needs the result.
func (s fileState) canDefer() bool {
	return s.dropsStoredBytes || s.mayReplaceAnyVersion || s.truncation == truncationDeferred
}

// isUnfinished reports whether a kill keeps the content from being stored.
func (s fileState) isUnfinished() bool {
	isUnfinishedCreation := s.truncation == truncationCreated && (s.isEmpty || s.isCommitMarker)
	return s.truncation == truncationUnclosed || isUnfinishedCreation || s.wouldEmpty() || s.isImmutable
}

// closeEvent is one FLUSH.
type closeEvent struct {
	lockOwner uint64
	closer    processState
	isOpener  bool
	// openingProcesses is nil until the machine has returned actionSearch.
	openingProcesses *openingProcesses
}

// closeAction is what a close does.
type closeAction uint8

const (
	// actionSearch asks for the same event with its openingProcesses. The state is unchanged.
	actionSearch closeAction = iota
	// actionSkip succeeds without an upload: nothing is unstored, or another close is certain to follow.
	actionSkip
	// actionDefer is actionSkip for an emptied file, and moves it to truncationDeferred.
	actionDefer
	// actionDelegate is actionSkip for an immutable file that another open will store, and sets fileState.hasDelegatedClose.
	actionDelegate
	// actionStore and actionStoreAfterKill upload the file. See getCause.
	actionStore
	actionStoreAfterKill
	// actionRefuse fails, and leaves the content to the remaining processes.
	actionRefuse
	// actionDiscard fails, and takes the content from its path. No process is left to finish it.
	actionDiscard
)

// close returns the state that precedes the action. If that stores the file, clearChanges follows, and otherwise failClose.
func (o openState) close(file fileState, event closeEvent) (openState, closeAction) {
	next, action := o.recordKill(file, event), actionSkip
	hasWritten := slices.Contains(o.writers, event.lockOwner)
	isLeftToWriter := !hasWritten && len(o.writers) > 0
	switch {
	case event.openingProcesses == nil && o.needsOpenerSearch(event):
		action = actionSearch
	case file.needsRetry, o.change != changeNone && !isLeftToWriter:
		next.writers = slices.DeleteFunc(slices.Clone(o.writers), func(writer uint64) bool { return writer == event.lockOwner })
		next, action = next.chooseAction(file, event, hasWritten || event.isOpener)
	}
	if action == actionSearch {
		return o, action
	}
	return next, action
}

// failClose follows a close that has left the changes unstored and returned an error.
func (o openState) failClose() openState {
	o.phase = max(o.phase, phaseFailed)
	return o
}

// needsOpenerSearch reports whether recordKill depends on whether the opener still has a descriptor.
func (o openState) needsOpenerSearch(event closeEvent) bool {
	if event.closer == processKilled {
		return !event.isOpener && o.job < jobLostOpener
	}
	return o.mayBeLauncherAfterKill(event)
}

// needsFullSearch reports whether actionSearch must cover every process, which takes far longer than the opener and the closer.
// Those suffice for the close of an empty file that replaces no bytes, until a redirection has shown that it has other writers.
func (o openState) needsFullSearch(file fileState, event closeEvent) bool {
	return event.closer == processKilled || o.phase == phaseAbandoned || file.dropsStoredBytes || file.isImmutable ||
		file.truncation == truncationDeferred
}

// mayBeLauncherAfterKill reports whether the closer is an opener without writes, after a kill that counted as that of an
// idle process only because this opener had not closed its descriptor yet.
func (o openState) mayBeLauncherAfterKill(event closeEvent) bool {
	return event.isOpener && o.job == jobLostIdleProcess && !slices.Contains(o.writers, event.lockOwner)
}

func (o openState) recordKill(file fileState, event closeEvent) openState {
	isKilled := event.closer == processKilled
	hasOpenerClosed := event.openingProcesses != nil && event.openingProcesses.opener == absent
	// The writes to a mapping name no process.
	mayHaveWritten := slices.Contains(o.writers, event.lockOwner) || file.isMapped
	switch {
	case isKilled && event.isOpener, isKilled && hasOpenerClosed && len(o.writers) > 0:
		o.job = jobLostOpener
	case isKilled && (mayHaveWritten || hasOpenerClosed), hasOpenerClosed && o.mayBeLauncherAfterKill(event):
		o.job = max(o.job, jobLostWriter)
	case isKilled:
		o.job = max(o.job, jobLostIdleProcess)
	}
	return o
}

// chooseAction serves a close that is due to store the file. isOwner is false if the closer only inherited the open.
func (o openState) chooseAction(file fileState, event closeEvent, isOwner bool) (openState, closeAction) {
	// Every command that a survivor of a kill starts makes such a close.
	isInheritedAfterKill := o.phase == phaseAbandoned && !isOwner
	switch {
	case file.isUnlinked:
		return o, actionStore
	case event.closer == processKilled, isInheritedAfterKill && event.closer == processExiting:
		if isOwner {
			o.phase = phaseAbandoned
		}
		return o.chooseActionAfterKill(file, event)
	case file.isImmutable:
		return o.chooseActionIfImmutable(file, event)
	case event.closer == processUnknown, !isInheritedAfterKill && !file.awaitsContent(), isOwner && !file.canDefer():
		o.phase = phasePending
		return o, actionStore
	case event.openingProcesses == nil:
		return o, actionSearch
	case event.openingProcesses.anyProcess == present && isInheritedAfterKill:
		return o, actionSkip
	}
	o.phase = phasePending
	switch {
	case event.openingProcesses.anyProcess != present:
		return o, actionStore
	case !isOwner && event.openingProcesses.closer != present: // A child that keeps a duplicate writes its output there.
		return o, actionSkip
	case file.canDefer():
		return o, actionDefer
	}
	return o, actionStore
}

// chooseActionIfImmutable is rule 5.
func (o openState) chooseActionIfImmutable(file fileState, event closeEvent) (openState, closeAction) {
	if file.awaitsOtherClose {
		if len(o.writers) == 0 {
			o = o.clearChanges() // Otherwise its RELEASE would store the file.
		}
		if file.isEmpty {
			return o, actionSkip
		}
		return o, actionDelegate
	}
	found := openingProcesses{undetermined, undetermined, undetermined}
	if event.closer != processUnknown {
		if event.openingProcesses == nil {
			return o, actionSearch
		}
		found = *event.openingProcesses
	}
	isFinishedByOpener := event.isOpener && found.closer != present && !file.isEmpty
	if found.anyProcess == present && !isFinishedByOpener {
		return o, actionSkip
	}
	o.phase = phasePending
	if file.isEmpty && found.anyProcess == undetermined {
		return o, actionSkip
	}
	return o, actionStore
}

// chooseActionAfterKill serves a close that is no evidence of complete content.
func (o openState) chooseActionAfterKill(file fileState, event closeEvent) (openState, closeAction) {
	switch {
	case !file.isUnfinished(), file.hasDelegatedClose && len(o.writers) == 0 && !file.awaitsOtherClose:
		return o, actionStoreAfterKill
	case len(o.writers) > 0, file.hasOtherOpen:
		return o, actionRefuse
	case event.openingProcesses == nil:
		return o, actionSearch
	case event.openingProcesses.anyProcess != absent:
		return o, actionRefuse
	}
	// A process that the search has missed can still store the content, but only over the base.
	o.phase, o.job = phaseAbandoned, max(o.job, jobLostWriter)
	return o, actionDiscard
}

// uploadCause is why a file is uploaded.
type uploadCause uint8

const (
	// causeRequest is a call by which a writer asks for the upload, such as fsync.
	causeRequest uploadCause = iota
	// causeInDoubt is any other call that returns the result. That includes every close: more content can follow through a
	// duplicate, a child, a mapping or a descriptor on its way through a socket, and no search of /proc finds them all.
	causeInDoubt
	causeAfterKill
	// causeRelease follows the last close, so no caller gets the result.
	causeRelease
)

// getCause returns the cause of the upload for actionStore or actionStoreAfterKill.
func (a closeAction) getCause() uploadCause {
	if a == actionStoreAfterKill {
		return causeAfterKill
	}
	return causeInDoubt
}

// uploadCondition is which version an upload may replace.
type uploadCondition uint8

const (
	replaceAny uploadCondition = iota
	replaceBase
	// replaceBaseFirst is replaceBase, but a conflict only sets fileState.dropsStoredBytes, and the decision is made again.
	// So an upload in doubt copies another client's version to the trash, and none that the file has stored itself.
	replaceBaseFirst
)

// uploadPlan is how a file is uploaded.
type uploadPlan struct {
	condition uploadCondition
	// retainsReplaced has the replaced version copied to the trash.
	retainsReplaced bool
}

func planUpload(file fileState, cause uploadCause) uploadPlan {
	isIntended := cause == causeRequest
	plan := uploadPlan{condition: replaceAny, retainsReplaced: !isIntended && file.dropsStoredBytes}
	switch {
	case !file.mayReplaceAnyVersion, cause == causeAfterKill, cause == causeRelease:
		plan.condition = replaceBase
	case !isIntended && !plan.retainsReplaced:
		plan.condition = replaceBaseFirst
	}
	return plan
}
