package merger

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history/networkfiles"
	checker "github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/lab/memfiles"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/table"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/roads"
	"github.com/gridline/gridline/internal/streets"
)

// tableAudit plays a gateway for the network "roads". It checks each row of each piece as it comes, with a checker that tries every street.
type tableAudit struct {
	w        *harness
	network  view.Network
	versions map[string]*checkedMap
	tables   map[table.Window]*checkedTable
	run      uint64 // of the gateway
	checked  map[answer.Status]int
	seen     map[wire.TableAck]bool
}

type checkedMap struct {
	*roads.Map
	checker  *checker.Roads
	reach    *roads.Reach
	segments map[checker.RoadMatch]int // without a close call
	matches  map[reading.Reading]checker.RoadMatch
}

type checkedTable struct {
	*table.Table
	late time.Duration // after its cut-off, when its last new row came
	// What each segment should have, with the unmatched readings under -1. It is worked out for the first complete row.
	want map[int]*wantedRow
}

type wantedRow struct {
	speeds                []reading.Speed
	closeCalls, classless uint64
	first, last           reading.Second
}

// withNetworks gives the mergers a store, and the readings headings and classes.
func withNetworks(w *harness) {
	w.config.Store = new(memfiles.Store)
	w.vary = func(r *reading.Reading) {
		heading, _ := reading.HeadingOf(float64(90*w.rand.IntN(4) + w.rand.IntN(20)))
		r.Attributes = reading.AttributesOf(heading*reading.Heading(min(w.rand.IntN(5), 1)), reading.Class(w.rand.IntN(4)))
	}
	w.tables = &tableAudit{
		w: w, network: view.Network{Name: "roads"}, versions: map[string]*checkedMap{}, tables: map[table.Window]*checkedTable{},
		checked: map[answer.Status]int{}, seen: map[wire.TableAck]bool{},
	}
	w.after(0, w.tables.subscribe)
}

func (a *tableAudit) subscribe() {
	for _, name := range slices.Sorted(maps.Keys(a.w.hosts)) {
		a.w.send("gateway", name, &wire.SubscribeTables{Run: a.run})
	}
	a.w.after(300*time.Millisecond, a.subscribe)
}

// lattice returns streets of about 220 m that cover the city, shifted by some degrees.
func lattice(shift float64) (features []api.Street) {
	for i := range 84 {
		along, across := 0.002*float64(i/2%6), shift+0.002*float64(i/12)
		line := streets.Line{{along, across}, {along + 0.001, across + 0.0002*float64(i%3)}, {along + 0.002, across}}
		for j := range line {
			if i%2 == 1 {
				line[j] = streets.Point{line[j][1], line[j][0]}
			}
		}
		properties := api.StreetProperties{Kind: streets.Kinds[i%len(streets.Kinds)], OneWay: i%5 == 0, LimitMPS: float64(i % 4 * 5), LimitBackMPS: 12}
		features = append(features, api.Street{ID: fmt.Sprintf("%04d", 50*i), Geometry: api.StreetLine{Coordinates: line}, Properties: properties})
	}
	return features
}

// put adds a version of the network. It has further streets far from the city, whose ids lie between the others'.
func (a *tableAudit) put(near []api.Street, far int) view.NetworkVersion {
	w, all := a.w, slices.Clone(near)
	for i := range far {
		line := streets.Line{{1 + 0.001*float64(i%50), 1 + 0.001*float64(i/50)}, {1.0005 + 0.001*float64(i%50), 1 + 0.001*float64(i/50)}}
		all = append(all, api.Street{ID: fmt.Sprintf("%04d-far", i), Geometry: api.StreetLine{Coordinates: line}, Properties: api.StreetProperties{Kind: "minor"}})
	}
	const accuracyM = 12
	m, _, err := roads.NewMap(all, roads.Options{AccuracyM: accuracyM})
	if err == nil {
		err = networkfiles.Write(w.t.Context(), w.config.Store, m)
	}
	if err != nil {
		w.t.Fatal(err)
	}
	c := &checkedMap{m, checker.NewRoads(near, accuracyM, false), m.Reach(&w.view.City.Grid), map[checker.RoadMatch]int{}, map[reading.Reading]checker.RoadMatch{}}
	for s := range m.Segments() {
		street, backward := m.Street(roads.Segment(s))
		c.segments[checker.RoadMatch{Street: street, Backward: backward}] = s
	}
	v := view.NetworkVersion{Version: m.Version(), Segments: m.Segments(), MatcherBytes: 200 * m.Segments(), CreatedMS: origin.Millis() + w.now.Milliseconds(), Since: w.second() + 3}
	a.versions[v.Version], a.network.Versions = c, append(a.network.Versions, v)
	w.change(&view.Update{Records: view.Changes[string, []byte]{Put: map[string][]byte{view.NetworkPrefix + "roads": a.network.Encode()}}})
	return v
}

