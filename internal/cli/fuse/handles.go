package fuse

import (
	"iter"
	"sync"
	"sync/atomic"
)

// lastHandle makes handles unique across tables.
var lastHandle atomic.Uint64

// handleTable maps file handles to open files or directories.
type handleTable[T any] struct{ values sync.Map }

func (t *handleTable[T]) add(value *T) uint64 {
	id := lastHandle.Add(1)
	t.values.Store(id, value)
	return id
}

// get returns nil for an unknown handle.
func (t *handleTable[T]) get(id uint64) *T {
	value, _ := t.values.Load(id)
	typed, _ := value.(*T)
	return typed
}

func (t *handleTable[T]) remove(id uint64) *T {
	defer t.values.Delete(id)
	return t.get(id)
}

func (t *handleTable[T]) all() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		t.values.Range(func(_, value any) bool { return yield(value.(*T)) })
	}
}

func (t *handleTable[T]) containsFunc(isMatch func(*T) bool) bool {
	for value := range t.all() {
		if isMatch(value) {
			return true
		}
	}
	return false
}
