package writecache

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/loxbridge/ringcache/internal/testkit/knownissue"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
)

// A pipe that nothing reads blocks as a file on a hung disk does.
func TestKnownIssueHungDataDirectoryBlocksUpload(t *testing.T) {
	if !longtest.IsFullSize() {
		t.Skip("the test waits for 25 s: set -tags long, without -short, to run it")
	}
	t.Parallel()
	const timeout = 25 * time.Second // The disk tier gives up after 20 s.
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	file, result := &SpoolFile{Raw: writer}, make(chan error, 1)
	defer file.Release()
	go func() {
		_, err := file.Write(make([]byte, 4<<20))
		result <- err
	}()
	errBlocked := errors.New("the write is still blocked")
	select {
	case err = <-result:
	case <-time.After(timeout):
		err = errBlocked
	}
	knownissue.Check(t, !errors.Is(err, errBlocked), "a write to a hung spool file fails within 25 s")
}
