package epochs

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/nodes"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// This file tells a station that seats are about to move to it. It is not healthy until they have, so that an operator waits for that.

// noteSeatsDue lists the groups that wait for each station: to give it its seat back, or to be on three machines again, until that epoch has ended.
// Otherwise the operator would stop the next machine with two of a group's members.
func (m *Manager) noteSeatsDue(now node.Now) {
	due, others := map[city.StationID][]city.StationID{}, m.oneOfEachMachine(func(member *nodes.Member) bool { return member.Alive(now) })
	for group, row := range m.View.Groups {
		isNeeded := func(id city.StationID) bool {
			return m.Topology.WouldSpread(id, row.Members) || slices.ContainsFunc(row.Epochs, func(e epoch.Epoch) bool {
				return !e.Closed && !e.Fenced && m.Topology.WouldSpread(id, stationsOf(e.Members))
			})
		}
		told := false
		for _, id := range addWhile([]city.StationID{group}, row.InitialMembers, func(city.StationID) bool { return true }) {
			unaware := slices.Contains(m.seatsDue[id], group) && slices.Contains(row.Members, id) && m.Registry.Report(now, id, group) == nil
			if member := m.Registry.ByID[id]; member != nil && !member.Draining && (isNeeded(id) || unaware || m.isComingHome(now, id, group, &row)) {
				due[id], told = append(due[id], group), told || member.Alive(now) && (isNeeded(id) || unaware)
			}
		}
		// Its usual member may be gone, or it may never have had one on that machine.
		if at := slices.IndexFunc(others, isNeeded); at >= 0 && !told {
			due[others[at]] = append(due[others[at]], group)
		}
	}
	m.seatsDue, m.machinesSeen = due, others
}

// seatsDueTo does not wait for a tick if the station is the first to be heard of a second or third machine.
func (m *Manager) seatsDueTo(now node.Now, id city.StationID) int {
	if len(m.machinesSeen) < city.GroupSize && !m.Topology.SharesMachine(id, m.machinesSeen) {
		m.noteSeatsDue(now)
	}
	return len(m.seatsDue[id])
}

// awaitedBench is the longest bench that a station is awaited through.
const awaitedBench = 32 * time.Second

// isComingHome reports whether one of a group's usual members is soon to take a seat from a substitute.
func (m *Manager) isComingHome(now node.Now, id, group city.StationID, row *view.Group) bool {
	if n := len(row.Epochs); slices.Contains(row.Members, id) || n == 0 || row.Epochs[n-1].Closed || row.Epochs[n-1].Frozen {
		return false
	}
	if s := m.stations[id]; m.Registry.ByID[id].Flaps() || s != nil && now.Mono < s.bench.until && s.bench.length > awaitedBench {
		return false
	}
	usual := slices.DeleteFunc(slices.Clone(row.Members), func(other city.StationID) bool { return !isUsual(other, group, row) })
	hasPlace := len(usual) < len(row.Members) && !(m.Topology.SharesMachine(id, usual) && m.hasEnoughMachines())
	return (id == group || hasPlace) && len(m.movedAt) < m.maxCopies()
}
