package gtfs

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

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
	if err != nil || math.IsNaN(n) || math.IsInf(n, 0) {
		r.err = fmt.Errorf("%s is %q, which is not a number", column, r.text(column))
	}
	return n
}

func (r *row) point(lon, lat string) streets.Point {
	p := streets.Point{r.number(lon), r.number(lat)}
	if _, ok := grid.PointAt(p[0], p[1]); !ok && r.err == nil {
		r.err = fmt.Errorf("%s and %s are not on the globe", lon, lat)
	}
	return p
}

var errNoTable = errors.New("is missing or empty, so this is not a GTFS schedule")

// readTable passes each row of one of a schedule's files to visit. A row in which visit finds an error is a flaw.
func (s *schedule) readTable(name string, required []string, visit func(*row)) error {
	file, err := s.feed.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s %w", name, errNoTable)
	} else if err != nil {
		return err
	}
	defer file.Close()
	var titles []string
	r := &row{columns: map[string]int{}}
	for line, err := range lines(transform.NewReader(file, unicode.BOMOverride(transform.Nop))) {
		switch r.fields, r.err = line.fields, nil; {
		case err != nil:
			return fmt.Errorf("%s is damaged: %w", name, err)
		case !slices.ContainsFunc(line.fields, func(field string) bool { return strings.TrimSpace(field) != "" }):
		case titles == nil:
			titles = slices.Clone(line.fields)
			for i, title := range titles {
				r.columns[strings.ToLower(strings.TrimSpace(title))] = i
			}
			for _, column := range required {
				if _, ok := r.columns[column]; !ok {
					return fmt.Errorf("%s has no column %s: its first line should name the columns, with commas between, and is %.80q", name, column, strings.Join(titles, ","))
				}
			}
		case len(line.fields) > len(titles) && strings.TrimSpace(strings.Join(line.fields[len(titles):], "")) != "":
			r.err = fmt.Errorf("it has %d fields, for %d columns", len(line.fields), len(titles))
		default:
			visit(r)
		}
		if r.err != nil {
			s.flaws.add("%s, line %d: %v: %.120q", name, line.number, r.err, strings.Join(line.fields, ","))
		}
	}
	if titles == nil {
		return fmt.Errorf("%s %w", name, errNoTable)
	}
	return nil
}

type line struct {
	number int
	fields []string // valid until the next line is read
}

// lines yields the records of a CSV file. Many feeds do not escape a quote within a name, so where quotes are not as CSV has them, they are text.
// The reader's own LazyQuotes would take all the lines up to the next quote for one field.
func lines(file io.Reader) iter.Seq2[line, error] {
	return func(yield func(line, error) bool) {
		var unparsed bytes.Buffer
		table := csv.NewReader(io.TeeReader(file, &unparsed))
		table.FieldsPerRecord, table.TrimLeadingSpace, table.ReuseRecord = -1, true, true
		for {
			start := table.InputOffset()
			fields, err := table.Read()
			text := unparsed.Next(int(table.InputOffset() - start))
			if misquoted, ok := errors.AsType[*csv.ParseError](err); ok {
				for i, text := range strings.Split(strings.TrimLeft(string(text), "\r\n"), "\n") {
					if !yield(line{misquoted.StartLine + i, splitMisquoted(text)}, nil) {
						return
					}
				}
			} else if err != nil {
				if err != io.EOF {
					yield(line{}, err)
				}
				return
			} else if number, _ := table.FieldPos(0); !yield(line{number, fields}, nil) {
				return
			}
		}
	}
}

// looseField is a field in quotes, whatever is between them, or else whatever comes before the next comma.
var looseField = regexp.MustCompile(`\s*(?:"((?:[^"]*|[^,]*))"\s*|([^,]*)),`)

func splitMisquoted(text string) (fields []string) {
	for _, field := range looseField.FindAllStringSubmatch(text+",", -1) {
		fields = append(fields, field[1]+field[2])
	}
	return fields
}
