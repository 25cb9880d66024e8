package merger

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

var packedForms = []view.Delivery{{Form: view.Compact}, {Form: view.Panes, ErrorBudget: 0.5}}

// setDelivery plans one form for all groups.
func (w *harness) setDelivery(d view.Delivery) {
	rows := map[city.StationID]view.Delivery{}
	for id := range w.view.Groups {
		rows[id] = d
	}
	w.change(&view.Update{Deliveries: view.Changes[city.StationID, view.Delivery]{Put: rows}})
}

func (w *harness) unusable(merger string) float64 {
	return testutil.ToFloat64(w.hosts[merger].merger.metrics.unusable)
}

func newPair(t *testing.T) *harness {
	w := newHarness(t, options{})
	w.start("b")
	w.putLayout(1, []string{"a", "b"})
	return w
}

func TestPackedFramesKeepEveryBoundEvenThatOfANewQueryWhichTheStationsDoNotKnow(t *testing.T) {
	t.Parallel()
	for _, d := range packedForms {
		t.Run(fmt.Sprint(d.Form), func(t *testing.T) {
			w := newHarness(t, options{})
			w.hot = 2000
			w.transfers[hotCell] = frame.Transfer{Cell: hotCell, Slots: 0xffffffff, To: 7}
			inner := w.addQuery(view.Query{Spec: view.Spec{Area: southWest, Epsilon: 0.05}})
			cut := w.addQuery(view.Query{Spec: view.Spec{Area: rectangle(1.5, 0, 5, 5), Epsilon: 0.02, Filter: reading.Filter{MinSpeed: 300}}})
			w.setDelivery(d)
			w.run(8.49)
			if d.Form == view.Panes && w.sketchedDeliveries < 10 || w.fetchedFrames > stationCount {
				t.Fatalf("%d deliveries had panes, and %d frames were fetched", w.sketchedDeliveries, w.fetchedFrames)
			}
			w.loss = 1
			w.ignoreRequests = true // the stations do not learn of the new queries
			strict := w.addQuery(view.Query{Spec: view.Spec{Area: southWest}})
			other := w.addQuery(view.Query{Spec: view.Spec{Area: rectangle(0, 1.5, 5, 5), Epsilon: 0.05}})
			w.run(0.5)
			w.loss = 0
			w.run(8)
			for _, r := range []*record{inner, cut, strict, other} {
				w.wantComplete(r, 0, 16, 3*time.Second)
			}
			w.wantComplete(inner, 10, 16, prompt)
			if w.unusable("a") == 0 {
				t.Error("no new query received a part that it could not use")
			}
		})
	}
}

func TestAQueryThatCannotUseLatePanesDoesNotCountTheEarlySharesTwice(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{})
	w.hot = 2000
	w.transfers[hotCell] = frame.Transfer{Cell: hotCell, Slots: reading.AllSlots, To: 7}
	w.lag[7] = 200 * time.Millisecond
	w.addQuery(view.Query{Spec: view.Spec{Area: southWest, Epsilon: 0.05}})
	w.setDelivery(packedForms[1])
	w.run(3)
	w.ignoreRequests = true
	strict := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
	w.run(8)
	w.wantComplete(strict, 0, 10, normal)
	if w.unusable("a") < 5 {
		t.Error("the strict query was sent exact shares")
	}
}

func TestOrdersThatWereLostOrForgottenAreSentAgain(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{})
	w.setDelivery(packedForms[0])
	w.run(3.6)
	w.ignoreRequests = true
	r := w.addQuery(view.Query{Spec: view.Spec{Area: rectangle(1.5, 0, 5, 5)}})
	w.run(2)
	w.ignoreRequests = false
	w.restartStation(1)
	w.run(6)
	unusable, fetched := w.unusable("a"), w.fetchedFrames
	w.run(5)
	w.wantComplete(r, 11, 16, prompt)
	if unusable == 0 || w.unusable("a") > unusable || w.fetchedFrames > fetched {
		t.Errorf("%v and then %v seconds were unusable", unusable, w.unusable("a"))
	}
}

func TestReadingsThatFollowASpeculativeFrameAreAddedToItInEveryForm(t *testing.T) {
	t.Parallel()
	for _, d := range packedForms {
		w := newHarness(t, options{})
		w.hot = 1000
		w.speculating = true
		w.misspeculation = 0.2
		r := w.addQuery(view.Query{Spec: view.Spec{Area: rectangle(1.5, 0, 9, 9), Epsilon: 0.1}})
		w.setDelivery(d)
		w.run(15)
		w.wantComplete(r, 0, 14, normal)
	}
}

func TestAPairIsSentNoMoreFramesAndNoMoreOfANewQuerysPastThanOneMerger(t *testing.T) {
	t.Parallel()
	sent := func(w *harness) (live, past int) {
		w.speculating = true
		w.setDelivery(packedForms[0])
		w.addQuery(view.Query{Spec: view.Spec{Area: southWest}})
		w.run(30)
		live, past = w.deliveries, w.pushdowns+w.fetchedFrames
		r := w.addQuery(view.Query{Spec: view.Spec{Area: rectangle(0.5, 0.5, 11.5, 7.5), Window: 20}})
		w.run(10)
		w.wantComplete(r, 31, 39, normal)
		for _, h := range w.hosts {
			if h.merger.engines[0].pending.Len() > 2 {
				t.Errorf("%s still misses data", h.name)
			}
		}
		return w.deliveries - live, w.pushdowns + w.fetchedFrames - past
	}
	live, past := sent(newHarness(t, options{}))
	if pairLive, pairPast := sent(newPair(t)); pairLive > live || pairPast > past*11/10 || past == 0 {
		t.Errorf("one merger was sent %d live and %d past frames, and a pair %d and %d", live, past, pairLive, pairPast)
	}
}

func TestAMergerWhosePartnerIsPausedSoonHasAllFramesSentToItself(t *testing.T) {
	t.Parallel()
	w := newPair(t)
	r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
	w.run(5.3)
	w.hosts["b"].pause(20 * time.Second)
	w.run(10)
	w.wantComplete(r, 0, 14, time.Second)
	w.wantComplete(r, 6, 14, prompt)
}

func TestTheMapHasCountsAndMediansFromPanes(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{})
	w.hot = 2000
	w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Epsilon: 0.1}})
	w.setDelivery(packedForms[1])
	w.run(10)
	w.send("gateway", "a", &wire.CellSpeedsRequest{ID: 7})
	w.run(1)
	got := w.others[len(w.others)-1].(*wire.CellSpeedsReply)
	for i, cell := range got.Cells {
		if cell == hotCell && w.sketchedDeliveries > 0 && got.Counts[i] >= 3*2000 && got.Medians[i] > 800 && got.Medians[i] < 1200 {
			return
		}
	}
	t.Errorf("got %+v", got)
}

func TestTheMapShowsLateReadingsButNoBacklog(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{})
	w.raiseLate(600)
	w.allLate = true
	w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Epsilon: 0.1}})
	w.run(300)
	w.drawAges = func(reading.Second) []int { return []int{5, 30, 30, 60, 120, 121, 200} }
	w.run(10)
	w.send("gateway", "a", &wire.CellSpeedsRequest{ID: 7})
	w.run(1)
	var shown uint32
	for _, count := range w.others[len(w.others)-1].(*wire.CellSpeedsReply).Counts {
		shown += count
	}
	if shown != 3*5 {
		t.Errorf("the map has %d readings of three seconds, and five of each are under two minutes old", shown)
	}
}
