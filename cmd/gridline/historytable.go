package main

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway/export"
)

// zoneFlag chooses the zone of the times that people type and read.
type zoneFlag struct {
	TZ string `name:"tz" env:"GRIDLINE_TZ" placeholder:"ZONE" help:"Time zone, such as Europe/London. By default this machine's."`
}

func (f zoneFlag) zone() (*time.Location, error) {
	if f.TZ == "" {
		return time.Local, nil
	}
	zone, err := time.LoadLocation(f.TZ)
	if err != nil {
		return nil, fmt.Errorf("--tz: %q is not the IANA name of a time zone, such as Europe/London", f.TZ)
	}
	return zone, nil
}

// zoneName returns a name by which a gateway knows the zone. Go calls this machine's zone just Local.
func (f zoneFlag) zoneName() (string, error) {
	link, _ := os.Readlink("/etc/localtime")
	_, linked, _ := strings.Cut(link, "zoneinfo/")
	for _, name := range []string{f.TZ, strings.TrimPrefix(os.Getenv("TZ"), ":"), linked} {
		if _, err := time.LoadLocation(name); err == nil && name != "" {
			return name, nil
		}
	}
	if name, _ := time.Now().Zone(); name == "UTC" {
		return name, nil
	}
	return "", errors.New("give --tz, since this machine's time zone has no name")
}

// A historyTable is rows for people or for a file, in the user's unit and zone. Its columns are those that any row has.
type historyTable struct {
	*binFlags
	zone      *time.Location
	labels    map[string]string // by id
	mixedWith map[string]string // likewise
	columns   []string
	rows      []map[string]any // of strings, int64s, float64s and times
	notes     []string
}

func (f *binFlags) newTable(queries []api.Registered) *historyTable {
	zone, _ := f.zone() // it has been checked
	t := &historyTable{binFlags: f, zone: zone, labels: labelsOf(queries), mixedWith: map[string]string{}}
	for _, q := range queries {
		t.mixedWith[q.ID] = q.MixedWith
	}
	return t
}

// addRow begins a row that says which query and step it is about.
func (t *historyTable) addRow(s *step) {
	t.rows = append(t.rows, map[string]any{})
	if t.Out == "" {
		t.set("query", t.labels[s.Query])
	} else if t.set("query", s.Query); t.labels[s.Query] != s.Query {
		t.set("name", t.labels[s.Query])
	}
	if road := t.mixedWith[s.Query]; road != "" {
		t.set("mixed_with", road)
	}
	if t.By == "weekday-hour" {
		t.set("day", time.Weekday((s.number/24 + 1) % 7).String()[:3])
	}
	if t.By != "" {
		t.set("hour", int64(s.number%24))
	} else if t.Step > 0 {
		t.set("start", time.UnixMilli(s.StartMS).In(t.zone))
	}
}

func (t *historyTable) addStep(s *step) {
	t.addRow(s)
	if t.Step == 0 && (t.By == "" || t.Out != "") {
		t.set("start", time.UnixMilli(s.StartMS).In(t.zone))
	}
	if t.Step == 0 && t.By == "" || t.Out != "" {
		t.set("end", time.UnixMilli(s.EndMS).In(t.zone))
	}
	if t.Out == "" {
		t.set("status", statusOf(&s.Answer))
	} else {
		t.set("status", s.Status)
	}
	if s.Status == api.Incomplete {
		t.setShare("covered", s.Covered)
		t.noteMissing(s)
		return
	}
	if s.Status != api.Withheld {
		t.set("readings", int64(s.Count))
	}
	for _, v := range s.Values {
		t.setSpeed(percentileName(v.Quantile), v)
	}
	if s.Status == api.OK {
		t.setSpeed("mean", api.Value{SpeedMPS: s.MeanMPS, LowMPS: math.NaN()})
	}
	for _, share := range s.Above {
		name := fmt.Sprintf("above_%.4g_%s", math.Round(10*t.fromMPS(share.SpeedMPS))/10, t.Unit)
		t.setBand(name, 100*share.Share, 100*share.Low, 100*share.High, "_percent")
	}
	if s.Standing != nil && s.Count > 0 {
		t.setShare("standing", *s.Standing)
	}
	if s.Observed < 1 || t.Out != "" {
		t.setShare("observed", s.Observed)
	}
	t.setLacks(s.Refused, s.SilentStations)
	if s.Imported > 0 {
		t.setShare("imported", s.Imported)
	}
}

// statusOf is an answer's status as people read it.
func statusOf(a *api.Answer) string {
	if a.Standstill() {
		return "standstill"
	}
	return a.Status
}

// setLacks gives the last row what may have kept readings from its figures.
func (t *historyTable) setLacks(refused uint64, silentStations int) {
	if refused > 0 {
		t.set("refused", int64(refused))
	}
	if silentStations > 0 {
		t.set("silent_stations", int64(silentStations))
	}
}

// noteMissing says what to do about a step that is incomplete.
func (t *historyTable) noteMissing(s *step) {
	note := "Part of the period has no history. With --partial, the figures are of the part that has."
	if s.Covered == 0 {
		note = `A query's history begins with the first whole bin after it was registered. For earlier times there is "gridline history import".`
	}
	if s.Status == api.Incomplete && !slices.Contains(t.notes, note) {
		t.notes = append(t.notes, note)
	}
}

