// Package reading defines a reading as it is saved, and the statuses that its sender can be told.
package reading

import (
	"math"
	"math/bits"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/model/grid"
)

// A Reading is one vehicle's report. Two readings with the same Vehicle, Time and
// Position are the same reading; the other fields of the first to be saved are the ones that count.
type Reading struct {
	Vehicle    uint64
	Time       int64 // Unix milliseconds, by the vehicle's clock
	Position   grid.Point
	Speed      Speed
	Attributes Attributes
	Tag        Tag
}

// Second returns the second that the reading belongs to.
func (r Reading) Second() Second { return SecondOf(r.Time) }

// VehicleID takes a decimal 64-bit number as it is, and hashes any other name.
func VehicleID(name string) uint64 {
	if id, err := strconv.ParseUint(name, 10, 64); err == nil {
		return id
	}
	return xxhash.Sum64String(name)
}

// A Speed is in units of 0.01 m/s.
type Speed uint16

// MaxSpeed is 163.80 m/s. The codes above it mean "unavailable" in vehicles' messages.
const MaxSpeed Speed = 16380

// SpeedOf rounds metres a second to the nearest Speed. It reports false out of range and for NaN.
func SpeedOf(mps float64) (Speed, bool) {
	rounded := math.Round(mps * 100)
	if !(mps >= 0 && rounded <= float64(MaxSpeed)) {
		return 0, false
	}
	return Speed(rounded), true
}

// MPS returns the speed in metres a second.
func (s Speed) MPS() float64 { return float64(s) / 100 }

// A Second is the Unix second [s, s+1). As a window's end it is the instant s.
type Second int64

// SecondOf returns the second that holds a time in Unix milliseconds.
func SecondOf(ms int64) Second {
	if ms < 0 {
		return Second((ms+1)/1000 - 1)
	}
	return Second(ms / 1000)
}

// Millis returns the start of the second in Unix milliseconds.
func (s Second) Millis() int64 { return int64(s) * 1000 }

// Slots is a set of the 64 slots into which a cell's readings are hashed by vehicle.
type Slots uint64

// AllSlots is a whole cell.
const AllSlots = ^Slots(0)

// SlotOf returns the set that holds only this vehicle's slot.
func SlotOf(vehicle uint64) Slots {
	const golden = 0x9e3779b97f4a7c15
	return 1 << ((vehicle ^ vehicle>>32) * golden >> 58)
}

// Fraction is the part of a cell that the slots make up.
func (s Slots) Fraction() float64 { return float64(bits.OnesCount64(uint64(s))) / 64 }

// A Status is what happened to a reading, as acknowledged to its sender.
type Status uint16

const (
	Saved   Status = iota // on disk at two or more stations, and counted exactly once
	Late                  // its second was sealed without it
	Early                 // stamped too far ahead
	Invalid               // a field is out of range, or it is outside the city
	Unknown               // no outcome yet: send it again, to any station
	Expired               // older than the resend horizon
	Shed                  // there was no room for it, and nothing was done with it
)

// A status above savedAfter means that the reading was delayed, and holds its age.
const savedAfter Status = 256

// SavedAfter is the status of a reading that was saved, given its age: its second of arrival less its own second.
// For a repeat that is the age of the first copy. A punctual reading has the age 0, and so the status Saved.
func SavedAfter(age Second) Status {
	if age <= 0 {
		return Saved
	}
	return savedAfter + Status(age)
}

// Age returns the argument of SavedAfter, or 0 for any other status.
func (s Status) Age() Second { return Second(max(s, savedAfter) - savedAfter) }

// LaterGrace reports whether a reading was delayed. The index is always 0, for the city's single later_graces_ms, which bounds the reading's age.
func (s Status) LaterGrace() (index int, delayed bool) { return 0, s > savedAfter }

// Plain returns Saved for a reading that was saved at any age, and otherwise the status itself.
func (s Status) Plain() Status {
	if s > savedAfter {
		return Saved
	}
	return s
}

var statusNames = [...]string{"saved", "late", "early", "invalid", "unknown", "expired", "shed"}

func (s Status) String() string {
	s = s.Plain()
	if int(s) < len(statusNames) {
		return statusNames[s]
	}
	return "status " + strconv.Itoa(int(s))
}
