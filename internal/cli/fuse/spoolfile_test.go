package fuse

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/nativetest"
)

func newTestSpool(t *testing.T, content []byte) *spoolFile {
	spool, err := newSpoolFile(t.TempDir())
	nativetest.Check(t, err)
	t.Cleanup(func() { _ = spool.Close() })
	_, err = spool.WriteAt(content, 0)
	nativetest.Check(t, err)
	return spool
}

func TestSpoolFileMatchesALocalFile(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random, spool := rand.New(source), newTestSpool(t, nil)
	local, err := createSpool(t.TempDir())
	nativetest.Check(t, err)
	defer local.Close()
	drawSize := func(blockCount int64) int64 {
		return max(0, random.Int64N(blockCount)*spoolBlockSize+[]int64{-1, 0, 1, random.Int64N(spoolBlockSize)}[random.IntN(4)])
	}
	for step := range 3000 {
		// The offsets surround the end of the first group.
		offset, data := (spoolGroupSize-3)*spoolBlockSize+drawSize(6), make([]byte, drawSize(3))
		switch random.IntN(5) {
		case 0:
			nativetest.Check(t, errors.Join(spool.Truncate(offset), local.Truncate(offset)))
		case 1, 2:
			_, _ = source.Read(data)
			_, err := spool.WriteAt(data, offset)
			_, localErr := local.WriteAt(data, offset)
			nativetest.Check(t, errors.Join(err, localErr))
		default:
			expected := make([]byte, len(data))
			expectedCount, expectedErr := local.ReadAt(expected, offset)
			if count, err := spool.ReadAt(data, offset); !errors.Is(err, expectedErr) || !bytes.Equal(data[:count], expected[:expectedCount]) {
				t.Fatalf("step %d read %d bytes at %d with %v, expected the local file's %d with %v", step, count, offset, err, expectedCount, expectedErr)
			}
		}
	}
}

func TestSpoolFileNeverAcceptsDamagedBytes(t *testing.T) {
	for name, change := range map[string]func(*spoolFile) error{
		"no change":      func(*spoolFile) error { return nil },
		"append":         func(s *spoolFile) error { _, err := s.WriteAt([]byte("x"), 100); return err },
		"write in block": func(s *spoolFile) error { _, err := s.WriteAt([]byte("x"), 50); return err },
		"truncation":     func(s *spoolFile) error { return s.Truncate(50) },
	} {
		spool := newTestSpool(t, bytes.Repeat([]byte("x"), 100))
		_, err := spool.file.WriteAt([]byte{0}, 10)
		nativetest.Check(t, err)
		if err = change(spool); err == nil {
			_, err = io.ReadAll(io.NewSectionReader(spool, 0, 50))
		}
		if !errors.Is(err, errSpoolDamaged) {
			t.Errorf("%s: got %v, expected %v", name, err, errSpoolDamaged)
		}
	}
}

func TestSpoolFileTakesNoConcurrentWriteForDamage(t *testing.T) {
	spool := newTestSpool(t, make([]byte, spoolBlockSize))
	var group sync.WaitGroup
	for _, call := range []func([]byte, int64) (int, error){spool.ReadAt, spool.WriteAt} {
		group.Go(func() {
			for index := range 2000 {
				if _, err := call([]byte{byte(index)}, 1); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	group.Wait()
}
