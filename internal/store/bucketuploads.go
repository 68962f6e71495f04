package store

import (
	"context"
	"unicode/utf8"

	"github.com/loxbridge/ringcache/internal/object"
)

// ListConfirmedUploads is ListUploads without the uploads of other buckets, which MinIO includes if the prefix has no key.
// It returns only the rows of listings that have one.
func (c *Client) ListConfirmedUploads(ctx context.Context, prefix object.Path) (confirmed []object.PendingUpload, err error) {
	candidates, err := c.ListUploads(ctx, prefix)
	if err != nil || prefix.Key() != "" {
		return candidates, err
	}
	isListed, isSettled := map[object.Path]bool{}, map[object.Path]bool{}
	addUploads := func(longerPrefix object.Path) error {
		if isListed[longerPrefix] {
			return nil
		}
		uploads, err := c.ListUploads(ctx, longerPrefix)
		if isListed[longerPrefix] = true; err != nil {
			return err
		}
		for _, upload := range uploads {
			if !isSettled[upload.Path] {
				confirmed = append(confirmed, upload)
			}
		}
		for _, upload := range uploads {
			isSettled[upload.Path] = true
		}
		return nil
	}
	for _, candidate := range candidates {
		// One listing confirms all keys with this first character, unless the store refuses that prefix or, like MinIO, lists only whole keys.
		key := candidate.Path.Key()
		if _, size := utf8.DecodeRuneInString(key); size < len(key) {
			_ = addUploads(prefix + object.Path(key[:size]))
		}
		if key != "" && !isSettled[candidate.Path] {
			if err := addUploads(candidate.Path); err != nil {
				return nil, err
			}
		}
	}
	return confirmed, nil
}
