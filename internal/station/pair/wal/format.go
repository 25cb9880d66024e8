package wal

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
)

// A segment is a header and then batches, all numbers little-endian:
//
//	header: magic [8], station u32, sequence u64, run u64, oldest u64, previous u64, CRC-32C of these u32
//	batch:  length u32, CRC-32C u32, records, zeros up to the next page
//	record: group u32, epoch u32, cut through i64, drop from i64, length u32, state, count u32, entries
//	entry:  second i64, place in its second u32, length u32, CRC-32C u32, data
//
// A batch's checksum continues from the header's, so what is left of a file's earlier use does not
// pass for a batch. No two batches share a page, so a torn write cannot harm one that was synced.
const (
	magic      = "GRIDLOG1"
	nameFormat = "%016x-%x.log" // of the run and the sequence number with which a file was first used
	headerSize = 48
	prefixSize = 8
	page       = 4096
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	le         = binary.LittleEndian
)

// isSegment reports whether a file's name is a segment's. Any other file that somebody has put in the folder is left alone.
func isSegment(name string) bool {
	var run, sequence uint64
	fmt.Sscanf(name, nameFormat, &run, &sequence)
	return name == fmt.Sprintf(nameFormat, run, sequence)
}

// A header begins each segment.
type header struct {
	station  city.StationID
	sequence uint64
	run      uint64
	oldest   uint64 // the first segment that is still needed once this one's first batch is synced
	previous int64  // the length of the batches in the segment before
}

// appendTo encodes the header. It also returns the salt: the checksum from which the checksums of the segment's batches continue.
func (h header) appendTo(b []byte) (_ []byte, salt uint32) {
	b = le.AppendUint32(append(b, magic...), uint32(h.station))
	for _, n := range [...]uint64{h.sequence, h.run, h.oldest, uint64(h.previous)} {
		b = le.AppendUint64(b, n)
	}
	salt = crc32.Checksum(b, castagnoli)
	return le.AppendUint32(b, salt), salt
}

func parseHeader(b []byte) (h header, salt uint32, ok bool) {
	r := Reader{Rest: b}
	ok = string(r.Bytes(uint32(len(magic)))) == magic
	h = header{city.StationID(r.Uint32()), r.Uint64(), r.Uint64(), r.Uint64(), int64(r.Uint64())}
	salt = r.Uint32()
	return h, salt, ok && !r.Failed && salt == crc32.Checksum(b[:headerSize-4], castagnoli)
}

// appendRecord encodes a change. place gives each entry's index within its second.
func appendRecord(b []byte, c *Change, place func(reading.Second) uint32) []byte {
	b = le.AppendUint32(le.AppendUint32(b, uint32(c.ID.Group)), c.ID.Number)
	b = le.AppendUint64(le.AppendUint64(b, uint64(c.CutThrough)), uint64(c.DropFrom))
	b = append(le.AppendUint32(b, uint32(len(c.State))), c.State...)
	b = le.AppendUint32(b, uint32(len(c.Entries)))
	for _, e := range c.Entries {
		b = le.AppendUint32(le.AppendUint64(b, uint64(e.Second)), place(e.Second))
		b = le.AppendUint32(le.AppendUint32(b, uint32(len(e.Data))), crc32.Checksum(e.Data, castagnoli))
		b = append(b, e.Data...)
	}
	return b
}

// apply enters a batch's records in the index. The records end at offset end in segment s.
func (l *Log) apply(records []byte, s *segment, end int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for r := (Reader{Rest: records}); len(r.Rest) > 0; {
		id := epoch.ID{Group: city.StationID(r.Uint32()), Number: r.Uint32()}
		k := l.logs[id]
		if k == nil {
			k = &index{seconds: map[reading.Second][]location{}}
			l.logs[id] = k
		}
		k.cutThrough = r.Second()
		dropFrom := r.Second()
		k.state = append(k.state[:0], r.Bytes(r.Uint32())...)
		for second := range k.seconds {
			if second <= k.cutThrough || dropFrom != 0 && second >= dropFrom {
				delete(k.seconds, second)
			}
		}
		for n := r.Uint32(); n > 0 && !r.Failed; n-- {
			second, place, size, sum := r.Second(), int(r.Uint32()), r.Uint32(), r.Uint32()
			at := location{s, end - int64(len(r.Rest)), size, sum}
			r.Bytes(size)
			// Each entry has its place in its second. An entry at a place that is taken replaces the list from there on, as when
			// a checkpoint moves a second. An entry whose predecessors are missing is skipped: its second has since been cut or
			// moved, or else the disk is damaged.
			s.entries++
			if place == len(k.seconds[second]) {
				k.seconds[second] = append(k.seconds[second], at)
			} else if place < len(k.seconds[second]) { // A reader may hold the old list.
				k.seconds[second] = append(k.seconds[second][:place:place], at)
			}
		}
		if len(k.state) == 0 {
			delete(l.logs, id)
		}
	}
}

// sealBatch fills in the prefix of the batch that begins at start, and pads it.
func sealBatch(b []byte, start int, salt uint32) []byte {
	records := b[start+prefixSize:]
	le.PutUint32(b[start:], uint32(len(records)))
	le.PutUint32(b[start+4:], batchSum(records, salt))
	return append(b, make([]byte, wholePages(len(b))-len(b))...)
}

// batchSum returns a batch's checksum. It never starts from 0, so that a page of zeros does not pass for an empty batch.
func batchSum(records []byte, salt uint32) uint32 { return crc32.Update(salt|1, castagnoli, records) }

// parseBatch returns the records of the batch at the start of b.
func parseBatch(b []byte, salt uint32) (records []byte, ok bool) {
	r := Reader{Rest: b}
	size, sum := r.Uint32(), r.Uint32()
	records = r.Bytes(size)
	return records, !r.Failed && sum == batchSum(records, salt)
}

func wholePages(n int) int { return (n + page - 1) / page * page }

// A Reader takes fixed-width fields from the front of Rest. Once it has failed for lack of bytes, it returns only zeros.
type Reader struct {
	Rest   []byte
	Failed bool
}

// Bytes returns the next n bytes, in place.
func (r *Reader) Bytes(n uint32) []byte {
	if uint64(n) > uint64(len(r.Rest)) {
		*r = Reader{Failed: true}
		return nil
	}
	b := r.Rest[:n:n]
	r.Rest = r.Rest[n:]
	return b
}

func (r *Reader) number(size uint32) uint64 {
	var b [8]byte
	copy(b[:], r.Bytes(size))
	return le.Uint64(b[:])
}

func (r *Reader) Uint8() uint8           { return uint8(r.number(1)) }
func (r *Reader) Uint16() uint16         { return uint16(r.number(2)) }
func (r *Reader) Uint32() uint32         { return uint32(r.number(4)) }
func (r *Reader) Uint64() uint64         { return r.number(8) }
func (r *Reader) Second() reading.Second { return reading.Second(r.number(8)) }
