package e2e

import (
	"fmt"
	"regexp"

	"github.com/loxbridge/ringcache/internal/object"
)

// checkMutationsKeepTheirCaller deletes several keys through each interface, so that most are sent on to another worker.
func checkMutationsKeepTheirCaller(f *fixture) {
	for _, cache := range f.caches {
		for index := range 6 {
			key := fmt.Sprint(cache.Name, "-", index)
			f.store.Put(key, "direct")
			cache.Delete(key)
			var logs string
			for _, worker := range f.cluster.Workers {
				logs += worker.ReadLogTail(1 << 20)
			}
			match := regexp.MustCompile(`path=s3://` + regexp.QuoteMeta(string(f.store.Path(key))) + ` .*key_id=(\S*)`).FindStringSubmatch(logs)
			if match == nil || match[1] != f.cluster.AccessKeyID {
				f.T.Errorf("the trash has logged %q for %s, expected the key ID %s", match, key, f.cluster.AccessKeyID)
			}
		}
	}
}

func checkMutationNeedsAConfirmer(f *fixture) {
	etag := f.native.Put("file", "content")
	f.native.ExpectError("a delete without a Confirmer", f.router.Delete(f.ctx, f.store.Path("file"), object.MutationOptions{}), object.ErrNoConfirmer)
	f.expectVersion("file", etag)
}
