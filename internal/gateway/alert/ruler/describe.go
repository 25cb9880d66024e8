package ruler

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/gridline/gridline/api"
)

// MemoryOf is about the bytes that a rule's text takes at a gateway: as it is saved, decoded, and in a notification.
func MemoryOf(r *api.Rule) int {
	const copies, perLabel = 3, 100
	text, _ := json.Marshal(r)
	return copies*len(text) + perLabel*len(r.Labels)
}

// A Usage is what some rules take.
type Usage struct {
	Standing int
	Retired  int // deleted or replaced, with alerts yet to be delivered
	Memory   int
}

// Usage returns what all rules use together, and what one token's rules use.
func (r *Ruler) Usage(owner string) (all, own Usage) {
	add := func(u *Usage, w *rule) {
		u.Memory += w.memory
		if w.retiredMS == 0 {
			u.Standing++
		} else {
			u.Retired++
		}
	}
	for _, w := range r.rules {
		add(&all, w)
		if w.Owner == owner {
			add(&own, w)
		}
	}
	return all, own
}

// Alert returns a rule and its state, and whether there is one.
func (r *Ruler) Alert(id string) (api.Alert, bool) {
	if w := r.standing(id); w != nil {
		return w.describe(), true
	}
	return api.Alert{}, false
}

// Alerts returns all rules and their states, in order of id.
func (r *Ruler) Alerts() []api.Alert {
	alerts := []api.Alert{}
	for _, w := range r.rules {
		if w.retiredMS == 0 {
			alerts = append(alerts, w.describe())
		}
	}
	slices.SortFunc(alerts, func(a, b api.Alert) int { return cmp.Compare(a.ID, b.ID) })
	return alerts
}

func (w *rule) describe() api.Alert {
	a := api.Alert{ID: w.ID, CreatedMS: w.CreatedMS, Owner: w.Owner, Rule: w.Rule.Rule, DeliveryError: w.failure}
	for _, s := range w.shards {
		a.DeliveryError = cmp.Or(s.refusal, s.readFailure(), a.DeliveryError)
	}
	if !w.WatchesMany() {
		_, x := w.matchOf(w.Query)
		a.State, a.SinceMS = x.State.Name()
		if a.State == api.Pending || a.State == api.Firing {
			a.CutoffMS = x.CutoffMS
		}
		return a
	}
	c := w.countsByState()
	a.State = api.NoData
	a.Matches = &api.Matches{Firing: c[api.Firing], Pending: c[api.Pending], NoData: c[api.NoData], Normal: c[api.Normal], NoTraffic: c[api.NoTraffic], NoVerdict: c[api.NoVerdict]}
	for state, n := range a.Matches.ByState() {
		if n > 0 {
			a.State = state
			break
		}
	}
	return a
}

// readFailure says why the outbox's next page cannot be read, or is empty.
func (s *shard) readFailure() string {
	if len(s.pages) > 0 && s.head == nil {
		return s.storeFailure
	}
	return ""
}

// Troubled lists the first few matches of a rule that fire, are pending, or have no data or verdict, in that order and then by id.
func (r *Ruler) Troubled(id string, limit int) (found []api.Match) {
	w, order := r.standing(id), []string{api.Firing, api.Pending, api.NoData, api.NoVerdict}
	if w == nil {
		return nil
	}
	for _, s := range w.shards {
		for _, x := range s.matches {
			if name, since := x.State.Name(); !x.gone && slices.Contains(order, name) {
				found = append(found, api.Match{Query: x.Query, Segment: x.Segment, State: name, SinceMS: since})
			}
		}
	}
	slices.SortFunc(found, func(a, b api.Match) int {
		return cmp.Or(slices.Index(order, a.State)-slices.Index(order, b.State), cmp.Compare(a.Query, b.Query), cmp.Compare(a.Segment, b.Segment))
	})
	return slices.Clone(found[:min(len(found), limit)])
}
