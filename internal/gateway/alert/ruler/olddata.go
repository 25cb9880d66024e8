package ruler

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/model/labels"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/upgrade/format8"
)

// This file loads the alerts that 0.9.0 stored, as package format8 decodes them. The old
// records are removed once the shards that took over their contents are committed.

// leftoversCome is how long judging and posting wait for leftovers: older episodes that other gateways still have in their folders.
const leftoversCome = 5 * time.Second

// An upgrader is the ruler's state while it loads the alerts of 0.9.0.
type upgrader struct {
	leftovers map[string][]byte // records of leftovers that are still to be loaded
	taken     map[episodeID]bool
	settlesAt time.Duration // nothing is judged, posted or spilled before then
	// 0.9.0 left no checkpoint, so nothing says which windows it has judged, and none before the first term counts as missed.
	// In a newer cluster, no checkpoint means that no window has been judged.
	unmarked        bool
	unmarkedUntilMS int64
}

type episodeID struct {
	rule, query, alert string
	sinceMS            int64
}

func (r *Ruler) noteLeftovers(key string, record []byte) {
	if strings.HasPrefix(key, format8.AlertLeftoversPrefix) && len(record) > 0 {
		r.leftovers[key] = record
	}
}

// upgrade fills the shards that have no record of their own from the old records.
func (r *Ruler) upgrade(now node.Now, records map[string][]byte) {
	r.upgrader = upgrader{leftovers: map[string][]byte{}, taken: map[episodeID]bool{}}
	old := obsoleteRecords{after: map[*shard]int64{}}
	for _, key := range slices.Sorted(maps.Keys(records)) {
		r.noteLeftovers(key, records[key])
		if format8.IsAlertRecord(key) && r.leftovers[key] == nil {
			old.keys = append(old.keys, key)
		}
	}
	if len(old.keys) == 0 {
		return
	}
	for _, text := range format8.RetiredRules(records) {
		r.ruleOf(text)
	}
	for _, w := range r.rules {
		shards, err := format8.AlertsOfQueryRule(records, w.ID, w.CreatedMS, w.Query)
		if w.Selector != "" {
			shards, err = format8.AlertsOfSelectorRule(records, w.ID, w.CreatedMS)
		}
		if err != nil {
			r.Log.Error("cannot read all that an earlier version has saved of a rule's alerts", "rule", w.ID, "error", err)
		}
		for _, saved := range shards {
			if s := w.shards[saved.Index]; !s.stored {
				s.upgrade(now, saved)
				old.after[s] = s.saveWithin(now, 0)
			}
		}
	}
	r.obsolete, r.settlesAt = append(r.obsolete, old), now.Mono+leftoversCome
}

func (s *shard) upgrade(now node.Now, old format8.AlertShard) {
	w := s.rule
	s.from = latest(s.from, mark{After: reading.SecondOf(old.ThroughMS)})
	for _, m := range old.Matches {
		subject := alert.Subject{Query: m.Query, Unlabelled: true}
		w.ruler.env.Gateway(func(_ node.Now, g *gateway.Gateway) {
			if q := standingQuery(g, m.Query); q != nil {
				subject.Name, subject.Labels = q.Name, q.Labels
			}
		})
		var state alert.State
		if json.Unmarshal(m.State, &state) == nil {
			s.loadMatch(savedMatch{subject, &state})
		}
		for _, e := range m.Episodes {
			// Alertmanager takes the resolution of an earlier episode for the end of this episode, so a firing alert must be posted again.
			e.Unraised = e.Unraised || e.EndMS == 0 && w.format == api.AlertmanagerFormat
			w.takeEpisode(now, e, subject, 0)
		}
	}
}

