package epochs

import (
	"slices"

	"github.com/gridline/gridline/internal/model/epoch"
)

// noteLost sets a fenced epoch's Lost. History and the archive wait for every other epoch, and stations keep their frames meanwhile.
func (g *group) noteLost(e *epoch.Epoch, wait epoch.Wait) {
	mayTestify := func(p epoch.Process) bool {
		member := g.Registry.ByID[p.Station]
		return member != nil && !member.Banned && !g.hasTestified(e, p.Station)
	}
	lost := !e.Closed && e.End != 0 &&
		wait != epoch.ForCopy && wait != epoch.ForMergers && !slices.ContainsFunc(e.Members, mayTestify)
	e.Lost, g.changed = lost, g.changed || lost != e.Lost
}
