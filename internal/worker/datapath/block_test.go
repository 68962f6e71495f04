package datapath

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

func TestHungDiskWriteDoesNotBlockTheRestOfAFetch(t *testing.T) {
	c, directory := startCluster(t, 1), t.TempDir()
	cache, err := blockcache.Open(blockcache.Config{MemoryLimit: 64 << 20, DiskLimit: 64 << 20, Directory: directory})
	if err != nil {
		t.Fatal(err)
	}
	defer cache.Close()
	// The first write opens this index file, and blocks until the pipe has a reader.
	pipeName := filepath.Join(directory, "0000000000000001.index")
	if err := syscall.Mkfifo(pipeName, 0o600); err != nil {
		t.Fatal(err)
	}
	path, _ := c.put("object", 1, 2*block)
	service := c.getHolder(path, 0)
	service.cache = cache
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, content, err := c.read(ctx, path, object.Range{}); err != nil || len(content) != 2*block || cache.MeasureDiskDelay() == 0 {
		t.Errorf("the read returned %d bytes and %v, with a disk delay of %v, expected all bytes during the hang",
			len(content), err, cache.MeasureDiskDelay())
	}
	pipe, err := os.OpenFile(pipeName, os.O_RDWR, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer pipe.Close()
	service.Close()
}
