package reading

import (
	"encoding/binary"
	"math/bits"
)

// A Cohort is one of 15 random groups of vehicles, numbered from 1. It is all that a saved reading says of its vehicle.
//
// All of a vehicle's readings are in one cohort, however often and however late it reports. So a claim that holds without
// any one cohort rests on no single vehicle, and the differences between cohorts show the error of sampling. See journal/cohorts.md.
type Cohort uint8

const (
	// NoCohort is the cohort of a reading that was saved before there were cohorts, or imported without its vehicle.
	NoCohort Cohort = 0
	// NumCohorts is the number of cohorts besides NoCohort.
	NumCohorts = 15
)

// CohortOf goes by a hash of a vehicle's id, which has nothing to do with its slot or with whether it is shed. Cohorts are stored, so it never changes.
func CohortOf(vehicle uint64) Cohort {
	const odd = 0xbf58476d1ce4e5b9
	hash := (vehicle ^ vehicle>>31) * odd
	hash = (hash ^ hash>>29) * odd
	return Cohort(1 + hash>>32*NumCohorts>>32)
}

// Moments are exact sums over some readings.
type Moments struct {
	Count   uint64
	Sum     uint64 // of their speeds
	Squares uint64 // the sum of the speeds' squares
}

// Add counts other readings too.
func (m *Moments) Add(other Moments) {
	m.Count, m.Sum, m.Squares = m.Count+other.Count, m.Sum+other.Sum, m.Squares+other.Squares
}

// Subtract undoes Add.
func (m *Moments) Subtract(other Moments) {
	m.Count, m.Sum, m.Squares = m.Count-other.Count, m.Sum-other.Sum, m.Squares-other.Squares
}

// LeastSquares is at most the Squares of any readings with this count and sum, which must not be none.
func (m *Moments) LeastSquares() uint64 { return m.Sum / m.Count * m.Sum }

// Cohorts are the moments of each cohort's readings, at its number less 1. Readings without a cohort are in none.
type Cohorts [NumCohorts]Moments

// Note counts one reading.
func (c *Cohorts) Note(cohort Cohort, speed Speed) {
	if cohort != NoCohort {
		c[cohort-1].Add(Moments{1, uint64(speed), uint64(speed) * uint64(speed)})
	}
}

// Add counts other readings too.
func (c *Cohorts) Add(other *Cohorts) {
	for i := range c {
		c[i].Add(other[i])
	}
}

// Subtract undoes Add.
func (c *Cohorts) Subtract(other *Cohorts) {
	for i := range c {
		c[i].Subtract(other[i])
	}
}

// Total adds the cohorts up.
func (c *Cohorts) Total() (all Moments) {
	for _, m := range c {
		all.Add(m)
	}
	return all
}

// MaxCohortsSize is the most bytes that Append adds.
const MaxCohortsSize = 2 + 3*NumCohorts*binary.MaxVarintLen64

// Append encodes the cohorts, or adds nothing if there are no readings. It adds two bytes with a bit for each cohort that has readings, and for each
// such cohort three varints: the count, the sum, and the squares less sum/count*sum. Files hold these bytes, so the form never changes.
func (c *Cohorts) Append(b []byte) []byte {
	var occupied uint16
	for i := range c {
		if c[i].Count > 0 {
			occupied |= 1 << i
		}
	}
	if occupied == 0 {
		return b
	}
	for b = binary.LittleEndian.AppendUint16(b, occupied); occupied != 0; occupied &= occupied - 1 {
		m := &c[bits.TrailingZeros16(occupied)]
		b = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, m.Count), m.Sum), m.Squares-m.LeastSquares())
	}
	return b
}

// AddEncoded is Add for the whole of what Append has made. It reports false if that is malformed, and may then have added some.
func (c *Cohorts) AddEncoded(b []byte) bool { return c.applyEncoded(b, 1) }

// SubtractEncoded undoes AddEncoded.
func (c *Cohorts) SubtractEncoded(b []byte) { c.applyEncoded(b, 1<<64-1) }

// applyEncoded adds the moments times sign, which is 1 or, modulo 2^64, -1.
func (c *Cohorts) applyEncoded(b []byte, sign uint64) bool {
	if len(b) < 2 || b[1]>>(NumCohorts-8) != 0 {
		return len(b) == 0
	}
	occupied, rest := binary.LittleEndian.Uint16(b), b[2:]
	for ; occupied != 0; occupied &= occupied - 1 {
		var m Moments
		if len(rest) >= 4 && rest[0] == 1 && rest[1] >= 0x80 && rest[2] < 0x80 && rest[3] == 0 { // one moving reading, as in most panes of delayed ones
			speed := uint64(rest[1]&0x7f) | uint64(rest[2])<<7
			c[bits.TrailingZeros16(occupied)].Add(Moments{sign, sign * speed, sign * speed * speed})
			if speed > uint64(MaxSpeed) {
				return false
			}
			rest = rest[4:]
			continue
		}
		for _, field := range [...]*uint64{&m.Count, &m.Sum, &m.Squares} {
			v, size := binary.Uvarint(rest)
			if size <= 0 {
				return false
			}
			*field, rest = v, rest[size:]
		}
		if m.Count == 0 || m.Sum/m.Count > uint64(MaxSpeed) {
			return false
		}
		c[bits.TrailingZeros16(occupied)].Add(Moments{sign * m.Count, sign * m.Sum, sign * (m.Squares + m.LeastSquares())})
	}
	return len(rest) == 0
}
