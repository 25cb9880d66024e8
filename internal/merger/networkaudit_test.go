package merger

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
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
	run      uint64  // of the gateway
	loss     float64 // of pieces alone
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
	cohorts               reading.Cohorts
	bySecond              map[reading.Second][]reading.Speed
}

// withNetworks gives the mergers a store, and the readings headings and classes.
func withNetworks(w *harness) {
	w.config.Store = new(memfiles.Store)
	w.vary = func(r *reading.Reading) {
		heading, _ := reading.HeadingOf(float64(90*w.rand.IntN(4) + w.rand.IntN(20)))
		r.Attributes = reading.AttributesOf(heading*reading.Heading(min(w.rand.IntN(5), 1)), reading.Class(w.rand.IntN(4))).With(reading.Cohort(w.rand.IntN(16)))
		r.Tag = reading.Tag(r.Attributes.Cohort() % 4)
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
	v := a.addVersion(near, far)
	a.announce()
	return v
}

// putLate is put for mergers that hear of the version only after some seconds, which it lets pass.
func (a *tableAudit) putLate(near []api.Street, seconds float64) {
	a.addVersion(near, 0)
	a.w.run(seconds)
	a.announce()
}

func (a *tableAudit) announce() {
	a.w.change(&view.Update{Records: view.Changes[string, []byte]{Put: map[string][]byte{view.NetworkPrefix + "roads": a.network.Encode()}}})
}

func (a *tableAudit) addVersion(near []api.Street, far int) view.NetworkVersion {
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
	reach, _ := m.Reach(nil, &w.view.City.Grid)
	c := &checkedMap{m, checker.NewRoads(near, accuracyM, false), reach, map[checker.RoadMatch]int{}, map[reading.Reading]checker.RoadMatch{}}
	for s := range m.Segments() {
		street, backward := m.Street(roads.Segment(s))
		c.segments[checker.RoadMatch{Street: street, Backward: backward}] = s
	}
	v := view.NetworkVersion{Version: m.Version(), Segments: m.Segments(), MatcherBytes: 200 * m.Segments(), CreatedMS: origin.Millis() + w.now.Milliseconds(), Since: w.second() + 3}
	a.versions[v.Version], a.network.Versions = c, append(a.network.Versions, v)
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
	if w.rand.Float64() < max(w.loss, a.loss) {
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
	if t.want == nil {
		t.want = a.versions[t.Version].rows(a.w, r, t.End-reading.Second(r.Window), t.End, a.w.cutoffMS(r, t.End))
	}
	return t.want
}

// rows works out what each segment has of some seconds by a cut-off.
func (m *checkedMap) rows(w *harness, r *record, start, end reading.Second, cutoffMS int64) map[int]*wantedRow {
	want := map[int]*wantedRow{-1: {}}
	for s := start; s < end; s++ {
		for _, saved := range w.savedBy(s, cutoffMS) {
			segment, closeCall := m.match(saved)
			if want[segment] == nil {
				want[segment] = new(wantedRow)
			}
			want[segment].add(r, s, saved, closeCall)
		}
	}
	for _, row := range want {
		slices.Sort(row.speeds)
	}
	return want
}

func (m *checkedMap) match(saved reading.Reading) (segment int, closeCall bool) {
	match, known := m.matches[saved]
	if !known {
		match = m.checker.Match(saved)
		m.matches[saved] = match
	}
	if segment, matched := m.segments[checker.RoadMatch{Street: match.Street, Backward: match.Backward}]; matched {
		return segment, match.CloseCall
	}
	return -1, false
}

func (row *wantedRow) add(r *record, s reading.Second, saved reading.Reading, closeCall bool) {
	switch class := saved.Attributes.Class(); {
	case saved.Speed < r.MinSpeed:
	case !r.Tags.Has(saved.Tag) && saved.Tag != reading.NoTag:
	case r.Classes.Has(class) && r.Tags.Has(saved.Tag):
		if len(row.speeds) == 0 {
			row.first, row.bySecond = s, map[reading.Second][]reading.Speed{}
		}
		row.bySecond[s] = append(row.bySecond[s], saved.Speed)
		row.cohorts.Note(saved.Attributes.Cohort(), saved.Speed)
		row.speeds, row.last = append(row.speeds, saved.Speed), s
		if closeCall {
			row.closeCalls++
		}
	case class == reading.Other || r.Classes.Has(class):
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
	if row.Count > 0 && row.Flow.Fleet != answer.FleetOf(&want.cohorts, row.Count, meanOf(want.speeds), r.Weight) {
		fail("its cohorts are %v", want.cohorts)
	}
	if row.Count < answer.DenseCount && row.NeedsStop(r.Window) {
		steps := make([][]reading.Speed, reading.Second(r.Window)/step)
		for s, speeds := range want.bySecond {
			steps[(s-start)/step] = append(steps[(s-start)/step], speeds...)
		}
		if stop := worstStop(steps, int(step), row.Flow.Fleet.Excess); row.Flow.Stop != stop {
			fail("the worst stop is %+v", stop)
		}
	}
	if row.Status == answer.OK {
		checkMeanAndShares(r, m.Limit(segment, r.Classes), row, want.speeds, fail)
	}
	a.checkObserved(r, m, segment, &row.Answer, start, row.End, a.w.cutoffMS(r, row.End), len(want.speeds), fail)
	if row.Count == 0 && row.MayGrow && (row.Flow.Settling == 0 || !row.Flow.Lagging && a.lags(r, m, segment, row.End)) {
		fail("it does not say that its readings lag")
	}
}

// lags reports whether readings that the window before did not wait for have arrived within a window's own seconds.
func (a *tableAudit) lags(r *record, m *checkedMap, segment roads.Segment, end reading.Second) bool {
	w, refresh := a.w, reading.Second(r.Refresh)
	from := max(end+r.Delay-refresh, end-reading.Second(r.Window))
	for s := from - w.longestLate(); s < end-refresh; s++ {
		for _, l := range w.late[s] {
			if l.countedFromMS < w.sealMS(from) || l.countedFromMS >= w.sealMS(end+r.Delay) || l.Speed < r.MinSpeed || !r.Classes.Has(l.Attributes.Class()) || !r.Tags.Has(l.Tag) {
				continue
			}
			if matched, _ := m.match(l.Reading); matched == int(segment) {
				return true
			}
		}
	}
	return false
}

func (a *tableAudit) checkObserved(r *record, m *checkedMap, segment roads.Segment, row *answer.Answer, start, end reading.Second, cutoffMS int64, count int, fail func(string, ...any)) {
	cells := m.reach.Cells(segment)
	observed, refused, silent := 1.0, uint64(0), 0
	if len(cells) > 0 {
		near := &record{Query: r.Query, weights: map[grid.Cell]float64{}, homes: map[city.StationID]bool{}}
		for _, cell := range cells {
			near.weights[cell], near.homes[a.w.view.City.Shard(cell)] = 1, true
		}
		_, refused, silent = a.w.observed(near, start, end, cutoffMS, uint64(count))
		for _, worst := range cells { // All of the segment's traffic may be in any one.
			for _, cell := range cells {
				near.weights[cell] = 0
			}
			near.weights[worst] = 1
			inWorst, _, _ := a.w.observed(near, start, end, cutoffMS, uint64(count))
			observed = min(observed, inWorst)
		}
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
		if low, high := row.Band(row.Above[i]); above[i]/total < low || above[i]/total > high || high-low > 2*r.Epsilon {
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

// history returns the answers about each of some segments, by step.
func (a *tableAudit) history(r *record, ids []string, from, to, step reading.Second) (*history.Period, [][]history.Answer) {
	w := a.w
	period, err := history.NewPeriod(&api.HistoryRequest{FromMS: from.Millis(), ToMS: to.Millis(), StepS: int64(step)}, w.view.City.HistoryBinS)
	if err != nil {
		w.t.Fatal(err)
	}
	period.CutOff(w.view.City.Schedule, origin.Millis()+w.now.Milliseconds())
	answers := make([][]history.Answer, len(ids))
	for i := range answers {
		answers[i] = make([]history.Answer, period.Steps())
	}
	numbers := func(version string) (numbers []int32, _ error) {
		for _, id := range ids {
			segment, found := a.versions[version].Find(id)
			if !found {
				segment = -1
			}
			numbers = append(numbers, int32(segment))
		}
		return numbers, nil
	}
	_, err = a.kept().AnswerSegments(w.t.Context(), &r.Query, make([]history.SegmentAsk, len(ids)), numbers, period, func(got *history.Answer) { answers[got.Query][got.Step] = *got })
	if err != nil {
		w.t.Fatal(err)
	}
	return period, answers
}

func (a *tableAudit) kept() *history.History {
	return &history.History{Store: a.w.config.Store, Cluster: a.w.view.Cluster.ID, Networks: map[string]view.Network{"roads": a.network}, Log: slog.New(slog.DiscardHandler)}
}

// checkHistory checks the bins of the segments in the city up to a time, one by one and added up. It returns the first bin that each lacks.
func (a *tableAudit) checkHistory(r *record, until int) (lacking map[string]reading.Second) {
	w, length, first := a.w, reading.Second(a.w.view.City.HistoryBinS), a.versions[a.network.Versions[0].Version]
	from, to, lacking := r.FirstBin(length), (origin+reading.Second(until))/length*length, map[string]reading.Second{}
	if from >= to {
		return nil
	}
	withoutWait := &record{Query: r.Query}
	withoutWait.Delay = 0
	var ids []string
	for segment := range roads.Segment(first.Segments()) {
		if len(first.reach.Cells(segment)) > 0 || segment%1000 == 7 {
			ids = append(ids, first.ID(segment))
		}
	}
	for _, step := range []reading.Second{length, to - from} {
		period, answers := a.history(r, ids, from, to, step)
		bins := map[[2]int64]map[int]*wantedRow{}
		for i, id := range ids {
			for _, got := range answers[i] {
				start, end := period.Span(got.Step)
				fail := func(why string, args ...any) {
					w.t.Fatalf("at %v, the history of %s in %+v from %d to %d is %+v: "+why, append([]any{w.now, id, r.Spec, start - origin, end - origin, got}, args...)...)
				}
				if !got.Complete() {
					lacking[id] = cmp.Or(lacking[id], start-origin)
					continue
				}
				var speeds []reading.Speed
				for bin := start; bin < end; bin += length {
					m, key := a.versions[a.network.At(&r.Query, bin).Version], [2]int64{int64(bin), got.CutoffMS}
					if bins[key] == nil {
						bins[key] = m.rows(w, r, bin, bin+length, got.CutoffMS)
					}
					segment, found := m.Find(id)
					if !found {
						fail("a version lacks the segment")
					}
					if row := bins[key][int(segment)]; row != nil {
						speeds = append(speeds, row.speeds...)
					}
					if step == length {
						a.checkObserved(withoutWait, m, segment, &got.Answer, start, end, got.CutoffMS, len(speeds), fail)
					}
				}
				slices.Sort(speeds)
				checkComplete(r, &got.Answer, speeds, fail)
				if got.MayGrow != w.mayGrow(end, got.CutoffMS) {
					fail("it is wrong about being final")
				}
			}
		}
	}
	return lacking
}

// wantHistory demands all of the bins up to a time.
func (a *tableAudit) wantHistory(r *record, until int) {
	a.w.t.Helper()
	if lacking := a.checkHistory(r, until); len(lacking) > 0 {
		a.w.t.Fatalf("at %v, %d segments of %s lack bins, such as the one at %d s", a.w.now, len(lacking), r.ID, slices.Min(slices.Collect(maps.Values(lacking))))
	}
}
