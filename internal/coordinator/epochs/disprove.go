package epochs

import (
	"slices"

	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// An epoch that is closed from disks alone may have been closed from old copies of them, and so lack saved readings. A merger
// that was away can show that afterwards, by a stamp that goes beyond the chosen log. A close cannot be taken back, so this file
// masks the seconds that may be wrong.

// RecordDisproofs takes the stamps in a merger's heartbeat that go beyond the log of a closed epoch. The merger repeats them
// until its view has the mask.
func (m *Manager) RecordDisproofs(seals []wire.SeenSeal) {
	for _, s := range seals {
		e := m.committedEpoch(epoch.ID{Group: s.Group, Number: s.Stamp.Number})
		if e != nil && e.IsDisprovedBy(s.Stamp.Position()) && !slices.Contains(m.disproofs[s.Group], s.Stamp) {
			m.disproofs[s.Group], m.news[s.Group] = append(m.disproofs[s.Group], s.Stamp), true
		}
	}
}

// TakeMasks returns the masks that Decide has set since the last call.
func (m *Manager) TakeMasks() (masks []control.Mask) {
	masks, m.masks = m.masks, nil
	return masks
}

func (g *group) takeDisproofs() {
	for _, stamp := range g.disproofs[g.id] {
		if i := slices.IndexFunc(g.row.Epochs, func(e epoch.Epoch) bool { return e.Number == stamp.Number }); i >= 0 {
			g.maskIfDisproved(&g.row.Epochs[i], stamp.Position())
		}
	}
	delete(g.disproofs, g.id)
}

// maskIfDisproved masks the seconds of each close of an epoch whose log lacks a position that was durable. Each close is masked
// only once, so that an operator can lift the mask.
func (g *group) maskIfDisproved(e *epoch.Epoch, durable epoch.Position) {
	for e.IsDisprovedBy(durable) {
		from, through := e.Disprove(durable, g.millis(g.now))
		if from == 0 { // The epoch was pending, and has no first second.
			from = g.lastBefore(e) + 1
		}
		from -= e.Late() // The lost entries may have been delayed readings.
		span := view.SecondRange{From: min(from, through), Through: through}
		g.Log.Error("masking seconds that were settled from old copies of disks", "group", g.id, "epoch", e.Number, "from", span.From, "through", span.Through)
		g.row.Masks, g.changed = g.row.Masks.With(span, true), true
		g.masks = append(g.masks, control.Mask{Group: g.id, Seconds: span})
	}
}

// lastBefore returns a second that is known to be before all of an epoch's.
func (g *group) lastBefore(e *epoch.Epoch) reading.Second {
	last := g.row.First - 1
	for _, earlier := range g.row.Epochs {
		if earlier.Number < e.Number {
			last = max(last, earlier.First-1, earlier.Record.Second)
		}
	}
	return last
}
