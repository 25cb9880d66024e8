package ledger

import (
	"math"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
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

// Expected says how many readings a second would have had, if a station that takes them had not been held up.
// What waits in a paused station's sockets comes after the seal, so nobody can count it in time.
type Expected struct {
	_        struct{} `cbor:",toarray"`
	Second   reading.Second
	Readings uint32
	Margin   uint32 // how many it may lack by chance
}

func (e Expected) exceeds(readings int) bool { return readings < int(e.Readings)-int(e.Margin) }

// Entry returns the entry by which the readings that the second lacks count as shed.
func (e Expected) Entry() []byte { return encode(kindExpected, e) }

func (l *Ledger) expect(e Expected, _ Observer) { l.expected = append(l.expected, e) }

// Feeders are the stations that have had readings for the group, each once. They change no frame.
type Feeders []city.StationID

// Entry returns the entry that replaces the list.
func (f Feeders) Entry() []byte { return encode(kindFeeders, f) }

func (l *Ledger) setFeeders(f Feeders, _ Observer) { l.feeders = f }

// Feeders returns the last list that was logged.
func (l *Ledger) Feeders() Feeders { return l.feeders }

// Traffic is how many readings a second had.
type Traffic struct {
	Second    reading.Second
	Saved     uint32
	Counted   uint32 // those that were saved or shed
	Estimated uint32 // with those that are thought to have been held up
}

func saturated(readings int) uint32 { return uint32(min(readings, math.MaxUint32)) }

// UsualSeconds is how many seconds' traffic a ledger remembers.
const UsualSeconds = 8

// Usual returns the traffic of the last sealed seconds in which the group was up, the newest first. Any that it does not know are zero.
func (l *Ledger) Usual() [UsualSeconds]Traffic { return l.usual }

// HasSavedAny reports whether this log has ever saved a reading.
func (l *Ledger) HasSavedAny() bool { return l.accepted >= l.Self.First }

// FallsShort reports whether a second has so far had fewer readings than expected.
func (l *Ledger) FallsShort(e Expected) bool {
	return e.exceeds(l.lost(e.Second, 0) + l.saved[e.Second].inMemory().Len())
}

// HasShed reports whether any of a second's readings were shed.
func (l *Ledger) HasShed(second reading.Second) bool { return l.shedIn(second) > 0 }

func (l *Ledger) shedIn(second reading.Second) int {
	if i := slices.IndexFunc(l.shed, func(s Shed) bool { return s.Second == second }); i >= 0 {
		return int(l.shed[i].Readings)
	}
	return 0
}

// lost returns how many of a second's readings were shed or held up, given how many were saved.
func (l *Ledger) lost(second reading.Second, saved int) int {
	readings := l.shedIn(second)
	for _, e := range l.expected {
		if e.Second == second && e.exceeds(saved+readings) {
			readings = int(e.Readings) - saved
		}
	}
	return readings
}

// forgetUnobserved drops the runs and counts whose frames have all been made.
func (l *Ledger) forgetUnobserved() {
	l.unobserved = slices.DeleteFunc(l.unobserved, func(u Unobserved) bool { return u.Through <= l.sealed })
	l.shed = slices.DeleteFunc(l.shed, func(s Shed) bool { return s.Second <= l.sealed })
	l.expected = slices.DeleteFunc(l.expected, func(e Expected) bool { return e.Second <= l.sealed })
}
