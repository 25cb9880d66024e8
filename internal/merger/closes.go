package merger

import (
	"cmp"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// This file is the merger's part in closing epochs.
//
// When a group's processes have died, the coordinators close its epoch from what its members' disks hold. A disk may have been
// restored from an old copy. Its log then lacks saved readings, and the close would take their seconds for empty. Each live frame
// carries a stamp, which says how far the log had got. So the merger keeps the highest stamps, and reports them while an epoch is
// being closed, or afterwards if they disprove the close.

// seenSeals has the stamps that came with live frames, for the epochs that are not closed yet, or whose close a stamp disproves.
type seenSeals struct {
	stamps  map[city.StationID][]wire.SeenSeal // the highest of each epoch, before and after each resumption
	closing map[city.StationID]int             // how many epochs the coordinators are closing, of the groups that have any
	file    stampFile
}

func newSeenSeals() seenSeals {
	return seenSeals{stamps: map[city.StationID][]wire.SeenSeal{}, closing: map[city.StationID]int{}}
}

// noteStamp records the stamp of a live frame, if it is the highest so far. It starts no record for an epoch that the view lacks or
// has closed.
func (m *Merger) noteStamp(group city.StationID, second reading.Second, stamp epoch.Stamp) {
	stamps, seal := m.seals.stamps[group], wire.SeenSeal{Group: group, Stamp: stamp, Second: second}
	switch i := slices.IndexFunc(stamps, func(s wire.SeenSeal) bool { return s.Stamp.SharesMembers(stamp) }); {
	case i < 0 && m.isUnclosed(group, stamp):
		m.seals.stamps[group], m.seals.file.stale = append(stamps, seal), true
	case i >= 0 && cmp.Or(stamp.Position().Compare(stamps[i].Stamp.Position()), cmp.Compare(second, stamps[i].Second)) > 0:
		stamps[i], m.seals.file.stale = seal, true
	}
}

func (m *Merger) isUnclosed(group city.StationID, stamp epoch.Stamp) bool {
	return slices.ContainsFunc(m.view.Groups[group].Epochs, func(e epoch.Epoch) bool { return e.Number == stamp.Number && !e.Closed })
}

// disproves reports whether a stamp shows that a close has taken an old copy of a log.
func (m *Merger) disproves(s wire.SeenSeal) bool {
	return slices.ContainsFunc(m.view.Groups[s.Group].Epochs, func(e epoch.Epoch) bool {
		return e.Number == s.Stamp.Number && e.IsDisprovedBy(s.Stamp.Position())
	})
}

// reportDisproofs returns the stamps that disprove a close, for the heartbeat to the coordinators.
func (m *Merger) reportDisproofs() (disproofs []wire.SeenSeal) {
	for _, id := range slices.Sorted(maps.Keys(m.seals.stamps)) {
		for _, s := range m.seals.stamps[id] {
			if m.disproves(s) {
				disproofs = append(disproofs, s)
			}
		}
	}
	return disproofs
}

// applyEpochs counts the seconds that have been closed without frames, and notes which epochs are being closed.
func (m *Merger) applyEpochs(now node.Now, groups map[city.StationID]view.Group) {
	for _, id := range slices.Sorted(maps.Keys(groups)) {
		m.seals.stamps[id] = slices.DeleteFunc(m.seals.stamps[id], func(s wire.SeenSeal) bool { return !m.isUnclosed(id, s.Stamp) && !m.disproves(s) })
		before := m.seals.closing[id]
		delete(m.seals.closing, id)
		for range groups[id].Closing {
			m.seals.closing[id]++
		}
		if m.seals.closing[id] < before {
			m.fetcher.Settled(id)
		}
		for _, e := range m.engines {
			e.pending.OfferClosed(now, id)
		}
	}
}

// reportSeals tells the coordinators how far each epoch that they are closing is known to have got.
// A merger that has lost a group's territory may still be the only one that knows.
func (m *Merger) reportSeals() (seen []wire.SeenSeal) {
	for _, id := range slices.Sorted(maps.Keys(m.seals.closing)) {
		wasHome := func(shard city.ShardID) bool { return slices.Contains(m.view.Homes.Ever(shard), id) }
		if len(m.seals.stamps[id]) == 0 && !slices.ContainsFunc(m.engines, func(e *engine) bool { return slices.ContainsFunc(e.territory.Homes(), wasHome) }) {
			continue
		}
		for e := range m.view.Groups[id].Closing {
			seal := wire.SeenSeal{Group: id, Stamp: epoch.Stamp{Number: e.Number}}
			for _, highest := range m.seals.stamps[id] {
				if highest.Stamp.Number == e.Number && highest.Stamp.Position().Compare(seal.Stamp.Position()) >= 0 {
					seal = highest
				}
			}
			seen = append(seen, seal)
		}
	}
	return seen
}

// offerUntaken completes, as empty, the slots that were lent to a group and that its fetched frames lack. It does so only for the
// cells that were asked for, and for frames that show all the loans that the group took up.
func (m *Merger) offerUntaken(now node.Now, a *arrival, reply *wire.FetchReply) {
	group, cells := m.fetcher.Asked(a.from, reply)
	for _, f := range a.frames {
		row := m.view.Groups[group]
		if f.Group != group || len(cells) == 0 || !row.ShowsAllLoans(&f.Frame) {
			continue
		}
		m.source.Offer(now, f, cells)
		for _, e := range m.engines {
			if !row.Masks.Has(f.Second) {
				e.pending.OfferUntaken(now, f, cells)
			}
		}
	}
}
