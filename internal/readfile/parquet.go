package readfile

import (
	"fmt"
	"io"
	"math"
	"math/big"
	"runtime"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
	"golang.org/x/sync/errgroup"
)

// readParquet reads the row groups of a file on all cores.
func (j *job) readParquet(path string, file io.ReaderAt, size int64) (err error) {
	defer recoverAsError(&err)
	f, err := parquet.OpenFile(file, size, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
	if err != nil {
		return damaged(err)
	}
	paths := f.Schema().Columns()
	names := make([]string, len(paths))
	for i, path := range paths {
		names[i] = strings.Join(path, ".")
	}
	t, err := j.format.newTable(path, names)
	if err != nil {
		return err
	}
	j.report.noteUnused(t.unused)
	var converters [fieldCount]columnConverter
	for which, at := range t.at {
		if at < 0 {
			continue
		}
		leaf, _ := f.Schema().Lookup(paths[at]...)
		converters[which] = columnConverterFor(leaf.Node.Type())
		if leaf.MaxRepetitionLevel > 0 {
			return fmt.Errorf("the column %q holds lists", names[at])
		}
	}
	var groups errgroup.Group
	groups.SetLimit(runtime.GOMAXPROCS(0))
	var rowsBefore int64
	for _, group := range f.RowGroups() {
		before := rowsBefore
		rowsBefore += group.NumRows()
		groups.Go(func() (err error) {
			defer recoverAsError(&err)
			return j.readRowGroup(t, group, &converters, before)
		})
	}
	return groups.Wait()
}

// recoverAsError turns the panics with which the Parquet reader meets some damaged files into errors.
func recoverAsError(err *error) {
	if cause := recover(); cause != nil {
		*err = damaged(fmt.Errorf("%v", cause))
	}
}

func (j *job) readRowGroup(t *table, group parquet.RowGroup, converters *[fieldCount]columnConverter, row int64) error {
	const valuesAtOnce, rowsAtOnce = 1 << 10, 1 << 16
	type column struct {
		which  field
		reader parquet.ColumnChunkValueReader
		cells  []cell
	}
	var columns []column
	for which, at := range t.at {
		if at >= 0 {
			c := column{field(which), parquet.NewColumnChunkValueReader(group.ColumnChunks()[at]), make([]cell, valuesAtOnce)}
			defer c.reader.Close()
			columns = append(columns, c)
		}
	}
	p := j.newParser(t, int(min(group.NumRows(), rowsAtOnce)))
	p.quote = func() Quote {
		var parts []string
		for _, c := range columns {
			parts = append(parts, t.names[c.which]+"="+p.cells[c.which].String())
		}
		return Quote{File: t.path, Row: row, Text: shown(strings.Join(parts, ", "), quoteBytes)}
	}
	values := make([]parquet.Value, valuesAtOnce)
	for left := group.NumRows(); left > 0; left -= valuesAtOnce {
		n := int(min(left, valuesAtOnce))
		for _, c := range columns {
			for filled := 0; filled < n; {
				got, err := c.reader.ReadValues(values[:n-filled])
				if got == 0 {
					return damaged(fmt.Errorf("the column %q lacks values: %w", t.names[c.which], err))
				}
				converters[c.which](c.cells[filled:], values[:got])
				filled += got
			}
		}
		for i := range n {
			for _, c := range columns {
				p.cells[c.which] = c.cells[i]
			}
			row++
			p.parse()
		}
		if p.counts.rows >= rowsAtOnce {
			if err := p.flush(); err != nil {
				return err
			}
		}
	}
	return p.flush()
}

// A columnConverter makes a cell of each of some values.
type columnConverter func([]cell, []parquet.Value)

// columnConverterFor sets plain numbers in place, which is several times faster than returning each cell.
func columnConverterFor(t parquet.Type) columnConverter {
	convert, plain := converterFor(t), t.LogicalType() == nil
	if !plain {
		whole, ok := t.LogicalType().Value.(*format.IntType)
		plain = ok && whole.IsSigned
	}
	return func(cells []cell, values []parquet.Value) {
		for i := range values {
			switch c, v := &cells[i], &values[i]; {
			case v.IsNull():
				*c = cell{}
			case plain && v.Kind() == parquet.Double && !math.IsNaN(v.Double()):
				c.kind, c.number = double, v.Double()
			case plain && v.Kind() == parquet.Int64:
				c.kind, c.number, c.bits = integer, float64(v.Int64()), v.Uint64()
			case plain && v.Kind() == parquet.Int32:
				c.kind, c.number, c.bits = integer, float64(v.Int32()), uint64(v.Int32())
			default:
				*c = convert(*v)
			}
		}
	}
}

// A converter makes a cell of a value that is not null.
type converter func(parquet.Value) cell

func converterFor(t parquet.Type) converter {
	if logical := t.LogicalType(); logical != nil {
		switch l := logical.Value.(type) {
		case *format.TimestampType:
			perMS, kind := int64(time.Millisecond/l.Unit.Value.Duration()), local
			if l.IsAdjustedToUTC {
				kind = instant
			}
			return func(v parquet.Value) cell { return cell{kind: kind, number: float64(v.Int64() / perMS)} }
		case *format.DateType:
			return asText(func(v parquet.Value) string { return time.Unix(86400*int64(v.Int32()), 0).UTC().Format(time.DateOnly) })
		case *format.TimeType:
			return asText(func(v parquet.Value) string {
				return time.Time{}.Add(time.Duration(v.Int64()) * l.Unit.Value.Duration()).Format("15:04:05.000")
			})
		case *format.DecimalType:
			return decimals(l.Scale)
		case *format.UUIDType:
			return asText(func(v parquet.Value) string {
				b := v.ByteArray()
				return fmt.Sprintf("%x-%x-%x-%x-%x", b[:4], b[4:6], b[6:8], b[8:10], b[10:])
			})
		case *format.IntType:
			if !l.IsSigned {
				mask := uint64(math.MaxUint64) >> (64 - l.BitWidth)
				return func(v parquet.Value) cell {
					return cell{kind: integer, number: float64(v.Uint64() & mask), bits: v.Uint64() & mask}
				}
			}
		}
	}
	switch t.Kind() {
	case parquet.Int32, parquet.Int64:
		return decimals(0)
	case parquet.Float:
		return func(v parquet.Value) cell { return floatCell(single, float64(v.Float())) }
	case parquet.Double:
		return func(v parquet.Value) cell { return floatCell(double, v.Double()) }
	case parquet.Int96:
		// Spark's and Hive's timestamp: the nanoseconds of a day in UTC, and its Julian number.
		const julianEpoch = 2440588
		return func(v parquet.Value) cell {
			words := v.Int96()
			nanos := int64(words[1])<<32 | int64(words[0])
			return cell{kind: instant, number: float64((int64(words[2])-julianEpoch)*86_400_000 + nanos/1e6)}
		}
	}
	return asText(parquet.Value.String)
}

func asText(write func(parquet.Value) string) converter {
	return func(v parquet.Value) cell { return cell{kind: text, text: write(v)} }
}

func floatCell(k kind, number float64) cell {
	if math.IsNaN(number) {
		return cell{}
	}
	return cell{kind: k, number: number}
}

// decimals converts integers of any width, of which the last scale digits are a fraction.
func decimals(scale int32) converter {
	divisor := math.Pow10(int(scale))
	whole := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(min(scale, 100))), nil)
	return func(v parquet.Value) cell {
		switch v.Kind() {
		case parquet.Int32, parquet.Int64:
			n := v.Int64()
			if v.Kind() == parquet.Int32 {
				n = int64(v.Int32())
			}
			if scale == 0 {
				return cell{kind: integer, number: float64(n), bits: uint64(n)}
			}
			return cell{kind: double, number: float64(n) / divisor}
		}
		b := v.ByteArray() // big-endian, in two's complement
		n := new(big.Int).SetBytes(b)
		if len(b) > 0 && b[0] >= 0x80 {
			n.Sub(n, new(big.Int).Lsh(big.NewInt(1), uint(8*len(b))))
		}
		if quotient, rest := new(big.Int).QuoRem(n, whole, new(big.Int)); rest.Sign() == 0 {
			return cell{kind: text, text: quotient.String()} // an id may have more digits than a float
		}
		number, _ := n.Float64()
		return cell{kind: double, number: number / divisor}
	}
}
