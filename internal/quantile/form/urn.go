package form

import "math/bits"

// An urn models drawing without replacement. It counts each face's readings that are still to be coded, which gives the range coder
// the exact probability that the next reading is of that face.
type urn struct {
	counts []uint32
	sums   []uint32 // a Fenwick tree of the counts, from index 1
	total  uint32
}

func newUrn(faces []face) urn {
	both := make([]uint32, 2*len(faces)+1)
	u := urn{counts: both[:len(faces)], sums: both[len(faces):]}
	for label := range faces {
		count := faces[label].count
		u.counts[label] = count
		u.total += count
		i := label + 1
		u.sums[i] += count
		if parent := i + i&-i; parent < len(u.sums) {
			u.sums[parent] += u.sums[i]
		}
	}
	return u
}

// before is the sum of the counts of all earlier faces.
func (u *urn) before(label uint32) (sum uint32) {
	for i := label; i > 0; i &= i - 1 {
		sum += u.sums[i]
	}
	return sum
}

// find returns the face of the reading with a rank, and the sum before that face.
func (u *urn) find(rank uint32) (label, before uint32) {
	for step := uint32(1) << (bits.Len(uint(len(u.counts))) - 1); step > 0; step /= 2 {
		if next := label + step; int(next) < len(u.sums) && before+u.sums[next] <= rank {
			before += u.sums[next]
			label = next
		}
	}
	return label, before
}

func (u *urn) remove(label uint32) {
	u.counts[label]--
	u.total--
	for i := int(label) + 1; i < len(u.sums); i += i & -i {
		u.sums[i]--
	}
}
