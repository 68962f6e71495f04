//go:build fuse

package fuse_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
)

// Two SQLite connections with separate indexes write the same frame of the log, so one of their commits is lost.
func TestKnownIssueReaderOnAnotherMountSplitsTheWALIndex(t *testing.T) {
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount("--spool-dir", t.TempDir())
	second := f.startOwnMount()
	for _, index := range f.openWALIndexes() {
		key := filepath.Base(index.Name())
		reader := second.open(key, os.O_RDWR|os.O_CREATE)
		_, err := reader.WriteAt([]byte("rebuilt index"), 0)
		f.check(err)
		f.check(reader.Close())

		firstByte := make([]byte, 1)
		if laterIndex, err := os.OpenFile(index.Name(), os.O_RDWR, 0); err == nil {
			_, err = laterIndex.ReadAt(firstByte, 0)
			f.check(err)
			_ = laterIndex.Close() // The upload can conflict with the reader's.
		}
		knownissue.Check(t, firstByte[0] != 'r', "a later open of "+key+" shares the mapped index of its mount, or fails")
	}
}
