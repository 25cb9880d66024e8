package observed

import (
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
)

// A Note is what was measured in each of some consecutive seconds.
type Note struct {
	From    reading.Second `cbor:"1,keyasint"`
	Through reading.Second `cbor:"2,keyasint"`

	Unobserved bool            `cbor:"3,keyasint,omitempty"` // the group had no writer
	HomeSilent bool            `cbor:"4,keyasint,omitempty"`
	Shed       uint32          `cbor:"5,keyasint,omitempty"` // readings
	Refused    []frame.Refusal `cbor:"6,keyasint,omitempty"` // without their Saved
	Feeders    frame.Feeders   `cbor:"7,keyasint,omitzero"`
	ShedIn     []frame.Refusal `cbor:"8,keyasint,omitempty"` // the part of Shed that is no fair sample of the group's readings

	// Lag is the greatest age of the delayed readings that were to be expected (lag.go). In a note of a silence, those may be with the
	// silent feeder. In any other, they are lost if the second is unobserved.
	Lag reading.Second `cbor:"9,keyasint,omitempty"`
}

// Append adds the note's encoding to b.
func (n Note) Append(b []byte) []byte {
	encoded, _ := cbor.Marshal(n) // It has only numbers.
	return append(b, encoded...)
}

// ReadNote is the inverse of Append.
func ReadNote(b []byte) (n Note, err error) {
	err = cbor.Unmarshal(b, &n)
	return n, err
}

// Notes are about the seconds whose frames have not been made. They add up, in any order.
type Notes []Note

// Fill gives a frame, which has its readings, what the notes say of its second.
func (notes Notes) Fill(f *frame.Frame) {
	var shed, saved int
	var refused []frame.Refusal
	for _, n := range notes {
		if n.From <= f.Second && f.Second <= n.Through {
			f.Unobserved = f.Unobserved || n.Unobserved
			f.HomeSilent = f.HomeSilent || n.HomeSilent
			f.Feeders.Add(n.Feeders)
			shed += int(n.Shed)
			refused = append(append(refused, n.Refused...), n.ShedIn...)
		}
	}
	if f.Shards == nil {
		f.Feeders.Feeds = nil
	}
	refused = frame.AddUp(refused)
	for i := range f.Shares {
		share := &f.Shares[i]
		saved += len(share.Speeds)
		// A merger takes a cell's refusals with the cell's share. So the refusals of a cell whose slots have all just moved are left out.
		for ; len(refused) > 0 && refused[0].Cell <= share.Cell; refused = refused[1:] {
			r := refused[0]
			if r.Cell != share.Cell || !r.Valid() {
				continue
			}
			if r.IsShed() {
				shed = max(0, shed-int(r.Readings))
			} else {
				r.Saved = countClass(share, r.Class)
			}
			f.Refused = append(f.Refused, r)
		}
	}
	f.Shed = reading.ShareOf(shed, max(saved+shed, 1))
}

// FillLags adds to a frame, after Fill, the earlier seconds whose late readings it may lack because of an outage or a silence.
func (notes Notes) FillLags(f *frame.Frame) {
	var unobserved, silent reading.Second
	for _, n := range notes {
		switch {
		case f.Second < n.From || n.Through < f.Second:
		case n.isOfSilence():
			silent = max(silent, n.Lag)
		case f.Unobserved:
			unobserved = max(unobserved, n.Lag)
		}
	}
	if unobserved > 0 {
		f.ShedDelayed = append(f.ShedDelayed, frame.AgedShare{Age: uint16(min(unobserved, schedule.MaxDelay)), Younger: true, Share: reading.Whole})
	}
	if silent > 0 {
		f.ShedDelayed = append(f.ShedDelayed, frame.AgedShare{Age: uint16(min(silent, schedule.MaxDelay)), Younger: true, Silent: true})
	}
}

// Unobserved reports whether a note says that the group had no writer in a second.
func (notes Notes) Unobserved(second reading.Second) bool {
	return slices.ContainsFunc(notes, func(n Note) bool { return n.Unobserved && n.From <= second && second <= n.Through })
}

// RefusedCells returns the cells of which the notes have refusals in a second, in any order and some repeated. Fill needs their shares.
func (notes Notes) RefusedCells(second reading.Second) (cells []grid.Cell) {
	for _, n := range notes {
		if n.From <= second && second <= n.Through {
			for _, r := range slices.Concat(n.Refused, n.ShedIn) {
				cells = append(cells, r.Cell)
			}
		}
	}
	return cells
}

// Forget drops the notes whose seconds are all sealed.
func (notes *Notes) Forget(sealed reading.Second) {
	*notes = slices.DeleteFunc(*notes, func(n Note) bool { return n.Through <= sealed })
}

func saturatedSum(a, b uint32) uint32 { return a + min(b, math.MaxUint32-a) }

func countClass(share *frame.Share, class reading.Class) (n uint32) {
	for i := range share.Speeds {
		if share.AttributesAt(i).Class() == class {
			n++
		}
	}
	return n
}
