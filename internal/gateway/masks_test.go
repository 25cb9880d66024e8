package gateway

import (
	"testing"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

func (h *harness) maskFirstSeconds() {
	u := &view.Update{}
	u.Groups.Put = map[city.StationID]view.Group{1: {Masks: view.Masks{}.With(view.Span{From: testStart, Through: testStart + 2}, true)}}
	h.applyView(u)
}

func TestAMergerThatHasNotHeardOfAMaskIsBelievedOnlyAboutOtherSeconds(t *testing.T) {
	h, q, s := begin(t)
	h.maskFirstSeconds()
	h.answer(11, 13, q)
	masked, unaffected := incompleteAnswer(q, 11, 0.8, 1), completeAnswer(q, 12)
	informed := h.batch(h.b, unaffected.Append(masked.Append(nil)))
	informed.MaskChanges = 1
	h.deliver(h.b, &informed)
	h.answer(14, 25, q)
	h.expect(s, "q incomplete 11, q ok 12-25")
}

func TestAMaskHoldsAtAGatewayThatHearsOfItFromOneMergerAlone(t *testing.T) {
	known.Bug(t, "a-cut-off-gateway-and-merger-defeat-a-mask")
	h, q, s := begin(t)
	masked := incompleteAnswer(q, 11, 0.8, 1)
	informed := h.batch(h.b, masked.Append(nil))
	informed.MaskChanges = 1
	h.deliver(h.b, &informed)
	h.send(h.a, completeAnswer(q, 11))
	h.until(17)
	h.expect(s, "q incomplete 11")
}

// The query lies in a cell of group 0.
func TestANewGatewayHasTheAnswersFromBeforeAnotherGroupsMask(t *testing.T) {
	known.Bug(t, "a-mask-can-cost-other-queries-their-answers")
	h, _, _ := begin(t)
	h.maskFirstSeconds()
	h.restart()
	h.until(13)
	h.expect(h.subscribe(Subscription{}), "q ok 1-10")
}
