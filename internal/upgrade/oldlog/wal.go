package oldlog

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/disk"
)

// All of a station's Raft logs shared one write-ahead log. Each of its segments is a header and then batches, little-endian:
//
//	header: magic [8], version u32, station u32, sequence u64, run u64, CRC-32C of these u32
//	batch:  length u32, CRC-32C u32 that continues from the header's, a CBOR array of records, zeros up to the next page
const (
	walSuffix     = ".wal"
	walMagic      = "GRIDWAL\n"
	walHeaderSize = 36
	walPage       = 4096
)

var (
	le          = binary.LittleEndian
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	decoding, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32}.DecMode()
)

// A record updates one log. The log keeps what earlier records gave it up to the position After, and Entries replace all that followed.
type record struct {
	Group   city.StationID   `cbor:"1,keyasint"`
	Number  uint32           `cbor:"2,keyasint"`
	Commit  uint64           `cbor:"5,keyasint"`
	After   view.OldPosition `cbor:"6,keyasint"`
	Entries []entry          `cbor:"7,keyasint"`
	Base    *base            `cbor:"8,keyasint"`           // nil if unchanged
	Runs    cbor.RawMessage  `cbor:"9,keyasint,omitempty"` // A record with these is of no log. From format 2 on, each segment has one.
}

// An entry is one entry of an old Raft log.
type entry struct {
	_      struct{} `cbor:",toarray"`
	Term   uint64
	Change bool // of the members, and not of the ledger
	Data   []byte
}

// A base is where a copy begins. Short says that the copy is known to have lost entries.
type base struct {
	Snapshot *snapshot `cbor:"1,keyasint"` // nil if the station has left the log
	Short    bool      `cbor:"6,keyasint"`
}

// A snapshot is the state with which an old Raft log begins.
type snapshot struct {
	At      view.OldPosition `cbor:"1,keyasint"`
	Members struct {
		Voters  []city.StationID `cbor:"1,keyasint"`
		Removed []city.StationID `cbor:"3,keyasint"` // by the latest change. It could still win an election.
	} `cbor:"2,keyasint"`
	Ledger []byte `cbor:"3,keyasint"`
}

type logID struct {
	group  city.StationID
	number uint32
}

func (r *record) id() logID { return logID{r.Group, r.Number} }

func (r *record) last() view.OldPosition {
	if n := len(r.Entries); n > 0 {
		return view.OldPosition{Term: r.Entries[n-1].Term, Index: r.After.Index + uint64(n)}
	}
	return r.After
}

// find returns how many of the entries come up to and include a position, and whether the record has that position.
func (r *record) find(p view.OldPosition) (int, bool) {
	if p.Index <= r.After.Index || p.Index > r.last().Index {
		return 0, p == r.After
	}
	n := int(p.Index - r.After.Index)
	return n, r.Entries[n-1].Term == p.Term
}

// join puts an earlier record's entries in front of r's, and reports true, if they lead to r.After. By Raft's log matching property, two
// logs that share a position are equal up to it.
func (r *record) join(earlier *record) bool {
	n, ok := earlier.find(r.After)
	if ok {
		r.After, r.Entries = earlier.After, append(earlier.Entries[:n], r.Entries...)
	}
	return ok
}

// readWAL reads the named segments in order, and returns a copy of each log that the station had not left.
func readWAL(folder disk.Folder, names []string, station city.StationID) (copies []*logCopy, err error) {
	segments := make([]segment, len(names))
	for i, name := range names {
		if segments[i], err = readSegment(folder, name, station); err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
	}
	slices.SortFunc(segments, func(a, b segment) int { return cmp.Compare(a.sequence, b.sequence) })
	logs, format1 := map[logID]*record{}, true
	for _, s := range segments {
		for _, r := range s.records {
			if len(r.Runs) > 0 {
				format1 = false
				continue
			}
			if earlier := logs[r.id()]; earlier != nil {
				r.Base = cmp.Or(r.Base, earlier.Base)
				r.join(earlier)
			}
			logs[r.id()] = &r
		}
	}
	for _, r := range logs {
		if r.Base == nil || r.Base.Snapshot == nil {
			continue
		}
		n, ok := r.find(r.Base.Snapshot.At)
		if !ok { // A segment is damaged or missing.
			n, r.Base.Short = len(r.Entries), true
		}
		r.After, r.Entries = r.Base.Snapshot.At, r.Entries[n:]
		r.Commit = min(max(r.Commit, r.After.Index), r.last().Index)
		copies = append(copies, &logCopy{record: *r, Format1: format1})
	}
	return copies, nil
}

type segment struct {
	sequence uint64
	records  []record
}

// readSegment stops at the first batch that is torn or damaged.
func readSegment(folder disk.Folder, name string, station city.StationID) (s segment, _ error) {
	b, err := disk.ReadFile(folder, name)
	if err != nil || len(b) < walHeaderSize || string(b[:len(walMagic)]) != walMagic {
		return s, err
	}
	salt := crc32.Checksum(b[:walHeaderSize-4], castagnoli)
	if salt != le.Uint32(b[walHeaderSize-4:]) {
		return s, nil
	}
	if owner := city.StationID(le.Uint32(b[12:])); owner != station {
		return s, fmt.Errorf("it belongs to station %d, not to station %d", owner, station)
	}
	s.sequence = le.Uint64(b[16:])
	for at := walHeaderSize; at+8 <= len(b); {
		var records []record
		end := at + 8 + int(le.Uint32(b[at:]))
		if end > len(b) || le.Uint32(b[at+4:]) != crc32.Update(salt, castagnoli, b[at+8:end]) || decoding.Unmarshal(b[at+8:end], &records) != nil {
			break
		}
		s.records, at = append(s.records, records...), (end+walPage-1)/walPage*walPage
	}
	return s, nil
}

// voters returns the stations that may lately have campaigned, or helped to commit.
func (r *record) voters() []city.StationID {
	const promote, remove = 0, 1
	voters, removed := slices.Clone(r.Base.Snapshot.Members.Voters), r.Base.Snapshot.Members.Removed
	for i, e := range r.Entries {
		if !e.Change {
			continue
		}
		kind, station := readChange(e.Data)
		committed := r.After.Index+uint64(i) < r.Commit
		if committed {
			removed = nil
		}
		if at := slices.Index(voters, station); kind == promote && at < 0 {
			voters = append(voters, station)
		} else if kind == remove && at >= 0 && committed {
			voters, removed = slices.Delete(voters, at, at+1), []city.StationID{station}
		}
	}
	return append(voters, removed...)
}

// readChange decodes etcd's ConfChange, a protocol buffer in which every field that was used is a varint.
func readChange(b []byte) (kind uint64, station city.StationID) {
	const kindTag, nodeTag = 2 << 3, 3 << 3
	for len(b) > 1 {
		value, n := binary.Uvarint(b[1:])
		switch b[0] {
		case kindTag:
			kind = value
		case nodeTag:
			station = city.StationID(value - 1)
		}
		b = b[1+max(n, 0):]
	}
	return kind, station
}