// set gives the last row a cell. A new column goes after that of the row's previous cell.
func (t *historyTable) set(column string, value any) {
	row := t.rows[len(t.rows)-1]
	if !slices.Contains(t.columns, column) {
		at := len(t.columns)
		for at > 0 && row[t.columns[at-1]] == nil {
			at--
		}
		t.columns = slices.Insert(t.columns, at, column)
	}
	row[column] = value
}

// setShare rounds down, so that it never says 100% of less.
func (t *historyTable) setShare(column string, share float64) {
	t.set(column+"_percent", math.Floor(1000*share)/10)
}

func (t *historyTable) setSpeed(column string, v api.Value) {
	t.setBand(column, t.fromMPS(v.SpeedMPS), t.fromMPS(v.LowMPS), t.fromMPS(v.HighMPS), "_"+t.Unit)
}

// setBand rounds the band outwards. A file has it in two further columns. A low of NaN means that the value has none.
func (t *historyTable) setBand(column string, value, low, high float64, unit string) {
	round := func(f func(float64) float64, x, scale float64) float64 {
		return f(math.Round(x*scale*1e6)/1e6)/scale + 0 // never -0
	}
	switch {
	case t.Out != "":
		if t.set(column+unit, round(math.Round, value, 1000)); !math.IsNaN(low) {
			t.set(column+"_low"+unit, round(math.Floor, low, 1000))
			t.set(column+"_high"+unit, round(math.Ceil, high, 1000))
		}
	case low < high:
		t.set(column+unit, fmt.Sprintf("%.1f (%.1f to %.1f)", round(math.Round, value, 10), round(math.Floor, low, 10), round(math.Ceil, high, 10)))
	default:
		t.set(column+unit, fmt.Sprintf("%.1f", round(math.Round, value, 10)))
	}
}

// output saves the table, or prints it, or prints v as JSON.
func (f *binFlags) output(t *historyTable, v any) error {
	if f.Out == "" {
		return f.print(v, t.print)
	}
	write := map[string]func(io.Writer) error{".csv": t.writeCSV, ".parquet": t.writeParquet}[filepath.Ext(f.Out)]
	if write == nil {
		return fmt.Errorf("--out %s: the name must end in .csv or .parquet", f.Out)
	}
	file, err := os.Create(f.Out)
	if err != nil {
		return err
	}
	if err := errors.Join(write(file), file.Close()); err != nil {
		return err
	}
	return f.say(map[string]any{"file": f.Out, "rows": len(t.rows)}, "Wrote %d rows to %s.%s", len(t.rows), f.Out, strings.Join(append([]string{""}, t.notes...), "\n"))
}

func (t *historyTable) print(w *tabwriter.Writer) {
	heading := strings.NewReplacer("_kmh", " km/h", "_mps", " m/s", "_percent", " %", "_", " ").Replace(strings.Join(t.columns, "\t"))
	fmt.Fprintln(w, strings.ToUpper(heading))
	layout := "Mon 2006-01-02 15:04"
	if t.Step%60 != 0 {
		layout += ":05"
	}
	for _, row := range t.rows {
		fmt.Fprintln(w, strings.Join(t.cells(row, layout), "\t"))
	}
	for _, note := range t.notes {
		fmt.Fprintf(w, "\n%s\n", note)
	}
}

func (t *historyTable) cells(row map[string]any, timeLayout string) []string {
	cells := make([]string, len(t.columns))
	for i, column := range t.columns {
		if at, ok := row[column].(time.Time); ok {
			cells[i] = at.Format(timeLayout)
		} else if row[column] != nil {
			cells[i] = fmt.Sprint(row[column])
		}
	}
	return cells
}

func (t *historyTable) writeCSV(out io.Writer) error {
	records := [][]string{t.columns}
	for _, row := range t.rows {
		cells := t.cells(row, time.RFC3339)
		for i := range cells {
			cells[i] = export.AsText(cells[i])
		}
		records = append(records, cells)
	}
	return csv.NewWriter(out).WriteAll(records)
}

// writeParquet makes a struct type for the rows, since only that keeps the order of the columns.
func (t *historyTable) writeParquet(out io.Writer) error {
	fields := make([]reflect.StructField, len(t.columns))
	for i, column := range t.columns {
		sample := t.rows[slices.IndexFunc(t.rows, func(row map[string]any) bool { return row[column] != nil })][column]
		fields[i] = reflect.StructField{Name: fmt.Sprint("F", i), Type: reflect.PointerTo(reflect.TypeOf(sample)), Tag: reflect.StructTag(fmt.Sprintf("parquet:%q", column))}
	}
	record := reflect.New(reflect.StructOf(fields))
	w := parquet.NewWriter(out, parquet.SchemaOf(record.Interface()), parquet.Compression(&parquet.Zstd))
	for _, row := range t.rows {
		record.Elem().SetZero()
		for i, column := range t.columns {
			if field := record.Elem().Field(i); row[column] != nil {
				field.Set(reflect.New(field.Type().Elem()))
				field.Elem().Set(reflect.ValueOf(row[column]))
			}
		}
		if err := w.Write(record.Interface()); err != nil {
			return err
		}
	}
	return w.Close()
}
