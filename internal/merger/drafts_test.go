package merger

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

func (w *world) headStarts() (built, wasted float64) {
	m := w.hosts["a"].merger.metrics
	return testutil.ToFloat64(m.instalments.WithLabelValues("ahead")), testutil.ToFloat64(m.wasted)
}

func TestPanesAreBuiltFromDraftsAlsoForAQueryThatComesAfterThem(t *testing.T) {
	w := newWorld(t, options{})
	w.eager = true
	early := w.ask(view.Query{Area: everywhere, Epsilon: 0.05})
	w.run(6.4)
	late := w.ask(view.Query{Area: southWest, FirstEnd: epoch + 6})
	w.run(5)
	w.wantWhole(early, 0, 10, normal)
	w.wantWhole(late, 6, 10, normal)
	if built, wasted := w.headStarts(); built < 9 || wasted > 0 || w.fetchedFrames > stationCount {
		t.Errorf("%v head starts were built and %v wasted, and %d frames were fetched", built, wasted, w.fetchedFrames)
	}
}

func TestALateConfirmationDelaysOnlyWhatNeedsItAndWastesNoHeadStart(t *testing.T) {
	w := newWorld(t, options{})
	w.eager, w.lag[0] = true, 80*time.Millisecond
	near, far := w.ask(view.Query{Area: everywhere, Epsilon: 0.05}), w.ask(view.Query{Area: northEast})
	w.run(10)
	w.wantWhole(far, 3, 9, 525*time.Millisecond)
	w.wantWhole(near, 3, 9, prompt)
	if built, wasted := w.headStarts(); built < 7 || wasted > 0 {
		t.Errorf("%v head starts were built, and %v wasted", built, wasted)
	}
}

func TestADraftThatIsNotBorneOutCountsForNothing(t *testing.T) {
	w := newWorld(t, options{})
	w.eager, w.fickle = true, 0.5
	r := w.ask(view.Query{Area: everywhere})
	w.run(30)
	w.wantWhole(r, 0, 29, normal)
	if built, wasted := w.headStarts(); wasted == 0 || wasted == built {
		t.Errorf("%v head starts were built, and %v wasted", built, wasted)
	}
}

func TestALoneQuerysOldSecondsComeAsExtractsAlsoFromBorrowers(t *testing.T) {
	w := newWorld(t, options{history: 100_000})
	w.eager, w.hot = true, 200
	w.run(60)
	w.loans[hotCell] = frame.Transfer{Cell: hotCell, Slots: 0xffff_ffff, To: 7}
	w.run(140.2)
	w.fetchedFrames = 0
	r := w.ask(view.Query{Area: rectangle(1.5, 0, 5, 5), Window: 180, Epsilon: 0.02, Filter: reading.Filter{MinSpeed: 300}})
	w.run(4)
	w.wantWhole(r, 0, 203, 2*time.Second)
	if w.extracts < 300 || w.fetchedFrames > stationCount {
		t.Errorf("%d extracts and %d frames were fetched", w.extracts, w.fetchedFrames)
	}
}
