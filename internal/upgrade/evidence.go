package upgrade

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// evidence is what the stations have reported of one old log.
type evidence struct {
	best      *view.OldCopy    // the most up-to-date copy, by Raft's rule of term and index; nil if there is no copy
	holders   []city.StationID // the stations whose copies end where best does
	voters    []city.StationID
	silent    []city.StationID // the voters that have not reported
	lost      bool             // entries that were committed may be in no copy
	used      reading.Second   // the newest second in any copy
	borrowers []city.StationID // the groups that any copy shows to have borrowed slots
}

// evidenceOn sums up the stations' latest reports on one of a group's old logs. Entries count as lost if no copy reaches the index that the
// row knows to be committed, or if two voters, and so a Raft majority, have no intact copy of a log that was in use.
func (s *Settler) evidenceOn(group city.StationID, past *view.Inherited, log view.OldLog) evidence {
	e := evidence{voters: log.Voters, used: max(log.First-1, log.Sealed)}
	var sound []city.StationID
	for _, id := range past.Keepers {
		for _, c := range s.reports[id] {
			if c.Group != group || c.Number != log.Number {
				continue
			}
			if e.best == nil || c.Last.Compare(e.best.Last) > 0 {
				e.best, e.holders = &c, nil
			}
			if c.Last == e.best.Last {
				e.best.Voters, e.holders = union(e.best.Voters, c.Voters), union(e.holders, []city.StationID{id})
			}
			if !c.Short {
				sound = append(sound, id)
			}
			e.used, e.borrowers = max(e.used, c.Used), union(e.borrowers, c.Borrowers)
		}
	}
	// The row also names stations that never came to vote, such as a dead one that a successor left out. To wait for those could take for
	// ever, so the best copy's list of voters is used. That list is current: if a later change of members had been committed, two of its
	// voters would have the change, and at most one disk is taken to be bad.
	current := e.best != nil && e.best.Last.Index >= log.Committed
	if current && len(e.best.Voters) > 0 {
		e.voters = e.best.Voters
	}
	bad := 0
	for _, id := range e.voters {
		if _, reported := s.reports[id]; !reported {
			e.silent = append(e.silent, id)
		} else if !slices.Contains(sound, id) {
			bad++
		}
	}
	e.lost = !current || bad >= epoch.Copies && !log.Unused
	return e
}

// stopped reports whether too few of the old processes can be running to commit anything.
func (e evidence) stopped() bool { return len(e.silent) < epoch.Copies }

// whole reports whether the best copy has every committed entry, even if one disk is old.
func (e evidence) whole() bool { return len(e.silent) == 0 && !e.lost }
