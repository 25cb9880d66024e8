package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/parquet-go/parquet-go"
)

// The columns, in the order of Bin's fields. Those before queryColumn are enough to tell which bins there are.
const (
	generationColumn = iota
	startColumn
	importedColumn
	queryColumn
	secondsColumn
	observedColumn
	countColumn
	weightColumn
	sumColumn
	slackColumn
	speedsColumn
	weightsColumn
	columns
)

// errDamaged matches the error of a file that was read, but does not hold bins.
var errDamaged = errors.New("damaged")

// A cursor reads the wanted bins of one file, in order. It decodes a column at a time, which is many times faster than a row at a time.
type cursor struct {
	history *History
	ctx     context.Context
	file    file
	want    *selection

	bins    []Bin // what is left of the current row group
	parquet *parquet.File
	group   int // the next

	buffer   []byte // the part of the file from bufferAt on
	bufferAt int64
	failure  error // of the store
	rows     []Bin
	speeds   []int32
	weights  []int64
}

// ReadAt implements io.ReaderAt.
func (c *cursor) ReadAt(b []byte, offset int64) (int, error) {
	if at := offset - c.bufferAt; at >= 0 && at+int64(len(b)) <= int64(len(c.buffer)) {
		return copy(b, c.buffer[at:]), nil
	}
	if err := c.history.Store.ReadAt(c.ctx, c.file.path, b, offset); err != nil {
		c.failure = err
		return 0, err
	}
	return len(b), nil
}

// fill reads on until there are bins, or the file ends.
func (c *cursor) fill() (err error) {
	defer func() {
		if reason := recover(); reason != nil { // the library does not expect every kind of damage
			err = fmt.Errorf("%v", reason)
		}
		if c.failure != nil {
			err = c.failure
		} else if err != nil {
			err = fmt.Errorf("%s is %w: %v", c.file.path, errDamaged, err)
		}
	}()
	if c.parquet == nil {
		const footerBytes = 64 << 10
		c.parquet, err = parquet.OpenFile(c, c.file.Size, parquet.SkipMagicBytes(true), parquet.SkipPageIndex(true),
			parquet.SkipBloomFilters(true), parquet.OptimisticRead(true), parquet.ReadBufferSize(footerBytes))
	}
	for ; err == nil && len(c.bins) == 0 && c.group < len(c.parquet.RowGroups()); c.group++ {
		chunks := c.parquet.RowGroups()[c.group].ColumnChunks()
		if first, last, _ := chunks[generationColumn].(*parquet.FileColumnChunk).Bounds(); c.want.hasAny(first.Uint64(), last.Uint64()) {
			err = c.decode(chunks)
		}
	}
	return err
}

// decode sets bins to those of a row group.
func (c *cursor) decode(chunks []parquet.ColumnChunk) error {
	wanted := columns
	if c.want.keysOnly {
		wanted = queryColumn
	}
	if err := c.prefetch(wanted); err != nil {
		return err
	}
	rows := int(chunks[generationColumn].NumValues())
	c.rows = slices.Grow(c.rows[:0], rows)[:rows]
	c.speeds, c.weights = c.speeds[:0], c.weights[:0]
	for column, chunk := range chunks[:wanted] {
		if err := c.decodeColumn(column, chunk); err != nil {
			return err
		}
	}
	c.bins = slices.DeleteFunc(c.rows, func(b Bin) bool { return !c.want.has(&b) })
	for i := range c.bins {
		if !c.want.keysOnly && !c.bins[i].consistent() {
			return errors.New("a bin's entries do not match its totals")
		}
	}
	return nil
}

// prefetch reads the first columns of the next row group with one call, since a bucket charges time and money for each.
func (c *cursor) prefetch(columns int) error {
	chunks := c.parquet.Metadata().RowGroups[c.group].Columns[:columns]
	var size int64
	for _, chunk := range chunks {
		size += chunk.MetaData.TotalCompressedSize
	}
	start := chunks[0].MetaData.DataPageOffset
	if start < 0 || start+size > c.file.Size {
		return errors.New("a row group lies outside the file")
	}
	buffer := slices.Grow(c.buffer[:0], int(size))[:size]
	c.buffer = nil
	_, err := c.ReadAt(buffer, start)
	c.buffer, c.bufferAt = buffer, start
	return err
}

func (c *cursor) decodeColumn(column int, chunk parquet.ColumnChunk) error {
	switch column {
	case speedsColumn:
		c.speeds = slices.Grow(c.speeds, int(chunk.NumValues()))
	case weightsColumn:
		c.weights = slices.Grow(c.weights, int(chunk.NumValues()))
	}
	pages := chunk.Pages()
	defer pages.Close()
	for rows := c.rows; len(rows) > 0; {
		page, err := pages.ReadPage()
		if err != nil {
			return err
		}
		err = c.decodePage(column, page, rows[:page.NumRows()])
		rows = rows[page.NumRows():]
		if parquet.Release(page); err != nil {
			return err
		}
	}
	return nil
}

func (c *cursor) decodePage(column int, page parquet.Page, rows []Bin) error {
	data := page.Data()
	switch column {
	case speedsColumn:
		c.speeds = splitLists(page, c.speeds, data.Int32(), func(row int, list []int32) { rows[row].Speeds = list })
	case weightsColumn:
		c.weights = splitLists(page, c.weights, data.Int64(), func(row int, list []int64) { rows[row].Weights = list })
	case observedColumn:
		for i, v := range data.Double() {
			rows[i].Observed = v
		}
	case queryColumn:
		values := make([]parquet.Value, len(rows))
		if _, err := page.Values().ReadValues(values); err != nil && err != io.EOF {
			return err
		}
		id := ""
		for i, v := range values {
			if string(v.ByteArray()) != id {
				id = string(v.ByteArray())
			}
			rows[i].Query = id
		}
	default:
		for i, v := range data.Int64() {
			rows[i].set(column, v)
		}
	}
	return nil
}

func (b *Bin) set(column int, v int64) {
	switch column {
	case generationColumn:
		b.Generation = uint64(v)
	case startColumn:
		b.StartMS = v
	case importedColumn:
		b.ImportedMS = v
	case secondsColumn:
		b.Seconds = v
	case countColumn:
		b.Count = uint64(v)
	case weightColumn:
		b.Weight = uint64(v)
	case sumColumn:
		b.Sum = uint64(v)
	case slackColumn:
		b.Slack = uint64(v)
	}
}

// splitLists appends a page's values to a buffer, and hands each row its part of that. A row begins at
// each repetition level of 0. If the definition level is 0 there too, its list is empty.
func splitLists[T any](page parquet.Page, buffer, values []T, set func(row int, list []T)) []T {
	buffer = append(buffer, values...)
	values = buffer[len(buffer)-len(values):]
	repetition, definition := page.RepetitionLevels(), page.DefinitionLevels()
	for row, at := 0, 0; at < len(repetition); row++ {
		levels := 1 + bytes.IndexByte(repetition[at+1:], 0)
		if levels == 0 {
			levels = len(repetition) - at
		}
		n := levels * int(definition[at])
		set(row, values[:n:n])
		values, at = values[n:], at+levels
	}
	return buffer
}
