// Package ownership holds the types with which groups tell each other who owns a cell's slots in a second.
//
// A cell's slots belong to its home unless a slot transfer gives them to another group for some time.
// The source of a transfer is the group that releases the slots, and the destination is the group that
// adopts them. Package ledger has the protocol, and the reasons why a slot never has two owners.
package ownership

import (
	"math"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// Forever is later than any second.
const Forever reading.Second = math.MaxInt64

// NotOwner is the status of a reading whose slot the group does not own in the
// reading's second. It is for the station that forwarded it, and never for a sender.
const NotOwner reading.Status = 0x80

// NotTaken is NotOwner for a sealed second, from a group that is not the cell's home. If the home has lent it the slot,
// then nobody has saved the reading, and it is late.
const NotTaken reading.Status = 0x81

// A GroupEpoch is one epoch of one group: one log, and one ledger on each of its members.
type GroupEpoch struct {
	_     struct{} `cbor:",toarray"`
	Group city.StationID
	Epoch uint32
	First reading.Second // earlier epochs saved nothing from this second on
}

// A Transfer gives some slots of a cell to a group other than the cell's home, for the seconds [From, Until).
// Both groups keep a copy, and either may learn of the start or the end later than the other.
type Transfer struct {
	_           struct{} `cbor:",toarray"`
	Cell        grid.Cell
	Slots       reading.Slots
	To          city.StationID
	From, Until reading.Second
}

// Covers reports whether the transfer is in force in a second.
func (t *Transfer) Covers(second reading.Second) bool { return t.From <= second && second < t.Until }

// Open reports whether no end has been set.
func (t Transfer) Open() bool { return t.Until == Forever }

// A Release says that the source no longer owns some slots, from a second on.
type Release struct {
	_     struct{} `cbor:",toarray"`
	Cell  grid.Cell
	Slots reading.Slots
	From  reading.Second
}

// A TransferOffer holds the releases that the destination has not acknowledged. Releases from one group epoch to another
// are numbered, and adopted once each and in order. An offer with none still tells the destination the source's epoch.
type TransferOffer struct {
	From, To GroupEpoch
	Before   uint64 // how many releases came before the first of these
	Releases []Release

	Note []byte `cbor:",omitempty"` // of the source's log, for the destination to keep

	// Lease is the last second in which the destination may have slots of the source's cells, unless that is renewed.
	Lease reading.Second `cbor:",omitempty"`
}

// A TransferAck tells the source what the destination has committed.
type TransferAck struct {
	From, To GroupEpoch
	Adopted  uint64 // how many releases

	// Clear is a second from which no epoch of the destination owns slots that it got from an earlier epoch of the source.
	Clear reading.Second

	Note []byte `cbor:",omitempty"` // of the destination's log, for the source to keep

	// Lease renews the lease on slots of the sender's cells, as in an offer.
	Lease reading.Second `cbor:",omitempty"`
}
