package plan

import (
	"fmt"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/view"
)

const (
	// A group leaves the plain form when delivering one second takes longer than the first of these, and returns below the second.
	slowDelivery  = 0.050 // seconds
	quickDelivery = 0.025
	// It returns only when delivery has been quick for this long.
	formTTL = 10 * time.Second
)

// deliveryTime is how many seconds a station's uplink takes to send one second's plain frames.
func (s *station) deliveryTime() float64 {
	return s.work.owned * frame.ReadingSize / s.limit[uplink]
}

// ChooseDeliveries returns changes to the forms in which groups deliver. They must be in the view before it is called again.
func (p *Planner) ChooseDeliveries(now time.Duration) view.Changes[city.StationID, view.Delivery] {
	changes := view.Changes[city.StationID, view.Delivery]{Put: map[city.StationID]view.Delivery{}}
	for _, g := range p.ordered {
		switch d := p.deliveryOf(now, g); {
		case d == p.view.Deliveries[g.id]:
		case d.Form == view.Plain:
			changes.Drop = append(changes.Drop, g.id)
		default:
			changes.Put[g.id] = d
		}
	}
	return changes
}

// deliveryOf chooses a smaller form only while the leader's uplink makes answers late, because the plain one takes least CPU.
func (p *Planner) deliveryOf(now time.Duration, g *group) view.Delivery {
	if forced := p.settings.Form; forced != nil {
		return p.delivery(*forced, "the coordinators' --form")
	}
	if p.settings.Mode != Full {
		return view.Delivery{}
	}
	current := p.view.Deliveries[g.id]
	takes := 0.0
	if g.leader != nil && g.leader.fresh(now) {
		takes = g.leader.deliveryTime()
	}
	if takes > quickDelivery {
		p.slowAt[g.id] = now
	}
	switch {
	case current.Form == view.Plain && takes > slowDelivery:
		return p.delivery(view.Panes, fmt.Sprintf("%s's uplink would take %.0f ms for a second's plain frames", g.leader.id.Name(), 1000*takes))
	case now-max(p.slowAt[g.id], p.started) > formTTL:
		return view.Delivery{}
	}
	return current
}

func (p *Planner) delivery(form view.Form, reason string) view.Delivery {
	switch form {
	case view.Compact:
		return view.Delivery{Form: form, Reason: reason}
	case view.Panes:
		return view.Delivery{Form: form, ErrorBudget: p.settings.ErrorBudget, Reason: reason}
	}
	return view.Delivery{}
}
