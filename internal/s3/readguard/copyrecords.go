package readguard

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/loxbridge/ringcache/internal/clock"
	"github.com/loxbridge/ringcache/internal/object"
)

const (
	copyRecordFormatVersion = 1
	// firstSweepDelay lets a worker that is restarted often still sweep.
	firstSweepDelay, sweepInterval = 5 * time.Minute, time.Hour
)

// RecordStore is the backing store, with its control prefix.
type RecordStore interface {
	Put(ctx context.Context, path object.Path, body object.Body, options object.PutOptions) (object.ETag, error)
	Get(ctx context.Context, path object.Path, options object.GetOptions) (object.GetResult, error)
	Delete(ctx context.Context, path object.Path, options object.MutationOptions) error
	List(ctx context.Context, request object.ListRequest) (object.ListPage, error)
	ListParts(ctx context.Context, upload object.Upload) ([]object.Part, error)
}

// copyRecord says that a part of an upload is a range at the start of a source, and was copied without a condition on its ETag.
// Paths are bytes, because JSON strings must be UTF-8.
type copyRecord struct {
	FormatVersion int    `json:"format_version"`
	UploadPath    []byte `json:"upload_path"`
	UploadID      string `json:"upload_id"`
	SourcePath    []byte `json:"source_path"`
	// SourceETag and SourceSize are those of the store's version just before the part was copied.
	SourceETag []byte `json:"source_etag"`
	SourceSize int64  `json:"source_size"`
}

// CopyRecords keeps each copyRecord under the control prefix, so that no restart or change of endpoint loses it.
type CopyRecords struct {
	Store   RecordStore
	Control object.Path
}

func (c CopyRecords) getPath(upload object.Upload, partNumber int) object.Path {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %d", upload.Path, upload.ID, partNumber))
	return c.Control + object.Path(fmt.Sprintf("%s%x", object.CopyRecordPrefix, digest))
}

// write keeps an earlier record of the part, because the other parts can be of that version.
func (c CopyRecords) write(ctx context.Context, path object.Path, record copyRecord) error {
	record.FormatVersion = copyRecordFormatVersion
	data, err := json.Marshal(record)
	if err != nil {
		return err
	}
	digest := md5.Sum(data)
	_, err = c.Store.Put(ctx, path, object.Body{Reader: bytes.NewReader(data), Size: int64(len(data)), MD5: digest[:]},
		object.PutOptions{Conditions: object.WriteConditions{IfNoneMatch: "*"}})
	if errors.Is(err, object.ErrPreconditionFailed) {
		return nil
	}
	return err
}

// read returns nil if path has no record.
func (c CopyRecords) read(ctx context.Context, path object.Path) (*copyRecord, error) {
	result, err := c.Store.Get(ctx, path, object.GetOptions{})
	if errors.Is(err, object.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer result.Body.Close()
	var record copyRecord
	if err = json.NewDecoder(result.Body).Decode(&record); err == nil && record.FormatVersion != copyRecordFormatVersion {
		err = fmt.Errorf("format_version is %d, expected %d", record.FormatVersion, copyRecordFormatVersion)
	}
	return &record, err
}

// SweepPeriodically deletes the records of ended uploads until ctx ends, whenever isOwner says that this worker owns their prefix.
func (c CopyRecords) SweepPeriodically(ctx context.Context, isOwner func(object.Path) bool, logger *slog.Logger) {
	for delay := firstSweepDelay; clock.Sleep(ctx, delay) == nil; delay = sweepInterval {
		if !isOwner(c.Control + object.CopyRecordPrefix) {
			continue
		}
		if err := c.sweep(ctx); err != nil && ctx.Err() == nil {
			logger.Warn("cannot delete the records of ended multipart copies", "error", err)
		}
	}
}

// sweep continues after a record that it cannot judge, and returns the first error.
func (c CopyRecords) sweep(ctx context.Context) (firstErr error) {
	for request := (object.ListRequest{Prefix: c.Control + object.CopyRecordPrefix, MaxKeys: object.StorePageSize}); ; {
		page, err := c.Store.List(ctx, request)
		if err != nil {
			return err
		}
		for entry := range page.Entries.All() {
			firstErr = cmp.Or(firstErr, c.deleteIfEnded(ctx, object.NewPath(c.Control.Bucket(), entry.Key)))
		}
		if request.Token = page.NextToken; request.Token == "" {
			return firstErr
		}
	}
}

func (c CopyRecords) deleteIfEnded(ctx context.Context, path object.Path) error {
	record, err := c.read(ctx, path)
	if err != nil || record == nil {
		return err
	}
	_, err = c.Store.ListParts(ctx, object.Upload{Path: object.Path(record.UploadPath), ID: record.UploadID})
	if errors.Is(err, object.ErrNoSuchUpload) || errors.Is(err, object.ErrNoSuchBucket) {
		return c.Store.Delete(ctx, path, object.MutationOptions{})
	}
	return err
}
