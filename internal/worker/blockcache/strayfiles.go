package blockcache

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
)

// A stray file belongs to no segment of a tier: its deletion has failed, a reader still references its evicted segment, or its
// disk was unusable at the start. It can have any key, so Evict deletes all of them.

// parseSegmentNumber returns false for a file that the cache has not created.
func parseSegmentNumber(fileName string) (number uint64, ok bool) {
	suffix := filepath.Ext(fileName)
	digits := fileName[:len(fileName)-len(suffix)]
	number, err := strconv.ParseUint(digits, 16, 63)
	return number, err == nil && len(digits) == 16 && (suffix == dataSuffix || suffix == indexSuffix || suffix == rewriteSuffix)
}

// removeStrayFiles calls listUsed after it has read directory, so that it keeps the segments that are created meanwhile.
func removeStrayFiles(directory string, listUsed func() map[uint64]bool) (firstErr error) {
	files, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil
	} else if err != nil {
		return err
	}
	isUsed := listUsed()
	for _, file := range files {
		if number, ok := parseSegmentNumber(file.Name()); ok && !isUsed[number] {
			firstErr = cmp.Or(firstErr, removeIfPresent(filepath.Join(directory, file.Name())))
		}
	}
	return firstErr
}

func removeIfPresent(name string) error {
	if err := os.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (d *disk) listSegmentNumbers() map[uint64]bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	numbers := make(map[uint64]bool, len(d.segments))
	for _, s := range d.segments {
		number, _ := parseSegmentNumber(filepath.Base(s.name + dataSuffix))
		numbers[number] = true
	}
	return numbers
}
