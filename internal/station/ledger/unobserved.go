package ledger

import (
	"math"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

// Unobserved is a run of seconds in which a reading that came on time may not have been saved, because
// the group was down. Only a leader can tell, so it goes in the log, and every member
// marks the same frames. Seconds that are already sealed stay as they are.
type Unobserved struct {
	_             struct{} `cbor:",toarray"`
	From, Through reading.Second
}

// Has reports whether a second is in the run.
func (u Unobserved) Has(s reading.Second) bool { return u.From <= s && s <= u.Through }

// Entry returns the entry that marks the seconds.
func (u Unobserved) Entry() []byte { return encode(kindUnobserved, u) }

func (l *Ledger) markUnobserved(u Unobserved, _ Observer) { l.unobserved = append(l.unobserved, u) }

func (l *Ledger) isUnobserved(s reading.Second) bool {
	return slices.ContainsFunc(l.unobserved, func(u Unobserved) bool { return u.Has(s) })
}

// Shed says that so many more readings of a second were turned away for lack of room.
type Shed struct {
	_        struct{} `cbor:",toarray"`
	Second   reading.Second
	Readings uint32
}

// Entry returns the entry that counts them.
func (s Shed) Entry() []byte { return encode(kindShed, s) }

func (l *Ledger) countShed(more Shed, _ Observer) {
	if i := slices.IndexFunc(l.shed, func(s Shed) bool { return s.Second == more.Second }); i >= 0 {
		l.shed[i].Readings += min(more.Readings, math.MaxUint32-l.shed[i].Readings)
	} else {
		l.shed = append(l.shed, more)
	}
}

// shedShare returns the share of a second's readings that were shed, given how many were saved.
func (l *Ledger) shedShare(second reading.Second, saved int) reading.Share {
	if i := slices.IndexFunc(l.shed, func(s Shed) bool { return s.Second == second }); i >= 0 {
		return reading.ShareOf(int(l.shed[i].Readings), int(l.shed[i].Readings)+saved)
	}
	return 0
}

// forgetUnobserved drops the runs and counts whose frames have all been made.
func (l *Ledger) forgetUnobserved() {
	l.unobserved = slices.DeleteFunc(l.unobserved, func(u Unobserved) bool { return u.Through <= l.sealed })
	l.shed = slices.DeleteFunc(l.shed, func(s Shed) bool { return s.Second <= l.sealed })
}
