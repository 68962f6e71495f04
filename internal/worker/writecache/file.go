package writecache

import (
	"fmt"
	"hash/crc32"
	"io"
	"os"
)

// checksumChunkSize is the number of bytes under one checksum.
const checksumChunkSize = 64 << 10

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// SpoolFile is a file without a name, so that a crash leaves nothing behind. Its checksums are in memory. Without them, bytes
// that the disk has lost or damaged would enter the block cache, and get valid checksums there. No read may overlap a write.
type SpoolFile struct {
	// Raw does not verify its reads.
	Raw       *os.File
	size      int64
	checksums []uint32
}

// CreateSpoolFile also creates directory, which is always empty, so a cleaner of temporary files can have removed it.
func CreateSpoolFile(directory string) (*SpoolFile, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(directory, "upload-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		_ = file.Close()
		return nil, err
	}
	return &SpoolFile{Raw: file}, nil
}

// Release frees the file.
func (f *SpoolFile) Release() { _ = f.Raw.Close() }

// Write appends data.
func (f *SpoolFile) Write(data []byte) (int, error) {
	count, err := f.Raw.Write(data)
	for data = data[:count]; len(data) > 0; {
		usedLength := int(f.size % checksumChunkSize)
		if usedLength == 0 {
			f.checksums = append(f.checksums, 0)
		}
		length, last := min(len(data), checksumChunkSize-usedLength), &f.checksums[len(f.checksums)-1]
		*last = crc32.Update(*last, castagnoli, data[:length])
		data, f.size = data[length:], f.size+int64(length)
	}
	return count, err
}

// ReadAt returns only bytes whose checksums match.
func (f *SpoolFile) ReadAt(destination []byte, offset int64) (count int, err error) {
	for count < len(destination) {
		position, remaining := offset+int64(count), destination[count:]
		if position >= f.size {
			return count, io.EOF
		}
		skippedLength := position % checksumChunkSize
		chunks := remaining[:min(int64(len(remaining)/checksumChunkSize*checksumChunkSize), f.size-position)]
		isPartialChunk := skippedLength != 0 || len(chunks) == 0
		if isPartialChunk {
			chunks = make([]byte, min(checksumChunkSize, f.size-position+skippedLength))
		}
		if err := f.readChunks(chunks, position-skippedLength); err != nil {
			return count, err
		}
		if isPartialChunk {
			count += copy(remaining, chunks[skippedLength:])
		} else {
			count += len(chunks)
		}
	}
	return count, nil
}

// readChunks fills destination with whole chunks, of which the first starts at offset.
func (f *SpoolFile) readChunks(destination []byte, offset int64) error {
	if count, err := f.Raw.ReadAt(destination, offset); count < len(destination) {
		return fmt.Errorf("read %d bytes at offset %d: %w", len(destination), offset, err)
	}
	for ; len(destination) > 0; offset += checksumChunkSize {
		length := min(len(destination), checksumChunkSize)
		if crc32.Checksum(destination[:length], castagnoli) != f.checksums[offset/checksumChunkSize] {
			return fmt.Errorf("the %d bytes at offset %d do not match their checksum", length, offset)
		}
		destination = destination[length:]
	}
	return nil
}
