package framestore

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/disk"
)

// A segment file is a sequence of compressed frames, each after its size and the checksum of the uncompressed frame. A finished
// segment ends with a footer: a row for each frame, the number of rows, and a checksum of the rows and that number. The footer
// only saves reading the whole file at the start. It is written after the frames are durable, so it never lists bytes that a
// power loss took.
//
// The format's version is in the file's name, where a flipped bit cannot change it.
const (
	segmentSuffix = ".frames2"
	prefixSize    = 12
	footerRowSize = 28
	trailerSize   = 12
	// A row has its series' delay in the top bits of its second.
	delayShift = 48
)

var le = binary.LittleEndian

// A segment is what must be known of a file in order to remove it in time.
type segment struct {
	number uint32
	newest reading.Second
}

func describe(number uint32, records []record) segment {
	s := segment{number, math.MinInt64}
	for _, r := range records {
		s.newest = max(s.newest, r.second)
	}
	return s
}

func segmentName(number uint32) string { return fmt.Sprintf("%010d%s", number, segmentSuffix) }

func segmentNumber(name string) (uint32, bool) {
	number, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 32)
	return uint32(number), err == nil && number > 0 && name == segmentName(uint32(number))
}

func ofNewerFormat(name string) bool {
	_, version, _ := strings.Cut(name, ".frames")
	n, _ := strconv.Atoi(version)
	return n > 2
}

// An openSegment is the segment that is being appended to. Its size and records describe only its durable part.
type openSegment struct {
	number  uint32
	file    disk.File
	size    int64
	records []record
}

func createSegment(folder disk.Folder, number uint32) (*openSegment, error) {
	file, err := folder.Create(segmentName(number))
	if err != nil {
		return nil, err
	}
	s := &openSegment{number: number, file: file}
	if err := folder.Sync(); err != nil {
		s.abandon(folder)
		return nil, err
	}
	return s, nil
}

// append makes frames durable, and returns where they are.
func (s *openSegment) append(frames []queued) ([]record, error) {
	w := bufio.NewWriterSize(io.NewOffsetWriter(s.file, s.size), 64<<10)
	size, records := s.size, s.records
	var prefix [prefixSize]byte
	for _, f := range frames {
		le.PutUint32(prefix[:], uint32(len(f.bytes)))
		le.PutUint64(prefix[4:], f.sum)
		w.Write(prefix[:]) // an error is kept for Flush
		w.Write(f.bytes)
		size += prefixSize
		records = append(records, record{f.series, entry{
			second: f.second, sum: f.sum, storedSum: xxhash.Sum64(f.bytes), segment: s.number, offset: uint32(size), size: uint32(len(f.bytes)),
		}})
		size += int64(len(f.bytes))
	}
	if err := w.Flush(); err != nil {
		return nil, err
	}
	if err := s.file.Sync(); err != nil {
		return nil, err
	}
	added := records[len(s.records):]
	s.size, s.records = size, records
	return added, nil
}

// finish writes the footer. It needs no sync and may fail, since the frames can be found without it.
func (s *openSegment) finish() {
	_, _ = s.file.WriteAt(encodeFooter(s.records), s.size)
	s.file.Close()
}

// abandon closes the segment after a failed append, and cuts off what was not synced. Those bytes can look intact for as long as
// they are cached, and the next start must not take them for durable.
func (s *openSegment) abandon(folder disk.Folder) {
	_ = s.file.Truncate(s.size)
	s.file.Close()
	if s.size == 0 {
		_ = folder.Remove(segmentName(s.number))
	}
}

// recoverSegment returns the frames of a file from an earlier run. It fails if the disk does, since a file that seemed to have
// no frames would be removed, and a footer for a part of them would hide the rest.
func recoverSegment(kind Kind, folder disk.Folder, number uint32) ([]record, error) {
	opened, err := folder.Open(segmentName(number))
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	size, err := opened.Size()
	if err != nil {
		return nil, err
	}
	size = min(size, math.MaxUint32)
	file := &watchedFile{File: opened}
	if records, ok := readFooter(file, size, number); ok || file.failure != nil {
		return records, file.failure
	}
	// The last run may have died between a write and its sync. The frames that are found
	// now will not be written again, so they are made durable first, or else left to be repaired.
	synced := file.Sync() == nil
	records := scan(kind, file, size, number)
	if file.failure != nil {
		return nil, file.failure
	}
	if synced {
		_, _ = file.WriteAt(encodeFooter(records), size)
		return records, nil
	}
	for i := range records {
		records[i].damaged, records[i].unsynced = true, true
	}
	return records, nil
}