func (a *tableAudit) addQuery(spec view.Spec) *record {
	spec.Network, spec.Area = "roads", rectangle(0, 0, 0.012, 0.012)
	return a.w.addQuery(view.Query{Spec: spec})
}

func (a *tableAudit) receive(from *host, sent *wire.TablePiece) {
	w := a.w
	decoded, err := wire.Decode(wire.EncodeOnce(sent))
	if err != nil {
		w.t.Fatal(err)
	}
	m, ack := decoded.(*wire.TablePiece), wire.TableAck{Run: sent.Run, Number: sent.Number}
	if w.rand.Float64() < w.loss {
		return
	}
	w.send("gateway", from.name, &ack)
	r, t := w.records[m.Part.Query], a.tables[m.Part.Window]
	if t == nil {
		t = &checkedTable{Table: table.New(m.Part.Window)}
		a.tables[m.Part.Window] = t
	}
	late := w.now - time.Duration(t.End+r.Delay-origin)*time.Second
	if !a.seen[ack] {
		a.seen[ack] = true
		a.check(from, r, t, &m.Part, late)
	}
	rows, lacking := t.Rows()
	if err := t.Add(&m.Part); err != nil {
		w.t.Fatal(err)
	}
	if more, fewer := t.Rows(); more != rows || fewer != lacking {
		t.late = late
	}
}

func (a *tableAudit) wanted(r *record, t *checkedTable) map[int]*wantedRow {
	if t.want != nil {
		return t.want
	}
	m := a.versions[t.Version]
	t.want = map[int]*wantedRow{-1: {}}
	for s := t.End - reading.Second(r.Window); s < t.End; s++ {
		for _, saved := range a.w.savedBy(s, a.w.cutoffMS(r, t.End)) {
			match, known := m.matches[saved]
			if !known {
				match = m.checker.Match(saved)
				m.matches[saved] = match
			}
			segment, matched := m.segments[checker.RoadMatch{Street: match.Street, Backward: match.Backward}]
			if !matched {
				segment = -1
			}
			if t.want[segment] == nil {
				t.want[segment] = new(wantedRow)
			}
			t.want[segment].add(r, s, saved, match.CloseCall)
		}
	}
	for _, row := range t.want {
		slices.Sort(row.speeds)
	}
	return t.want
}

func (row *wantedRow) add(r *record, s reading.Second, saved reading.Reading, closeCall bool) {
	switch class := saved.Attributes.Class(); {
	case saved.Speed < r.MinSpeed:
	case r.Classes.Has(class):
		if len(row.speeds) == 0 {
			row.first = s
		}
		row.speeds, row.last = append(row.speeds, saved.Speed), s
		if closeCall {
			row.closeCalls++
		}
	case class == reading.Other:
		row.classless++
	}
}

func (a *tableAudit) check(from *host, r *record, t *checkedTable, part *table.Part, late time.Duration) {
	w, m, start := a.w, a.versions[t.Version], t.End-reading.Second(r.Window)
	var p table.Piece
	var row table.Row
	segment := -1
	fail := func(why string, args ...any) {
		w.t.Helper()
		w.t.Fatalf("at %v, %s said of segment %d in %+v of %+v: %+v: "+why, append([]any{w.now, from.name, segment, t.Window, r.Spec, row}, args...)...)
	}
	if err := part.Unpack(&p); err != nil || t.End < r.FirstEnd || t.End%reading.Second(r.Refresh) != 0 || late < 0 {
		fail("no such window has ended, or %v", err)
	}
	if want := a.network.At(&r.Query, start).Version; t.Version != want && len(from.updates) == 0 && !w.hadStaleViews {
		fail("its version is %s", want)
	}
	if want := a.wanted; part.Unmatched != nil && part.Territories == 1 && *part.Unmatched != uint64(len(want(r, t)[-1].speeds)) {
		fail("%d readings are unmatched, not %d", len(want(r, t)[-1].speeds), *part.Unmatched)
	}
	for offset, i := range p.All {
		segment = p.First() + offset
		p.Row(i, &row)
		a.checked[row.Status]++
		switch {
		case row.Status == answer.Skipped:
			if row.Shortage == answer.NoShortage || !w.short {
				fail("there is room for it")
			}
		case row.Status == answer.Incomplete:
			canFill := (!w.view.Cluster.UnknownPast || start >= origin) && start >= w.view.Cluster.MovedBy()
			if !(row.Covered >= 0 && row.Covered < 1) || len(row.Missing) == 0 || canFill && late < time.Duration(r.Patience)*time.Millisecond {
				fail("not a proper incomplete answer")
			}
		default:
			a.checkRow(r, m, roads.Segment(segment), &row, a.wanted(r, t)[segment], fail)
		}
	}
}

