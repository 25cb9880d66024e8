package ledger

import (
	"cmp"
	"errors"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
)

// Delayed readings that were shed are logged as lots, in a second that stays open for a while. Its frame counts them against
// their own seconds, unless a further entry forgives them.

// A Lot is some shed delayed readings. They belong to the second that is Age seconds older than the second whose log has the lot.
type Lot struct {
	_        struct{} `cbor:",toarray"`
	Age      uint16
	Shed     packed.ShedLot
	forgiven bool
}

// A shedChange is the body of an entry.
type shedChange struct {
	_        struct{} `cbor:",toarray"`
	Added    []Lot
	Forgiven []uint32 // by their numbers in the second
}

// AddLots logs lots, and reports false if the log has no room.
func (s *Second) AddLots(lots []Lot, log Log) bool { return s.logShed(shedChange{Added: lots}, log) }

// Forgive logs that some lots are not to count, and reports false if the log has no room.
func (s *Second) Forgive(numbers []uint32, log Log) bool {
	return s.logShed(shedChange{Forgiven: numbers}, log)
}

// LotCount returns the number that the next lot will have.
func (s *Second) LotCount() int { return len(s.lots) }

// Lots yields the lots that count, with their numbers.
func (s *Second) Lots(yield func(uint32, *Lot) bool) {
	for i := range s.lots {
		if !s.lots[i].forgiven && !yield(uint32(i), &s.lots[i]) {
			return
		}
	}
}

func (s *Second) logShed(change shedChange, log Log) bool {
	body, _ := cbor.Marshal(change) // It is only numbers.
	return s.log(log, append([]byte{shedEntry}, body...)) && s.replayShed(body) == nil
}

// shedDecoding allows a lot with a row for each cell and class.
var shedDecoding, _ = cbor.DecOptions{MaxArrayElements: 1<<31 - 1}.DecMode()

func (s *Second) replayShed(body []byte) error {
	var change shedChange
	if err := shedDecoding.Unmarshal(body, &change); err != nil {
		return err
	}
	s.lots, s.frame = append(s.lots, change.Added...), nil
	if slices.ContainsFunc(change.Added, func(l Lot) bool { return l.Age == 0 || reading.Second(l.Age) > schedule.MaxDelay }) {
		return errors.New("it has shed readings of an age out of range")
	}
	for _, number := range change.Forgiven {
		if int(number) >= len(s.lots) {
			return errors.New("it forgives a lot that the second lacks")
		}
		s.lots[number].forgiven = true
	}
	return nil
}

// shedDelayed adds up the lots that count, by age.
func (s *Second) shedDelayed() (shed []frame.AgedShare) {
	for _, lot := range s.Lots {
		at, found := slices.BinarySearchFunc(shed, lot.Age, func(a frame.AgedShare, age uint16) int { return cmp.Compare(a.Age, age) })
		if !found {
			shed = slices.Insert(shed, at, frame.AgedShare{Age: lot.Age})
		}
		if lot.Shed.Readings == 0 { // A lot without readings writes its second off: nothing of that second counts as observed.
			shed[at].Share = reading.Whole
		}
		shed[at].Refused = append(shed[at].Refused, lot.Shed.Cells...)
	}
	for i := range shed {
		shed[i].Refused = frame.AddUp(slices.DeleteFunc(shed[i].Refused, func(r frame.Refusal) bool {
			return !r.Valid() || int(r.Cell) >= s.group.city.Grid.Cells()
		}))
	}
	return shed
}
