package storage

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"time"

	bolt "go.etcd.io/bbolt"

	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/tools/dataset"
)

// maxOpenAttempts bounds how often Get looks up an object again because an overwrite removed its file.
const maxOpenAttempts = 100

// findObject returns the current version at path, which may be "absent". A procedural object has no blobs.
func (s *Storage) findObject(tx *bolt.Tx, path object.Path) (record, error) {
	if err := path.Validate(); err != nil {
		return record{}, err
	}
	if err := checkBucket(tx, path.Bucket()); err != nil {
		return record{}, err
	}
	if data := tx.Bucket(objectTable).Get([]byte(path)); data != nil {
		return decodeRecord(data), nil
	}
	return record{Info: s.findProcedural(path)}, nil
}

// viewObject calls use with the existing object at path.
func (s *Storage) viewObject(path object.Path, use func(*bolt.Tx, record) error) error {
	return s.database.View(func(tx *bolt.Tx) error {
		current, err := s.findObject(tx, path)
		if err != nil {
			return err
		}
		if !current.Exists() {
			return object.ErrNotFound
		}
		return use(tx, current)
	})
}

// Head implements object.Reader.
func (s *Storage) Head(_ context.Context, path object.Path) (info object.Info, err error) {
	err = s.viewObject(path, func(_ *bolt.Tx, current record) error {
		info = current.Info
		return nil
	})
	return info, err
}

// Get implements object.Reader.
func (s *Storage) Get(_ context.Context, path object.Path, options object.GetOptions) (result object.GetResult, err error) {
	for range maxOpenAttempts {
		result = object.GetResult{}
		err = s.viewObject(path, func(tx *bolt.Tx, current record) (err error) {
			result.Info = current.Info
			if err = options.Conditions.Check(current.Fingerprint); err != nil {
				return err
			}
			if result.Offset, result.Length, err = options.Range.Resolve(current.Size); err != nil {
				return err
			}
			if seed, _ := dataset.SeedFromETag(current.ETag); current.blobs == nil {
				result.Body = io.NopCloser(io.NewSectionReader(dataset.Content(seed), result.Offset, result.Length))
				return nil
			}
			result.Body, err = s.openBlobs(tx, current.blobs, result.Offset, result.Length)
			return err
		})
		if !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return result, err
}

// checkWrite evaluates the conditions of a PUT, a copy or a Complete, and returns the version that it would replace.
func (s *Storage) checkWrite(tx *bolt.Tx, path object.Path, conditions object.WriteConditions) (record, error) {
	isExclusiveCreate := conditions == object.WriteConditions{IfNoneMatch: "*"}
	if conditions.IfMatch == "*" || (conditions.IfNoneMatch != "" && !isExclusiveCreate) {
		return record{}, object.ErrNotImplemented.Withf("If-Match is %q and If-None-Match is %q, expected either If-Match with an ETag or If-None-Match: *",
			conditions.IfMatch, conditions.IfNoneMatch)
	}
	return s.checkConditions(tx, path, conditions)
}

func (s *Storage) checkConditions(tx *bolt.Tx, path object.Path, conditions object.WriteConditions) (record, error) {
	current, err := s.findObject(tx, path)
	switch {
	case err != nil:
	case conditions.IfMatch != "" && !current.Exists():
		err = object.ErrNotFound
	case conditions.IfMatch != "" &&
		!object.MatchETag(conditions.IfMatch, current.ETag), conditions.IfNoneMatch != "" && current.Exists():
		err = object.ErrPreconditionFailed
	}
	return current, err
}

// replaceObject stores next, which may be "absent", in place of current. rank orders it against pending uploads.
func (s *Storage) replaceObject(tx *transaction, path object.Path, current, next *record, rank uint64) {
	tx.deleteBlobs(current.blobs)
	if next.Exists() || s.findProcedural(path).Exists() {
		tx.put(objectTable, []byte(path), next.encode())
	} else {
		tx.delete(objectTable, []byte(path))
	}
	tx.notifyUploads(path, !next.Exists(), rank)
}

func (s *Storage) putObject(
	ctx context.Context, path object.Path, body object.Body, options object.PutOptions, etag object.ETag,
) (object.Fingerprint, error) {
	attributes, err := s.completeAttributes(&options)
	if err != nil {
		return object.Fingerprint{}, err
	}
	return s.storeBody(body, func(tx *transaction, next *record) error {
		current, err := s.checkWrite(tx.Tx, path, options.Conditions)
		if err == nil {
			applyEncryption(ctx, attributes, next)
			next.Attributes, next.LastModified, next.ETag = attributes, time.Now().Unix(), cmp.Or(etag, next.ETag)
			s.replaceObject(tx, path, &current, next, highestRank)
		}
		return err
	})
}

// Put implements object.Writer.
func (s *Storage) Put(ctx context.Context, path object.Path, body object.Body, options object.PutOptions) (object.ETag, error) {
	version, err := s.putObject(ctx, path, body, options, object.ETag{})
	return version.ETag, err
}

type copySourceKey struct{}

// WithCopySource returns the context of a copy whose source another shard has already opened.
func WithCopySource(ctx context.Context, opened object.GetResult) context.Context {
	return context.WithValue(ctx, copySourceKey{}, opened)
}

func (s *Storage) openSource(ctx context.Context, source object.CopySource) (object.GetResult, error) {
	if opened, ok := ctx.Value(copySourceKey{}).(object.GetResult); ok {
		return opened, nil
	}
	result, err := s.Get(ctx, source.Path, object.GetOptions{Range: source.Range, Conditions: source.Conditions})
	if errors.Is(err, object.ErrNotModified) {
		err = object.ErrPreconditionFailed
	}
	return result, err
}

// Copy implements object.Writer.
func (s *Storage) Copy(
	ctx context.Context, path object.Path, source object.CopySource, options object.CopyOptions,
) (object.Fingerprint, error) {
	result, err := s.openSource(ctx, source)
	if err != nil {
		return object.Fingerprint{}, err
	}
	defer result.Body.Close()
	if !options.ReplaceAttributes {
		if properties := options.Properties; path == source.Path && properties.StorageClass == "" && properties.Encryption.Algorithm == "" {
			return object.Fingerprint{}, errInvalidRequest.Withf("a copy of key %q onto itself must replace its metadata, storage class or encryption", path.Key())
		}
		options.Attributes = result.Attributes
	}
	if !options.ReplaceTags {
		options.Properties.Tags = result.Attributes.Get(object.HeaderTags)
	}
	var etag object.ETag
	if s.KeepsETagOnCopy.Load() {
		etag = result.ETag
	}
	return s.putObject(ctx, path, object.Body{Reader: result.Body, Size: result.Length}, options.PutOptions, etag)
}

// Delete implements object.Writer.
func (s *Storage) Delete(_ context.Context, path object.Path, options object.MutationOptions) error {
	if options.Conditions.IfNoneMatch != "" {
		return object.ErrNotImplemented.Withf("DELETE does not accept If-None-Match")
	}
	return s.mutate(func(tx *transaction) error {
		current, err := s.checkConditions(tx.Tx, path, options.Conditions)
		if err == nil && current.Exists() {
			s.replaceObject(tx, path, &current, &record{}, highestRank)
		}
		return err
	})
}
