package main

import (
	"context"
	"crypto/md5"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
)

// This file checks the first row of "What is copied" in docs/operations/trash.md, by docs/development/trash-format.md.

const (
	trashBucket = "ringcache-control"
	trashPrefix = ".ringcache-trash/1/"
)

// findDestroyedVersions returns the indexes of the direct writes that a request through the cache has deleted or overwritten.
func (h *history) findDestroyedVersions() (indexes []int) {
	for index, w := range h.writes {
		if !w.isDirect || w.outcome != applied || w.etag == "" {
			continue
		}
		later := slices.DeleteFunc(slices.Clone(h.writes[index+1:]), func(next write) bool { return next.outcome == rejected })
		if len(later) == 0 || later[0].isDirect {
			continue
		}
		isReplacedInStore := func(o observation) bool { return o.isFromStore && o.start > w.end && int(o.version) != index }
		if later[0].outcome == applied || (len(later) == 1 && slices.ContainsFunc(h.observations, isReplacedInStore)) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// checkTrash records a violation for each destroyed version whose content no copy of its key has.
func (w *workload) checkTrash(ctx context.Context) error {
	etagsByKey := map[string][]string{}
	for entry := range w.store.Client.ListObjects(ctx, trashBucket, minio.ListObjectsOptions{Prefix: trashPrefix, Recursive: true}) {
		if entry.Err != nil {
			return fmt.Errorf("list the trash: %w", entry.Err)
		}
		_, name, _ := strings.Cut(path.Dir(entry.Key), "/"+bucket+"/")
		etagsByKey[name] = append(etagsByKey[name], entry.ETag)
	}
	for _, g := range w.groups {
		for _, k := range g.keys {
			for _, index := range k.findDestroyedVersions() {
				destroyed := &k.writes[index]
				w.countRequest("version that needs a copy in the trash", nil)
				// The copy of a multipart upload has the MD5 of its content as its ETag.
				if etag := fmt.Sprintf("%x", md5.Sum(generateContent(destroyed.seed, 0, destroyed.size))); !slices.Contains(etagsByKey[k.name], etag) {
					w.addViolation("trash", "%s: version %d (%+v) has no copy; later writes: %+v", k.name, index, *destroyed, k.writes[index+1:min(index+3, len(k.writes))])
				}
			}
		}
	}
	return nil
}
