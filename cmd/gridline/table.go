package main

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strconv"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/gridline/gridline/internal/gateway/export"
)

// A table is rows whose columns are those that any row has. So nothing can be written before the last row has come, and until then
// the rows wait in a spool, at a few bytes a cell. Each cell is a number, whose meaning its column's kind gives.
type table struct {
	zone       *time.Location
	columns    []column // in the order in which they came
	order      []int    // in which they are shown
	texts      []string
	indexes    map[string]int64 // into texts
	rows       int
	shapeTypes []string // as GeoJSON names them, each once

	spool   io.ReadWriter
	spooled *bufio.Writer
	row     []byte // the last, which is not in the spool yet
	last    int    // the column of its last cell, or -1
}

type column struct {
	name columnName
	kind columnKind
	next int // the column that followed it the last time, and probably will again
}

// A columnName is in parts, so that they need not be joined for each cell.
type columnName [3]string

func (n columnName) String() string { return n[0] + n[1] + n[2] }

type columnKind int

const (
	ofText        columnKind = iota // an index into texts
	ofTime                          // Unix milliseconds
	ofWhole                         // the number itself
	ofThousandths                   // of a number
	ofShape                         // an index into texts, of a shape in Well-Known Binary; only Parquet has such columns
)

// newRow begins another row.
func (t *table) newRow() {
	t.spoolRow()
	t.rows, t.last = t.rows+1, -1
}

func (t *table) spoolRow() {
	if t.spooled == nil {
		t.spooled = bufio.NewWriterSize(t.spool, 1<<20)
	}
	if len(t.row) > 0 {
		_, _ = t.spooled.Write(append(binary.AppendUvarint(t.spooled.AvailableBuffer(), uint64(len(t.row))), t.row...)) // it keeps its first error
	}
	t.row = t.row[:0]
}

// setCell gives the last row a cell. A new column goes after that of the row's previous cell.
func (t *table) setCell(name columnName, kind columnKind, value int64) {
	at := 0
	if t.last >= 0 {
		at = t.columns[t.last].next
	}
	if at >= len(t.columns) || t.columns[at].name != name {
		at = slices.IndexFunc(t.columns, func(c column) bool { return c.name == name })
		if at < 0 {
			at, t.columns = len(t.columns), append(t.columns, column{name: name, kind: kind})
			t.order = slices.Insert(t.order, slices.Index(t.order, t.last)+1, at)
		}
	}
	if t.last >= 0 {
		t.columns[t.last].next = at
	}
	t.row, t.last = binary.AppendVarint(binary.AppendUvarint(t.row, uint64(at)), value), at
}

// set is setCell for a string, an int64 or a time.
func (t *table) set(name string, value any) {
	switch v := value.(type) {
	case string:
		t.setCell(columnName{name}, ofText, t.indexOf(v))
	case int64:
		t.setCell(columnName{name}, ofWhole, v)
	case time.Time:
		t.setCell(columnName{name}, ofTime, v.UnixMilli())
	}
}

func (t *table) indexOf(text string) int64 {
	index, known := t.indexes[text]
	if !known {
		index, t.texts = int64(len(t.texts)), append(t.texts, text)
		t.indexes[text] = index
	}
	return index
}

func (t *table) names() (names []string) {
	for _, i := range t.order {
		names = append(names, t.columns[i].name.String())
	}
	return names
}

type cell struct {
	kind    columnKind
	present bool
	value   int64
}

// eachRow visits the rows' cells in the order in which they are shown. It can be called only once.
func (t *table) eachRow(visit func([]cell) error) error {
	t.spoolRow()
	err := t.spooled.Flush()
	if file, ok := t.spool.(io.Seeker); ok && err == nil {
		_, err = file.Seek(0, io.SeekStart)
	}
	in, cells, place := bufio.NewReaderSize(t.spool, 1<<20), make([]cell, len(t.order)), make([]int, len(t.order))
	for at, i := range t.order {
		place[i] = at
	}
	for row := 0; row < t.rows && err == nil; row++ {
		size, _ := binary.ReadUvarint(in) // Peek fails too
		data, err := in.Peek(max(1, int(size)))
		if err != nil {
			return err
		}
		for clear(cells); len(data) > 0; {
			i, n := binary.Uvarint(data)
			value, m := binary.Varint(data[n:])
			cells[place[i]], data = cell{t.columns[i].kind, true, value}, data[n+m:]
		}
		_, _ = in.Discard(int(size))
		if err := visit(cells); err != nil {
			return err
		}
	}
	return err
}