// A watchedFile remembers a read that has failed for another reason than the file's end.
type watchedFile struct {
	disk.File
	failure error
}

func (f *watchedFile) ReadAt(b []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(b, offset)
	if disk.Failed(err) {
		f.failure = err
	}
	return n, err
}

// scan finds the intact frames of a file. It steps over a damaged frame, and stops at a damaged size.
func scan(kind Kind, file disk.File, size int64, number uint32) []record {
	r := bufio.NewReaderSize(io.NewSectionReader(file, 0, size), 256<<10)
	var (
		records    []record
		prefix     [prefixSize]byte
		b, encoded []byte
	)
	for offset := int64(0); ; {
		if _, err := io.ReadFull(r, prefix[:]); err != nil {
			return records
		}
		offset += prefixSize
		length, sum := le.Uint32(prefix[:]), le.Uint64(prefix[4:])
		if length == 0 || int64(length) > size-offset {
			return records
		}
		b = resize(b, int(length))
		if _, err := io.ReadFull(r, b); err != nil {
			return records
		}
		var ok bool
		encoded, ok = decompress(kind, encoded, b, sum)
		if ok {
			series, second, _ := kind.Peek(encoded)
			records = append(records, record{series, entry{second: second, sum: sum, storedSum: xxhash.Sum64(b), segment: number, offset: uint32(offset), size: length}})
		}
		offset += int64(length)
	}
}

// decompress returns a stored frame in buf's memory, and reports whether it is intact.
func decompress(kind Kind, buf, stored []byte, sum uint64) ([]byte, bool) {
	encoded, err := kind.Decompress(buf[:0], stored)
	return encoded, err == nil && xxhash.Sum64(encoded) == sum
}

func encodeFooter(records []record) []byte {
	b := make([]byte, 0, footerRowSize*len(records)+trailerSize)
	for _, r := range records {
		b = le.AppendUint64(le.AppendUint64(b, uint64(r.second)|uint64(r.series.Delay)<<delayShift), r.sum)
		b = le.AppendUint32(le.AppendUint32(le.AppendUint32(b, uint32(r.series.Group)), r.offset), r.size)
	}
	b = le.AppendUint32(b, uint32(len(records)))
	return le.AppendUint64(b, xxhash.Sum64(b))
}

func readFooter(file disk.File, size int64, number uint32) ([]record, bool) {
	var trailer [trailerSize]byte
	if size < trailerSize || !readAt(file, trailer[:], size-trailerSize) {
		return nil, false
	}
	rows := int64(le.Uint32(trailer[:]))
	start := size - trailerSize - footerRowSize*rows
	if start < 0 {
		return nil, false
	}
	b := make([]byte, size-start-8)
	if !readAt(file, b, start) || xxhash.Sum64(b) != le.Uint64(trailer[4:]) {
		return nil, false
	}
	records := make([]record, rows)
	for i := range records {
		row := b[footerRowSize*i:]
		both := reading.Second(le.Uint64(row))
		records[i] = record{Series{Group: city.StationID(le.Uint32(row[16:])), Delay: both >> delayShift}, entry{
			second: both & (1<<delayShift - 1), sum: le.Uint64(row[8:]),
			segment: number, offset: le.Uint32(row[20:]), size: le.Uint32(row[24:]),
		}}
	}
	return records, true
}

func readAt(file disk.File, b []byte, offset int64) bool {
	n, _ := file.ReadAt(b, offset)
	return n == len(b)
}

// resize returns n bytes of any content, in b's memory if that is large enough.
func resize(b []byte, n int) []byte {
	if cap(b) < n {
		return make([]byte, n)
	}
	return b[:n]
}
