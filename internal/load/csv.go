package load

import (
	"bufio"
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/internal/model/reading"
)

// csvBlock is about how much of a file one core parses at a time.
const csvBlock = 4 << 20

// readCSV reads a file whose first line names its columns. It cuts the file
// at line ends to use all cores, so a quoted field must not span lines.
func readCSV(file *io.SectionReader, add func([]row) error) error {
	in := bufio.NewReader(file)
	first, _ := in.ReadString('\n')
	names, err := csv.NewReader(strings.NewReader(strings.TrimPrefix(first, "\ufeff"))).Read()
	if err != nil {
		return fmt.Errorf("neither Parquet nor CSV with a line of column names: %w", err)
	}
	for i := range names {
		names[i] = strings.TrimSpace(names[i])
	}
	at, err := findColumns(names)
	if err != nil {
		return err
	}
	parsing, failed := errgroup.WithContext(context.Background())
	parsing.SetLimit(runtime.GOMAXPROCS(0))
	for linesBefore := 1; failed.Err() == nil; {
		block, err := io.ReadAll(io.LimitReader(in, csvBlock))
		if err != nil || len(block) == 0 {
			return errors.Join(err, parsing.Wait())
		}
		rest, _ := in.ReadBytes('\n')
		block = append(block, rest...)
		before := linesBefore
		linesBefore += bytes.Count(block, []byte("\n"))
		parsing.Go(func() error { return add(parseCSV(block, len(names), at, before)) })
	}
	return parsing.Wait()
}

func parseCSV(block []byte, fields int, at [columnCount]int, linesBefore int) []row {
	in := csv.NewReader(bytes.NewReader(block))
	in.FieldsPerRecord = fields
	in.ReuseRecord = true
	in.TrimLeadingSpace = true
	var rows []row
	for {
		record, err := in.Read()
		if err == io.EOF {
			return rows
		}
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			for range 1 + bad.Line - bad.StartLine { // a stray quote takes later lines with it
				rows = append(rows, row{malformed: fmt.Errorf("line %d: %w", linesBefore+bad.Line, bad.Err)})
			}
			continue
		}
		r := row{vehicle: reading.VehicleID(record[at[vehicleColumn]])}
		for column := timeColumn; column < columnCount; column++ {
			if r.numbers[column] = math.NaN(); at[column] < 0 || record[at[column]] == "" {
				continue
			}
			if column == classColumn {
				r.numbers[column] = classNumber(record[at[column]])
			} else if r.numbers[column], err = parseNumber(column, record[at[column]]); err != nil {
				line, _ := in.FieldPos(0)
				r.malformed = fmt.Errorf("line %d: %s: %q is not a number", linesBefore+line, columnNames[column], record[at[column]])
			}
		}
		rows = append(rows, r)
	}
}
