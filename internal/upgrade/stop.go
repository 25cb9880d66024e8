package upgrade

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// When an upgrade begins, the old Raft logs are taken to end at the present, since a copy that has not been seen may go further than the others. Once a
// group's newest log is settled, its end moves back to where the cluster was stopped. The stop is then a gap between epochs like any other: it needs no
// frames, however long it is, and history is made of the seconds before it although they are older than the retention.

// stoppedFrom returns the second from which nothing was saved by a group or in its cells. The evidence on the group's newest log must be
// complete. If other logs leave the answer in doubt, it returns the logs' present end, and silent lists the stations that could tell.
func (s *Settler) stoppedFrom(id city.StationID, past *view.Inherited) (from reading.Second, silent []city.StationID) {
	hear := func(e evidence) {
		from, silent = max(from, e.used+1), union(silent, e.silent)
		if !e.whole() {
			from = past.End
		}
	}
	hearNewest := func(id city.StationID, past *view.Inherited) {
		for i, log := range past.Logs {
			if i+1 < len(past.Logs) || log.Settled {
				from = max(from, log.End, log.Handover)
			} else {
				hear(s.evidenceOn(id, past, log))
			}
		}
	}
	hearNewest(id, past)
	var borrowers []city.StationID
	for _, log := range slices.Backward(past.Logs) {
		e := s.evidenceOn(id, past, log)
		borrowers = union(borrowers, e.borrowers)
		hear(e)
		if e.whole() && e.best.Begun != 0 { // The loans of earlier logs ended when this log began.
			break
		}
	}
	for _, borrower := range borrowers {
		if other := s.view.Groups[borrower].Inherited; other != nil {
			hearNewest(borrower, other)
		} else {
			from = past.End
		}
	}
	return min(from, past.End), silent
}

// awaited returns the stations that keep a group's newest log from being settled, although its own evidence is whole.
// Such stations matter only after a stop so long that the last bin of history would be lost without them.
func (s *Settler) awaited(id city.StationID, past *view.Inherited, e evidence) []city.StationID {
	if past.End <= e.used+1 || !e.whole() {
		return nil
	}
	_, silent := s.stoppedFrom(id, past)
	if c := s.view.City; len(silent) == 0 || past.End-e.used < reading.Second(c.RetentionS-2*c.HistoryBinS) {
		return nil
	}
	return silent
}

// settleNewest settles a group's newest log if it can, and then ends the old logs where they were stopped.
func (s *Settler) settleNewest(id city.StationID, past *view.Inherited, row *view.Group) {
	newest := &past.Logs[len(past.Logs)-1]
	log, e := *newest, s.evidenceOn(id, past, *newest)
	settle(&log, e)
	if log.Settled {
		if len(s.awaited(id, past, e)) > 0 {
			return
		}
		past.End, _ = s.stoppedFrom(id, past)
		log.End, log.Handover = past.End, past.End
		row.Epochs = slices.Clone(row.Epochs)
		row.Epochs[0].First = past.End
	}
	*newest = log
}

// Stop returns a second shortly before the old version was stopped. The second is 0 if no copy tells, or if the upgrade is long past, which
// is taken to be so when at most half of the groups still have old logs. Otherwise known is false until some group has ended its old logs,
// and so can save again.
func (s *Settler) Stop() (stop reading.Second, known bool) {
	inheriting := 0
	for id, g := range s.view.Groups {
		if g.Inherited == nil {
			continue
		}
		inheriting++
		if g.Inherited.End == 0 {
			continue
		}
		known = true
		log := g.Inherited.Logs[len(g.Inherited.Logs)-1]
		if e := s.evidenceOn(id, g.Inherited, log); log.Settled || e.best != nil {
			stop = max(stop, e.used)
		}
	}
	if 2*inheriting <= len(s.view.Groups) {
		return 0, true
	}
	return stop, known
}
