package merger

import (
	"cmp"
	"fmt"
	"io"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/memfiles"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/table"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/roads"
	"github.com/gridline/gridline/internal/streets"
)

func newNetworkHarness(t *testing.T, o options, farStreets int) (*harness, *tableAudit) {
	o.configure = withNetworks
	w := newHarness(t, o)
	w.tables.put(lattice(0), farStreets)
	return w, w.tables
}

func (a *tableAudit) randomQuery() *record {
	pick := func(values ...int) int { return values[a.w.rand.IntN(len(values))] }
	spec := view.Spec{
		Window: pick(1, 7, 10, 20, 30), Refresh: pick(1, 3, 5, 10, 10), Epsilon: float64(pick(0, 1, 10, 50)) / 100, Patience: int64(pick(500, 2000, 5000)),
		MinCount: uint64(pick(0, 0, 4)), NoHistory: pick(0, 1, 1) == 0,
		Filter: reading.Filter{MinSpeed: reading.Speed(pick(0, 0, 300)), Classes: reading.Classes(pick(0, 0, 0b10, 0b101)), Weight: reading.Weight(pick(0, 1))},
	}
	if spec.Window == 20 {
		spec.Tags, _ = reading.TagsOf("0", "1")
	}
	if pick(0, 1) == 1 {
		spec.Thresholds = []reading.Speed{0, 1389}
	}
	spec.Delay = reading.Second(a.w.rand.IntN(1 + int(a.w.view.City.Schedule.Late())))
	return a.addQuery(spec)
}

func TestEachSegmentOfANetworkGetsItsOwnReadingsInEveryWindow(t *testing.T) {
	t.Parallel()
	w, a := newNetworkHarness(t, options{seed: 1}, 4300)
	w.hot = 2000
	w.run(3)
	var queries []*record
	for range 4 {
		queries = append(queries, a.randomQuery())
	}
	w.run(12)
	queries = append(queries, a.addQuery(view.Spec{Window: 10, Refresh: 5, Epsilon: 0.05, Filter: reading.Filter{Weight: reading.ByDistance}}))
	w.run(17)
	for _, r := range queries {
		a.wantComplete(r, int(r.FirstEnd-origin), 30, 1500*time.Millisecond)
	}
	if a.checked[answer.OK] < 1000 || a.checked[answer.Incomplete] > 0 {
		t.Errorf("the rows by status are %v", a.checked)
	}
}

func TestALongWindowOfANetworkKeepsItsBoundThroughEveryRounding(t *testing.T) {
	t.Parallel()
	long.Only(t, "matches 300,000 readings with the checker")
	w, a := newNetworkHarness(t, options{seed: 13, late: 20, bin: 60}, 0)
	w.hot = 1500
	queries := []*record{
		a.addQuery(view.Spec{Window: 120, Refresh: 60, Epsilon: 0.01, Filter: reading.Filter{Weight: reading.ByDistance}}),
		a.addQuery(view.Spec{Window: 150, Refresh: 10, Epsilon: 0.05, Delay: 4}),
	}
	w.run(190)
	for _, r := range queries {
		a.wantComplete(r, 10, 180, 1500*time.Millisecond)
		a.wantHistory(r, 160)
	}
}

func TestTheReadingsThatOnlyABinStillNeedsAreRoundedTogether(t *testing.T) {
	t.Parallel()
	w, a := newNetworkHarness(t, options{seed: 20, bin: 100}, 0)
	w.hot = 600
	r := a.addQuery(view.Spec{Window: 4, Refresh: 2, Epsilon: 0.05})
	first := int(r.FirstBin(100) - origin)
	w.run(float64(first + 25))
	early := r.usage.Bytes
	w.run(70)
	if late := r.usage.Bytes; late > 2*early {
		t.Errorf("the query held %d bytes after a quarter of its bin, and holds %d near its end", early, late)
	}
	w.run(30)
	a.wantHistory(r, first+100)
}

