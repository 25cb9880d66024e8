package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/twpayne/go-geom/encoding/geojson"
	"github.com/twpayne/go-geom/encoding/wkb"
	"github.com/twpayne/go-geom/encoding/wkt"

	"github.com/gridline/gridline/api"
)

// A historyTable is rows for people or for a file, in the user's unit and zone.
type historyTable struct {
	*periodFlags
	table
	labels    map[string]string     // by placeID
	mixedWith map[string]string     // likewise
	places    map[string]tablePlace // likewise
	notes     []string

	percentiles, thresholds map[float64]string // the names of their columns
	ofQuestion              bool               // it is about no standing query, and its answers are given the query ""
	ownThresholds           bool               // any segment has one other than its limit
}

// A tablePlace is what a file says of a place in each of its rows.
type tablePlace struct {
	limitMPS float64 // of a segment
	isListed bool    // its query exists, so that its thresholds are known
	ways     string
	shape    int64 // with --geometry: an index into the table's texts, plus 1
}

// placeOf leaves a deleted query without a shape.
func (t *historyTable) placeOf(q *api.Registered) (p tablePlace) {
	if q.Segment != "" {
		p.isListed, p.limitMPS, p.ways = q.Name != "" || q.LimitMPS > 0, q.LimitMPS, strings.Trim(fmt.Sprint(q.OSMWayIDs), "[]")
	}
	if !t.Geometry {
		return p
	}
	var positions any
	_ = json.Unmarshal(q.Area.Coordinates, &positions) // What is no shape fails below.
	flat, _ := json.Marshal(withoutHeights(positions))
	shape, err := (&geojson.Geometry{Type: q.Area.Type, Coordinates: new(json.RawMessage(flat))}).Decode()
	if err != nil {
		return p
	}
	var text string
	if t.isCSV() {
		text, _ = wkt.Marshal(shape) // which, like the other, takes any geometry of GeoJSON
	} else {
		encoded, _ := wkb.Marshal(shape, wkb.NDR)
		text = string(encoded)
	}
	if !slices.Contains(t.shapeTypes, q.Area.Type) {
		t.shapeTypes = append(t.shapeTypes, q.Area.Type)
	}
	p.shape = 1 + t.indexOf(text)
	return p
}

// withoutHeights leaves two numbers in each position of some nested lists. A query does not use the others.
func withoutHeights(coordinates any) any {
	list, _ := coordinates.([]any)
	for i, member := range list {
		if _, isNumber := member.(float64); isNumber {
			return list[:min(len(list), 2)]
		}
		list[i] = withoutHeights(member)
	}
	return list
}

func (f *stepFlags) isCSV() bool { return filepath.Ext(f.Out) == ".csv" }

// setPlace gives the last row of a file the columns that do not depend on its step.
func (t *historyTable) setPlace(p tablePlace) {
	if p.limitMPS > 0 {
		t.setCell(columnName{"limit_", t.Unit}, ofThousandths, 100*int64(math.Round(10*t.fromMPS(p.limitMPS))))
	}
	if p.ways != "" {
		t.set("osm_way_ids", p.ways)
	}
	switch {
	case p.shape == 0:
	case t.isCSV():
		t.setCell(columnName{"wkt"}, ofText, p.shape-1)
	default:
		t.setCell(columnName{"geometry"}, ofShape, p.shape-1)
	}
}

// isJudgedByLimit reports whether an answer's only threshold, if it has one, is the limit that its segment had at the time.
func (t *historyTable) isJudgedByLimit(a *api.Answer) bool {
	return a.Segment != "" && !t.ownThresholds && t.places[placeID(a.Query, a.Segment)].isListed
}

// shareName returns the name of the column for the share above a speed. Segments with different limits share one column.
func (t *historyTable) shareName(a *api.Answer, mps float64) string {
	if len(a.Above) == 1 && t.isJudgedByLimit(a) {
		return "above_limit"
	}
	if t.thresholds[mps] == "" {
		t.thresholds[mps] = fmt.Sprintf("above_%.4g_%s", math.Round(10*t.fromMPS(mps))/10, t.Unit)
	}
	return t.thresholds[mps]
}

// newTable returns an empty table. One for a file waits beside that, in a file without a name.
func (f *periodFlags) newTable(queries []api.Registered) (*historyTable, error) {
	zone, err := f.zone()
	t := &historyTable{
		periodFlags: f, table: table{zone: zone, indexes: map[string]int64{}, spool: new(bytes.Buffer)},
		labels: labelsOf(queries), mixedWith: map[string]string{}, places: map[string]tablePlace{}, ownThresholds: len(f.Above) > 0,
		percentiles: map[float64]string{}, thresholds: map[float64]string{},
	}
	for _, q := range queries {
		t.mixedWith[q.ID], t.places[placeID(q.ID, q.Segment)] = q.MixedWith, t.placeOf(&q)
		t.ownThresholds = t.ownThresholds || q.Segment != "" && slices.ContainsFunc(q.ThresholdsMPS, func(mps float64) bool { return mps != q.LimitMPS })
	}
	if f.Geometry && f.Out == "" {
		return nil, errors.New("--geometry goes with --out")
	}
	if f.Out == "" || err != nil {
		return t, err
	} else if ending := filepath.Ext(f.Out); ending != ".csv" && ending != ".parquet" {
		return nil, fmt.Errorf("--out %s: the name must end in .csv or .parquet", f.Out)
	}
	spool, err := os.CreateTemp(filepath.Dir(f.Out), ".gridline-")
	if err != nil {
		return nil, fmt.Errorf("--out %s: %w", f.Out, errors.Unwrap(err))
	}
	t.spool = spool
	return t, os.Remove(spool.Name())
}

