package store

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/loxbridge/ringcache/internal/object"
)

// A store on a file system can accept keys that its listings do not return: it takes one key for another, or omits the keys
// under the name of an object. This file finds those limits, and refuses the requests that they would affect.

// minioDirectorySuffix replaces the final slash of a key in MinIO's file names.
const minioDirectorySuffix = "__XLDIR__"

// keyAlias is a spelling that some stores take for another key.
type keyAlias struct {
	description string
	matches     func(key string) bool
	// getExample returns such a spelling of directory + "a/".
	getExample func(directory string) string
}

var keyAliases = []keyAlias{
	{
		"starts with a slash",
		func(key string) bool { return strings.HasPrefix(key, "/") },
		func(directory string) string { return "/" + directory + "a/" },
	}, {
		"has consecutive slashes",
		func(key string) bool { return strings.Contains(key, "//") },
		func(directory string) string { return directory + "/a/" },
	}, {
		"has a segment that ends in " + minioDirectorySuffix,
		func(key string) bool {
			return strings.HasSuffix(key, minioDirectorySuffix) || strings.Contains(key, minioDirectorySuffix+"/")
		},
		func(directory string) string { return directory + "a" + minioDirectorySuffix },
	},
}

type keyLimits struct {
	aliases               []keyAlias
	hidesKeysUnderObjects bool
	// hasFilesWithoutETag is the result of detectFilesWithoutETag.
	hasFilesWithoutETag bool
}

// enableKeyChecks probes the store for aliases and for files without an ETag.
func (c *Client) enableKeyChecks(ctx context.Context, controlPrefix object.Path, hidesKeysUnderObjects bool) error {
	limits := &keyLimits{hidesKeysUnderObjects: hidesKeysUnderObjects}
	err := runCheck(ctx, c, controlPrefix, func(p *prober) (err error) {
		if limits.aliases, err = p.findAliases(); err == nil {
			limits.hasFilesWithoutETag, err = c.detectFilesWithoutETag(p)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("probe the store under %q: %w", controlPrefix, err)
	}
	c.keyLimits.Store(limits)
	return nil
}

// ignoreRefusal returns err only if it is transient.
func ignoreRefusal(ctx context.Context, err error) error {
	if isTransient(err) || ctx.Err() != nil {
		return err
	}
	return nil
}

func (p *prober) findAliases() (aliases []keyAlias, _ error) {
	if _, err := p.backend.Put(p.ctx, p.addPath("a/"), object.Body{Reader: strings.NewReader("")}, object.PutOptions{}); err != nil {
		return nil, ignoreRefusal(p.ctx, err)
	}
	for _, alias := range keyAliases {
		_, err := p.backend.Head(p.ctx, object.NewPath(p.prefix.Bucket(), alias.getExample(p.prefix.Key())))
		if err == nil {
			aliases = append(aliases, alias)
		} else if ignoreRefusal(p.ctx, err) != nil {
			return nil, err
		}
	}
	return aliases, nil
}

// checkKeyUnderObject accepts a store that refuses the second key.
func (p *prober) checkKeyUnderObject(isHidden *bool) error {
	if _, _, err := p.put("a", object.WriteConditions{}); err != nil {
		return err
	}
	path, _, err := p.put("a/b", object.WriteConditions{})
	if err != nil {
		return ignoreRefusal(p.ctx, err)
	}
	*isHidden = true
	for entry, err := range ListAll(p.ctx, p.backend, object.ListRequest{Prefix: p.prefix, MaxKeys: object.StorePageSize}) {
		if err != nil {
			return err
		}
		*isHidden = *isHidden && entry.Key != path.Key()
	}
	return nil
}

// rejectAlias fails if the store would take path for another key.
func (c *Client) rejectAlias(path object.Path) error {
	if limits := c.keyLimits.Load(); limits != nil {
		for _, alias := range limits.aliases {
			if alias.matches(path.Key()) {
				return object.ErrInvalidArgument.Withf("key %q %s, so the store would take it for another key", path.Key(), alias.description)
			}
		}
	}
	return nil
}

// rejectHidingWrite fails if the creation of path would remove it or other keys from the store's listings. Its error codes
// are those of versitygw, which refuses such keys itself. A name that the credentials cannot read counts as absent.
func (c *Client) rejectHidingWrite(ctx context.Context, path object.Path, conditions object.WriteConditions) error {
	if limits := c.keyLimits.Load(); limits == nil || !limits.hidesKeysUnderObjects || conditions.IfMatch != "" {
		return nil
	}
	newConflict := func(code, description, other string) error {
		return &object.Error{Code: code, Status: http.StatusConflict, Message: fmt.Sprintf(
			"key %q conflicts with %s %q: the store does not list the keys under the name of an object", path.Key(), description, other)}
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(confirmationConcurrency)
	key := path.Key()
	for index := 1; index < len(key)-1; index++ { // The marker "a/" is listed beside the object "a".
		if key[index] == '/' {
			group.Go(func() error {
				isDeleteMarker, err := c.headLatestVersion(groupCtx, object.NewPath(path.Bucket(), key[:index]))
				if isDeleteMarker {
					return newConflict("ObjectParentIsFile", "the versions of the deleted key", key[:index])
				} else if err != nil {
					return ignoreRefusal(groupCtx, err)
				}
				return newConflict("ObjectParentIsFile", "the existing key", key[:index])
			})
		}
	}
	if !strings.HasSuffix(key, "/") && len(key) < object.MaxKeyLength-1 {
		group.Go(func() error {
			page, err := c.listFirstEntries(groupCtx, object.ListRequest{Prefix: path + "/", MaxKeys: minConfirmationKeys})
			for entry := range page.Entries.All() {
				if entry.Key != key+"/" {
					return newConflict("ExistingObjectIsDirectory", "the existing key", entry.Key)
				}
			}
			return ignoreRefusal(groupCtx, err)
		})
	}
	err := group.Wait()
	if err != nil && !isTransient(err) {
		if _, headErr := c.Head(ctx, path); headErr == nil {
			return nil // An overwrite hides nothing more.
		}
	}
	return err
}

// headLatestVersion returns the error of a HEAD, and whether path is absent because of a delete marker.
func (c *Client) headLatestVersion(ctx context.Context, path object.Path) (isDeleteMarker bool, err error) {
	_, err = c.sendRead(ctx, operationHead, path, func(current *attempt) error {
		_, err := c.direct.send(current.ctx, path, newRequest(http.MethodHead, object.WriteConditions{}))
		response := getResponse(err)
		isDeleteMarker = response != nil && response.Header.Get("X-Amz-Delete-Marker") == "true"
		return err
	})
	return isDeleteMarker, err
}
