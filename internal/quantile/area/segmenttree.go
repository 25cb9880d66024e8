package area

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/gridline/gridline/internal/model/grid"
)

// A segmentTree tests a point against up to 64 parts of a clip, with a few binary searches.
//
// The ends of the edges cut the cell into horizontal slabs, which are the leaves. Each edge is listed at the few nodes
// whose slabs together make up its height. A node's edges all run from its bottom to its top, so they can be sorted from
// west to east, and a search finds those that are west of a point. Edges that cross go in different lists.
type segmentTree struct {
	edges   []edge
	bottoms []int64    // the first latitude of each slab, and then the one after the cell
	parity  []partSet  // by slab, before any edge is counted
	nodes   [][][]step // node n has the children 2n and 2n+1, and the second half are the leaves
	level   []levelRun // in order, and disjoint
}

// A partSet has a bit for each part whose parity is odd.
type partSet uint64

// A step is an edge in a sorted list, with the parities that it and the edges before it flip.
type step struct {
	edge  uint32
	flips partSet
}

// A levelRun is points of one latitude that are on an edge: a horizontal edge, or the northern end of any other edge.
// The tree's lists do not find such points, because an edge's northern end is not counted as a crossing.
type levelRun struct{ y, west, east int32 }

// An edgeRange flips some parts for the points east of an edge, from one latitude up to, but not including, another.
type edgeRange struct {
	step
	from, to int64
}

// newSegmentTree returns the tree of the first 64 parts of a clip's terms, and the terms that remain.
func newSegmentTree(terms []term, edges []edge, corner grid.Point) (t segmentTree, rest []term) {
	t.edges = edges
	bottom := int64(corner.Y)
	top := bottom + math.MaxUint16 + 1
	var ranges []edgeRange
	add := func(edge uint32, part partSet, from, to int64) {
		if from < to {
			ranges = append(ranges, edgeRange{step{edge, part}, from, to})
		}
	}
	for part := partSet(1); part != 0 && len(terms) > 0; terms = terms[1:] {
		term := terms[0]
		from, to := bottom+int64(term.bottom), bottom+int64(term.top)+1
		if term.edge == noEdge {
			add(noEdge, part, from, to)
		} else {
			// Where a term runs on past an end of its edge, the line is west of the cell.
			e := edges[term.edge]
			add(noEdge, part, from, min(to, int64(e.low.Y)))
			add(term.edge, part, max(from, int64(e.low.Y)), min(to, int64(e.high.Y)))
			add(noEdge, part, max(from, int64(e.high.Y)), to)
			t.level = append(t.level, e.northernRun())
		}
		if term.closing == endOfInvertedPart {
			add(noEdge, part, bottom, top)
		}
		if term.closing != 0 {
			part <<= 1
		}
	}
	t.joinLevelRuns()
	t.insert(ranges, bottom, top)
	return t, terms
}

func (e edge) northernRun() levelRun {
	if e.low.Y == e.high.Y {
		return levelRun{e.high.Y, min(e.low.X, e.high.X), max(e.low.X, e.high.X)}
	}
	return levelRun{e.high.Y, e.high.X, e.high.X}
}

func (t *segmentTree) joinLevelRuns() {
	slices.SortFunc(t.level, func(a, b levelRun) int { return cmp.Or(cmp.Compare(a.y, b.y), cmp.Compare(a.west, b.west)) })
	joined := t.level[:0]
	for _, r := range t.level {
		if n := len(joined); n > 0 && joined[n-1].y == r.y && r.west <= joined[n-1].east {
			joined[n-1].east = max(joined[n-1].east, r.east)
		} else {
			joined = append(joined, r)
		}
	}
	t.level = joined
}

