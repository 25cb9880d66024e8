package export

import (
	"bytes"
	"cmp"
	"io"
	"math"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/zstd"

	"github.com/gridline/gridline/internal/quantile/parallel"
)

const (
	// rowGroup bounds the rows that wait in memory.
	rowGroup = 250_000
	// rowBatch is how many rows are handed to the library at a time.
	rowBatch = 512
	// pieceBytes is how much of a log one thread converts at a time, which is about 100,000 rows.
	pieceBytes = 16 << 20
	// maxConverters is more than it takes to keep up with a stream.
	maxConverters = 16
	// mostAhead is how many encoded pieces may wait in memory, at about 2 MB each.
	mostAhead = 128
)

var compression = parquet.Compression(&zstd.Codec{Level: zstd.SpeedFastest})

// A parquetWriter writes rows of answers to a Parquet file, a batch of columns at a time.
type parquetWriter struct {
	file    *parquet.GenericWriter[row]
	batch   [width][]parquet.Value
	texts   []byte               // of the batch
	last    cells                // the previous row; most cells repeat the cell above
	values  [width]parquet.Value // the Parquet values of last
	grouped int                  // rows in the open row group
}

func newParquet(w io.Writer) Writer { return &answerWriter{rowWriter: newParquetWriter(w)} }

func newParquetWriter(w io.Writer) *parquetWriter {
	return &parquetWriter{file: parquet.NewGenericWriter[row](w, compression)}
}

func (p *parquetWriter) write(r *cells) error {
	for i := range r {
		if r[i] != p.last[i] || len(p.batch[i]) == 0 {
			p.remember(i, r[i])
		}
		p.batch[i] = append(p.batch[i], p.values[i])
	}
	if len(p.batch[0]) < rowBatch {
		return nil
	}
	return p.flush()
}

func (p *parquetWriter) remember(column int, c cell) {
	var v parquet.Value
	defined := 0
	if c.present {
		v = p.value(&c, kinds[column])
		if optional[column] {
			defined = 1
		}
	}
	p.last[column], p.values[column] = c, v.Level(0, defined, column)
}

func (p *parquetWriter) value(c *cell, k kind) parquet.Value {
	switch k {
	case floatKind:
		return parquet.DoubleValue(math.Float64frombits(c.number))
	case flagKind:
		return parquet.BooleanValue(c.number != 0)
	case textKind:
		p.texts = append(p.texts, c.text...)
		return parquet.ByteArrayValue(p.texts[len(p.texts)-len(c.text):])
	}
	return parquet.Int64Value(int64(c.number))
}

func cellOf(v parquet.Value) cell {
	switch {
	case v.IsNull():
		return cell{}
	case v.Kind() == parquet.ByteArray:
		return text(v.String())
	case v.Kind() == parquet.Double:
		return float(v.Double())
	case v.Kind() == parquet.Boolean:
		return flag(v.Boolean())
	}
	return integer(v.Int64())
}

func (p *parquetWriter) flush() error {
	if len(p.batch[0]) == 0 {
		return nil
	}
	p.grouped += len(p.batch[0])
	for i, column := range p.file.ColumnWriters() {
		if _, err := column.WriteRowValues(p.batch[i]); err != nil {
			return err
		}
		p.batch[i] = p.batch[i][:0]
	}
	p.texts = p.texts[:0]
	if p.grouped < rowGroup {
		return nil
	}
	p.grouped = 0
	return p.file.Flush()
}

func (p *parquetWriter) Close() error { return cmp.Or(p.flush(), p.file.Close()) }

// copyGroups appends row groups as they are, without decoding them.
func (p *parquetWriter) copyGroups(groups []parquet.RowGroup) error {
	for _, group := range groups {
		if _, err := p.file.WriteRowGroup(group); err != nil {
			return err
		}
	}
	return nil
}

// A conversion records how much of a growing log has been converted to Parquet for good. Only the rest needs to be encoded again.
type conversion struct {
	logBytes int64              // after the header
	groups   int                // of the Parquet file
	ahead    []parquet.RowGroup // finished row groups that follow the file's, and are in no file yet

	repeated time.Duration // time that the last conversion spent on work that the next will do again
}

