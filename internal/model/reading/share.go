package reading

// A Share is a fraction of all vehicles or readings, in 255ths. It has nothing to do with a frame's shares.
type Share uint8

// Whole is the share that includes every vehicle.
const Whole Share = 255

// ShareOf returns the share that part is of total. It is rounded up, so that only nothing is 0.
func ShareOf(part, total int) Share {
	return Share((part*int(Whole) + total - 1) / max(total, 1))
}

// Fraction returns the share as a number from 0 to 1.
func (s Share) Fraction() float64 { return float64(s) / float64(Whole) }

// Includes reports whether a vehicle is in the share. That goes by a hash of its id, which is the same everywhere and has nothing to do
// with its slot. So the vehicles that are left out are a fair sample of every cell, and a larger share includes all of a smaller one.
func (s Share) Includes(vehicle uint64) bool {
	const odd = 0xd6e8feb86659fd93
	hash := (vehicle ^ vehicle>>29) * odd
	hash = (hash ^ hash>>32) * odd
	return hash>>32*uint64(Whole)>>32 < uint64(s)
}
