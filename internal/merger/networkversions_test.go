package merger

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

func TestAReplacedMapKeepsOnlyTheLateReadingsOfItsOwnBins(t *testing.T) {
	t.Parallel()
	w, a := newNetworkHarness(t, options{seed: 15, late: 90, bin: 5}, 0)
	w.hot = 300
	w.drawAges = func(reading.Second) []int { return []int{1, 30} }
	r := a.addQuery(view.Spec{Window: 20, Refresh: 5})
	w.run(40)
	before := r.usage.Bytes
	for edit := range 3 {
		a.put(lattice(0.0001*float64(edit+1)), 0)
		w.run(5)
	}
	w.run(35)
	if after := r.usage.Bytes; after > before*3/2 {
		t.Errorf("the query held %d bytes with one map, and holds %d now that its windows have one again", before, after)
	}
	a.wantComplete(r, 5, 85, 1500*time.Millisecond)
	a.wantHistory(r, 70)
}

func TestAQueryIsChargedForEveryMapThatItNeeds(t *testing.T) {
	t.Parallel()
	w, a := newNetworkHarness(t, options{seed: 16, late: 30, bin: 5}, 1500)
	r := a.addQuery(view.Spec{Window: 5, Refresh: 5})
	w.run(10)
	one := a.network.Newest().MatcherBytes
	maps := func() int { return r.usage.FullBytes / one }
	for edit := range 3 {
		a.put(lattice(0.0001*float64(edit+1)), 1500)
		a.put(lattice(0.0002*float64(edit+2)), 1500) // No window or bin begins on the one before.
		w.run(5)
	}
	if maps() != 4 {
		t.Errorf("it is charged for %d maps while the bins of four wait for late readings", maps())
	}
	w.run(50)
	if maps() != 1 || a.checked[answer.Skipped] > 0 {
		t.Errorf("it is charged for %d maps at last, and the rows by status are %v", maps(), a.checked)
	}
}

func TestAMapThatIsPutBackCountsEveryReadingAgain(t *testing.T) {
	t.Parallel()
	for name, hearsAfter := range map[string]float64{"the merger hears in time": 0, "it hears late": 8} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, a := newNetworkHarness(t, options{seed: 17, late: 60, bin: 20}, 0)
			w.hadStaleViews = true
			r := a.addQuery(view.Spec{Window: 15, Refresh: 5})
			w.run(21)
			a.put(lattice(0.0003), 0)
			w.run(35.5)
			a.putLate(lattice(0), hearsAfter)
			w.run(50)
			a.wantComplete(r, 75, 100, 1500*time.Millisecond)
			a.wantHistory(r, 80)
		})
	}
}

func TestBinsThatACutOffMergerWroteWithTheOldMapAreMadeAgain(t *testing.T) {
	t.Parallel()
	w, a := newNetworkHarness(t, options{seed: 18, late: 15, bin: 10}, 0)
	w.hadStaleViews = true
	w.drawAges = func(reading.Second) []int { return []int{1, 12} }
	w.start("b")
	w.putLayout(2, []string{"a", "b"})
	w.dropLayout(1)
	r := a.addQuery(view.Spec{Window: 5, Refresh: 5})
	w.run(15)
	w.hosts["a"].stale = true
	a.put(lattice(0.0003), 0)
	w.run(30)
	w.hosts["a"].stale = false
	w.hosts["a"].call(w.hosts["a"].applyUpdates)
	w.run(40)
	a.wantHistory(r, 50)
}

func TestAHundredEditsUnderFaultsCostNoRowAndNoBin(t *testing.T) {
	t.Parallel()
	for seed := range uint64(cmp.Or(*seeds, long.Choose(1, 6))) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, a := newNetworkHarness(t, options{seed: seed, bin: 10, late: []int{60, 8, 0}[seed%3]}, 0)
			w.hadStaleViews = true
			w.start("b")
			w.putLayout(2, []string{"a", "b"})
			w.dropLayout(1)
			queries := []*record{a.addQuery(view.Spec{Window: 12, Refresh: 3}), a.randomQuery()}
			for edit := range 100 {
				w.run(w.upTo(1500 * time.Millisecond).Seconds())
				a.put(lattice(0.0001*float64(w.rand.IntN(5))), 0)
				name := oneOf(w, "a", "b")
				switch h := w.hosts[name]; {
				case edit%5 != 0:
				case w.rand.IntN(3) == 0:
					w.start(name)
				case w.rand.IntN(2) == 0 && !h.paused:
					h.pause(w.upTo(8 * time.Second))
				default:
					h.stale = !h.stale
					h.call(h.applyUpdates)
				}
			}
			for _, name := range []string{"a", "b"} {
				w.hosts[name].stale = false
				w.hosts[name].call(w.hosts[name].applyUpdates)
			}
			w.run(100)
			for _, r := range queries {
				end := int(w.second()-origin-r.Delay) - 2
				a.wantComplete(r, end-10, end, 1500*time.Millisecond)
				if r.KeepsHistory() {
					a.wantHistory(r, int(w.second()-origin)-30)
				}
			}
		})
	}
}

func TestBinsAreMadeAgainAlthoughTheirMapsDoNotFitTogether(t *testing.T) {
	t.Parallel()
	w, a := newNetworkHarness(t, options{seed: 19, late: 5, bin: 5}, 1500)
	w.short, w.config.MemoryLimit = true, 120*a.network.Newest().MatcherBytes // Queries get a tenth of it.
	w.start("a")
	r := a.addQuery(view.Spec{Window: 5, Refresh: 5})
	w.run(10)
	w.kill("a")
	for edit := range 24 {
		a.put(lattice(0.0001*float64(edit+1)), 1500)
		w.run(5)
	}
	w.start("a")
	w.run(150)
	a.wantHistory(r, 250)
}