func TestOnlyTheSegmentsNearAMissingStationAreIncomplete(t *testing.T) {
	t.Parallel()
	w, a := newNetworkHarness(t, options{seed: 2}, 0)
	r := a.addQuery(view.Spec{Window: 10, Refresh: 5, Patience: 2000})
	lent := w.view.City.CellsOf(8)[5]
	w.transfers[lent] = frame.Transfer{Cell: lent, Slots: 0xff, To: 0}
	w.run(16)
	w.silent[0] = true
	w.run(13)
	m, window := a.versions[a.network.Newest().Version], a.table(r, 25)
	var p table.Piece
	if err := window.Pieces()[0].Unpack(&p); err != nil || !window.Whole() || window.late > 3*time.Second {
		t.Fatalf("after %v the table is whole: %v, %v", window.late, window.Whole(), err)
	}
	for segment, i := range p.All {
		var row table.Row
		p.Row(i, &row)
		near := slices.ContainsFunc(m.reach.Cells(roads.Segment(segment)), func(cell grid.Cell) bool { return cell == lent || w.view.City.Shard(cell) == 0 })
		if near == row.Complete() || near && !slices.Equal(row.Missing, []city.StationID{0}) {
			t.Errorf("segment %d, near the station: %v, has %+v", segment, near, row)
		}
	}
	if _, known := window.Unmatched(); known {
		t.Error("the unmatched readings are said to be known")
	}
	w.silent[0] = false
	w.run(8)
	a.wantComplete(r, 35, 35, 2*time.Second) // It has seconds of the outage, which have come since.
}

func TestTerritoriesShareANetworksSegmentsAndCountEachReadingOnce(t *testing.T) {
	t.Parallel()
	w, a := newNetworkHarness(t, options{seed: 3}, 4300)
	r := a.addQuery(view.Spec{Window: 10, Refresh: 5, Epsilon: 0.02})
	w.run(12)
	w.start("b")
	w.start("c")
	w.putLayout(2, []string{"a"}, []string{"b"}, []string{"c"})
	w.run(0.1)
	if w.hosts["b"].load()[0].Backfilling == 0 {
		t.Error("a territory that has not loaded the map is said to have caught up")
	}
	w.run(5)
	for name, h := range w.hosts {
		if p := h.load(); p[len(p)-1].Backfilling > 0 || p[len(p)-1].Queries != 1 {
			t.Errorf("%s reports %+v", name, p)
		}
	}
	w.dropLayout(1)
	w.run(15)
	a.wantComplete(r, 5, 30, 1500*time.Millisecond)
}

func TestNoWindowMixesTwoVersionsOfANetwork(t *testing.T) {
	t.Parallel()
	w, a := newNetworkHarness(t, options{seed: 4}, 0)
	r := a.addQuery(view.Spec{Window: 10, Refresh: 2})
	w.run(11.5)
	second := a.put(lattice(0.0005)[:70], 0)
	w.run(20)
	a.wantComplete(r, 2, 30, 1500*time.Millisecond)
	if a.table(r, 22).Version == second.Version || a.table(r, 24).Version != second.Version {
		t.Error("the first window that begins after the change is not the first of the new version")
	}
}

func TestAMergerThatRestartsAnswersTheNetworksWindowsThatItMissed(t *testing.T) {
	t.Parallel()
	w, a := newNetworkHarness(t, options{seed: 5}, 0)
	r := a.addQuery(view.Spec{Window: 20, Refresh: 5})
	w.run(24)
	w.kill("a")
	w.run(7)
	w.start("a")
	w.run(11)
	a.wantComplete(r, 25, 30, 9*time.Second)
	a.wantComplete(r, 35, 40, 1500*time.Millisecond)
}

func TestAWindowThatIsAnsweredLateCountsNothingFromAfterItsCutOff(t *testing.T) {
	t.Parallel()
	w, a := newNetworkHarness(t, options{seed: 5, late: 30}, 0)
	w.drawAges = func(reading.Second) []int { return []int{1, 2, 3, 4, 5, 9} }
	r := a.addQuery(view.Spec{Window: 10, Refresh: 5, Delay: 2})
	w.run(19)
	w.kill("a")
	w.run(12)
	w.start("a")
	w.run(8)
	a.wantComplete(r, 20, 30, 14*time.Second)
}

func TestEveryPieceOfATableReachesAGatewayThatLosesSome(t *testing.T) {
	t.Parallel()
	w, a := newNetworkHarness(t, options{seed: 5}, 4300)
	a.loss = 0.3
	r := a.addQuery(view.Spec{Window: 5, Refresh: 5})
	w.run(30)
	a.wantComplete(r, 5, 20, 9*time.Second)
}

func TestAMaskMakesItsSegmentsIncompleteUntilItIsLiftedAndCostsNoBin(t *testing.T) {
	t.Parallel()
	w, a := newNetworkHarness(t, options{seed: 14, bin: 10, late: 5}, 0)
	r := a.addQuery(view.Spec{Window: 20, Refresh: 5, Patience: 1000})
	mask := func(masked bool) {
		w.changeGroup(4, func(g *view.Group) {
			g.Masks = g.Masks.With(view.SecondRange{From: origin + 21, Through: origin + 22}, masked)
		})
	}
	w.run(26)
	mask(true)
	w.run(7)
	if rows, lacking := a.table(r, 30).Rows(); lacking == 0 || lacking == rows {
		t.Errorf("%d of %d rows are incomplete", lacking, rows)
	}
	w.run(3)
	mask(false)
	w.run(35)
	a.wantComplete(r, 40, 70, 1500*time.Millisecond)
	a.wantHistory(r, 40)
}

