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

// The coordinators may have to close an epoch from disks alone, which could be old copies. Each live frame says how far the log
// had got, so a merger can show that a log is not whole. This file is the merger's part in closing epochs.

// seenSeals is what came with the live frames of the epochs that are not closed, or were closed without it.
type seenSeals struct {
	stamps  map[city.StationID][]wire.SeenSeal // the highest of each epoch, before and after each resumption
	closing map[city.StationID]int             // how many epochs the coordinators are closing, of the groups that have any
	file    stampFile
}

func newSeenSeals() seenSeals {
	return seenSeals{stamps: map[city.StationID][]wire.SeenSeal{}, closing: map[city.StationID]int{}}
}

// noteStamp takes the stamp of a live frame, if the epoch is in the view.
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

// reportDisproofs returns such stamps.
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

// offerUntaken counts the lent slots that the frames of a reply lack.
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
