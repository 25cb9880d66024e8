package station

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// An operator may have said that a log had stopped while it went on beyond a cut. A member sees that in the view that
// ends the log, and tells the coordinators which seconds it had used by then (coordinator/groups/overruns.go).

// noteOverruns must be called before the station's logs follow the view.
func (s *Station) noteOverruns(now node.Now, groups map[city.StationID]view.Group) {
	for id, g := range groups {
		for _, log := range g.Vouched {
			if through := s.lastUsedSecond(now, id, log); through >= log.End && slices.Contains(log.Voters, s.ID) {
				s.overruns = append(s.overruns, wire.Overrun{Group: id, Epoch: log.Epoch, Through: through})
			}
		}
	}
	s.overruns = slices.DeleteFunc(s.overruns, func(o wire.Overrun) bool {
		return slices.ContainsFunc(groups[o.Group].Vouched, func(log view.VouchedLog) bool { return log.Epoch == o.Epoch && log.RanThrough >= o.Through })
	})
}

// lastUsedSecond is 0 unless the station has the log, and knows of no end to it.
func (s *Station) lastUsedSecond(now node.Now, group city.StationID, log view.VouchedLog) (used reading.Second) {
	if !s.host.HasOpenLog(group, log.Epoch) {
		return 0
	}
	for _, m := range s.members {
		if m.log.ID == group && m.log.Epoch == log.Epoch {
			used = m.ledger.FirstUnusedSecond() - 1
		}
	}
	// A station that has restarted may never apply the log. Its frames show how far that got, but for those that were not yet on disk.
	if framed := s.framedAtStart[group]; framed >= log.End && framed > used {
		unsaved := reading.SecondOf(s.syncEvery().Milliseconds()+int64(s.view.City.GraceMS)) + 2
		return max(framed, min(framed+unsaved, reading.SecondOf(now.Wall))) + maxOpenAhead
	}
	return used
}
