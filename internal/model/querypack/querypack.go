// Package querypack is the form in which queries are stored, and sent between nodes.
//
// A Page has a Record for each of some queries, and then their names and requests, compressed together. So the
// coordinators can leave out queries, or all the text, by copying bytes. A road takes about 300 bytes, a fifth of its CBOR.
package querypack

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/gridline/gridline/internal/model/view"
)

// A Page is a count, that many records with their lengths, and their text, which may be absent.
type Page []byte

// maxTextBytes bounds a page's text once it is decompressed.
const maxTextBytes = 64 << 20

var errMalformed = errors.New("malformed page of queries")

// Stations link this package and never use it, so the compressor and decompressor are made when first needed.
var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2), zstd.WithWindowSize(1<<17))
		return e
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxTextBytes))
		return d
	})
)

// Pack returns the page of some queries.
func Pack(queries []*view.Query) Page {
	var records, texts coder
	ends := make([]int, len(queries))
	for i, q := range queries {
		records.query(q)
		texts.text(q)
		ends[i] = len(records.data)
	}
	each, start := make([]Record, len(queries)), 0
	for i, end := range ends {
		each[i], start = records.data[start:end], end
	}
	return Join(each, compressor().EncodeAll(texts.data, nil))
}

// Join is the inverse of Split. An empty record stands for a query that is left out, and keeps the others in step with the text.
func Join(records []Record, text []byte) Page {
	head, size := binary.AppendUvarint(nil, uint64(len(records))), len(text)
	for _, r := range records {
		head, size = binary.AppendUvarint(head, uint64(len(r))), size+len(r)
	}
	page := append(make(Page, 0, len(head)+size), head...)
	for _, r := range records {
		page = append(page, r...)
	}
	return append(page, text...)
}

// Split returns where each record begins, and then where the text does.
func (p Page) Split() (offsets []uint32, _ error) {
	c := coder{data: p, reading: true}
	offsets = make([]uint32, c.length(0)+1)
	total := 0
	for i := 1; i < len(offsets); i++ {
		total += c.length(0)
		offsets[i] = uint32(total)
	}
	if c.failed || total > len(c.data) {
		return nil, errMalformed
	}
	for i := range offsets {
		offsets[i] += uint32(len(p) - len(c.data))
	}
	return offsets, nil
}

// Unpack returns the page's queries, with nil for each that is left out. They share no memory with it.
func (p Page) Unpack() ([]*view.Query, error) {
	offsets, err := p.Split()
	if err != nil {
		return nil, err
	}
	queries := make([]*view.Query, len(offsets)-1)
	for i := range queries {
		if r := Record(p[offsets[i]:offsets[i+1]]); len(r) > 0 {
			if queries[i], err = r.Read(); err != nil {
				return nil, err
			}
		}
	}
	compressed := p[offsets[len(queries)]:]
	if len(compressed) == 0 {
		return queries, nil
	}
	texts := coder{reading: true}
	if texts.data, err = decompressor().DecodeAll(compressed, nil); err != nil {
		return nil, err
	}
	for _, q := range queries {
		if q == nil {
			q = new(view.Query)
		}
		texts.text(q)
	}
	return queries, texts.finish()
}

func (c *coder) text(q *view.Query) {
	c.string(&q.Name)
	if b := c.bytes(q.Request); c.reading && len(b) > 0 {
		q.Request = bytes.Clone(b)
	}
}

// A List is queries that are encoded as one page.
type List []view.Query

// MarshalBinary implements encoding.BinaryMarshaler.
func (l List) MarshalBinary() ([]byte, error) {
	queries := make([]*view.Query, len(l))
	for i := range l {
		queries[i] = &l[i]
	}
	return Pack(queries), nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (l *List) UnmarshalBinary(page []byte) error {
	queries, err := Page(page).Unpack()
	if err != nil || slices.Contains(queries, nil) {
		return cmp.Or(err, errMalformed)
	}
	*l = make(List, len(queries))
	for i, q := range queries {
		(*l)[i] = *q
	}
	return nil
}
