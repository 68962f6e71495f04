//go:build fuse && linux

package fuse_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/tools/emulator"
)

const partSize = 8 << 20

func TestStreaming(t *testing.T) {
	longtest.Require(t)
	if clustertest.DelegateToOwnProcess(t) {
		return
	}
	f := startCluster(t).startMount("--timeout=5s")
	f.runInDirectory("sequential", testStreamedOverwrite)
	f.runInDirectory("seeks", testChangesToStreamedParts)
	f.runInDirectory("change-in-flight", testChangeDuringSend)
	f.runInDirectory("lost-upload", testLostStream)
	f.runInDirectory("other-write", testWriteBesideStream)
	f.runInDirectory("abort", testAbortedStream)
}

// streamedFile is an open file whose first two parts are in the store.
type streamedFile struct {
	*os.File
	content []byte
	upload  object.Upload
}

func (f fixture) listUploads(key string) []object.PendingUpload {
	f.Helper()
	uploads, err := f.direct.ListUploads(f.Context(), f.getObjectPath(key))
	f.check(err)
	return uploads
}

func (f fixture) startStream(key string, flags int) *streamedFile {
	f.Helper()
	file := &streamedFile{File: f.open(key, os.O_RDWR|os.O_CREATE|flags), content: dataset.Generate(7, 2*partSize+100)}
	f.write(file.File, string(file.content))
	f.waitUntil("the store has two parts", func() bool {
		uploads := f.listUploads(key)
		if len(uploads) == 0 {
			return false
		}
		file.upload = object.Upload{Path: f.getObjectPath(key), ID: uploads[0].ID}
		parts, err := f.direct.ListParts(f.Context(), file.upload)
		return err == nil && len(parts) == 2
	})
	return file
}

func (f fixture) writeAt(file *streamedFile, data []byte, offset int) {
	f.Helper()
	_, err := file.WriteAt(data, int64(offset))
	f.check(err)
	file.content = append(file.content, make([]byte, max(0, offset+len(data)-len(file.content)))...)
	copy(file.content[offset:], data)
}

func (f fixture) closeStream(key string, file *streamedFile) {
	f.Helper()
	f.check(file.Close())
	if stored := f.readStored(key); stored != string(file.content) {
		f.Fatalf("the store has %d bytes of %s, which differ from the %d that were written", len(stored), key, len(file.content))
	}
	f.waitForNoUpload(key)
}

func (f fixture) waitForNoUpload(key string) {
	f.Helper()
	f.waitUntil("no upload of "+key+" is left", func() bool { return len(f.listUploads(key)) == 0 })
}

func testStreamedOverwrite(f fixture) {
	f.put("f.json", []byte("old"))
	getPartCount := f.countRequests("f.json", "UploadPart")
	file := f.startStream("f.json", os.O_TRUNC)
	f.checkStored("f.json", "old")
	f.waitUntil("the old version is in the trash", func() bool {
		entries, err := f.client.ListTrash(f.Context(), f.getObjectPath("f.json"))
		return err == nil && len(entries) > 0
	})
	f.closeStream("f.json", file)
	f.checkEqual("the count of sent parts", fmt.Sprint(getPartCount()), "3")
	f.checkCopyCount("f.json", 1)
	f.checkRetained("f.json", "old")
	info, err := f.client.Head(f.Context(), f.getObjectPath("f.json"))
	f.check(err)
	f.checkEqual("the content type", info.Attributes.Get("content-type"), "application/json")
}

