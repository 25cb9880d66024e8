package ownership

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

// A shard moves from one group to another in four steps, each of which begins once the one before is committed:
//
//  1. The move is announced, so that routers and mergers try both groups.
//  2. It is Due. The old home is handed over to an epoch that does not list the shard, and has none of it from that epoch's first second on.
//  3. The new home learns that second, from the old home's members or as Released. Its writer logs that it takes the shard in each
//     open second from then on. A second that it has sealed before it heard has no home, and is empty.
//  4. The new home has recorded all seconds before Released, and is handed over to an epoch that lists the shard. The move is Settled.
//
// So no second has two homes. Which group has it is in the groups' logs and frames, and a Move only bounds that.

// A Move gives a shard another home.
type Move struct {
	From, To city.GroupID
	// After is an epoch of From that lists the shard. Any later one that does not has given it up.
	After     uint32
	Announced int64 // the revision
	Due       bool  `cbor:",omitempty"`

	Earliest reading.Second // From is the home of all earlier seconds
	Released reading.Second `cbor:",omitempty"` // From is the home of no second from this one on; 0 until that is known
	Settled  reading.Second `cbor:",omitempty"` // To is the home from this second on; 0 until that is known
}

// A Home says which groups a shard has had as its home.
type Home struct {
	Group city.GroupID   // the home before the first of the moves
	Since reading.Second `cbor:",omitempty"` // the moves before this second are forgotten, as their frames are
	Moves []Move         `cbor:",omitempty"` // in order; all but the last are settled
	// Former are all other groups that have ever been the home.
	Former []city.GroupID `cbor:",omitempty"`
}

// Moving returns the move that is not settled, or nil.
func (h Home) Moving() *Move {
	if n := len(h.Moves); n > 0 && h.Moves[n-1].Settled == 0 {
		return &h.Moves[n-1]
	}
	return nil
}

// Newest returns the group that is the home, or is about to be.
func (h Home) Newest() city.GroupID {
	if n := len(h.Moves); n > 0 {
		return h.Moves[n-1].To
	}
	return h.Group
}

// Homes has the shards whose home has not always been the group with their own id. It is replaced, and never changed.
type Homes map[city.ShardID]Home

// Of returns a shard's row.
func (hs Homes) Of(shard city.ShardID) Home {
	if h, listed := hs[shard]; listed {
		return h
	}
	return Home{Group: shard}
}

// Candidates are the one or two groups that may be a shard's home in a second.
//
// A stale view lacks the newest moves, and may then name a group that is no longer the home. That is safe, because the group's frames show
// that it does not have the shard. And the view is never wrong about a second that it shows the group to have no epoch for, since a later
// move begins after all the epochs that the view shows.
type Candidates struct {
	Likely, Other city.GroupID // alike if there is one; during a move, Other is the new home
	// Moving says that the second may have no home. A candidate's frame then need not have the shard.
	Moving bool
	// Bounded says that the second is known to have no home if no candidate is: no later move can reach it.
	Bounded bool
	// Forgotten says that the second is too old for its home to be known.
	Forgotten bool
}

// At returns the candidates for a shard's home in a second.
func (hs Homes) At(shard city.ShardID, s reading.Second) Candidates {
	h := hs.Of(shard)
	group := h.Group
	for _, m := range h.Moves {
		switch bounded := m.Settled != 0; {
		case s < m.Earliest:
		case m.Released == 0 || s < m.Released:
			return Candidates{Likely: m.From, Other: m.To, Moving: true, Bounded: bounded}
		case m.Settled == 0 || s < m.Settled:
			return Candidates{Likely: m.To, Other: m.To, Moving: true, Bounded: bounded}
		default:
			group = m.To
		}
	}
	return Candidates{Likely: group, Other: group, Forgotten: s < h.Since}
}

// Has reports whether a group is a candidate.
func (c Candidates) Has(group city.GroupID) bool { return group == c.Likely || group == c.Other }

// IsOnly reports whether a group is the home, provided that it has no frame of the second which says otherwise.
func (c Candidates) IsOnly(group city.GroupID) bool {
	return group == c.Likely && !c.Moving && !c.Forgotten
}

// AppendTo adds the candidates that a list lacks.
func (c Candidates) AppendTo(groups []city.GroupID) []city.GroupID {
	return appendNew(appendNew(groups, c.Likely), c.Other)
}

func appendNew(groups []city.GroupID, group city.GroupID) []city.GroupID {
	if slices.Contains(groups, group) {
		return groups
	}
	return append(groups, group)
}

// Since returns the groups that may be a shard's home in any second from one on, the earliest first.
func (hs Homes) Since(shard city.ShardID, s reading.Second) []city.GroupID {
	groups := hs.At(shard, s).AppendTo(nil)
	for _, m := range hs[shard].Moves {
		if s < m.Earliest {
			groups = appendNew(groups, m.To)
		}
	}
	return groups
}

// Ever returns the groups that are, have been or are about to be a shard's home.
func (hs Homes) Ever(shard city.ShardID) []city.GroupID {
	return append(hs.Since(shard, 0), hs[shard].Former...)
}

// Current returns, in order, the homes of some shards: of one that is moving, both.
func (hs Homes) Current(shards []city.ShardID) (groups []city.GroupID) {
	for _, shard := range shards {
		h := hs.Of(shard)
		groups = append(groups, h.Newest())
		if h.Moving() != nil {
			groups = append(groups, h.Moving().From)
		}
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}
