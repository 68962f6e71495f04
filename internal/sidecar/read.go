package sidecar

import (
	"context"
	"errors"
	"io"

	"github.com/loxbridge/ringcache/client"
	"github.com/loxbridge/ringcache/internal/object"
	"github.com/loxbridge/ringcache/internal/readhistory"
)

// A batch buffers at most these many bytes. The caller streams the reads that do not fit, with read_version.
const (
	maxBatchBytes        = 256 << 20
	maxBatchBytesPerRead = 8 << 20
)

// prefetchedFileCount is how many of those are prefetched at once, while the caller can still be using its previous batch.
const prefetchedFileCount = 4

// statPaths takes paths. It returns the error of each, and then the version of each.
func (s *session) statPaths(a *arguments) (message, error) {
	results, err := s.cache.StatEach(s.ctx, a.takePaths())
	fields := make(message, 2*len(results))
	for index, result := range results {
		fields[index], fields[len(results)+index] = formatError(result.Err), formatVersion(result.Version)
	}
	return fields, err
}

// openVersion takes a path, and a version unless the caller will read the current one. It returns that version.
func (s *session) openVersion(a *arguments) (_ message, err error) {
	path := a.takePath()
	var version client.Version
	var lookupStartedAt readhistory.Time
	if len(a.fields) > 0 {
		version = a.takeVersion()
		err = a.err
	} else {
		lookupStartedAt = readhistory.Now()
		version, err = s.cache.Stat(s.ctx, path)
	}
	if err == nil {
		s.server.history.RecordRead(path, version.ETag, lookupStartedAt)
	}
	return message{formatVersion(version)}, err
}

// prefetchFiles takes paths.
func (s *session) prefetchFiles(a *arguments) (message, error) {
	if paths := a.takePaths(); a.err == nil {
		s.cache.Prefetch(paths...)
	}
	return nil, a.err
}

// readRanges takes pairs of a path and a range. It returns the error of each, then the bytes of each, and then the
// version of each, which a read with client.ErrBatchFull has too.
func (s *session) readRanges(a *arguments) (message, error) {
	reads := make([]client.PathRange, len(a.fields)/2)
	for index := range reads {
		reads[index] = client.PathRange{Path: a.takePath(), Range: a.takeRange()}
	}
	if a.err != nil {
		return nil, a.err
	}
	lookupStartedAt := readhistory.Now()
	results, err := s.cache.ReadBatch(s.ctx, reads, min(maxBatchBytes, maxBatchBytesPerRead*int64(len(reads))))
	fields := make(message, 3*len(results))
	var streamed []client.Path
	for index, result := range results {
		if errors.Is(result.Err, client.ErrBatchFull) && !reads[index].Range.IsSet && len(streamed) < prefetchedFileCount {
			streamed = append(streamed, reads[index].Path)
		}
		fields[index], fields[len(results)+index] = formatError(result.Err), result.Data
		fields[2*len(results)+index] = formatVersion(result.Version)
		if result.Err == nil {
			s.server.history.RecordRead(reads[index].Path, result.Version.ETag, lookupStartedAt)
		}
	}
	s.cache.Prefetch(streamed...)
	return fields, err
}

// streamVersion takes a path, a version, and an offset and a length within it. It sends one chunk per message.
// A read that starts where an earlier one ended is sequential, and reads ahead. Any other fetches only its own bytes.
func (s *session) streamVersion(a *arguments) (message, error) {
	start, length := position{a.takePath(), a.takeVersion(), a.takeInteger()}, a.takeInteger()
	if a.err != nil {
		return nil, a.err
	}
	end := position{start.path, start.version, start.offset + length}
	var err error
	open, isSequential := s.server.cursors.take(start)
	if isSequential {
		stopCancelling := context.AfterFunc(s.ctx, open.cancel)
		err = s.sendNextBytes(open.file, start.offset, length)
		if !stopCancelling() {
			err = s.ctx.Err()
		}
	} else {
		open = openCursor(s.cache, start)
		_, err = open.file.WriteRangeTo(s.ctx, chunkWriter{s}, start.offset, length)
	}
	if err != nil || end.offset >= end.version.Size {
		open.close()
		return nil, err
	}
	open.position = end
	s.server.cursors.add(open)
	return nil, nil
}

func (s *session) sendNextBytes(file *client.File, offset, length int64) error {
	_, err := file.Seek(offset, io.SeekStart)
	for err == nil && length > 0 {
		var chunk []byte
		chunk, err = file.ReadSlice(int(length))
		if err == nil {
			length -= int64(len(chunk))
			err = s.sendFields(message{chunk})
		}
	}
	return err
}

// chunkWriter sends each write as one message.
type chunkWriter struct{ session *session }

func (w chunkWriter) Write(chunk []byte) (int, error) {
	return len(chunk), w.session.sendFields(message{chunk})
}

// streamEntries takes a prefix, a delimiter and the most entries to list, or 0 for all. It sends messages with pairs of
// a key and a version, which is empty for a common prefix.
func (s *session) streamEntries(a *arguments) (message, error) {
	prefix, delimiter, limit := a.takePath(), a.takeString(), int(a.takeInteger())
	if a.err != nil {
		return nil, a.err
	}
	var page message
	entryCount := 0
	for entry, err := range s.cache.List(s.ctx, prefix, client.ListOptions{Delimiter: delimiter, PageSize: limit}) {
		if err == nil && len(page) == 2*object.StorePageSize {
			page, err = page[:0], s.sendFields(page)
		}
		if err != nil {
			return nil, err
		}
		page = append(page, []byte(entry.Key), formatVersion(entry.Fingerprint))
		entryCount++
		if entryCount == limit {
			break
		}
	}
	if len(page) == 0 {
		return nil, nil
	}
	return nil, s.sendFields(page)
}

func (s *session) listBuckets(*arguments) (names message, err error) {
	buckets, err := s.cache.ListBuckets(s.ctx)
	for _, bucket := range buckets {
		names = append(names, []byte(bucket.Name))
	}
	return names, err
}
