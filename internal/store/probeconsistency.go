package store

import (
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/object"
)

// checkConsistency reads a key before its creation, which fills a cache in front of the store, and then after its
// creation, its overwrite and its deletion. A store that is stale only now and then can pass.
func (p *prober) checkConsistency() error {
	path := p.addPath("object")
	_, date, err := p.checkReads(path, object.ETag{}, "before its creation")
	for _, step := range []string{"after its creation", "after its overwrite"} {
		var written object.Fingerprint
		if err == nil {
			_, written.ETag, err = p.put("object", object.WriteConditions{})
		}
		earlierDate := date
		if err == nil {
			written, date, err = p.checkReads(path, written.ETag, step)
		}
		if err == nil && earlierDate != 0 && !written.IsModifiedWithin(0, earlierDate) {
			err = fmt.Errorf("%w: its clocks disagree: an object's Last-Modified is %d s before the Date of a response that preceded its PUT",
				ErrUnsupportedStore, earlierDate-written.LastModified)
		}
	}
	if err == nil {
		err = p.backend.Delete(p.ctx, path, object.WriteConditions{})
	}
	if err == nil {
		_, _, err = p.checkReads(path, object.ETag{}, "after its deletion")
	}
	return err
}

// checkReads requires HEAD, GET and LIST to show expected, which is zero for an absent key. It returns the listed version
// and the Date of its page.
func (p *prober) checkReads(path object.Path, expected object.ETag, step string) (listed object.Fingerprint, date int64, _ error) {
	var group errgroup.Group
	for name, read := range map[string]func() (object.ETag, error){
		"HEAD": func() (object.ETag, error) {
			info, err := p.backend.Head(p.ctx, path)
			return info.ETag, err
		},
		"GET": func() (object.ETag, error) {
			result, err := p.backend.Get(p.ctx, path, object.GetOptions{})
			if err == nil {
				_ = result.Body.Close() // Only the ETag is needed.
			}
			return result.ETag, err
		},
		"LIST": func() (object.ETag, error) {
			for request := (object.ListRequest{Prefix: p.prefix, MaxKeys: object.StorePageSize}); ; {
				page, err := p.backend.List(p.ctx, request)
				for entry := range page.Entries.All() {
					listed = entry.Fingerprint
				}
				if date, request.Token = page.Date, page.NextToken; err != nil || request.Token == "" {
					return listed.ETag, err
				}
			}
		},
	} {
		group.Go(func() error {
			actual, err := read()
			if err != nil && !errors.Is(err, object.ErrNotFound) {
				return err
			}
			if actual != expected {
				return fmt.Errorf("%w: it is not strongly consistent: a %s of a key %s shows the ETag %q, expected %q",
					ErrUnsupportedStore, name, step, actual, expected)
			}
			return nil
		})
	}
	err := group.Wait()
	return listed, date, err
}
