package wire

import (
	"errors"
	"sync"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/zstd"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/view"
)

// EncodeRow returns a row as it goes in view.Changes.Encoded.
func EncodeRow[K comparable, V any](key K, row V) []byte {
	return encodeView(encoding, map[K]V{key: row})
}

// sortedEncoding makes the same bytes of the same maps, so that their compressed size does not vary, and a simulation replays exactly.
var sortedEncoding, _ = cbor.EncOptions{Sort: cbor.SortBytewiseLexical}.EncMode()

func encodeView(mode cbor.EncMode, part any) []byte {
	encoded, err := mode.Marshal(part)
	if err != nil {
		panic(err) // every type in a view can be encoded
	}
	return encoded
}

var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2))
		return e
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(limits.MessageBytes), zstd.WithDecoderConcurrency(1))
		return d
	})
)

// Compress is for a large update that goes to many nodes. It arrives as it was before.
func (m *ViewUpdate) Compress() *ViewUpdate {
	m.Compressed, m.Update = compressor().EncodeAll(encodeView(sortedEncoding, m.Update), nil), nil
	return m
}

func (m *ViewUpdate) decodeRows() error {
	if m.Compressed != nil {
		encoded, err := decompressor().DecodeAll(m.Compressed, nil)
		if err := errors.Join(err, decoding.Unmarshal(encoded, &m.Update)); err != nil {
			return err
		}
		m.Compressed = nil
	}
	if m.Update == nil {
		return nil
	}
	return errors.Join(decodeRows(&m.Update.Groups), decodeRows(&m.Update.Nodes))
}

func decodeRows[K comparable, V any](c *view.Changes[K, V]) (err error) {
	for len(c.Encoded) > 0 && err == nil {
		c.Encoded, err = decoding.UnmarshalFirst(c.Encoded, &c.Put) // which adds to the map
	}
	c.Encoded = nil
	return err
}
