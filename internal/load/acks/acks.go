// Package acks tracks what stations have replied about a reading, and so whether it must be counted.
package acks

import (
	"fmt"
	"strings"

	"github.com/gridline/gridline/client"
)

// A Set holds the statuses that a reading got, over all its copies and resends.
// Their order does not matter. The zero Set is that of a reading that was never sent.
type Set uint8

const (
	saved     Set = 1 << client.Saved
	rejected  Set = 1<<client.Late | 1<<client.Invalid
	uncertain Set = 1<<client.Unknown | 1<<client.Expired

	// TwoAges is in the Set of a reading that was called saved at different ages.
	TwoAges Set = 1 << 7
)

// With adds a status. A request that gets no reply has the status Unknown.
func (s Set) With(status client.ReadingStatus) Set { return s | 1<<status.Plain() }

// Has reports whether the reading ever got that status.
func (s Set) Has(status client.ReadingStatus) bool { return s&(1<<status) != 0 }

// Saved reports whether the reading must be counted, once.
func (s Set) Saved() bool { return s&saved != 0 }

// Settled reports whether a station has given a final status: the reading counts, or it never will.
func (s Set) Settled() bool { return s&(saved|rejected) != 0 }

// Doubtful reports whether the reading may or may not have been counted.
func (s Set) Doubtful() bool { return !s.Settled() && s&uncertain != 0 }

// Contradictory reports whether the reading was called both saved and never counted, or saved at two ages.
func (s Set) Contradictory() bool { return s&saved != 0 && s&(rejected|TwoAges) != 0 }

func (s Set) String() string {
	var names []string
	for status := range client.Shed + 1 {
		if s.Has(status) {
			names = append(names, status.String())
		}
	}
	if s&TwoAges != 0 {
		names = append(names, "saved at another age")
	}
	return strings.Join(names, " and ")
}

// A Contradiction is a reading whose statuses are contradictory, which a correct cluster never causes.
type Contradiction struct {
	Reading  client.Reading
	Statuses Set
}

func (c Contradiction) Error() string {
	return fmt.Sprintf("the reading of vehicle %d at %d was called %v", c.Reading.Vehicle, c.Reading.Time, c.Statuses)
}
