package merger

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

var seeds = flag.Int("seeds", 0, "how many seeds to try under random faults, if not the usual number")

// Under any faults no answer is wrong; and soon after they end, every query is complete and on time again.
func TestRandomFaultsCostTimeButNeverARightAnswer(t *testing.T) {
	t.Parallel()
	n := cmp.Or(*seeds, long.Choose(2, 16))
	for seed := range n {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, uint64(seed), false, nil)
		})
		t.Run(fmt.Sprint(seed, " with speculative frames and pushdowns"), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, uint64(seed), true, nil)
		})
	}
}

func TestASeedReplays(t *testing.T) {
	t.Parallel()
	long.Only(t, "runs the random faults twice")
	if first, second := runRandomFaults(t, 2, true, nil), runRandomFaults(t, 2, true, nil); first != second {
		t.Error("two runs of one seed sent different messages")
	}
}

var allMergers = []string{"a", "b", "c", "d"}

func runRandomFaults(t *testing.T, seed uint64, speculating bool, configure func(*harness)) (trace uint64) {
	w := newHarness(t, options{seed: seed, history: 50_000 << (seed % 5), configure: configure})
	w.hot = 300
	w.speculating = speculating
	w.misspeculation = 0.1 * float64(seed%3)
	for _, name := range allMergers[1:] {
		w.start(name)
	}
	w.randomLayout(1)
	for range 5 + 15*(seed%4) {
		w.randomQuery()
	}
	for layout := int64(1); w.now < time.Minute; w.run(w.upTo(1500 * time.Millisecond).Seconds()) {
		if w.rand.IntN(30) > 0 {
			w.randomFault()
			continue
		}
		w.dropLayout(layout - 1)
		layout++
		w.randomLayout(layout)
	}
	w.heal()
	w.run(30)
	end := int(w.second()-origin) - 1
	for _, q := range w.view.Queries {
		if r := w.records[q.Key]; q.Once && len(r.received) == 0 {
			t.Errorf("%s was never answered", q.ID)
		} else if !q.Once {
			w.wantComplete(r, end-10, end, prompt)
		}
	}
	w.wantNothingLeftOver()
	return w.trace.Sum64()
}

func (w *harness) randomArea() [][][]grid.Point {
	at := func() grid.Point {
		return grid.Point{X: w.rand.Int32N(150_000) - 15_000, Y: w.rand.Int32N(150_000) - 15_000}
	}
	switch w.rand.IntN(6) {
	case 0:
		return everywhere
	case 1:
		x, y := 12*w.rand.Float64(), 12*w.rand.Float64()
		return rectangle(x, y, x+0.7, y+0.4)
	}
	return [][][]grid.Point{{{at(), at(), at()}}}
}

func oneOf[T any](w *harness, choices ...T) T { return choices[w.rand.IntN(len(choices))] }

func (w *harness) randomQuery() {
	q := view.Query{
		ID:   fmt.Sprint("q", w.rand.IntN(80)),
		Spec: view.Spec{Area: w.randomArea(), Window: oneOf(w, 1, 2, 5, 13, 40), Refresh: oneOf(w, 1, 1, 1, 2, 7), Epsilon: oneOf(w, 0, 0.01, 0.05, 0.3), Patience: oneOf[int64](w, 1, 1500, 5000), Filter: reading.Filter{MinSpeed: oneOf[reading.Speed](w, 0, 0, 400)}, MinCount: oneOf[uint64](w, 0, 0, 20)},
	}
	if w.rand.IntN(8) == 0 {
		q.Once = true
		q.FirstEnd = w.second() + 3 - reading.Second(w.rand.IntN(40))
	}
	if late := int(w.longestLate()); q.Once && late > 0 {
		q.Delay = max(0, w.second()-1-q.FirstEnd)
	} else if late > 0 {
		q.Delay, q.NoHistory = reading.Second(oneOf(w, 0, 0, w.rand.IntN(late+1), late/5*5, late)), w.rand.IntN(4) == 0
	}
	if w.varyQuery != nil {
		w.varyQuery(&q)
	}
	w.addQuery(q)
}

func (w *harness) randomLayout(id int64) {
	w.putLayout(id, oneOf(w,
		[][]string{{"a", "b"}},
		[][]string{{"a", "b"}, {"c", "d"}},
		[][]string{{"a", "d"}, {"b", "c"}, {"c", "a"}})...)
}

func (w *harness) randomFault() {
	station := city.StationID(w.rand.IntN(stationCount))
	merger := oneOf(w, allMergers...)
	cell := oneOf(w, hotCell, grid.Cell(w.rand.IntN(w.view.City.Grid.Cells())))
	switch w.rand.IntN(12) {
	case 0:
		w.loss = oneOf(w, 0, 0.05, 0.3)
		w.repeats = oneOf(w, 0, 0.3)
		w.jitter = oneOf(w, 5*time.Millisecond, 100*time.Millisecond, 600*time.Millisecond)
	case 1:
		w.silent[station] = true
		w.after(w.upTo(15*time.Second), func() { w.silent[station] = false })
	case 2:
		w.down[station] = true
		w.restartStation(station)
		w.after(w.upTo(10*time.Second), func() { w.down[station] = false })
	case 3:
		w.lag[station] = w.upTo(2 * time.Second)
	case 4, 5:
		w.transfers[cell] = frame.Transfer{Cell: cell, Slots: oneOf(w, 0, reading.AllSlots, reading.Slots(w.rand.Uint64())), To: station}
		if station == w.view.City.Shard(cell) {
			delete(w.transfers, cell)
		}
	case 6:
		w.setDelivery(oneOf(w, view.Delivery{}, view.Delivery{Form: view.Compact}, view.Delivery{Form: view.Panes, ErrorBudget: 0.3}, view.Delivery{Form: view.Panes, ErrorBudget: 1}))
	case 7:
		if w.hosts[merger] == nil {
			w.start(merger)
		} else {
			w.kill(merger)
		}
	case 8:
		if h := w.hosts[merger]; h != nil && !h.paused {
			h.pause(w.upTo(8 * time.Second))
		}
	case 9:
		w.drop(fmt.Sprint("q", w.rand.IntN(80)))
	default:
		w.randomQuery()
	}
}

func (w *harness) heal() {
	w.loss = 0
	w.repeats = 0
	w.jitter = 5 * time.Millisecond
	w.silent = [stationCount]bool{}
	w.down = [stationCount]bool{}
	w.lag = [stationCount]time.Duration{}
	for _, name := range allMergers {
		if w.hosts[name] == nil {
			w.start(name)
		}
	}
}

func (w *harness) wantNothingLeftOver() {
	open := 2
	if w.short {
		open *= 2 // deferred queries have pending seconds of their own
	}
	for _, name := range slices.Sorted(maps.Keys(w.hosts)) {
		for _, e := range w.hosts[name].merger.engines {
			queries, ranges, seconds := e.backfill.Queries(), e.backfill.Ranges(), 0
			for p := range e.pending.All() {
				if p.Cadence != 1 {
					if p.To() < e.pending.Newest() {
						w.t.Errorf("%s has a span that ended %d s ago", name, e.pending.Newest()+1-p.To())
					}
					continue
				}
				seconds++
			}
			if unbuilt := e.pending.Unbuilt(); seconds > open || queries > 0 || ranges != 0 || unbuilt < 0 || unbuilt > 10_000 {
				w.t.Errorf("%s has %d pending seconds, %d queries to backfill, %d open ranges and %d bytes to build",
					name, seconds, queries, ranges, unbuilt)
			}
		}
	}
}
