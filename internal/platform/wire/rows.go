package wire

import (
	"errors"

	"github.com/gridline/gridline/internal/model/view"
)

// EncodeRow returns a row as it goes in view.Changes.Encoded.
func EncodeRow[K comparable, V any](key K, row V) []byte {
	encoded, err := encoding.Marshal(map[K]V{key: row})
	if err != nil {
		panic(err) // every type in a view can be encoded
	}
	return encoded
}

func (m *ViewUpdate) decodeRows() error {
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
