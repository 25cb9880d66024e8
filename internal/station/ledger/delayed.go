package ledger

import (
	"errors"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/station/saved"
)

// A second also takes delayed readings, of earlier seconds, in all slots of the cells that the group is home to in it. Its writer has
// dropped their repeats, so the frame has every one that is logged.

// delayedSection is a second's delayed readings.
type delayedSection struct {
	readings saved.Readings
	// The shares are made once, though punctual readings may go on changing the frame.
	shares  []frame.Share
	builder *saved.Builder // has their memory
}

func (d *delayedSection) forgetShares() {
	if d.builder != nil {
		d.builder.Release()
	}
	d.shares, d.builder = nil, nil
}

// DelayedShares returns the frame's shares of delayed readings. They are valid until the second is changed or sealed.
func (s *Second) DelayedShares() []frame.Share {
	if d := &s.delayed; d.builder == nil && d.readings.Len() > 0 {
		d.builder = saved.NewBuilder()
		d.builder.Cohorts = true
		d.shares = d.builder.Delayed(d.readings, &s.group.city.Grid)
	}
	return s.delayed.shares
}

// Delayed returns the readings of earlier seconds that have arrived in this one.
func (s *Second) Delayed() saved.Readings { return s.delayed.readings }

// Punctual returns the second's own readings, repeats included.
func (s *Second) Punctual() saved.Readings { return s.readings }

// homeSlotsIn returns, for each place of a block, all slots if the group is the cell's home in the second, lent or not, and
// otherwise none.
func (s *Second) homeSlotsIn(block packed.Block) *[packed.BlockCells]reading.Slots {
	if slots := s.homes.slots[block]; slots != nil {
		return slots
	}
	return &noSlots
}

// HomeCellsIn returns the test of whether the group is the home, in the second, of a place in a block.
func (s *Second) HomeCellsIn(block packed.Block) func(place uint8) bool {
	slots := s.homeSlotsIn(block)
	return func(place uint8) bool { return slots[place] != 0 }
}

// AddDelayed logs delayed batches as one entry of their second of arrival. The caller must have dropped all repeats, invalid
// readings and readings outside the home cells. It keeps no batch, and reports false if there is no room.
func (c *Coder) AddDelayed(s *Second, batches []packed.Batch, log Log) bool {
	return c.log(s, delayed, batches, true, log)
}

// addDelayed keeps delayed batches that lie end to end.
func (s *Second) addDelayed(batches []byte, known knowledge) error {
	s.bytes += len(batches)
	for len(batches) > 0 {
		b, rest, err := packed.CutBatch(batches)
		if err != nil || known == unchecked && !s.couldAcceptDelayed(b) {
			return errors.New("it has delayed readings that the group could not have accepted")
		}
		s.delayed.readings.AddSorted(b)
		batches = rest
	}
	s.delayed.forgetShares()
	s.frame = nil
	return nil
}

// couldAcceptDelayed reports whether an honest writer could have logged a delayed batch in this second.
func (s *Second) couldAcceptDelayed(b packed.Batch) bool {
	if !b.Delayed() || b.Second() != s.At || len(s.group.later) == 0 || b.Owned(s.homeSlotsIn(b.Block())) < b.Len() {
		return false
	}
	for _, age := range b.Aged() {
		if age == 0 || reading.Second(age) > schedule.MaxDelay {
			return false
		}
	}
	return true
}
