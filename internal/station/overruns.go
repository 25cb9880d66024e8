package station

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/ledger"
)

// An operator may have said that a log had stopped while it went on beyond a cut, or clocks that are behind may have ended it too early.
// A member sees that in the view that ends the log, and tells the coordinators which seconds it had used by then (coordinator/groups/overruns.go).

// noteOverruns brings up to date the list of those that the view does not show yet.
func (s *Station) noteOverruns(groups map[city.StationID]view.Group) {
	s.overruns = slices.DeleteFunc(s.overruns, func(o wire.Overrun) bool {
		_, changed := groups[o.Group]
		return changed
	})
	for _, id := range slices.Sorted(maps.Keys(groups)) {
		for _, log := range groups[id].EndedLogs() {
			if through := s.host.LastUsedSecond(id, log.Epoch); through >= log.End && through > log.RanThrough && slices.Contains(log.Voters, s.ID) {
				s.overruns = append(s.overruns, wire.Overrun{Group: id, Epoch: log.Epoch, Through: through})
			}
		}
	}
}

// newestSecond is the replica.Config's NewestSecond. A station that has restarted may never apply the log's entries.
func (s *Station) newestSecond(group city.StationID, epoch uint32, entries [][]byte) (newest reading.Second) {
	for _, m := range s.members {
		if m.log.ID == group && m.log.Epoch == epoch {
			newest = m.ledger.FirstUnusedSecond() - 1
		}
	}
	for _, entry := range entries {
		newest = max(newest, ledger.NewestSecondIn(&s.view.City.Grid, entry))
	}
	return newest
}
