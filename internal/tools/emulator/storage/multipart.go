package storage

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	bolt "go.etcd.io/bbolt"

	"github.com/loxbridge/ringcache/internal/object"
)

const (
	minPartSize   = 5 << 20
	maxPartNumber = 10_000
	// highestRank is the rank of a PUT, copy or DELETE, which supersedes every upload in progress.
	highestRank = math.MaxUint64
)

// What has happened to an upload's path since the upload was created.
const (
	pathWritten byte = 1 << iota
	pathDeleted
	// uploadSuperseded means that a write that started later has been applied. As on S3, an unconditional Complete then
	// succeeds, and its object never becomes visible.
	uploadSuperseded
)

type uploadRecord struct {
	object.Upload
	events byte
	// rank orders uploads by creation.
	rank        uint64
	initiatedAt int64 // Unix seconds
	attributes  object.Attributes
}

func encodeUploadKey(upload object.Upload) []byte {
	return []byte(string(upload.Path) + "\x00" + upload.ID)
}

func encodePartKey(upload object.Upload, partNumber int) []byte {
	return binary.BigEndian.AppendUint16([]byte(upload.ID), uint16(partNumber))
}

func (t *transaction) putUpload(upload uploadRecord) {
	data := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{upload.events}, upload.rank),
		uint64(upload.initiatedAt))
	t.put(uploadTable, encodeUploadKey(upload.Upload), append(data, upload.attributes...))
}

func decodeUpload(key string, data []byte) uploadRecord {
	separator := strings.LastIndexByte(key, 0)
	return uploadRecord{
		Upload: object.Upload{Path: object.Path(key[:separator]), ID: key[separator+1:]},
		events: data[0], rank: binary.BigEndian.Uint64(data[1:]), initiatedAt: int64(binary.BigEndian.Uint64(data[9:])),
		attributes: object.Attributes(data[17:]),
	}
}

func findUploads(tx *bolt.Tx, keyPrefix string) (uploads []uploadRecord) {
	for key, data := range scanPrefix(tx, uploadTable, keyPrefix) {
		uploads = append(uploads, decodeUpload(string(key), data))
	}
	return uploads
}

func findUpload(tx *bolt.Tx, upload object.Upload) (uploadRecord, error) {
	if err := checkBucket(tx, upload.Path.Bucket()); err != nil {
		return uploadRecord{}, err
	}
	key := encodeUploadKey(upload)
	data := tx.Bucket(uploadTable).Get(key)
	if data == nil || strings.ContainsRune(upload.ID, 0) {
		return uploadRecord{}, object.ErrNoSuchUpload
	}
	return decodeUpload(string(key), data), nil
}

// findParts returns the stored parts of upload by part number.
func findParts(tx *bolt.Tx, upload object.Upload) map[int]record {
	parts := map[int]record{}
	for key, data := range scanPrefix(tx, partTable, upload.ID) {
		parts[int(binary.BigEndian.Uint16(key[len(upload.ID):]))] = decodeRecord(data)
	}
	return parts
}

// notifyUploads records a mutation of path in the uploads that are in progress there.
func (t *transaction) notifyUploads(path object.Path, isDelete bool, rank uint64) {
	for _, upload := range findUploads(t.Tx, string(path)+"\x00") {
		if upload.Path != path {
			continue
		}
		upload.events |= pathWritten
		if isDelete {
			upload.events |= pathDeleted
		}
		if rank > upload.rank {
			upload.events |= uploadSuperseded
		}
		t.putUpload(upload)
	}
}

// deleteUpload removes upload, its parts, and their blobs except those of the parts numbered in retained.
func (t *transaction) deleteUpload(upload object.Upload, retained map[int]bool) {
	for number, part := range findParts(t.Tx, upload) {
		t.delete(partTable, encodePartKey(upload, number))
		if !retained[number] {
			t.deleteBlobs(part.blobs)
		}
	}
	t.delete(uploadTable, encodeUploadKey(upload))
}

// CreateUpload implements object.Writer.
func (s *Storage) CreateUpload(ctx context.Context, path object.Path, options object.PutOptions) (uploadID string, err error) {
	if options.Attributes, err = s.completeAttributes(&options); err != nil {
		return "", err
	}
	err = s.mutate(func(tx *transaction) error {
		if _, err := s.findObject(tx.Tx, path); err != nil {
			return err
		}
		upload := uploadRecord{initiatedAt: time.Now().Unix(), attributes: options.Attributes}
		upload.rank, tx.err = tx.Bucket(uploadTable).NextSequence()
		uploadID = fmt.Sprintf("%016x%s", upload.rank, rand.Text())
		upload.Upload = object.Upload{Path: path, ID: uploadID}
		tx.putUpload(upload)
		applyEncryption(ctx, upload.attributes, nil)
		return nil
	})
	return uploadID, err
}

func (s *Storage) putPart(ctx context.Context, upload object.Upload, partNumber int, body object.Body) (object.Fingerprint, error) {
	if partNumber < 1 || partNumber > maxPartNumber {
		return object.Fingerprint{}, object.ErrInvalidArgument.Withf("part number is %d, expected 1 to %d",
			partNumber, maxPartNumber)
	}
	return s.storeBody(body, func(tx *transaction, part *record) error {
		pending, err := findUpload(tx.Tx, upload)
		if err != nil {
			return err
		}
		applyEncryption(ctx, pending.attributes, part)
		key := encodePartKey(upload, partNumber)
		tx.deleteBlobs(decodeRecord(tx.Bucket(partTable).Get(key)).blobs)
		part.LastModified = time.Now().Unix()
		tx.put(partTable, key, part.encode())
		return nil
	})
}

