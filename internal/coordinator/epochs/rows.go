package epochs

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// This file keeps the parts of a group's row that follow from its epochs and from the plan.

// forgetMargin is how many seconds beyond the retention an epoch is kept, for nodes whose clocks are behind.
const forgetMargin = 60

// age advances the time by which epochs are forgotten. That follows the clocks, but at most twice as fast as time passes, so that
// clocks which leap ahead for a while do not remove the rows that saved readings depend on.
func (m *Manager) age(now node.Now, elapsed time.Duration) {
	if sure := m.surelyMillis(now); m.aged == 0 {
		m.aged = sure
	} else {
		m.aged = min(sure, m.aged+2*elapsed.Milliseconds())
	}
}

// oldestAsked returns the oldest second that any node may ask about.
func (m *Manager) oldestAsked() reading.Second {
	schedule := m.View.City.Schedule
	return m.View.KeptFrom(schedule.Sealed(m.aged)-max(schedule.Retention(), schedule.Horizon())) - forgetMargin
}

// forgetOld drops the oldest epochs, once no node asks about their seconds. An epoch that is still in doubt by then is lost.
func (g *group) forgetOld() {
	oldest := g.oldestAsked()
	if len(g.row.Epochs) > 0 && g.row.Epochs[0].Version == 0 {
		oldest -= g.View.City.Schedule.Late() // The readings that 0.9.0 saved in later graces arrive up to late_s after their epoch.
	}
	for len(g.row.Epochs) > 1 && g.row.Epochs[0].End != 0 && g.row.Epochs[0].End < oldest {
		e := g.row.Epochs[0]
		if !e.Closed {
			g.Log.Warn("forgetting an epoch whose last seconds were never settled", "group", g.id, "epoch", e.Number)
		}
		g.release(e.ID)
		g.row.Epochs, g.changed = g.row.Epochs[1:], true
	}
}

// noteBorrowers adds to each home's row the groups that the plan asks it to lend to, so that stations with partial views get the borrowers' rows.
func (m *Manager) noteBorrowers(b *state.Batch) {
	for _, cell := range slices.Sorted(maps.Keys(b.Plan.Put)) {
		for _, home := range m.View.Homes.Current([]city.ShardID{m.View.City.Shard(cell)}) {
			for _, t := range b.Plan.Put[cell].Transfers {
				if g, exists := state.LookUp(m.View.Groups, &b.Groups, home); exists && t.To != home && !slices.Contains(g.Destinations, t.To) {
					g.Destinations = append(slices.Clone(g.Destinations), t.To)
					state.Put(&b.Groups, home, g)
				}
			}
		}
	}
}

// deriveRows sets Leaving and Watchers in the rows of b.
func (m *Manager) deriveRows(b *state.Batch) {
	for id, g := range b.Groups.Put {
		g.Leaving = nil
		for _, s := range g.Stations() {
			member := m.Registry.ByID[s]
			if g.HasUnclosedEpochOn(s) && !g.MayVote(s) && (member == nil || !member.Banned) {
				g.Leaving = append(g.Leaving, s)
			}
		}
		if m.View.Partial() { // A station that has had the row must go on hearing of it, or it would send readings to former members.
			named := g.Stations()
			former := slices.DeleteFunc(m.View.Groups[id].Recipients(), func(s city.StationID) bool { return slices.Contains(named, s) })
			g.Watchers = slices.Compact(slices.Sorted(slices.Values(former)))
		}
		b.Groups.Put[id] = g
	}
}

// ApplyView follows a committed change of the view.
func (m *Manager) ApplyView(u *view.Update) {
	if state.Touched(u.Homes) {
		m.followHomes(u)
	}
	if state.Touched(u.Layouts) {
		m.mergers = map[city.StationID][]string{}
		for _, id := range slices.Sorted(maps.Keys(m.View.Layouts)) {
			for _, t := range m.View.Layouts[id].Territories {
				for _, home := range t.Homes {
					m.mergers[home] = append(m.mergers[home], t.Mergers...)
				}
			}
		}
	}
	for id, g := range u.Groups.Put {
		for _, s := range g.Members {
			if !slices.Contains(m.seatsOf[s], id) {
				m.seatsOf[s] = append(m.seatsOf[s], id)
			}
		}
	}
	for _, name := range u.Nodes.Drop {
		delete(m.seen, name)
	}
	// A close may have waited for a node that is now forgotten or banned. Its members must hear at once that they are no longer
	// excused.
	if len(u.Nodes.Drop) > 0 || slices.ContainsFunc(slices.Collect(maps.Values(u.Nodes.Put)), func(n view.Node) bool { return n.Banned }) {
		for id, g := range m.View.Groups {
			if slices.ContainsFunc(g.Epochs, func(e epoch.Epoch) bool { return e.Excused != nil }) {
				m.news[id] = true
			}
		}
	}
}
