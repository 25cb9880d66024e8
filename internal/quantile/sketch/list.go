package sketch

import (
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

// A list is speeds in ascending order, each as often as its weight.
type list []reading.Speed

// maxList is the most weight that a window keeps in a list. Adding to a longer one would take longer than adding to a table.
const maxList = 256

// listOf appends to an empty buffer the list of a decoded pane, whichever of its three encodings holds each speed (see contents).
func listOf(c *contents, buffer list) list {
	repeat := func(speed uint, weight uint64) {
		for range weight {
			buffer = append(buffer, reading.Speed(speed))
		}
	}
	for _, e := range c.heavy {
		repeat(e.speed(), e.weight())
	}
	for _, e := range c.light {
		repeat(e.speed(), e.units()*c.unit)
	}
	for speed, units := range c.packedCounts() {
		repeat(speed, units*c.unit)
	}
	slices.Sort(buffer)
	return buffer
}

func (l *list) add(c *contents) {
	var buffer [maxList]reading.Speed
	more := listOf(c, buffer[:0])
	i, j := len(*l), len(more)
	all := append(*l, more...)
	for j > 0 {
		if i > 0 && all[i-1] > more[j-1] {
			all[i+j-1] = all[i-1]
			i--
		} else {
			all[i+j-1] = more[j-1]
			j--
		}
	}
	*l = all
}

func (l *list) subtract(c *contents) {
	var buffer [maxList]reading.Speed
	gone := listOf(c, buffer[:0])
	kept := (*l)[:0]
	for _, speed := range *l {
		if len(gone) > 0 && gone[0] == speed {
			gone = gone[1:]
		} else {
			kept = append(kept, speed)
		}
	}
	*l = kept
}

func (l list) table() table[uint16] {
	t := table[uint16]{}
	if len(l) > 0 {
		t.grow(uint64(l[len(l)-1]))
	}
	sums, weights := t.split()
	for _, speed := range l {
		weights[speed]++
		sums[speed/blockSize]++
	}
	return t
}
