package client

import (
	"context"
	"io"
	"io/fs"
	"path"
	"sync"
	"sync/atomic"

	"github.com/loxbridge/ringcache/internal/native/router"
	"github.com/loxbridge/ringcache/internal/object"
)

// File reads one version of an object. After an overwrite, a read returns bytes of that version or ErrVersionChanged.
// It is safe for concurrent use. Read and WriteTo buffer blocks ahead. ReadAt buffers nothing, but makes
// the workers fetch ahead of consecutive reads.
type File struct {
	router   *router.Router
	ctx      context.Context
	path     Path
	version  Version
	isClosed atomic.Bool

	mutex  sync.Mutex
	offset int64
	stream *router.Stream // at offset, or nil
}

// Open returns the current version of path. ctx applies to every read of the file.
func (c *Client) Open(ctx context.Context, path Path) (*File, error) {
	version, err := c.Stat(ctx, path)
	if err != nil {
		return nil, err
	}
	return c.OpenVersion(ctx, path, version), nil
}

// OpenVersion is Open for a version that the caller has from a stat or a listing. It sends no request.
func (c *Client) OpenVersion(ctx context.Context, path Path, version Version) *File {
	return &File{router: c.router, ctx: ctx, path: path, version: version}
}

// Version returns the version that f reads.
func (f *File) Version() Version { return f.version }

// Stat implements fs.File. It describes the version that f reads.
func (f *File) Stat() (fs.FileInfo, error) {
	return &fileInfo{path.Base(f.path.Key()), f.version}, nil
}

// ReadAt implements io.ReaderAt.
func (f *File) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.ReadAtContext(f.ctx, buffer, offset)
}

// ReadAtContext is ReadAt with its own context.
func (f *File) ReadAtContext(ctx context.Context, buffer []byte, offset int64) (int, error) {
	if f.isClosed.Load() {
		return 0, fs.ErrClosed
	}
	return f.router.ReadAt(ctx, f.path, f.version, buffer, offset)
}

// Read implements io.Reader. After an error, the next call tries again at the same offset.
func (f *File) Read(buffer []byte) (int, error) {
	count, err := f.consumeStream(false, func(stream *router.Stream) (int64, error) {
		count, err := stream.Read(buffer)
		return int64(count), err
	})
	return int(count), err
}

// ReadSlice is Read without a copy. It returns at most maxLength bytes of the read-ahead buffer, which are read-only and
// valid until the next call of Read, ReadSlice, WriteTo, Seek or Close.
func (f *File) ReadSlice(maxLength int) (data []byte, err error) {
	_, err = f.consumeStream(true, func(stream *router.Stream) (int64, error) {
		data, err = stream.ReadSlice(max(maxLength, 0))
		return int64(len(data)), err
	})
	return data, err
}

// WriteTo implements io.WriterTo. A failure aborts a writer that is a *Writer, as in Writer.ReadFrom.
func (f *File) WriteTo(writer io.Writer) (_ int64, err error) {
	defer func() { abortOnError(writer, err) }()
	return f.consumeStream(false, func(stream *router.Stream) (int64, error) { return stream.WriteTo(writer) })
}

func abortOnError(writer io.Writer, err error) {
	if objectWriter, ok := writer.(*Writer); ok && err != nil && objectWriter.err == nil {
		objectWriter.fail(err)
	}
}

// WriteRangeTo writes the length bytes at offset, or fewer at the end of the file, to writer. Unlike ReadAt, it needs no
// buffer of that length. It does not change the file's offset. A failure aborts a writer that is a *Writer.
func (f *File) WriteRangeTo(ctx context.Context, writer io.Writer, offset, length int64) (_ int64, err error) {
	defer func() { abortOnError(writer, err) }()
	if f.isClosed.Load() {
		return 0, fs.ErrClosed
	}
	if offset < 0 || length < 0 {
		return 0, object.ErrInvalidArgument.Withf("offset is %d and length is %d, expected neither to be negative",
			offset, length)
	}
	stream := f.router.NewRangeStream(ctx, f.path, f.version, offset, length)
	defer stream.Close()
	return stream.WriteTo(writer)
}

func (f *File) consumeStream(keepsBuffer bool, consume func(*router.Stream) (int64, error)) (int64, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClosed.Load() {
		return 0, fs.ErrClosed
	}
	if f.stream == nil {
		f.stream = f.router.NewStream(f.ctx, f.path, f.version, f.offset)
	}
	count, err := consume(f.stream)
	f.offset += count
	if err != nil || (f.offset >= f.version.Size && !keepsBuffer) {
		f.closeStream()
	}
	return count, err
}

func (f *File) closeStream() {
	if f.stream != nil {
		f.stream.Close()
		f.stream = nil
	}
}

// Seek implements io.Seeker.
func (f *File) Seek(offset int64, whence int) (int64, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case f.isClosed.Load():
		return 0, fs.ErrClosed
	case whence == io.SeekCurrent:
		offset += f.offset
	case whence == io.SeekEnd:
		offset += f.version.Size
	case whence != io.SeekStart:
		return 0, object.ErrInvalidArgument.Withf("whence is %d, expected 0, 1 or 2", whence)
	}
	if offset < 0 {
		return 0, object.ErrInvalidArgument.Withf("offset %d is negative", offset)
	}
	if offset != f.offset {
		f.closeStream()
		f.offset = offset
	}
	return offset, nil
}

// Close releases the read-ahead buffers. It waits for a Read or WriteTo in progress.
func (f *File) Close() error {
	if f.isClosed.Swap(true) {
		return fs.ErrClosed
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.closeStream()
	return nil
}