func (t *segmentTree) insert(ranges []edgeRange, bottom, top int64) {
	t.bottoms = []int64{bottom, top}
	for _, c := range ranges {
		t.bottoms = append(t.bottoms, c.from, c.to)
	}
	slices.Sort(t.bottoms)
	t.bottoms = slices.Clone(slices.Compact(t.bottoms))
	t.parity = make([]partSet, len(t.bottoms))
	leaves := 1 << bits.Len(uint(len(t.bottoms)-2))
	listed := make([][]step, 2*leaves)
	for _, c := range ranges {
		first, end := t.slabOf(c.from), t.slabOf(c.to)
		if c.edge == noEdge {
			t.parity[first] ^= c.flips
			t.parity[end] ^= c.flips
			continue
		}
		for a, b := leaves+first, leaves+end; a < b; a, b = (a+1)/2, b/2 {
			if a%2 == 1 {
				listed[a] = append(listed[a], c.step)
			}
			if b%2 == 1 {
				listed[b-1] = append(listed[b-1], c.step)
			}
		}
	}
	for i := 1; i < len(t.parity); i++ {
		t.parity[i] ^= t.parity[i-1]
	}
	t.nodes = make([][][]step, len(listed))
	for n, steps := range listed {
		if len(steps) > 0 {
			height := bits.Len(uint(leaves)) - bits.Len(uint(n))
			t.nodes[n] = t.sortedLists(steps, t.bottoms[n<<height-leaves], t.bottoms[(n+1)<<height-leaves]-1)
		}
	}
}

func (t *segmentTree) size() int {
	size := sizeOf(t.bottoms) + sizeOf(t.parity) + sizeOf(t.nodes) + sizeOf(t.level)
	for _, lists := range t.nodes {
		size += sizeOf(lists)
		for _, list := range lists {
			size += sizeOf(list)
		}
	}
	return size
}

func (t *segmentTree) slabOf(y int64) int {
	i, found := slices.BinarySearch(t.bottoms, y)
	if !found {
		i--
	}
	return i
}

// sortedLists divides edges into lists that are in order from west to east at every latitude from bottom to top.
func (t *segmentTree) sortedLists(steps []step, bottom, top int64) (lists [][]step) {
	const listsTried = 16 // for each edge, which bounds the time when all edges cross
	type placed struct {
		step
		bottom, top longitude
	}
	sorted := make([]placed, len(steps))
	for i, s := range steps {
		sorted[i] = placed{s, t.edges[s.edge].at(bottom), t.edges[s.edge].at(top)}
	}
	slices.SortFunc(sorted, func(a, b placed) int { return cmp.Or(a.bottom.compare(b.bottom), a.top.compare(b.top)) })
	var tops []longitude // of each list's last edge
	for _, p := range sorted {
		i := max(0, len(lists)-listsTried)
		for i < len(lists) && tops[i].compare(p.top) > 0 {
			i++
		}
		if i == len(lists) {
			lists = append(lists, []step{p.step})
			tops = append(tops, p.top)
			continue
		}
		lists[i] = append(lists[i], step{p.edge, p.flips ^ lists[i][len(lists[i])-1].flips})
		tops[i] = p.top
	}
	return lists
}

// A longitude is exactly whole + remainder/divisor.
type longitude struct{ whole, remainder, divisor int64 }

// at returns where an edge that is not horizontal passes a latitude between its ends.
func (e edge) at(y int64) longitude {
	dy := int64(e.high.Y) - int64(e.low.Y)
	scaled := (int64(e.high.X) - int64(e.low.X)) * (y - int64(e.low.Y))
	whole := floorDiv(scaled, dy)
	return longitude{int64(e.low.X) + whole, scaled - whole*dy, dy}
}

func (a longitude) compare(b longitude) int {
	return cmp.Or(cmp.Compare(a.whole, b.whole), cmp.Compare(a.remainder*b.divisor, b.remainder*a.divisor))
}

// contains reports whether a point of the cell is in one of the tree's parts.
func (t *segmentTree) contains(p grid.Point) bool {
	slab := t.slabOf(int64(p.Y))
	if slab < 0 || slab >= len(t.nodes)/2 {
		return false
	}
	odd := t.parity[slab]
	for n := len(t.nodes)/2 + slab; n > 0; n /= 2 {
		for _, list := range t.nodes[n] {
			west, end := 0, len(list)
			for west < end {
				middle := (west + end) / 2
				e := &t.edges[list[middle].edge]
				switch orientation(e.low, e.high, p) {
				case 0:
					return true
				case 1:
					end = middle
				default:
					west = middle + 1
				}
			}
			if west > 0 {
				odd ^= list[west-1].flips
			}
		}
	}
	return odd != 0 || t.onLevelRun(p)
}

func (t *segmentTree) onLevelRun(p grid.Point) bool {
	i := sort.Search(len(t.level), func(i int) bool { r := t.level[i]; return r.y > p.Y || r.y == p.Y && r.east >= p.X })
	return i < len(t.level) && t.level[i].y == p.Y && t.level[i].west <= p.X
}
