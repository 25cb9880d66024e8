package merger

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// sealAhead has group 0 do what two clocks that are an hour fast would make it do.
func (w *world) sealAhead() {
	w.silent[0] = true
	w.after(time.Second, w.sealAhead)
	f := frame.Frame{Group: 0, Second: w.second() + 3600}
	w.send("station-0", "a", &wire.Delivery{Frame: f.Encode()})
}

func TestAGroupThatSealsAnHourAheadHarmsNoQueryThatDoesNotNeedIt(t *testing.T) {
	for _, from := range []float64{0, 5} {
		w := newWorld(t, options{})
		elsewhere := w.ask(view.Query{Area: northEast})
		w.run(from)
		w.sealAhead()
		w.run(15)
		w.wantWhole(elsewhere, 3, 13, prompt)
		if newest := w.hosts["a"].merger.clock.newest(w.hosts["a"].clock()); newest > w.second() {
			t.Errorf("the merger's clock is %d s ahead", newest-w.second())
		}
	}
}

func TestTheClockLeapsWithMostGroupsAndNotWithTheFirstAfterASilence(t *testing.T) {
	var c clock
	seal := func(at int, ahead reading.Second, groups ...city.StationID) reading.Second {
		now := node.Now{Mono: time.Duration(at) * time.Second}
		for _, group := range groups {
			c.sealed(now, group, epoch+reading.Second(at)+ahead, 5)
		}
		return c.newest(now) - epoch - reading.Second(at)
	}
	seal(0, 0, 0, 1, 2, 3, 4)
	if ahead := seal(10, 3600, 0, 1); ahead != 0 {
		t.Errorf("two groups of five put the clock %d s ahead", ahead)
	}
	if ahead := seal(10, 3600, 2); ahead != 3600 {
		t.Errorf("three groups of five put the clock %d s ahead, want 3600", ahead)
	}
	seal(11, 7200, 0)
	if ahead := seal(12, 7200, 0); ahead != 7200 {
		t.Errorf("the only group that is left put the clock %d s ahead, want 7200", ahead)
	}
}