// takeEpisode queues the notifications that an old episode still owes. An episode that is firing continues as its query's
// alert, unless the query has another alert, or has been judged up to a later window without this episode. The episode may have
// ended in those windows, and the next jam would be mistaken for it, so it is resolved as superseded.
func (w *rule) takeEpisode(now node.Now, old format8.AlertEpisode, subject alert.Subject, judgedMS int64) {
	id := episodeID{w.key, old.Query, old.Alert, old.SinceMS}
	e := alert.Event{Subject: subject, Alert: old.Alert, SinceMS: old.SinceMS}
	if w.ruler.taken[id] || json.Unmarshal(old.State, &e.State) != nil {
		return
	}
	w.ruler.taken[id] = true
	s := w.shardOf(old.Query)
	if old.EndMS == 0 && !w.goOnWith(e, judgedMS) {
		_, x := w.matchOf(e.Query)
		if w.format == api.AlertmanagerFormat && e.Alert == alert.SpeedAlert && x.Speed.Firing {
			return // Alertmanager sees the two episodes as one alert.
		}
		old.EndMS, old.Reason = max(w.ruler.seen.millis, e.State.EndMS), uint8(alert.Superseded)
	}
	if old.Unraised {
		s.enqueue(now, e)
	}
	if old.EndMS != 0 {
		e.EndMS, e.Reason = old.EndMS, alert.Reason(old.Reason)
		s.enqueue(now, e)
	}
}

// goOnWith makes a firing alert the current alert of its query, and reports whether it could. The queries of a
// selector share one alert for missing data, so such an alert cannot be continued for them.
func (w *rule) goOnWith(e alert.Event, judgedMS int64) bool {
	_, x := w.matchOf(e.Query)
	episode := alert.Episode{SinceMS: e.SinceMS, Firing: true}
	if e.Alert == alert.NoDataAlert {
		if w.Selector == "" && x.Data == episode && len(w.outages.Open) == 0 {
			w.outages.Open = []*outage{{Event: e}}
		}
		return w.Selector == "" && x.Data == episode
	}
	if !x.Speed.Firing && judgedMS <= e.State.EndMS {
		state := e.State
		state.Speed, state.Data, state.EndMS = episode, x.Data, max(state.EndMS, x.EndMS)
		w.setState(x, state)
		x.Subject, x.raisedSeq, w.swept = e.Subject, 0, -1
	}
	return x.Speed == episode
}

// takeLeftovers loads the episodes that gateways had in their folders.
func (r *Ruler) takeLeftovers(now node.Now) {
	for _, key := range slices.Sorted(maps.Keys(r.leftovers)) {
		if r.term == 0 || r.queued > r.room()/2 {
			return
		}
		l, err := format8.ReadAlertLeftovers(r.leftovers[key])
		w := cmp.Or(r.ruleOf(l.Rule), r.byKey[l.Digest[:min(len(l.Digest), keyLength)]])
		if w != nil && w.busy() {
			r.settlesAt = now.Mono + 2*tickEvery
			continue
		}
		done := obsoleteRecords{keys: []string{key}}
		if w == nil {
			r.Log.Error("an earlier version has left alerts whose rule, and so whose webhook, is not known", "error", err)
		} else {
			done.after = w.takeAll(now, l.Episodes)
		}
		delete(r.leftovers, key)
		r.obsolete, r.settlesAt = append(r.obsolete, done), now.Mono+leftoversCome
	}
}

// takeAll queues old episodes among the waiting notifications, in order of their starts. It returns the version of each shard that will include them.
func (w *rule) takeAll(now node.Now, episodes []format8.AlertEpisode) map[*shard]int64 {
	slices.SortStableFunc(episodes, func(a, b format8.AlertEpisode) int { return cmp.Compare(b.SinceMS, a.SinceMS) }) // Only the newest can go on.
	for _, e := range episodes {
		e.Unraised = true
		s := w.shardOf(e.Query)
		judgedMS := s.from.After.Millis()
		if x := s.matches[e.Query]; x != nil {
			judgedMS = max(judgedMS, x.EndMS)
		}
		w.takeEpisode(now, e, alert.Subject{Query: e.Query, Name: e.Name, Labels: labels.SetOf(e.Labels)}, judgedMS)
	}
	if w.retiredMS != 0 {
		w.ruler.retire(now, w)
	}
	versions := map[*shard]int64{}
	for _, s := range w.shards {
		slices.SortStableFunc(s.tail, func(a, b *entry) int { return cmp.Compare(a.SinceMS, b.SinceMS) })
		for _, e := range s.tail {
			s.lastSeq++
			e.Seq = s.lastSeq
		}
		versions[s] = s.saveWithin(now, 0)
	}
	return versions
}

// isOldRecord reports whether a key is that of a record in which 0.9.0 kept alerts.
func isOldRecord(key string) bool { return format8.IsAlertRecord(key) }
