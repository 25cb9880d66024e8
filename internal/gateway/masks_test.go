package gateway

import (
	"testing"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

func TestAMergerThatHasNotHeardOfAMaskIsBelievedOnlyAboutOtherSeconds(t *testing.T) {
	h, q, s := begin(t)
	u := &view.Update{}
	u.Groups.Put = map[city.StationID]view.Group{1: {Masks: view.Masks{}.With(view.Span{From: testStart, Through: testStart + 2}, true)}}
	h.applyView(u)
	h.answer(11, 13, q)
	masked, unaffected := incompleteAnswer(q, 11, 0.8, 1), completeAnswer(q, 12)
	informed := h.batch(h.b, unaffected.Append(masked.Append(nil)))
	informed.MaskChanges = 1
	h.deliver(h.b, &informed)
	h.answer(14, 25, q)
	h.expect(s, "q incomplete 11, q ok 12-25")
}