func (a *tableAudit) checkRow(r *record, m *checkedMap, segment roads.Segment, row *table.Row, want *wantedRow, fail func(string, ...any)) {
	if want == nil {
		want = new(wantedRow)
	}
	checkComplete(r, &row.Answer, want.speeds, fail)
	if row.Unjudged.Class != want.classless || row.Status != answer.Withheld && row.CloseCalls != want.closeCalls || row.Status == answer.Withheld && row.CloseCalls+row.Count > 0 {
		fail("%d readings have no class, and %d are close calls", want.classless, want.closeCalls)
	}
	step, start := r.Step(reading.Second(a.w.view.City.HistoryBinS)), row.End-reading.Second(r.Window)
	if row.Count > 0 && (row.Flow.Before != int(want.first/step*step-start) || row.Flow.After != int(row.End-want.last/step*step-step)) {
		fail("its readings are from %d to %d", want.first, want.last)
	}
	if row.Status == answer.OK {
		checkMeanAndShares(r, m.Limit(segment, r.Classes), row, want.speeds, fail)
	}
	cells := m.reach.Cells(segment)
	observed, refused, silent := 1.0, uint64(0), 0
	if len(cells) > 0 {
		near := &record{Query: r.Query, weights: map[grid.Cell]float64{}, homes: map[city.StationID]bool{}}
		for _, cell := range cells {
			near.weights[cell], near.homes[a.w.view.City.Shard(cell)] = 1, true
		}
		observed, refused, silent = a.w.observed(near, start, row.End, a.w.cutoffMS(r, row.End), uint64(len(want.speeds)))
	}
	if math.Abs(row.Observed-observed) > 2e-6 || row.Refused != refused || row.SilentStations != silent {
		fail("%v was observed, with %d readings refused and %d stations silent", observed, refused, silent)
	}
}

func checkMeanAndShares(r *record, limit reading.Speed, row *table.Row, speeds []reading.Speed, fail func(string, ...any)) {
	thresholds := r.Thresholds
	if len(thresholds) == 0 && limit > 0 {
		thresholds = []reading.Speed{limit}
	}
	var total, sum float64
	above := make([]float64, len(thresholds))
	for _, speed := range speeds {
		weight := 1.0
		if r.Weight == reading.ByDistance {
			weight = float64(speed)
		}
		total, sum = total+weight, sum+weight*speed.MPS()
		for i, threshold := range thresholds {
			if speed > threshold {
				above[i] += weight
			}
		}
	}
	if math.Abs(row.Mean.MPS()-sum/total) > 0.00050001 {
		fail("the mean is %v", sum/total)
	}
	for i := range above {
		if low, high := row.Band(row.Above[i]); above[i]/total < low || above[i]/total > high {
			fail("%v is above %d", above[i]/total, thresholds[i])
		}
	}
}

// table returns what has come of a window that ends so many seconds after the origin.
func (a *tableAudit) table(r *record, end int) *checkedTable {
	second := origin + reading.Second(end)
	v := a.network.At(&r.Query, second-reading.Second(r.Window))
	t := a.tables[table.Window{Query: r.Key, End: second, Version: v.Version, Segments: v.Segments}]
	if t == nil {
		a.w.t.Fatalf("the window of %+v that ends at %d has no table", r.Spec, end)
	}
	return t
}

// wantComplete checks that each window which ends in a range has all its rows and its unmatched readings, soon after its cut-off.
func (a *tableAudit) wantComplete(r *record, from, to int, within time.Duration) {
	a.w.t.Helper()
	for end := from; end <= to; end++ {
		if (origin+reading.Second(end))%reading.Second(r.Refresh) != 0 {
			continue
		}
		t := a.table(r, end)
		unmatched, known := t.Unmatched()
		if rows, lacking := t.Rows(); !t.Complete() || t.late > within || !known || unmatched != uint64(len(a.wanted(r, t)[-1].speeds)) {
			a.w.t.Fatalf("the window of %+v that ends at %d has %d of %d rows after %v, of which %d are lacking, and %d unmatched readings (%v)",
				r.Spec, end, rows, t.Segments, t.late, lacking, unmatched, known)
		}
	}
}

// savedBy returns the readings of a second that count by a cut-off.
func (w *harness) savedBy(s reading.Second, cutoffMS int64) []reading.Reading {
	readings := slices.Clip(w.saved[s])
	for _, l := range w.late[s] {
		if l.countedFromMS <= cutoffMS {
			readings = append(readings, l.Reading)
		}
	}
	return readings
}
