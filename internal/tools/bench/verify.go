package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/loxbridge/ringcache/internal/native/rpc"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/bench/meter"
	"github.com/loxbridge/ringcache/internal/tools/bench/target"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

// lateRereadAge is the age from which a cache that revalidates path by path must ask the store.
const lateRereadAge = 30 * time.Second

// caller runs one operation at a time and verifies each answer.
type caller struct {
	index   int
	ctx     context.Context
	session target.Session
	// store is set for writers only.
	store target.Session
	// startedAt is no later than the start of the current operation's request.
	startedAt time.Duration
}

// checkVersion returns the generation served, which is 0 for an immutable file.
func (c *caller) checkVersion(f *file, served object.Fingerprint) (generation int, err error) {
	if f.mutable != nil {
		return f.mutable.check(served, c.startedAt)
	}
	if served != f.expected {
		err = fmt.Errorf("%w: %s served as %s, expected %s",
			target.ErrWrongAnswer, f.path, formatVersion(served), formatVersion(f.expected))
	}
	return 0, err
}

func (c *caller) statFile(f file) meter.Outcome {
	served, err := c.session.Stat(c.ctx, f.path)
	if err == nil {
		_, err = c.checkVersion(&f, served)
	}
	return meter.Outcome{Operation: meter.Stat, KeyNumber: f.keyNumber, Err: err}
}

// statMissing looks up a path that sorts directly after f.
func (c *caller) statMissing(f file) meter.Outcome { return c.statAbsent(f.path+".missing", f) }

// statAbsent looks up a path that never exists, in the store page of neighbor.
func (c *caller) statAbsent(path object.Path, neighbor file) meter.Outcome {
	offset := path.Hash()%object.StorePageSize - neighbor.keyNumber%object.StorePageSize
	outcome := c.statFile(file{path: path, keyNumber: neighbor.keyNumber + offset})
	outcome.Operation = meter.StatMissing
	return outcome
}

func (c *caller) readFile(f file) meter.Outcome { return c.readRange(f, object.Range{}) }

func (c *caller) readRange(f file, selected object.Range) meter.Outcome {
	capacity := selected.Length
	if !selected.IsSet {
		capacity = f.expected.Size
	}
	outcome := meter.Outcome{Operation: meter.ReadSmall, KeyNumber: f.keyNumber}
	if capacity > meter.SmallReadLimit {
		outcome.Operation = meter.ReadLarge
	}
	if f.lastReadAt != nil {
		stamp := getReadStamp(c.startedAt)
		previous := f.lastReadAt.Swap(stamp)
		outcome.IsLateReread = previous != 0 && int64(stamp)-int64(previous) > lateRereadAge.Milliseconds()
		if previous == 0 {
			outcome.Operation = meter.ReadFirst
		}
	}
	if !selected.IsSet && f.mutable != nil {
		capacity += maxGeneration
	}
	buffer := rpc.NewBuffer(int(capacity))
	defer buffer.Release()
	length, served, err := c.session.Read(c.ctx, f.path, selected, buffer.Bytes)
	generation := 0
	if err == nil {
		generation, err = c.checkVersion(&f, served)
	}
	if err == nil && served.Exists() {
		seed, _ := dataset.SeedFromETag(served.ETag)
		if generation > 0 {
			seed, _ = f.mutable.getContent(generation)
			if f.mutable.markRead(generation) {
				outcome.Operation, outcome.IsLateReread = meter.ReadFirst, false
			}
		}
		err = checkContent(f.path, buffer.Bytes[:length], seed, served.Size, selected)
	}
	outcome.ByteCount, outcome.Err = int64(length), err
	return outcome
}

func checkContent(path object.Path, content []byte, seed uint64, size int64, selected object.Range) error {
	offset, length, err := selected.Resolve(size)
	if err == nil && int64(len(content)) != length {
		err = fmt.Errorf("read returned %d bytes at offset %d, expected %d", len(content), offset, length)
	}
	if err == nil {
		err = dataset.Verify(content, seed, offset)
	}
	if err != nil {
		return fmt.Errorf("%w: %s: %w", target.ErrWrongAnswer, path, err)
	}
	return nil
}
