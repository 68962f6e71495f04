package datapath

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

// useHungDisk gives service a cache whose disk writes hang until the test ends.
func useHungDisk(t *testing.T, service *Service) {
	directory := t.TempDir()
	cache, err := blockcache.Open(blockcache.Config{MemoryLimit: 64 << 20, DiskLimit: 64 << 20, Directories: []string{directory}})
	if err != nil {
		t.Fatal(err)
	}
	// The first write opens this index file, and blocks until the pipe has a reader.
	pipeName := filepath.Join(directory, "0000000000000001.index")
	if err := syscall.Mkfifo(pipeName, 0o600); err != nil {
		t.Fatal(err)
	}
	service.cache = cache
	t.Cleanup(func() {
		pipe, err := os.OpenFile(pipeName, os.O_RDWR, 0)
		if err != nil {
			t.Fatal(err)
		}
		defer pipe.Close()
		service.Close()
		cache.Close()
	})
}

// A pinned block is written by its fetch, and any other block by the queue.
func TestHungDiskWriteDoesNotBlockTheRestOfAFetch(t *testing.T) {
	for name, isPinned := range map[string]bool{"pinned": true, "queued": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1)
			path, _ := c.put("object", 1, 2*block)
			service := c.getBlockOwner(path, 0)
			useHungDisk(t, service)
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			if isPinned && service.cache.SetPinnedPrefixes(ctx, []object.Path{path}) != nil {
				t.Fatal("the pin was not set")
			}
			if _, content, err := c.read(ctx, path, object.Range{}); err != nil || len(content) != 2*block {
				t.Errorf("the read returned %d bytes and %v, expected all bytes during the hang", len(content), err)
			}
			storetest.WaitUntil(t, "the write is seen to hang", func() bool { return service.cache.MeasureDiskDelay() > 0 })
		})
	}
}

func TestHungDiskWriteDoesNotBlockASyncOrABlockFromAPeer(t *testing.T) {
	c := startCluster(t, 1)
	c.replaceAttributes(newAttributes(1))
	path, version := c.put("object", 1, 100)
	service := c.getBlockOwner(path, 0)
	useHungDisk(t, service)
	c.expectAttributes("the first read", path, newAttributes(1))
	var finishedCount atomic.Int32
	for _, operation := range []func(){
		func() { service.endFinalAttributes(path) },
		func() {
			key := blockcache.Key{Path: path + "-copy"}
			if err := service.AcceptBlock(BlockCopy{Key: key, Info: object.Info{Fingerprint: version}, Data: make([]byte, 100)}); err != nil {
				t.Error(err)
			}
		},
	} {
		service.background.Go(func() {
			operation()
			finishedCount.Add(1)
		})
	}
	storetest.WaitUntil(t, "both operations have returned", func() bool { return finishedCount.Load() == 2 })
	if service.HasFinalAttributes(path, version) {
		t.Error("the final attributes are still cached after the sync")
	}
}
