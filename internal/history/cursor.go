package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"unsafe"

	"github.com/parquet-go/parquet-go"

	"github.com/gridline/gridline/internal/model/reading"
)

// The columns, in the order of Bin's fields.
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
	standingColumn
	refusedColumn
	savedInCellsColumn
	silentColumn
	arrivalColumn
	nextArrivalColumn
	manifestColumn
	partsColumn
	replacesColumn
	withoutHeadingColumn
	withoutClassColumn
	shedColumn
	cohortsColumn

	leastColumns = weightsColumn + 1 // of the oldest files
)

// keyColumns are enough to tell which bins there are.
var keyColumns = []int{generationColumn, startColumn, importedColumn, secondsColumn, countColumn, arrivalColumn, nextArrivalColumn, manifestColumn, replacesColumn}

// errDamaged matches the error of a file that was read, but does not hold bins.
var errDamaged = errors.New("damaged")

// A cursor reads the wanted bins of one file, in order. It decodes a column at a time, which is many times faster than a row at a time.
type cursor struct {
	history *History
	ctx     context.Context
	file    file
	want    *selection

	bins      []Bin  // what is left of the current row group
	cohorts   []byte // of the rows
	opened    bool
	parquet   *parquet.File // nil once the last row group has been read
	checksums []byte        // of the row groups; nil if the file has none
	group     int           // the next
	held      int           // bytes, about

	buffer   []byte // the part of the file from bufferAt on
	bufferAt int64
	failure  error // of the store
	rows     []Bin
	speeds   []int32
	weights  []int64
	silent   []int32
}

// load puts a part of the file into the buffer.
func (c *cursor) load(offset, size int64) error {
	if offset < 0 || size <= 0 || size > c.file.Size-offset {
		return errors.New("a part of it lies outside it")
	}
	c.buffer, c.bufferAt = slices.Grow(c.buffer[:0], int(size))[:size], offset
	c.failure = c.history.Store.ReadAt(c.ctx, c.file.path, c.buffer, offset)
	return c.failure
}

// ReadAt implements io.ReaderAt. The library sees only the buffer, which has been verified.
func (c *cursor) ReadAt(b []byte, offset int64) (int, error) {
	at := offset - c.bufferAt
	if at < 0 || at+int64(len(b)) > int64(len(c.buffer)) {
		return 0, errors.New("a page lies outside its row group")
	}
	return copy(b, c.buffer[at:]), nil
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
	if !c.opened {
		c.opened, err = true, c.open()
	}
	for err == nil && len(c.bins) == 0 && c.parquet != nil {
		if c.groupIsWanted() {
			err = c.decode(c.parquet.RowGroups()[c.group].ColumnChunks())
		}
		c.group++
		if c.group == len(c.parquet.RowGroups()) {
			c.parquet, c.buffer = nil, nil
		}
	}
	return err
}

// groupIsWanted reports whether the next row group can have a selected bin, going by the least and greatest values that the footer has
// for its columns.
func (c *cursor) groupIsWanted() bool {
	groups, want := c.parquet.RowGroups(), c.want
	first, last := bounds(groups[c.group], generationColumn)
	if c.checksums == nil { // without checksums a bound may be damaged, but then the neighbours' bounds are not
		if c.group > 0 {
			_, first = bounds(groups[c.group-1], generationColumn)
		}
		if c.group+1 < len(groups) {
			last, _ = bounds(groups[c.group+1], generationColumn)
		}
	}
	if firstMS, lastMS := bounds(groups[c.group], startColumn); c.checksums != nil && (reading.SecondOf(int64(lastMS)) < want.from || reading.SecondOf(int64(firstMS)) >= want.to) {
		return false
	}
	if c.checksums != nil && want.arrivingFrom != 0 && len(groups[c.group].ColumnChunks()) > nextArrivalColumn {
		_, lastStart := bounds(groups[c.group], startColumn)
		_, lastArrival := bounds(groups[c.group], arrivalColumn)
		_, lastNext := bounds(groups[c.group], nextArrivalColumn)
		if from := uint64(want.arrivingFrom.Millis()); max(lastStart, lastArrival) < from && lastNext <= from {
			return false
		}
	}
	firstImport, lastImport := bounds(groups[c.group], importedColumn)
	var replaces uint64
	if len(groups[c.group].ColumnChunks()) > replacesColumn {
		_, replaces = bounds(groups[c.group], replacesColumn)
	}
	return want.hasAny(first, last) && (!want.recorded || firstImport == 0 || replaces != 0) && lastImport >= uint64(want.since)
}

