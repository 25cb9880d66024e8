package view

import (
	"math"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

// Stations hold frames beyond the retention until the store has what is made of them: the archive's files, and history's bins.

// NoHold is later than any second, and can be calculated with.
const NoHold reading.Second = math.MaxInt64 / 2

// An ArchiveLead says that the archive has got beyond Archive.Before for all but a few groups. The zero one says nothing.
type ArchiveLead struct {
	Before reading.Second
	Behind []GroupBehind
}

// A GroupBehind may have frames that are not archived, from a due second on.
type GroupBehind struct {
	_     struct{} `cbor:",toarray"`
	Group city.StationID
	From  reading.Second
}

// Archived returns the due second before which the archive needs nothing more of a group, and has all of its home's cells.
func (c *Cluster) Archived(group city.StationID) reading.Second {
	for _, g := range c.ArchiveLead.Behind {
		if g.Group == group {
			return max(c.Archive.Before, g.From)
		}
	}
	return c.MostlyArchived()
}

// MostlyArchived is Archived for the groups that are not behind.
func (c *Cluster) MostlyArchived() reading.Second { return max(c.Archive.Before, c.ArchiveLead.Before) }

// ArchiveHold returns the due second from which a group's frames are held for the archive.
func (c *Cluster) ArchiveHold(group city.StationID) reading.Second {
	if !c.Archive.On() {
		return NoHold
	}
	return c.Archived(group)
}

// HistoryHold returns the due second from which frames are held for history.
func (c *Cluster) HistoryHold() reading.Second {
	if c.Recorded == 0 {
		return NoHold
	}
	return c.Recorded
}

// KeptFrom takes the oldest second that the retention keeps, and returns the oldest whose frames and epochs any group must keep.
func (v *View) KeptFrom(retained reading.Second) reading.Second {
	held := v.Cluster.HistoryHold()
	if a := v.Cluster.Archive; a.On() {
		held = min(held, a.Before)
	}
	return min(retained, held-v.City.Schedule.Last().Delay)
}
