package archive

import (
	"crypto/sha256"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// Where groups replicate as pairs, a second has one frame, and a chain of digests says which. So it does not matter who sends it.

// A Chain knows the digests of the groups' frames.
type Chain interface {
	// Digest returns that of a second's frame, if it is Known.
	Digest(group city.StationID, second reading.Second) ([sha256.Size]byte, Proof)
	// Frameless counts the seconds from from to to inclusive that are not known to have a frame.
	Frameless(group city.StationID, from, to reading.Second) int
}

// A Proof is what the chain says of a second.
type Proof uint8

const (
	Known      Proof = iota
	NoFrame          // the second has none
	Unprovable       // it is in doubt, or the other members lack the digests too
	Fetching         // the station expects to learn its digest
)

// wants reports whether a frame of a second is missing, and could be checked. If it could not, that is noted in the task.
func (a *Archive) wants(task *repairTask, second reading.Second) (digest [sha256.Size]byte, ok bool) {
	if a.Has(task.group, second) {
		return digest, false
	}
	digest, proof := a.Chain.Digest(task.group, second)
	switch proof {
	case Unprovable:
		task.handoffID = 0 // The peer may still be needed.
	case Fetching:
		task.unchecked = true
	}
	return digest, proof == Known
}

// wantsAny reports whether it is worth asking for some seconds' frames.
func (a *Archive) wantsAny(task *repairTask, from, to reading.Second) bool {
	for second := from; second <= to && a.Chain != nil; second++ {
		if _, ok := a.wants(task, second); ok {
			return true
		}
	}
	return a.Chain == nil
}

func (a *Archive) takeChained(now node.Now, task *repairTask, second reading.Second, b []byte) {
	if wanted, ok := a.wants(task, second); ok {
		if digest, _ := frame.Digest(b); digest == wanted {
			a.addRepaired(now, b)
		}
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
