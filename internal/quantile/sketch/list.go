package sketch

import (
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

// A list is the speeds of a window's moving readings, in ascending order.
type list []reading.Speed

const (
	// A list takes any listed pane while it is this short, and a table that holds half as many readings becomes a list again.
	shortList = 256
	// A list of up to longList speeds takes panes of up to fewListed, each of which moves half of the list. A table takes 7 to 66 kB.
	longList, fewListed = 3000, 16
)

// takes reports whether a list is still better than a table after the given number of further speeds.
func (l list) takes(more int) bool {
	return len(l)+more <= shortList || more <= fewListed && len(l)+more <= longList
}

// Below returns how many of some ascending speeds are less than limit. It has no branch to mispredict.
func Below(speeds []reading.Speed, limit reading.Speed) int {
	if len(speeds) == 0 {
		return 0
	}
	less := func(i int) int { return (int(speeds[i]) - int(limit)) >> 31 }
	first := 0
	for n := len(speeds); n > 1; n -= n / 2 {
		first += n / 2 & less(first+n/2)
	}
	return first - less(first)
}

func (l *list) add(speeds []reading.Speed) {
	all := *l
	if n := len(all) + len(speeds); n > cap(all) {
		all = append(slices.Grow(list(nil), n+n/4+8), all...)
	}
	for _, speed := range speeds {
		at := Below(all, speed)
		all = all[:len(all)+1]
		copy(all[at+1:], all[at:])
		all[at] = speed
	}
	*l = all
}

func (l *list) subtract(speeds []reading.Speed) {
	all := *l
	for _, speed := range speeds {
		at := Below(all, speed)
		copy(all[at:], all[at+1:])
		all = all[:len(all)-1]
	}
	*l = all
}

// atDistance is the lookup of a rank when readings weigh by distance: it returns the speed at which the running sum of the speeds
// reaches the rank.
func (l list) atDistance(rank uint64) reading.Speed {
	for _, block := range [...]int{128, 16, 1} {
		for ; len(l) > block; l = l[block:] {
			sum := SumOf(l[:block])
			if rank <= sum {
				break
			}
			rank -= sum
		}
	}
	return l[0]
}

// sorted returns a copy of speeds that are in any order. It is a radix sort, in two passes.
func (l list) sorted() list {
	const digit = speedBits / 2
	for shift := 0; shift < speedBits && len(l) > 0; shift += digit {
		var next [1 << digit]int32
		for _, speed := range l {
			next[speed>>shift%(1<<digit)]++
		}
		start := int32(0)
		for i, n := range next {
			next[i], start = start, start+n
		}
		to := make(list, len(l), len(l)+len(l)/8)
		for _, speed := range l {
			at := &next[speed>>shift%(1<<digit)]
			to[*at] = speed
			*at++
		}
		l = to
	}
	return l
}
