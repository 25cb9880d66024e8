package sketch

import (
	"testing"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

func TestUnderMinCountOneReadingLooksLikeNone(t *testing.T) {
	var w Window
	var none, one answer.Answer
	q := &view.Spec{}
	q.RaiseToFloor(30)
	w.Answer(q, &none)
	w.AddEntries([]int32{1730}, []int64{1}, 0, Totals{Count: 1, Weight: 1, Sum: 1730}, reading.Unjudged{}, nil)
	w.Answer(q, &one)
	if none.Status != one.Status {
		t.Errorf("no reading gives status %v, and one gives %v", none.Status, one.Status)
	}
}
