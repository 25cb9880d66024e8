package bitpack

import (
	"encoding/binary"
	"slices"
)

// AppendDistinct appends a column of any length whose values are wide, but of which few differ. An empty one takes no bytes.
//
// It is stored in chunks of MaxLen. Each has the number of the values that no earlier chunk had, those as varints,
// and a column of each value's place among all that have been listed.
func AppendDistinct[T ~uint64](b []byte, values []T) []byte {
	if len(values) == 0 {
		return b
	}
	places := map[T]uint32{}
	var column Column
	var added [MaxLen]T
	for chunk := range slices.Chunk(values, MaxLen) {
		news := added[:0]
		for i, v := range chunk {
			place, listed := places[v]
			if !listed {
				place = uint32(len(places))
				places[v], news = place, append(news, v)
			}
			column[i] = place
		}
		b = append(b, byte(len(news)))
		for _, v := range news {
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

// SkipDistinct passes a column that AppendDistinct made of so many values.
func (r *Reader) SkipDistinct(values int) {
	for ; values > 0 && r.Err == nil; values -= MaxLen {
		for range r.Byte() {
			r.Uvarint()
		}
		r.SkipColumns(min(values, MaxLen))
	}
}
