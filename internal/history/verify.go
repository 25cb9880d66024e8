package history

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// Parquet has checksums of the pages' data, but none of their headers or of the footer, and the library believes both.
// So a file has its own, just before the footer, where other readers do not look:
//
//	row groups | a checksum of each | their number | a checksum of the footer | checksumsMark | footer
//
// Each takes 8 bytes. Nothing is decoded before its checksum has been compared.
//
// A file without the mark is from an earlier version. Parquet says most things twice, and the writer has only one way to
// lay out a file, so the footer and the pages' headers are also compared with each other and with that layout.
const (
	checksumsMark = "gridline"
	trailerBytes  = 3 * 8 // from the number of checksums to the footer
	magicBytes    = 4     // at each end of a file
)

// withChecksums returns a copy of a Parquet file, with checksums.
func withChecksums(data []byte) ([]byte, error) {
	f, err := parquet.OpenFile(bytes.NewReader(data), int64(len(data)), parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
	if err != nil {
		return nil, err
	}
	footerAt, groups := len(data)-int(footerLength(data)), f.Metadata().RowGroups
	file := append(make([]byte, 0, len(data)+8*len(groups)+trailerBytes), data[:footerAt]...)
	for i := range groups {
		start, size := extent(&groups[i])
		file = binary.LittleEndian.AppendUint64(file, xxhash.Sum64(data[start:start+size]))
	}
	file = binary.LittleEndian.AppendUint64(file, uint64(len(groups)))
	file = binary.LittleEndian.AppendUint64(file, xxhash.Sum64(data[footerAt:]))
	return append(append(file, checksumsMark...), data[footerAt:]...), nil
}

// footerLength takes the end of a file, and returns the length of all from the footer on.
func footerLength(end []byte) int64 {
	return int64(binary.LittleEndian.Uint32(end[len(end)-magicBytes-4:])) + 4 + magicBytes
}

// extent returns where a row group lies in its file.
func extent(group *format.RowGroup) (start, size int64) {
	for i := range group.Columns {
		size += group.Columns[i].MetaData.TotalCompressedSize
	}
	return group.Columns[0].MetaData.DataPageOffset, size
}

// open reads and verifies the footer.
func (c *cursor) open() error {
	const usualFooter = 64 << 10
	if _, err := c.end(min(usualFooter, c.file.Size)); err != nil {
		return err
	}
	end, err := c.end(4 + magicBytes)
	if err != nil {
		return err
	}
	length := footerLength(end)
	if end, err = c.end(trailerBytes + length); err != nil {
		return err
	}
	if footer := end[trailerBytes:]; string(end[16:trailerBytes]) == checksumsMark {
		groups := int64(binary.LittleEndian.Uint64(end))
		if xxhash.Sum64(footer) != binary.LittleEndian.Uint64(end[8:]) || groups <= 0 || groups > length {
			return errors.New("the footer does not match its checksum")
		}
		if end, err = c.end(8*groups + trailerBytes + length); err != nil {
			return err
		}
		c.checksums = slices.Clone(end[:8*groups])
	} else if _, err := skipThrift(footer); err != nil {
		return err
	}
	f, err := parquet.OpenFile(c, c.file.Size, parquet.SkipMagicBytes(true), parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
	if err != nil {
		return err
	}
	if !c.laidOutAsWritten(f) {
		return errors.New("the footer is not as it was written")
	}
	c.parquet = f
	return nil
}

// end returns the last bytes of the file.
func (c *cursor) end(size int64) ([]byte, error) {
	if size > int64(len(c.buffer)) {
		if err := c.load(c.file.Size-size, size); err != nil {
			return nil, err
		}
	}
	return c.buffer[int64(len(c.buffer))-size:], nil
}

// skipThrift returns the length of the structure with which some bytes begin. The library allocates as much as
// a list claims to need before it reads it, which is safe only once the list is known to be there.
func skipThrift(b []byte) (int, error) { return decodeThrift(b, &struct{}{}) }

func decodeThrift(b []byte, into any) (int, error) {
	r := new(thrift.CompactProtocol).NewReaderFromBytes(b)
	err := thrift.NewDecoder(r).Decode(into)
	return r.BytesRead(), err
}

// leaves are the columns as they are written.
var leaves = func() (all []parquet.LeafColumn) {
	schema := parquet.SchemaOf(Bin{})
	for _, path := range schema.Columns() {
		leaf, _ := schema.Lookup(path...)
		leaf.Path = path
		all = append(all, leaf)
	}
	return all
}()

// laidOutAsWritten reports whether a footer has the first columns of a Bin, one after another, and the generations that the file's name has.
func (c *cursor) laidOutAsWritten(f *parquet.File) bool {
	columns := len(f.Schema().Columns())
	if columns < leastColumns || columns > len(leaves) {
		return false
	}
	for _, want := range leaves[:columns] {
		got, found := f.Schema().Lookup(want.Path...)
		if !found || got.ColumnIndex != want.ColumnIndex || got.Node.Type().Kind() != want.Node.Type().Kind() ||
			got.MaxDefinitionLevel != want.MaxDefinitionLevel || got.MaxRepetitionLevel != want.MaxRepetitionLevel {
			return false
		}
	}
	at, rows, generation := int64(magicBytes), int64(0), c.file.first
	for i, group := range f.Metadata().RowGroups {
		for column, chunk := range group.Columns {
			m := &chunk.MetaData
			start := m.DataPageOffset
			if m.DictionaryPageOffset != 0 {
				start = m.DictionaryPageOffset
			}
			if start != at || m.Codec != format.Zstd || m.TotalCompressedSize <= 0 || column < speedsColumn && m.NumValues != group.NumRows {
				return false
			}
			at += m.TotalCompressedSize
		}
		first, last := bounds(f.RowGroups()[i], generationColumn)
		if len(group.Columns) != columns || first < generation || last < first || i == 0 && first != generation {
			return false
		}
		rows, generation = rows+group.NumRows, last
	}
	return rows == f.NumRows() && generation == c.file.last && (c.checksums == nil || len(c.checksums) == 8*len(f.RowGroups()))
}

// bounds returns the least and the greatest number in a column.
func bounds(group parquet.RowGroup, column int) (least, greatest uint64) {
	a, b, _ := group.ColumnChunks()[column].(*parquet.FileColumnChunk).Bounds()
	return a.Uint64(), b.Uint64()
}

// loadGroup reads the next row group with one call, since a bucket charges time and money for each, and verifies it.
func (c *cursor) loadGroup() error {
	group := &c.parquet.Metadata().RowGroups[c.group]
	if err := c.load(extent(group)); err != nil {
		return err
	}
	if c.checksums != nil {
		if xxhash.Sum64(c.buffer) != binary.LittleEndian.Uint64(c.checksums[8*c.group:]) {
			return errors.New("a row group does not match its checksum")
		}
		return nil
	}
	rest := c.buffer
	for column := range group.Columns {
		m := &group.Columns[column].MetaData
		if !pagesAgree(rest[:m.TotalCompressedSize], m, group.NumRows) {
			return errors.New("a column's pages do not match the footer")
		}
		rest = rest[m.TotalCompressedSize:]
	}
	return nil
}

// pagesAgree reports whether the pages of a column match their own checksums, and add up to what the footer says.
func pagesAgree(pages []byte, m *format.ColumnMetaData, rows int64) bool {
	values, size := m.NumValues, m.TotalUncompressedSize
	for len(pages) > 0 {
		var h format.PageHeader
		n, err := decodeThrift(pages, &h)
		if err != nil || h.CompressedPageSize < 0 || int(h.CompressedPageSize) > len(pages)-n {
			return false
		}
		if crc32.ChecksumIEEE(pages[n:][:h.CompressedPageSize]) != uint32(h.CRC) {
			return false
		}
		if data := h.DataPageHeaderV2; data.Valid {
			if !slices.Contains(m.Encoding, data.V.Encoding) {
				return false
			}
			values, rows = values-int64(data.V.NumValues), rows-int64(data.V.NumRows)
		}
		pages, size = pages[n+int(h.CompressedPageSize):], size-int64(n)-int64(h.UncompressedPageSize)
	}
	return values == 0 && rows == 0 && size == 0
}
