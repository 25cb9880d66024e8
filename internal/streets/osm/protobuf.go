package osm

import (
	"iter"

	"google.golang.org/protobuf/encoding/protowire"
)

// A field of a protocol buffer is a number or some bytes.
type field struct {
	number protowire.Number
	value  uint64
	bytes  []byte // nil for a number
}

func (b *block) fields(message []byte) iter.Seq[field] {
	return func(yield func(field) bool) {
		for len(message) > 0 {
			number, kind, n := protowire.ConsumeTag(message)
			f, size := field{number: number}, -1
			switch {
			case n < 0:
			case kind == protowire.VarintType:
				f.value, size = protowire.ConsumeVarint(message[n:])
			case kind == protowire.BytesType:
				f.bytes, size = protowire.ConsumeBytes(message[n:])
			default:
				size = protowire.ConsumeFieldValue(number, kind, message[n:])
			}
			if size < 0 {
				b.err = errMalformed
				return
			}
			message = message[n+size:]
			if !yield(f) {
				return
			}
		}
	}
}

// appendValues adds the numbers of a repeated field, whether it is packed or not.
func (b *block) appendValues(values []uint64, f field) []uint64 {
	if f.bytes == nil {
		return append(values, f.value)
	}
	for packed := f.bytes; len(packed) > 0; {
		value, n := protowire.ConsumeVarint(packed)
		if n < 0 {
			b.err = errMalformed
			break
		}
		values, packed = append(values, value), packed[n:]
	}
	return values
}
