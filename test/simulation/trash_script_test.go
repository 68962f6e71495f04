package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/worker/writethrough"
)

// putForTrash writes k directly, with content that needs a copy or is exempt.
func (s *script) putForTrash(k *keyHistory, isExempt bool) object.ETag {
	content := s.store.newETag()
	for needsCopy(content) == isExempt {
		content = s.store.newETag()
	}
	s.writeObject(k, content)
	return content
}

// startWriteWithTrash is startWrite by a worker with a trash.
func (s *script) startWriteWithTrash(k *keyHistory, content object.ETag, conditions object.WriteConditions) (*mutation, *call) {
	m := &mutation{
		Machine: writethrough.Machine{Conditions: conditions, HasTrash: true}, s: s.simulation, k: k, content: content, abandonedAt: s.now + time.Minute,
	}
	return m, s.startAt(s.workersByAddress[s.getRing().GetOwner(k.path.Hash()).Address], m.toOperation())
}

func (s *script) expectCopies(m *mutation, expected ...object.ETag) {
	s.t.Helper()
	if !slices.Equal(m.copies, expected) {
		s.t.Fatalf("the trash has %v, expected %v", m.copies, expected)
	}
}

func (s *script) waitForError(c *call, expected error) {
	s.t.Helper()
	s.waitUntil("the request ends", time.Minute, func() bool { return c.isDone })
	if !errors.Is(c.err, expected) {
		s.t.Fatalf("the request returned %v, expected %v", c.err, expected)
	}
}

func TestScriptWriteCopiesTheVersionThatItDestroys(t *testing.T) {
	s := newScript(t, 3)
	k := s.addKey("k")
	for _, isCachedVersionExempt := range []bool{false, true} {
		for _, content := range []object.ETag{{}, s.store.newETag()} {
			destroyed := s.putForTrash(k, isCachedVersionExempt)
			s.wait(s.config.node.StalenessBound)
			s.stat(k)
			if isCachedVersionExempt { // The cache misses this write.
				destroyed = s.putForTrash(k, false)
			}
			m, write := s.startWriteWithTrash(k, content, object.WriteConditions{})
			s.finish(write)
			s.expectCopies(m, destroyed)
		}
	}
}

func TestScriptFailedCopyDestroysNothing(t *testing.T) {
	s := newScript(t, 3)
	k := s.addKey("k")
	original := s.putForTrash(k, false)
	refusalCount := 0
	s.applyEffect(effectRefuse, func(current *transit) bool {
		if current.from != nil && current.storeOperation == storeMutation {
			refusalCount++
			return refusalCount == 1
		}
		return false
	})
	_, write := s.startWriteWithTrash(k, object.ETag{}, object.WriteConditions{})
	s.waitForError(write, object.ErrThrottled)
	if k.getLatest().ETag != original {
		t.Fatalf("the store has %v, expected %v", k.getLatest().ETag, original)
	}
}

func TestScriptWriteCopiesVersionWrittenDuringItsCopy(t *testing.T) {
	s := newScript(t, 3)
	for name, content := range map[string]object.ETag{"deleted": {}, "overwritten": s.store.newETag()} {
		k := s.addKey(name)
		expected := []object.ETag{s.putForTrash(k, false)}
		s.stat(k)
		release := s.holdFirst(matchResponse(storeMutation))
		m, write := s.startWriteWithTrash(k, content, object.WriteConditions{})
		s.expectWaiting(write, time.Second)
		expected = append(expected, s.putForTrash(k, false))
		release()
		s.finish(write)
		s.expectCopies(m, expected...)
	}
}

func TestScriptVersionThatReturnsAfterItsRejectedCopyIsCopied(t *testing.T) {
	s := newScript(t, 3)
	k := s.addKey("k")
	original := s.putForTrash(k, false)
	releaseHead := s.holdFirst(func(current *transit) bool { return current.to != nil && current.path == k.path })
	releaseCopy := s.holdFirst(matchResponse(storeMutation))
	m, write := s.startWriteWithTrash(k, object.ETag{}, object.WriteConditions{})
	s.expectWaiting(write, time.Second)
	s.putForTrash(k, false)
	releaseHead()
	s.expectWaiting(write, time.Second)
	s.expectBranch("trash_source_changed")
	s.writeObject(k, original)
	releaseCopy()
	s.finish(write)
	s.expectCopies(m, original)
}

func TestScriptIfMatchHoldsWithTrashAndExemptsNothing(t *testing.T) {
	s := newScript(t, 3)
	k := s.addKey("k")
	s.putForTrash(k, true)
	s.stat(k)
	_, write := s.startWriteWithTrash(k, s.store.newETag(), object.WriteConditions{IfMatch: s.store.newETag().Quoted()})
	s.waitForError(write, object.ErrPreconditionFailed)

	destroyed := s.putForTrash(k, false)
	m, write := s.startWriteWithTrash(k, s.store.newETag(), object.WriteConditions{IfMatch: destroyed.Quoted()})
	s.finish(write)
	s.expectCopies(m, destroyed)
}
