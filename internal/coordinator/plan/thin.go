package plan

import (
	"fmt"
	"time"

	"github.com/gridline/gridline/internal/model/frame"
)

const (
	// deliveredBytes is what one reading costs on the uplink. Each frame goes to two mergers at once, and answers wait for all of it.
	deliveredBytes = 2 * frame.ReadingSize
	// Thinning starts when delivering one second takes longer than startThinningAt, and stops below stopThinningAt.
	startThinningAt = 0.100 // seconds
	stopThinningAt  = 0.050
	// A share with fewer readings a second is hardly larger than its panes, so thinning it saves nothing.
	minThinnedRate = 1000
	// A cell stops being thinned when no station has needed it for this long.
	thinningTTL = 10 * time.Second
)

// deliveryTime is how many seconds a station's uplink takes to send one second's exact frames.
func (s *station) deliveryTime() float64 {
	return (s.work.owned + s.delta.owned) * deliveredBytes / s.limit[uplink]
}

func (p *Planner) slowToDeliver(s *station, limit float64) bool {
	return p.settings.Mode == Full && s.work.owned*deliveredBytes/s.limit[uplink] > limit
}

// thin gives a station's busy cells an error budget (the part of each query's bound that the station may spend)
// while its uplink makes their answers late. Thinning costs CPU and precision,
// so it is never used where the uplink is fast enough.
func (pr *proposal) thin(s *station) {
	if pr.planner.settings.Mode != Full || !s.fresh(pr.now) || s.deliveryTime() <= stopThinningAt {
		return
	}
	for _, g := range s.groups {
		if g.leader != s {
			continue
		}
		for _, share := range pr.shares(g) {
			thinned := pr.row(share.cell).ErrorBudget > 0
			if thinned && share.readings < minThinnedRate/2 || !thinned && (share.readings < minThinnedRate || s.deliveryTime() <= startThinningAt) {
				continue
			}
			strictest, queries := pr.planner.bounds.strictest(share.cell)
			if strictest == 0 {
				continue // a query wants the exact readings, and would have to fetch them
			}
			pr.planner.thinningNeededAt[share.cell] = pr.now
			if !thinned {
				e := pr.edit(share.cell)
				e.ErrorBudget = pr.planner.settings.ErrorBudget
				e.whyThinned = fmt.Sprintf("thinned because %s's uplink would take %.0f ms for a second's readings, and the strictest bound of %d queries nearby is %g",
					s.id.Name(), 1000*s.deliveryTime(), queries, strictest)
			}
		}
	}
}

// expireThinning removes the error budgets that no station has needed recently.
func (pr *proposal) expireThinning() {
	for _, cell := range pr.planned {
		if pr.row(cell).ErrorBudget > 0 && pr.now-max(pr.planner.thinningNeededAt[cell], pr.planner.started) > thinningTTL {
			pr.edit(cell).ErrorBudget = 0
			delete(pr.planner.thinningNeededAt, cell)
		}
	}
}