// encodeAhead encodes some of a log's whole pieces, so that little is left for extend.
func (c *conversion) encodeAhead(log *io.SectionReader, pieceBytes int64) error {
	pieces, err := divide(log, int64(len(header))+c.logBytes, pieceBytes)
	if err != nil {
		return err
	}
	pieces = pieces[:min(len(pieces)-1, max(0, mostAhead-len(c.ahead)))]
	return encodeEach(pieces, func(i int, groups []parquet.RowGroup) error {
		c.logBytes, c.ahead = c.logBytes+pieces[i].Size(), append(c.ahead, groups...)
		return nil
	})
}

// extend writes a Parquet file with all of a log, given the row groups of the file that the last call wrote.
func (c *conversion) extend(to io.Writer, log *io.SectionReader, earlier []parquet.RowGroup, pieceBytes int64) error {
	began := time.Now()
	table := newParquetWriter(to)
	pieces, err := divide(log, int64(len(header))+c.logBytes, pieceBytes)
	if err = cmp.Or(err, table.copyGroups(slices.Concat(earlier[:c.groups], c.ahead))); err != nil {
		return err
	}
	c.groups, c.ahead, c.repeated = c.groups+len(c.ahead), nil, time.Since(began)
	err = encodeEach(pieces, func(i int, groups []parquet.RowGroup) error {
		if i < len(pieces)-1 { // the last is not whole, and will be encoded again
			c.logBytes, c.groups = c.logBytes+pieces[i].Size(), c.groups+len(groups)
		}
		return table.copyGroups(groups)
	})
	if len(pieces) == 1 {
		c.repeated = time.Since(began)
	}
	return cmp.Or(err, table.Close())
}

// encodeEach encodes pieces side by side, and hands them over in order until one fails.
func encodeEach(pieces []*io.SectionReader, take func(i int, groups []parquet.RowGroup) error) (err error) {
	encoded, failures := make([][]parquet.RowGroup, len(pieces)), make([]error, len(pieces))
	parallel.InOrder(min(runtime.GOMAXPROCS(0), maxConverters), len(pieces), func(i int) {
		encoded[i], failures[i] = encode(pieces[i])
	}, func(i int) {
		if err = cmp.Or(err, failures[i]); err == nil {
			err = take(i, encoded[i])
		}
		encoded[i] = nil
	})
	return err
}

// divide cuts a log, from an offset on, into pieces of whole lines.
func divide(log *io.SectionReader, from, pieceBytes int64) (pieces []*io.SectionReader, _ error) {
	for log.Size()-from >= pieceBytes {
		end, err := endOfLastLine(log, from+pieceBytes)
		if err != nil || end <= from {
			return nil, cmp.Or(err, errOtherColumns)
		}
		pieces, from = append(pieces, io.NewSectionReader(log, from, end-from)), end
	}
	return append(pieces, io.NewSectionReader(log, from, log.Size()-from)), nil
}

// encode makes lines of CSV into row groups in memory.
func encode(lines io.Reader) ([]parquet.RowGroup, error) {
	var encoded bytes.Buffer
	table := newParquetWriter(&encoded)
	err := readCSV(io.MultiReader(strings.NewReader(header), lines), func(r *cells) error { return table.write(r) })
	if err = cmp.Or(err, table.Close()); err != nil {
		return nil, err
	}
	return groupsOf(bytes.NewReader(encoded.Bytes()), int64(encoded.Len()))
}

func groupsOf(file io.ReaderAt, size int64) ([]parquet.RowGroup, error) {
	opened, err := parquet.OpenFile(file, size)
	if err != nil {
		return nil, err
	}
	if !canResume(columnsOf(opened.Schema())) {
		return nil, errOtherColumns
	}
	return opened.RowGroups(), nil
}

func parquetToCSV(path string, to io.Writer) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	groups, err := groupsOf(file, sizeOf(path))
	table := newCSVWriter(to)
	for i := 0; err == nil && i < len(groups); i++ {
		err = copyRows(table, groups[i])
	}
	return cmp.Or(err, table.flush())
}

func copyRows(to rowWriter, group parquet.RowGroup) error {
	reader := parquet.NewRowGroupReader(group, schema)
	defer reader.Close()
	var r cells
	_, err := parquet.CopyRows(parquet.RowWriterFunc(func(rows []parquet.Row) (n int, err error) {
		for ; err == nil && n < len(rows); n++ {
			for i, v := range rows[n] {
				r[i] = cellOf(v)
			}
			err = to.write(&r)
		}
		return n, err
	}), reader)
	return err
}
