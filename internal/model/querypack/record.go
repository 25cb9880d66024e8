package querypack

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
)

// A Record is all of a query but its Name and Request.
type Record []byte

// RecordOf returns a query's.
func RecordOf(q *view.Query) Record {
	var c coder
	c.query(q)
	return c.data
}

// Read returns the record's query.
func (r Record) Read() (*view.Query, error) {
	c, q := coder{data: r, reading: true}, new(view.Query)
	c.query(q)
	return q, c.finish()
}

// query is the format. Records are stored, so a new field goes at the end, and is read only if bytes are left.
func (c *coder) query(q *view.Query) {
	c.string(&q.ID)
	number(c, &q.Key)
	number(c, &q.Created)
	number(c, &q.FirstEnd)
	c.string(&q.Owner)
	for _, n := range [...]*int{&q.Cost, &q.Memory, &q.Kept} {
		number(c, n)
	}
	changed := q.Changed != nil
	c.flags(&q.Confirmed, &q.Once, &q.Against, &q.NoHistory, &changed, &q.Floored, &q.AsAsked)
	c.spec(&q.Spec)
	if changed && c.reading {
		q.Changed = new(view.Change)
	}
	if changed {
		c.change(q.Changed)
	}
	if c.reading && len(c.data) > 0 || q.Continues.Key != 0 || q.Network != "" || q.NeedsTag() {
		number(c, &q.Continues.Key)
		number(c, &q.Continues.Since)
	}
	if c.reading && len(c.data) > 0 || q.Network != "" || q.NeedsTag() {
		c.string(&q.Network)
	}
	if c.reading && len(c.data) > 0 || q.NeedsTag() {
		names := c.bytes([]byte(q.Tags.String()))
		if c.reading && q.Tags.UnmarshalBinary(names) != nil {
			c.fail()
		}
	}
}

func (c *coder) spec(s *view.Spec) {
	number(c, &s.Window)
	number(c, &s.Refresh)
	number(c, &s.Delay)
	c.float(&s.Epsilon)
	number(c, &s.Patience)
	number(c, &s.MinCount)
	number(c, &s.MinSpeed)
	number(c, &s.Headings.First)
	number(c, &s.Headings.Last)
	number(c, &s.Classes)
	number(c, &s.Weight)
	number(c, &s.BackfillFrom)
	for i := range list(c, &s.Quantiles) {
		c.float(&s.Quantiles[i])
	}
	for i := range list(c, &s.Thresholds) {
		number(c, &s.Thresholds[i])
	}
	var last grid.Point
	for i := range list(c, &s.Area) {
		c.lines(&s.Area[i], &last)
	}
	c.lines(&s.Course, &last)
}

// lines has each point as its difference from the last.
func (c *coder) lines(lines *[][]grid.Point, last *grid.Point) {
	for i := range list(c, lines) {
		line := list(c, &(*lines)[i])
		for j, p := range line {
			east, north := p.X-last.X, p.Y-last.Y
			number(c, &east)
			number(c, &north)
			last.X, last.Y = last.X+east, last.Y+north
			if c.reading {
				line[j] = *last
			}
		}
	}
}

func (c *coder) change(change *view.Change) {
	number(c, &change.Replaces)
	number(c, &change.FirstKey)
	number(c, &change.FirstCreated)
	for i := range list(c, &change.Earlier) {
		g := &change.Earlier[i]
		number(c, &g.Key)
		number(c, &g.Window)
		number(c, &g.Refresh)
		number(c, &g.FirstEnd)
		number(c, &g.Until)
	}
}

// A coder appends values to its data, or reads them from it, so that one list of fields serves for both.
type coder struct {
	data            []byte
	reading, failed bool
}

func (c *coder) fail() { c.data, c.failed = nil, true }

func (c *coder) finish() error {
	if c.failed || len(c.data) > 0 {
		return errMalformed
	}
	return nil
}

func number[N ~int | ~int32 | ~int64 | ~uint8 | ~uint16 | ~uint64](c *coder, n *N) {
	if !c.reading {
		c.data = binary.AppendVarint(c.data, int64(*n))
	} else if value, size := binary.Varint(c.data); size > 0 {
		*n, c.data = N(value), c.data[size:]
	} else {
		c.fail()
	}
}

// length is the count of things that follow, each of which takes at least a byte.
func (c *coder) length(n int) int {
	if !c.reading {
		c.data = binary.AppendUvarint(c.data, uint64(n))
		return n
	}
	value, size := binary.Uvarint(c.data)
	if size <= 0 || value > uint64(len(c.data)-size) {
		c.fail()
		return 0
	}
	c.data = c.data[size:]
	return int(value)
}

// list codes a slice's length, and returns the slice, whose items are to be coded next.
func list[T any](c *coder, items *[]T) []T {
	if n := c.length(len(*items)); c.reading && n > 0 {
		*items = make([]T, n)
	}
	return *items
}

// bytes returns what it has read, which is part of the data.
func (c *coder) bytes(b []byte) []byte {
	if n := c.length(len(b)); c.reading {
		b, c.data = c.data[:n], c.data[n:]
	} else {
		c.data = append(c.data, b...)
	}
	return b
}

func (c *coder) string(s *string) {
	if b := c.bytes([]byte(*s)); c.reading {
		*s = string(b)
	}
}

// float reverses the bytes, which makes a round number short.
func (c *coder) float(x *float64) {
	n := bits.ReverseBytes64(math.Float64bits(*x))
	number(c, &n)
	if c.reading {
		*x = math.Float64frombits(bits.ReverseBytes64(n))
	}
}

func (c *coder) flags(flags ...*bool) {
	set := 0
	for i, flag := range flags {
		if *flag {
			set |= 1 << i
		}
	}
	number(c, &set)
	for i := 0; c.reading && i < len(flags); i++ {
		*flags[i] = set>>i&1 != 0
	}
}
