package table

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"slices"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
)

// A Packed is a piece in the form in which it is sent and kept. It is immutable.
type Packed struct {
	Header
	Covers Bitmap `cbor:",omitempty"`
	// Rows is how many segments it covers, and Lacking how many of their rows are not complete.
	Rows, Lacking int
	Columns       []byte
}

// Size is about the memory that it takes.
func (p *Packed) Size() int { return 160 + len(p.Covers) + len(p.Columns) }

// mostColumns bounds the quantiles and the thresholds of a piece from elsewhere. No query has so many.
const mostColumns = 256

var errMalformed = errors.New("malformed piece of a table")

// Pack encodes a piece that is finished.
func (p *Piece) Pack() *Packed {
	packed := &Packed{Header: p.Header, Covers: p.Covers}
	for _, i := range p.All {
		packed.Rows++
		if p.Status[i] >= answer.Incomplete {
			packed.Lacking++
		}
	}
	c := coder{mode: packing, rows: len(p.Status), bytes: make([]byte, 0, 64+24*len(p.Status))}
	for _, n := range [...]int{len(p.Listed), len(p.Speed), len(p.Above), len(p.MissingSets)} {
		c.put(uint64(n))
	}
	var next uint16
	for _, offset := range p.Listed {
		c.put(uint64(offset - next))
		next = offset + 1
	}
	for _, set := range p.MissingSets {
		c.put(uint64(len(set)))
		for _, id := range set {
			c.put(uint64(uint32(id)))
		}
	}
	p.code(&c)
	packed.Columns = slices.Clone(c.bytes)
	return packed
}

// Unpack sets p to the piece, and reuses p's memory.
func (packed *Packed) Unpack(p *Piece) error {
	if !packed.valid() {
		return errMalformed
	}
	c := coder{mode: unpacking, bytes: packed.Columns}
	listed, quantiles, thresholds, sets := c.below(packed.Span()+1), c.below(mostColumns), c.below(mostColumns), c.below(PieceSegments+2)
	p.Reset(packed.Header, packed.Covers, quantiles, thresholds)
	for next := 0; len(p.Listed) < listed && !c.bad; next++ {
		next += c.below(packed.Span() - next)
		c.bad = c.bad || !p.Covers.Has(next)
		p.Listed = append(p.Listed, uint16(next))
	}
	for range sets {
		set := make([]city.StationID, c.below(len(c.bytes)))
		for i := range set {
			set[i] = city.StationID(c.get())
		}
		p.MissingSets = append(p.MissingSets, set)
	}
	c.rows = len(p.Listed) + 1
	p.code(&c)
	if c.bad || slices.Max(p.Status) >= answer.Statuses || int64(slices.Max(p.Missing)) > int64(sets) || slices.Max(p.Unobserved) > million {
		return errMalformed
	}
	return nil
}

func (p *Packed) valid() bool {
	return p.Segments >= 0 && 0 <= p.Index && p.Index < Pieces(p.Segments) && (len(p.Covers) == 0 || len(p.Covers) == PieceSegments/8)
}

// code lists the columns once, for all that is done with them.
func (p *Piece) code(c *coder) {
	integers(c, &p.Status)
	for _, column := range [...]*[]uint64{&p.Count, &p.Standing, &p.CloseCalls, &p.Refused, &p.WithoutHeading, &p.WithoutClass} {
		integers(c, column)
	}
	integers(c, &p.Mean)
	integers(c, &p.Error)
	for q := range p.Speed {
		integers(c, &p.Speed[q])
		integers(c, &p.Below[q])
		integers(c, &p.Over[q])
	}
	for t := range p.Above {
		shares(c, &p.Above[t])
	}
	integers(c, &p.Unobserved)
	integers(c, &p.SilentStations)
	flows(c, &p.Flow)
	shares(c, &p.Covered)
	integers(c, &p.Missing)
	integers(c, &p.Shortage)
}

// A coder empties, writes or reads columns. A column is a byte that says whether its entries are all alike, and then one entry or all.
type coder struct {
	mode  mode
	rows  int
	bytes []byte // that have been written, or are left to read
	bad   bool
}

type mode uint8

const (
	emptying mode = iota
	packing
	unpacking
)

func (c *coder) put(v uint64) { c.bytes = binary.AppendUvarint(c.bytes, v) }

func (c *coder) get() uint64 {
	v, n := binary.Uvarint(c.bytes)
	if n <= 0 {
		c.bad = true
		return 0
	}
	c.bytes = c.bytes[n:]
	return v
}

// below reads a number that must be less than a limit.
func (c *coder) below(limit int) int {
	v := c.get()
	if v >= uint64(max(limit, 0)) {
		c.bad = true
		return 0
	}
	return int(v)
}

// column codes a column, given a function that writes or reads some of its entries.
func column[T comparable](c *coder, column *[]T, entries func([]T)) {
	switch all := *column; c.mode {
	case emptying:
		*column = all[:0]
	case packing:
		if slices.ContainsFunc(all, func(v T) bool { return v != all[0] }) {
			c.put(1)
			entries(all)
		} else {
			c.put(0)
			entries(all[:1])
		}
	default:
		all = resized(all, c.rows)
		*column = all
		if c.below(2) == 1 {
			entries(all)
			return
		}
		entries(all[:1])
		for done := 1; done < len(all); done *= 2 {
			copy(all[done:], all[:done])
		}
	}
}

func integers[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int](c *coder, all *[]T) {
	column(c, all, func(entries []T) {
		for i, v := range entries {
			if c.mode == packing {
				c.put(uint64(v))
			} else {
				entries[i] = T(c.get())
			}
		}
	})
}

// shares reverses the bytes of each number, so that 0, 1 and other round ones are short.
func shares(c *coder, all *[]float64) {
	column(c, all, func(entries []float64) {
		for i, v := range entries {
			if c.mode == packing {
				c.put(bits.ReverseBytes64(math.Float64bits(v)))
				continue
			}
			entries[i] = math.Float64frombits(bits.ReverseBytes64(c.get()))
			c.bad = c.bad || !(0 <= entries[i] && entries[i] <= 1)
		}
	})
}

func flows(c *coder, all *[]answer.Flow) {
	column(c, all, func(entries []answer.Flow) {
		for i := range entries {
			if c.mode == packing {
				c.bytes = entries[i].Append(c.bytes)
				continue
			}
			var err error
			c.bytes, err = entries[i].Read(c.bytes)
			c.bad = c.bad || err != nil
		}
	})
}
