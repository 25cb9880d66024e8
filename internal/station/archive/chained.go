package archive

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// Where groups replicate as pairs, a second has one frame, and a chain of digests says which. So it does not matter who sends it.

// A Chain knows the digests of the groups' frames.
type Chain interface {
	// Check compares an encoded frame with its second's digest.
	Check(group city.StationID, second reading.Second, encoded []byte) Fit
	// Frameless counts the seconds from from to to inclusive that are not known to have a frame.
	Frameless(group city.StationID, from, to reading.Second) int
}

// A Fit is how a frame relates to the chain.
type Fit uint8

const (
	Fits       Fit = iota
	False          // the second has another frame, or none
	Unrecorded     // the chain does not reach the second yet
	Unchecked      // it does, but the station has yet to fetch those digests
)

func (a *Archive) takeChained(now node.Now, task *repairTask, second reading.Second, b []byte) {
	if a.Has(task.group, second) { // The two can differ only in what they say of missed traffic.
		return
	}
	switch a.Chain.Check(task.group, second, b) {
	case Fits:
		a.addRepaired(now, b)
	case Unrecorded:
		task.handoffID = 0 // The peer is still needed.
	case Unchecked:
		task.unchecked = true
	}
}

// Has reports whether the archive has a frame of a second that is not known to be damaged.
func (a *Archive) Has(group city.StationID, second reading.Second) bool {
	idx := a.index(group)
	return idx != nil && slices.ContainsFunc(idx.between(second, second), func(e entry) bool { return !e.damaged })
}

// Advertise has the archive compare a group's frames with the members' soon.
func (a *Archive) Advertise(group city.StationID) { a.indexFor(group).digestTimer.reset() }

// SyncedThrough returns the last second up to which the disk has a frame of each second from from on. It looks no further than to.
func (a *Archive) SyncedThrough(group city.StationID, from, to reading.Second) reading.Second {
	through := from - 1
	if idx := a.index(group); idx != nil {
		for _, e := range idx.between(from, to) {
			if e.second > through+1 {
				break
			}
			if e.segment != 0 && !e.damaged {
				through = e.second
			}
		}
	}
	return through
}

// Expired reports whether a second's frames are no longer kept.
func (a *Archive) Expired(group city.StationID, second reading.Second) bool {
	if idx := a.index(group); idx != nil && idx.age.second != 0 {
		return second < idx.age.second-a.kept()
	}
	return second < a.newest-a.kept()
}
