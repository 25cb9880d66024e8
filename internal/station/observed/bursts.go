package observed

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
)

// Refused readings lower an answer's observed only if they outnumber those that were saved in their cells, which a frame tells only
// beside a count of refusals. So after a second in which they do, frames go on giving a count, of 0, until as many have been saved.

// followedSeconds is for how long after a cell's last refusal that goes on, at most.
const followedSeconds = 60

// A burst is the refusals of a cell and class that the saved readings have yet to outnumber.
type burst struct {
	excess int64
	last   reading.Second
}

// FollowsRefusals reports whether NoteSealed has anything to learn from a second.
func (t *Tracker) FollowsRefusals(second reading.Second) bool {
	return len(t.bursts) > 0 || second <= t.refusedIn
}

// NoteSealed takes the refusals of each frame in turn.
func (t *Tracker) NoteSealed(second reading.Second, refused []frame.Refusal) {
	for _, r := range refused {
		key := frame.Refusal{Cell: r.Cell, Class: r.Class}
		b := t.bursts[key]
		if b.excess += int64(r.Readings) - int64(r.Saved); r.Readings > 0 {
			b.last = second
		}
		t.bursts[key] = b
	}
	maps.DeleteFunc(t.bursts, func(_ frame.Refusal, b burst) bool { return b.excess <= 0 || second-b.last >= followedSeconds })
	if len(t.bursts) > 0 {
		t.refusals = append(t.refusals, Note{From: second + 1, Through: second + 1, Refused: slices.SortedFunc(maps.Keys(t.bursts), frame.Refusal.Compare)})
	}
}