// writeText writes the rows as lines. Shown says how each text is written.
func (t *table) writeText(out io.Writer, separator byte, timeLayout string, shown func(string) string) error {
	texts := make([]string, len(t.texts))
	for i, text := range t.texts {
		texts[i] = shown(text)
	}
	var line []byte
	return t.eachRow(func(cells []cell) error {
		line = line[:0]
		for _, c := range cells {
			switch {
			case !c.present:
			case c.kind == ofText:
				line = append(line, texts[c.value]...)
			case c.kind == ofTime:
				line = time.UnixMilli(c.value).In(t.zone).AppendFormat(line, timeLayout)
			case c.kind == ofWhole:
				line = strconv.AppendInt(line, c.value, 10)
			default:
				line = appendThousandths(line, c.value)
			}
			line = append(line, separator)
		}
		line[len(line)-1] = '\n'
		_, err := out.Write(line)
		return err
	})
}

func appendThousandths(b []byte, n int64) []byte {
	if n < 0 {
		b, n = append(b, '-'), -n
	}
	b, n = strconv.AppendInt(b, n/1000, 10), n%1000
	if n > 0 {
		b = append(b, '.')
	}
	for ; n > 0; n = n % 100 * 10 {
		b = append(b, byte('0'+n/100))
	}
	return b
}

func (t *table) writeCSV(file io.Writer) error {
	asLine := func(cells ...string) string {
		var line bytes.Buffer
		_ = csv.NewWriter(&line).WriteAll([][]string{cells})
		return line.String()[:line.Len()-1]
	}
	out := bufio.NewWriterSize(file, 1<<20)
	fmt.Fprintln(out, asLine(t.names()...))
	if err := t.writeText(out, ',', time.RFC3339, func(text string) string { return asLine(export.AsText(text)) }); err != nil {
		return err
	}
	return out.Flush()
}

// writeParquet makes a struct type for the schema, since only that keeps the order of the columns.
func (t *table) writeParquet(out io.Writer) error {
	const groupRows, rowsAtOnce = 100_000, 256
	samples := [...]any{ofText: new(string), ofTime: new(time.Time), ofWhole: new(int64), ofThousandths: new(float64), ofShape: new([]byte)}
	var fields []reflect.StructField
	options := []parquet.WriterOption{parquet.Compression(&parquet.Zstd), parquet.MaxRowsPerRowGroup(groupRows)}
	for _, i := range t.order {
		c := &t.columns[i]
		if c.kind == ofShape { // which makes the file GeoParquet, in longitude and latitude
			types, _ := json.Marshal(t.shapeTypes)
			options = append(options, parquet.KeyValueMetadata("geo", fmt.Sprintf(`{"version":"1.0.0","primary_column":%q,"columns":{%[1]q:{"encoding":"WKB","geometry_types":%s}}}`, c.name, types)))
		}
		fields = append(fields, reflect.StructField{Name: fmt.Sprint("F", i), Type: reflect.TypeOf(samples[c.kind]), Tag: reflect.StructTag(fmt.Sprintf("parquet:%q", c.name))})
	}
	texts := make([]parquet.Value, len(t.texts))
	for i, text := range t.texts {
		texts[i] = parquet.ByteArrayValue([]byte(text))
	}
	w := parquet.NewWriter(out, append(options, parquet.SchemaOf(reflect.New(reflect.StructOf(fields)).Interface()))...)
	rows, done := make([]parquet.Row, rowsAtOnce), 0
	err := t.eachRow(func(cells []cell) (err error) {
		at := done % rowsAtOnce
		rows[at] = rows[at][:0]
		for i, c := range cells {
			value, level := parquet.DoubleValue(float64(c.value)/1000), 1
			switch {
			case !c.present:
				value, level = parquet.NullValue(), 0
			case c.kind == ofText, c.kind == ofShape:
				value = texts[c.value]
			case c.kind == ofTime:
				value = parquet.Int64Value(time.UnixMilli(c.value).UnixNano())
			case c.kind == ofWhole:
				value = parquet.Int64Value(c.value)
			}
			rows[at] = append(rows[at], value.Level(0, level, i))
		}
		done++
		if at == rowsAtOnce-1 || done == t.rows {
			_, err = w.WriteRows(rows[:at+1])
		}
		return err
	})
	if err != nil {
		return err
	}
	return w.Close()
}
