package store

import (
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/object"
)

// checkConsistency reads a key after each kind of change. Each read also fills any cache in front of the store for the
// next step. A store that is stale only now and then can pass.
func (p *prober) checkConsistency() (err error) {
	const deletion = "deletion"
	var earlierDate int64
	for _, step := range []string{"creation", "overwrite", deletion, "second creation"} {
		var etag object.ETag
		if step == deletion {
			err = p.backend.Delete(p.ctx, p.prefix+"object", object.MutationOptions{})
		} else {
			_, etag, err = p.put("object", object.WriteConditions{})
		}
		if err != nil {
			return err
		}
		listed, date, err := p.checkReads(p.prefix+"object", etag, step)
		if err != nil {
			return err
		}
		if listed.Exists() && !listed.IsModifiedWithin(0, earlierDate) {
			return fmt.Errorf("%w: its clocks disagree: an object's Last-Modified is %d s before the Date of a response that preceded its PUT",
				ErrUnsupportedStore, earlierDate-listed.LastModified)
		}
		earlierDate = date
	}
	return nil
}

// checkReads requires HEAD, GET and LIST to return expected, which is zero for an absent key. It returns the listed version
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
				return fmt.Errorf("%w: it is not strongly consistent: a %s of a key after its %s returns the ETag %q, expected %q",
					ErrUnsupportedStore, name, step, actual, expected)
			}
			return nil
		})
	}
	err := group.Wait()
	return listed, date, err
}
