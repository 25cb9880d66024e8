package bitpack

import (
	"encoding/binary"
	"slices"
)

// AppendDistinct appends a column of any length whose values are wide, but of which few differ. An empty one takes no bytes.
//
// It is stored in chunks of MaxLen. Each has a number of values to be listed, those as varints,
// and a column of each value's place among all that have been listed.
func AppendDistinct[T ~uint64](b []byte, values []T) []byte {
	if len(values) == 0 {
		return b
	}
	// A map took six times as long as all the rest of a frame's compression. Where this table is crowded, a value is just listed again.
	const tableBits, probes, odd = 9, 4, 0x9e3779b97f4a7c15
	var table [1<<tableBits + probes]uint32 // a place plus 1
	var column Column
	listed := make([]T, 0, MaxLen)
	for chunk := range slices.Chunk(values, MaxLen) {
		before := len(listed)
		for i, v := range chunk {
			at := uint64(v) * odd >> (64 - tableBits)
			for last := at + probes - 1; at < last && table[at] != 0 && listed[table[at]-1] != v; {
				at++
			}
			if table[at] == 0 || listed[table[at]-1] != v {
				listed = append(listed, v)
				table[at] = uint32(len(listed))
			}
			column[i] = table[at] - 1
		}
		b = append(b, byte(len(listed)-before))
		for _, v := range listed[before:] {
			b = binary.AppendUvarint(b, uint64(v))
		}
		b = Append(b, column[:len(chunk)])
	}
	return b
}

// ReadDistinct reads what AppendDistinct has written into values, whose length must be the one that was written.
func ReadDistinct[T ~uint64](r *Reader, values []T) {
	if len(values) == 0 {
		return
	}
	listed := make([]T, 0, MaxLen)
	var column Column
	for chunk := range slices.Chunk(values, MaxLen) {
		for range r.Byte() {
			listed = append(listed, T(r.Uvarint()))
		}
		r.Column(column[:len(chunk)])
		for i, place := range column[:len(chunk)] {
			if int(place) >= len(listed) {
				r.Fail()
				return
			}
			chunk[i] = listed[place]
		}
	}
}

// SkipDistinct skips a column of the given number of values, as AppendDistinct wrote it.
func (r *Reader) SkipDistinct(values int) {
	for ; values > 0 && r.Err == nil; values -= MaxLen {
		for range r.Byte() {
			r.Uvarint()
		}
		r.SkipColumns(min(values, MaxLen))
	}
}
