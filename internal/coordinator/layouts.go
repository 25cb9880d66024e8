package coordinator

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/nodes"
	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	// Mergers that start together should share one layout, so the leader waits this long after the last one appears.
	mergersSettle = 3 * time.Second
	// An old layout is kept this long after the new one has caught up, for answers that are still in flight.
	layoutOverlap = 10 * time.Second
)

// A layoutManager decides when to start, cancel and retire layouts of mergers.
type layoutManager struct {
	nodes.Cluster
	progress      map[string]map[int64]bool         // for each merger, the layouts in which it has caught up
	writtenBy     map[string]map[int64]wire.Written // for each merger and layout
	cramped       map[string]bool                   // by merger: it has no memory for all of its part of the newest layout
	checkpoint    keyCheckpoint
	caughtUpSince time.Duration // since when the newest layout has been caught up; 0 if it is not
}

// applyView follows a change of the layouts. The wait of layoutOverlap then begins again.
func (lm *layoutManager) applyView(u *view.Update) {
	if state.Touched(u.Layouts) {
		_, newest := lm.latest()
		lm.Topology.UpdateLayout(newest)
		lm.caughtUpSince = 0
	}
}

// latest returns the newest layout and its id, which is the revision that wrote it. The id is 0 if there is no layout.
func (lm *layoutManager) latest() (id int64, _ view.Layout) {
	for other := range lm.View.Layouts {
		id = max(id, other)
	}
	return id, lm.View.Layouts[id]
}

// usableMergers returns the mergers that are alive, or that have a territory and may soon be back.
func (lm *layoutManager) usableMergers(now node.Now) (usable []view.Node) {
	_, newest := lm.latest()
	for _, m := range lm.Registry.All {
		if m.Role == view.Merger && m.Listed && lm.Registry.Health(now, m) > plan.Draining && (m.Alive(now) || newest.Has(m.Name)) {
			usable = append(usable, m.Node)
		}
	}
	return usable
}

// reconcile starts a new layout when the mergers have changed, and retires the old one when
// it is no longer needed. There are never more than two: the one that answers, and the one that is wanted.
func (lm *layoutManager) reconcile(now node.Now, b *state.Batch) {
	id, newest := lm.latest()
	all := slices.Sorted(maps.Keys(lm.View.Layouts))
	if !lm.caughtUp(now, id) {
		lm.caughtUpSince = 0
	} else if lm.caughtUpSince == 0 {
		lm.caughtUpSince = now.Mono
	}
	usable := lm.usableMergers(now)
	leaving := func(name string) bool { return lm.Registry.ByName[name] == nil || lm.Registry.ByName[name].Draining }
	oldWillDo := len(all) > 1 && lm.caughtUp(now, all[0]) && !lm.Topology.Outdated(lm.View.Layouts[all[0]], usable, leaving)
	switch {
	case oldWillDo && lm.Topology.Outdated(newest, usable, leaving):
		// The reason for the change has gone, and going through with it could leave a merger without a replica.
		lm.Log.Info("cancelling a layout", "layout", id)
		b.Layouts.Drop = all[1:]
	case len(all) > 1 && lm.caughtUpSince > 0:
		if now.Mono-lm.caughtUpSince >= layoutOverlap {
			lm.Log.Info("retiring a layout", "layout", all[0])
			b.Layouts.Drop = all[:len(all)-1]
		}
	case now.Mono-lm.Registry.LastMergerArrival < mergersSettle:
	case len(usable) > 0 && (id == 0 || lm.Topology.Outdated(newest, usable, leaving)):
		lm.Log.Info("starting a layout", "layout", b.Revision, "mergers", len(usable))
		b.Layouts.Drop = all[min(1, len(all)):]
		if len(all) > 1 && lm.homesServed(now, id) > lm.homesServed(now, all[0]) {
			b.Layouts.Drop = all[:len(all)-1]
		}
		state.Put(&b.Layouts, b.Revision, lm.Topology.Layout(usable))
	}
}

// homesServed counts the shards whose territory in a layout has a live merger.
func (lm *layoutManager) homesServed(now node.Now, id int64) (homes int) {
	isUp := func(name string) bool { return lm.Registry.ByName[name] != nil && lm.Registry.ByName[name].Alive(now) }
	for _, t := range lm.View.Layouts[id].Territories {
		if slices.ContainsFunc(t.Mergers, isUp) {
			homes += len(t.Homes)
		}
	}
	return homes
}

// recordProgress notes in which layouts a merger has caught up: its answers are current, and no query is backfilling. There are
// three special cases:
//   - New queries always need some backfill. So a merger that has caught up once stays so while at most a tenth of its queries
//     are backfilling.
//   - A merger that does not hear some running group has not caught up in a new layout, since it must not take over from an older
//     one.
//   - If some territory has no memory for its parts of queries, the mergers that own those queries would wait for ever. Each
//     merger then counts only its own work.
func (lm *layoutManager) recordProgress(now node.Now, m *nodes.Member, load *wire.MergerLoad) {
	recent := lm.City.Schedule.Open(lm.Clock.Millis(now)) - 5
	newest, _ := lm.latest()
	caughtUp, written := map[int64]bool{}, map[int64]wire.Written{}
	lm.cramped[m.Name] = slices.ContainsFunc(load.Layouts, func(p wire.LayoutProgress) bool { return p.Cramped })
	for _, p := range load.Layouts {
		if lm.anyCramped(now, p.Layout) {
			p.Backfilling -= p.ForOthers
		}
		written[p.Layout] = p.Written
		cutOff := p.Unheard > 0 && p.Layout == newest && len(lm.View.Layouts) > 1
		caughtUp[p.Layout] = !cutOff && p.Newest >= recent && (p.Backfilling == 0 || lm.progress[m.Name][p.Layout] && p.Backfilling*10 <= p.Queries)
	}
	lm.progress[m.Name], lm.writtenBy[m.Name] = caughtUp, written
}

// anyCramped reports whether the layout has a territory whose live mergers, of which it must have one, are all short of memory.
func (lm *layoutManager) anyCramped(now node.Now, id int64) bool {
	return slices.ContainsFunc(lm.View.Layouts[id].Territories, func(t view.Territory) (cramped bool) {
		for _, name := range t.Mergers {
			if m := lm.Registry.ByName[name]; m != nil && m.Alive(now) {
				cramped = lm.cramped[name]
				if !cramped {
					break
				}
			}
		}
		return cramped
	})
}

// caughtUp reports whether each territory has a merger that has caught up, and none that is still trying.
func (lm *layoutManager) caughtUp(now node.Now, id int64) bool {
	for _, t := range lm.View.Layouts[id].Territories {
		ready := false
		for _, name := range t.Mergers {
			if m := lm.Registry.ByName[name]; m != nil && m.Alive(now) {
				ready = lm.progress[m.Name][id]
				if !ready {
					return false
				}
			}
		}
		if !ready {
			return false
		}
	}
	return true
}
