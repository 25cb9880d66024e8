package ledger

import (
	"cmp"
	"errors"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
)

// NoteShed logs what delayed readings that were shed add to the shed fractions of their own seconds. It reports false if the log has no room.
func (s *Second) NoteShed(shares []frame.AgedShare, log Log) bool {
	body, _ := cbor.Marshal(shares) // They are only numbers.
	return s.log(log, append([]byte{shedEntry}, body...)) && s.replayShed(body) == nil
}

func (s *Second) replayShed(body []byte) error {
	var shares []frame.AgedShare
	if err := cbor.Unmarshal(body, &shares); err != nil {
		return err
	}
	for _, share := range shares {
		if share.Age == 0 || reading.Second(share.Age) > schedule.MaxDelay {
			return errors.New("it has shed readings of an age out of range")
		}
		share.Refused = slices.DeleteFunc(share.Refused, func(r frame.Refusal) bool { return !r.Valid() })
		at, found := slices.BinarySearchFunc(s.shed, share.Age, func(a frame.AgedShare, age uint16) int { return cmp.Compare(a.Age, age) })
		if found {
			s.shed[at].Share += min(share.Share, reading.Whole-s.shed[at].Share)
			s.shed[at].Refused = frame.AddUp(append(s.shed[at].Refused, share.Refused...))
		} else {
			s.shed = slices.Insert(s.shed, at, share)
		}
	}
	s.frame = nil
	return nil
}
