package epochs

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/version"
	"github.com/gridline/gridline/internal/platform/node"
)

// noteLost sets a fenced epoch's Lost if waiting will not close it: it was given up, or every station that could testify has, and
// the evidence is not enough. History and the archive wait for every other epoch in doubt, and stations keep their frames
// meanwhile.
func (g *group) noteLost(e *epoch.Epoch, wait epoch.Wait) {
	mayTestify := func(p epoch.Process) bool {
		member := g.Registry.ByID[p.Station]
		return member != nil && !member.Banned && !g.hasTestified(e, p.Station)
	}
	lost := e.GivenUp || !e.Closed && e.End != 0 &&
		wait != epoch.ForCopy && wait != epoch.ForMergers && !slices.ContainsFunc(e.Members, mayTestify)
	e.Lost, g.changed = lost, g.changed || lost != e.Lost
}

// narrowDoubt records, for each fenced epoch, how old the readings in its doubtful seconds can be, so that older seconds' answers
// can be complete. It takes a forgotten station's disk as abandoned, and gives up such an epoch once a reading waits for it.
func (g *group) narrowDoubt() {
	// The delayed readings of an epoch of 0.9.0 count as if they had arrived in later epochs, so its doubt cannot be narrowed.
	afterUpgrade := g.row.Inherited != nil || slices.ContainsFunc(g.row.Epochs, func(e epoch.Epoch) bool { return e.Version == 0 && e.Members != nil })
	for i := range g.row.Epochs {
		e := &g.row.Epochs[i]
		if !e.Fenced || e.Closed {
			continue
		}
		if !afterUpgrade && e.Confine(g.replies, epoch.FirstUnrecorded(g.row.Epochs[:i+1])) {
			g.changed = true
		}
		for seat, p := range e.Members {
			if g.Registry.ByID[p.Station] == nil && e.Abandon(seat) {
				g.changed = true
			}
		}
	}
	holdsUp := func(last reading.Second) bool { // Before the second version, a writer may not say so.
		return g.View.Cluster.Version < version.Second || slices.ContainsFunc(g.replies, func(r epoch.Reply) bool { return r.HeldUp == last })
	}
	if epoch.GiveUp(g.row.Epochs, reading.SecondOf(g.millis(g.now)), holdsUp) {
		g.Log.Warn("giving up the seconds that are in doubt", "group", g.id)
		g.changed = true
	}
}

// AbandonDisks takes an operator's word that the disks which a station had before its present one will not return.
func (m *Manager) AbandonDisks(now node.Now, b *state.Batch, name string) *control.Failure {
	id, isStation := city.StationNamed(name)
	if !isStation || m.Registry.ByID[id] == nil {
		return control.ErrNotFound.WithDetail("there is no station %q", name)
	}
	s := m.heard(now, id)
	if s == nil {
		return control.ErrConflict.WithDetail("%s is down: start it, or forget it only if its disk is lost for good", name)
	}
	for _, group := range slices.Sorted(maps.Keys(m.View.Groups)) {
		g := m.openGroup(now, b, group)
		for e := range g.unclosed {
			if seat := e.Seat(id); seat >= 0 && e.Members[seat] != s.Process && e.Abandon(seat) {
				state.Put(&b.Groups, group, g.row)
			}
		}
	}
	return nil
}

// extendReach raises the running epochs' reach to the ages that their writers have asked to log.
func (g *group) extendReach() {
	for e := range g.unclosed {
		g.changed = e.Extend(g.replies, reading.SecondOf(g.millis(g.now))) || g.changed
	}
}