func TestANetworkQueryHasPlainFramesSentOnANarrowLink(t *testing.T) {
	t.Parallel()
	w, a := newNetworkHarness(t, options{seed: 6}, 0)
	w.hot = 300
	deliveries := map[city.StationID]view.Delivery{}
	for group := range city.StationID(stationCount) {
		deliveries[group] = view.Delivery{Form: view.Panes, Smallest: view.Panes, ErrorBudget: 0.5}
	}
	w.change(&view.Update{Deliveries: view.Changes[city.StationID, view.Delivery]{Put: deliveries}})
	w.addQuery(view.Query{Spec: view.Spec{Area: rectangle(0, 0, 0.012, 0.012), Epsilon: 0.1}})
	w.run(8)
	r := a.addQuery(view.Spec{Window: 5, Refresh: 5})
	w.run(4)
	sketched, fetched := w.sketchedDeliveries, w.fetchedFrames
	w.run(10)
	a.wantComplete(r, 10, 20, 1500*time.Millisecond)
	if sketched == 0 || w.sketchedDeliveries > sketched || w.fetchedFrames > fetched {
		t.Errorf("%d and then %d deliveries had panes, and %d frames were fetched", sketched, w.sketchedDeliveries-sketched, w.fetchedFrames-fetched)
	}
	w.drop(r.ID)
	w.run(5)
	if w.sketchedDeliveries == sketched {
		t.Error("frames stay plain after the query has gone")
	}
}

func TestALateReadingCountsForItsSegmentInEachWindowAndBinThatWaitsForIt(t *testing.T) {
	t.Parallel()
	w, a := newNetworkHarness(t, options{seed: 7, late: 30, bin: 10}, 0)
	w.drawAges = func(reading.Second) []int { return []int{1, 2, 6, 6, 12, 13, 29, 30} }
	queries := []*record{a.addQuery(view.Spec{Window: 20, Refresh: 5}), a.addQuery(view.Spec{Window: 10, Refresh: 10, Delay: 13, Epsilon: 0.1}), a.addQuery(view.Spec{Window: 3, Refresh: 7})}
	w.run(25)
	a.put(lattice(0.0003), 0)
	w.run(65)
	for _, r := range queries {
		a.wantComplete(r, int(r.FirstEnd-origin), 75, 1500*time.Millisecond)
		a.wantHistory(r, 60)
	}
}

func TestARaiseOfLateLeavesANetworksWindowsFullUnlessItIsHeardOfTooLate(t *testing.T) {
	t.Parallel()
	for name, staleFor := range map[string]float64{"in time": 0, "too late": 20} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, a := newNetworkHarness(t, options{seed: 19, late: 3, bin: 10}, 0)
			w.drawAges = func(reading.Second) []int { return []int{1, 3, 7, 12} }
			r := a.addQuery(view.Spec{Window: 20, Refresh: 2})
			w.run(25.5)
			h := w.hosts["a"]
			h.stale = true
			w.raiseLate(12)
			w.run(staleFor)
			h.stale = false
			h.call(h.applyUpdates)
			if refills := h.load()[0].Backfilling > 0; refills != (staleFor > 0) {
				t.Errorf("the query fills its window again: %v", refills)
			}
			w.run(70)
			a.wantComplete(r, 2+int(3*staleFor), 90, 1500*time.Millisecond)
			a.wantHistory(r, 60)
		})
	}
}

func TestAStationThatIsAwayCostsOnlyTheBinsOfItsOwnSegmentsAndOnlyUntilItReturns(t *testing.T) {
	t.Parallel()
	w, a := newNetworkHarness(t, options{seed: 8, bin: 10}, 4300)
	r := a.addQuery(view.Spec{Window: 10, Refresh: 10, Epsilon: 0.05})
	w.run(25)
	w.silent[0] = true
	w.run(40)
	m, lacking := a.versions[a.network.Newest().Version], a.checkHistory(r, 50)
	for segment := range roads.Segment(m.Segments()) {
		if near := slices.ContainsFunc(m.reach.Cells(segment), func(cell grid.Cell) bool { return w.view.City.Shard(cell) == 0 }); near != (lacking[m.ID(segment)] > 0) {
			t.Fatalf("%s is near the station: %v, and lacks bins: %v", m.ID(segment), near, !near)
		}
	}
	if p := w.hosts["a"].load()[0]; p.Recorded > origin+20 || !slices.Contains(p.Unrecorded, 0) || slices.Contains(p.Unrecorded, 8) {
		t.Errorf("the stations may let go of frames that history needs, or hold others: %+v", p.Written)
	}
	w.silent[0] = false
	w.run(35)
	a.wantHistory(r, 70)
}

