package wire

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// Every station reports its load each second, across the link that its frames need. So these fields are keyed by number, and the cells are varints.

// StationLoad is a station's last second. Rates are per second.
type StationLoad struct {
	CPU             float64     `cbor:"1,keyasint"`           // cores
	CPULimit        float64     `cbor:"2,keyasint"`           // the cores that the station may use
	Uplink          float64     `cbor:"3,keyasint"`           // bytes sent to other nodes
	UplinkLimit     float64     `cbor:"4,keyasint,omitempty"` // 0 means none
	Received        int         `cbor:"5,keyasint,omitempty"` // readings from senders
	Refused         int         `cbor:"6,keyasint,omitempty"` // of those, refused for lack of capacity
	RefusedUnread   int         `cbor:"7,keyasint,omitempty"` // of those, shed by admission control before they were put in a batch
	Replicated      int         `cbor:"8,keyasint,omitempty"` // readings logged for groups that others lead
	Groups          []GroupLoad `cbor:"9,keyasint,omitempty"`
	PendingHandoffs int         `cbor:"10,keyasint,omitempty"` // groups that it has left, and whose members may lack some of its frames
}

// GroupLoad is what one member knows of a group's log. A predecessor is a log that was stopped so that a new one could take the later seconds.
type GroupLoad struct {
	Group   city.StationID `cbor:"1,keyasint"`
	Epoch   uint32         `cbor:"2,keyasint"`
	Leading bool           `cbor:"3,keyasint,omitempty"`
	Voting  bool           `cbor:"4,keyasint,omitempty"` // false while the member is catching up
	Sealed  reading.Second `cbor:"5,keyasint"`
	Newest  reading.Second `cbor:"6,keyasint,omitempty"` // of a log without a leader: the newest second that is sealed or has a saved reading

	// SealAgeMS goes with Newest. It is the time since the member applied Sealed, by its monotonic clock.
	SealAgeMS uint32 `cbor:"75,keyasint,omitempty"`

	Committed uint64 `cbor:"7,keyasint,omitempty"`  // an index of the log that is committed
	Term      uint64 `cbor:"32,keyasint,omitempty"` // of the entry at that index
	Lost      bool   `cbor:"8,keyasint,omitempty"`  // no member has as much of the log as the view says was committed

	// Awaited are the stations that the member waits for. While the log is being stopped, those are the ones that may not have stopped.
	Awaited  []city.StationID `cbor:"9,keyasint,omitempty"`
	Stopped  bool             `cbor:"10,keyasint,omitempty"` // the member's disk says that the log is stopped
	End      reading.Second   `cbor:"11,keyasint,omitempty"` // of a predecessor: the first second of its successor
	Begun    reading.Second   `cbor:"12,keyasint,omitempty"` // the log owns the group's cells from this second on; 0 until it does
	Closed   bool             `cbor:"13,keyasint,omitempty"` // of a predecessor: it has sealed all its seconds, and Begun is final
	Settled  bool             `cbor:"14,keyasint,omitempty"` // of a predecessor: it has made all its frames, and they are on the member's disk
	Offering bool             `cbor:"15,keyasint,omitempty"` // it has released slots that their destination has yet to adopt
	Copying  bool             `cbor:"30,keyasint,omitempty"` // the member may still lack frames from before its log
	Moved    bool             `cbor:"40,keyasint,omitempty"` // the member's folder may be a copy, whose original the others have yet to fence

	// Jumps are those that end after the view's Sealed, and those that are lost and not yet void.
	Jumps []view.Jump `cbor:"31,keyasint,omitempty"`
	// Doubted are the jumps that may follow a loss, until the group's row has them.
	Doubted []view.Jump `cbor:"33,keyasint,omitempty"`

	// These two count only if the process has been superseded. Recorded is the Sealed of its view, up to which any later process has the same log.
	Recorded reading.Second  `cbor:"45,keyasint,omitempty"`
	Last     *view.SavedTerm `cbor:"46,keyasint,omitempty"`
	// Compared are the view's ForkReports that were waiting for the members' verdict, with this one's.
	Compared []view.ForkReport `cbor:"47,keyasint,omitempty"`

	// ForkedAt is the first second in which the member, as it started, found that its log may differ from another's, or 0.
	ForkedAt reading.Second `cbor:"73,keyasint,omitempty"`
	// SavedIn is the newest term in which the log has saved readings.
	SavedIn uint64 `cbor:"72,keyasint,omitempty"`
	// Terms are the last of a closed log, for the row to keep when the log is dropped.
	Terms []view.SavedTerm `cbor:"60,keyasint,omitempty"`

	// From the leader only.
	Unsettled []string         `cbor:"-"`                     // the witnesses that must keep the notes that they have; not sent
	Members   []city.StationID `cbor:"16,keyasint,omitempty"` // the voters that are caught up
	Involved  []city.StationID `cbor:"17,keyasint,omitempty"` // all that are in the membership, or that the leader's view wants in it
	Readings  int              `cbor:"18,keyasint,omitempty"` // offered to the group, whether saved or refused
	Cells     CellLoads        `cbor:"19,keyasint,omitzero"`  // the busiest cells and all that are part of a slot transfer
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
