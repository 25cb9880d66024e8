package view

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
)

// A Group is the stations that keep the readings of some shards.
type Group struct {
	Members        []city.StationID // the stations that have its seats, and so keep its frames; the usual writer comes first
	InitialMembers []city.StationID // the stations that usually have its seats
	Leaving        []city.StationID `cbor:",omitempty"` // other stations that are named by epochs which are not closed

	// Placed says that the planner has chosen the InitialMembers, and that the first of them usually writes. Otherwise the station with the group's id does.
	Placed bool `cbor:",omitempty"`
	// IdleSince, unless 0, is a second from which the group has had no shard and no loan. It runs on while its frames are needed.
	IdleSince reading.Second `cbor:",omitempty"`
	// Retired says that it gets no further epoch. Once the last is over it loses its members, and the row keeps only its masks and its numbers.
	Retired bool `cbor:",omitempty"`

	First reading.Second // it has no readings of an earlier second

	// Epochs are in order, and reach back for the retention. The first has no members, and stands for the seconds
	// until stations began one. An open epoch's Record here is not the newest.
	Epochs []epoch.Epoch `cbor:",omitempty"`
	Masks  Masks         `cbor:",omitzero"`

	Inherited *Inherited `cbor:",omitempty"` // nil unless the group has lately been upgraded

	// Destinations are the groups to which any plan has ever lent slots of this group's cells.
	Destinations []city.StationID `cbor:",omitempty"`
	// Watchers are stations with partial views that need this row, although it no longer names them.
	Watchers []city.StationID `cbor:",omitempty"`
}

// A SecondRange is the seconds From to Through inclusive.
type SecondRange struct {
	_             struct{} `cbor:",toarray"`
	From, Through reading.Second
}

// UsualWriter returns the station that writes a group while all is well.
func (g Group) UsualWriter(id city.GroupID) city.StationID {
	if g.Placed && len(g.InitialMembers) > 0 {
		return g.InitialMembers[0]
	}
	return id
}

// MayVote reports whether a station has a seat, or is named by an epoch that is not closed.
func (g Group) MayVote(s city.StationID) bool {
	return slices.Contains(g.Members, s) || slices.Contains(g.Leaving, s)
}

// Stations returns the stations that have had a part in the group within the retention. Some are repeated.
func (g Group) Stations() []city.StationID {
	return slices.Concat(g.Members, g.InitialMembers, g.Leaving, g.epochStations(), g.Inherited.keepers())
}

// Recipients returns the stations that must be sent the row. Some are repeated.
func (g Group) Recipients() []city.StationID { return append(g.Stations(), g.Watchers...) }

// Homes returns, in order, the shards that the group's newest epoch lists.
func (g Group) Homes() []city.ShardID {
	if len(g.Epochs) == 0 {
		return nil
	}
	return g.Epochs[len(g.Epochs)-1].Homes()
}
