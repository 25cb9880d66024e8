package alert

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"time"

	"github.com/cespare/xxhash/v2"
)

// The values of the label alertname.
const (
	SpeedAlert  = "GridlineSpeed"
	NoDataAlert = "GridlineNoData"
)

// A Notification says that an alert fires or is resolved. A list of them is what Alertmanager takes at
// /api/v2/alerts; it ignores ID and Status, which are for other receivers.
type Notification struct {
	ID          string            `json:"id"`     // the same for an episode's every notification, from every gateway
	Status      string            `json:"status"` // firing or resolved
	Labels      map[string]string `json:"labels"`
	Annotations map[string]string `json:"annotations"`
	StartsAt    time.Time         `json:"startsAt"`
	EndsAt      time.Time         `json:"endsAt,omitzero"` // when resolved

	origin *transition
}

const resolved = "resolved"

// Firing returns a notification for each of a state's alerts.
func (r *Rule) Firing(s State) []Notification { return r.Changes(State{}, s) }

// Changes returns the notifications that take a receiver from one state to a later one.
func (r *Rule) Changes(from, to State) []Notification {
	return r.notificationsOf(transitions(from, to))
}

func (r *Rule) notificationsOf(changes []transition) (notifications []Notification) {
	for _, t := range changes {
		notifications = append(notifications, *r.notificationOf(&Event{Query: r.Query, transition: t}))
	}
	return notifications
}

// A transition raises or resolves one alert.
type transition struct {
	alert   string
	episode Episode
	state   State // in which it fired
	endMS   int64 // when it was resolved, or 0
	reason  reason
}

// A reason is why an alert was resolved. Its number is saved.
type reason uint8

const (
	byTraffic reason = iota
	noReadings
	notWatched
	queryReplaced
	notAnswered
	limitChanged
	roadMixed
)

var reasons = map[reason]string{
	noReadings:    "no vehicles report from there, or too few: the road is empty, or its feed is down",
	notWatched:    "the rule no longer watches this query",
	queryReplaced: "the query was deleted, and another has taken its id",
	notAnswered:   "the query was changed, and no longer has the percentile or threshold that the rule is on",
	limitChanged:  "the query's limit was changed or removed",
	roadMixed:     "the query was changed, and can no longer be told apart from another road",
}

func transitions(from, to State) (all []transition) {
	next := to.tracks()
	for i, t := range from.tracks() {
		name, was, is := alertNames[i], t.firing(), next[i].firing()
		for _, e := range was {
			if e.Firing && e != is[0] && e != is[1] {
				all = append(all, transition{name, e, from, max(to.EndMS, e.SinceMS), to.reason})
			}
		}
		for _, e := range is {
			if e.Firing && e != was[0] && e != was[1] {
				all = append(all, transition{name, e, to, 0, byTraffic})
			}
		}
	}
	return all
}

// key is the same at every gateway.
func (e *Event) key() uint64 { return e.keyAs(e.endMS != 0) }

// keyAs returns the key of the episode's resolution, or of its alert.
func (e *Event) keyAs(resolution bool) uint64 {
	return xxhash.Sum64(fmt.Appendln(nil, e.Query, e.alert, e.episode.SinceMS, resolution))
}

func (r *Rule) notificationOf(e *Event) *Notification {
	name, s, place := e.alert, e.state, cmp.Or(e.Name, e.Query)
	identity := fmt.Appendf(nil, "%q %d %s %d", r.ID, r.CreatedMS, name, e.episode.SinceMS)
	if r.Selector != "" {
		identity = fmt.Appendf(identity, " %q", e.Query)
	}
	sum := sha256.Sum256(identity)
	n := &Notification{
		ID: fmt.Sprintf("%x", sum[:12]), Status: "firing", StartsAt: time.UnixMilli(e.episode.SinceMS).UTC(),
		Labels: map[string]string{}, Annotations: map[string]string{}, origin: &e.transition,
	}
	if e.endMS != 0 {
		n.Status, n.EndsAt = resolved, time.UnixMilli(e.endMS).UTC()
	}
	if e.reason != byTraffic {
		n.Annotations["reason"] = reasons[e.reason]
	}
	maps.Insert(n.Labels, s.Labels.All())
	maps.Copy(n.Labels, r.Labels)
	n.Labels["alertname"] = name
	n.Labels["rule"] = r.ID
	n.Labels["query"] = e.Query
	n.Annotations["id"] = n.ID
	if name == NoDataAlert {
		n.Annotations["summary"] = fmt.Sprintf("%s has no complete answers, or too little of it was observed, so rule %s cannot be evaluated", place, r.ID)
		if s.Mixed {
			n.Annotations["summary"] = fmt.Sprintf("%s cannot be told apart from another road, so rule %s cannot be evaluated", place, r.ID)
		}
		return n
	}
	if s.CutoffMS != 0 {
		n.Annotations["cutoff_ms"], n.Annotations["final"] = fmt.Sprint(s.CutoffMS), fmt.Sprint(s.Final)
	}
	own := *r
	own.limitMPS = s.LimitMPS
	if own.annotate(n.Annotations, place, s.Value); s.Standstill {
		n.Annotations["summary"] = place + " is at a standstill: all or nearly all of its vehicles stand still"
	}
	return n
}

func formatSpeed(mps float64) string {
	return fmt.Sprintf("%.1f km/h (%.1f mph)", mps*3.6, mps*3600/1609.344)
}
