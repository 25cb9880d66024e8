package alert

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"time"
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
}

// Firing returns a notification for each of a state's alerts.
func (r *Rule) Firing(s State) []Notification { return r.Changes(State{}, s) }

// Changes returns the notifications that take a receiver from one state to a later one.
func (r *Rule) Changes(from, to State) (notifications []Notification) {
	for _, c := range []struct {
		name     string
		from, to Episode
	}{{SpeedAlert, from.Speed, to.Speed}, {NoDataAlert, from.Data, to.Data}} {
		if c.from.Firing && c.to != c.from {
			n := r.notification(c.name, c.from, from)
			n.Status = "resolved"
			n.EndsAt = time.UnixMilli(max(to.EndMS, c.from.SinceMS)).UTC()
			notifications = append(notifications, n)
		}
		if c.to.Firing && c.to != c.from {
			notifications = append(notifications, r.notification(c.name, c.to, to))
		}
	}
	return notifications
}

func (r *Rule) notification(name string, e Episode, s State) Notification {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %d %s %d", r.ID, r.CreatedMS, name, e.SinceMS))
	n := Notification{
		ID: fmt.Sprintf("%x", sum[:12]), Status: "firing", StartsAt: time.UnixMilli(e.SinceMS).UTC(),
		Labels: map[string]string{}, Annotations: map[string]string{},
	}
	maps.Copy(n.Labels, r.Labels)
	n.Labels["alertname"] = name
	n.Labels["rule"] = r.ID
	n.Labels["query"] = r.Query
	n.Annotations["id"] = n.ID
	if name == NoDataAlert {
		n.Annotations["summary"] = fmt.Sprintf("%s has no complete answers, or too little of it was observed, so rule %s cannot be evaluated", r.Query, r.ID)
		if s.Mixed {
			n.Annotations["summary"] = fmt.Sprintf("%s cannot be told apart from another road, so rule %s cannot be evaluated", r.Query, r.ID)
		}
		return n
	}
	if s.CutoffMS != 0 {
		n.Annotations["cutoff_ms"], n.Annotations["final"] = fmt.Sprint(s.CutoffMS), fmt.Sprint(s.Final)
	}
	if r.annotate(n.Annotations, s.Value); s.Standstill {
		n.Annotations["summary"] = r.Query + " is at a standstill: all or nearly all of its vehicles stand still"
	}
	return n
}

func formatSpeed(mps float64) string {
	return fmt.Sprintf("%.1f km/h (%.1f mph)", mps*3.6, mps*3600/1609.344)
}
