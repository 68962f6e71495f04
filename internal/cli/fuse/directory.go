package fuse

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	gofuse "github.com/hanwen/go-fuse/v2/fuse"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/clientrouter"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/readhistory"
)

// directoryStream is an open directory. It holds one page of the listing, and a hash of each earlier name.
type directoryStream struct {
	nodeID uint64
	// openerID is the thread that has opened the directory.
	openerID uint32
	// reportedAt is the first recent time that a stat by that thread has returned, in Unix nanoseconds, or 0.
	reportedAt atomic.Int64

	mu sync.Mutex
	// path is the one that next lists. The directory's own changes with a rename.
	path   object.Path
	next   func() (gofuse.DirEntry, error, bool) // nil until the first read
	stop   func()
	cancel context.CancelFunc
	// window holds the entries from offset on that have been listed. The kernel asks again for those that did not fit
	// into the caller's buffer.
	window []gofuse.DirEntry
	offset uint64
	// nameHashes has an element for each entry up to the end of window.
	nameHashes []uint64
}

func (s *directoryStream) reset() {
	if s.next != nil {
		s.cancel()
		s.stop()
	}
	s.next, s.window, s.offset = nil, nil, 0
}

// restartLocked lists the directory again, from offset. It skips the earlier entries by name, because a count would
// skip or repeat others once entries have been removed or added.
func (f *fileSystem) restartLocked(s *directoryStream, offset uint64) {
	s.reset()
	s.offset = min(offset, uint64(len(s.nameHashes)))
	s.nameHashes = s.nameHashes[:s.offset]
	skipped := slices.Sorted(slices.Values(s.nameHashes))
	ctx, cancel := context.WithCancel(context.Background())
	s.cancel = cancel
	s.next, s.stop = iter.Pull2(func(yield func(gofuse.DirEntry, error) bool) {
		for entry, err := range f.listEntries(ctx, s.path) {
			_, isSkipped := slices.BinarySearch(skipped, xxhash.Sum64String(entry.Name))
			if !isSkipped && !yield(entry, err) {
				return
			}
		}
	})
}

// listInternally is for a listing whose entries reach no program, whose own listing must still be the first (P6).
func listInternally(
	ctx context.Context, lister *client.Client, directory object.Path, delimiter string, pageSize int,
) iter.Seq2[*object.Entry, error] {
	return func(yield func(*object.Entry, error) bool) {
		request := object.ListRequest{Prefix: directory, Delimiter: delimiter, MaxKeys: pageSize, IsInternal: true}
		for {
			page, err := clientrouter.Get(lister).List(ctx, request)
			if err != nil {
				yield(nil, err)
				return
			}
			for entry := range page.Entries.All() {
				if !yield(entry, nil) {
					return
				}
			}
			if request.Token = page.NextToken; request.Token == "" {
				return
			}
		}
	}
}

func isValidName(name string) bool {
	return name != "" && name != "." && name != ".." && len(name) <= maxNameLength && !strings.Contains(name, "\x00")
}

