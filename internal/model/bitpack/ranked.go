package bitpack

import (
	"math/bits"
	"slices"
)

// Where values differ widely in size, each is written as its bit length and then its bits below the top one. The usual lengths
// are ranked by how common they are, and a rank r takes r zeros and a one. Such a column is:
//
//	the number of ranked lengths, or 0 if all values are 0 and nothing follows
//	those lengths, a byte each
//	the values, least significant bit first, each MaxLen up to a whole byte. One of any other length has the next rank, and then all its bits.

const (
	// RankedBits is the most that a value in a ranked column may have.
	RankedBits = 26

	maxRanks = 12
	// partBytes is more than MaxLen values take.
	partBytes = 1024
	// sampled is about how many values decide the ranks.
	sampled = 96
)

// A code turns the values of one length into bits.
type code struct {
	flip        uint64 // sets the rank's one, and clears the value's top bit
	shift, size uint32
}

// AppendRanked appends a column of any length. An empty one takes no bytes.
func AppendRanked(b []byte, values []uint32) []byte {
	if len(values) == 0 {
		return b
	}
	if !slices.ContainsFunc(values, func(v uint32) bool { return v != 0 }) {
		return append(b, 0)
	}
	start := len(b)
	b = appendRanks(append(b, 0), values)
	ranked := b[start+1:]
	b[start] = byte(len(ranked))

	var codes [32]code
	for length := range codes {
		codes[length] = code{1 << len(ranked), uint32(len(ranked) + 1), uint32(len(ranked) + 1 + RankedBits)}
	}
	for rank, length := range ranked {
		codes[length%32] = code{(1 | 1<<length) << rank, uint32(rank + 1), uint32(rank) + uint32(max(length, 1))}
	}
	for part := range slices.Chunk(values, MaxLen) {
		b = slices.Grow(b, partBytes)
		b = b[:len(b)+putCodes(b[len(b):cap(b)], part, &codes)]
	}
	return b
}

// appendRanks appends the lengths in a sample of the values, the commonest first.
func appendRanks(b []byte, values []uint32) []byte {
	var counts [32]uint16
	for i, step := 0, len(values)/sampled|1; i < len(values); i += step {
		counts[bits.Len32(values[i])%32]++
	}
	keys := make([]uint16, 0, len(counts))
	for length, count := range counts {
		// A length beside a sampled one is likely enough to be worth a rank.
		if near := counts[max(length-1, 0)] + counts[min(length+1, RankedBits)]; count > 0 || near > 0 && len(values) > 2*sampled && length <= RankedBits {
			keys = append(keys, ^(8*count+near)<<5|uint16(length))
		}
	}
	slices.Sort(keys)
	for _, key := range keys[:min(len(keys), maxRanks)] {
		b = append(b, byte(key%32))
	}
	return b
}

// putCodes returns how many bytes it has filled. It may overwrite eight more.
func putCodes(out []byte, values []uint32, codes *[32]code) int {
	var pending uint64
	var used, at uint
	for _, v := range values {
		c := &codes[(bits.Len32(2*v+1)-1)&31] // which spares a test for 0
		pending |= (uint64(v)<<(c.shift&63) ^ c.flip) << (used & 63)
		used += uint(c.size)
		le.PutUint64(out[at:at+8], pending)
		at += used / 8
		pending >>= used & 56
		used %= 8
	}
	return int(at + (used+7)/8)
}

// Ranked fills values from a column that AppendRanked made of as many.
func (r *Reader) Ranked(values []uint32) {
	if len(values) == 0 {
		return
	}
	ranked := r.Bytes(int(r.Byte()))
	if len(ranked) > maxRanks || len(ranked) > 0 && slices.Max(ranked) > RankedBits {
		r.Fail()
	}
	clear(values)
	if len(ranked) == 0 || r.Err != nil {
		return
	}
	var shapes [16]shape
	for rank := range shapes {
		s := &shapes[rank]
		s.size, s.mask = uint32(rank+1+RankedBits), 1<<RankedBits-1
		if rank < len(ranked) {
			s.top = 1 << ranked[rank] >> 1
			s.size, s.mask = uint32(rank)+uint32(max(ranked[rank], 1)), max(s.top, 1)-1
		}
	}
	var padded [partBytes + 8]byte
	for ; len(values) > 0; values = values[min(len(values), MaxLen):] {
		part := values[:min(len(values), MaxLen)]
		copy(padded[:len(part)*(len(shapes)+RankedBits)/8+1], r.Rest)
		r.Bytes(getCodes(part, &padded, &shapes))
	}
}

// A shape turns the bits after one rank into a value.
type shape struct{ size, mask, top, _ uint32 }

// getCodes returns how many bytes it has read.
func getCodes(values []uint32, in *[partBytes + 8]byte, shapes *[16]shape) int {
	var used uint32
	next := le.Uint64(in[:])
	for i := range values {
		// The rank comes from what is left of the last load, so that no load has to wait for another.
		word := le.Uint64(in[used/8%partBytes:]) >> (used % 8)
		rank := bits.TrailingZeros64(next|1<<15) & 15
		s := &shapes[rank]
		values[i] = uint32(word>>(rank+1))&s.mask | s.top
		next = word >> (s.size & 63)
		used += s.size
	}
	return int(used+7) / 8
}