func TestTheBinsOfSegmentsAreMadeAgainWhenTheyAreMissing(t *testing.T) {
	t.Parallel()
	failing := func(w *harness, err error) {
		w.config.Store.(*memfiles.Store).SetBefore(func(string, string) error { return err })
	}
	for name, fault := range map[string]func(*harness, *record){
		"after a restart":          func(w *harness, _ *record) { w.kill("a"); w.run(25); w.start("a") },
		"after the store was away": func(w *harness, _ *record) { failing(w, io.ErrClosedPipe); w.run(25); failing(w, nil) },
		"in another layout": func(w *harness, _ *record) {
			w.kill("a")
			w.run(25)
			w.start("b")
			w.start("c")
			w.putLayout(2, []string{"b"}, []string{"c"})
			w.dropLayout(1)
		},
		"of a query that was deleted meanwhile": func(w *harness, r *record) { w.kill("a"); w.run(28); w.drop(r.ID); w.start("a") },
		"of one that was changed": func(w *harness, r *record) {
			w.kill("a")
			w.run(25)
			w.addQuery(view.Query{ID: r.ID, Spec: r.Spec, Changed: r.ChangeAt(w.second())})
			w.start("a")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, a := newNetworkHarness(t, options{seed: 9, bin: 10}, 0)
			r := a.addQuery(view.Spec{Window: 5, Refresh: 10, Epsilon: 0.1})
			w.run(25)
			fault(w, r)
			w.run(30)
			a.wantHistory(r, 50)
		})
	}
}

func TestTheBinsOfSegmentsAreCompactedWithoutChangeAndRemovedWithTheirQuery(t *testing.T) {
	t.Parallel()
	w, a := newNetworkHarness(t, options{seed: 10, bin: 5, late: 8}, 100)
	w.start("b")
	w.putLayout(2, []string{"a"}, []string{"b"})
	r := a.addQuery(view.Spec{Window: 5, Refresh: 5})
	w.run(22)
	a.put(lattice(0.0003), 4300)
	w.run(50)
	files := func() (n int) {
		for name := range w.config.Store.(*memfiles.Store).Files() {
			if path.Ext(name) == ".segments" {
				n++
			}
		}
		return n
	}
	before := files()
	if err := a.kept().Compact(t.Context(), time.Unix(int64(origin), 0).AddDate(100, 0, 0), time.Unix(0, 0)); err != nil || before < 24 || files() != 1 {
		t.Fatalf("%d files have become %d (%v)", before, files(), err)
	}
	a.wantHistory(r, 40)
	w.drop(r.ID)
	w.run(3)
	var deleted history.Deleted
	deleted.FirstGeneration = r.Key
	if err := a.kept().Remove(t.Context(), &deleted); err != nil {
		t.Fatal(err)
	}
	w.run(20)
	if files() > 0 {
		t.Errorf("%d files are left, or have come back", files())
	}
}

func TestANetworkQueryThatOutgrowsTheMemoryIsSuspendedAndHurtsNoOther(t *testing.T) {
	t.Parallel()
	w, a := newNetworkHarness(t, options{seed: 11}, 0)
	w.short, w.hot, w.config.MemoryLimit = true, 3000, 2<<20
	w.start("a")
	small := w.addQuery(view.Query{Spec: view.Spec{Area: rectangle(0.008, 0.008, 0.01, 0.01), NoHistory: true}})
	r := a.addQuery(view.Spec{Window: 60, Refresh: 5, NoHistory: true})
	w.run(62)
	w.wantComplete(small, 5, 60, time.Second)
	if a.checked[answer.Skipped] == 0 || r.usage.Shortage != answer.ShortOfMemory {
		t.Errorf("the rows by status are %v, and the query takes %+v", a.checked, r.usage)
	}
	w.hot = 0
	w.run(80)
	a.wantComplete(r, 135, 140, 1500*time.Millisecond)
}

