package merger

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

func (w *harness) precomputes() (built, wasted float64) {
	m := w.hosts["a"].merger.metrics
	return testutil.ToFloat64(m.builds.WithLabelValues("speculative")), testutil.ToFloat64(m.wastedPrecomputes)
}

func TestPanesAreBuiltFromSpeculativeFramesAlsoForAQueryThatComesAfterThem(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{})
	w.speculating = true
	early := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Epsilon: 0.05}})
	w.run(6.4)
	late := w.addQuery(view.Query{FirstEnd: origin + 6, Spec: view.Spec{Area: southWest}})
	w.run(5)
	w.wantComplete(early, 0, 10, normal)
	w.wantComplete(late, 6, 10, normal)
	if built, wasted := w.precomputes(); built < 9 || wasted > 0 || w.fetchedFrames > stationCount {
		t.Errorf("%v seconds were precomputed and %v wasted, and %d frames were fetched", built, wasted, w.fetchedFrames)
	}
}

func TestALateConfirmationDelaysOnlyWhatNeedsItAndWastesNoPrecompute(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{})
	w.speculating = true
	w.lag[0] = 80 * time.Millisecond
	near, far := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Epsilon: 0.05}}), w.addQuery(view.Query{Spec: view.Spec{Area: northEast}})
	w.run(10)
	w.wantComplete(far, 3, 9, 525*time.Millisecond)
	w.wantComplete(near, 3, 9, prompt)
	if built, wasted := w.precomputes(); built < 7 || wasted > 0 {
		t.Errorf("%v seconds were precomputed, and %v wasted", built, wasted)
	}
}

func TestASpeculativeFrameThatIsNotConfirmedIsNotCounted(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{})
	w.speculating = true
	w.misspeculation = 0.5
	r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
	w.run(30)
	w.wantComplete(r, 0, 29, normal)
	if built, wasted := w.precomputes(); wasted == 0 || wasted == built {
		t.Errorf("%v seconds were precomputed, and %v wasted", built, wasted)
	}
}

func TestASingleQuerysOldSecondsComeAsPanesAlsoFromTransferDestinations(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{history: 100_000})
	w.speculating = true
	w.hot = 200
	w.run(60)
	w.transfers[hotCell] = frame.Transfer{Cell: hotCell, Slots: 0xffff_ffff, To: 7}
	w.run(140.2)
	w.fetchedFrames = 0
	r := w.addQuery(view.Query{Spec: view.Spec{Area: rectangle(1.5, 0, 5, 5), Window: 180, Epsilon: 0.02, Filter: reading.Filter{MinSpeed: 300}}})
	w.run(4)
	w.wantComplete(r, 0, 203, 2*time.Second)
	if w.pushdowns < 300 || w.fetchedFrames > stationCount {
		t.Errorf("%d pushdowns and %d frames were fetched", w.pushdowns, w.fetchedFrames)
	}
}