func testChangesToStreamedParts(f fixture) {
	for seed := range uint64(6) {
		key, random := fmt.Sprint(seed), rand.New(rand.NewPCG(seed, 0))
		file := f.startStream(key, os.O_TRUNC)
		for range 1 + seed {
			offset := random.IntN(4)*partSize + max(0, random.IntN(200)-100)
			switch random.IntN(5) {
			case 0, 1:
				f.writeAt(file, dataset.Generate(random.Uint64(), 1+random.Int64N(2*partSize)>>random.IntN(20)), max(0, offset-50))
			case 2, 3:
				offset = max(0, offset-random.IntN(2))
				f.check(file.Truncate(int64(offset)))
				file.content = append(file.content, make([]byte, max(0, offset-len(file.content)))...)[:offset]
				f.writeAt(file, []byte("end"), offset+random.IntN(2)*partSize)
			default:
				f.check(file.Sync())
			}
		}
		f.closeStream(key, file)
	}

	file := f.startStream("mapped", 0)
	mapping, err := syscall.Mmap(int(file.Fd()), 0, 4096, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	f.check(err)
	defer func() { f.check(syscall.Munmap(mapping)) }()
	copy(mapping, "header")
	copy(file.content, "header")
	f.closeStream("mapped", file)
}

func testChangeDuringSend(f fixture) {
	file := f.startStream("f", os.O_TRUNC)
	id, err := f.control.AddFault(f.Context(), emulator.Fault{Kind: emulator.FaultHoldResponse, Prefix: f.prefix, Operations: []string{"UploadPart"}})
	f.check(err)
	f.writeAt(file, bytes.Repeat([]byte("a"), partSize), len(file.content))
	f.check(f.control.WaitForFault(f.Context(), id, 1))
	f.writeAt(file, []byte("b"), 2*partSize)
	f.clearFaults()
	f.closeStream("f", file)
}

func testLostStream(f fixture) {
	file := f.startStream("aborted", os.O_TRUNC)
	f.check(f.direct.AbortUpload(f.Context(), file.upload))
	f.closeStream("aborted", file)

	file = f.startStream("replaced-part", os.O_TRUNC)
	_, err := f.direct.UploadPart(f.Context(), file.upload, 1, object.Body{Reader: bytes.NewReader(make([]byte, partSize)), Size: partSize})
	f.check(err)
	f.closeStream("replaced-part", file)

	file = f.startStream("refused-part", os.O_TRUNC)
	id, err := f.control.AddFault(f.Context(), emulator.Fault{
		Kind: emulator.FaultError, Status: 403, Prefix: f.prefix, Operations: []string{"UploadPart"},
	})
	f.check(err)
	f.writeAt(file, make([]byte, partSize), len(file.content))
	f.check(f.control.WaitForFault(f.Context(), id, 1))
	f.clearFaults()
	f.closeStream("refused-part", file)

	file = f.startStream("failed-fsync", os.O_TRUNC)
	_, err = f.control.AddFault(f.Context(), emulator.Fault{
		Kind: emulator.FaultError, Status: 403, Prefix: f.prefix, Operations: []string{"CompleteMultipartUpload"},
	})
	f.check(err)
	f.checkError(file.Sync(), syscall.EACCES)
	f.checkStored("failed-fsync", absent)
	f.clearFaults()
	f.closeStream("failed-fsync", file)
}

func testWriteBesideStream(f fixture) {
	file := f.startStream("overwritten", os.O_TRUNC)
	f.putDirectly("overwritten", "other")
	getUploadCount := f.countRequests("overwritten", "CreateMultipartUpload")
	f.closeStream("overwritten", file)
	f.checkRetained("overwritten", "other")
	if getUploadCount() == 0 {
		f.Error("the close has completed an upload that started before the other write")
	}

	file = f.startStream("exclusive", os.O_EXCL)
	f.putDirectly("exclusive", "other")
	f.checkError(file.Close(), syscall.EEXIST)
	f.checkStored("exclusive", "other")
	f.waitForNoUpload("exclusive")
}

func testAbortedStream(f fixture) {
	file := f.startStream("unlinked", os.O_TRUNC)
	f.check(os.Remove(f.getPath("unlinked")))
	f.check(file.Close())
	f.waitForNoUpload("unlinked")
	f.checkStored("unlinked", absent)

	file = f.startStream("truncated", os.O_TRUNC)
	f.check(os.WriteFile(f.getPath("truncated"), []byte("short"), 0o644))
	file.content = []byte("short")
	f.closeStream("truncated", file)

	id, err := f.control.AddFault(f.Context(), emulator.Fault{
		Kind: emulator.FaultHoldResponse, Prefix: f.prefix, Operations: []string{"CreateMultipartUpload"},
	})
	f.check(err)
	creating := f.open("creating", os.O_CREATE|os.O_WRONLY)
	f.write(creating, string(make([]byte, partSize+1)))
	f.check(f.control.WaitForFault(f.Context(), id, 1))
	f.check(creating.Truncate(1))
	f.check(creating.Close())
	f.clearFaults()
	f.waitForNoUpload("creating")

	f.put("killed", []byte("old"))
	job := f.newAgent()
	f.writeInAgent(job, f.openInAgent(job, "killed", os.O_WRONLY|os.O_TRUNC), string(make([]byte, partSize+1)))
	f.waitUntil("the upload has started", func() bool { return len(f.listUploads("killed")) > 0 })
	f.check(job.kill())
	f.waitForNoUpload("killed")
	f.checkStored("killed", "old")

	f = f.startOwnMount("--timeout=1s")
	f.startStream("shutdown", os.O_TRUNC)
	_ = f.mount.Stop(f.Context()) // The status is 1.
	f.checkEqual("the count of uploads after the shutdown", fmt.Sprint(len(f.listUploads("shutdown"))), "0")
}
