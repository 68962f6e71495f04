package e2e

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"

	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/clustertest"
	"github.com/loxbridge/ringcache/internal/testkit/longtest"
	"github.com/loxbridge/ringcache/internal/testkit/must"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
)

// oddPartSize is a valid part size that is no multiple of a block.
const oddPartSize = 5<<20 + 12345

func newRandomBytes(size int) []byte {
	content := make([]byte, size)
	rand.Read(content)
	return content
}

func newBytesBody(content []byte) object.Body {
	return object.Body{Reader: bytes.NewReader(content), Size: int64(len(content))}
}

func (f *fixture) createUpload(key string) object.Upload {
	path := object.NewPath(f.store.Bucket, key)
	return object.Upload{Path: path, ID: must.Get(f.router.CreateUpload(f.ctx, path, object.PutOptions{}))}
}

func (f *fixture) uploadPart(backend object.Writer, upload object.Upload, number int, content []byte) object.Part {
	etag, err := backend.UploadPart(f.ctx, upload, number, newBytesBody(content))
	f.check(err)
	return object.Part{Number: number, Fingerprint: object.Fingerprint{ETag: etag}}
}

func (f *fixture) completeUpload(upload object.Upload, parts ...object.Part) object.ETag {
	etag, err := f.router.CompleteUpload(f.ctx, upload, parts, object.MutationOptions{Confirmer: object.LocalCaller})
	f.check(err)
	return etag
}

func (f *fixture) uploadInParts(session storetest.Session, key string, content []byte, partSize int) (object.Path, object.ETag) {
	upload := f.createUpload(key)
	var parts []object.Part
	for chunk := range slices.Chunk(content, partSize) {
		parts = append(parts, f.uploadPart(session.Backend, upload, len(parts)+1, chunk))
	}
	return upload.Path, f.completeUpload(upload, parts...)
}

// reload reads path without a zone and in two zones, and returns the bytes that the store has served.
func (f *fixture) reload(path object.Path, expected []byte) (storeBytes int64) {
	f.T.Helper()
	return f.measureTraffic(func() {
		for zoneIndex := -1; zoneIndex < 2; zoneIndex++ {
			routes := f.router
			if zoneIndex >= 0 {
				routes, _ = f.dialInZone(zoneIndex)
			}
			if actual, err := routes.ReadAll(f.ctx, path); err != nil || !bytes.Equal(actual, expected) {
				f.T.Fatalf("%s has %d bytes and error %v, expected the %d bytes of the write", path, len(actual), err, len(expected))
			}
		}
	}).storeBytes
}

func (f *fixture) expectCachedReload(path object.Path, expected []byte) {
	f.T.Helper()
	if storeBytes := f.reload(path, expected); storeBytes*20 >= int64(len(expected)) {
		f.T.Errorf("the reload of %s took %d bytes from the store, expected under 5%% of %d", path, storeBytes, len(expected))
	}
}

