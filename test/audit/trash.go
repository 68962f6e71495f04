package main

import (
	"cmp"
	"context"
	"crypto/md5"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"

	"github.com/loxbridge/ringcache/client"
)

// This file checks restores, and the rows "deleted" and "close" of "What is copied", in docs/operations/trash.md, by docs/development/trash-format.md.

const (
	trashBucket = "ringcache-control"
	trashPrefix = ".ringcache-trash/1/"
	// restoresPerGroup is a multiple of the three interfaces that can restore.
	restoresPerGroup = 9
)

// findDestroyedVersions returns the indexes of the direct writes that a request through the cache has deleted or overwritten,
// and of all writes that an unfinished one has replaced.
func (h *history) findDestroyedVersions() (indexes []int) {
	for index, w := range h.writes {
		if w.outcome != applied || w.etag == "" {
			continue
		}
		later := slices.DeleteFunc(slices.Clone(h.writes[index+1:]), func(next write) bool { return next.outcome == rejected })
		if len(later) == 0 || later[0].isDirect || (!w.isDirect && !later[0].isUnfinished) {
			continue
		}
		isReplacedInStore := func(o observation) bool { return o.isFromStore && o.start > w.end && int(o.version) != index }
		if later[0].outcome == applied || (len(later) == 1 && slices.ContainsFunc(h.observations, isReplacedInStore)) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// checkTrash records a violation for each destroyed version whose content no copy of its key has. It restores some copies.
func (w *workload) checkTrash(ctx context.Context) error {
	idsByContent := map[[2]string]string{} // by key and ETag
	for entry := range w.store.Client.ListObjects(ctx, trashBucket, minio.ListObjectsOptions{Prefix: trashPrefix, Recursive: true}) {
		if entry.Err != nil {
			return fmt.Errorf("list the trash: %w", entry.Err)
		}
		_, name, _ := strings.Cut(path.Dir(entry.Key), "/"+bucket+"/")
		idsByContent[[2]string{name, entry.ETag}] = path.Base(entry.Key)
	}
	for _, g := range w.groups {
		restoreCount := 0
		for _, k := range g.keys {
			for _, index := range k.findDestroyedVersions() {
				destroyed := &k.writes[index]
				w.countRequest("version that needs a copy in the trash", nil)
				// The copy of a multipart upload has the MD5 of its content as its ETag.
				etag := fmt.Sprintf("%x", md5.Sum(generateContent(destroyed.seed, 0, destroyed.size)))
				if id, ok := idsByContent[[2]string{k.name, etag}]; !ok {
					w.addViolation("trash", "%s: version %d (%+v) has no copy; later writes: %+v", k.name, index, *destroyed, k.writes[index+1:min(index+3, len(k.writes))])
				} else if restoreCount++; restoreCount <= restoresPerGroup {
					w.checkRestore(ctx, k, id, etag, restoreCount)
				}
			}
		}
	}
	return nil
}

// checkRestore restores the copy of k with id to a new key, which must then have expectedETag in the store. index selects the interface.
func (w *workload) checkRestore(ctx context.Context, k *key, id, expectedETag string, index int) {
	destination := fmt.Sprint("sources/restored", rand.Uint64())
	name := []string{"native", pythonEndpointName, "cli"}[index%3]
	var err error
	switch name {
	case "native":
		options := client.RestoreOptions{ID: id, Destination: client.NewPath(bucket, destination)}
		_, err = w.native.RestoreFromTrash(ctx, client.NewPath(bucket, k.name), options)
	case pythonEndpointName:
		_, err = w.python.call(ctx, "restore", pythonRequest{EntryID: id}, k.name, destination)
	default:
		_, err = w.cluster.newCLI().runCommand(nil, "trash", "restore", "--id", id, "--to", bucketURL+destination, bucketURL+k.name)
	}
	w.countRequest(name+" restore", err)
	restored, headError := w.store.headObject(ctx, destination)
	if err = cmp.Or(err, headError); err != nil || restored.etag != expectedETag {
		w.addViolation("trash", "%s: the restore of %s through %s gave ETag %q and error %v, expected ETag %s", k.name, id, name, restored.etag, err, expectedETag)
	}
}
