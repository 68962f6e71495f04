package blockcache

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
)

// A disk segment is two append-only files: NUMBER.data has the records, and NUMBER.index has indexMagic, then one row
// for each record, so that a restart reads no data. Nothing is synced: a record is verified whenever it is read, and
// whatever a crash loses is fetched again. A row is:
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
)

// diskMedium keeps segments in the files of one directory.
type diskMedium struct {
	directory  string
	lastNumber atomic.Uint64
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
	if s.file, err = os.OpenFile(s.name+dataSuffix, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
		return err
	}
	if err = os.WriteFile(s.name+indexSuffix, []byte(indexMagic), 0o600); err != nil {
		d.destroySegment(s)
	}
	return err
}

func (d *diskMedium) destroySegment(s *segment) {
	s.file.Close()
	removeSegmentFiles(s.name)
}

// removeSegmentFiles ignores errors: the next start deletes what is left.
func removeSegmentFiles(name string) {
	os.Remove(name + indexSuffix)
	os.Remove(name + dataSuffix)
}

// getRecordOverhead covers the record's row, and the row that may remove it.
func (d *diskMedium) getRecordOverhead(header record) int64 { return getRowOverhead(header.key()) }

func getRowOverhead(key Key) int64 { return 2 * int64(fixedRowSize+len(key.Path)) }

func (d *diskMedium) writeRecord(s *segment, offset int, stored content) error {
	header, data := stored.header, stored.data
	if _, err := s.file.WriteAt(header, int64(offset)); err != nil {
		return err
	}
	if _, err := s.file.WriteAt(data, int64(offset+len(header))); err != nil {
		return err
	}
	return appendRows(s, encodeRow(nil, header.key(),
		entry{offset: uint32(offset), size: uint32(len(header) + len(data))}, len(data)))
}

func (d *diskMedium) removeRecord(s *segment, key Key, e entry) {
	_ = appendRows(s, encodeRow(nil, key, entry{offset: e.offset}, 0)) // s can have been deleted meanwhile.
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

// appendRows opens the file for each call, which saves a descriptor for each segment and detects a deleted file.
func appendRows(s *segment, rows []byte) error {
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

func (d *diskMedium) visitRecords(s *segment, visit func(key Key, e entry, dataLength int)) {
	index, _ := os.ReadFile(s.name + indexSuffix) // an unreadable index has no rows
	decodeRows(index, func(key Key, e entry, dataLength int) {
		e.slot = s.slot
		if e.size != 0 {
			visit(key, e, dataLength)
		}
	})
}

func (d *diskMedium) readRecord(s *segment, e entry) record {
	whole := make(record, e.size)
	if _, err := s.file.ReadAt(whole, int64(e.offset)); err != nil || !whole.verifyHeader(int(e.size)) {
		return nil
	}
	return whole
}

// loadSegments adds the segments in the directory to t, oldest first, and deletes those that it cannot use.
func (d *diskMedium) loadSegments(t *tier, shouldPin func(t *tier, key Key, size int) bool) error {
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
		digits := strings.TrimSuffix(strings.TrimSuffix(file.Name(), dataSuffix), indexSuffix)
		number, err := strconv.ParseUint(digits, 16, 63)
		if err != nil || len(digits) != 16 || digits == file.Name() || number <= d.lastNumber.Load() {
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

func (d *diskMedium) loadSegmentLocked(t *tier, name string, shouldPin func(t *tier, key Key, size int) bool) error {
	index, err := os.ReadFile(name + indexSuffix)
	if err != nil {
		return err
	}
	status, err := os.Stat(name + dataSuffix)
	if err != nil {
		return err
	}
	s, err := t.addSegmentLocked(mainStream, func(s *segment) (err error) {
		s.name, s.length = name, int(status.Size())
		s.file, err = os.Open(name + dataSuffix)
		return err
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
