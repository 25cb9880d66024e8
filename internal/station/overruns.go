package station

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// An operator may have said that a log had stopped while it went on beyond a cut. A member sees that in the view that
// ends the log, and tells the coordinators which seconds it had used by then (coordinator/groups/overruns.go).

// overruns is what a station needs for that.
type overruns struct {
	unrecorded []wire.Overrun // those that the view does not show yet

	closed        map[control.GroupRef]reading.Second // the last used second of each log that was closed without an end, as a peer can cause
	framedAtStart map[city.StationID]reading.Second   // by group: the newest second that the archive then had
	startedIn     reading.Second
}

// noteOverruns must be called before the station's logs follow the view.
func (s *Station) noteOverruns(groups map[city.StationID]view.Group) {
	unrecorded := s.overruns.unrecorded
	for _, id := range slices.Sorted(maps.Keys(groups)) {
		for _, log := range groups[id].Vouched {
			if through := s.lastUsedSecond(id, log); through >= log.End && slices.Contains(log.Voters, s.ID) {
				unrecorded = append(unrecorded, wire.Overrun{Group: id, Epoch: log.Epoch, Through: through})
			}
		}
	}
	s.overruns.unrecorded = slices.DeleteFunc(unrecorded, func(o wire.Overrun) bool {
		return slices.ContainsFunc(groups[o.Group].Vouched, func(log view.VouchedLog) bool { return log.Epoch == o.Epoch && log.RanThrough >= o.Through })
	})
}

// lastUsedSecond is 0 unless this process has had the log, and knew of no end to it.
func (s *Station) lastUsedSecond(group city.StationID, log view.VouchedLog) reading.Second {
	used, closed := s.overruns.closed[control.GroupRef{Group: group, Epoch: log.Epoch}]
	if !closed && !s.host.HasOpenLog(group, log.Epoch) {
		return 0
	}
	for _, m := range s.members {
		if m.log.ID == group && m.log.Epoch == log.Epoch {
			used = m.ledger.FirstUnusedSecond() - 1
		}
	}
	// A station that has restarted may never apply the log. Its frames show how far that got, but for those that were not yet on disk.
	if framed := s.overruns.framedAtStart[group]; framed >= log.End {
		unsaved := reading.SecondOf(s.syncEvery().Milliseconds()+int64(s.view.City.GraceMS)) + 2
		used = max(used, framed, min(framed+unsaved, s.overruns.startedIn)+maxOpenAhead)
	}
	return used
}
