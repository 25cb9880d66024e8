package node

import (
	"encoding/binary"
	"hash/crc32"
	"iter"

	"github.com/gridline/gridline/internal/platform/wire"
)

// A node's own files are sequences of records: a message as on the wire, after its length and its checksum.
const recordHeader = 8

func appendRecord(b []byte, m wire.Message) []byte {
	encoded := wire.EncodeOnce(m)
	b = binary.LittleEndian.AppendUint32(b, uint32(len(encoded)))
	b = binary.LittleEndian.AppendUint32(b, crc32.ChecksumIEEE(encoded))
	return append(b, encoded...)
}

// records yields the messages of a file up to the first that is torn or damaged.
func records(b []byte) iter.Seq[wire.Message] {
	return func(yield func(wire.Message) bool) {
		for len(b) >= recordHeader {
			size := int64(binary.LittleEndian.Uint32(b))
			if size > int64(len(b)-recordHeader) {
				return
			}
			encoded := b[recordHeader : recordHeader+size]
			if crc32.ChecksumIEEE(encoded) != binary.LittleEndian.Uint32(b[4:]) {
				return
			}
			if m, err := wire.Decode(encoded); err != nil || !yield(m) {
				return
			}
			b = b[recordHeader+size:]
		}
	}
}
