package blockcache

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
)

// A disk segment is two files: NUMBER.data has the records, with any gaps between them, and NUMBER.index has indexMagic,
// then one row for each record, so that a restart reads no data. Both are only appended to, except by an erasure. Nothing
// is synced: a record is verified whenever it is read, and whatever a crash loses is fetched again. A row is:
//
//	 0  uint32  CRC32C of the rest of the row
//	 4  uint32  offset of the record
//	 8  uint32  size of the record, or 0 if this row removes it
//	12  uint32  data length
//	16  int32   block index
//	20  uint16  path length
//	22          path
const (
	// indexMagic ends in the format version. Format 1 differs only in formatOneFlags. Segments of any other version are deleted.
	indexMagic, formatOneIndexMagic = "ringcache blocks v2\n", "ringcache blocks v1\n"
	fixedRowSize                    = 22

	dataSuffix, indexSuffix = ".data", ".index"
	// rewriteSuffix is that of an index file before it replaces the present one.
	rewriteSuffix = ".rewrite"

	// A larger record bypasses the page cache, which costs more to fill than it saves (journal/disk-tier-direct-io.md).
	maxBufferedRecordSize = 272 << 10
)

// diskMedium keeps segments in the files of one directory.
type diskMedium struct {
	directory  string
	lastNumber atomic.Uint64
	// openIndexes has the *os.File with the index of each *segment that takes appends. An entry is removed under its indexMutex.
	openIndexes sync.Map
}

// getDiskSegmentCapacity trades the granularity of eviction against the number of open files.
func getDiskSegmentCapacity(limit int64) int {
	return int(min(max(min(limit/128, 64<<20), limit/16384, maxRecordSize), 1<<30))
}

func (d *diskMedium) getSegmentName(number uint64) string {
	return filepath.Join(d.directory, fmt.Sprintf("%016x", number))
}

func (d *diskMedium) createSegment(s *segment, _ int) (err error) {
	s.name = d.getSegmentName(d.lastNumber.Add(1))
	if err = os.MkdirAll(d.directory, 0o700); err != nil {
		return err
	}
	if err = openDataFile(s, os.O_RDWR|os.O_CREATE|os.O_EXCL); err != nil {
		return err
	}
	index, err := os.OpenFile(s.name+indexSuffix, os.O_WRONLY|os.O_APPEND|os.O_CREATE|os.O_TRUNC, 0o600)
	if err == nil {
		d.openIndexes.Store(s, index)
		_, err = index.WriteString(indexMagic)
	}
	if err != nil {
		d.destroySegment(s)
	}
	return err
}

func openDataFile(s *segment, flags int) error {
	file, err := os.OpenFile(s.name+dataSuffix, flags, 0o600)
	if err == nil {
		setCachePolicy(file, s.isDirect)
		s.file = file
	}
	return err
}

func (d *diskMedium) closeSegment(s *segment) {
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	if index, ok := d.openIndexes.LoadAndDelete(s); ok {
		index.(*os.File).Close()
	}
}

func (d *diskMedium) destroySegment(s *segment) {
	d.closeSegment(s)
	s.file.Close()
	removeSegmentFiles(s.name)
}

// removeSegmentFiles ignores errors: the next start or Evict deletes what is left.
func removeSegmentFiles(name string) {
	os.Remove(name + indexSuffix)
	os.Remove(name + rewriteSuffix)
	os.Remove(name + dataSuffix)
}

// getRecordOverhead covers the record's row, and the row that may remove it.
func (d *diskMedium) getRecordOverhead(header record) int64 { return getRowOverhead(header.key()) }

func getRowOverhead(key Key) int64 { return 2 * int64(fixedRowSize+len(key.Path)) }

func (d *diskMedium) writeRecord(s *segment, offset int, stored content) error {
	size := stored.getSize()
	var padded []byte
	if storedSize := s.tier.getStoredSize(size); stored.buffer != nil {
		padded = stored.buffer.memory[:storedSize]
	} else {
		buffer := getBuffer(storedSize)
		defer buffer.Release()
		padded = buffer.bytes[:storedSize]
		copy(padded[copy(padded, stored.header):], stored.data)
		clear(padded[size:])
	}
	if _, err := s.file.WriteAt(padded, int64(offset)); err != nil {
		return err
	}
	return d.appendRows(s, encodeRow(nil, stored.header.key(), entry{offset: uint32(offset), size: uint32(size)}, len(stored.data)))
}

func (d *diskMedium) removeRecord(s *segment, key Key, e entry) {
	_ = d.appendRows(s, encodeRow(nil, key, entry{offset: e.offset}, 0)) // s can have been deleted meanwhile.
}

func encodeRow(rows []byte, key Key, e entry, dataLength int) []byte {
	start := len(rows)
	for _, field := range [...]uint32{0, e.offset, e.size, uint32(dataLength), uint32(key.Index)} {
		rows = binary.LittleEndian.AppendUint32(rows, field)
	}
	rows = append(binary.LittleEndian.AppendUint16(rows, uint16(len(key.Path))), key.Path...)
	binary.LittleEndian.PutUint32(rows[start:], computeChecksum(rows[start+4:]))
	return rows
}

