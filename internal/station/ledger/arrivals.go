package ledger

import (
	"crypto/sha256"
	"errors"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
)

// Arrivals are a sealed second's entries, kept beyond the log in an epoch with a late_s. They show which readings the group has saved, with
// their vehicles, and which slots it had lent. Arrivals have the same digest as the second's frame.
//
// Like any entries, those of readings can be read only with the earlier seconds of their period.
type Arrivals struct {
	Group   city.StationID
	Second  reading.Second
	Entries [][]byte

	frameDigest epoch.Hash // without its trailer
	hashed      []byte
}

// The encoding is little-endian:
//
//	version u32, group u32, second i64, the frame's digest, and for each entry its length u32 and its bytes
const (
	arrivalsVersion    = 2
	arrivalsHeaderSize = 16 + sha256.Size
	lengthSize         = 4
)

// Arrivals returns the second's encoded arrivals, or nil in an epoch without a late_s.
func (s *Second) Arrivals() []byte {
	if len(s.group.later) == 0 {
		return nil
	}
	s.Digest()
	return (&Arrivals{Group: s.group.id, Second: s.At, Entries: s.arrived, frameDigest: s.digest}).encode()
}

// ArrivalsOf encodes a second's arrivals from its frame and a member's entries, without replaying them. bare is the frame's
// digest without the trailer. It checks nothing, so the caller must compare the result's digest with the second's.
func ArrivalsOf(encodedFrame []byte, bare epoch.Hash, entries [][]byte) []byte {
	a := Arrivals{frameDigest: bare}
	a.Group, a.Second, _ = frame.Peek(encodedFrame)
	for _, entry := range entries {
		original, _ := cutSpelled(entry)
		a.Entries = append(a.Entries, original)
	}
	return a.encode()
}

func (a *Arrivals) encode() []byte {
	size := arrivalsHeaderSize
	for _, entry := range a.Entries {
		size += lengthSize + len(entry)
	}
	b := le.AppendUint32(le.AppendUint32(make([]byte, 0, size), arrivalsVersion), uint32(a.Group))
	b = append(le.AppendUint64(b, uint64(a.Second)), a.frameDigest[:]...)
	for _, entry := range a.Entries {
		b = append(le.AppendUint32(b, uint32(len(entry))), entry...)
	}
	return b
}

// noteArrived adds an entry to the second's arrivals, if there is a late_s. It hashes the entry at once, so that the seal need
// not wait for the hashing.
func (s *Second) noteArrived(entry []byte) {
	if len(s.group.later) == 0 {
		return
	}
	if s.arrivedHash == nil {
		s.arrivedHash = sha256.New()
	}
	s.arrivedHash.Write(le.AppendUint32(nil, uint32(len(entry))))
	s.arrivedHash.Write(entry)
	s.arrived = append(s.arrived, entry)
}

func (s *Second) hasTrailer() bool { return len(s.group.later) > 0 || s.term != 0 }

// trailer returns the hash that is stored after the frame: that of the arrivals, or without a late_s that of the term (term.go).
func (s *Second) trailer() epoch.Hash {
	if len(s.group.later) == 0 {
		return sha256.Sum256(le.AppendUint32(nil, s.term))
	}
	if s.arrivedHash == nil {
		return sha256.Sum256(nil)
	}
	return epoch.Hash(s.arrivedHash.Sum(nil))
}

// KeptFrame returns the frame as stations store it, with any trailer. It is valid until the second changes.
func (s *Second) KeptFrame() []byte {
	if !s.hasTrailer() {
		return s.Frame()
	}
	trailer := s.trailer()
	return append(s.Frame(), trailer[:]...) // Encode leaves room for it.
}

var errArrivals = errors.New("the arrivals of a second are malformed")

// ReadArrivals decodes arrivals, which alias b.
func ReadArrivals(b []byte) (a Arrivals, err error) {
	if len(b) < arrivalsHeaderSize || le.Uint32(b) != arrivalsVersion {
		return a, errArrivals
	}
	a = Arrivals{city.StationID(le.Uint32(b[4:])), reading.Second(le.Uint64(b[8:])), make([][]byte, 0, 8), epoch.Hash(b[16:]), b[arrivalsHeaderSize:]}
	for rest := a.hashed; len(rest) > 0; {
		var entry []byte
		entry, rest = cutEntry(rest)
		if entry == nil {
			return a, errArrivals
		}
		a.Entries = append(a.Entries, entry)
	}
	return a, nil
}

// cutEntry splits off an entry that follows its length. The entry is nil if b does not begin with a whole entry.
func cutEntry(b []byte) (entry, rest []byte) {
	if len(b) < lengthSize || le.Uint32(b) < minEntrySize || uint64(le.Uint32(b)) > uint64(len(b)-lengthSize) {
		return nil, nil
	}
	end := lengthSize + int(le.Uint32(b))
	return b[lengthSize:end:end], b[end:]
}

// Digest returns the second's digest.
func (a *Arrivals) Digest() epoch.Hash {
	return frame.JoinDigests(a.frameDigest, sha256.Sum256(a.hashed))
}

// LadderShed returns the bodies of a ladder epoch's entries for shed readings, end to end.
func (a *Arrivals) LadderShed() (rows []byte) {
	for _, entry := range a.Entries {
		if entry[0] == ladderShedEntry {
			rows = append(rows, entry[1:]...)
		}
	}
	return rows
}

// LentIn returns the loans that the group had made in a second, given its arrivals.
func (g *Group) LentIn(a *Arrivals) ([]frame.Transfer, error) {
	s := g.Open(a.Second)
	for _, entry := range a.Entries {
		var err error
		switch entry[0] {
		case shardsEntry:
			err = s.replayShards(entry[1:])
		case loansEntry:
			err = s.replayLoans(entry[1:])
		}
		if err != nil {
			return nil, err
		}
	}
	return s.Lent(), nil
}
