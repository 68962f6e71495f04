package fuse

import (
	"iter"
	"reflect"
	"slices"
	"testing"
)

// The lock owners of the closer and of another process.
const closerOwner, otherOwner = 1, 2

var (
	inPlaceFile   = fileState{}
	unclosedFile  = fileState{truncation: truncationUnclosed, dropsStoredBytes: true}
	rewrittenFile = fileState{truncation: truncationVisible, dropsStoredBytes: true}
	emptiedFile   = fileState{truncation: truncationUnclosed, dropsStoredBytes: true, isEmpty: true}

	noOpeningProcess = openingProcesses{}
	failedSearch     = openingProcesses{undetermined, undetermined, undetermined}
	openerHolds      = openingProcesses{opener: present, anyProcess: present}
	closerHolds      = openingProcesses{closer: present, anyProcess: present}
	orphanHolds      = openingProcesses{anyProcess: present}
)

func newOverwrite(phase closePhase, job jobState, writers ...uint64) openState {
	return openState{changeOverwrite, phase, job, writers}
}

// runClose answers actionSearch with found.
func runClose(state openState, file fileState, event closeEvent, found openingProcesses) (_ openState, _ closeAction, hasSearched bool) {
	event.lockOwner = closerOwner
	next, action := state.close(file, event)
	if hasSearched = action == actionSearch; hasSearched {
		event.openingProcesses = &found
		next, action = next.close(file, event)
	}
	if len(next.writers) == 0 {
		next.writers = nil
	}
	return next, action, hasSearched
}

