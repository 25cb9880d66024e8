package alert

import (
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
)

// paceAt is the Pace of some matches at one time.
type paceAt struct {
	*Matches
	nowMS, graceMS int64
}

func (p paceAt) NowMS() int64   { return p.nowMS }
func (p paceAt) GraceMS() int64 { return p.graceMS }

func TestALateResolutionWaitsForThePresentAndGoesOnlyIfNoJamHasFollowed(t *testing.T) {
	holdsOnlyLateResolutions(t, 500)
}

func TestAResolutionWaitsForNoWindowThatIsInItsGrace(t *testing.T) {
	holdsOnlyLateResolutions(t, 3000)
}

// holdsOnlyLateResolutions states its times for a grace of 500 ms. With a longer one, all answers come that much later.
func holdsOnlyLateResolutions(t *testing.T, graceMS int64) {
	for name, c := range map[string]struct {
		nowMS      int64
		then       []float64 // the medians from the third second on
		held, done bool
	}{
		"in time":               {2600, nil, false, false},
		"a jam follows at once": {3600, []float64{1}, true, true},
		"still behind":          {6000, []float64{19}, true, false},
		"caught up":             {6000, []float64{19, 19, 19, 19}, false, false},
		"a second jam follows":  {6000, []float64{1}, true, true},
	} {
		rule := anyJam
		rule.Webhook, rule.WebhookFormat = "http://ops/", api.AlertmanagerFormat
		b, m, q := NewBatcher(&rule, nil, nil, &Backlog{Memory: new(0)}), newReceiver(rule, 0).matches, roadWithLimit("q", 20)
		b.Keeper, b.Pace = cutSince{}, paceAt{m, c.nowMS + graceMS - 500, graceMS}
		m.Step(nil, q, medianAt(1, 1), answer.Flow{}) // which was delivered
		for i, median := range append([]float64{19}, c.then...) {
			b.Send(m.Step(nil, q, medianAt(int64(2+i), median), answer.Flow{}))
		}
		resolution := ticketsOf(b.nextBatch())
		if held := b.holdBackLate(resolution)[resolution[0]]; held != c.held || resolution[0].done != c.done {
			t.Errorf("%s: it is held: %v, and dropped: %v", name, held, resolution[0].done)
		}
		for range maxWaits {
			b.holdBackLate(resolution)
		}
		if !c.done && b.holdBackLate(resolution)[resolution[0]] {
			t.Errorf("%s: it waits for good", name)
		}
	}
}
