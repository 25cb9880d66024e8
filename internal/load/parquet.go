package load

import (
	"fmt"
	"io"
	"math"
	"runtime"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/internal/model/reading"
)

// readParquet reads the row groups of a file on all cores. Its columns may be of any numeric type, and the vehicle a string too.
// The class is a string.
func readParquet(file *io.SectionReader, add func([]row) error) (err error) {
	defer recoverAsError(&err)
	f, err := parquet.OpenFile(file, file.Size(), parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
	if err != nil {
		return err
	}
	var names []string
	for _, path := range f.Schema().Columns() {
		names = append(names, path[0])
	}
	at, err := findColumns(names)
	if err != nil {
		return err
	}
	var groups errgroup.Group
	groups.SetLimit(runtime.GOMAXPROCS(0))
	for _, group := range f.RowGroups() {
		groups.Go(func() (err error) {
			defer recoverAsError(&err)
			return readRowGroup(group, at, add)
		})
	}
	return groups.Wait()
}

// recoverAsError turns the panics with which the Parquet reader meets some damaged files into errors.
func recoverAsError(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("damaged Parquet file: %v", cause)
	}
}

func readRowGroup(group parquet.RowGroup, at [columnCount]int, add func([]row) error) error {
	const rowsAtOnce = 1 << 16
	var columns [columnCount]*column
	for c := range columns {
		if at[c] >= 0 {
			columns[c] = openColumn(group.ColumnChunks()[at[c]])
			defer columns[c].Close()
		}
	}
	rows, values := make([]row, rowsAtOnce), make([]parquet.Value, 1024)
	for left := group.NumRows(); left > 0; left -= rowsAtOnce {
		rows = rows[:min(left, rowsAtOnce)]
		for c := range columns {
			if err := columns[c].read(rows, c, values); err != nil {
				return fmt.Errorf("column %s: %w", columnNames[c], err)
			}
		}
		if err := add(rows); err != nil {
			return err
		}
	}
	return nil
}

type column struct {
	parquet.ColumnChunkValueReader
	divisor float64 // of a decimal's integer
	perMS   int64   // of a timestamp's units; 1 for any other column
}

func openColumn(chunk parquet.ColumnChunk) *column {
	c := &column{parquet.NewColumnChunkValueReader(chunk), 1, 1}
	if logical := chunk.Type().LogicalType(); logical != nil {
		if decimal, ok := logical.Value.(*format.DecimalType); ok {
			c.divisor = math.Pow10(int(decimal.Scale))
		}
		if stamp, ok := logical.Value.(*format.TimestampType); ok {
			c.perMS = int64(time.Millisecond / stamp.Unit.Value.Duration())
		}
	}
	return c
}

// read fills in one field of the rows. A nil column is one that the file lacks.
func (c *column) read(rows []row, field int, values []parquet.Value) error {
	if c == nil {
		for i := range rows {
			rows[i].numbers[field] = math.NaN()
		}
		return nil
	}
	for len(rows) > 0 {
		n, err := c.ReadValues(values[:min(len(values), len(rows))])
		if n == 0 {
			return fmt.Errorf("values are missing: %w", err)
		}
		for i, v := range values[:n] {
			if field == vehicleColumn {
				rows[i].vehicle = vehicleOf(v)
			} else if field == classColumn && !v.IsNull() {
				rows[i].numbers[field] = classNumber(v.String())
			} else if rows[i].numbers[field], err = c.number(field, v); err != nil {
				return err
			}
		}
		rows = rows[n:]
	}
	return nil
}

func (c *column) number(field int, v parquet.Value) (float64, error) {
	switch {
	case v.IsNull():
		return math.NaN(), nil
	case v.Kind() == parquet.Double:
		return v.Double(), nil
	case v.Kind() == parquet.Float:
		return float64(v.Float()), nil
	case v.Kind() == parquet.Int64:
		return float64(v.Int64()/c.perMS) / c.divisor, nil
	case v.Kind() == parquet.Int32:
		return float64(v.Int32()) / c.divisor, nil
	case v.Kind() == parquet.ByteArray && c.divisor == 1:
		if number, err := parseNumber(field, string(v.ByteArray())); err == nil {
			return number, nil
		}
		return math.Inf(1), nil // which is out of range
	}
	return 0, fmt.Errorf("a %v is not a number", v.Kind())
}

func vehicleOf(v parquet.Value) uint64 {
	switch v.Kind() {
	case parquet.Int64:
		return v.Uint64()
	case parquet.Int32:
		return uint64(v.Uint32())
	}
	return reading.VehicleID(v.String())
}
