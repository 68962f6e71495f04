package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	fusefs "github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// damageStride is the distance between damaged offsets. It is below the size of most cached records.
const damageStride = 300_000

// diskMode is how a disk answers requests.
type diskMode string

const (
	healthyDisk diskMode = "healthy"
	fullDisk    diskMode = "full"    // creates and writes get ENOSPC
	failingDisk diskMode = "failing" // opens, reads and writes get EIO
	hungDisk    diskMode = "hung"    // opens, reads and writes wait for another mode, and signals do not interrupt them
)

// disk is a cache directory. It is a FUSE mount of backingDirectory, so that reads can hang as well as writes.
type disk struct {
	fuse.RawFileSystem
	server                      *fuse.Server
	directory, backingDirectory string
	// countRequest gets the name of each request that a fault affects.
	countRequest func(name string)

	mutex       sync.Mutex
	modeChanged sync.Cond
	mode        diskMode
}

func mountDisk(directory string, countRequest func(name string)) (*disk, error) {
	d := &disk{directory: directory, backingDirectory: directory + ".backing", countRequest: countRequest, mode: healthyDisk}
	d.modeChanged.L = &d.mutex
	if err := errors.Join(os.MkdirAll(d.directory, 0o700), os.MkdirAll(d.backingDirectory, 0o700)); err != nil {
		return nil, err
	}
	root, err := fusefs.NewLoopbackRoot(d.backingDirectory)
	if err != nil {
		return nil, err
	}
	options := fusefs.Options{EntryTimeout: new(time.Duration), AttrTimeout: new(time.Duration), MountOptions: fuse.MountOptions{
		DirectMount: true, DisableXAttrs: true, DisableSplice: true, MaxWrite: 1 << 20, DisabledCapabilities: fuse.CAP_PASSTHROUGH,
	}}
	d.RawFileSystem = fusefs.NewNodeFS(root, &options)
	if d.server, err = fuse.NewServer(d, directory, &options.MountOptions); err != nil {
		return nil, fmt.Errorf("mount %s: %w", directory, err)
	}
	go d.server.Serve()
	return d, d.server.WaitMount()
}

func (d *disk) setMode(mode diskMode) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.mode = mode
	d.modeChanged.Broadcast()
}

// applyMode waits while the disk hangs, and returns the status of a request of kind "open", "read" or "write".
// Lookups always succeed, as from the kernel's cache. A hung one would stop a worker before its first write.
func (d *disk) applyMode(kind string) fuse.Status {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.mode == hungDisk {
		d.countRequest(formatDiskEvent(kind, d.mode))
	}
	for d.mode == hungDisk {
		d.modeChanged.Wait()
	}
	status := fuse.OK
	if d.mode == fullDisk && kind == "write" {
		status = fuse.Status(syscall.ENOSPC)
	} else if d.mode == failingDisk {
		status = fuse.EIO
	}
	if !status.Ok() {
		d.countRequest(formatDiskEvent(kind, d.mode))
	}
	return status
}

func formatDiskEvent(kind string, mode diskMode) string {
	return fmt.Sprintf("%s at a %s disk", kind, mode)
}

// backingFlags leaves out O_DIRECT, because the buffers of FUSE requests are not aligned.
const backingFlags = syscall.O_ACCMODE | syscall.O_CREAT | syscall.O_EXCL | syscall.O_TRUNC

// Open bypasses the page cache, so that every read meets the disk's mode and the damage of its files.
func (d *disk) Open(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	status := d.applyMode("open")
	if in.Flags &= backingFlags; status.Ok() {
		status = d.RawFileSystem.Open(cancel, in, out)
		out.OpenFlags, out.BackingID = fuse.FOPEN_DIRECT_IO, 0
	}
	return status
}

func (d *disk) Create(cancel <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	status := d.applyMode("write")
	if in.Flags &= backingFlags; status.Ok() {
		status = d.RawFileSystem.Create(cancel, in, name, out)
		out.OpenFlags, out.BackingID = fuse.FOPEN_DIRECT_IO, 0
	}
	return status
}

func (d *disk) Read(cancel <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	if status := d.applyMode("read"); !status.Ok() {
		return nil, status
	}
	return d.RawFileSystem.Read(cancel, in, buffer)
}

func (d *disk) Write(cancel <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	if status := d.applyMode("write"); !status.Ok() {
		return 0, status
	}
	return d.RawFileSystem.Write(cancel, in, data)
}

// damageFiles overwrites bytes throughout the disk's files, and halves every fifth file.
func (d *disk) damageFiles() error {
	paths, err := filepath.Glob(filepath.Join(d.backingDirectory, "blocks", "*"))
	for index, path := range paths {
		if damageError := damageFile(path, index%5 == 4); !errors.Is(damageError, fs.ErrNotExist) { // the worker has evicted it
			err = errors.Join(err, damageError)
			d.countRequest("damaged file")
		}
	}
	return err
}

func damageFile(path string, isTruncated bool) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	// Only the end of an index is damaged, so that a restart still finds damaged records through it.
	offset := int64(1000)
	if err == nil && strings.HasSuffix(path, ".index") {
		offset = max(info.Size()-8, 0)
	}
	for ; err == nil && offset < info.Size(); offset += damageStride {
		_, err = file.WriteAt([]byte(rand.Text()[:8]), offset)
	}
	if err == nil && isTruncated {
		err = file.Truncate(info.Size() / 2)
	}
	return err
}

// removeFiles removes the disk tier's directory. It runs in another process, because this one serves the mount.
func (d *disk) removeFiles() error {
	d.countRequest("removed cache directory")
	_, err := runCommand(exec.Command("rm", "-rf", filepath.Join(d.directory, "blocks")), nil)
	if hasMessage(err, "not empty") { // the worker has created a file meanwhile
		return nil
	}
	return err
}
