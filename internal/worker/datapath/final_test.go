package datapath

import (
	"context"
	"strconv"
	"testing"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/native"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/testkit/storetest"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
	"github.com/loxbridge/ringcache/internal/worker/blockcache"
)

// replaceAttributes makes the store report attributes for every object, with no change of any fingerprint.
func (c *testCluster) replaceAttributes(attributes object.Attributes) {
	c.attributes.Store(&attributes)
}

// expectAttributes checks a read and a stat, and each hit that there is.
func (c *testCluster) expectAttributes(step string, path object.Path, expected object.Attributes) {
	c.t.Helper()
	service, request := c.getBlockOwner(path, 0), native.StatRequest{Path: path, NeedsAttributes: true}
	if hit, ok := service.TryRead(native.ReadRequest{StatRequest: request}, clock.Now()); ok {
		hit.Data.Release()
		if hit.Attributes != expected {
			c.t.Errorf("%s: a hit has %q, expected %q", step, hit.Attributes, expected)
		}
	}
	read, _, readErr := c.read(c.t.Context(), path, object.Range{})
	stat, statErr := service.Stat(c.t.Context(), request)
	if readErr != nil || statErr != nil || read.Attributes != expected || stat.Attributes != expected {
		c.t.Errorf("%s: a read has %q (%v) and a stat %q (%v), expected %q", step, read.Attributes, readErr, stat.Attributes, statErr, expected)
	}
}

func (c *testCluster) startUpload(key string) storetest.Upload {
	session := storetest.Session{T: c.t, Backend: c.Client, Bucket: c.server.Bucket}
	return session.UploadParts(key, string(dataset.Generate(1, 100)))
}

// putMultipart writes an object with a multipart ETag, and has its owner list the bucket's uploads.
func (c *testCluster) putMultipart(key string) (object.Path, object.Fingerprint) {
	upload := c.startUpload(key)
	if _, err := c.CompleteUpload(c.t.Context(), upload.Upload, upload.Parts, object.MutationOptions{}); err != nil {
		c.t.Fatal(err)
	}
	service := c.getBlockOwner(upload.Path, 0)
	service.renewUploadListing(upload.Path)
	storetest.WaitUntil(c.t, "the uploads are listed", func() bool { return service.getUploadListing(upload.Path).pathHashes != nil })
	info, _ := c.server.Store.Head(context.Background(), upload.Path)
	return upload.Path, info.Fingerprint
}

func TestAttributesThatCanChangeEndWithTheirEntry(t *testing.T) {
	const tiering = "x-amz-storage-class: INTELLIGENT_TIERING\r\n"
	putSinglePart := func(c *testCluster) (object.Path, object.Fingerprint) { return c.put("object", 1, 100) }
	for name, write := range map[string]func(c *testCluster) (object.Path, object.Fingerprint){
		"written a minute ago": func(c *testCluster) (object.Path, object.Fingerprint) {
			c.dateOffset.Store(60)
			return putSinglePart(c)
		},
		"a self-copy keeps the fingerprint": func(c *testCluster) (object.Path, object.Fingerprint) {
			c.services["worker-0"].selfCopyChangesVersion = false
			return putSinglePart(c)
		},
		"Intelligent-Tiering": func(c *testCluster) (object.Path, object.Fingerprint) {
			c.replaceAttributes(newAttributes(1) + tiering)
			return putSinglePart(c)
		},
		"another upload is in progress": func(c *testCluster) (object.Path, object.Fingerprint) {
			c.startUpload("object")
			return c.putMultipart("object")
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1)
			c.replaceAttributes(newAttributes(1))
			path, version := write(c)
			for range 3 {
				c.expectAttributes("before the change", path, *c.attributes.Load())
			}
			c.expectRequests("before the change", 1, 0)
			c.replaceAttributes(newAttributes(2))
			c.setVersion(path, version) // A prefix sync or the staleness bound, and then a listing.
			for range 3 {
				c.expectAttributes("after the change", path, newAttributes(2))
			}
			c.expectRequests("after the change", 0, 1)
		})
	}
}

func TestFinalAttributesOutlastTheirEntry(t *testing.T) {
	c := startCluster(t, 1)
	c.replaceAttributes(newAttributes(1))
	c.startUpload("other")
	singlePath, singleVersion := c.put("single", 1, 100)
	multipartPath, multipartVersion := c.putMultipart("multipart")
	for path, version := range map[object.Path]object.Fingerprint{singlePath: singleVersion, multipartPath: multipartVersion} {
		c.expectAttributes("the first read", path, newAttributes(1))
		c.setVersion(path, version)
		c.expectAttributes("after a listing", path, newAttributes(1))
		c.expectRequests(path.Key(), 1, 0)
	}
}

// S3's UpdateObjectEncryption changes the key, or SSE-S3 to SSE-KMS, and keeps the fingerprint.
func TestFinalAttributesOmitEncryptionThatCanChange(t *testing.T) {
	const algorithm, keyID = "x-amz-server-side-encryption: aws:kms\r\n", "x-amz-server-side-encryption-aws-kms-key-id: old\r\n"
	for encryption, expected := range map[object.Attributes]object.Attributes{
		algorithm + keyID: algorithm, "x-amz-server-side-encryption: AES256\r\n": "",
	} {
		c := startCluster(t, 1)
		c.replaceAttributes(newAttributes(1) + encryption)
		path, version := c.put("object", 1, 100)
		c.expectAttributes("the first read", path, newAttributes(1)+expected)
		c.setVersion(path, version)
		c.expectAttributes("after a listing", path, newAttributes(1)+expected)
		c.expectRequests("the reads", 1, 0)
	}
}