func TestCloseTransitions(t *testing.T) {
	opener, child := closeEvent{closer: processRunning, isOpener: true}, closeEvent{closer: processRunning}
	killedOpener, killedChild := closeEvent{closer: processKilled, isOpener: true}, closeEvent{closer: processKilled}
	exitingChild, unseen := closeEvent{closer: processExiting}, closeEvent{closer: processUnknown}
	unwritten := newOverwrite(phasePending, jobIntact)
	written, writtenByOther := newOverwrite(phasePending, jobIntact, closerOwner), newOverwrite(phasePending, jobIntact, otherOwner)
	abandoned := newOverwrite(phaseAbandoned, jobLostOpener)
	for _, test := range []struct {
		name  string
		state openState
		file  fileState
		event closeEvent
		// found is nil if the close must not search /proc.
		found          *openingProcesses
		expectedState  openState
		expectedAction closeAction
	}{
		{"no changes", openState{}, inPlaceFile, opener, nil, openState{}, actionSkip},
		{"retry for another open", openState{}, fileState{needsRetry: true}, opener, nil, openState{}, actionStore},
		{"writer", written, unclosedFile, opener, nil, unwritten, actionStore},
		{"first command of a script", written, unclosedFile, exitingChild, nil, unwritten, actionStore},
		{"later command of a script", written, fileState{}, exitingChild, nil, unwritten, actionStore},
		{"child beside a writer", writtenByOther, unclosedFile, child, nil, writtenByOther, actionSkip},
		{"retry after a failure", newOverwrite(phaseFailed, jobIntact), unclosedFile, child, nil, unwritten, actionStore},
		{"unlinked", written, fileState{isUnlinked: true}, killedOpener, nil, newOverwrite(phasePending, jobLostOpener), actionStore},

		{"unseen writer", written, unclosedFile, unseen, nil, unwritten, actionStore},
		{"unseen close of an emptied file", unwritten, emptiedFile, unseen, nil, unwritten, actionStore},
		{"unseen child beside a writer", writtenByOther, unclosedFile, unseen, nil, writtenByOther, actionSkip},

		{"last close of an emptied file", unwritten, emptiedFile, opener, &noOpeningProcess, unwritten, actionStore},
		{"emptied file, failed search", unwritten, emptiedFile, opener, &failedSearch, unwritten, actionStore},
		{"redirection by a shell", unwritten, emptiedFile, opener, &openerHolds, unwritten, actionDefer},
		{"redirection by a child", unwritten, emptiedFile, child, &closerHolds, unwritten, actionDefer},
		{"unrelated command", unwritten, emptiedFile, child, &openerHolds, unwritten, actionSkip},

		{"killed overwriter", written, unclosedFile, killedOpener, &noOpeningProcess, abandoned, actionDiscard},
		{"killed before a write", unwritten, emptiedFile, killedOpener, &noOpeningProcess, abandoned, actionDiscard},
		{"killed beside an orphan", written, unclosedFile, killedOpener, &orphanHolds, abandoned, actionRefuse},
		{"killed, failed search", written, unclosedFile, killedOpener, &failedSearch, abandoned, actionRefuse},
		{"killed beside another open", written, fileState{truncation: truncationUnclosed, hasOtherOpen: true}, killedOpener, nil, abandoned, actionRefuse},
		{"killed command", written, rewrittenFile, killedOpener, nil, abandoned, actionStoreAfterKill},
		{"killed writing child", written, unclosedFile, killedChild, &openerHolds, newOverwrite(phaseAbandoned, jobLostWriter), actionRefuse},
		{"killed idle child", writtenByOther, unclosedFile, killedChild, &openerHolds, newOverwrite(phasePending, jobLostIdleProcess, otherOwner), actionSkip},
		{"killed child of a mapped file", openState{}, fileState{isMapped: true}, killedChild, &openerHolds, openState{job: jobLostWriter}, actionSkip},
		{"killed job of a launcher", openState{}, inPlaceFile, killedChild, &orphanHolds, openState{job: jobLostWriter}, actionSkip},
		{"the same beside a writer", writtenByOther, unclosedFile, killedChild, &orphanHolds, newOverwrite(phasePending, jobLostOpener, otherOwner), actionSkip},
		{
			"launcher closes after a kill", newOverwrite(phasePending, jobLostIdleProcess, otherOwner), unclosedFile, opener, &orphanHolds,
			newOverwrite(phasePending, jobLostWriter, otherOwner), actionSkip,
		},
		{
			"writing opener closes after a kill", newOverwrite(phasePending, jobLostIdleProcess, closerOwner), unclosedFile, opener, nil,
			newOverwrite(phasePending, jobLostIdleProcess), actionStore,
		},

		{"exit of an orphan", abandoned, unclosedFile, exitingChild, &noOpeningProcess, abandoned, actionDiscard},
		{"command of an orphan", abandoned, unclosedFile, child, &orphanHolds, abandoned, actionSkip},
		{"last close by an orphan", abandoned, unclosedFile, child, &noOpeningProcess, newOverwrite(phasePending, jobLostOpener), actionStore},
	} {
		t.Run(test.name, func(t *testing.T) {
			var found openingProcesses
			if test.found != nil {
				found = *test.found
			}
			state, action, hasSearched := runClose(test.state, test.file, test.event, found)
			if !reflect.DeepEqual(state, test.expectedState) || action != test.expectedAction || hasSearched != (test.found != nil) {
				t.Errorf("got %+v and action %d, hasSearched %t; expected %+v and action %d, hasSearched %t",
					state, action, hasSearched, test.expectedState, test.expectedAction, test.found != nil)
			}
		})
	}
}

