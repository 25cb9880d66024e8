// Package ownership holds the types with which groups tell each other who owns a cell's slots in a second.
//
// A cell's home is the group that has its shard in that second (homes.go). Its slots belong to its home unless a slot transfer gives them to another group for some time.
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

// NotTaken is NotOwner for a sealed second, from a group that is not the cell's home. The group has not saved the reading, and never will.
// If the home has lent it the slot and has no late_s, the reading is late.
const NotTaken reading.Status = 0x81

// BySecond is the status of a reading in a delayed batch that must wait, or be looked up. Its router sends it again, in a batch of its own second.
const BySecond reading.Status = 0x82

// MayBeLost is NotTaken from a former home that has given up some seconds in which it may have saved the reading.
const MayBeLost reading.Status = 0x83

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
