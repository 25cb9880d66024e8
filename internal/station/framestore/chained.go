package framestore

import (
	"crypto/sha256"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// This file decides which frames from other stations are believed. A second has one first frame, and the chain of digests says
// which, so it does not matter who sends that frame. No chain covers a later frame of 0.9.0. Such a frame is therefore taken only
// where there is none yet, and only from a station that could have made it. A station that has left the group may have been
// stolen since, so it is asked only after the members.

// A Chain knows the digests of the groups' frames.
type Chain interface {
	// Digest returns the digest of a second's frame, if it is Known.
	Digest(group city.StationID, second reading.Second) ([sha256.Size]byte, Proof)
	// Frameless counts the seconds from from to to inclusive that are not known to have a frame.
	Frameless(group city.StationID, from, to reading.Second) int
	// Sync calls done once the digests that it has are durable, or with the reason why they are not.
	Sync(done func(node.Now, error))
}

// A Proof says whether the chain can tell a second's true frame. If it is Known, the chain has the second's digest.
type Proof uint8

const (
	Known      Proof = iota
	NoFrame          // the second has none
	Unprovable       // the second is in doubt, or the station has no way to learn its digest
	Fetching         // the station expects to learn its digest
	Unchained        // no chain covers the second, since an earlier release made its frames; it may have several
	DigestLost       // no member has its digest, so a frame is true if both other members offer it
)

// An offer is one member's word for a frame whose digest is lost.
type offer struct {
	peer   string
	digest [sha256.Size]byte
}

// wants reports whether a repair should fetch a second's frame: the store may lack it, and could check it. It returns the digest
// and the proof to check it by. If a missing frame cannot be checked, wants notes that in the task, so that the peer is not told
// that all its frames were copied.
func (st *Store) wants(task *repairTask, second reading.Second) (digest [sha256.Size]byte, proof Proof, ok bool) {
	has := st.Has(task.series, second)
	if task.series.Delay > 0 {
		return digest, Unchained, !has && st.Believes(task.peer, task.series.Group, second-task.series.Delay)
	}
	digest, proof = st.Chain.Digest(task.series.Group, second)
	switch {
	case proof == Unchained:
		return digest, proof, st.Believes(task.peer, task.series.Group, second)
	case has:
	case proof == Unprovable:
		task.handoffID = 0 // The peer may have the only copy, so its hand-off is not acknowledged.
	case proof == DigestLost:
		task.handoffID = 0
		return digest, proof, !task.unproved && st.indexFor(task.series).offers[second].peer != task.peer
	case proof == Fetching:
		task.unchecked = true
	}
	return digest, proof, proof == Known && !has
}

// Believes reports whether a station's word is taken for a frame that no chain covers: the station is a member of the group, or
// had a part in it in the given second or later.
func (st *Store) Believes(name string, group city.StationID, second reading.Second) bool {
	row := st.view.Groups[group]
	id, isStation := city.StationNamed(name)
	return st.hasSeat(name, group) || isStation && (row.Inherits(second) && slices.Contains(row.Inherited.Keepers, id) ||
		slices.ContainsFunc(row.Epochs, func(e epoch.Epoch) bool { return e.Seat(id) >= 0 && (e.End == 0 && !e.Closed || second < e.End) }))
}

// hasSeat reports whether the named station is a present member of a group.
func (st *Store) hasSeat(name string, group city.StationID) bool {
	return slices.ContainsFunc(st.view.Groups[group].Members, named(name))
}

func named(name string) func(city.StationID) bool {
	return func(id city.StationID) bool { return id.Name() == name }
}

// wantsAny reports whether it is worth asking for some seconds' frames.
func (st *Store) wantsAny(task *repairTask, from, to reading.Second) bool {
	for second := from; second <= to; second++ {
		if _, _, ok := st.wants(task, second); ok {
			return true
		}
	}
	return false
}

// take keeps a frame from a repair, if it is wanted and can be shown to be true.
func (st *Store) take(now node.Now, task *repairTask, b []byte) {
	series, second, ok := st.kind.Peek(b)
	if !ok || series != task.series {
		return
	}
	wanted, proof, ok := st.wants(task, second)
	if !ok {
		return
	}
	digest, ok := st.kind.Digest(b)
	switch {
	case !ok:
	case proof == Known:
		ok = digest == wanted
	case proof == DigestLost && !st.hasSeat(task.peer, series.Group): // A former member's word alone is not enough. If it is just back, it may yet send the digests.
		ok, task.unproved = false, true
	case proof == DigestLost:
		ok = st.indexFor(series).isSecondOffer(second, offer{task.peer, digest})
	default:
		ok = series.Delay > 0 || st.mayTakeInherited(task, b)
	}
	if ok && st.Add(now, b) {
		st.repaired++
	}
}

// isSecondOffer notes an offer, and reports whether another member has made the same.
func (idx *seriesIndex) isSecondOffer(second reading.Second, o offer) bool {
	if earlier := idx.offers[second]; earlier.digest == o.digest && earlier.peer != o.peer {
		delete(idx.offers, second)
		return true
	}
	if idx.offers == nil {
		idx.offers = map[reading.Second]offer{}
	}
	idx.offers[second] = o
	return false
}

// KeepOnly forgets a second's first frames, except the frames with the given digests. The next process finds the forgotten frames on the disk again.
func (st *Store) KeepOnly(group city.StationID, second reading.Second, digests []epoch.Hash) {
	idx, kept := st.index(Series{Group: group}), []uint64(nil)
	if !st.Has(Series{Group: group}, second) {
		return
	}
	if len(digests) > 0 {
		read := st.Read(idx.series, second, second) // Only a stolen station causes this read, so the state machine can wait for it.
		for _, b := range read.Run() {
			if digest, _ := st.kind.Digest(b); slices.Contains(digests, digest) {
				kept = append(kept, xxhash.Sum64(b))
			}
		}
		read.Finish()
	}
	at, held := idx.search(second), idx.between(second, second)
	if left := slices.DeleteFunc(slices.Clone(held), func(e entry) bool { return !slices.Contains(kept, e.sum) }); len(left) < len(held) {
		idx.entries = slices.Replace(idx.entries, at, at+len(held), left...)
		idx.digestTimer.reset()
	}
}

// Has reports whether the store has a frame of a second that is not known to be damaged.
func (st *Store) Has(series Series, second reading.Second) bool {
	idx := st.index(series)
	return idx != nil && slices.ContainsFunc(idx.between(second, second), func(e entry) bool { return !e.damaged })
}

// NewestUpTo returns the newest second, up to one, of which the store has a frame, or 0.
func (st *Store) NewestUpTo(series Series, second reading.Second) reading.Second {
	if idx := st.index(series); idx != nil {
		if i := idx.search(second + 1); i > 0 {
			return idx.entries[i-1].second
		}
	}
	return 0
}

// Advertise has the store compare a group's frames with the members' soon.
func (st *Store) Advertise(group city.StationID) {
	for _, idx := range st.indexesFor(group) {
		idx.digestTimer.reset()
	}
}

// Hurry has the next Advance send the digests that are due.
func (st *Store) Hurry() { st.maintenanceAt = 0 }

// SyncedThrough returns the last second up to which the disk has an intact frame of every second, beginning with from. It looks
// no further than to, and returns from-1 if the first is missing.
func (st *Store) SyncedThrough(series Series, from, to reading.Second) reading.Second {
	through := from - 1
	if idx := st.index(series); idx != nil {
		for _, e := range idx.between(from, to) {
			if e.second > through+1 {
				break
			}
			if e.segment != 0 && !e.damaged && !e.isUnread() {
				through = e.second
			}
		}
	}
	return through
}
