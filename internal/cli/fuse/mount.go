package fuse

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/readhistory"
)

var errOpenWriters = errors.New("unmounted with files open for writing: their content since the last close or fsync is not stored")

// Config is the configuration of a mount.
type Config struct {
	Client *client.Client
	// Prefix is the root directory. It ends in a slash.
	Prefix     object.Path
	MountPoint string
	// SpoolDirectory holds the content of files that are open for writing, and the nodes of idle directories.
	SpoolDirectory string
	// Timeout bounds each request other than an upload or a copy. A request that exceeds it fails with EIO.
	Timeout time.Duration
	// DirectReadSize is the file size from which read(2) bypasses the page cache. 0 means never, and is the default, because
	// small reads are then 17 times as fast and the processes of a host share one copy. Set it for a single reader with 1 MiB calls on
	// a mount without root, which it makes about twice as fast. See journal/mount-reads.md.
	DirectReadSize int64
	// AllowsOtherUsers gives every local user the access of the client's key. It is off because that includes users who have no
	// key. Turn it on if the readers run as other users, as in containers. See journal/csi.md.
	AllowsOtherUsers bool
	IsReadOnly       bool
	// Wrap, if it is not nil, returns the file system that receives the kernel's requests.
	Wrap   func(gofuse.RawFileSystem) gofuse.RawFileSystem
	Logger *slog.Logger
}

// Serve mounts the file system, calls onMounted, and serves until ctx ends or the file system is unmounted.
func Serve(ctx context.Context, config Config, onMounted func()) (err error) {
	if config.MountPoint, err = filepath.Abs(config.MountPoint); err != nil {
		return err
	}
	if err := checkConfig(ctx, config); err != nil {
		return err
	}
	if err := prepareMountPoint(config.MountPoint); err != nil {
		return err
	}
	nodes := newNodeTable(config.Prefix, config.SpoolDirectory, config.Logger)
	paths := &pathTable{nodes: nodes, byPath: map[object.Path]*openPath{}}
	f := &fileSystem{
		RawFileSystem:  gofuse.NewDefaultRawFileSystem(),
		Config:         config,
		owner:          *gofuse.CurrentOwner(),
		directoryTimes: newDirectoryTimes(),
		processes:      newProcessTable(),
		creationToken:  rand.Text(),
		nodes:          nodes,
		paths:          paths,
		history:        readhistory.New(),
		reservations:   reservationTable{paths: paths, nodes: nodes, timeout: config.Timeout, byKey: map[reservationKey]*reservation{}},
	}
	f.streams.ctx, f.streams.cancel = context.WithCancel(context.Background())
	defer f.streams.stop()
	options := newMountOptions(config)
	served := gofuse.RawFileSystem(f)
	if config.Wrap != nil {
		served = config.Wrap(f)
	}
	server, err := gofuse.NewServer(served, config.MountPoint, options)
	if err != nil {
		return fmt.Errorf("mount on %s (it needs /dev/fuse, and root or fusermount3): %w", config.MountPoint, err)
	}
	f.canMapDirectFiles = server.KernelSettings().Flags64()&gofuse.CAP_DIRECT_IO_ALLOW_MMAP != 0 // from Linux 6.6
	serve := server.Serve
	if loop, err := newRequestLoop(served, options); err == nil {
		serve = loop.serve
	} else {
		config.Logger.Info("requests are served by blocking reads, which slows small files", "error", err)
	}
	unmounted := make(chan struct{})
	go func() {
		serve()
		close(unmounted)
	}()
	if err := server.WaitMount(); err != nil {
		return errors.Join(err, detachMount(config.MountPoint))
	}
	device, err := readDeviceNumber(config.MountPoint)
	if err != nil {
		return errors.Join(err, detachMount(config.MountPoint))
	}
	f.device.Store(device)
	if err := setReadAhead(device); err != nil {
		config.Logger.Info("the kernel's read-ahead stays at its default, which slows large reads; only root can raise it", "error", err)
	}
	onMounted()
	select {
	case <-unmounted:
		return f.checkFilesAreStored()
	case <-ctx.Done():
	}
	// After a lazy unmount, the directory may hold a newer mount, or be gone.
	current, err := readDeviceNumber(config.MountPoint)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if current == device {
		// Without this reference, the last munmap would end the session, and the kernel would drop its RELEASE.
		if root, err := openPathOnly(config.MountPoint); err == nil {
			defer root.Close()
			f.detachedRoot.Store(root)
		}
		if err := detachMount(config.MountPoint); err != nil {
			return err
		}
	}
	return f.waitForWriters(unmounted)
}