// findCollidingPath returns another path with the index of path in any table of 2^n slots, for n up to 16.
func findCollidingPath(path object.Path) object.Path {
	for index := 0; ; index++ {
		if other := path + object.Path(strconv.Itoa(index)); uint16(other.Hash()) == uint16(path.Hash()) {
			return other
		}
	}
}

// syncDuringWrite syncs syncedPaths between the store request for the attributes of path and their write to the cache.
func (c *testCluster) syncDuringWrite(path object.Path, version object.Fingerprint, syncedPaths ...object.Path) {
	service := c.getBlockOwner(path, 0)
	late := blockcache.Block{
		Key: blockcache.Key{Path: path, Index: attributesIndex}, RequestedAt: clock.Now(),
		Info: object.Info{Fingerprint: version, Attributes: newAttributes(1)},
	}
	for _, synced := range syncedPaths {
		service.endFinalAttributes(synced)
	}
	service.cache.Put(&late, blockcache.AdmitAlways, nil)
	c.setVersion(path, version)
}

func TestFinalAttributesEndWithASyncOrANewerResponse(t *testing.T) {
	for name, end := range map[string]func(*testCluster, object.Path, object.Fingerprint){
		"sync": func(c *testCluster, path object.Path, version object.Fingerprint) {
			c.getBlockOwner(path, 0).endFinalAttributes(path)
			c.setVersion(path, version)
		},
		"sync that a write of the block outlasts": func(c *testCluster, path object.Path, version object.Fingerprint) {
			c.syncDuringWrite(path, version, path)
		},
		"same sync, and one of a path with an equal slot": func(c *testCluster, path object.Path, version object.Fingerprint) {
			c.syncDuringWrite(path, version, path, findCollidingPath(path))
		},
		"prefix sync": func(c *testCluster, path object.Path, version object.Fingerprint) {
			c.prefixSyncedAt.Store(int64(clock.Now()))
			c.setVersion(path, version)
		},
		"revalidation": func(c *testCluster, path object.Path, _ object.Fingerprint) { c.expireEntry(path) },
	} {
		c := startCluster(t, 1)
		path, version := c.put("object", 1, 100)
		c.expectAttributes("the first read", path, newAttributes(1))
		for _, attributes := range []object.Attributes{newAttributes(2), "x-amz-storage-class: STANDARD_IA\r\n"} {
			c.replaceAttributes(attributes)
			end(c, path, version)
			c.expectAttributes("after the "+name, path, attributes)
			c.setVersion(path, version)
			c.expectAttributes("after the "+name+" and a listing", path, attributes)
		}
		c.expectRequests(name, 1, 2)
	}
}

func TestSyncsOfOtherPathsKeepFinalAttributes(t *testing.T) {
	c := startCluster(t, 1)
	path, version := c.put("object", 1, 100)
	c.expectAttributes("the first read", path, newAttributes(1))
	c.getBlockOwner(path, 0).endFinalAttributes(findCollidingPath(path))
	c.setVersion(path, version)
	c.expectAttributes("after the sync of a path with an equal slot", path, newAttributes(1))
	c.expectRequests("the reads", 1, 0)
}

func TestFinalAttributesEndWithASyncThatOvertakesTheirResponse(t *testing.T) {
	c := startCluster(t, 1)
	path, version := c.put("object", 1, 100)
	service, held, isDone := c.getBlockOwner(path, 0), c.holdResponse("HeadObject"), make(chan error)
	go func() {
		_, err := service.Observe(t.Context(), nil, path, nil)
		isDone <- err
	}()
	held.Wait(1)
	service.endFinalAttributes(path)
	held.Remove()
	if err := <-isDone; err != nil {
		t.Fatal(err)
	}
	c.replaceAttributes(newAttributes(2))
	c.setVersion(path, version)
	c.expectAttributes("after the sync", path, newAttributes(2))
}

func TestRevalidationForAReadReportsTheStorageClass(t *testing.T) {
	c := startCluster(t, 1)
	path, _ := c.put("object", 1, 100)
	c.expectRead(path, object.Range{}, 1)
	c.replaceAttributes("x-amz-storage-class: STANDARD_IA\r\n")
	result, err := c.getBlockOwner(path, 0).Observe(t.Context(), nil, path, &readOptions{NeedsData: true})
	if err != nil || result.StorageClass.String() != "STANDARD_IA" {
		t.Errorf("the revalidation returned %v, %v, expected STANDARD_IA", result.StorageClass, err)
	}
}

func TestProvisionalAttributesAreRenewedBeforeTheyExpire(t *testing.T) {
	c := startCluster(t, 1)
	c.dateOffset.Store(0)
	path, _ := c.put("object", 1, 100)
	c.expectAttributes("the first read", path, newAttributes(1))
	c.refreshBefore.Store(int64(clock.Now()))
	held := c.holdResponse("HeadObject")
	c.expectAttributes("during the renewal", path, newAttributes(1))
	held.Wait(1)
	held.Remove()
}
