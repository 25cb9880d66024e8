package upgrade

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	// lead is the margin, in seconds, that is added to the end of old logs while some evidence is missing. A copy that has not been seen
	// cannot be that far ahead of the other copies, or of the clocks.
	lead = limits.MaxReadingAheadMS/1000 + 2
	// evidenceWait is how long a group whose logs have stopped waits for the remaining reports. With them it needs no lead, and can save
	// sooner.
	evidenceWait = 2 * time.Second
)

// A Settler makes the leading coordinator's decisions about old logs. Each new leader has a new Settler, which hears all reports afresh.
type Settler struct {
	view      *view.View
	reports   map[city.StationID][]view.OldCopy
	stoppedAt map[city.StationID]time.Duration // by group: when its logs were first known to have stopped
}

// NewSettler returns a settler that follows a view.
func NewSettler(v *view.View) *Settler {
	return &Settler{view: v, reports: map[city.StationID][]view.OldCopy{}, stoppedAt: map[city.StationID]time.Duration{}}
}

// Record takes the evidence in a station's heartbeat, which may be nil.
func (s *Settler) Record(id city.StationID, report *wire.OldLogs) {
	delete(s.reports, id)
	if report != nil {
		s.reports[id] = report.Copies
	}
}

// Decide takes the next steps of the package's procedure for one group, as far as the evidence allows. It changes row in place, and reports
// whether it did, in which case the caller must commit the row. now is a monotonic time, and present is the stations' time.
func (s *Settler) Decide(now time.Duration, present reading.Second, id city.StationID, row *view.Group) bool {
	before := row.Inherited
	if before == nil {
		return false
	}
	if len(row.Epochs) > 0 && row.Epochs[0].Number > 0 { // The retention has passed.
		row.Inherited = nil
		return true
	}
	past := *before
	past.Logs = slices.Clone(past.Logs)
	if past.End == 0 {
		past.End = s.end(now, present, id, &past)
		if past.End != 0 {
			newest := &past.Logs[len(past.Logs)-1]
			newest.End, newest.Handover = past.End, past.End
			row.Epochs = []epoch.Epoch{{ID: epoch.ID{Group: id}, First: past.End, Closed: true}}
		}
	}
	for i := len(past.Logs) - 1; i >= 0; i-- {
		log := &past.Logs[i]
		if !log.Settled {
			if i+1 == len(past.Logs) {
				s.settleNewest(id, &past, row)
			} else {
				settle(log, s.evidenceOn(id, &past, *log))
			}
			past.Keepers = union(past.Keepers, log.Voters)
		}
		if log.Handover == 0 && i+1 < len(past.Logs) {
			log.Handover = handoverTo(past.Logs[i+1], log.End)
		}
	}
	if reflect.DeepEqual(before, &past) {
		return false
	}
	row.Inherited = &past
	return true
}

// end returns a second from which on nothing was saved by a group, or by a borrower in its cells, so that the group's first epoch can begin
// there. It returns 0 while an old process may still commit, and for evidenceWait afterwards if reports are missing.
func (s *Settler) end(now time.Duration, present reading.Second, id city.StationID, past *view.Inherited) reading.Second {
	end, stopped, whole := present, true, true
	hear := func(id city.StationID, past *view.Inherited) (borrowers []city.StationID) {
		for _, log := range past.Logs {
			e := s.evidenceOn(id, past, log)
			borrowers = union(borrowers, e.borrowers)
			if log.End == 0 {
				end, stopped, whole = max(end, e.used+1), stopped && e.stopped(), whole && e.whole()
			}
			end = max(end, log.End, log.Handover)
		}
		return borrowers
	}
	for _, borrower := range hear(id, past) {
		if other := s.view.Groups[borrower].Inherited; other != nil {
			hear(borrower, other)
		}
	}
	if stopped && s.stoppedAt[id] == 0 {
		s.stoppedAt[id] = now
	}
	switch {
	case whole:
		return end
	case stopped && now-s.stoppedAt[id] >= evidenceWait:
		return end + lead
	}
	return 0
}

// settle chooses the best copy of a log that has ended, once the evidence is whole. The choice becomes final only when two disks have that
// copy, so that the loss of one disk cannot undo it.
func settle(log *view.OldLog, e evidence) {
	log.Voters = union(log.Voters, e.voters) // A row of format 1 lacks the voters that were leaving.
	if log.End == 0 || !e.whole() {
		return
	}
	log.Chosen = &e.best.Last
	if len(e.holders) >= epoch.Copies {
		log.Settled, log.Sealed, log.Begun = true, e.best.Sealed, e.best.Begun
	}
}

// handoverTo returns the handover of a log that ended at end, given the next log in the group's row. It returns 0 while that is unknown.
func handoverTo(next view.OldLog, end reading.Second) reading.Second {
	switch {
	case next.First != end: // The log between them was lost, and may have had the cells.
		return end
	case !next.Settled:
		return 0
	case next.Begun != 0:
		return min(next.Begun, next.Handover)
	}
	return next.Handover
}

// Describe tells an operator what a group's upgrade waits for, if anything.
func (s *Settler) Describe(id city.StationID) string {
	past := s.view.Groups[id].Inherited
	inDoubt, lost, silent := s.doubts(id)
	var names []string
	for _, station := range silent {
		names = append(names, station.Name())
	}
	const prefix = "Its last seconds before the upgrade are "
	switch {
	case !inDoubt:
		return ""
	case len(silent) > 0 && past.End == 0:
		return fmt.Sprintf("It saves nothing, because %s may still be running the old version. Start the new one there, even with an empty folder.", strings.Join(names, " and "))
	case past.End == 0:
		return "It saves nothing until the groups that had slots of its cells are known to have stopped running the old version."
	case len(silent) > 0:
		return fmt.Sprintf(prefix+"incomplete until the return of %s, even with an empty folder.", strings.Join(names, " and "))
	case lost:
		return prefix + "incomplete, because its disks have lost readings."
	}
	return prefix + "being settled."
}

// Count returns how many groups have a log that is not settled, and for how many of them waiting will not help.
func (s *Settler) Count() (inDoubt, lost int) {
	for id := range s.view.Groups {
		if doubted, isLost, _ := s.doubts(id); doubted {
			inDoubt++
			if isLost {
				lost++
			}
		}
	}
	return inDoubt, lost
}

// doubts reports whether a group has a log that is not settled, whether such a log has lost entries although all its voters have reported,
// and which stations have yet to report.
func (s *Settler) doubts(id city.StationID) (inDoubt, lost bool, silent []city.StationID) {
	if past := s.view.Groups[id].Inherited; past != nil {
		for i, log := range past.Logs {
			if !log.Settled {
				e := s.evidenceOn(id, past, log)
				inDoubt, lost, silent = true, lost || e.lost && len(e.silent) == 0, union(silent, e.silent)
				if i+1 == len(past.Logs) {
					silent = union(silent, s.awaited(id, past, e))
				}
			}
		}
	}
	return inDoubt, lost, silent
}
