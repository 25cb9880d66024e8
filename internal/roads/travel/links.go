package travel

import (
	"cmp"
	"slices"
	"sort"

	"github.com/gridline/gridline/internal/roads"
	"github.com/gridline/gridline/internal/streets"
)

// bearingM is the distance over which a bearing is taken.
const bearingM = 10

// A linker finds where slow segments lead. It goes through each junction once, however many of them lead there, since alerts wait for it.
type linker struct {
	Roads
	slow    []Slow
	exits   map[roads.Junction]exits
	onwards map[roads.Segment]onward
	looked  int // at so many exits, which is the measure of its work
}

// An exit is a way out of a junction.
type exit struct {
	bearing float64
	segment roads.Segment
	slow    int // its segment's place among the slow ones, or -1
}

// exits are those of one junction, in order of bearing.
type exits struct{ all, slow []exit }

// onward is the segment that goes straight on from the end of another, and the place of the slow segment that turns least from it.
// Either may be -1.
type onward struct {
	straight roads.Segment
	to       int
}

func newLinker(r Roads, slow []Slow) *linker {
	return &linker{Roads: r, slow: slow, exits: map[roads.Junction]exits{}, onwards: map[roads.Segment]onward{}}
}

// linkOf follows the road from a segment's end to the next slow one.
func (l *linker) linkOf(s roads.Segment) link {
	const mostInHole = 8 // segments, which may have no length
	for holeM, passed := 0.0, 0; holeM <= longestHoleM && passed <= mostInHole; passed++ {
		next := l.onwardFrom(s)
		if next.to >= 0 {
			return link{next.to, holeM}
		} else if next.straight < 0 {
			break
		}
		s, holeM = next.straight, holeM+l.LengthM(next.straight)
	}
	return link{to: -1}
}

func (l *linker) onwardFrom(s roads.Segment) onward {
	const straightTurn, slowTurn = 45, 135
	next, known := l.onwards[s]
	if !known {
		end := l.End(s)
		bearing, out := streets.Bearing(l.PointAt(roads.Position{Segment: s, Metres: l.LengthM(s) - bearingM}), l.PointOf(end)), l.exitsOf(end)
		next = onward{l.leastTurn(s, bearing, out.all, straightTurn).segment, l.leastTurn(s, bearing, out.slow, slowTurn).slow}
		l.onwards[s] = next
	}
	return next
}

func (l *linker) exitsOf(junction roads.Junction) exits {
	out, known := l.exits[junction]
	if known {
		return out
	}
	for p := range l.At(junction) {
		l.looked++
		if p.Metres >= l.LengthM(p.Segment) {
			continue
		}
		i, isSlow := slices.BinarySearchFunc(l.slow, p.Segment, func(a Slow, s roads.Segment) int { return cmp.Compare(a.Segment, s) })
		if !isSlow {
			i = -1
		}
		p.Metres += bearingM
		out.all = append(out.all, exit{streets.Bearing(l.PointOf(junction), l.PointAt(p)), p.Segment, i})
	}
	slices.SortFunc(out.all, func(a, b exit) int {
		return cmp.Or(cmp.Compare(a.bearing, b.bearing), cmp.Compare(a.segment, b.segment))
	})
	out.slow = slices.DeleteFunc(slices.Clone(out.all), func(e exit) bool { return e.slow < 0 })
	l.exits[junction] = out
	return out
}

// leastTurn returns the exit onto another street than that of s which turns least from a bearing, if it turns by less than some
// degrees. A tie goes to the lowest segment.
func (l *linker) leastTurn(s roads.Segment, bearing float64, out []exit, degrees float64) exit {
	firstFrom := func(bearing float64) int {
		return sort.Search(len(out), func(i int) bool { return out[i].bearing >= bearing })
	}
	// other goes round the compass from one exit until it comes to another street's.
	other := func(from, step int) (exit, bool) {
		for i := range out {
			l.looked++
			if e := out[(from+step*i+len(out))%len(out)]; !l.SameStreet(s, e.segment) {
				return e, true
			}
		}
		return exit{}, false
	}
	best := exit{segment: -1, slow: -1}
	right, found := other(firstFrom(bearing), 1)
	if !found {
		return best
	}
	left, _ := other(firstFrom(bearing)-1, -1)
	left, _ = other(firstFrom(left.bearing), 1)
	for _, e := range [...]exit{left, right} {
		if turn := streets.Turn(bearing, e.bearing); turn < degrees || turn == degrees && e.segment < best.segment {
			best, degrees = e, turn
		}
	}
	return best
}