func TestUploadPlans(t *testing.T) {
	overwrite := func(file fileState) fileState {
		file.mayReplaceAnyVersion = true
		return file
	}
	for _, test := range []struct {
		name     string
		file     fileState
		cause    uploadCause
		expected uploadPlan
	}{
		{"fsync of an overwrite", overwrite(unclosedFile), causeRequest, uploadPlan{replaceAny, false}},
		{"fsync of an emptied file", overwrite(emptiedFile), causeRequest, uploadPlan{replaceAny, false}},
		{"close of an emptied file", overwrite(emptiedFile), causeInDoubt, uploadPlan{replaceAny, true}},
		{"close of a new, empty file", overwrite(fileState{isEmpty: true}), causeInDoubt, uploadPlan{replaceBaseFirst, false}},
		{"first close of an overwrite", overwrite(unclosedFile), causeInDoubt, uploadPlan{replaceAny, true}},
		{"later close of an overwrite", overwrite(fileState{}), causeInDoubt, uploadPlan{replaceBaseFirst, false}},
		{"append in doubt", inPlaceFile, causeInDoubt, uploadPlan{replaceBase, false}},
		{"ftruncate in doubt", rewrittenFile, causeInDoubt, uploadPlan{replaceBase, true}},
		{"killed command", overwrite(rewrittenFile), causeAfterKill, uploadPlan{replaceBase, true}},
		{"mapping after the last close", overwrite(fileState{}), causeRelease, uploadPlan{replaceBase, false}},
		{"emptied file after the last close", overwrite(emptiedFile), causeRelease, uploadPlan{replaceBase, true}},
	} {
		if plan := planUpload(test.file, test.cause); plan != test.expected {
			t.Errorf("%s: got %+v, expected %+v", test.name, plan, test.expected)
		}
	}
}

type closeInput struct {
	state openState
	file  fileState
	event closeEvent
	found openingProcesses
}

// listCloseInputs yields every combination of the inputs of a close.
func listCloseInputs() iter.Seq[closeInput] {
	writerSets := [][]uint64{nil, {closerOwner}, {otherOwner}, {otherOwner, closerOwner}}
	searchResults := []openingProcesses{noOpeningProcess, failedSearch, openerHolds, closerHolds, orphanHolds}
	return func(yield func(closeInput) bool) {
		for index := 0; ; index++ {
			remainder := index
			choose := func(count int) (digit int) {
				digit, remainder = remainder%count, remainder/count
				return digit
			}
			chooseBool := func() bool { return choose(2) == 1 }
			input := closeInput{
				openState{changeKind(choose(3)), closePhase(choose(3)), jobState(choose(4)), writerSets[choose(len(writerSets))]},
				fileState{
					truncation: truncationState(choose(5)), isEmpty: chooseBool(), dropsStoredBytes: chooseBool(), needsRetry: chooseBool(),
					isMapped: chooseBool(), hasOtherOpen: chooseBool(), isCommitMarker: chooseBool(),
				},
				closeEvent{closer: processState(choose(4)), isOpener: chooseBool()},
				searchResults[choose(len(searchResults))],
			}
			if remainder > 0 || !yield(input) {
				return
			}
		}
	}
}

func TestEveryCloseFollowsTheRules(t *testing.T) {
	for input := range listCloseInputs() {
		state, file, closer := input.state, input.file, input.event.closer
		next, action, hasSearched := runClose(state, file, input.event, input.found)
		isLeftToLaterClose := (action == actionSkip || action == actionDefer) && state.change != changeNone
		isLaterCloseCertain := slices.Contains(next.writers, otherOwner) || (hasSearched && input.found.anyProcess == present)
		isStore := action == actionStore || action == actionStoreAfterKill
		isCreated := file.truncation == truncationCreated
		isUnfinished := file.truncation == truncationUnclosed || (isCreated && (file.isEmpty || file.isCommitMarker)) || file.wouldEmpty()
		var violation string
		switch {
		case action == actionSearch:
			violation = "searches twice"
		case next.job < state.job:
			violation = "forgets a kill"
		case isLeftToLaterClose && !isLaterCloseCertain:
			violation = "succeeds without an upload, although no later close is certain"
		case closer == processKilled && isStore && (isUnfinished || action != actionStoreAfterKill):
			violation = "stores an unfinished overwrite after a kill, or without the condition"
		case !isUnfinished && (action == actionRefuse || action == actionDiscard):
			violation = "keeps from the store the bytes of a new file or of a change in place"
		case isStore && file.dropsStoredBytes && !planUpload(file, action.getCause()).retainsReplaced:
			violation = "drops stored bytes without a copy, although more content can follow"
		case action == actionDiscard && (!hasSearched || input.found.anyProcess != absent || len(next.writers) > 0):
			violation = "discards content that a process can still finish"
		}
		if violation != "" {
			t.Fatalf("the close %+v with the action %d %s", input, action, violation)
		}
	}
}
