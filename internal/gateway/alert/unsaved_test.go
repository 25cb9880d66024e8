package alert

import (
	"testing"

	"github.com/gridline/gridline/api"
)

func TestANotedJamEndsOnlyWhenTrafficIsSeenToMoveAfterIt(t *testing.T) {
	rule := Rule{Rule: api.Rule{Query: "q", Quantile: 0.5, BelowMPS: new(5.0)}}
	notes := []Note{{Query: "q", Alert: SpeedAlert, SinceMS: 1000, State: State{EndMS: 5000}}}
	for name, c := range map[string]struct {
		answer *api.Answer
		over   bool
	}{
		"an earlier window": {medianAt(4, 19), false},
		"a jam":             {medianAt(6, 1), false},
		"a gap":             {&api.Answer{Status: api.Gap, FirstEndMS: 6000, EndMS: 6000}, false},
		"an empty road":     {&api.Answer{Status: api.Empty, Observed: 1, Final: true, EndMS: 6000}, false},
		"moving traffic":    {medianAt(6, 19), true},
	} {
		left, resolutions := rule.SettleNotes(notes, rule.Step(State{}, c.answer, false), c.answer)
		if len(left)+len(resolutions) != 1 || (len(left) == 0) != c.over {
			t.Errorf("%s leaves %v, and sends %v", name, left, resolutions)
		}
	}
}
