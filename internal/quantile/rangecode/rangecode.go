// Package rangecode is an adaptive range coder: it spends on each value about as many bits as its probability deserves.
//
// The probabilities are learnt from the values that came before, in models (Bit and Number) that start from their zero
// values. A Decoder must be given the same calls as the Encoder was, with models in the same states.
package rangecode

import "math/bits"

// The range is kept between 2^48 and 2^56, so that dividing it by a total of up to 2^32 loses next to nothing.
const (
	top    = 1 << 56
	bottom = 1 << 48
)

// An Encoder appends values to a slice.
type Encoder struct {
	out        []byte
	low, width uint64
}

// NewEncoder returns an encoder that appends to b.
func NewEncoder(b []byte) *Encoder { return &Encoder{out: b, width: top - 1} }

// Len is about the length that Finish would return.
func (e *Encoder) Len() int { return len(e.out) + 1 }

// Finish returns the bytes. The encoder must not be used again.
func (e *Encoder) Finish() []byte {
	e.narrow(bottom-1, bottom)
	return append(e.out, byte(e.low>>48))
}

func (e *Encoder) narrow(start, width uint64) {
	e.low += start
	e.width = width
	if e.low >= top {
		e.low -= top
		for i := len(e.out) - 1; ; i-- {
			e.out[i]++
			if e.out[i] != 0 {
				break
			}
		}
	}
	for e.width < bottom {
		e.out = append(e.out, byte(e.low>>48))
		e.low = e.low << 8 % top
		e.width <<= 8
	}
}

// Interval encodes a choice that has count of total equally likely outcomes, from the given one on.
func (e *Encoder) Interval(first, count, total uint32) {
	step := e.width / uint64(total)
	e.narrow(step*uint64(first), step*uint64(count))
}

// Uniform encodes one of n equally likely values.
func (e *Encoder) Uniform(v, n uint32) { e.Interval(v, 1, n) }

// Raw encodes the low n bits of v as they are.
func (e *Encoder) Raw(v uint64, n int) {
	for ; n > 0; n -= 16 {
		chunk := min(n, 16)
		step := e.width >> chunk
		e.narrow(step*(v%(1<<chunk)), step)
		v >>= 16
	}
}

// Bit encodes a bit, and returns it.
func (e *Encoder) Bit(m *Bit, set bool) bool {
	if split := m.split(e.width); set {
		e.narrow(split, e.width-split)
	} else {
		e.narrow(0, split)
	}
	m.learn(set)
	return set
}

// Number encodes any number.
func (e *Encoder) Number(m *Number, v uint64) {
	length := bits.Len64(v)
	symbol := min(length, longLength)
	node := 1
	for shift := lengthBits - 1; shift >= 0; shift-- {
		bit := symbol >> shift & 1
		e.Bit(&m[node], bit != 0)
		node = 2*node + bit
	}
	if symbol == longLength {
		e.Uniform(uint32(length-longLength), 65-longLength)
	}
	e.Raw(v, length-1)
}

// A Decoder reads what an Encoder wrote. Given any other bytes it returns arbitrary values, within their ranges.
type Decoder struct {
	in            []byte
	read          int
	offset, width uint64
}

// lookahead is how many bytes a Decoder reads beyond the last that the Encoder wrote.
const lookahead = 6

// NewDecoder returns a decoder of b.
func NewDecoder(b []byte) *Decoder {
	d := &Decoder{in: b, width: 1}
	d.narrow(0, 1)
	d.offset = d.offset<<8 | d.next()
	d.width = top - 1
	d.offset = min(d.offset, d.width-1)
	return d
}

// Overrun reports whether more was decoded than the bytes hold.
func (d *Decoder) Overrun() bool { return d.read > len(d.in)+lookahead }

// Finished reports whether exactly as much was decoded as the bytes hold.
func (d *Decoder) Finished() bool { return d.read == len(d.in)+lookahead }

func (d *Decoder) next() uint64 {
	d.read++
	if d.read > len(d.in) {
		return 0
	}
	return uint64(d.in[d.read-1])
}

func (d *Decoder) narrow(start, width uint64) {
	d.offset = min(d.offset-start, width-1)
	d.width = width
	for d.width < bottom {
		d.offset = d.offset<<8 | d.next()
		d.width <<= 8
	}
}

// Interval decodes a choice. It calls find with one of the total outcomes, for the interval that holds it.
func (d *Decoder) Interval(total uint32, find func(outcome uint32) (first, count uint32)) {
	step := d.width / uint64(total)
	first, count := find(uint32(min(d.offset/step, uint64(total-1))))
	d.narrow(step*uint64(first), step*uint64(count))
}

// Uniform decodes one of n equally likely values.
func (d *Decoder) Uniform(n uint32) uint32 {
	step := d.width / uint64(n)
	v := min(d.offset/step, uint64(n-1))
	d.narrow(step*v, step)
	return uint32(v)
}

// Raw decodes n bits.
func (d *Decoder) Raw(n int) (v uint64) {
	for shift := 0; shift < n; shift += 16 {
		chunk := min(n-shift, 16)
		step := d.width >> chunk
		part := min(d.offset/step, 1<<chunk-1)
		d.narrow(step*part, step)
		v |= part << shift
	}
	return v
}

// Bit decodes a bit.
func (d *Decoder) Bit(m *Bit) bool {
	split := m.split(d.width)
	set := d.offset >= split
	if set {
		d.narrow(split, d.width-split)
	} else {
		d.narrow(0, split)
	}
	m.learn(set)
	return set
}

// Number decodes a number.
func (d *Decoder) Number(m *Number) uint64 {
	node := 1
	for node < len(m) {
		if d.Bit(&m[node]) {
			node = 2*node + 1
		} else {
			node = 2 * node
		}
	}
	length := node - len(m)
	if length == longLength {
		length += int(d.Uniform(65 - longLength))
	}
	if length == 0 {
		return 0
	}
	return 1<<(length-1) | d.Raw(length-1)
}
