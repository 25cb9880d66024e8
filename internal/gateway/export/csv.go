package export

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/gridline/gridline/api"
)

var errOtherColumns = errors.New("its columns are not those that this version exports")

func columnsOf(schema *parquet.Schema) (names []string) {
	for _, column := range schema.Fields() {
		names = append(names, column.Name())
	}
	return names
}

// columns are in the order of a row's fields.
var columns = columnsOf(parquet.SchemaOf(row{}))

// canResume reports whether a file with some columns is an export. New columns go last, so an older one has only the first few.
func canResume(names []string) bool {
	least := slices.Index(columns, "standing")
	return len(names) >= least && len(names) <= len(columns) && slices.Equal(names, columns[:len(names)])
}

type csvWriter struct{ rows *csv.Writer }

func newCSV(w io.Writer) Writer { return newCSVWriter(w) }

func newCSVWriter(w io.Writer) csvWriter {
	c := csvWriter{csv.NewWriter(w)}
	_ = c.rows.Write(columns) // flush reports any error
	return c
}

func (c csvWriter) Write(a *api.Answer) error { return c.write(rowsOf(a)) }

func (c csvWriter) write(rows []row) error {
	cells := make([]string, len(columns))
	for i := range rows {
		fields := reflect.ValueOf(&rows[i]).Elem()
		for j := range cells {
			cells[j] = formatCell(fields.Field(j))
		}
		if err := c.rows.Write(cells); err != nil {
			return err
		}
	}
	return nil
}

func (c csvWriter) flush() error {
	c.rows.Flush()
	return c.rows.Error()
}

func (c csvWriter) Close() error { return c.flush() }

func formatCell(field reflect.Value) string {
	if field = reflect.Indirect(field); !field.IsValid() {
		return ""
	}
	switch v := field.Interface().(type) {
	case time.Time:
		return v.UTC().Format(time.RFC3339Nano)
	case float64:
		return strconv.FormatFloat(v, 'f', -1, 64)
	case string:
		return AsText(v)
	default:
		return fmt.Sprint(v)
	}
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
	_, notNumber := strconv.ParseFloat(text, 64)
	return text != "" && strings.ContainsRune("=+-@\t\r", rune(text[0])) && notNumber != nil
}

func parseCell(cell string, field reflect.Value) (err error) {
	if field.Kind() == reflect.Pointer {
		if cell == "" {
			return nil
		}
		field.Set(reflect.New(field.Type().Elem()))
		field = field.Elem()
	}
	switch v := field.Addr().Interface().(type) {
	case *time.Time:
		*v, err = time.Parse(time.RFC3339, cell)
	case *float64:
		*v, err = strconv.ParseFloat(cell, 64)
	case *bool:
		*v, err = strconv.ParseBool(cell)
	case *int64:
		*v, err = strconv.ParseInt(cell, 10, 64)
	default:
		if looksLikeFormula(cell) {
			cell = strings.TrimPrefix(cell, "'")
		}
		field.SetString(cell)
	}
	return err
}

// readCSV calls f with each row of a table, and the offset at which that row begins.
func readCSV(table io.Reader, f func(r *row, offset int64) error) error {
	lines := csv.NewReader(table)
	lines.ReuseRecord = true
	if header, err := lines.Read(); err != nil || !canResume(header) {
		return errOtherColumns
	}
	for {
		offset := lines.InputOffset()
		cells, err := lines.Read()
		if err == io.EOF {
			return nil
		}
		var r row
		fields := reflect.ValueOf(&r).Elem()
		for i := 0; err == nil && i < len(cells); i++ {
			err = parseCell(cells[i], fields.Field(i))
		}
		if err != nil {
			return fmt.Errorf("the row at byte %d: %w", offset, err)
		}
		if err := f(&r, offset); err != nil {
			return err
		}
	}
}