// listEntries yields each name in directory once. An object hides a directory of the same name, as in resolve.
func (f *fileSystem) listEntries(ctx context.Context, directory object.Path) iter.Seq2[gofuse.DirEntry, error] {
	return func(yield func(gofuse.DirEntry, error) bool) {
		yieldName := func(name string, version object.Fingerprint) bool {
			entry := gofuse.DirEntry{
				Name: strings.TrimSuffix(name, "/"), Mode: syscall.S_IFREG,
				Ino: f.nodes.getInodeNumber(nodeKey{directory + object.Path(name), version}),
			}
			if entry.Name != name {
				entry.Mode = syscall.S_IFDIR
			}
			return yield(entry, nil)
		}
		localNames, names := map[string]bool{}, []string{"./", "../"}
		var entryHashes []uint32
		startedAt := readhistory.Now()
		for _, path := range f.paths.listUnstored(directory) {
			relativePath := string(path[len(directory):])
			if name, _, isDirectory := strings.Cut(relativePath, "/"); !localNames[name] {
				localNames[name], names = true, append(names, strings.SplitAfter(relativePath, "/")[0])
				if isDirectory {
					entryHashes = append(entryHashes, readhistory.HashEntry(directory+object.Path(name+"/"), object.ETag{}))
				}
			}
		}
		for _, name := range names {
			if !yieldName(name, object.Fingerprint{}) {
				return
			}
		}
		// Only keys that start with "a" sort between "a" and "a/", so only the files whose names are prefixes of the
		// current name can still hide a directory.
		var fileNames []string
		for entry, err := range f.Client.List(ctx, directory, client.ListOptions{Delimiter: "/"}) {
			if err != nil {
				yield(gofuse.DirEntry{}, err)
				return
			}
			name := entry.Key[len(directory.Key()):]
			baseName := strings.TrimSuffix(name, "/")
			fileNames = slices.DeleteFunc(fileNames, func(fileName string) bool { return !strings.HasPrefix(name, fileName) })
			if !isValidName(baseName) || localNames[baseName] || slices.Contains(fileNames, baseName) {
				continue
			}
			if !entry.IsPrefix() {
				fileNames = append(fileNames, name)
			}
			entryHashes = append(entryHashes, readhistory.HashEntry(directory+object.Path(name), entry.ETag))
			if !yieldName(name, entry.Fingerprint) {
				return
			}
		}
		f.history.RecordListing(directory, entryHashes, startedAt)
	}
}

func (f *fileSystem) OpenDir(_ <-chan struct{}, in *gofuse.OpenIn, out *gofuse.OpenOut) gofuse.Status {
	n, _ := f.nodes.get(in.NodeId)
	status := f.checkCachedDirectory(n)
	if status.Ok() {
		*out = gofuse.OpenOut{Fh: f.directories.add(&directoryStream{nodeID: in.NodeId, openerID: in.Pid})}
	}
	return status
}

func (f *fileSystem) ReadDir(_ <-chan struct{}, in *gofuse.ReadIn, out *gofuse.DirEntryList) gofuse.Status {
	return f.serveInDirectory("readdir", in.NodeId, "", func(path object.Path) error { return f.readEntries(path, in, out) })
}

func (f *fileSystem) readEntries(directory object.Path, in *gofuse.ReadIn, out *gofuse.DirEntryList) error {
	s := f.directories.get(in.Fh)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next == nil || in.Offset == 0 || in.Offset < s.offset || s.path != directory {
		s.path = directory
		f.restartLocked(s, in.Offset)
	}
	defer time.AfterFunc(f.Timeout, s.cancel).Stop()
	for index := 0; ; index++ {
		if index == len(s.window) {
			entry, err, ok := s.next()
			if err != nil {
				s.reset()
			}
			// readdir(3) takes ENOENT for the end of the directory.
			if errors.Is(err, object.ErrNoSuchBucket) || errors.Is(err, object.ErrNotFound) {
				return errors.New("the listing failed: " + err.Error())
			}
			if !ok || err != nil {
				return err
			}
			s.window, s.nameHashes = append(s.window, entry), append(s.nameHashes, xxhash.Sum64String(entry.Name))
		}
		if s.offset < in.Offset {
			s.window, s.offset, index = s.window[1:], s.offset+1, index-1
			continue
		}
		s.window[index].Off = s.offset + uint64(index) + 1
		if !out.AddDirEntry(s.window[index]) {
			return nil
		}
	}
}

func (f *fileSystem) ReleaseDir(in *gofuse.ReleaseIn) { f.directories.remove(in.Fh).reset() }

// FsyncDir has nothing to do: each change of a directory was stored before it returned.
func (f *fileSystem) FsyncDir(<-chan struct{}, *gofuse.FsyncIn) gofuse.Status { return gofuse.OK }