// addRow begins a row that says which query and step it is about.
func (t *historyTable) addRow(s *step) {
	t.newRow()
	switch label := t.labels[placeID(s.Query, s.Segment)]; {
	case t.Out == "" && t.ofQuestion:
		if s.Segment != "" {
			t.set("segment", cmp.Or(label, s.Segment))
		}
	case t.Out == "":
		t.set("query", cmp.Or(label, placeID(s.Query, s.Segment)))
	default:
		if !t.ofQuestion {
			t.set("query", s.Query)
		}
		if s.Segment != "" {
			t.set("segment", s.Segment)
		}
		if label != "" && label != placeID(s.Query, s.Segment) {
			t.set("name", label)
		}
		place := t.places[placeID(s.Query, s.Segment)]
		if s.Status == api.OK && t.isJudgedByLimit(&s.Answer) {
			place.limitMPS = 0
			for _, share := range s.Above {
				place.limitMPS = share.SpeedMPS
			}
		}
		t.setPlace(place)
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
		t.set("start", time.UnixMilli(s.StartMS))
	}
}

// collect returns a function that adds a step to the table, or to a list if that is to be printed as JSON.
func (t *historyTable) collect(list *api.History) func(*step) {
	if t.JSON && t.Out == "" {
		return func(s *step) { list.Answers = append(list.Answers, s.Answer) }
	}
	return t.addStep
}

