package merger

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

var seeds = flag.Int("seeds", 16, "how many seeds to try under random faults")

// Under any faults no answer is wrong; and soon after they end, every query is whole and on time again.
func TestRandomFaultsCostTimeButNeverARightAnswer(t *testing.T) {
	n := *seeds
	if testing.Short() {
		n = 3
	}
	for seed := range n {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			storm(t, uint64(seed), false)
		})
		t.Run(fmt.Sprint(seed, " with drafts and extracts"), func(t *testing.T) {
			t.Parallel()
			storm(t, uint64(seed), true)
		})
	}
}

func TestASeedReplays(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a storm twice")
	}
	if first, second := storm(t, 2, true), storm(t, 2, true); first != second {
		t.Error("two runs of one seed sent different messages")
	}
}

var allMergers = []string{"a", "b", "c", "d"}

func storm(t *testing.T, seed uint64, eager bool) (trace uint64) {
	w := newWorld(t, options{seed: seed, history: 50_000 << (seed % 5)})
	w.hot, w.eager, w.fickle = 300, eager, 0.1*float64(seed%3)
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
		w.retire(layout - 1)
		layout++
		w.randomLayout(layout)
	}
	w.heal()
	w.run(30)
	end := int(w.second()-epoch) - 1
	for _, q := range w.view.Queries {
		if r := w.records[q.Key]; q.Once && len(r.heard) == 0 {
			t.Errorf("%s was never answered", q.ID)
		} else if !q.Once {
			w.wantWhole(r, end-10, end, prompt)
		}
	}
	w.wantNothingLeftOver()
	return w.trace.Sum64()
}

func (w *world) randomArea() [][][]grid.Point {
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

func oneOf[T any](w *world, choices ...T) T { return choices[w.rand.IntN(len(choices))] }

func (w *world) randomQuery() {
	q := view.Query{
		ID: fmt.Sprint("q", w.rand.IntN(80)), Area: w.randomArea(),
		Window: oneOf(w, 1, 2, 5, 13, 40), Refresh: oneOf(w, 1, 1, 1, 2, 7),
		Epsilon: oneOf(w, 0, 0.01, 0.05, 0.3), Patience: oneOf[int64](w, 1, 1500, 5000),
		Filter: reading.Filter{MinSpeed: oneOf[reading.Speed](w, 0, 0, 400)}, MinCount: oneOf[uint64](w, 0, 0, 20),
	}
	if w.rand.IntN(8) == 0 {
		q.Once, q.FirstEnd = true, w.second()+3-reading.Second(w.rand.IntN(40))
	}
	w.ask(q)
}

func (w *world) randomLayout(id int64) {
	w.lay(id, oneOf(w,
		[][]string{{"a", "b"}},
		[][]string{{"a", "b"}, {"c", "d"}},
		[][]string{{"a", "d"}, {"b", "c"}, {"c", "a"}})...)
}

func (w *world) randomFault() {
	station, merger := city.StationID(w.rand.IntN(stationCount)), oneOf(w, allMergers...)
	cell := oneOf(w, hotCell, grid.Cell(w.rand.IntN(w.view.City.Grid.Cells())))
	switch w.rand.IntN(12) {
	case 0:
		w.loss, w.repeats = oneOf(w, 0, 0.05, 0.3), oneOf(w, 0, 0.3)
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
		w.loans[cell] = frame.Transfer{Cell: cell, Slots: oneOf(w, 0, reading.AllSlots, reading.Slots(w.rand.Uint64())), To: station}
	case 6:
		w.allow(cell, oneOf(w, 0, 0.3, 1))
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

func (w *world) heal() {
	w.loss, w.repeats, w.jitter = 0, 0, 5*time.Millisecond
	w.silent, w.down, w.lag = [stationCount]bool{}, [stationCount]bool{}, [stationCount]time.Duration{}
	for _, name := range allMergers {
		if w.hosts[name] == nil {
			w.start(name)
		}
	}
}

func (w *world) wantNothingLeftOver() {
	for _, name := range slices.Sorted(maps.Keys(w.hosts)) {
		for _, e := range w.hosts[name].merger.engines {
			if len(e.open) > 2 || len(e.alone)+len(e.crowd) > 0 || e.stretches != [kinds]int{} || e.unbuilt < 0 || e.unbuilt > 10_000 {
				w.t.Errorf("%s has %d claims, %d queries to fill, %v stretches and %d bytes to build",
					name, len(e.open), len(e.alone)+len(e.crowd), e.stretches, e.unbuilt)
			}
		}
	}
}
