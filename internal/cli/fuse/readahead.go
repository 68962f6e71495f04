package fuse

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/internal/clientrouter"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// readAheadSize is how far the kernel reads ahead of a sequential reader, in parallel requests.
	readAheadSize = 8 << 20
	// firstBlockTimeout is how long a lookup waits for bytes that nobody has asked for.
	firstBlockTimeout = time.Second
	// maxPrefetchedSize is how much of a file a lookup has the workers fetch, which is one store request.
	maxPrefetchedSize = 4 * blockSize
	// blocksAhead are fetched ahead of a sequential reader, if the kernel's own read-ahead is small.
	blocksAhead = 8
	// maxFillDistance is how far from the end of the last READ another can start and still continue its sequence.
	maxFillDistance = 256 << 10
)

func getReadAheadSetting(device uint64) string {
	return fmt.Sprintf("/sys/class/bdi/%d:%d/read_ahead_kb", unix.Major(device), unix.Minor(device))
}

// setReadAhead raises this mount's read-ahead, which FUSE itself cannot negotiate above 128 KiB.
func setReadAhead(device uint64) error {
	return os.WriteFile(getReadAheadSetting(device), fmt.Append(nil, readAheadSize>>10), 0)
}

// hasLargeReadAhead reports whether the kernel reads whole blocks ahead. An administrator can change that at any time.
func hasLargeReadAhead(device uint64) bool {
	text, _ := os.ReadFile(getReadAheadSetting(device))
	kibibyteCount, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return kibibyteCount<<10 >= blockSize
}

// getPrefetchedSize is lower for a columnar file, whose reader selects ranges unless it has only one block.
func getPrefetchedSize(path object.Path) int64 {
	if native.IsColumnar(path) {
		return blockSize
	}
	return maxPrefetchedSize
}

// statWithFirstBlock is statFileContext for the thread callerID. If that has been reading the small files that it looks up, the
// same request fetches the first block for the READ that is likely to follow. That request is the caller's own lookup, and the
// history records a read only at the open.
func (f *fileSystem) statWithFirstBlock(ctx context.Context, path object.Path, callerID uint32) (object.Fingerprint, error) {
	key := blockKey{path: path}
	if !f.readCredits.canSpend(uint64(callerID)) || f.blocks.has(key) {
		return f.statFileContext(ctx, path)
	}
	readCtx, cancel := context.WithTimeout(ctx, min(firstBlockTimeout, f.Timeout/4))
	defer cancel()
	buffer := blockBuffers.Get().(*[blockSize]byte)
	version, err := clientrouter.Get(f.Client).ReadFirstBlock(readCtx, path, buffer, getPrefetchedSize(path))
	if b := (&block{blockKey: key, version: version, buffer: buffer}); err == nil && version.Size > 0 && f.blocks.tryAdd(b) {
		f.blocks.release(b, 0)
	} else {
		blockBuffers.Put(buffer)
	}
	switch {
	case err == nil:
		f.readCredits.trySpend(uint64(callerID))
		return version, nil
	case errors.Is(err, object.ErrNotFound):
		return object.Fingerprint{}, nil
	}
	// The bytes can be archived or out of reach while the version is known.
	f.readCredits.reset(uint64(callerID))
	if version, err = f.statFileContext(ctx, path); err != nil || version.Exists() {
		return version, err
	}
	// The failed read can have counted as the path's first lookup, so only the store can tell that it is absent.
	return f.statCurrentFile(path)
}

// fillPages serves a READ of the thread callerID for the page cache. buffer ends within the version.
func (f *fileSystem) fillPages(r *reader, callerID uint32, buffer []byte, offset int64) (gofuse.ReadResult, error) {
	if offset == 0 && r.version.Size <= getPrefetchedSize(r.openedPath) {
		f.readCredits.addReward(uint64(callerID))
	}
	for filledCount, deadline := 0, time.Now().Add(f.Timeout); ; {
		position := offset + int64(filledCount)
		b := f.blocks.acquire(blockKey{r.openedPath, position / blockSize}, r.version)
		if r.needsBlocksAhead && filledCount == 0 {
			f.fetchBlocksAhead(r, offset, int64(len(buffer)), b != nil)
		}
		if b != nil && !b.waitForBytes(deadline) {
			f.blocks.release(b, blockSize)
			b = nil
		}
		if b == nil {
			ctx, cancel := context.WithDeadline(context.Background(), deadline)
			_, err := r.file.Load().ReadAtContext(ctx, buffer[filledCount:], position)
			cancel()
			return gofuse.ReadResultData(buffer), err
		}
		data := b.buffer[position%blockSize : b.getLength()]
		if data = data[:min(len(data), len(buffer)-filledCount)]; len(data) == len(buffer) {
			return &borrowedResult{data, func() { f.blocks.release(b, len(data)) }}, nil
		}
		filledCount += copy(buffer[filledCount:], data)
		if f.blocks.release(b, len(data)); filledCount == len(buffer) {
			return gofuse.ReadResultData(buffer), nil
		}
	}
}

// fetchBlocksAhead follows a READ on a mount whose kernel reads only 128 KiB ahead. A sequence starts after a block of
// consecutive READs of one open, and continues with each READ that finds its block, whichever open of the version sends it.
func (f *fileSystem) fetchBlocksAhead(r *reader, offset, length int64, wasHeld bool) {
	if previousEnd := r.fillEnd.Swap(offset + length); max(offset-previousEnd, previousEnd-offset) > maxFillDistance {
		r.sequenceLength.Store(0)
	}
	sequenceLength, nextIndex := r.sequenceLength.Add(length), (offset+length-1)/blockSize+1
	entersBlock := offset <= (nextIndex-1)*blockSize
	if isSequential := sequenceLength >= blockSize || (wasHeld && offset >= blockSize); !isSequential || !entersBlock {
		return
	}
	for index := nextIndex; index < nextIndex+min(2+sequenceLength/blockSize, blocksAhead) && index*blockSize < r.version.Size; index++ {
		key := blockKey{r.openedPath, index}
		if f.blocks.has(key) {
			continue
		}
		b := &block{blockKey: key, version: r.version, buffer: blockBuffers.Get().(*[blockSize]byte), fetched: make(chan struct{})}
		if !f.blocks.tryAdd(b) {
			blockBuffers.Put(b.buffer)
			return
		}
		go func() {
			defer f.blocks.release(b, 0)
			defer close(b.fetched)
			ctx, cancel := f.newRequestContext()
			defer cancel()
			_, b.err = r.file.Load().ReadAtContext(ctx, b.buffer[:b.getLength()], index*blockSize)
		}()
	}
}
