package sketch

import (
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

// A table is weights by speed, as far as the fastest speed seen. Before them it has the sum of each block of speeds,
// to find a rank quickly.
type table[T counter] []T

const blockSize = 64

func (t table[T]) split() (sums, weights []T) {
	blocks := len(t) / (blockSize + 1)
	return t[:blocks], t[blocks:]
}

// grow makes room for a speed, and a little more.
func (t *table[T]) grow(speed uint64) {
	blocks := int(speed/blockSize) + 1
	if blocks*(blockSize+1) <= len(*t) {
		return
	}
	sums, weights := t.split()
	*t = make(table[T], min(blocks+blocks/8, speeds/blockSize)*(blockSize+1))
	newSums, newWeights := t.split()
	copy(newSums, sums)
	copy(newWeights, weights)
}

func widened[To, From counter](t table[From]) table[To] {
	wide := make(table[To], len(t))
	for i, weight := range t {
		wide[i] = To(weight)
	}
	return wide
}

// apply adds the contents times sign, which is 1 or, modulo 2^64, -1.
func (t *table[T]) apply(c *contents, sign uint64) {
	t.grow(c.greatest)
	sums, weights := t.split()
	for _, e := range c.huge {
		weight := T(sign * e.weight())
		weights[e.speed()] += weight
		sums[e.speed()/blockSize] += weight
	}
	for _, e := range c.heavy {
		weight := T(sign * e.weight())
		weights[e.speed()] += weight
		sums[e.speed()/blockSize] += weight
	}
	unit := T(sign * c.unit)
	for _, e := range c.light {
		weight := unit * T(e.units())
		weights[e.speed()] += weight
		sums[e.speed()/blockSize] += weight
	}
	for i := range c.packedBlocks() {
		sums[int(c.firstBlock())+i] += addBlock(c, i, weights, unit)
	}
}

// applyListed is apply for a listing.
func (t *table[T]) applyListed(l *listing, sign uint64) {
	t.grow(0)
	sums, weights := t.split()
	weights[0] += T(sign * l.stoppedWeight())
	sums[0] += T(sign * l.stoppedWeight())
	each, perSpeed := T(sign), T(0)
	if l.byDistance {
		each, perSpeed = 0, each
	}
	for _, speed := range l.moving {
		if int(speed) >= len(weights) {
			t.grow(uint64(slices.Max(l.moving)))
			sums, weights = t.split()
		}
		weight := each + perSpeed*T(speed)
		weights[speed] += weight
		sums[speed/blockSize] += weight
	}
}

// fullest returns the greatest sum of a block.
func (t table[T]) fullest() (most uint64) {
	sums, _ := t.split()
	for _, sum := range sums {
		most = max(most, uint64(sum))
	}
	return most
}

// list returns the moving readings of a table that has had only listings like the given one.
func (t table[T]) list(like listing) (l list) {
	_, weights := t.split()
	for i := 1; i < len(weights); i++ {
		for weight := uint64(weights[i]); weight > 0; weight -= like.weight(reading.Speed(i)) {
			l = append(l, reading.Speed(i))
		}
	}
	return l
}

func (t *table[T]) addEntries(ascending []int32, weights []int64) {
	t.grow(uint64(ascending[len(ascending)-1]))
	sums, all := t.split()
	for i, speed := range ascending {
		all[speed] += T(weights[i])
		sums[uint32(speed)/blockSize] += T(weights[i])
	}
}

// at returns the speed with a rank from 1 to the total weight.
func (t table[T]) at(rank uint64) reading.Speed {
	sums, weights := t.split()
	block, rank := find(sums, rank)
	within, _ := find(weights[block*blockSize:], rank)
	return reading.Speed(block*blockSize + within)
}

// upTo returns the weight at or below a speed.
func (t table[T]) upTo(speed reading.Speed) (total uint64) {
	sums, weights := t.split()
	end := min(int(speed)+1, len(weights))
	for _, part := range [][]T{sums[:end/blockSize], weights[end/blockSize*blockSize : end]} {
		for _, weight := range part {
			total += uint64(weight)
		}
	}
	return total
}

// find returns the index of the weight that holds a rank, and the rank within that weight.
func find[T counter](weights []T, rank uint64) (int, uint64) {
	i := 0
	for ; i+4 <= len(weights); i += 4 {
		four := weights[i : i+4 : i+4]
		sum := uint64(four[0]) + uint64(four[1]) + uint64(four[2]) + uint64(four[3])
		if rank <= sum {
			break
		}
		rank -= sum
	}
	for ; rank > uint64(weights[i]); i++ {
		rank -= uint64(weights[i])
	}
	return i, rank
}
