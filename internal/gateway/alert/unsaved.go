package alert

import (
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/labels"
)

// An alert that is posted without the coordinators is known to no other gateway. So the gateway first notes it on its own disk.
// After a restart it resolves each noted alert once the traffic shows that it is over, whatever its rule's state then knows of it.

// A Note is an alert that the receiver may have had from this gateway alone.
type Note struct {
	Query   string            `json:"query"`
	Alert   string            `json:"alert"`
	SinceMS int64             `json:"since_ms"`
	State   State             `json:"state"`
	Labels  map[string]string `json:"labels,omitempty"` // the query's
}

func (n *Note) raising() transition {
	t := transition{alert: n.Alert, episode: Episode{n.SinceMS, true}, state: n.State}
	t.state.Labels = labels.SetOf(n.Labels)
	return t
}

// A Notebook keeps a rule's notes on the gateway's disk.
type Notebook interface {
	// Write waits a short time for the Notes to be durable.
	Write()
}

// note has the alerts among some notifications written to the notebook. An alarm for this gateway's own blindness
// is left out until it has reached the webhook, since it may yet be withdrawn.
func (c *courier) note(tickets []*ticket, notifications []*Notification) {
	if c.Notebook == nil || c.goesByLabels() {
		return
	}
	added := false
	c.mu.Lock()
	for i, t := range tickets {
		_, reached := c.exposed[t.episodeKey]
		if _, has := c.notes[t.episodeKey]; !has && !t.resolves && !t.done && (reached || t.blindSince.IsZero()) {
			n := notifications[i]
			c.notes[t.episodeKey] = Note{n.Labels["query"], n.origin.alert, n.origin.episode.SinceMS, n.origin.state, maps.Collect(n.origin.state.Labels.All())}
			c.notesVersion, added = c.notesVersion+1, true
		}
	}
	c.mu.Unlock()
	if added {
		c.Notebook.Write()
	}
}

// forgetNote is for an episode that needs no more resolving. The lock must be held.
func (c *courier) forgetNote(episodeKey uint64) {
	if _, has := c.notes[episodeKey]; has {
		delete(c.notes, episodeKey)
		c.notesVersion++
	}
}

// NotesVersion changes whenever the Notes do.
func (c *courier) NotesVersion() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.notesVersion
}

// Notes returns the alerts whose resolutions this gateway must post.
func (c *courier) Notes() []Note {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Collect(maps.Values(c.notes))
}

func (c *courier) inherit(episodeKey uint64, n Note) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.notes[episodeKey], c.exposed[episodeKey] = n, true
	c.notesVersion++
}

// Beside returns those notes whose episodes are not among others.
func Beside(notes, others []Note) []Note {
	known := map[episodeID]bool{}
	for _, n := range others {
		known[episodeID{n.Query, n.Alert, n.SinceMS}] = true
	}
	return slices.DeleteFunc(notes, func(n Note) bool { return known[episodeID{n.Query, n.Alert, n.SinceMS}] })
}

// Inherited returns the notes that are not yet over.
func (m *Matches) Inherited() []Note {
	return slices.Concat(slices.Collect(maps.Values(m.inherited))...)
}

// Inherit takes up the notes of another process. That may have died before its post, so they are posted again.
func (c *Notifier) Inherit(r *Rule, notes []Note) {
	for _, n := range notes {
		alert := r.notificationOf(&Event{Query: n.Query, transition: n.raising()})
		c.inherit(xxhash.Sum64String(alert.ID), n)
		c.Send([]Notification{*alert})
	}
}

// Inherit is the same for a rule with a selector. Its matches then resolve them.
func (b *Batcher) Inherit(m *Matches, notes []Note) {
	for _, n := range notes {
		alert := Event{Query: n.Query, transition: n.raising()}
		b.inherit(alert.keyAs(true), n)
		b.Send([]Event{alert})
		m.inherited[n.Query] = append(m.inherited[n.Query], n)
		m.matchOf(n.Query)
	}
}

// settleNotes resolves the notes that are over by a state, which an answer has just led to. Without an answer, all are.
func (r *Rule) settleNotes(notes []Note, s State, a *api.Answer) (left []Note, ended []transition) {
	if a != nil && (a.Status == api.Gap || a.EndMS != s.EndMS) {
		return notes, nil
	}
	_, below := r.limit()
	for _, n := range notes {
		t, over := n.raising(), s.Last != Missing
		if n.Alert == SpeedAlert {
			over = s.Mixed || s.Last == Clear || !below && s.Last == NoTraffic
		}
		t.endMS, t.reason = max(s.EndMS, n.State.EndMS), s.reason
		switch {
		case a == nil:
			t.reason = notWatched
		case n.State.FirstKey != 0 && s.FirstKey > n.State.FirstKey && n.Alert == SpeedAlert:
			t.reason = queryReplaced
		case !over && n.Alert == SpeedAlert && s.clearMS > n.State.EndMS: // It was inherited after its end.
			t.endMS, t.reason = s.clearMS, byTraffic
		case !over || s.EndMS <= n.State.EndMS:
			left = append(left, n)
			continue
		}
		ended = append(ended, t)
	}
	return left, ended
}

// SettleNotes is settleNotes for a rule that names its query.
func (r *Rule) SettleNotes(notes []Note, s State, a *api.Answer) (left []Note, resolutions []Notification) {
	left, ended := r.settleNotes(notes, s, a)
	return left, r.notificationsOf(ended)
}

func (m *Matches) settleNotes(events []Event, id string, x *match, a *api.Answer) []Event {
	notes := m.inherited[id]
	if len(notes) == 0 {
		return events
	}
	left, ended := m.rule.settleNotes(notes, x.State, a)
	if m.inherited[id] = left; len(left) == 0 {
		delete(m.inherited, id)
	}
	return x.events(events, id, ended)
}