func TestWrittenBytesAreCached(t *testing.T) {
	longtest.Require(t)
	content := newRandomBytes(3*native.RunSize + 77)
	first, second, third := content[:oddPartSize], content[oddPartSize:2*oddPartSize], content[2*oddPartSize:3*oddPartSize]
	runInOrder(t, startZonedCluster(t, 6),
		testCase{"single PUT", func(f *fixture) {
			for _, session := range []storetest.Session{f.native, f.workers[0]} {
				for _, size := range []int{native.BlockSize + 1, len(content)} {
					path := object.NewPath(f.store.Bucket, rand.Text())
					_, err := session.Backend.Put(f.ctx, path, newBytesBody(content[:size]), object.PutOptions{Confirmer: object.LocalCaller})
					f.check(err)
					f.expectCachedReload(path, content[:size])
				}
			}
		}},
		testCase{"parts", func(f *fixture) {
			_, zoned := f.dialInZone(2)
			for _, session := range []storetest.Session{f.native, f.workers[1], zoned} {
				for _, partSize := range []int{native.RunSize, oddPartSize} {
					path, _ := f.uploadInParts(session, rand.Text(), content, partSize)
					f.expectCachedReload(path, content)
				}
			}
		}},
		testCase{"the writer's zone", func(f *fixture) {
			routes, zoned := f.dialInZone(0)
			path, _ := f.uploadInParts(zoned, "file", content, oddPartSize)
			f.expectZoneLocal("the reload", int64(len(content)), func() { must.Get(routes.ReadAll(f.ctx, path)) })
		}},
		testCase{"replaced and unlisted parts", func(f *fixture) {
			upload := f.createUpload("file")
			f.uploadPart(f.workers[0].Backend, upload, 1, second)
			f.uploadPart(f.workers[1].Backend, upload, 2, second)
			f.completeUpload(upload, f.uploadPart(f.workers[2].Backend, upload, 1, first), f.uploadPart(f.router, upload, 3, third))
			f.expectCachedReload(upload.Path, slices.Concat(first, third))
		}},
		testCase{"a part that is replaced in the store", func(f *fixture) {
			upload := f.createUpload("file")
			f.uploadPart(f.router, upload, 1, second)
			f.completeUpload(upload, f.uploadPart(f.store.Backend, upload, 1, first), f.uploadPart(f.router, upload, 2, third))
			f.reload(upload.Path, slices.Concat(first, third))
		}},
		testCase{"a rejected completion", func(f *fixture) {
			path, _ := f.uploadInParts(f.native, "file", first, oddPartSize)
			upload := f.createUpload("file")
			parts := []object.Part{f.uploadPart(f.router, upload, 1, second)}
			options := object.MutationOptions{Conditions: object.WriteConditions{IfNoneMatch: "*"}, Confirmer: object.LocalCaller}
			if _, err := f.router.CompleteUpload(f.ctx, upload, parts, options); err == nil {
				f.T.Fatal("the completion succeeded, expected a failed condition")
			}
			f.reload(path, first)
			f.completeUpload(upload, parts...)
			f.expectCachedReload(path, second)
		}},
		testCase{"rename", func(f *fixture) {
			path, etag := f.uploadInParts(f.native, "temporary", content, native.RunSize)
			source, renamed := object.CopySource{Path: path, Conditions: object.ReadConditions{IfMatch: etag.Quoted()}}, path+"-renamed"
			_, err := f.router.Copy(f.ctx, renamed, source, object.CopyOptions{PutOptions: object.PutOptions{Confirmer: object.LocalCaller}})
			f.check(err)
			upload := f.createUpload("in-parts")
			var parts []object.Part
			for _, offset := range []int64{2 * oddPartSize, 0} {
				source.Range = object.Range{IsSet: true, Offset: offset, Length: oddPartSize}
				version, err := f.router.UploadPartCopy(f.ctx, upload, len(parts)+1, source)
				f.check(err)
				parts = append(parts, object.Part{Number: len(parts) + 1, Fingerprint: version})
			}
			f.completeUpload(upload, parts...)
			f.check(f.router.Delete(f.ctx, path, object.MutationOptions{Confirmer: object.LocalCaller}))
			f.expectCachedReload(renamed, content)
			f.expectCachedReload(upload.Path, slices.Concat(third, first))
		}},
		testCase{"evict erases staged parts", func(f *fixture) {
			upload := f.createUpload("file")
			part := f.uploadPart(f.router, upload, 1, first)
			clustertest.RunCommand(f.T, f.cluster, "evict", "s3://"+string(upload.Path))
			f.completeUpload(upload, part)
			if storeBytes := f.reload(upload.Path, first); storeBytes < oddPartSize {
				f.T.Errorf("the reload took %d bytes from the store, expected %d or more", storeBytes, oddPartSize)
			}
		}},
		testCase{"a crash before the completion", func(f *fixture) {
			upload := f.createUpload("file")
			victimIndex := 0
			if f.cluster.Workers[0].NativeAddress == f.router.Ring().GetOwner(upload.Path.Hash()).Address {
				victimIndex = 1
			}
			parts := []object.Part{f.uploadPart(f.workers[victimIndex].Backend, upload, 1, first), f.uploadPart(f.workers[2].Backend, upload, 2, second)}
			f.cluster.Workers[victimIndex].Kill()
			f.completeUpload(upload, parts...)
			f.reload(upload.Path, slices.Concat(first, second))
		}},
	)
}
