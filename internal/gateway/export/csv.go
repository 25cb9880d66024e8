package export

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"
)

var errOtherColumns = errors.New("its columns are not those that this version exports")

func columnsOf(schema *parquet.Schema) (names []string) {
	for _, column := range schema.Fields() {
		names = append(names, column.Name())
	}
	return names
}

// columns are in the order of a row's fields.
var columns = columnsOf(schema)

var header = strings.Join(columns, ",") + "\n"

// canResume reports whether a file with some columns is an export. New columns go last, so an older one has only the first few.
func canResume(names []string) bool {
	least := slices.Index(columns, "standing")
	return len(names) >= least && len(names) <= len(columns) && slices.Equal(names, columns[:len(names)])
}

// A csvWriter remembers each column's last text, since most cells repeat the one above.
type csvWriter struct {
	to    io.Writer
	zone  *time.Location // nil for UTC
	lines []byte
	last  cells
	texts [width][]byte
}

func newCSV(w io.Writer) Writer { return &answerWriter{rowWriter: newCSVWriter(w)} }

func newCSVWriter(w io.Writer) *csvWriter { return &csvWriter{to: w, lines: []byte(header)} }

func (c *csvWriter) write(r *cells) error {
	lines := c.lines
	for i := range r {
		if cell := &r[i]; cell.present {
			if *cell != c.last[i] {
				c.last[i], c.texts[i] = *cell, cell.appendTo(c.texts[i][:0], kinds[i], cmp.Or(c.zone, time.UTC))
			}
			lines = append(lines, c.texts[i]...)
		}
		lines = append(lines, ',')
	}
	lines[len(lines)-1] = '\n'
	c.lines = lines
	if len(lines) < 64<<10 {
		return nil
	}
	return c.flush()
}

func (c *csvWriter) flush() error {
	_, err := c.to.Write(c.lines)
	c.lines = c.lines[:0]
	return err
}

func (c *csvWriter) Close() error { return c.flush() }

func (c *cell) appendTo(b []byte, k kind, zone *time.Location) []byte {
	switch k {
	case floatKind:
		return appendFloat(b, math.Float64frombits(c.number))
	case integerKind:
		return strconv.AppendInt(b, int64(c.number), 10)
	case timeKind:
		return time.UnixMilli(int64(c.number)).In(zone).AppendFormat(b, time.RFC3339Nano)
	case flagKind:
		return strconv.AppendBool(b, c.number != 0)
	}
	text := AsText(c.text)
	if strings.ContainsAny(text, ",\"\r\n") || strings.HasPrefix(text, " ") {
		text = `"` + strings.ReplaceAll(text, `"`, `""`) + `"`
	}
	return append(b, text...)
}

// appendFloat writes what strconv would, but is quicker for a speed, which has at most three decimals.
func appendFloat(b []byte, v float64) []byte {
	thousandths := uint64(v*1000 + 0.5)
	if !(v > 0 && v < 1e6) || float64(thousandths)/1000 != v {
		return strconv.AppendFloat(b, v, 'f', -1, 64)
	}
	b = strconv.AppendUint(b, thousandths/1000, 10)
	if rest := thousandths % 1000; rest > 0 {
		b = bytes.TrimRight(append(b, '.', byte('0'+rest/100), byte('0'+rest/10%10), byte('0'+rest%10)), "0")
	}
	return b
}

// AsText puts an apostrophe before a cell that a spreadsheet would otherwise run.
func AsText(cell string) string {
	if looksLikeFormula(cell) {
		return "'" + cell
	}
	return cell
}

// looksLikeFormula reports whether a spreadsheet would run a text. Apostrophes before it do not count, so that adding one can be undone.
func looksLikeFormula(text string) bool {
	text = strings.TrimLeft(text, "'")
	if text == "" || !strings.ContainsRune("=+-@\t\r", rune(text[0])) {
		return false
	}
	_, notNumber := strconv.ParseFloat(text, 64)
	return notNumber != nil
}

func parseCell(s string, k kind) (cell, error) {
	switch {
	case s == "":
		return cell{}, nil
	case k == floatKind:
		v, err := strconv.ParseFloat(s, 64)
		return float(v), err
	case k == integerKind:
		v, err := strconv.ParseInt(s, 10, 64)
		return integer(v), err
	case k == timeKind:
		v, err := time.Parse(time.RFC3339, s)
		return integer(v.UnixMilli()), err
	case k == flagKind:
		v, err := strconv.ParseBool(s)
		return flag(v), err
	case looksLikeFormula(s):
		s = strings.TrimPrefix(s, "'")
	}
	return text(s), nil
}

// readCSV calls f with each row of a table, which it must not change, and the offset at which that row begins.
func readCSV(table io.Reader, f func(*cells) error) error {
	lines := csv.NewReader(bufio.NewReaderSize(table, 64<<10))
	lines.ReuseRecord = true
	if header, err := lines.Read(); err != nil || !canResume(header) {
		return errOtherColumns
	}
	var r cells
	var last [width]string
	for {
		offset := lines.InputOffset()
		texts, err := lines.Read()
		if err == io.EOF {
			return nil
		}
		for i := 0; err == nil && i < len(texts); i++ {
			if texts[i] == "" && !optional[i] {
				err = fmt.Errorf("it has no %s", columns[i])
			} else if texts[i] != last[i] {
				last[i] = texts[i]
				r[i], err = parseCell(texts[i], kinds[i])
			}
		}
		if err != nil {
			return fmt.Errorf("the row at byte %d: %w", offset, err)
		}
		if err := f(&r); err != nil {
			return err
		}
	}
}
