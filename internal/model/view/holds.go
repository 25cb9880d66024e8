package view

import (
	"math"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

// Stations hold frames beyond the retention until the store has what is made of them: the archive's files, and history's bins. A hold is
// the second of arrival from which frames are kept for that reason. Too late a hold loses those files and bins for good.

// NoHold is the hold that keeps nothing. It is later than any second, yet small enough that sums with it do not overflow.
const NoHold reading.Second = math.MaxInt64 / 2

// A Lead says that the archive, or history, has all that arrived before the second Before, except from the groups in Behind. So a few
// groups that are behind do not make all others hold their frames. The zero Lead says nothing.
type Lead struct {
	Before reading.Second
	Behind []GroupBehind
}

// Of returns the second of arrival before which a group's frames are not needed. all is the second before which no group's are.
func (l *Lead) Of(group city.StationID, all reading.Second) reading.Second {
	for _, g := range l.Behind {
		if g.Group == group {
			return max(all, g.From)
		}
	}
	return max(all, l.Before)
}

// A GroupBehind may have frames that the store still needs, from a second of arrival on.
type GroupBehind struct {
	_     struct{} `cbor:",toarray"`
	Group city.StationID
	From  reading.Second
}

// Archived returns the second of arrival before which the archive needs nothing more of a group, and has all of its home's cells.
func (c *Cluster) Archived(group city.StationID) reading.Second {
	return c.ArchiveLead.Of(group, c.Archive.Before)
}

// MostlyArchived is Archived for the groups that are not behind.
func (c *Cluster) MostlyArchived() reading.Second { return max(c.Archive.Before, c.ArchiveLead.Before) }

// ArchiveHold returns the second of arrival from which a group's frames are held for the archive.
func (c *Cluster) ArchiveHold(group city.StationID) reading.Second {
	if !c.Archive.On() {
		return NoHold
	}
	return c.Archived(group)
}

// HistoryHold returns the second of arrival from which any group's frames are held for history. Recorded is 0 only until the leader has
// first set it. Until then there is no hold: taken as a second, 0 would hold every frame.
func (c *Cluster) HistoryHold() reading.Second {
	if c.Recorded == 0 {
		return NoHold
	}
	return c.Recorded
}

// FirstHold returns where history begins if it has no hold yet: the start of the oldest bin that can still be made, because it lies wholly
// within the retention at the second at. In a new cluster that is the bin of the cluster's first second.
func (v *View) FirstHold(at reading.Second) reading.Second {
	bin := reading.Second(v.City.HistoryBinS)
	return max(v.Cluster.First, v.City.Schedule.Retained(at)+bin) / bin * bin
}

// HistoryHoldOf is HistoryHold for one group.
func (c *Cluster) HistoryHoldOf(group city.StationID) reading.Second {
	return c.HistoryLead.Of(group, c.HistoryHold())
}

// Archives reports whether the archive gets the readings of a second of arrival, so that history's bins can be made from there too.
func (c *Cluster) Archives(due reading.Second) bool { return c.Archive.On() && due >= c.ArchivedFrom }

// KeptFrom takes the oldest second that the retention keeps, and returns the oldest whose frames and epochs any group must keep. That is
// earlier if the archive or history holds frames. A hold is a second of arrival, and a reading that arrived then may have been taken up to
// late_s before, so what is kept begins late_s before the hold.
func (v *View) KeptFrom(retained reading.Second) reading.Second {
	held := v.Cluster.HistoryHold()
	if a := v.Cluster.Archive; a.On() {
		held = min(held, a.Before)
	}
	return min(retained, held-v.City.Schedule.Late())
}

// EndOfStop returns the end of the time, beginning with from, in which no group has a frame. It returns from if some group may have a frame
// of that second.
func (v *View) EndOfStop(from reading.Second) reading.Second {
	end := NoHold
	for _, g := range v.Groups {
		if g.Retired && len(g.Members) == 0 && g.First <= from { // It has had no frame since its row began.
			continue
		}
		own := from
		for outage := range g.Frameless {
			if outage.From <= own && own <= outage.Through {
				own = outage.Through + 1
			}
		}
		end = min(end, own)
		if end == from {
			break
		}
	}
	return end
}

// NextNeededBin returns the first bin of arrival, from a given one on, that history must have before a hold may pass it.
//
// The middle of a stop gets no bins, since it may be years long if clocks have jumped. But a bin that can have a reading needs all of its
// bins of arrival. So those just after a stop's start are needed by the last bins before it, and those just before its end by the bins
// whose late readings come after it.
func (v *View) NextNeededBin(arrival reading.Second) reading.Second {
	times, length := &v.City.Schedule, reading.Second(v.City.HistoryBinS)
	resumed := v.EndOfStop(times.OldestBinTaken(arrival, length))
	return max(arrival, times.OldestBinTaken(resumed/length*length, length))
}
