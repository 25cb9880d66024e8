package alert

import (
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

	raised [2]int64 // the starts of the last two episodes whose alerts wait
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

// maxEnded keeps records small. It is the most episodes of one query that a receiver can have open.
const maxEnded = 4

// with adds the next notification that waits.
func (d Debt) with(t *transition) Debt {
	since := t.episode.SinceMS
	if t.endMS == 0 {
		d.Unsent, d.raised = true, [...]int64{since, d.raised[0]}
		return d
	}
	unraised := slices.Contains(d.raised[:], since)
	if len(d.Ended) == maxEnded && !unraised { // What the receiver has heard of comes first.
		d.Ended = slices.DeleteFunc(d.Ended, func(e Ended) bool { return e.Unraised })
	}
	if len(d.Ended) < maxEnded {
		d.Ended = append(d.Ended, Ended{t.alert, since, t.endMS, t.reason, unraised, t.state})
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

// dropUnheard removes up to so many of the oldest episodes whose alert and resolution both wait in a queue. The receiver then hears of neither.
// Describe names an item's episode, and says whether it resolves that, and whether the receiver may have had it.
func dropUnheard[T any, K comparable](queue []*T, episodes int, describe func(*T) (episode K, resolves, tried bool)) []*T {
	raised := map[K]int{}
	for i := 0; i < len(queue) && episodes > 0; i++ {
		episode, resolves, tried := describe(queue[i])
		if j, waits := raised[episode]; resolves && waits {
			queue[i], queue[j] = nil, nil
			episodes--
			delete(raised, episode)
		} else if !resolves && !tried {
			raised[episode] = i
		}
	}
	return slices.DeleteFunc(queue, func(item *T) bool { return item == nil })
}

// A Backlog counts the events that wait in all of a gateway's batchers.
type Backlog struct {
	Memory *int // the bytes that the gateway has for queries, or 0 if that is not limited
	events atomic.Int64
}

// limit is how many events may wait before whole episodes are dropped.
func (b *Backlog) limit() int {
	const eventBytes, memoryDivisor = 400, 10
	if *b.Memory == 0 {
		return maxQueued
	}
	return min(*b.Memory/memoryDivisor/eventBytes, maxQueued)
}
