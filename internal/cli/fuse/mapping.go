package fuse

import (
	"errors"
	"io"
	"iter"
	"os"
)

var pageSize = int64(os.Getpagesize())

// pageTracker keeps the write-back of a shared mapping from undoing a write(2), which bypasses the page cache. The kernel
// drops the affected pages before it sends a WRITE, but a fault can load one again before the mount has applied it.
// So the tracker keeps a snapshot of each such page, and a write-back applies only the bytes that differ from it.
//
// A notification could drop the page instead, but it waits in the kernel for the mount's own replies. A mount that is
// killed meanwhile never exits.
type pageTracker struct {
	// hasSnapshot has an entry for the offset of each page that the kernel may hold. It is false while the spool has the
	// bytes that the kernel was given.
	hasSnapshot map[int64]bool
	// snapshots is a sparse file with those bytes for the other pages, or nil.
	snapshots *spoolFile
}

// listPages yields the offset of each page that overlaps a range.
func listPages(offset int64, length int) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for page := offset - offset%pageSize; page < offset+int64(length) && yield(page); page += pageSize {
		}
	}
}

func (t *pageTracker) reset() {
	if t.snapshots != nil {
		_ = t.snapshots.Close()
	}
	*t = pageTracker{}
}

// isMapped reports whether the kernel has read pages of the file, which it does only for a mapping.
func (t *pageTracker) isMapped() bool { return t.hasSnapshot != nil }

// recordFill notes that the kernel has read a range into its cache.
func (t *pageTracker) recordFill(offset int64, length int) {
	if t.hasSnapshot == nil {
		t.hasSnapshot = map[int64]bool{}
	}
	for page := range listPages(offset, length) {
		t.hasSnapshot[page] = false
	}
}

// writeDirect writes the data of a write(2) to spool.
func (t *pageTracker) writeDirect(spool *spoolFile, spoolDirectory string, data []byte, offset int64) (err error) {
	for page := range listPages(offset, len(data)) {
		if hasSnapshot, isCached := t.hasSnapshot[page]; !isCached || hasSnapshot {
			continue
		}
		if t.snapshots == nil {
			if t.snapshots, err = newSpoolFile(spoolDirectory); err != nil {
				return err
			}
		}
		snapshot, err := readPadded(spool, page, int(pageSize))
		if err == nil {
			_, err = t.snapshots.WriteAt(snapshot, page)
		}
		if err != nil {
			return err
		}
		t.hasSnapshot[page] = true
	}
	_, err = spool.WriteAt(data, offset)
	return err
}

// writeBack writes to spool what a mapping has changed in data.
func (t *pageTracker) writeBack(spool *spoolFile, data []byte, offset int64) error {
	for page := range listPages(offset, len(data)) {
		if t.hasSnapshot[page] {
			start := max(page, offset)
			if err := t.mergePage(spool, data[start-offset:min(page+pageSize-offset, int64(len(data)))], start); err != nil {
				return err
			}
		}
	}
	_, err := spool.WriteAt(data, offset)
	return err
}

// mergePage makes data the snapshot, and then replaces its unchanged bytes with those of spool.
func (t *pageTracker) mergePage(spool *spoolFile, data []byte, offset int64) error {
	snapshot, err := readPadded(t.snapshots, offset, len(data))
	if err != nil {
		return err
	}
	current, err := readPadded(spool, offset, len(data))
	if err != nil {
		return err
	}
	if _, err := t.snapshots.WriteAt(data, offset); err != nil {
		return err
	}
	for index := range data {
		if data[index] == snapshot[index] {
			data[index] = current[index]
		}
	}
	return nil
}

// readPadded returns zeros for the bytes after the end of file.
func readPadded(file *spoolFile, offset int64, length int) ([]byte, error) {
	data := make([]byte, length)
	if _, err := file.ReadAt(data, offset); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return data, nil
}
