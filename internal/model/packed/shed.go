package packed

import (
	"slices"

	"github.com/gridline/gridline/internal/model/frame"
)

// Witnesses is how many of its readings a ShedLot names.
const Witnesses = 4

// A ShedLot counts readings of one second that were shed after its first grace, and names a few of them.
//
// Shedding is also how a backlog is slowed down, and its sender then offers the same readings again, at any station.
// To name them all would cost nearly as much as to save them. So a lot is taken as saved once those that it names are.
type ShedLot struct {
	_        struct{} `cbor:",toarray"`
	Readings uint32
	Cells    []frame.Refusal   // where they lay, in order
	Least    [Witnesses]uint32 // of their fingerprints, in order, so that neither the order nor the sender chooses them
}

// Fingerprint is the same for all records that are the Same, at every station.
func (r Record) Fingerprint() uint32 {
	const odd = 0x9e3779b97f4a7c15
	hash := r.Vehicle * odd
	hash = (hash ^ hash>>32 ^ r.Fields>>SpeedBits) * odd
	return uint32((hash ^ hash>>29) * odd >> 32)
}

// Named returns the fingerprints of the readings that the lot names.
func (l *ShedLot) Named() []uint32 { return l.Least[:min(l.Readings, Witnesses)] }

// Add counts one more reading.
func (l *ShedLot) Add(r Record) {
	fingerprint := r.Fingerprint()
	if i, _ := slices.BinarySearch(l.Named(), fingerprint); i < Witnesses {
		copy(l.Least[i+1:], l.Least[i:])
		l.Least[i] = fingerprint
	}
	l.Readings++
}
