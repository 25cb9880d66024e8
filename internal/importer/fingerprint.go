package importer

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/model/reading"
)

// A fingerprint identifies an imported reading within its bin, so that a later import can recognise the same reading.
// From the top, its bits are the reading's second in the bin, a hash of its vehicle and time, a hash of its position,
// and the low bits of its speed. Fingerprints are stored, so their form must not change.
type fingerprint uint64

// A likeness is how many low bits two fingerprints may differ in.
type likeness uint

const (
	identical    likeness = 0
	samePosition likeness = 12 // the same vehicle, time and position, perhaps with another speed
	sameReport   likeness = 22 // the same vehicle and time
	sameSecond   likeness = 54
)

func fingerprintOf(r *reading.Reading, binStartMS int64) fingerprint {
	var b [24]byte
	binary.LittleEndian.PutUint64(b[:], r.Vehicle)
	binary.LittleEndian.PutUint64(b[8:], uint64(r.Time))
	binary.LittleEndian.PutUint32(b[16:], uint32(r.Position.X))
	binary.LittleEndian.PutUint32(b[20:], uint32(r.Position.Y))
	field := func(value uint64, from, to likeness) fingerprint {
		return fingerprint(value % (1 << (to - from)) << from)
	}
	return field(uint64(r.Time-binStartMS)/1000, sameSecond, 64) | field(xxhash.Sum64(b[:16]), sameReport, sameSecond) |
		field(xxhash.Sum64(b[:]), samePosition, sameReport) | field(uint64(r.Speed), identical, samePosition)
}

func (f fingerprint) second(binStartMS int64) reading.Second {
	return reading.SecondOf(binStartMS) + reading.Second(f>>sameSecond)
}

// reportHash is a hash of the reading's vehicle and time. Two sets of rows with equal sums of these hashes are taken to be the same reports.
func (f fingerprint) reportHash() uint64 {
	return xxhash.Sum64(binary.LittleEndian.AppendUint64(nil, uint64(f>>sameReport)))
}

// fingerprints is a list in ascending order.
type fingerprints []fingerprint

// without returns the list minus others. Each of others removes at most one fingerprint that matches it at the given likeness.
func (list fingerprints) without(others fingerprints, like likeness) (left fingerprints) {
	for _, f := range list {
		for len(others) > 0 && others[0]>>like < f>>like {
			others = others[1:]
		}
		if len(others) > 0 && others[0]>>like == f>>like {
			others = others[1:]
		} else {
			left = append(left, f)
		}
	}
	return left
}

const fingerprintBytes = 8

func (list fingerprints) bytes() []byte {
	b := make([]byte, 0, fingerprintBytes*len(list))
	for _, f := range list {
		b = binary.LittleEndian.AppendUint64(b, uint64(f))
	}
	return b
}

func fingerprintsIn(b []byte) fingerprints {
	list := make(fingerprints, 0, len(b)/fingerprintBytes)
	for ; len(b) >= fingerprintBytes; b = b[fingerprintBytes:] {
		list = append(list, fingerprint(binary.LittleEndian.Uint64(b)))
	}
	return list
}

// A reading's traits are what its fingerprint leaves out: a byte that is a hash of its class and tag, and one that is a hash of its heading,
// or 0 if it states none. They are stored too. The first hash includes the fingerprint, or else one tag in 256 would pass for another in every row.
const traitBytes = 2

// appendTraits leaves the heading out unless it is as the file states it, since one that is filled in depends on the file's other rows.
func appendTraits(traits []byte, r *reading.Reading, f fingerprint, headingIsStated bool) []byte {
	class, heading := r.Attributes.Class(), byte(0)
	if class == unknownClass {
		class = reading.Other
	}
	if headingIsStated && r.Attributes.Heading() != reading.NoHeading {
		heading = byte(1 + r.Attributes.Heading()%255)
	}
	var hashed [17]byte
	binary.LittleEndian.PutUint64(hashed[:], uint64(f))
	binary.LittleEndian.PutUint64(hashed[8:], uint64(r.Tag))
	hashed[16] = byte(class)
	return append(traits, byte(xxhash.Sum64(hashed[:])), heading)
}

// withOtherTraits returns how many fingerprints both lists have, but with traits that differ. It is 0 if the old ones' are not known.
func withOtherTraits(old fingerprints, oldTraits []byte, b *bin) (n int) {
	for i := 0; i < len(old) && len(oldTraits) == traitBytes*len(old); i++ {
		first, found := slices.BinarySearch(b.fingerprints, old[i])
		differs := found
		for j := first; j < len(b.fingerprints) && b.fingerprints[j] == old[i]; j++ { // Two readings may have one fingerprint.
			was, is := oldTraits[traitBytes*i:], b.traits[traitBytes*j:]
			differs = differs && (was[0] != is[0] || was[1] != is[1] && was[1] != 0 && is[1] != 0)
		}
		if differs {
			n++
		}
	}
	return n
}
