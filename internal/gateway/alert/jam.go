package alert

import (
	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
)

// A windowFlow is what a rule for slow traffic knows of a window besides its answer.
type windowFlow struct {
	answer.Flow
	seconds int
}

// lingeredMS returns how much of an episode may be due only to readings that stay in the window after their vehicle has gone.
// That does not count towards the hold time of a jam. FirstQuietS is how old the newest reading was when the episode began.
func (r *Rule) lingeredMS(a *api.Answer, firstQuietS int) int64 {
	w := r.window
	slow, below := r.limit()
	if r.ThresholdMPS != nil {
		slow = *r.ThresholdMPS
	}
	switch {
	case !below || r.HoldS == 0:
		return 0
	// In dense traffic a low percentile can be slow for good while the mean is not.
	case w.Newest.MPS() > slow && w.Thin(w.seconds, a.Count):
		return 1000 * int64(w.seconds)
	}
	return 1000 * int64(max(w.After-firstQuietS, 0))
}
