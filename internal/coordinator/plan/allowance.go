package plan

import (
	"fmt"
	"time"

	"github.com/gridline/gridline/internal/model/frame"
)

const (
	// A sealed second goes to two mergers at once, and its answers wait for the last byte.
	deliveredBytes = 2 * frame.ReadingSize
	// Cells are thinned when that takes this long, and until it would take less than soonEnough.
	tooLate    = 0.100 // seconds
	soonEnough = 0.050
	// A share of fewer readings a second is hardly larger than its panes.
	leastThinned = 1000
	// An allowance ends when nothing has called for it in this time.
	keepAllowance = 10 * time.Second
)

// delivery is how many seconds a station's uplink takes for the exact frames of one second.
func (s *station) delivery() float64 {
	return (s.work.owned + s.shift.owned) * deliveredBytes / s.limit[uplink]
}

func (p *Planner) slowToDeliver(s *station, limit float64) bool {
	return p.settings.Mode == Full && s.work.owned*deliveredBytes/s.limit[uplink] > limit
}

// allow lets the hot cells of a station be thinned while its uplink makes their answers late. Thinning
// costs the station CPU and the answers precision, so where the uplink is quick it is never used.
func (d *draft) allow(s *station) {
	if d.settings.Mode != Full || !s.fresh(d.now) || s.delivery() <= soonEnough {
		return
	}
	for _, g := range s.groups {
		if g.leader != s {
			continue
		}
		for _, share := range d.shares(g) {
			allowed := d.row(share.cell).ErrorBudget > 0
			if allowed && share.readings < leastThinned/2 || !allowed && (share.readings < leastThinned || s.delivery() <= tooLate) {
				continue
			}
			strictest, queries := d.bounds.strictest(share.cell)
			if strictest == 0 {
				continue // a query wants the exact readings, and would have to fetch them
			}
			if d.wanted[share.cell] = d.now; !allowed {
				e := d.edit(share.cell)
				e.ErrorBudget = d.settings.ErrorBudget
				e.whyThinned = fmt.Sprintf("thinned because %s's uplink would take %.0f ms for a second's readings, and the strictest bound of %d queries nearby is %g",
					s.id.Name(), 1000*s.delivery(), queries, strictest)
			}
		}
	}
}

// withdrawAllowances ends those that no station has called for lately.
func (d *draft) withdrawAllowances() {
	for _, cell := range d.planned {
		if d.row(cell).ErrorBudget > 0 && d.now-max(d.wanted[cell], d.began) > keepAllowance {
			d.edit(cell).ErrorBudget = 0
			delete(d.wanted, cell)
		}
	}
}