// UploadPart implements object.Writer.
func (s *Storage) UploadPart(ctx context.Context, upload object.Upload, partNumber int, body object.Body) (object.ETag, error) {
	version, err := s.putPart(ctx, upload, partNumber, body)
	return version.ETag, err
}

// UploadPartCopy implements object.Writer.
func (s *Storage) UploadPartCopy(
	ctx context.Context, upload object.Upload, partNumber int, source object.CopySource,
) (object.Fingerprint, error) {
	result, err := s.openSource(ctx, source)
	if err != nil {
		return object.Fingerprint{}, err
	}
	defer result.Body.Close()
	if source.Range.IsSet && source.Range.Length > result.Length {
		return object.Fingerprint{}, object.ErrInvalidArgument.Withf("the copy range ends beyond the source's size of %d bytes", result.Size)
	}
	return s.putPart(ctx, upload, partNumber, object.Body{Reader: result.Body, Size: result.Length})
}

// ListObjectParts returns the object at path, with no parts unless it is the result of a multipart upload.
func (s *Storage) ListObjectParts(path object.Path) (info object.Info, parts []object.PartExtent, err error) {
	err = s.viewObject(path, func(_ *bolt.Tx, current record) error {
		info = current.Info
		for index, offset := 0, int64(0); info.ETag.Form > 1 && index < len(current.blobs); index++ {
			parts = append(parts, object.PartExtent{Offset: offset, Length: current.blobs[index].size, PartCount: len(current.blobs)})
			offset += current.blobs[index].size
		}
		return nil
	})
	return info, parts, err
}

// assembleParts returns the object made of the requested parts, and the set of their numbers.
func assembleParts(stored map[int]record, requested []object.Part) (assembled record, numbers map[int]bool, err error) {
	if len(requested) == 0 {
		return record{}, nil, errInvalidRequest.Withf("the part list is empty")
	}
	for index := 1; index < len(requested); index++ {
		if requested[index].Number <= requested[index-1].Number {
			return record{}, nil, errInvalidPartOrder.Withf("part %d follows part %d",
				requested[index].Number, requested[index-1].Number)
		}
	}
	numbers = map[int]bool{}
	for index, request := range requested {
		part := stored[request.Number]
		switch {
		case !part.Exists() || part.ETag != request.ETag:
			return record{}, nil, errInvalidPart.Withf("no part has number %d and ETag %q", request.Number, request.ETag)
		case part.Size < minPartSize && index < len(requested)-1:
			return record{}, nil, errEntityTooSmall.Withf("part %d has %d bytes, the minimum is %d",
				request.Number, part.Size, minPartSize)
		}
		assembled.blobs, assembled.Size, numbers[request.Number] = append(assembled.blobs,
			part.blobs...), assembled.Size+part.Size, true
	}
	assembled.ETag = object.ComputeMultipartETag(requested)
	return assembled, numbers, nil
}

// CompleteUpload implements object.Writer. The object's Last-Modified is the time at which the upload was created.
func (s *Storage) CompleteUpload(
	ctx context.Context, upload object.Upload, parts []object.Part, options object.MutationOptions,
) (etag object.ETag, err error) {
	err = s.mutate(func(tx *transaction) error {
		pending, err := findUpload(tx.Tx, upload)
		if err != nil {
			return err
		}
		next, retained, err := assembleParts(findParts(tx.Tx, upload), parts)
		if err != nil {
			return err
		}
		current, err := s.checkWrite(tx.Tx, upload.Path, options.Conditions)
		if err != nil {
			return err
		}
		if (options.Conditions.IfMatch != "" && pending.events&pathWritten != 0) ||
			(options.Conditions.IfNoneMatch != "" && pending.events&pathDeleted != 0) {
			return object.ErrConflict
		}
		applyEncryption(ctx, pending.attributes, nil)
		etag, next.Attributes, next.LastModified = next.ETag, pending.attributes, pending.initiatedAt
		if pending.events&uploadSuperseded != 0 {
			tx.deleteUpload(upload, nil)
			return nil
		}
		tx.deleteUpload(upload, retained)
		s.replaceObject(tx, upload.Path, &current, &next, pending.rank)
		return nil
	})
	return etag, err
}

// AbortUpload implements object.Writer.
func (s *Storage) AbortUpload(_ context.Context, upload object.Upload) error {
	return s.mutate(func(tx *transaction) error {
		_, err := findUpload(tx.Tx, upload)
		if err == nil {
			tx.deleteUpload(upload, nil)
		}
		return err
	})
}

// ListUploads implements object.Catalog.
func (s *Storage) ListUploads(_ context.Context, prefix object.Path) (uploads []object.PendingUpload, err error) {
	err = s.database.View(func(tx *bolt.Tx) error {
		for _, upload := range findUploads(tx, string(prefix)) {
			uploads = append(uploads, object.PendingUpload{
				Upload: upload.Upload, InitiatedAt: time.Unix(upload.initiatedAt, 0),
			})
		}
		return checkBucket(tx, prefix.Bucket())
	})
	return uploads, err
}

// ListParts implements object.Catalog.
func (s *Storage) ListParts(_ context.Context, upload object.Upload) (parts []object.Part, err error) {
	err = s.database.View(func(tx *bolt.Tx) error {
		if _, err := findUpload(tx, upload); err != nil {
			return err
		}
		for number, part := range findParts(tx, upload) {
			parts = append(parts, object.Part{Number: number, Fingerprint: part.Fingerprint})
		}
		return nil
	})
	slices.SortFunc(parts, func(a, b object.Part) int { return a.Number - b.Number })
	return parts, err
}
