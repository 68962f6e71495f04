package bench

import (
	"fmt"
	"strings"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/bench/meter"
	"github.com/loxbridge/ringcache/internal/tools/bench/target"
)

// directory is the expected result of a listing: a run of a dataset's files, then the extra files.
type directory struct {
	prefix    object.Path
	delimiter string
	// files must cover its whole dataset.
	files      *fileSet
	first, end int64
	extras     []*mutableFile
	// isCollapsed means that the files are listed as common prefixes, which end at the delimiter. Such files must be
	// immutable.
	isCollapsed bool
	// pageSize is the most entries of one response, or 0 for the client's default.
	pageSize int
}

// getDirectory returns the listing of a whole flat dataset.
func (f *fileSet) getDirectory() *directory {
	return &directory{prefix: object.NewPath(f.dataset.Bucket, f.dataset.Prefix), delimiter: "/", files: f, end: f.count}
}

// getSubdirectory returns the listing of the index-th directory of files in a dataset with a fan-out.
func (f *fileSet) getSubdirectory(index int64) *directory {
	prefix, first, count := f.dataset.GetDirectory(index)
	return &directory{
		prefix: object.NewPath(f.dataset.Bucket, prefix), delimiter: "/", files: f, first: first, end: first + count,
	}
}

// getListing returns the delimited listing of any key prefix of at least one file.
func (f *fileSet) getListing(prefix string) *directory {
	d := &directory{prefix: object.NewPath(f.dataset.Bucket, prefix), delimiter: "/", files: f}
	d.first, _ = f.dataset.Search(prefix)
	d.end, _ = f.dataset.Search(prefix + "\xff")
	d.isCollapsed = strings.Contains(f.dataset.Key(d.first)[len(prefix):], d.delimiter)
	return d
}

// listingChecker compares a listing with a directory, entry by entry. The position after the directory's last file
// is that of its first extra.
type listingChecker struct {
	*directory
	caller                *caller
	position, nextMutable int64
	key                   []byte
}

// listDirectory checks that each entry comes once and in order. If shouldContinue is not nil, it is called after each
// entry with the count so far.
func (c *caller) listDirectory(d *directory, shouldContinue func(entryCount int64) bool) meter.Outcome {
	checker := listingChecker{directory: d, caller: c, position: d.first, nextMutable: d.end}
	if stride := d.files.mutableStride; stride != 0 {
		checker.nextMutable = (d.first + stride - 1) / stride * stride
	}
	outcome, isStopped := meter.Outcome{Operation: meter.List, KeyNumber: d.files.firstKeyNumber + uint64(d.first)}, false
	err := c.session.List(c.ctx, d.prefix, d.delimiter, d.pageSize, func(entry *object.Entry) bool {
		outcome.Err = checker.checkEntry(entry)
		outcome.EntryCount++
		isStopped = outcome.Err != nil || (shouldContinue != nil && !shouldContinue(outcome.EntryCount))
		return !isStopped
	})
	if err != nil {
		outcome.Err = err
	} else if !isStopped {
		outcome.Err = checker.checkEntry(&object.Entry{})
	}
	return outcome
}

// checkEntry consumes the expected files up to entry, of which those skipped must be absent. An empty key is the end.
func (l *listingChecker) checkEntry(entry *object.Entry) error {
	for ; l.position < l.end+int64(len(l.extras)); l.position++ {
		var mutable *mutableFile
		switch {
		case l.position >= l.end:
			mutable = l.extras[l.position-l.end]
		case l.position == l.nextMutable:
			mutable = l.files.mutables[l.position/l.files.mutableStride]
			l.nextMutable += l.files.mutableStride
		default:
			return l.checkImmutable(entry)
		}
		if entry.Key == mutable.path.Key() {
			l.position++
			_, err := mutable.check(entry.Fingerprint, l.caller.startedAt)
			return err
		}
		if _, err := mutable.check(object.Fingerprint{}, l.caller.startedAt); err != nil {
			return fmt.Errorf("listing of %s continues with %q: %w", l.prefix, entry.Key, err)
		}
	}
	if entry.Key != "" {
		return fmt.Errorf("%w: listing of %s has %q after its last entry", target.ErrWrongAnswer, l.prefix, entry.Key)
	}
	return nil
}

func (l *listingChecker) checkImmutable(entry *object.Entry) error {
	l.key = l.files.dataset.AppendKey(l.key[:0], l.position)
	var expected object.Fingerprint
	if l.isCollapsed {
		start := len(l.prefix.Key())
		l.key = l.key[:start+strings.Index(string(l.key[start:]), l.delimiter)+len(l.delimiter)]
		if next := l.position + 1; next < l.end && strings.HasPrefix(l.files.dataset.Key(next), string(l.key)) {
			end, _ := l.files.dataset.Search(string(l.key) + "\xff")
			l.position = end - 1
		}
	} else {
		expected = l.files.dataset.Fingerprint(l.position)
	}
	l.position++
	if entry.Key != string(l.key) || entry.Fingerprint != expected {
		return fmt.Errorf("%w: listing of %s has %q (%s), expected %q (%s)", target.ErrWrongAnswer,
			l.prefix, entry.Key, formatVersion(entry.Fingerprint), l.key, formatVersion(expected))
	}
	return nil
}
