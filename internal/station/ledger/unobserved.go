package ledger

import (
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

// Unobserved is a run of seconds in which a reading that came on time may not have been saved, because
// the group was down or had no room. Only a leader can tell, so it goes in the log, and every member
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

// forgetUnobserved drops the runs whose frames have all been made.
func (l *Ledger) forgetUnobserved() {
	l.unobserved = slices.DeleteFunc(l.unobserved, func(u Unobserved) bool { return u.Through <= l.sealed })
}
