package gateway

import (
	"testing"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

var firstSeconds = view.SecondRange{From: testStart, Through: testStart + 2}

func (h *harness) maskFirstSeconds(group city.StationID) {
	u := &view.Update{}
	u.Groups.Put = map[city.StationID]view.Group{group: {Masks: view.Masks{}.With(firstSeconds, true)}}
	h.applyView(u)
}

func TestAMergerThatHasNotHeardOfAMaskIsBelievedOnlyAboutOtherSeconds(t *testing.T) {
	h, q, s := begin(t)
	h.maskFirstSeconds(0)
	h.answer(11, 13, q)
	masked, unaffected := incompleteAnswer(q, 11, 0.8, 1), completeAnswer(q, 12)
	informed := h.batch(h.b, unaffected.Append(masked.Append(nil)))
	informed.MaskChanges = 1
	h.deliver(h.b, &informed)
	h.answer(14, 25, q)
	h.expect(s, "q incomplete 11, q ok 12-25")
}

func TestAMaskHoldsAtAGatewayThatHearsOfItFromOneMergerAlone(t *testing.T) {
	h, q, s := begin(t)
	masked := incompleteAnswer(q, 11, 0.8, 1)
	informed := h.batch(h.b, masked.Append(nil))
	informed.MaskChanges, informed.Masked = 1, []view.SecondRange{firstSeconds}
	h.deliver(h.b, &informed)
	h.send(h.a, completeAnswer(q, 11))
	h.until(17)
	h.expect(s, "q incomplete 11")
}

// The query lies in a cell of group 0.
func TestANewGatewayHasTheAnswersFromBeforeAnotherGroupsMask(t *testing.T) {
	h, _, _ := begin(t)
	h.maskFirstSeconds(1)
	h.restart()
	h.until(13)
	h.expect(h.subscribe(Subscription{}), "q ok 1-10")
}

func TestAMaskHoldsForTheCellsOfAHomeThatHasLentToItsGroup(t *testing.T) {
	h, q, s := begin(t)
	h.maskFirstSeconds(1)
	h.applyView(&view.Update{Groups: view.Changes[city.StationID, view.Group]{Put: map[city.StationID]view.Group{0: {Destinations: []city.StationID{1}}}}})
	h.send(h.a, completeAnswer(q, 11))
	h.send(h.b, incompleteAnswer(q, 11, 0.8, 1))
	h.until(17)
	h.expect(s, "q incomplete 11")
}

func TestAMaskGivesGapsToAHomeThatLentAtAnotherTime(t *testing.T) {
	t.Parallel()
	h, _, _ := begin(t)
	h.maskFirstSeconds(1)
	h.applyView(&view.Update{Groups: view.Changes[city.StationID, view.Group]{Put: map[city.StationID]view.Group{0: {Destinations: []city.StationID{1}}}}})
	h.restart()
	h.until(24)
	h.expect(h.subscribe(Subscription{}), "q gap 1-10")
}

func TestAMergerThatHasNotHeardOfAMaskIsNotBelievedAboutTheLateReadingsOfItsSeconds(t *testing.T) {
	h := newHarness(t, 500)
	q := h.newQuery("q", 1, 1)
	q.Delay = 10
	h.put(q)
	h.maskFirstSeconds(0)
	for end, want := range map[reading.Second]bool{firstSeconds.From - 10: false, firstSeconds.From - 9: true, firstSeconds.From: true} {
		if got := h.g.mayBeMasked(&q, end); got != want {
			t.Errorf("the window that ends %d s before the mask may be masked: %v", firstSeconds.From-end, got)
		}
	}
}

func TestAMaskCostsNoAnswersToAHomeThatLentOnlyLater(t *testing.T) {
	known.Bug(t, "a-mask-costs-a-former-lender-its-answers")
	h, _, _ := begin(t)
	h.maskFirstSeconds(1)
	h.applyView(&view.Update{Groups: view.Changes[city.StationID, view.Group]{Put: map[city.StationID]view.Group{0: {Destinations: []city.StationID{1}}}}})
	h.restart()
	h.until(13)
	h.expect(h.subscribe(Subscription{}), "q ok 1-10")
}
