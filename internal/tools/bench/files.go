package bench

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

const (
	// windowLength is the number of consecutive files in each part of a working set that is smaller than its dataset.
	windowLength = 100_000
	// maxTrackedFiles limits the files whose last read time is kept. Every read of a larger set is a first read.
	maxTrackedFiles = 1 << 26
	// mutableTarget is the approximate number of files of a set that the writers change.
	mutableTarget = 1000
)

// fileSet is the part of a dataset that a shard uses. A position is an index into that part.
type fileSet struct {
	dataset      *dataset.Dataset
	first, count int64
	// firstKeyNumber is the meter.Outcome.KeyNumber of the dataset's first file.
	firstKeyNumber uint64
	// windowGap is the number of unused files after each window.
	windowGap int64

	// The file at every multiple of mutableStride is mutable, unless it is among the last immutableCount.
	mutableStride, immutableCount int64
	mutables                      []*mutableFile
	// lastReadAt holds 1 plus the milliseconds from the start of the process, or 0.
	lastReadAt []atomic.Uint32
}

// file is one path and what is known of it.
type file struct {
	path object.Path
	// expected is the only right answer, unless mutable is set.
	expected   object.Fingerprint
	mutable    *mutableFile
	lastReadAt *atomic.Uint32
	keyNumber  uint64
}

// addFiles adds a dataset to the emulator, under a top-level prefix for each group, and returns all of it.
func (r *run) addFiles(ctx context.Context, name string, spec dataset.Spec) (*fileSet, error) {
	spec.Bucket, spec.Prefix, spec.Seed = r.Bucket, r.getPrefix(name), r.Seed
	if spec.GroupCount > 0 {
		spec.Prefix = strings.TrimSuffix(spec.Prefix, "/") + "-"
	}
	files, err := dataset.New(spec)
	if err != nil {
		return nil, err
	}
	if err := r.emulator.AddDataset(ctx, spec); err != nil {
		return nil, err
	}
	prefix := object.NewPath(spec.Bucket, spec.Prefix)
	firstKeyNumber := (prefix.Hash()>>24 + 1) * object.StorePageSize
	return &fileSet{dataset: files, count: spec.Count, firstKeyNumber: firstKeyNumber}, r.syncPrefix(ctx, prefix)
}

// syncPrefix makes a new dataset visible: after a recent listing of the bucket, a cluster may serve it as absent.
func (r *run) syncPrefix(ctx context.Context, prefix object.Path) error {
	if r.IsTTLCache || (r.Protocol == ProtocolS3 && *r.s3Endpoints[0] == *r.storeURL) {
		return nil
	}
	callers, err := r.newCallers(ctx, 1, 1)
	if err == nil {
		err = callers[0].session.SyncPrefix(ctx, prefix)
	}
	if err != nil {
		return fmt.Errorf("sync of %s (a cache other than ringcache needs --ttl-cache): %w", prefix, err)
	}
	return nil
}

func (r *run) getPrefix(name string) string { return "bench-" + r.RunID + "-" + name + "/" }

// addWorkingSet adds the dataset that the options describe, and returns this shard's slice of its working set.
func (r *run) addWorkingSet(ctx context.Context, name string, minSize int64) (*fileSet, error) {
	spec := dataset.Spec{
		Count: max(r.Files, r.DatasetFiles), MinSize: minSize, MaxSize: r.FileSize, FanOut: r.FanOut, Naming: r.Naming,
		KeyLength: r.keyLength,
	}
	files, err := r.addFiles(ctx, name, spec)
	if err != nil {
		return nil, err
	}
	files.windowGap = (spec.Count - r.Files) / ((r.Files + windowLength - 1) / windowLength)
	files.first, files.count = r.getShare(r.Files)
	return files, nil
}

// getShare returns this shard's slice of total items.
func (r *run) getShare(total int64) (first, count int64) {
	first = total * int64(r.ShardIndex) / int64(r.ShardCount)
	return first, total*int64(r.ShardIndex+1)/int64(r.ShardCount) - first
}

// trackReads makes reads of files distinguish first reads and late rereads.
func (f *fileSet) trackReads() {
	if f.count <= maxTrackedFiles {
		f.lastReadAt = make([]atomic.Uint32, f.count)
	}
}

// setLastRead sets the last read of every file to stamp.
func (f *fileSet) setLastRead(stamp uint32) {
	for position := range f.lastReadAt {
		f.lastReadAt[position].Store(stamp)
	}
}

func getReadStamp(elapsed time.Duration) uint32 { return uint32(elapsed.Milliseconds()) + 1 }

// addMutables makes every stride-th file mutable. If every shard uses all of files, they take turns as the writer.
func (r *run) addMutables(files *fileSet, stride int64) {
	isShared := files.count == files.dataset.Count
	for position := int64(0); position < files.count-files.immutableCount; position += stride {
		initial := files.getFile(position)
		isForeign := isShared && len(files.mutables)%r.ShardCount != r.ShardIndex
		mutable := newMutableFile(initial.path, initial.expected, isForeign, !r.IsTTLCache)
		mutable.keyNumber = initial.keyNumber
		files.mutables = append(files.mutables, mutable)
	}
	files.mutableStride = stride
}

// addSparseMutables makes about mutableTarget files mutable, and at most one in a hundred.
func (r *run) addSparseMutables(files *fileSet) {
	r.addMutables(files, max(100, files.count/mutableTarget))
}

func (f *fileSet) getFile(position int64) file {
	index := f.first + position
	index += index / windowLength * f.windowGap
	var buffer [128]byte
	path := f.dataset.AppendKey(append(append(buffer[:0], f.dataset.Bucket...), '/'), index)
	result := file{path: object.Path(path), expected: f.dataset.Fingerprint(index), keyNumber: f.firstKeyNumber + uint64(index)}
	if f.mutableStride != 0 && position%f.mutableStride == 0 && position < f.count-f.immutableCount {
		result.mutable = f.mutables[position/f.mutableStride]
	}
	if f.lastReadAt != nil {
		result.lastReadAt = &f.lastReadAt[position]
	}
	return result
}

func (m *mutableFile) getFile() file {
	return file{path: m.path, expected: m.base, mutable: m, keyNumber: m.keyNumber}
}
