package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"

	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A Record describes one epoch's log: it is as the earlier records left it up to After, and then has Entries and no
// more. A record with Runs belongs to no group, and has no other field set but Signed.
type Record struct {
	Group   city.StationID `cbor:"1,keyasint"`
	Epoch   uint32         `cbor:"2,keyasint,omitempty"`
	Term    uint64         `cbor:"3,keyasint,omitempty"`
	Vote    uint64         `cbor:"4,keyasint,omitempty"`
	Commit  uint64         `cbor:"5,keyasint,omitempty"`
	After   wire.Position  `cbor:"6,keyasint"`
	Entries []wire.Entry   `cbor:"7,keyasint,omitempty"`
	Base    *Base          `cbor:"8,keyasint,omitempty"` // nil if unchanged

	Runs   []wire.StationRun `cbor:"9,keyasint,omitempty"`
	Signed []wire.SignedRun  `cbor:"20,keyasint,omitempty"` // of those runs

	Locations []Location `cbor:"-"` // of each entry, in the records that Open returns
}

// A Base is the part of a copy that seldom needs writing.
type Base struct {
	Snapshot        *wire.Snapshot  `cbor:"1,keyasint,omitempty"`  // where the entries begin; nil if no copy is kept
	StatusAtRemoval *wire.LogStatus `cbor:"2,keyasint,omitempty"`  // the group's status when the station last left it
	Stopped         bool            `cbor:"3,keyasint,omitempty"`  // the station takes no part in the log until it knows End
	End             reading.Second  `cbor:"4,keyasint,omitempty"`  // the first second of the log's successor
	Dropped         bool            `cbor:"5,keyasint,omitempty"`  // the log is no longer needed
	LostEntries     bool            `cbor:"6,keyasint,omitempty"`  // the disk is known to have lost entries, and the member has yet to catch up
	Site            uint64          `cbor:"7,keyasint,omitempty"`  // stands for the machine and folder from which the member last took part
	LastUsed        reading.Second  `cbor:"8,keyasint,omitempty"`  // how far the log had got when it was given an end, or its entries were discarded
	Recorded        reading.Second  `cbor:"9,keyasint,omitempty"`  // the last seal that the coordinators had recorded while the member took part
	LastSaved       *view.SavedTerm `cbor:"30,keyasint,omitempty"` // of a log that was dropped before the member had rejoined it
}

func (r *Record) lastIndex() uint64 { return r.After.Index + uint64(len(r.Entries)) }

// A segment is a header and then batches, all numbers little-endian:
//
//	header: magic [8], version u32, station u32, sequence u64, run u64, CRC-32C of these u32
//	batch:  length u32, CRC-32C u32, a CBOR array of records, zeros up to the next page
//
// A batch's checksum continues from the header's, so what is left of a file's earlier use does not
// pass for a batch. No two batches share a page, so a torn write cannot harm one that was synced.
const (
	magic      = "GRIDWAL\n"
	version    = 1
	headerSize = 36
	prefixSize = 8
	page       = 4096
)

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	le          = binary.LittleEndian
	encoding, _ = cbor.EncOptions{}.UserBufferEncMode()
	decoding, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32}.DecMode()
)

type header struct {
	version  uint32
	station  city.StationID
	sequence uint64
	run      uint64
}

// put appends the header, and returns the checksum from which its batches' continue.
func (h header) put(buf *bytes.Buffer) (salt uint32) {
	b := le.AppendUint32(le.AppendUint32([]byte(magic), h.version), uint32(h.station))
	b = le.AppendUint64(le.AppendUint64(b, h.sequence), h.run)
	salt = crc32.Checksum(b, castagnoli)
	buf.Write(le.AppendUint32(b, salt))
	return salt
}

func parseHeader(b []byte) (h header, salt uint32, ok bool) {
	if len(b) < headerSize || string(b[:len(magic)]) != magic {
		return h, 0, false
	}
	salt = le.Uint32(b[headerSize-4:])
	h = header{le.Uint32(b[8:]), city.StationID(le.Uint32(b[12:])), le.Uint64(b[16:]), le.Uint64(b[24:])}
	return h, salt, salt == crc32.Checksum(b[:headerSize-4], castagnoli)
}

// putBatch appends a batch to buf, which begins on a page.
func putBatch(buf *bytes.Buffer, salt uint32, records []Record) error {
	start := buf.Len()
	pad(buf, prefixSize)
	if err := encoding.MarshalToBuffer(records, buf); err != nil {
		return err
	}
	prefix, body := buf.Bytes()[start:], buf.Bytes()[start+prefixSize:]
	if int64(len(body)) > math.MaxUint32 {
		return fmt.Errorf("a batch of %d bytes is too long", len(body))
	}
	le.PutUint32(prefix, uint32(len(body)))
	le.PutUint32(prefix[4:], crc32.Update(salt, castagnoli, body))
	pad(buf, wholePages(buf.Len())-buf.Len())
	return nil
}

// parseBatch reads the batch at the start of b, and returns its length without the padding.
func parseBatch(b []byte, salt uint32) (records []Record, n int, ok bool) {
	if len(b) < prefixSize || uint64(le.Uint32(b)) > uint64(len(b)-prefixSize) {
		return nil, 0, false
	}
	body := b[prefixSize:][:le.Uint32(b)]
	if le.Uint32(b[4:]) != crc32.Update(salt, castagnoli, body) || decoding.Unmarshal(body, &records) != nil {
		return nil, 0, false
	}
	return records, prefixSize + len(body), true
}

func wholePages(n int) int { return (n + page - 1) / page * page }

func pad(buf *bytes.Buffer, n int) {
	buf.Grow(n)
	zeros := buf.AvailableBuffer()[:n]
	clear(zeros)
	buf.Write(zeros)
}
