package frame

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
)

// Feeders are those, besides its own station, through which a group gets readings: other stations, and sources, whose ids are negative.
// Both lists are in order.
type Feeders struct {
	// Silent were out of touch. A later frame has the sources that were when its grace ended.
	Silent []city.StationID `cbor:"1,keyasint,omitempty"`
	// Watched is for the group's next writer. It is given only in some seconds.
	Watched []city.StationID `cbor:"2,keyasint,omitempty"`
}

// None reports whether both lists are empty.
func (f *Feeders) None() bool { return len(f.Silent)+len(f.Watched) == 0 }

// Add includes those of other lists.
func (f *Feeders) Add(other Feeders) {
	f.Silent, f.Watched = city.Union(f.Silent, other.Silent), city.Union(f.Watched, other.Watched)
}

// SilentOnes returns all that a frame calls silent, its own station included.
func (f *Frame) SilentOnes() []city.StationID {
	if f.HomeSilent {
		return city.Union(f.Feeders.Silent, []city.StationID{f.Group})
	}
	return f.Feeders.Silent
}

const feedersHeaderSize = 8

// append adds the encoding to b: the two lists' lengths, and their ids. Each takes four bytes.
func (f *Feeders) append(b []byte) []byte {
	b = le.AppendUint32(le.AppendUint32(b, uint32(len(f.Silent))), uint32(len(f.Watched)))
	for _, id := range slices.Concat(f.Silent, f.Watched) {
		b = le.AppendUint32(b, uint32(id))
	}
	return b
}

// feedersSize returns the length of the encoding at the start of b, which may be longer than b.
func feedersSize(b []byte) int {
	if len(b) < feedersHeaderSize {
		return feedersHeaderSize
	}
	return feedersHeaderSize + 4*(int(le.Uint32(b))+int(le.Uint32(b[4:])))
}

func readFeeders(b []byte) (f Feeders) {
	for id := range slices.Chunk(b[feedersHeaderSize:], 4) {
		if len(f.Silent) < int(le.Uint32(b)) {
			f.Silent = append(f.Silent, city.StationID(le.Uint32(id)))
		} else {
			f.Watched = append(f.Watched, city.StationID(le.Uint32(id)))
		}
	}
	return f
}
