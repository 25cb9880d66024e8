package pane

import (
	"maps"
	"slices"
	"unsafe"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// This file has the forms in which a merger keeps recent delayed readings, so that a busy area can count them exactly.
//
// Readings are kept by patch, a small block of neighbouring cells, and split by age. The young ones, which are nearly all, are sorted
// by age, so that the readings of any range of own seconds are a few slices. The old ones are only packed together. A query's Outline
// says which patches it needs, and a Counter counts their slices.

// A Patch is a block of about 64 neighbouring cells: those whose tile numbers are the same when divided by patchTiles.
type Patch int32

const patchTiles = 128

// Patches returns how many patches the grid has.
func (t *Tiling) Patches() int { return len(t.ends)/patchTiles + 1 }

// PatchOf returns the patch that contains a cell.
func (t *Tiling) PatchOf(cell grid.Cell) Patch { return Patch(t.leaves[cell] / patchTiles) }

// An Outline lists the patches that a query touches, and how it uses each cell of them.
type Outline struct {
	Patches []Patch // in order
	uses    []patchUse
}

// A patchUse says which cells of a patch a query counts whole, and in which cells it has to test each reading.
type patchUse struct {
	byTile   [patchTiles]uint8
	allInner bool
}

// The values of patchUse.byTile, where 0 is a cell that the query does not touch. Counter.sift computes with these numbers in place of
// a branch.
const innerCell, clippedCell = 1, 2

// clipped returns a copy in which every cell that the query touches is marked for testing, and none is counted whole.
func (u patchUse) clipped() *patchUse {
	for i, how := range u.byTile {
		u.byTile[i] = min(how, 1) * clippedCell
	}
	u.allInner = false
	return &u
}

// OutlineOf returns a query's outline.
func (t *Tiling) OutlineOf(q *Query) *Outline {
	uses, last := map[Patch]*patchUse{}, Patch(-1)
	var lastUse *patchUse
	use := func(first, end uint32, how uint8) {
		for first < end {
			p := Patch(first / patchTiles)
			if p != last {
				if uses[p] == nil {
					uses[p] = new(patchUse)
				}
				last, lastUse = p, uses[p]
			}
			for within := min(end, uint32(p+1)*patchTiles); first < within; first++ {
				lastUse.byTile[first%patchTiles] = how
			}
		}
	}
	inner := uint8(innerCell)
	if q.Filter.ReadsAttributes() {
		inner = clippedCell
	}
	for _, tile := range q.tiles {
		use(tile, t.ends[tile], inner)
	}
	for _, cell := range q.border {
		use(cell.tile, cell.tile+1, clippedCell)
	}
	o := &Outline{Patches: slices.Sorted(maps.Keys(uses)), uses: make([]patchUse, len(uses))}
	for i, p := range o.Patches {
		o.uses[i] = *uses[p]
		o.uses[i].allInner = t.isAllInner(p, &o.uses[i])
	}
	return o
}

func (t *Tiling) isAllInner(p Patch, u *patchUse) bool {
	for tile := uint32(p) * patchTiles; tile < min(uint32(p+1)*patchTiles, uint32(len(t.ends))); tile++ {
		if u.byTile[tile%patchTiles] != innerCell && t.ends[tile] == tile+1 {
			return false
		}
	}
	return true
}

// Size is about the memory that the outline takes.
func (o *Outline) Size() int {
	return len(o.Patches) * int(unsafe.Sizeof(patchUse{})+unsafe.Sizeof(Patch(0)))
}

// A Young holds the delayed readings of one patch that arrived at most SettleAge seconds late, in one second of arrival or in a few
// consecutive ones. It is immutable. The readings are in order of age, which counts from the last second of arrival, so those that
// were taken in one second lie together. Within an age they are in order of arrival.
type Young struct {
	readings []youngReading
	tiles    []uint8       // the tile number of each reading's cell, within the patch
	tags     []reading.Tag // of each reading; empty if no reading has a tag
	fastest  reading.Speed
	arrivals int      // how many seconds of arrival it covers
	ends     []uint32 // at age*arrivals + the index of a second of arrival: where those readings end
}

// A youngReading is a delayed reading without its age and cell, which its place in a Young gives.
type youngReading struct {
	speed      reading.Speed
	x, y       uint16
	attributes reading.Attributes
}

// An Old holds the delayed readings of one patch that arrived in one second, more than SettleAge seconds late. It is immutable. Most
// cells have only one or two, so the cells share one set of columns. As separate shares they would take ten times the memory, and most
// of the garbage collector's time.
type Old struct {
	columns frame.Share
	cells   []oldCell
}

type oldCell struct {
	cell grid.Cell
	end  uint32 // of its readings
}

// Shares returns a share for each cell.
func (o *Old) Shares() []frame.Share {
	shares, start := make([]frame.Share, 0, len(o.cells)), 0
	for _, c := range o.cells {
		share := rowsOf(&o.columns, start, int(c.end))
		share.Cell, share.Ages = c.cell, o.columns.Ages[start:c.end]
		shares, start = append(shares, share), int(c.end)
	}
	return shares
}

// Size is about the memory that the readings take.
func (o *Old) Size() int { return o.columns.Memory() + cap(o.cells)*int(unsafe.Sizeof(oldCell{})) }

// SplitByAge returns the young and the old readings of some delayed shares, which are of one patch and one second of arrival. Each
// result is nil if it would be empty. The young readings are ordered by a counting sort on age.
func (t *Tiling) SplitByAge(shares []*frame.Share) (_ *Young, old *Old) {
	var next [SettleAge + 2]uint32
	for _, s := range shares {
		for _, age := range s.Ages {
			next[min(reading.Second(age), SettleAge+1)]++
		}
	}
	y, total, older := &Young{arrivals: 1, ends: make([]uint32, SettleAge+1)}, uint32(0), next[SettleAge+1]
	for age, n := range next[:SettleAge+1] {
		next[age], total = total, total+n
		y.ends[age] = total
	}
	y.readings, y.tiles = make([]youngReading, total), make([]uint8, total)
	rest := frame.Share{
		Speeds: make([]reading.Speed, 0, older), X: make([]uint16, 0, older), Y: make([]uint16, 0, older),
		Attributes: make([]reading.Attributes, 0, older), Ages: make([]uint16, 0, older),
	}
	cells := make([]oldCell, 0, min(int(older), len(shares)))
	for _, s := range shares {
		tile, start := uint8(t.leaves[s.Cell]%patchTiles), len(rest.Speeds)
		y.fastest = max(y.fastest, s.Speeds[len(s.Speeds)-1])
		for i, age := range s.Ages {
			if reading.Second(age) > SettleAge {
				rest.Speeds, rest.X, rest.Y = append(rest.Speeds, s.Speeds[i]), append(rest.X, s.X[i]), append(rest.Y, s.Y[i])
				rest.Attributes, rest.Ages = append(rest.Attributes, s.AttributesAt(i)), append(rest.Ages, age)
				rest.Tags = withTag(rest.Tags, int(older), len(rest.Speeds)-1, s.TagAt(i))
				continue
			}
			at := next[age]
			y.readings[at], y.tiles[at], next[age] = youngReading{s.Speeds[i], s.X[i], s.Y[i], s.AttributesAt(i)}, tile, at+1
			y.tags = withTag(y.tags, int(total), int(at), s.TagAt(i))
		}
		if end := len(rest.Speeds); start < end {
			cells = append(cells, oldCell{s.Cell, uint32(end)})
		}
	}
	if older > 0 {
		old = &Old{rest, cells}
	}
	if total == 0 {
		return nil, old
	}
	return y, old
}

// Size is about the memory that the readings take.
func (y *Young) Size() int {
	if y == nil {
		return 0
	}
	return int(unsafe.Sizeof(*y)) + 4*len(y.ends) + len(y.readings)*int(1+unsafe.Sizeof(youngReading{})) + len(y.tags)*int(unsafe.Sizeof(reading.NoTag))
}

// Ages returns the ages of the youngest and the oldest reading. The Young must cover only one second of arrival.
func (y *Young) Ages() (youngest, oldest reading.Second) {
	first, _ := slices.BinarySearch(y.ends, 1)
	last, _ := slices.BinarySearch(y.ends, y.ends[SettleAge])
	return reading.Second(first), reading.Second(last)
}

// JoinYoung merges the Youngs of one patch for consecutive seconds of arrival, given each second's, or returns nil if there are none.
// In the result the readings that were taken in one second form a single slice. Apart, they are a short slice in each second of
// arrival, and each slice costs several cache misses.
func JoinYoung(seconds [][]*Young) *Young {
	all, total := slices.Concat(seconds...), 0
	if len(all) == 0 {
		return nil
	}
	n := len(seconds)
	y := &Young{arrivals: n, ends: make([]uint32, (int(SettleAge)+n)*n)}
	for _, part := range all {
		total, y.fastest = total+len(part.tiles), max(y.fastest, part.fastest)
	}
	if slices.ContainsFunc(all, func(part *Young) bool { return len(part.tags) > 0 }) {
		y.tags = make([]reading.Tag, total)
	}
	y.readings, y.tiles = make([]youngReading, 0, total), make([]uint8, 0, total)
	for i := range y.ends {
		arrival := i % n
		if age := i/n - (n - 1 - arrival); age >= 1 && age <= int(SettleAge) {
			for _, part := range seconds[arrival] {
				first, end := part.ends[age-1], part.ends[age]
				if len(part.tags) > 0 {
					copy(y.tags[len(y.tiles):], part.tags[first:end])
				}
				y.readings, y.tiles = append(y.readings, part.readings[first:end]...), append(y.tiles, part.tiles[first:end]...)
			}
		}
		y.ends[i] = uint32(len(y.tiles))
	}
	return y
}

// A Slice is some of the readings of one Young.
type Slice struct {
	young      *Young
	first, end uint32
}

// AppendSlices appends the slices with the readings whose ages are from youngest through oldest, and that arrived from the second
// first up to end. first and end count from the Young's first second of arrival, and ages from its last.
func (y *Young) AppendSlices(list []Slice, youngest, oldest reading.Second, first, end int) []Slice {
	if y == nil {
		return list
	}
	n := y.arrivals
	age, last := max(int(youngest), 1), min(int(oldest), int(SettleAge)+n-1)
	for ; age <= last; age++ {
		s := Slice{young: y, first: y.ends[age*n+first-1]}
		if end-first == n { // They lie together.
			age = last
		}
		s.end = y.ends[age*n+end-1]
		if s.first < s.end {
			list = append(list, s)
		}
	}
	return list
}

// HasInner reports whether some slices of the outline's ith patch have any reading in a cell that the query counts whole.
func (o *Outline) HasInner(i int, list []Slice) bool {
	return slices.ContainsFunc(list, func(s Slice) bool {
		return slices.ContainsFunc(s.young.tiles[s.first:s.end], func(tile uint8) bool { return o.uses[i].byTile[tile%patchTiles] == innerCell })
	})
}
