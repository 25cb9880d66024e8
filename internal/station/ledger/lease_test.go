package ledger

import (
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
)

// If the home made them, they would not be void when the destination's disks turn out to be old copies.
func TestTheFramesOfSecondsBeyondALeaseAreTheDestinations(t *testing.T) {
	for name, end := range map[string]func(w *harness, destination *group){
		"the slots are wanted back":      func(w *harness, destination *group) { destination.release(w.groups[0], 0, reading.AllSlots) },
		"the home gets a successor":      func(w *harness, _ *group) { w.succeed(w.groups[0], firstSecond+10) },
		"the destination gets one":       func(w *harness, destination *group) { w.succeed(destination, firstSecond+10) },
		"the lease is renewed after all": func(*harness, *group) {},
	} {
		t.Run(name, func(t *testing.T) {
			w := newHarness(t)
			home, destination := w.groups[0], w.groups[1]
			home.release(destination, 0, reading.AllSlots)
			offer := home.Offers()[0]
			offer.Lease = firstSecond + 3
			w.deliverOffer(offer)
			expect(t, "a reading within the lease", destination.offer(w.reading(1, 0, firstSecond+3, 10)), reading.Saved)
			expect(t, "one beyond it", destination.offer(w.reading(1, 0, firstSecond+4, 10)), ownership.NotOwner)
			destination.seal(firstSecond + 8)
			end(w, destination)
			w.finishTransfers(firstSecond + 9)
			destination.commit(Renewal{Home: home.Self, Through: firstSecond + 20}.Entry())
			w.mustBeCompleteFrom(firstSecond, firstSecond+12)
			if home.Owned(0, firstSecond+8) != 0 {
				t.Error("the home has declared the seconds empty")
			}
		})
	}
}

// renewAnyLease gives some group a lease that may be over already.
func (h *history) renewAnyLease() {
	through := h.now + reading.Second(h.IntN(6)-2)
	if g := h.anyGroup(); len(g.Leases()) > 0 {
		g.commit(Renewal{Home: g.Leases()[h.IntN(len(g.Leases()))].Home, Through: through}.Entry())
	}
	if len(h.offers) > 0 {
		h.offers[len(h.offers)-1].Lease = through
	}
}

func (h *history) renewAllLeases() {
	for _, g := range slices.Concat(h.groups, h.predecessors) {
		for _, home := range g.Peers() {
			g.commit(Renewal{Home: home, Through: h.now + 100}.Entry())
		}
	}
}

func TestEverySavedReadingIsInExactlyOneFrameWheneverLeasesRunOut(t *testing.T) {
	histories(t, func(h *history) {
		for range 400 {
			if h.step(); h.IntN(4) == 0 {
				h.renewAnyLease()
			}
		}
		h.renewAllLeases()
		h.mustBeCompleteFrom(firstSecond, h.now+2)
	})
}

func TestPredecessorsAndSuccessorsMakeEveryFrameOnceWheneverLeasesRunOut(t *testing.T) {
	histories(t, func(h *history) {
		for range 400 {
			if h.stepWithSuccessors(); h.IntN(4) == 0 {
				h.renewAnyLease()
			}
		}
		h.renewAllLeases()
		h.mustBeCompleteFrom(firstSecond, h.now+20)
	})
}
