package fetch

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A merger subscribes to each group's frames in the form that the plan gives, unless the frames keep waiting for room in the group's send
// window. The merger then takes the next smaller form. If many groups' frames wait, the link that they share is the cause, and all groups
// take the smaller form: the groups whose frames are first in the link's queue fill it as much as the groups that wait.

const (
	// After a change of form, the frames that have queued up take this long to drain.
	settleTime = 10 * time.Second
	// A larger form is tried after this long without a full window. It costs some late answers if
	// the link is still narrow, so the time doubles whenever a smaller form has to be taken.
	minCalm, maxCalm = 5 * time.Minute, 24 * time.Hour
	// A merger that keeps messages waiting for this long is itself why send windows fill, and smaller forms would only cost it more CPU.
	busyWait = 300 * time.Millisecond
)

// forms is the part of the choice of forms that belongs to no single group.
type forms struct {
	busyUntil time.Duration
	positions bool     // see NeedPositions
	narrowed  []*group // the groups that have left the plain form since Packers was called
}

// A step is a change to a smaller form, made because frames kept waiting.
type step struct {
	view.Form
	settlesAt time.Duration // no further step is taken before then
	blockedAt time.Duration // when frames last had to wait
	calm      time.Duration // how long after that a larger form is tried
}

func (s *step) take(now node.Now, form view.Form) {
	*s = step{form, now.Mono + settleTime, now.Mono, min(max(2*s.calm, minCalm), maxCalm)}
}

// relax goes back to the next larger form, if it is time to.
func (s *step) relax(now node.Now) bool {
	if s.Form == view.Plain || now.Mono < s.blockedAt+s.calm {
		return false
	}
	s.Form--
	s.blockedAt = now.Mono
	return true
}

// Waited says how long the merger has just kept a message waiting.
func (f *Fetcher) Waited(now node.Now, d time.Duration) {
	if d > busyWait {
		f.forms.busyUntil = now.Mono + settleTime
	}
}

// Blocked handles a group's notice that its frames are waiting for room in its send window.
func (f *Fetcher) Blocked(now node.Now, b *wire.Blocked) {
	g := f.groups[b.Group]
	if g == nil {
		return
	}
	// The group counts as held up, and not as lost, until waitsUntil (see room.go). A station repeats the notice with each frame while the
	// wait lasts, and none says that it is over. Twice silence bridges one notice that is lost or late.
	g.waitsUntil = now.Mono + 2*silence
	if !b.Persistent || now.Mono < f.forms.busyUntil {
		return
	}
	g.form.blockedAt = now.Mono
	if now.Mono < g.form.settlesAt {
		return
	}
	next := min(g.wanted.Form+1, view.Panes)
	g.form.take(now, next)
	alike := 0
	for _, other := range f.groups {
		if other.form.Form >= next && now.Mono < other.form.settlesAt {
			alike++
		}
	}
	for _, other := range f.groups {
		if !f.few(alike) && other.form.Form < next {
			other.form.take(now, next)
		}
	}
	f.applyForms()
}

// reviewForms goes back to larger forms where no frame has had to wait for a long time.
func (f *Fetcher) reviewForms(now node.Now) {
	changed := false
	for _, g := range f.groups {
		changed = g.form.relax(now) || changed
	}
	if changed {
		f.applyForms()
	}
}

// NeedPositions says whether some query needs each reading's position, which only plain frames have.
func (f *Fetcher) NeedPositions(needed bool) {
	if needed != f.forms.positions {
		f.forms.positions = needed
		f.applyForms()
	}
}

func (f *Fetcher) applyForms() {
	for _, id := range slices.Sorted(maps.Keys(f.groups)) {
		g := f.groups[id]
		if wanted := f.formOf(g); wanted != g.wanted {
			if !g.narrow() && g.leader != "" {
				f.forms.narrowed = append(f.forms.narrowed, g)
			}
			g.wanted = wanted
			f.resubscribe(g)
		}
	}
}

// formOf returns the subscription that a group should have now. applyForms keeps it in g.wanted. It follows from the plan's form, d.Form,
// and from g.form, which the merger has chosen because frames kept waiting. A greater Form value is a smaller form. The smaller of the two
// forms wins, but the merger's own choice goes no further than d.Smallest. A need for positions overrides both, with plain frames.
func (f *Fetcher) formOf(g *group) wire.GroupSubscription {
	d := f.view.DeliveryOf(g.id)
	switch own := min(g.form.Form, d.Smallest); {
	case f.forms.positions:
		return wire.GroupSubscription{Group: g.id}
	case own == view.Panes:
		return wire.GroupSubscription{Group: g.id, Form: own, ErrorBudget: d.MaxErrorBudget}
	case own > d.Form:
		return wire.GroupSubscription{Group: g.id, Form: own}
	}
	return wire.GroupSubscription{Group: g.id, Form: d.Form, ErrorBudget: d.ErrorBudget}
}

// Packers yields each group with a station that is about to begin packing its frames, and that station: either the group is leaving
// the plain form, or the station is about to become its writer.
func (f *Fetcher) Packers(yield func(city.StationID, string) bool) {
	narrowed := f.forms.narrowed
	f.forms.narrowed = nil
	for _, g := range narrowed {
		if !yield(g.id, g.leader) {
			return
		}
	}
	var handed []*group
	for _, g := range f.groups {
		if f.nextWriter(g) != "" {
			handed = append(handed, g)
		}
	}
	slices.SortFunc(handed, func(a, b *group) int { return cmp.Compare(a.id, b.id) })
	for _, g := range handed {
		if !yield(g.id, f.nextWriter(g)) {
			return
		}
	}
}

// nextWriter returns the station that takes over a group with packed frames within two frames, if there is one.
func (f *Fetcher) nextWriter(g *group) string {
	if !g.narrow() || !g.subscribed {
		return ""
	}
	for _, e := range f.view.Groups[g.id].Epochs {
		if ahead := e.First - g.newest; 0 < ahead && ahead <= 2 && !e.Fenced && !e.Closed && e.Members[0].Station.Name() != g.leader {
			return e.Members[0].Station.Name()
		}
	}
	return ""
}

// Load returns what the live frames take of the link, and the forms that the merger has chosen by itself.
func (f *Fetcher) Load(now node.Now) wire.LinkLoad {
	var load wire.LinkLoad
	for _, id := range slices.Sorted(maps.Keys(f.groups)) {
		g := f.groups[id]
		if !g.subscribed {
			continue
		}
		if d := f.view.DeliveryOf(id); g.wanted.Form != d.Form || g.wanted.ErrorBudget != d.ErrorBudget {
			load.Smaller = append(load.Smaller, wire.GroupForm{Group: id, Form: g.wanted.Form})
		}
		// Frames that the partner relays cross the link to the partner, and not to this merger, so they are not counted here.
		if !g.relayed && !f.Silent(now, id) {
			load.Bytes += g.linkBytes
		}
	}
	return load
}
