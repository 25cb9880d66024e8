package plan

import (
	"fmt"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

const (
	// A group sends panes in place of plain frames if its writer's stated uplink would take longer than this for a second's plain
	// frames.
	slowUplink = 0.035 // seconds
	// A group returns to a larger form of frame once its uplink has had room for that form for formHold.
	formHold = 20 * time.Second
)

// ChooseDeliveries returns changes to the forms in which groups deliver.
// It is called once a second, and the changes must be in the view before it is called again.
//
// Plain frames take least CPU, and compact ones no error, so each group has the largest form that the stated
// widths have room for: that of the link to the centre (link.go), and that of its leader's uplink.
func (p *Planner) ChooseDeliveries(now time.Duration) view.Changes[city.StationID, view.Delivery] {
	changes := view.Changes[city.StationID, view.Delivery]{Put: map[city.StationID]view.Delivery{}}
	shared := p.sharedDelivery()
	for _, g := range p.ordered {
		current := p.view.DeliveryOf(g.id)
		d := p.withinSettings(p.deliveryOf(now, g, shared))
		held := p.withinSettings(current)
		if !isSmaller(held, d) || g.formNeededAt == 0 {
			g.formNeededAt = now
		}
		if !isSmaller(d, held) && now-g.formNeededAt < formHold {
			d = held
		}
		switch d {
		case current:
		case view.UsualDelivery:
			changes.Drop = append(changes.Drop, g.id)
		default:
			changes.Put[g.id] = d
		}
	}
	return changes
}

func isSmaller(a, b view.Delivery) bool {
	return a.Form > b.Form || a.Form == b.Form && a.ErrorBudget > b.ErrorBudget
}

func (p *Planner) deliveryOf(now time.Duration, g *group, shared view.Delivery) view.Delivery {
	if g.leader == nil || !g.leader.fresh(now) {
		return shared
	}
	if takes := g.leader.work.owned * plainBytes / g.leader.limit[uplink]; takes > slowUplink {
		reason := fmt.Sprintf("%s's uplink would take %.0f ms for a second's plain frames", g.leader.id.Name(), 1000*takes)
		return view.Delivery{Form: view.Panes, ErrorBudget: p.settings.ErrorBudget, Reason: reason}
	}
	return shared
}

// withinSettings limits a choice to what the operator allows, and tells the mergers those limits.
func (p *Planner) withinSettings(d view.Delivery) view.Delivery {
	d.Smallest, d.MaxErrorBudget = p.settings.Mode.smallestForm(), p.settings.ErrorBudget
	if forced := p.settings.Form; forced != nil {
		d.Form, d.Smallest, d.ErrorBudget, d.Reason = *forced, *forced, d.MaxErrorBudget, "the coordinators' --form says so"
	}
	d.ErrorBudget = min(d.ErrorBudget, d.MaxErrorBudget)
	d.Form = min(d.Form, d.Smallest)
	if d.Form != view.Panes {
		d.ErrorBudget = 0
	}
	if d.Form == view.Plain {
		d.Reason = ""
	}
	return d
}

func (m Mode) smallestForm() view.Form {
	switch m {
	case Full:
		return view.Panes
	case Fractions:
		return view.Compact
	}
	return view.Plain
}
