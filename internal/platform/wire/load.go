package wire

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// Every station reports its load each second, across the link that its frames need. So these fields are keyed by number, and the cells are varints.

// StationLoad is a station's last second. Rates are per second.
type StationLoad struct {
	CPU             float64     `cbor:"1,keyasint"`           // cores
	CPULimit        float64     `cbor:"2,keyasint"`           // the cores that the station may use
	Uplink          float64     `cbor:"3,keyasint"`           // bytes sent to other nodes
	UplinkLimit     float64     `cbor:"4,keyasint,omitempty"` // 0 means none
	Received        int         `cbor:"5,keyasint,omitempty"` // readings from senders
	Refused         int         `cbor:"6,keyasint,omitempty"` // of Received, refused for lack of capacity
	RefusedUnread   int         `cbor:"7,keyasint,omitempty"` // of Refused, shed by admission control before they were put in a batch
	Replicated      int         `cbor:"8,keyasint,omitempty"` // readings logged for groups that others lead
	Groups          []GroupLoad `cbor:"9,keyasint,omitempty"`
	PendingHandoffs int         `cbor:"10,keyasint,omitempty"` // groups that it has left, and whose members may lack some of its frames
	Unheard         bool        `cbor:"40,keyasint,omitempty"` // no member of those groups replies
	DiskFails       bool        `cbor:"41,keyasint,omitempty"` // its last write of the log or of frames has failed
	Starting        bool        `cbor:"45,keyasint,omitempty"` // it has no view yet, and says only what its limits are
	ShortOfRoom     bool        `cbor:"44,keyasint,omitempty"` // its frames are about to fill its disk
	SpareRoom       bool        `cbor:"55,keyasint,omitempty"` // its disk can hold frames for the bins of suspended queries
	AwaitsArchive   bool        `cbor:"30,keyasint,omitempty"` // it sheds all readings, because frames that wait for the store have nearly filled its disk

	Rejected int      `cbor:"42,keyasint,omitempty"` // readings that were called late, early, expired or invalid
	Recent   Refusals `cbor:"43,keyasint,omitzero"`
}

// Refusals count the readings of the last one to two minutes.
type Refusals struct {
	Received  int   `cbor:"1,keyasint,omitempty"`
	Late      int   `cbor:"2,keyasint,omitempty"` // a grace could have saved them
	Misdated  int   `cbor:"3,keyasint,omitempty"` // early, or older than any grace
	Invalid   int   `cbor:"4,keyasint,omitempty"`
	LateAgeMS int64 `cbor:"5,keyasint,omitempty"` // of the oldest that was late
}

// Add counts others too.
func (r *Refusals) Add(other Refusals) {
	*r = Refusals{r.Received + other.Received, r.Late + other.Late, r.Misdated + other.Misdated, r.Invalid + other.Invalid, max(r.LateAgeMS, other.LateAgeMS)}
}

// GroupLoad is what one member knows of a group.
type GroupLoad struct {
	Group   city.StationID `cbor:"1,keyasint"`
	Leading bool           `cbor:"3,keyasint,omitempty"`
	Voting  bool           `cbor:"4,keyasint,omitempty"` // it is a member of an epoch that goes on
	Sealed  reading.Second `cbor:"5,keyasint"`

	Copying bool             `cbor:"30,keyasint,omitempty"` // the member does not count as a copy: its disk may lack some of the past
	Awaits  []city.StationID `cbor:"31,keyasint,omitempty"` // former members that may have frames which this one lacks

	Members  []city.StationID `cbor:"16,keyasint,omitempty"` // of its epoch
	Readings int              `cbor:"18,keyasint,omitempty"` // offered to the group, whether saved or refused
	Delayed  int              `cbor:"40,keyasint,omitempty"` // the delayed ones among Readings, which no loan can move
	Cells    CellLoads        `cbor:"19,keyasint,omitzero"`  // the busiest cells and all that are part of a slot transfer
	Shards   []ShardLoad      `cbor:"20,keyasint,omitempty"` // the shards that have readings
}

// ShardLoad is the readings a second, punctual and delayed, that a shard's home is offered.
type ShardLoad struct {
	_        struct{} `cbor:",toarray"`
	Shard    city.ShardID
	Readings int
}

// CellLoad is the readings offered to one group in one cell, and the slots that it owns there.
type CellLoad struct {
	Cell     grid.Cell
	Slots    reading.Slots
	Readings int
}

// CellLoads are sent as three varints each: the step from the cell before, the slots that are not owned, and the readings.
type CellLoads []CellLoad

// MarshalBinary implements encoding.BinaryMarshaler.
func (cells CellLoads) MarshalBinary() ([]byte, error) {
	b := make([]byte, 0, 5*len(cells))
	var last grid.Cell
	for _, c := range cells {
		b = binary.AppendUvarint(b, uint64(c.Cell-last))
		b = binary.AppendUvarint(b, uint64(^c.Slots))
		b = binary.AppendUvarint(b, uint64(c.Readings))
		last = c.Cell
	}
	return b, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (cells *CellLoads) UnmarshalBinary(b []byte) error {
	*cells = make(CellLoads, 0, len(b)/3)
	var last grid.Cell
	for len(b) > 0 {
		var values [3]uint64
		for i := range values {
			value, size := binary.Uvarint(b)
			if size <= 0 {
				return errors.New("malformed loads of cells")
			}
			values[i], b = value, b[size:]
		}
		last += grid.Cell(values[0])
		*cells = append(*cells, CellLoad{last, ^reading.Slots(values[1]), int(min(values[2], math.MaxInt32))})
	}
	return nil
}