// appendRows fails if the file was deleted. A closed segment keeps no descriptor for it.
func (d *diskMedium) appendRows(s *segment, rows []byte) error {
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	if open, ok := d.openIndexes.Load(s); ok {
		index := open.(*os.File)
		if status, err := index.Stat(); err == nil && status.Sys().(*syscall.Stat_t).Nlink > 0 {
			_, err = index.Write(rows)
			return err
		}
	}
	file, err := os.OpenFile(s.name+indexSuffix, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(rows)
	return errors.Join(err, file.Close())
}

// decodeRows accepts any bytes. It visits the rows up to the first damaged one, and returns the length of the intact
// part, which is 0 for another format version. Keys alias index.
func decodeRows(index []byte, visit func(key Key, e entry, dataLength int)) (intactLength int) {
	rows, ok := bytes.CutPrefix(index, []byte(indexMagic))
	if !ok {
		rows, ok = bytes.CutPrefix(index, []byte(formatOneIndexMagic))
	}
	if !ok {
		return 0
	}
	for len(rows) >= fixedRowSize {
		getField := func(offset int) uint32 { return binary.LittleEndian.Uint32(rows[offset:]) }
		end := fixedRowSize + int(binary.LittleEndian.Uint16(rows[20:]))
		if end > len(rows) || getField(0) != computeChecksum(rows[4:end]) || getField(8) > maxRecordSize {
			break
		}
		visit(Key{aliasPath(rows[fixedRowSize:end]), int64(int32(getField(16)))},
			entry{offset: getField(4), size: getField(8)}, int(getField(12)))
		rows = rows[end:]
	}
	return len(index) - len(rows)
}

// readRowsLocked returns the rows of s that add a record. The caller holds s.indexMutex.
func readRowsLocked(s *segment) (records []listedRecord, _ error) {
	index, err := os.ReadFile(s.name + indexSuffix)
	if err != nil {
		return nil, err
	}
	intactLength := decodeRows(index, func(key Key, e entry, dataLength int) {
		if e.slot = s.slot; e.size != 0 {
			records = append(records, listedRecord{key, e, dataLength})
		}
	})
	if intactLength == 0 || intactLength < len(index) {
		err = fmt.Errorf("the row at offset %d of %s is damaged", intactLength, s.name+indexSuffix)
	}
	return records, err
}

func (d *diskMedium) listRecords(s *segment) (iter.Seq[listedRecord], error) {
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	records, err := readRowsLocked(s)
	return slices.Values(records), err
}

func (d *diskMedium) readRecord(s *segment, e entry) record {
	whole, err := readSpan(s, allocateAligned(getSpanSize(int(e.size))), int(e.offset), int(e.size))
	if err != nil || !record(whole).verifyHeader(int(e.size)) {
		return nil
	}
	return whole
}

// loadSegments adds the segments in the directory to t, oldest first, and deletes those that it cannot use.
func (d *diskMedium) loadSegments(t *tier, shouldPin func(t *tier, key Key, size int) bool) error {
	step := t.maintenance.startOperation()
	defer func() { t.maintenance.endOperation(step) }()
	if err := os.MkdirAll(d.directory, 0o700); err != nil {
		return err
	}
	files, err := os.ReadDir(d.directory)
	if err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, file := range files {
		t.maintenance.endOperation(step)
		step = t.maintenance.startOperation()
		if strings.HasSuffix(file.Name(), rewriteSuffix) {
			os.Remove(filepath.Join(d.directory, file.Name()))
		}
		number, ok := parseSegmentNumber(file.Name())
		if !ok || number <= d.lastNumber.Load() {
			continue
		}
		d.lastNumber.Store(number)
		if name := d.getSegmentName(number); d.loadSegmentLocked(t, name, shouldPin) != nil {
			removeSegmentFiles(name)
		}
		t.evictUntilFitsLocked(0, true)
	}
	return nil
}

func getMeanRecordSize(index []byte) int {
	totalSize, recordCount := 0, 0
	decodeRows(index, func(_ Key, e entry, _ int) {
		totalSize, recordCount = totalSize+int(e.size), recordCount+min(int(e.size), 1)
	})
	return totalSize / max(recordCount, 1)
}

func (d *diskMedium) loadSegmentLocked(t *tier, name string, shouldPin func(t *tier, key Key, size int) bool) error {
	index, err := os.ReadFile(name + indexSuffix)
	if err != nil {
		return err
	}
	status, err := os.Stat(name + dataSuffix)
	if err != nil {
		return err
	}
	s, err := t.addSegmentLocked(mainStream, func(s *segment) error {
		s.name, s.length, s.isDirect = name, int(status.Size()), t.isDirect(getMeanRecordSize(index))
		s.hasUnlistedBytes.Store(true)
		return openDataFile(s, os.O_RDONLY)
	})
	if err != nil {
		return err
	}
	t.chargeLocked(s, status.Size())
	intactLength := decodeRows(index, func(key Key, e entry, _ int) {
		hash := key.hash()
		e.slot, e.tick = s.slot, t.tick.Load()
		if e.size == 0 {
			t.remove(hash, e)
			return
		}
		t.chargeLocked(s, getRowOverhead(key))
		if int64(e.offset)+int64(e.size) <= status.Size() {
			e.isPinned = shouldPin(t, key, int(e.size))
			s.hashes = append(s.hashes, hash)
			if previous, replaced := t.publish(hash, e, s, nil); replaced != nil && replaced != s {
				d.removeRecord(replaced, key, previous) // A crash can leave it.
			}
		}
	})
	t.advanceClockLocked(s.length)
	// Rows that are appended later must follow an intact row.
	if s.liveBytes.Load() == 0 || (intactLength < len(index) && os.Truncate(name+indexSuffix, int64(intactLength)) != nil) {
		t.evictLocked(s, nil)
	}
	return nil
}
