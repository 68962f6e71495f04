package fuse

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"sync"
)

const (
	// spoolBlockSize is the unit of a checksum. It divides the size of every part of an upload.
	spoolBlockSize = 32 << 10
	// spoolGroupSize is the number of consecutive checksums that are allocated together.
	spoolGroupSize = 64
)

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	errSpoolDamaged = errors.New("the disk under --spool-dir has lost or changed bytes")
	spoolBlockPool  = sync.Pool{New: func() any { return new([spoolBlockSize]byte) }}
)

// blockChecksum covers the first length bytes of a block. The others are zeros.
type blockChecksum struct{ crc, length uint32 }

// spoolFile is a file without a name whose reads return the bytes that were written, or fail. After a failed write-back, the
// kernel may evict the pages and read other bytes from the disk, and only an fsync would report that. An fsync before each upload
// would limit the mount to the disk's speed, so the file has checksums in memory instead.
//
// ReadAt is safe for concurrent use with every method.
type spoolFile struct {
	file *os.File
	// changeMu is held during a change, in which the file and its checksums can differ. It precedes mu.
	changeMu sync.Mutex
	mu       sync.Mutex
	size     int64
	groups   map[int64]*[spoolGroupSize]blockChecksum
}

func newSpoolFile(directory string) (*spoolFile, error) {
	file, err := createSpool(directory)
	if err != nil {
		return nil, err
	}
	return &spoolFile{file: file, groups: map[int64]*[spoolGroupSize]blockChecksum{}}, nil
}

func (s *spoolFile) Close() error { return s.file.Close() }

func (s *spoolFile) getSize() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.size
}

func (s *spoolFile) getChecksum(index int64) (checksum blockChecksum) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if group := s.groups[index/spoolGroupSize]; group != nil {
		checksum = group[index%spoolGroupSize]
	}
	return checksum
}

// setChecksum also extends the file to the end of the bytes that checksum covers.
func (s *spoolFile) setChecksum(index int64, checksum blockChecksum) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.groups[index/spoolGroupSize] == nil {
		s.groups[index/spoolGroupSize] = new([spoolGroupSize]blockChecksum)
	}
	s.groups[index/spoolGroupSize][index%spoolGroupSize] = checksum
	s.size = max(s.size, index*spoolBlockSize+int64(checksum.length))
}

// ReadAt implements io.ReaderAt. It waits for a concurrent change only if that can be the cause of a mismatch.
func (s *spoolFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := s.readRange(buffer, offset)
	if errors.Is(err, errSpoolDamaged) {
		s.changeMu.Lock()
		defer s.changeMu.Unlock()
		return s.readRange(buffer, offset)
	}
	return count, err
}

func (s *spoolFile) readRange(buffer []byte, offset int64) (count int, err error) {
	block := spoolBlockPool.Get().(*[spoolBlockSize]byte)
	defer spoolBlockPool.Put(block)
	for length := int(max(0, min(int64(len(buffer)), s.getSize()-offset))); count < length; {
		position, remaining := offset+int64(count), buffer[count:length]
		index, start := position/spoolBlockSize, position%spoolBlockSize
		readCount := len(remaining) - len(remaining)%spoolBlockSize
		if start == 0 && readCount > 0 {
			err = s.readBlocks(remaining[:readCount], index)
		} else if err = s.readBlocks(block[:], index); err == nil {
			readCount = copy(remaining, block[start:])
		}
		if err != nil {
			return count, err
		}
		count += readCount
	}
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

// readBlocks fills buffer with whole blocks, from that with firstIndex on.
func (s *spoolFile) readBlocks(buffer []byte, firstIndex int64) error {
	count, err := s.file.ReadAt(buffer, firstIndex*spoolBlockSize)
	if err != nil && err != io.EOF {
		return err
	}
	clear(buffer[count:])
	for index := firstIndex; len(buffer) > 0; index, buffer = index+1, buffer[spoolBlockSize:] {
		checksum := s.getChecksum(index)
		if crc32.Checksum(buffer[:checksum.length], castagnoliTable) != checksum.crc {
			return fmt.Errorf("%w: the %d bytes at offset %d do not match their checksum", errSpoolDamaged, checksum.length, index*spoolBlockSize)
		}
		clear(buffer[checksum.length:spoolBlockSize])
	}
	return nil
}

// WriteAt implements io.WriterAt. After an error, the blocks that data overlaps can be unreadable.
func (s *spoolFile) WriteAt(data []byte, offset int64) (int, error) {
	s.changeMu.Lock()
	defer s.changeMu.Unlock()
	for position, remaining := offset, data; len(remaining) > 0; {
		index, start := position/spoolBlockSize, int(position%spoolBlockSize)
		length := min(len(remaining), spoolBlockSize-start)
		checksum, err := s.computeChecksum(index, start, remaining[:length])
		if err != nil {
			return 0, err
		}
		s.setChecksum(index, checksum)
		position, remaining = position+int64(length), remaining[length:]
	}
	return s.file.WriteAt(data, offset)
}

// computeChecksum returns the checksum that a block will have once data is written at start. It verifies the bytes that it keeps.
func (s *spoolFile) computeChecksum(index int64, start int, data []byte) (blockChecksum, error) {
	previous, end := s.getChecksum(index), uint32(start+len(data))
	switch {
	case start == int(previous.length):
		return blockChecksum{crc32.Update(previous.crc, castagnoliTable, data), end}, nil
	case start == 0 && end >= previous.length:
		return blockChecksum{crc32.Checksum(data, castagnoliTable), end}, nil
	}
	return s.recomputeChecksum(index, max(end, previous.length), start, data)
}

// recomputeChecksum returns the checksum of the first length bytes of a block, with data in place of those at start.
func (s *spoolFile) recomputeChecksum(index int64, length uint32, start int, data []byte) (blockChecksum, error) {
	block := spoolBlockPool.Get().(*[spoolBlockSize]byte)
	defer spoolBlockPool.Put(block)
	if err := s.readBlocks(block[:], index); err != nil {
		return blockChecksum{}, err
	}
	copy(block[start:], data)
	return blockChecksum{crc32.Checksum(block[:length], castagnoliTable), length}, nil
}

// Truncate is that of os.File.
func (s *spoolFile) Truncate(size int64) (err error) {
	s.changeMu.Lock()
	defer s.changeMu.Unlock()
	lastIndex, lastLength := size/spoolBlockSize, uint32(size%spoolBlockSize)
	var last blockChecksum
	if lastLength > 0 {
		last = s.getChecksum(lastIndex)
	}
	if last.length > lastLength {
		if last, err = s.recomputeChecksum(lastIndex, lastLength, 0, nil); err != nil {
			return err
		}
	}
	if err := s.file.Truncate(size); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if size < s.size {
		for groupIndex, group := range s.groups {
			if groupIndex == lastIndex/spoolGroupSize {
				clear(group[lastIndex%spoolGroupSize:])
				group[lastIndex%spoolGroupSize] = last
			} else if groupIndex > lastIndex/spoolGroupSize {
				delete(s.groups, groupIndex)
			}
		}
	}
	s.size = size
	return nil
}
