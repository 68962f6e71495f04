// Package fuse mounts a prefix of the cache as a file system.
//
// Invariants:
//   - The kernel never caches the entry of a file, so every open and stat asks the path's owner.
//   - An inode is one version. An overwrite gives the path a new inode, so pages of two versions never meet, and the
//     pages of an unchanged file stay cached across opens.
//   - The writers of a path share one further inode, a sharedFile, whose bytes reach the store as a whole. A close
//     stores the changes of its handle, unless another close that will is certain to follow.
//   - An upload that the writer may not have intended leaves the replaced version in the trash. See closemachine.go.
//   - Every upload and delete is conditional on the version that it replaces, unless it stores changes that were made
//     through an open with O_TRUNC, in a call that returns the result to a live process.
//   - A caller in another PID namespace has no PID. What /proc shows of the others can only spare an upload.
//   - The kernel caches the entry of a busy directory, which is only a step towards a key. A stat or open of the
//     directory itself checks it, and answers ESTALE if it is gone, which makes the kernel look the name up again.
package fuse

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/readhistory"
)

const (
	constantAttributeTimeout = 365 * 24 * time.Hour
	preferredIOSize          = 1 << 20
	maxNameLength            = 255
	reportedBlockCount       = 1 << 38

	statusStale = gofuse.Status(syscall.ESTALE)
)

// fileSystem never interrupts a request to the cluster: Go programs receive signals all the time, and few callers retry
// a read after EINTR. Config.Timeout bounds each request instead.
type fileSystem struct {
	gofuse.RawFileSystem
	Config
	owner             gofuse.Owner
	directoryTimes    *directoryTimes
	sampledStats      sampledStats
	canMapDirectFiles bool
	processes         processTable
	// creationToken is that of all claims on creations, so that one whose release has failed does not refuse this mount.
	creationToken string

	nodes        *nodeTable
	paths        *pathTable
	reservations reservationTable
	history      *readhistory.History
	handles      handleTable[handle]
	directories  handleTable[directoryStream]
	blocks       blockTable
	// readCredits has the credits of threads for lookups that fetch a first block.
	readCredits   creditTable
	missCredits   missCredits
	createStreaks createStreaks
	columnPolicy  columnPolicy
	ranges        rangeCache
	streams       streamGroup
	drops         dropTable
	preserved     preservedSpace
	walClaims     walClaimTable
	// unreleasedClaims has, as its keys, each *directoryClaim whose release has failed, until its expiry.
	unreleasedClaims sync.Map
	// refusedOpens has the time of each open that checkOpenedVersion has refused, by reservationKey, until its second attempt.
	refusedOpens sync.Map
	// releases is locked for reading during each RELEASE of a shared file.
	releases sync.RWMutex
	// device is the mount's device number, which is known once it serves.
	device atomic.Uint64
	// detachedRoot is the root directory once a shutdown has taken it from MountPoint.
	detachedRoot atomic.Pointer[os.File]
}

func (f *fileSystem) newRequestContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), f.Timeout)
}

var errnoByCode = map[string]syscall.Errno{
	object.ErrNotFound.Code:           syscall.ENOENT,
	object.ErrNoSuchBucket.Code:       syscall.ENOENT,
	object.ErrAccessDenied.Code:       syscall.EACCES,
	object.ErrKeyTooLong.Code:         syscall.ENAMETOOLONG,
	object.ErrInvalidArgument.Code:    syscall.EINVAL,
	object.ErrVersionChanged.Code:     syscall.ESTALE,
	object.ErrPreconditionFailed.Code: syscall.ESTALE,
}

// toStatus maps err to an errno. It logs the cause of an EIO, which the caller cannot see.
func (f *fileSystem) toStatus(operation string, path object.Path, err error) gofuse.Status {
	if err == nil {
		return gofuse.OK
	}
	if errno, ok := errnoByCode[object.ToError(err).Code]; ok {
		return gofuse.Status(errno)
	}
	// Only a bare errno or one from the spool file passes: that of a socket would mislead the caller.
	if errno, ok := errors.AsType[syscall.Errno](err); ok && !errors.As(err, new(*net.OpError)) {
		return gofuse.Status(errno)
	}
	f.Logger.Error("file system request failed", "operation", operation, "path", path, "error", err)
	return gofuse.EIO
}

func (f *fileSystem) getChildPath(parentID uint64, name string) object.Path {
	_, parent := f.nodes.get(parentID)
	return parent + object.Path(name)
}

// StatFs reports ample free space, since a store has no fixed size and some writers check first.
func (f *fileSystem) StatFs(_ <-chan struct{}, _ *gofuse.InHeader, out *gofuse.StatfsOut) gofuse.Status {
	const blockCount, fileCount = reportedBlockCount, 1 << 40
	*out = gofuse.StatfsOut{
		Blocks: blockCount, Bfree: blockCount, Bavail: blockCount, Files: fileCount, Ffree: fileCount,
		Bsize: 4096, Frsize: 4096, NameLen: maxNameLength,
	}
	return gofuse.OK
}