// decode sets bins to the wanted ones of a row group.
func (c *cursor) decode(chunks []parquet.ColumnChunk) error {
	if err := c.loadGroup(); err != nil {
		return err
	}
	rows := int(chunks[generationColumn].NumValues())
	c.rows = slices.Grow(c.rows[:0], rows)[:rows]
	c.speeds, c.weights, c.silent, c.cohorts = c.speeds[:0], c.weights[:0], c.silent[:0], c.cohorts[:0]
	for i := 0; i < rows && len(chunks) < len(leaves); i++ {
		c.rows[i] = Bin{Standing: unknownStanding}
		c.rows[i].forgetUnjudged()
	}
	for column, chunk := range chunks {
		if c.want.keysOnly && !slices.Contains(keyColumns, column) || c.want.forAnswers && (column == manifestColumn || column == partsColumn) {
			continue
		}
		if err := c.decodeColumn(column, chunk); err != nil {
			return err
		}
		// A wanted query may lie between a group's first and last without being in it.
		if column == generationColumn && c.checksums != nil && !slices.ContainsFunc(c.rows, func(b Bin) bool { return c.want.hasAny(b.Generation, b.Generation) }) {
			return nil
		}
	}
	c.bins = slices.DeleteFunc(c.rows, func(b Bin) bool { return !c.want.has(&b) || c.file.endsBefore(&b) })
	c.bins = slices.CompactFunc(c.bins, func(a, b Bin) bool { return a.key() == b.key() })
	for i := range c.bins {
		if c.history.Upgrade != nil {
			c.history.Upgrade(&c.bins[i])
		}
		if !c.want.keysOnly && !c.bins[i].consistent() {
			return errors.New("a bin's entries do not match its totals")
		}
	}
	return nil
}

// trim frees the rest of a row group of which few bins are wanted, since many files may be open at once. It returns the bytes that are still held.
func (c *cursor) trim() int {
	const perBin, perEntry, perGroup = int(unsafe.Sizeof(Bin{})), 4 + 8, 16 << 10
	if len(c.bins) == 0 {
		return 0
	}
	held := cap(c.buffer) + perBin*cap(c.rows) + perEntry*cap(c.speeds)
	if len(c.bins) < len(c.rows)/2 {
		c.bins = slices.Clone(c.bins)
		c.buffer, c.rows, c.speeds, c.weights, held = nil, nil, nil, nil, 0
		for i := range c.bins {
			b := &c.bins[i]
			b.Speeds, b.Weights = slices.Clone(b.Speeds), slices.Clone(b.Weights)
			held += perBin + perEntry*len(b.Speeds)
		}
	}
	if c.parquet != nil {
		held += perGroup * len(c.parquet.RowGroups())
	}
	return held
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
		parquet.Release(page)
		if err != nil {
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
	case silentColumn:
		c.silent = splitLists(page, c.silent, data.Int32(), func(row int, list []int32) { rows[row].SilentStations = list })
	case observedColumn:
		for i, v := range data.Double() {
			rows[i].Observed = v
		}
	case cohortsColumn:
		bytes, offsets := data.ByteArray()
		start := len(c.cohorts)
		c.cohorts = append(c.cohorts, bytes[offsets[0]:offsets[len(rows)]]...)
		for i := range rows {
			rows[i].Cohorts = nil
			if size := int(offsets[i+1] - offsets[i]); size > 0 {
				rows[i].Cohorts = c.cohorts[start+int(offsets[i]-offsets[0]):][:size:size]
			}
		}
	case queryColumn, manifestColumn, partsColumn:
		values := make([]parquet.Value, len(rows))
		if _, err := page.Values().ReadValues(values); err != nil && err != io.EOF {
			return err
		}
		text := ""
		for i, v := range values {
			if string(v.ByteArray()) != text {
				text = string(v.ByteArray())
			}
			rows[i].setText(column, text)
		}
	default:
		for i, v := range data.Int64() {
			rows[i].set(column, v)
		}
	}
	return nil
}

func (b *Bin) setText(column int, text string) {
	switch column {
	case queryColumn:
		b.Query = text
	case manifestColumn:
		b.Manifest = text
	case partsColumn:
		b.Parts = append([]byte(nil), text...)
	}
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
	case standingColumn:
		b.Standing = v
	case arrivalColumn:
		b.ArrivalMS = v
	case nextArrivalColumn:
		b.NextArrivalMS = v
	case replacesColumn:
		b.Replaces = v
	case withoutHeadingColumn:
		b.WithoutHeading = v
	case withoutClassColumn:
		b.WithoutClass = v
	case refusedColumn:
		b.Refused = uint64(v)
	case shedColumn:
		b.Shed = uint64(v)
	case savedInCellsColumn:
		b.SavedInCells = uint64(v)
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
