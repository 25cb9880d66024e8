package ledger

import (
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

// Arrivals are all that the later graces need of a sealed second: its loans, its own readings with their vehicles, and
// the readings of earlier seconds that came in it. They outlive the log, and have the same digest as the second's frame.
type Arrivals struct {
	Group  city.StationID
	Second reading.Second

	frameDigest    epoch.Hash // without its trailer
	loans, batches []byte
}

// The encoding is little-endian:
//
//	version u32, group u32, second i64, the frame's digest, the number of loans u32, their rows, and the batches as they were logged
const (
	arrivalsVersion    = 1
	arrivalsHeaderSize = 20 + sha256.Size
)

// Arrivals returns their encoding, or nil in an epoch without later graces.
func (s *Second) Arrivals() []byte {
	if len(s.group.later) == 0 {
		return nil
	}
	s.Frame()
	b := make([]byte, 0, arrivalsHeaderSize+loanRowSize*len(s.loans)+s.bytes)
	b = le.AppendUint64(le.AppendUint32(le.AppendUint32(b, arrivalsVersion), uint32(s.group.id)), uint64(s.At))
	b = appendLoans(le.AppendUint32(append(b, s.digest[:]...), uint32(len(s.loans))), s.loans...)
	for _, batches := range s.arrived {
		b = append(b, batches...)
	}
	return b
}

// noteArrived takes each entry's batches, which are hashed now so that the seal need not wait for that.
func (s *Second) noteArrived(batches []byte) {
	if s.arrivedHash == nil {
		s.arrivedHash = sha256.New()
	}
	s.arrivedHash.Write(batches)
	s.arrived = append(s.arrived, batches)
}

// trailer returns the hash of the arrivals with which the frame is kept.
func (s *Second) trailer() epoch.Hash {
	batchesSum := sha256.Sum256(nil)
	if s.arrivedHash != nil {
		s.arrivedHash.Sum(batchesSum[:0])
	}
	return sha256.Sum256(appendLoans(batchesSum[:], s.loans...))
}

// KeptFrame returns the frame as stations keep it, which has the second's digest.
func (s *Second) KeptFrame() []byte {
	if len(s.group.later) == 0 {
		return s.Frame()
	}
	trailer := s.trailer()
	return slices.Concat(s.Frame(), trailer[:])
}

var errArrivals = errors.New("the arrivals of a second are malformed")

// ReadArrivals decodes arrivals, which alias b.
func ReadArrivals(b []byte) (a Arrivals, err error) {
	if len(b) < arrivalsHeaderSize || le.Uint32(b) != arrivalsVersion {
		return a, errArrivals
	}
	rest, loans := b[arrivalsHeaderSize:], loanRowSize*int(le.Uint32(b[arrivalsHeaderSize-4:]))
	if len(rest) < loans {
		return a, errArrivals
	}
	a = Arrivals{city.StationID(le.Uint32(b[4:])), reading.Second(le.Uint64(b[8:])), epoch.Hash(b[16:]), rest[:loans], rest[loans:]}
	for rest = a.batches; len(rest) > 0 && err == nil; {
		_, rest, err = packed.CutBatch(rest)
	}
	return a, err
}

// Digest returns that of the second.
func (a *Arrivals) Digest() epoch.Hash {
	batchesSum := sha256.Sum256(a.batches)
	return frame.JoinDigests(a.frameDigest, sha256.Sum256(append(batchesSum[:], a.loans...)))
}

// all yields the batches.
func (a *Arrivals) all(yield func(packed.Batch) bool) {
	for b, rest, err := packed.CutBatch(a.batches); err == nil && yield(b); {
		b, rest, err = packed.CutBatch(rest)
	}
}

// Delayed yields each reading of an earlier second as Rows of one, which are valid until the next.
func (a *Arrivals) Delayed(yield func(reading.Second, Rows) bool) {
	row := make(Rows, rowSize)
	for b := range a.all {
		for i := 0; b.Delayed() && i < b.Len(); i++ {
			second := b.SecondOf(i)
			if row.set(b.At(i), b.Block(), a.Second-second); !yield(second, row) {
				return
			}
		}
	}
}

// Rows are readings of one second that came in later ones. Those that came in the same second are in the order of the log.
type Rows []byte

// A row is a record with its attributes, by how many seconds its arrival followed its own u16, and its block u32.
const rowSize = 24

func (r Rows) set(record packed.Record, block packed.Block, lag reading.Second) {
	le.PutUint64(r, record.Vehicle)
	le.PutUint64(r[8:], record.Fields)
	le.PutUint64(r[16:], uint64(record.Attributes)|uint64(uint16(lag))<<16|uint64(block)<<32)
}

// These are of the first row.

func (r Rows) lag() reading.Second { return reading.Second(le.Uint16(r[18:])) }
func (r Rows) block() packed.Block { return packed.Block(le.Uint32(r[20:])) }

func (r Rows) record() packed.Record {
	return packed.Record{Vehicle: le.Uint64(r), Fields: le.Uint64(r[8:]), Attributes: reading.Attributes(le.Uint16(r[16:]))}
}
