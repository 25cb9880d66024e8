package alert

import (
	"cmp"
	"slices"
	"sync/atomic"
)

// Saved is a state as it is kept for a gateway that starts, with what the receiver has yet to be told.
type Saved struct {
	State
	Debt
}

// A Debt is the undelivered notifications of one query.
type Debt struct {
	Unsent bool    `json:"unsent,omitempty"` // the alerts that fire may be among them
	Ended  []Ended `json:"ended,omitempty"`

	raised []episodeID // the unresolved episodes whose alerts wait
}

// An Ended is an episode whose resolution waits.
type Ended struct {
	Alert    string `json:"alert"`
	SinceMS  int64  `json:"since_ms"`
	EndMS    int64  `json:"end_ms"`
	Reason   reason `json:"reason,omitempty"`
	Unraised bool   `json:"unraised,omitempty"` // its alert waits too
	State    State  `json:"state"`
}

// with adds the next notification that waits.
func (d Debt) with(t *transition) Debt {
	episode := episodeID{alert: t.alert, sinceMS: t.episode.SinceMS}
	i := slices.Index(d.raised, episode)
	switch {
	case t.endMS == 0 && i < 0:
		d.Unsent, d.raised = true, append(d.raised, episode)
	case t.endMS != 0:
		if d.Ended = append(d.Ended, Ended{t.alert, episode.sinceMS, t.endMS, t.reason, i >= 0, t.state}); i >= 0 {
			d.raised = slices.Delete(d.raised, i, i+1)
		}
	}
	return d
}

func (s *Saved) owed() (all []transition) {
	for _, e := range s.Ended {
		e.State.Labels = s.Labels
		t := transition{alert: e.Alert, episode: Episode{e.SinceMS, true}, state: e.State}
		if e.Unraised {
			all = append(all, t)
		}
		t.endMS, t.reason = e.EndMS, e.Reason
		all = append(all, t)
	}
	if s.Unsent {
		all = append(all, transitions(State{}, s.State)...)
	}
	return all
}

// Owed returns the notifications that were waiting when a state was saved.
func (r *Rule) Owed(s Saved) []Notification { return r.notificationsOf(s.owed()) }

// endedBeside returns what is owed of the episodes that have ended, both in a saved state and in a gateway's own.
// The gateway that saved them may be gone. A receiver that goes by labels hears from each gateway only what that has seen.
func (r *Rule) endedBeside(own State, saved Saved) []transition {
	if r.Repeats() || saved.EndMS > own.EndMS {
		return nil
	}
	saved.Unsent, saved.Labels = false, own.Labels
	firing := transitions(State{}, own)
	return slices.DeleteFunc(saved.owed(), func(t transition) bool {
		return slices.ContainsFunc(firing, func(f transition) bool { return f.alert == t.alert && f.episode == t.episode })
	})
}

// OwedBeside returns those notifications of a saved state that a running gateway may have to Assume.
func (r *Rule) OwedBeside(own State, saved Saved) []Notification {
	return r.notificationsOf(r.endedBeside(own, saved))
}

// OwedBeside is the same for the record of a shard.
func (m *Matches) OwedBeside(i int, record []byte) (owed []Event) {
	progress, _ := decodeShard(record, false)
	_, states := decodeShard(record, progress.Owed > 0)
	for id, saved := range states {
		x := cmp.Or(m.shards[i].matches[id], &match{State: State{EndMS: m.throughMS}})
		owed = x.events(owed, id, m.rule.endedBeside(x.State, saved))
	}
	return owed
}

// A Backlog counts the events that wait in all of a gateway's batchers.
type Backlog struct {
	Memory *int // the bytes that the gateway has for queries, or 0 if that is not limited
	events atomic.Int64
}

// Crowded reports whether over half of the room is taken.
func (b *Backlog) Crowded() bool { return int(b.events.Load()) > b.limit()/2 }

// limit is how many events may wait before whole episodes are shelved.
func (b *Backlog) limit() int {
	const eventBytes, memoryDivisor = 500, 10
	if *b.Memory == 0 {
		return maxQueued
	}
	return min(*b.Memory/memoryDivisor/eventBytes, maxQueued)
}
