//go:build fuse && linux

package transfer_test

import (
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	gofuse "github.com/hanwen/go-fuse/v2/fuse"

	"github.com/loxbridge/ringcache/internal/config"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/tools/localcluster"
)

// recordingDisk is a local file system that records the calls on which durability depends.
type recordingDisk struct {
	gofuse.RawFileSystem
	failedCall string
	mu         sync.Mutex
	calls      []string
}

func (d *recordingDisk) recordCall(call string) gofuse.Status {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.calls = append(d.calls, call); call == d.failedCall {
		return gofuse.EIO
	}
	return gofuse.OK
}

func (d *recordingDisk) Fsync(<-chan struct{}, *gofuse.FsyncIn) gofuse.Status {
	return d.recordCall("fsync")
}

func (d *recordingDisk) FsyncDir(<-chan struct{}, *gofuse.FsyncIn) gofuse.Status {
	return d.recordCall("fsyncdir")
}

func (d *recordingDisk) Rename(cancel <-chan struct{}, in *gofuse.RenameIn, source, destination string) gofuse.Status {
	d.recordCall("rename")
	return d.RawFileSystem.Rename(cancel, in, source, destination)
}

func TestDownloadIsDurableBeforeItSucceeds(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{WorkerCount: 1})
	f := newFixture(t, cluster)
	f.putObject("model", "new", "")
	for failedCall, expected := range map[string]struct {
		calls   []string
		content string
	}{
		"":         {[]string{"fsync", "rename", "fsyncdir"}, "new"},
		"fsync":    {[]string{"fsync"}, "old"},
		"fsyncdir": {[]string{"fsync", "rename", "fsyncdir"}, "new"},
	} {
		backingDirectory, mountPoint := t.TempDir(), t.TempDir()
		f.expectError(os.WriteFile(backingDirectory+"/model", []byte("old"), 0o644), nil)
		root, err := fs.NewLoopbackRoot(backingDirectory)
		f.expectError(err, nil)
		disk := &recordingDisk{RawFileSystem: fs.NewNodeFS(root, &fs.Options{}), failedCall: failedCall}
		server, err := gofuse.NewServer(disk, mountPoint, &gofuse.MountOptions{DirectMount: true})
		f.expectError(err, nil)
		go server.Serve()
		f.expectError(server.WaitMount(), nil)
		output, copyErr := clustertest.NewCommand(t, cluster, "cp", config.FormatRemotePath(f.prefix+"model"), mountPoint).CombinedOutput()
		f.expectError(server.Unmount(), nil)
		content, err := os.ReadFile(backingDirectory + "/model")
		f.expectError(err, nil)
		disk.mu.Lock()
		if (copyErr == nil) != (failedCall == "") || !slices.Equal(disk.calls, expected.calls) || string(content) != expected.content {
			t.Errorf("with the failed call %q, cp ended with %v after %q, and left %q; expected %+v\n%s", failedCall, copyErr, disk.calls, content, expected, output)
		}
		disk.mu.Unlock()
	}
}
