package ledger

import (
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
)

// succeed stops a group's log, and keeps it as a predecessor.
func (w *harness) succeed(g *group, first reading.Second) {
	g.EndAt(first)
	w.predecessors = append(w.predecessors, g)
	w.replace(g.Self.Group, first)
}

// handover is what the coordinators tell a predecessor, once all later logs have begun or are closed.
func (w *harness) handover(g *group) reading.Second {
	next := w.log(ownership.GroupEpoch{Group: g.Self.Group, Epoch: g.Self.Epoch + 1})
	if slices.Contains(w.groups, next) {
		return next.Beginning()
	}
	return min(next.Beginning(), w.handover(next))
}

// stepPredecessor commits one of the entries that a leader appended while it was cut off, or one of those that settle the log.
func (h *history) stepPredecessor(g *group) {
	cell := h.anyCell()
	switch choice := h.IntN(8); {
	case choice < 2:
		for _, o := range g.Offers() {
			o.Releases = slices.Clone(o.Releases)
			h.offers = append(h.offers, o)
		}
	case choice == 2 && h.now >= g.end:
		g.commit(Close{Until: g.end}.Entry())
	case choice == 3:
		g.seal(h.now - 1)
	case choice == 4:
		g.offer(h.reading(h.Uint64N(40), cell, h.now-reading.Second(h.IntN(3)), 5))
	default:
		// A leader that knows of a later epoch of any group also knows that its own log is stopped, and transfers nothing.
		to := h.anyGroup()
		if to.Self.First >= g.end {
			g.commit(TransferOut{To: to.Self}.Entry())
		} else {
			g.release(to, cell, reading.Slots(h.Uint64()))
		}
	}
}

func (h *history) stepWithSuccessors() {
	h.step()
	switch g := h.anyGroup(); {
	case h.IntN(60) == 0:
		first := max(h.now+3, g.Self.First+1)
		for _, other := range h.groups {
			first = max(first, other.Self.First)
		}
		h.succeed(g, first)
	case !g.Begun() && h.IntN(20) == 0:
		g.begin()
	case len(h.predecessors) > 0 && h.IntN(4) == 0:
		h.stepPredecessor(h.predecessors[h.IntN(len(h.predecessors))])
	}
}

func TestPredecessorsAndSuccessorsTogetherMakeEveryFrameOnce(t *testing.T) {
	histories(t, func(h *history) {
		for range 400 {
			h.stepWithSuccessors()
		}
		h.mustBeCompleteFrom(firstSecond, h.now+20)
	})
}