func TestASpeederOnASideStreetCountsThereAndNotOnTheMotorway(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{seed: 12, configure: withNetworks})
	northward := func(id, kind string, lon, limitMPS float64) api.Street {
		return api.Street{ID: id, Geometry: api.StreetLine{Coordinates: streets.Line{{lon, 0.001}, {lon, 0.011}}}, Properties: api.StreetProperties{Kind: kind, OneWay: true, LimitMPS: limitMPS}}
	}
	const motorway, side = 0.006, 0.0064 // 45 m apart
	w.tables.put([]api.Street{northward("motorway", "motorway", motorway, 36), northward("side", "minor", side, 8)}, 0)
	w.vary = func(r *reading.Reading) {
		r.Position, _ = grid.PointAt([]float64{side, motorway, motorway}[r.Vehicle%3], 0.002+0.008*w.rand.Float64())
		r.Speed, r.Attributes = 3500, reading.AttributesOf(1, reading.Car)
	}
	r := w.tables.addQuery(view.Spec{Window: 5, Refresh: 5})
	w.run(12)
	var speeders uint64
	for s := origin + 5; s < origin+10; s++ {
		speeders += uint64(len(slices.DeleteFunc(slices.Clone(w.saved[s]), func(r reading.Reading) bool { return r.Vehicle%3 != 0 })))
	}
	var p table.Piece
	if err := w.tables.table(r, 10).Pieces()[0].Unpack(&p); err != nil || p.Count[1] != speeders || p.Count[0] != 300-speeders || p.Above[0][1] != 1 || p.Above[0][0] != 0 {
		t.Errorf("%d of 300 readings were speeders', and the counts are %v, of which %v are above the limit (%v)", speeders, p.Count, p.Above, err)
	}
}

func TestRandomFaultsCostANetworkTimeButNeverARightRow(t *testing.T) {
	t.Parallel()
	for seed := range uint64(cmp.Or(*seeds, long.Choose(2, 12))) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, a := newNetworkHarness(t, options{seed: seed, history: 50_000 << (seed % 5), bin: 10, late: []int{0, 8, 25}[seed%3]}, 0)
			w.hot, w.speculating, w.hadStaleViews = 100, seed%2 == 0, true
			for _, name := range allMergers[1:] {
				w.start(name)
			}
			w.randomLayout(1)
			queries := []*record{a.randomQuery(), a.randomQuery()}
			for layout := int64(1); w.now < time.Minute; w.run(w.upTo(1500 * time.Millisecond).Seconds()) {
				switch w.rand.IntN(40) {
				case 0:
					w.dropLayout(layout - 1)
					layout++
					w.randomLayout(layout)
				case 1:
					a.put(lattice(0.0001*float64(w.rand.IntN(3))), 0)
				case 2:
					queries = append(queries, a.randomQuery())
				case 3:
					a.run++
				default:
					w.randomFault()
				}
			}
			w.heal()
			w.run(45)
			for _, r := range queries {
				if q := w.view.Queries[r.ID]; q == nil || q.Key != r.Key {
					continue
				}
				end := int(w.second()-origin-r.Delay) - 2
				a.wantComplete(r, end-10, end, 1500*time.Millisecond)
				if r.KeepsHistory() {
					a.wantHistory(r, int(w.second()-origin)-30)
				}
			}
		})
	}
}

func TestANetworkQueryTakesNoMoreMemoryWhileTheStoreIsAway(t *testing.T) {
	t.Parallel()
	w, a := newNetworkHarness(t, options{seed: 18, bin: 10}, 0)
	w.hot = 300
	r := a.addQuery(view.Spec{Window: 10, Refresh: 10})
	mostFor := func(seconds int) (bytes int) {
		for range seconds {
			w.run(1)
			bytes = max(bytes, r.usage.Bytes)
		}
		return bytes
	}
	usual := mostFor(40)
	w.config.Store.(*memfiles.Store).SetBefore(func(string, string) error { return io.ErrClosedPipe })
	if most := mostFor(100); most > usual*5/4 {
		t.Errorf("it grew from %d bytes to %d", usual, most)
	}
	w.config.Store.(*memfiles.Store).SetBefore(nil)
	w.run(30)
	a.wantHistory(r, 140)
}

// The clock makes the matching seem costly in some jobs and cheap in others, so the queries change lanes all the time.
func TestAQueryWhoseMatchingIsCostlyStillCountsEachReadingOnce(t *testing.T) {
	t.Parallel()
	w, a := newNetworkHarness(t, options{seed: 12}, 0)
	w.useClock(func() time.Duration { return time.Duration(w.rand.IntN(12)) * time.Millisecond })
	w.config.Cores = 16
	w.start("a")
	queries := []*record{a.addQuery(view.Spec{Window: 10, Refresh: 5}), a.addQuery(view.Spec{Window: 7, Refresh: 1})}
	w.run(62)
	for _, r := range queries {
		a.wantComplete(r, 20, 55, 1500*time.Millisecond)
	}
}
