package plan

import (
	"fmt"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

// frameBytes is about what a reading takes in each form. Panes take less the denser the readings are, so they are the last resort.
var frameBytes = [...]float64{view.Plain: 4.2, view.Compact: 1}

const (
	// A station that knows its uplink leaves the plain form when a second's frames take longer than the first of these, and returns below the second.
	slowUplink  = 0.035 // seconds
	quickUplink = 0.018

	// On a link whose width is known, a second's frames should take no longer than this.
	// Speculative frames leave before the seal, so most of that time is hidden by the grace.
	linkTime = 0.5 // seconds
	// A narrow link is made ready for at least this many readings a second from each group.
	// Packing costs little while there are fewer, and a change of form comes seconds too late when they arrive.
	expectedReadings = 5000

	// Frames must be slow for this many seconds in a row, which a pause of a machine does not cause.
	slowSeconds = 3
	// A new form shows in the delays only after this long, since the stations first need their orders.
	formSettles = 4 * time.Second
	// A group returns to a larger form once it has had room for this long. That doubles whenever a return has to be undone.
	minFormHold = 10 * time.Second
	maxFormHold = 10 * time.Minute
	// One group in this many returns in a second, so that the delays warn before the link is full.
	returnShare = 25
)

// A formState is what the planner remembers of one group's delivery.
type formState struct {
	slow       int           // seconds in a row
	busyAt     time.Duration // when its frames last waited
	shrunkAt   time.Duration // when it last took a smaller form
	returnedAt time.Duration // when it last took a larger one
	hold       time.Duration
}

// ChooseDeliveries returns changes to the forms in which groups deliver.
// It is called once a second, and the changes must be in the view before it is called again.
//
// Plain frames take least CPU, and compact ones no error, so each group has the largest form that does not delay answers.
func (p *Planner) ChooseDeliveries(now time.Duration) view.Changes[city.StationID, view.Delivery] {
	changes := view.Changes[city.StationID, view.Delivery]{Put: map[city.StationID]view.Delivery{}}
	link := p.measureLink(now)
	shared := p.sharedFloor(now, link)
	returns := 1 + len(p.ordered)/returnShare
	for _, g := range p.ordered {
		current := p.view.Deliveries[g.id]
		d := p.deliveryOf(now, g, link, shared, returns > 0)
		if d.Form < current.Form {
			returns--
		}
		switch {
		case d == current:
		case d.Form == view.Plain:
			changes.Drop = append(changes.Drop, g.id)
		default:
			changes.Put[g.id] = d
		}
	}
	return changes
}

// A floor is the largest form that something allows, and why.
type floor struct {
	form   view.Form
	reason string
}

func (f *floor) raise(form view.Form, format string, args ...any) {
	if form > f.form {
		*f = floor{form, fmt.Sprintf(format, args...)}
	}
}

// sharedFloor judges the link that all groups share. If it is slow, they all take a smaller form,
// since the groups whose frames are first in its queue are as much the cause as those that wait.
func (p *Planner) sharedFloor(now time.Duration, link linkSummary) (f floor) {
	readings := max(p.readings(now), float64(expectedReadings*len(p.ordered)))
	for form, bytes := range frameBytes {
		if takes := readings * bytes / float64(link.width); link.narrow() && takes > linkTime {
			f.raise(view.Form(form+1), "the link to the centre measures %.0f Mbit/s, and would take %.1f s for %.0f readings in %s frames",
				mbit(float64(link.width)), takes, readings, view.Form(form))
		}
	}
	s := &p.link
	draining := link.SealedMS < s.lastMS*3/4
	s.lastMS = link.SealedMS
	if s.slow++; !isSlow(link.Delays) && link.shed == 0 {
		s.slow = 0
	}
	urgent := s.slow > 1 && millis(link.SealedMS) > 4*limits.SlowDelay
	if (s.slow >= slowSeconds || urgent) && !draining && now >= s.settledAt {
		s.settledAt = now + formSettles
		largest := view.Panes
		for _, g := range p.ordered {
			largest = min(largest, p.view.Deliveries[g.id].Form)
		}
		f.raise(min(largest+1, view.Panes), "%s frames waited %d ms on the link to the centre", largest, link.SealedMS)
	}
	return f
}

func (p *Planner) deliveryOf(now time.Duration, g *group, link linkSummary, f floor, mayReturn bool) view.Delivery {
	if forced := p.settings.Form; forced != nil {
		return p.delivery(floor{*forced, "the coordinators' --form says so"})
	}
	current := p.view.Deliveries[g.id]
	s := &g.form
	own := link.groups[g.id]
	if s.slow++; !isSlow(own) || isSlow(link.Delays) {
		s.slow = 0
	}
	if s.slow >= slowSeconds && now-s.shrunkAt > formSettles {
		f.raise(current.Form+1, "its %s frames waited %d ms on their way to the centre", current.Form, own.SealedMS)
	}
	takes := g.uplinkTime(now)
	if takes > slowUplink {
		f.raise(view.Panes, "%s's uplink would take %.0f ms for a second's plain frames", g.leader.id.Name(), 1000*takes)
	}
	if !g.fresh(now) || link.shed > 0 || !isCalm(own) || !isCalm(link.Delays) || takes > quickUplink {
		s.busyAt = now
	}
	smallest := p.settings.Mode.smallestForm()
	switch f.form = min(f.form, smallest); {
	case current.Form > smallest:
		return p.delivery(floor{smallest, current.Reason})
	case f.form > current.Form:
		if now-s.returnedAt < s.hold+time.Minute {
			s.hold = min(2*s.hold, maxFormHold)
		} else {
			s.hold = minFormHold
		}
		s.shrunkAt = now
		return p.delivery(f)
	case f.form < current.Form && mayReturn && now-max(s.busyAt, s.shrunkAt, s.returnedAt, p.started) > s.hold:
		s.returnedAt = now
		return p.delivery(floor{current.Form - 1, "there is room for exact frames again"})
	}
	return current
}

// uplinkTime is how many seconds the leader's stated uplink takes to send one second's plain frames.
func (g *group) uplinkTime(now time.Duration) float64 {
	if g.leader == nil || !g.leader.fresh(now) {
		return 0
	}
	return g.leader.work.owned * frameBytes[view.Plain] / g.leader.limit[uplink]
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

func (p *Planner) delivery(f floor) view.Delivery {
	switch f.form {
	case view.Compact:
		return view.Delivery{Form: f.form, Reason: f.reason}
	case view.Panes:
		return view.Delivery{Form: f.form, ErrorBudget: p.settings.ErrorBudget, Reason: f.reason}
	}
	return view.Delivery{}
}
