package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"
)

// A station sends and receives some fifty messages a second, and each finds the processor's caches cold. Reflection then takes
// several times as long as it should. So the usual fields of the frequent messages come first, in a fixed order, and are tagged `cbor:"-"`.
// Their CBOR follows only if another field is set.

// A frequent message lists its usual fields once, for both directions.
type frequent interface{ code(*coder) }

// A coder either writes fields or reads them.
type coder struct {
	out *bytes.Buffer // nil while it reads

	in    []byte
	owned bool  // the message may keep those bytes
	err   error // after which it reads only zeros
}

var errMalformed = errors.New("malformed")

func (c *coder) fail() { c.in, c.err = nil, errMalformed }

func (c *coder) uvarint(v uint64) uint64 {
	if c.out != nil {
		c.out.Grow(binary.MaxVarintLen64)
		c.out.Write(binary.AppendUvarint(c.out.AvailableBuffer(), v))
		return v
	}
	v, n := binary.Uvarint(c.in)
	if n <= 0 {
		c.fail()
		return 0
	}
	c.in = c.in[n:]
	return v
}

// length codes the length of a list whose items take at least a byte each.
func (c *coder) length(n int) int {
	v := c.uvarint(uint64(n))
	if c.out == nil && v > uint64(len(c.in)) {
		c.fail()
		return 0
	}
	return int(v)
}

func (c *coder) take(n int) (b []byte) {
	b, c.in = c.in[:n:n], c.in[n:]
	return b
}

// has codes a boolean. A writer passes the condition and gets it back, and a reader gets what was written, so both take the same branch.
func (c *coder) has(condition bool) bool {
	if condition {
		return c.uvarint(1) != 0
	}
	return c.uvarint(0) != 0
}

func (c *coder) bool(p *bool) {
	if c.has(*p) && c.out == nil {
		*p = true
	}
}

func number[T ~uint8 | ~uint16 | ~int32 | ~int64 | ~uint32 | ~uint64](c *coder, p *T) {
	if v := c.uvarint(uint64(*p)); c.out == nil {
		*p = T(v)
		if uint64(*p) != v {
			c.fail()
		}
	}
}

// blob codes a slice of bytes, and keeps the difference between nil and empty.
func (c *coder) blob(p *[]byte) {
	if !c.has(*p != nil) {
		return
	}
	switch n := c.length(len(*p)); {
	case c.out != nil:
		c.out.Write(*p)
	case c.owned:
		*p = c.take(n)
	default:
		*p = bytes.Clone(c.take(n))
	}
}

func (c *coder) array(b []byte) {
	if c.out != nil {
		c.out.Write(b)
	} else if copy(b, c.take(min(len(b), len(c.in)))) < len(b) {
		c.fail()
	}
}

// list codes a slice. A reader allocates for a long one only as its items prove to be there, so a false length costs little memory.
func list[T any](c *coder, p *[]T, item func(*coder, *T)) {
	const trusted = 1 << 10
	for i, n := 0, c.length(len(*p)); i < n && c.err == nil; i++ {
		if c.out == nil {
			*p = slices.Grow(*p, min(n-i, trusted))[:i+1]
		}
		item(c, &(*p)[i])
	}
}

// smallNumbers is a list of numbers, without a call for each. An ack of delayed readings has one for every reading.
func smallNumbers[T ~uint16](c *coder, p *[]T) {
	n := c.length(len(*p))
	if c.out != nil {
		c.out.Grow(binary.MaxVarintLen16 * n)
		b := c.out.AvailableBuffer()
		for _, v := range *p {
			b = binary.AppendUvarint(b, uint64(v))
		}
		c.out.Write(b)
		return
	}
	values, in := slices.Grow(*p, n)[:n], c.in
	for i := range values {
		v, size := binary.Uvarint(in)
		if size <= 0 || v > math.MaxUint16 {
			c.fail()
			return
		}
		values[i], in = T(v), in[size:]
	}
	*p, c.in = values, in
}

// seldom codes a field that is rarely set: a boolean, and then the field in CBOR if it is set.
func (c *coder) seldom(p any, set bool) {
	switch {
	case !c.has(set):
	case c.out != nil:
		marshal(c.out, p)
	default:
		c.in, c.err = decoding.UnmarshalFirst(c.in, p)
	}
}