// waitForWriters serves for up to Timeout while any file is open for writing, so that a checkpoint in progress can finish.
func (f *fileSystem) waitForWriters(unmounted <-chan struct{}) error {
	for deadline := time.Now().Add(f.Timeout); ; {
		select {
		case <-unmounted:
			return f.checkFilesAreStored()
		case <-time.After(100 * time.Millisecond):
		}
		isLast := time.Now().After(deadline)
		if isLast {
			// Until then, only the kernel has the changes to a mapping.
			if err := f.writeBackMappings(f.Prefix[:len(f.Prefix)-1]); err != nil {
				f.Logger.Error("cannot write back the changes to a mapping", "error", err)
			}
			f.releases.Lock() // The process exits next, so it must not begin another upload.
		}
		if !f.handles.containsFunc(func(h *handle) bool { return h.isWriter }) {
			return nil
		}
		if isLast {
			_ = f.checkFilesAreStored()
			return errOpenWriters
		}
	}
}

// checkFilesAreStored precedes the exit, and keeps the content of each file that is not stored. An unmount drops a RELEASE that
// the kernel has not sent yet.
func (f *fileSystem) checkFilesAreStored() (err error) {
	dirtyFiles := map[*sharedFile]bool{}
	for h := range f.handles.all() {
		if h.isWriter && h.file.isDirty.Load() {
			dirtyFiles[h.file], err = true, errOpenWriters
		} else if h.isWriter {
			f.Logger.Warn("a file is still open for writing, and further changes to its mappings are lost", "path", f.paths.getPath(h.path))
		}
	}
	ctx, cancel := f.newRequestContext()
	defer cancel()
	var group errgroup.Group
	group.SetLimit(renameParallelism)
	for s := range dirtyFiles {
		f.Logger.Error("discarded changes that are not stored", "path", f.paths.getPath(s.owner), "size", s.size.Load())
	}
	for s := range dirtyFiles {
		group.Go(func() error {
			// An upload holds the lock for as long as the store takes.
			for !s.owner.mu.TryLock() {
				if err := clock.Sleep(ctx, 10*time.Millisecond); err != nil {
					f.saveUploadingContent(s, err)
					return err
				}
			}
			defer s.owner.unlock()
			if s.isDirty.Load() {
				f.keepDroppedContentLocked(ctx, s)
			}
			return nil
		})
	}
	_ = group.Wait()
	return err
}

func newMountOptions(config Config) *gofuse.MountOptions {
	options := &gofuse.MountOptions{
		FsName:      "ringcache",
		Name:        "ringcache",
		DirectMount: true,
		AllowOther:  config.AllowsOtherUsers,
		MaxWrite:    preferredIOSize,
		// Reads ahead and releases are background requests. A release ends locks, so it must not queue behind reads in the kernel.
		MaxBackground:            math.MaxUint16,
		ExplicitDataCacheControl: true,
		EnableLocks:              true,
		DisableXAttrs:            true,
		DisableReadDirPlus:       true, // Its attributes are useless to a kernel that may not cache entries.
		DisableSplice:            true,
		ExtraCapabilities:        gofuse.CAP_ATOMIC_O_TRUNC | gofuse.CAP_DIRECT_IO_ALLOW_MMAP,
		Logger:                   slog.NewLogLogger(config.Logger.Handler(), slog.LevelWarn),
	}
	if config.IsReadOnly {
		options.Options = []string{"ro"}
	}
	return options
}

// checkConfig reports a wrong bucket, key or spool directory now rather than at the first use.
func checkConfig(ctx context.Context, config Config) error {
	if config.Timeout <= 0 {
		return fmt.Errorf("--timeout is %s, expected a positive duration", config.Timeout)
	}
	if !config.IsReadOnly {
		spool, err := createSpool(config.SpoolDirectory)
		if err != nil {
			return fmt.Errorf("--spool-dir: %w", err)
		}
		_ = spool.Close()
	}
	ctx, cancel := context.WithTimeout(ctx, config.Timeout)
	defer cancel()
	for _, err := range config.Client.List(ctx, config.Prefix, client.ListOptions{Delimiter: "/", PageSize: 1}) {
		if err != nil {
			return fmt.Errorf("list s3://%s: %w", config.Prefix, err)
		}
		break
	}
	return nil
}

// prepareMountPoint detaches the mount of a process that died, and refuses to cover a live one.
func prepareMountPoint(mountPoint string) error {
	const fuseMagic = 0x65735546
	var status unix.Statfs_t
	err := unix.Statfs(mountPoint, &status)
	switch {
	case errors.Is(err, syscall.ENOTCONN), errors.Is(err, syscall.ECONNABORTED):
		return detachMount(mountPoint)
	case err != nil:
		return fmt.Errorf("mount point %s: %w", mountPoint, err)
	case status.Type == fuseMagic && status.Blocks == reportedBlockCount:
		return fmt.Errorf("mount point %s is already served by ringcache", mountPoint)
	}
	return nil
}

// detachMount removes the mount from the directory tree even if it is busy.
func detachMount(mountPoint string) error {
	const detachFlag = 2 // MNT_DETACH
	if unix.Unmount(mountPoint, detachFlag) == nil {
		return nil
	}
	if output, err := exec.Command("fusermount3", "-u", "-z", mountPoint).CombinedOutput(); err != nil {
		return fmt.Errorf("unmount %s: %w: %s", mountPoint, err, output)
	}
	return nil
}