func (t *historyTable) addStep(s *step) {
	if t.ofQuestion {
		s.Query = ""
	}
	t.addRow(s)
	if t.Step == 0 && (t.By == "" || t.Out != "") {
		t.set("start", time.UnixMilli(s.StartMS))
	}
	if t.Step == 0 && t.By == "" || t.Out != "" {
		t.set("end", time.UnixMilli(s.EndMS))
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
	if s.Thin {
		t.set("evidence", "thin")
		t.note("Where the evidence is thin, one vehicle may have sent nearly all the readings. The figures are true of them, and say little of the road.")
	}
	for _, v := range s.Values {
		if t.percentiles[v.Quantile] == "" {
			t.percentiles[v.Quantile] = percentileName(v.Quantile)
		}
		t.setSpeed(t.percentiles[v.Quantile], v)
	}
	if s.Status == api.OK {
		t.setSpeed("mean", api.Value{SpeedMPS: s.MeanMPS, LowMPS: math.NaN()})
	}
	for _, share := range s.Above {
		t.setBand(t.shareName(&s.Answer, share.SpeedMPS), 100*share.Share, 100*share.Low, 100*share.High, "percent")
	}
	t.setSampling(&s.Answer)
	if s.Standing != nil && s.Count > 0 {
		t.setShare("standing", *s.Standing)
	}
	if s.Observed < 1 || t.Out != "" {
		t.setShare("observed", s.Observed)
	}
	t.setLacks(s)
	if s.Imported > 0 {
		t.setShare("imported", s.Imported)
	}
	if !s.Final {
		t.set("cutoff", time.UnixMilli(s.CutoffMS))
		t.note("A row with a cutoff counts the readings that had arrived by then. Later ones can still add to it.")
	}
}

// statusOf is an answer's status as people read it.
func statusOf(a *api.Answer) string {
	if a.Standstill() {
		return "standstill"
	}
	return a.Status
}

// setLacks gives the last row what may have kept readings from the figures of its steps.
func (t *historyTable) setLacks(steps ...*step) {
	var refused, silent, headless, classless, untagged int64
	var doubts []string
	for _, s := range steps {
		refused, silent = refused+int64(s.Refused), max(silent, int64(s.SilentStations))
		headless, classless = headless+max(s.WithoutHeading, 0), classless+max(s.WithoutClass, 0)
		untagged += max(s.WithoutTag, 0)
		doubts = append(doubts, s.Doubt...)
	}
	for i, n := range [...]int64{refused, silent, headless, classless, untagged} {
		if n > 0 {
			t.set([...]string{"refused", "silent_stations", "without_heading", "without_class", "without_tag"}[i], n)
		}
	}
	slices.Sort(doubts)
	if len(doubts) > 0 {
		t.set("doubt", strings.Join(slices.Compact(doubts), " "))
	}
}

// noteMissing says what to do about a step that is incomplete.
func (t *historyTable) noteMissing(s *step) {
	switch {
	case s.Status != api.Incomplete:
	case s.Reason == api.SuspendedReason:
		t.note("Some bins were given up while the query was suspended. With --partial, the figures are of the others.")
	case t.ofQuestion:
		t.note("The archive lacks some of the period. With --partial, the figures are of the part that it has.")
	case s.Covered == 0:
		t.note(`A query's history begins with the first whole bin after it was registered. For earlier times there are "gridline history import" and "gridline query ask --from".`)
	default:
		t.note("Part of the period has no history. With --partial, the figures are of the part that has.")
	}
}

func (t *historyTable) note(text string) {
	if !slices.Contains(t.notes, text) {
		t.notes = append(t.notes, text)
	}
}

// setShare rounds down, so that it never says 100% of less.
func (t *historyTable) setShare(column string, share float64) {
	t.setCell(columnName{column, "_percent"}, ofThousandths, 100*int64(1000*share))
}

func (t *historyTable) setSpeed(column string, v api.Value) {
	t.setBand(column, t.fromMPS(v.SpeedMPS), t.fromMPS(v.LowMPS), t.fromMPS(v.HighMPS), t.Unit)
}

// setSampling adds the vehicles and the sampling intervals, of which the screen has room only for the percentiles'.
func (t *historyTable) setSampling(a *api.Answer) {
	if a.Vehicles > 0 {
		t.set("vehicles", int64(a.Vehicles))
	}
	if a.Sampling == nil {
		return
	}
	set := func(column string, low, high float64, unit string) {
		if t.Out == "" {
			t.set(column+"_sampling", fmt.Sprintf("%.0f to %.0f", math.Floor(low), math.Ceil(high)))
			return
		}
		t.setCell(columnName{column, "_sampling_low_", unit}, ofThousandths, int64(math.Floor(1000*low)))
		t.setCell(columnName{column, "_sampling_high_", unit}, ofThousandths, int64(math.Ceil(1000*high)))
	}
	for i, ends := range a.Sampling.ValuesMPS {
		set(t.percentiles[a.Values[i].Quantile], t.fromMPS(ends[0]), t.fromMPS(ends[1]), t.Unit)
	}
	if t.Out == "" {
		t.note("Vehicles and sampling intervals are estimates. The percentile of all traffic, with the vehicles that do not report, is in its interval about nine times in ten.")
		return
	}
	set("mean", t.fromMPS(a.Sampling.MeanMPS[0]), t.fromMPS(a.Sampling.MeanMPS[1]), t.Unit)
	for i, ends := range a.Sampling.Above {
		set(t.shareName(a, a.Above[i].SpeedMPS), 100*ends[0], 100*ends[1], "percent")
	}
}

// setBand rounds the band outwards. A file has it in two further columns. A low of NaN means that the value has none.
func (t *historyTable) setBand(column string, value, low, high float64, unit string) {
	round := func(f func(float64) float64, x, scale float64) float64 {
		return f(math.Round(x*scale*1e6)/1e6)/scale + 0 // never -0
	}
	inFile := func(infix string, f func(float64) float64, x float64) {
		t.setCell(columnName{column, infix, unit}, ofThousandths, int64(f(math.RoundToEven(x*1e9)/1e6)))
	}
	switch {
	case t.Out != "":
		inFile("_", math.Round, value)
		if !math.IsNaN(low) {
			inFile("_low_", math.Floor, low)
			inFile("_high_", math.Ceil, high)
		}
	case low < high:
		t.set(column+"_"+unit, fmt.Sprintf("%.1f (%.1f to %.1f)", round(math.Round, value, 10), round(math.Floor, low, 10), round(math.Ceil, high, 10)))
	default:
		t.set(column+"_"+unit, fmt.Sprintf("%.1f", round(math.Round, value, 10)))
	}
}

// output saves the table, or prints it, or prints v as JSON.
func (f *periodFlags) output(t *historyTable, v any) error {
	if f.Out == "" {
		return f.print(v, t.print)
	}
	write := t.writeParquet
	if f.isCSV() {
		write = t.writeCSV
	}
	file, err := os.Create(f.Out)
	if err != nil {
		return err
	}
	done := showWaiting("Writing " + f.Out)
	err = errors.Join(write(file), file.Close())
	done()
	if err != nil {
		return err
	}
	return f.say(map[string]any{"file": f.Out, "rows": t.rows}, "Wrote %d rows to %s.%s", t.rows, f.Out, strings.Join(append([]string{""}, t.notes...), "\n"))
}

func (t *historyTable) print(w *tabwriter.Writer) {
	heading := strings.NewReplacer("_kmh", " km/h", "_mps", " m/s", "_percent", " %", "_", " ").Replace(strings.Join(t.names(), "\t"))
	fmt.Fprintln(w, strings.ToUpper(heading))
	layout := "Mon 2006-01-02 15:04"
	if t.Step%60 != 0 {
		layout += ":05"
	}
	_ = t.writeText(w, '\t', layout, func(text string) string { return text }) // from memory to memory
	for _, note := range t.notes {
		fmt.Fprintf(w, "\n%s\n", note)
	}
}
