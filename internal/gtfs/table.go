package gtfs

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"strings"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/streets"
)

// A row is one line of a schedule's table. It keeps the error of a field that could not be read.
type row struct {
	columns map[string]int
	fields  []string
	err     error
}

func (r *row) text(column string) string {
	if i, ok := r.columns[column]; ok && i < len(r.fields) {
		return strings.TrimSpace(r.fields[i])
	}
	return ""
}

func (r *row) number(column string) float64 {
	n, err := strconv.ParseFloat(r.text(column), 64)
	if err != nil {
		r.err = fmt.Errorf("%s is %q, which is not a number", column, r.text(column))
	}
	return n
}

func (r *row) point(lon, lat string) streets.Point {
	p := streets.Point{r.number(lon), r.number(lat)}
	if _, ok := grid.PointAt(p[0], p[1]); !ok {
		r.err = fmt.Errorf("%s and %s are not on the globe", lon, lat)
	}
	return p
}

// readTable passes each row of one of a schedule's files to visit.
func readTable(feed fs.FS, name string, required []string, visit func(*row)) error {
	file, err := feed.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("it has no %s, so it is not a GTFS schedule", name)
	} else if err != nil {
		return err
	}
	defer file.Close()
	text := bufio.NewReader(file)
	if first, _, _ := text.ReadRune(); first != '\ufeff' {
		text.UnreadRune()
	}
	table := csv.NewReader(text)
	table.FieldsPerRecord, table.LazyQuotes, table.ReuseRecord = -1, true, true
	titles, err := table.Read()
	if err == io.EOF {
		return fmt.Errorf("%s is empty", name)
	}
	r := &row{columns: map[string]int{}}
	for i, title := range titles {
		r.columns[strings.TrimSpace(title)] = i
	}
	for _, column := range required {
		if _, ok := r.columns[column]; !ok && err == nil {
			return fmt.Errorf("%s has no column %s", name, column)
		}
	}
	for err == nil {
		if r.fields, err = table.Read(); err == nil {
			visit(r)
		}
		if r.err != nil {
			line, _ := table.FieldPos(0)
			return fmt.Errorf("%s, line %d: %w", name, line, r.err)
		}
	}
	if err != io.EOF {
		return fmt.Errorf("%s is damaged: %w", name, err)
	}
	return nil
}
