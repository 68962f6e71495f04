package storage

import (
	"bytes"
	"crypto/md5"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strconv"

	bolt "go.etcd.io/bbolt"

	"github.com/loxbridge/ringcache/internal/object"
)

const (
	// maxInlineSize is the largest blob that is kept in the database, where it shares the batch's fsync.
	maxInlineSize = 64 << 10
	// maxBlobSize is S3's limit on one PUT, part or copy.
	maxBlobSize    = 5 << 30
	copyBufferSize = 256 << 10
)

// blob is the immutable body of one PUT or one part.
type blob struct {
	id   uint64
	size int64
}

func (b blob) isInline() bool { return b.size <= maxInlineSize }

func (b blob) key() []byte { return binary.BigEndian.AppendUint64(nil, b.id) }

func (s *Storage) getFilePath(b blob) string {
	return filepath.Join(s.blobDirectory, strconv.FormatUint(b.id, 10))
}

// recoverBlobs removes the files that a crash left without a reference.
func (s *Storage) recoverBlobs(tx *bolt.Tx) error {
	cursor := tx.Bucket(blobTable).Cursor()
	if key, _ := cursor.Last(); key != nil {
		s.lastBlobID.Store(binary.BigEndian.Uint64(key))
	}
	files, err := os.ReadDir(s.blobDirectory)
	for _, file := range files {
		id, parseError := strconv.ParseUint(file.Name(), 10, 64)
		orphan := blob{id: id}
		if key, _ := cursor.Seek(orphan.key()); parseError == nil && !bytes.Equal(key, orphan.key()) {
			err = errors.Join(err, os.Remove(s.getFilePath(orphan)))
		}
	}
	return err
}

// storeBody receives body, and then commits it together with link, which gets a record of the one new blob.
func (s *Storage) storeBody(body object.Body, link func(*transaction, *record) error) (object.Fingerprint, error) {
	if body.Size < 0 || body.Size > maxBlobSize {
		return object.Fingerprint{}, errEntityTooLarge.Withf("size is %d, expected 0 to %d bytes", body.Size, maxBlobSize)
	}
	received := blob{id: s.lastBlobID.Add(1), size: body.Size}
	inlineContent, etag, err := s.receiveBlob(received, body)
	if err != nil {
		s.removeFiles([]blob{received})
		return object.Fingerprint{}, err
	}
	stored := record{blobs: []blob{received}}
	stored.ETag, stored.Size = etag, body.Size
	err = s.mutate(func(tx *transaction) error {
		if err := link(tx, &stored); err != nil {
			tx.deletedBlobs = stored.blobs
			return err
		}
		tx.put(blobTable, received.key(), inlineContent)
		return nil
	})
	if err != nil {
		return object.Fingerprint{}, err
	}
	return stored.Fingerprint, nil
}

func (s *Storage) receiveBlob(b blob, body object.Body) (inlineContent []byte, etag object.ETag, err error) {
	if b.isInline() {
		content := bytes.NewBuffer(make([]byte, 0, b.size))
		etag, err = copyBody(content, body)
		return content.Bytes(), etag, err
	}
	file, err := os.OpenFile(s.getFilePath(b), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, etag, err
	}
	if etag, err = copyBody(file, body); err != nil {
		return nil, etag, errors.Join(err, file.Close())
	}
	return nil, etag, errors.Join(s.syncAndClose(file), s.syncDirectory(s.blobDirectory))
}

// copyBody reads body until io.EOF, so that a trailing checksum error aborts the upload.
func copyBody(destination io.Writer, body object.Body) (object.ETag, error) {
	digest := md5.New()
	buffer := make([]byte, min(body.Size+1, copyBufferSize))
	size, err := io.CopyBuffer(io.MultiWriter(destination, digest), io.LimitReader(body, body.Size+1), buffer)
	if err == nil && size != body.Size {
		err = errIncompleteBody.Withf("body has %d bytes, expected %d", size, body.Size)
	}
	return object.ETag{Digest: [md5.Size]byte(digest.Sum(nil)), Form: 1}, err
}

func (t *transaction) deleteBlobs(blobs []blob) {
	for _, b := range blobs {
		t.delete(blobTable, b.key())
	}
	t.deletedBlobs = append(t.deletedBlobs, blobs...)
}

func (s *Storage) removeFiles(blobs []blob) {
	for _, b := range blobs {
		if !b.isInline() {
			_ = os.Remove(s.getFilePath(b)) // recoverBlobs removes a file that remains.
		}
	}
}

// blobReader reads a range of an object. Its files are open from the start, so an overwrite does not affect it.
type blobReader struct {
	sections []io.Reader
	files    []*os.File
}

func (s *Storage) openBlobs(tx *bolt.Tx, blobs []blob, offset, length int64) (io.ReadCloser, error) {
	reader := &blobReader{}
	for _, b := range blobs {
		start, end := max(offset, 0), min(offset+length, b.size)
		offset -= b.size
		if start >= end {
			continue
		}
		if b.isInline() {
			content := tx.Bucket(blobTable).Get(b.key())
			reader.sections = append(reader.sections, bytes.NewReader(bytes.Clone(content[start:end])))
			continue
		}
		file, err := os.Open(s.getFilePath(b))
		if err != nil {
			return nil, errors.Join(err, reader.Close())
		}
		reader.sections, reader.files = append(reader.sections,
			io.NewSectionReader(file, start, end-start)), append(reader.files, file)
	}
	return reader, nil
}

func (r *blobReader) Read(buffer []byte) (int, error) {
	for ; len(r.sections) > 0; r.sections = r.sections[1:] {
		if count, err := r.sections[0].Read(buffer); !errors.Is(err, io.EOF) {
			return count, err
		} else if count > 0 {
			return count, nil
		}
	}
	return 0, io.EOF
}

func (r *blobReader) Close() (err error) {
	for _, file := range r.files {
		err = errors.Join(err, file.Close())
	}
	return err
}
