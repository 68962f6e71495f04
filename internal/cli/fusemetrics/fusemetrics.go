// Package fusemetrics measures the requests that the kernel sends to a mount. Reads from the page cache do not reach it.
package fusemetrics

import (
	"syscall"
	"time"

	gofuse "github.com/hanwen/go-fuse/v2/fuse"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"
)

// Metrics is a prometheus.Collector.
type Metrics struct {
	prometheus.Collector
	durations               *prometheus.HistogramVec
	errors                  *prometheus.CounterVec
	readBytes, writtenBytes prometheus.Counter
}

// New returns metrics without any request.
func New() *Metrics {
	describe := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: "ringcache_mount_" + name, Help: help}
	}
	m := &Metrics{
		durations: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "ringcache_mount_request_duration_seconds", Help: "Time that the mount takes for a request of the kernel.",
			Buckets: prometheus.ExponentialBuckets(32e-6, 2, 22),
		}, []string{"operation"}),
		errors:       prometheus.NewCounterVec(describe("errors_total", "Failed requests, except for ENOENT."), []string{"operation", "errno"}),
		readBytes:    prometheus.NewCounter(describe("read_bytes_total", "Bytes that the kernel has read.")),
		writtenBytes: prometheus.NewCounter(describe("written_bytes_total", "Bytes that the kernel has written.")),
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(m.durations, m.errors, m.readBytes, m.writtenBytes)
	m.Collector = registry
	return m
}

// Wrap returns a file system that measures the requests of next.
func (m *Metrics) Wrap(next gofuse.RawFileSystem) gofuse.RawFileSystem { return fileSystem{next, m} }

type fileSystem struct {
	gofuse.RawFileSystem
	metrics *Metrics
}

// record returns status. Go evaluates the arguments in order, so a caller passes time.Now() and then makes the request.
func (f fileSystem) record(operation string, startedAt time.Time, status gofuse.Status) gofuse.Status {
	f.metrics.durations.WithLabelValues(operation).Observe(time.Since(startedAt).Seconds())
	if !status.Ok() && status != gofuse.ENOENT {
		f.metrics.errors.WithLabelValues(operation, unix.ErrnoName(syscall.Errno(status))).Inc()
	}
	return status
}

func (f fileSystem) Read(cancel <-chan struct{}, in *gofuse.ReadIn, buffer []byte) (gofuse.ReadResult, gofuse.Status) {
	startedAt := time.Now()
	result, status := f.RawFileSystem.Read(cancel, in, buffer)
	if status.Ok() {
		f.metrics.readBytes.Add(float64(result.Size()))
	}
	return result, f.record("read", startedAt, status)
}

func (f fileSystem) Write(cancel <-chan struct{}, in *gofuse.WriteIn, data []byte) (uint32, gofuse.Status) {
	startedAt := time.Now()
	count, status := f.RawFileSystem.Write(cancel, in, data)
	f.metrics.writtenBytes.Add(float64(count))
	return count, f.record("write", startedAt, status)
}

func (f fileSystem) Release(cancel <-chan struct{}, in *gofuse.ReleaseIn) {
	defer f.record("release", time.Now(), gofuse.OK)
	f.RawFileSystem.Release(cancel, in)
}

func (f fileSystem) Lookup(cancel <-chan struct{}, header *gofuse.InHeader, name string, out *gofuse.EntryOut) gofuse.Status {
	return f.record("lookup", time.Now(), f.RawFileSystem.Lookup(cancel, header, name, out))
}

func (f fileSystem) GetAttr(cancel <-chan struct{}, in *gofuse.GetAttrIn, out *gofuse.AttrOut) gofuse.Status {
	return f.record("getattr", time.Now(), f.RawFileSystem.GetAttr(cancel, in, out))
}

func (f fileSystem) SetAttr(cancel <-chan struct{}, in *gofuse.SetAttrIn, out *gofuse.AttrOut) gofuse.Status {
	return f.record("setattr", time.Now(), f.RawFileSystem.SetAttr(cancel, in, out))
}

func (f fileSystem) Open(cancel <-chan struct{}, in *gofuse.OpenIn, out *gofuse.OpenOut) gofuse.Status {
	return f.record("open", time.Now(), f.RawFileSystem.Open(cancel, in, out))
}

func (f fileSystem) Create(cancel <-chan struct{}, in *gofuse.CreateIn, name string, out *gofuse.CreateOut) gofuse.Status {
	return f.record("create", time.Now(), f.RawFileSystem.Create(cancel, in, name, out))
}

func (f fileSystem) Flush(cancel <-chan struct{}, in *gofuse.FlushIn) gofuse.Status {
	return f.record("flush", time.Now(), f.RawFileSystem.Flush(cancel, in))
}

func (f fileSystem) Fsync(cancel <-chan struct{}, in *gofuse.FsyncIn) gofuse.Status {
	return f.record("fsync", time.Now(), f.RawFileSystem.Fsync(cancel, in))
}

func (f fileSystem) Rename(cancel <-chan struct{}, in *gofuse.RenameIn, oldName, newName string) gofuse.Status {
	return f.record("rename", time.Now(), f.RawFileSystem.Rename(cancel, in, oldName, newName))
}

func (f fileSystem) Unlink(cancel <-chan struct{}, header *gofuse.InHeader, name string) gofuse.Status {
	return f.record("unlink", time.Now(), f.RawFileSystem.Unlink(cancel, header, name))
}

func (f fileSystem) Mkdir(cancel <-chan struct{}, in *gofuse.MkdirIn, name string, out *gofuse.EntryOut) gofuse.Status {
	return f.record("mkdir", time.Now(), f.RawFileSystem.Mkdir(cancel, in, name, out))
}

func (f fileSystem) Rmdir(cancel <-chan struct{}, header *gofuse.InHeader, name string) gofuse.Status {
	return f.record("rmdir", time.Now(), f.RawFileSystem.Rmdir(cancel, header, name))
}

func (f fileSystem) OpenDir(cancel <-chan struct{}, in *gofuse.OpenIn, out *gofuse.OpenOut) gofuse.Status {
	return f.record("opendir", time.Now(), f.RawFileSystem.OpenDir(cancel, in, out))
}

func (f fileSystem) ReadDir(cancel <-chan struct{}, in *gofuse.ReadIn, out *gofuse.DirEntryList) gofuse.Status {
	return f.record("readdir", time.Now(), f.RawFileSystem.ReadDir(cancel, in, out))
}
