package alert

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"net/url"
	"strings"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
)

// The values of the label alertname.
const (
	SpeedAlert      = "GridlineSpeed"
	BottleneckAlert = "GridlineBottleneck" // in the place of SpeedAlert, for a rule on bottlenecks
	NoDataAlert     = "GridlineNoData"
	MissedAlert     = "GridlineMissed"
	NoLeaderAlert   = "GridlineNoLeader"
)

// The values of a notification's status.
const (
	FiringStatus   = "firing"
	ResolvedStatus = "resolved"
	NoticeStatus   = "notice"
)

// EpisodeLabel has a notification's id. Alertmanager goes by labels, so without it a late resolution could end a later jam.
const EpisodeLabel = "gridline_episode"

// A Notification says that an alert fires or is resolved. A list of them is what Alertmanager takes at
// /api/v2/alerts; it ignores ID and Status, which are for other receivers.
type Notification struct {
	ID          string            `json:"id"` // the same for an episode's every notification
	Status      string            `json:"status"`
	Labels      map[string]string `json:"labels"`
	Annotations map[string]string `json:"annotations"`
	StartsAt    time.Time         `json:"startsAt"`
	EndsAt      time.Time         `json:"endsAt,omitzero"`
}

// Size is about the bytes that it takes in a post.
func (n *Notification) Size() int {
	size := 150
	for _, texts := range []map[string]string{n.Labels, n.Annotations} {
		for name, value := range texts {
			size += len(name) + len(value) + len(`"":"",`)
			for _, r := range value {
				if r < ' ' || strings.ContainsRune("<>&\"\\\u2028\u2029", r) {
					size += len(`u0000`)
				}
			}
		}
	}
	return size
}

// Format returns the format in which a rule's webhook is called: the format that the rule names, or else the format that its URL suggests.
func (r *Rule) Format() string {
	if r.WebhookFormat != "" {
		return r.WebhookFormat
	}
	u, err := url.Parse(r.Webhook)
	switch {
	case err == nil && strings.HasSuffix(u.Path, "/api/v2/alerts"):
		return api.AlertmanagerFormat
	case err == nil && u.Host == "hooks.slack.com":
		return api.SlackFormat
	}
	return api.PlainFormat
}

// newNotification derives the id from the rule, the alert, its start, and whatever else tells it apart.
func (r *Rule) newNotification(alert, status, query string, sinceMS int64, apart string) *Notification {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %d %s %d%s", r.ID, r.CreatedMS, alert, sinceMS, apart))
	n := &Notification{ID: fmt.Sprintf("%x", sum[:12]), Status: status, StartsAt: time.UnixMilli(sinceMS).UTC(), Labels: map[string]string{}}
	maps.Copy(n.Labels, r.Labels)
	n.Labels["alertname"], n.Labels["rule"], n.Labels["query"] = alert, r.ID, query
	n.Annotations = map[string]string{"id": n.ID}
	return n
}

func (r *Rule) labelEpisode(n *Notification) *Notification {
	if r.Format() == api.AlertmanagerFormat {
		n.Labels[EpisodeLabel] = n.ID
	}
	return n
}

// Notification returns what the receiver is told of an event.
func (r *Rule) Notification(e *Event) *Notification {
	apart := ""
	if r.WatchesMany() {
		apart = fmt.Sprintf(" %q", e.Key())
	}
	if r.WatchesMany() && e.Queries > 0 {
		apart += fmt.Sprint(" ", e.State.EndMS)
	}
	n := r.newNotification(e.Alert, FiringStatus, e.Query, e.SinceMS, apart)
	if e.State.Queue != nil {
		n.Labels["alertname"] = BottleneckAlert
	}
	if e.Segment != "" {
		n.Labels["segment"] = e.Segment
	}
	for name, value := range e.Labels.All() {
		if _, has := n.Labels[name]; !has {
			n.Labels[name] = value
		}
	}
	if !e.Unlabelled {
		r.labelEpisode(n)
	}
	if e.EndMS != 0 {
		n.Status, n.EndsAt = ResolvedStatus, time.UnixMilli(e.EndMS).UTC()
	}
	if e.Reason != byTraffic {
		n.Annotations["reason"] = reasons[e.Reason]
	}
	r.describe(n, e)
	return n
}

func (r *Rule) describe(n *Notification, e *Event) {
	s, place := &e.State, cmp.Or(e.Name, e.Segment, e.Query)
	if e.Alert == NoDataAlert {
		n.Annotations["summary"] = fmt.Sprintf("%s has no complete answers, or too little of it was observed, so rule %s cannot be evaluated", place, r.ID)
		if s.Mixed {
			n.Annotations["summary"] = fmt.Sprintf("%s cannot be told apart from another road, so rule %s cannot be evaluated", place, r.ID)
		} else if s.Emptied {
			n.Annotations["summary"] = fmt.Sprintf("%s has had no readings since its jam, or too few, so rule %s cannot tell whether traffic moves: the road is empty, or its feed is down", place, r.ID)
		}
		places := "queries"
		if r.OnNetwork {
			places = "segments"
		}
		if e.Queries > 1 {
			n.Annotations["summary"] = fmt.Sprintf("at least %d %s have no complete answers, or too little of them was observed, or they have had no readings since a jam, so rule %s cannot be evaluated on them. The first was %s", e.Queries, places, r.ID, place)
		}
		if e.OverLimit {
			n.Annotations["summary"] = fmt.Sprintf("rule %s judges no segments and no further queries, since it has come to match more than its owner's rules, or all rules together, may; narrow it, or delete others", r.ID)
		}
		n.Annotations["queries"] = fmt.Sprint(max(e.Queries, 1))
		return
	}
	if s.Queue != nil {
		s.Queue.annotate(n.Annotations)
		return
	}
	if s.CutoffMS != 0 {
		n.Annotations["cutoff_ms"], n.Annotations["final"] = fmt.Sprint(s.CutoffMS), fmt.Sprint(s.Final)
	}
	own := *r
	own.limitMPS, own.lowestMPS = s.LimitMPS, cmp.Or(s.LowestMPS, gateway.LowestLimitMPS(e.Labels))
	own.annotate(n.Annotations, place, s.Value)
	if s.Standstill {
		n.Annotations["summary"] = place + " is at a standstill: all or nearly all of its vehicles stand still"
	}
}

func formatSpeed(mps float64) string {
	return fmt.Sprintf("%.1f km/h (%.1f mph)", mps*3.6, mps*3600/1609.344)
}
