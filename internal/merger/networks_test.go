package merger

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/table"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/roads"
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
		MinCount: uint64(pick(0, 0, 4)), NoHistory: true,
		Filter: reading.Filter{MinSpeed: reading.Speed(pick(0, 0, 300)), Classes: reading.Classes(pick(0, 0, 0b10, 0b101)), Weight: reading.Weight(pick(0, 1))},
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
	if w.run(0.1); w.hosts["b"].load()[0].Backfilling == 0 {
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
	if w.run(5); w.sketchedDeliveries == sketched {
		t.Error("frames stay plain after the query has gone")
	}
}

func TestRandomFaultsCostANetworkTimeButNeverARightRow(t *testing.T) {
	t.Parallel()
	for seed := range uint64(cmp.Or(*seeds, long.Choose(2, 12))) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, a := newNetworkHarness(t, options{seed: seed, history: 50_000 << (seed % 5)}, 0)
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
				if end := int(w.second()-origin-r.Delay) - 2; w.view.Queries[r.ID] != nil && w.view.Queries[r.ID].Key == r.Key {
					a.wantComplete(r, end-10, end, 1500*time.Millisecond)
				}
			}
		})
	}
}
