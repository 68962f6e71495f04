package fuse

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
)

// The lookup before a create has to show that the store has neither the key nor one under it. One strict listing of the name,
// without a slash, shows both. It never finds a cached answer, so it is used only where the last lookups were all followed by a create.

const (
	// minCreateStreak is the number of creates in a directory, without a lookup that has found a name, from which it is used.
	minCreateStreak = 8
	// maxSimilarNames bounds the entries of that listing. Names such as "a.txt" sort between "a" and "a/".
	maxSimilarNames = 16
)

// createStreaks has the streak of each directory. Directories whose hashes collide share one.
type createStreaks [1024]atomic.Int32

func (s *createStreaks) get(directory object.Path) *atomic.Int32 {
	return &s[directory.Hash()%uint64(len(s))]
}

func (s *createStreaks) recordCreate(path object.Path) {
	if streak := s.get(getParent(path)); streak.Load() < minCreateStreak {
		streak.Add(1)
	}
}

// resolveProbablyNew returns the result of resolve, unless the listing first proves that path is absent. A listing that is slow
// ends the streak, since some stores read a whole directory for it.
func (f *fileSystem) resolveProbablyNew(path object.Path, resolve func() (nodeKey, error)) (key nodeKey, err error) {
	streak := f.createStreaks.get(getParent(path))
	if streak.Load() < minCreateStreak {
		if key, err = resolve(); err == nil && streak.Load() > 0 {
			streak.Store(0)
		}
		return key, err
	}
	type result struct {
		key nodeKey
		err error
	}
	results := make(chan result, 2)
	fallBack := sync.OnceFunc(func() {
		streak.Store(0)
		key, err := resolve()
		results <- result{key, err}
	})
	ctx, cancel := f.newRequestContext()
	defer cancel()
	defer time.AfterFunc(listingHedgeDelay, fallBack).Stop()
	go func() {
		if f.isNameUnused(ctx, path) {
			results <- result{err: object.ErrNotFound}
		} else if ctx.Err() == nil {
			fallBack()
		}
	}()
	first := <-results
	return first.key, first.err
}

// isNameUnused returns false unless the store and this mount have no file at path, or under it.
func (f *fileSystem) isNameUnused(ctx context.Context, path object.Path) bool {
	directory, entryCount := path+"/", 0
	if len(directory.Key()) > object.MaxKeyLength || len(f.paths.listUnstored(directory)) > 0 {
		return false
	}
	for entry, err := range f.Client.Strict().List(ctx, path, client.ListOptions{Delimiter: "/", PageSize: maxSimilarNames}) {
		if entryCount++; err != nil || entry.Key == path.Key() || entry.Key == directory.Key() || entryCount == maxSimilarNames {
			return false
		}
		if entry.Key > directory.Key() {
			break
		}
	}
	return true
}
