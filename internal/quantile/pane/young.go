package pane

import (
	"maps"
	"slices"
	"unsafe"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// A Patch is the cells of 128 consecutive tile numbers, which are about 64 neighbours.
type Patch int32

const patchTiles = 128

// Patches returns how many the grid has.
func (t *Tiling) Patches() int { return len(t.ends)/patchTiles + 1 }

// PatchOf returns that of a cell.
func (t *Tiling) PatchOf(cell grid.Cell) Patch { return Patch(t.leaves[cell] / patchTiles) }

// An Outline is the patches of which a query can count readings.
type Outline struct {
	Patches []Patch // in order
	uses    []patchUse
}

// A patchUse says which cells of a patch a query counts whole, and of which it has to test each reading.
type patchUse struct {
	byTile   [patchTiles]uint8
	allInner bool
}

const innerCell, clippedCell = 1, 2

// OutlineOf returns that of a query.
func (t *Tiling) OutlineOf(q *Query) *Outline {
	uses, last := map[Patch]*patchUse{}, Patch(-1)
	var lastUse *patchUse
	use := func(tile uint32, how uint8) {
		if p := Patch(tile / patchTiles); p != last {
			if uses[p] == nil {
				uses[p] = new(patchUse)
			}
			last, lastUse = p, uses[p]
		}
		lastUse.byTile[tile%patchTiles] = how
	}
	inner := uint8(innerCell)
	if q.Filter.ReadsAttributes() {
		inner = clippedCell
	}
	for _, tile := range q.tiles {
		for within := tile; within < t.ends[tile]; within++ {
			use(within, inner)
		}
	}
	for _, cell := range q.border {
		use(cell.tile, clippedCell)
	}
	o := &Outline{Patches: slices.Sorted(maps.Keys(uses)), uses: make([]patchUse, len(uses))}
	for i, p := range o.Patches {
		o.uses[i] = *uses[p]
		o.uses[i].allInner = true
		for tile := uint32(p) * patchTiles; tile < min(uint32(p+1)*patchTiles, uint32(len(t.ends))); tile++ {
			o.uses[i].allInner = o.uses[i].allInner && (t.ends[tile] > tile+1 || uses[p].byTile[tile%patchTiles] == innerCell)
		}
	}
	return o
}

// Size is about the memory that the outline takes.
func (o *Outline) Size() int {
	return len(o.Patches) * int(unsafe.Sizeof(patchUse{})+unsafe.Sizeof(Patch(0)))
}

// Young is the young delayed readings that arrived in one patch in one second, in order of age. It is immutable.
type Young struct {
	readings []youngReading
	tiles    []uint8       // of each, within the patch
	tags     []reading.Tag // of each, unless none has one
	fastest  reading.Speed
	ends     [SettleAge + 1]uint32 // by age: how many are no older
}

type youngReading struct {
	speed      reading.Speed
	x, y       uint16
	attributes reading.Attributes
}

// SplitByAge returns the young readings of some delayed shares of one patch, or nil if there are none, and copies of the shares with the others.
func (t *Tiling) SplitByAge(shares []*frame.Share) (_ *Young, old []frame.Share) {
	var next [SettleAge + 2]uint32
	for _, s := range shares {
		for _, age := range s.Ages {
			next[min(reading.Second(age), SettleAge+1)]++
		}
	}
	y, total, older := new(Young), uint32(0), next[SettleAge+1]
	for age, n := range next[:SettleAge+1] {
		next[age], total = total, total+n
		y.ends[age] = total
	}
	y.readings, y.tiles = make([]youngReading, total), make([]uint8, total)
	rest := frame.Share{
		Speeds: make([]reading.Speed, 0, older), X: make([]uint16, 0, older), Y: make([]uint16, 0, older),
		Attributes: make([]reading.Attributes, 0, older), Ages: make([]uint16, 0, older),
	}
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
			share := rowsOf(&rest, start, end)
			share.Cell, share.Ages = s.Cell, rest.Ages[start:end]
			old = append(old, share)
		}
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
	return int(unsafe.Sizeof(*y)) + len(y.readings)*int(1+unsafe.Sizeof(youngReading{})) + len(y.tags)*int(unsafe.Sizeof(reading.NoTag))
}

// Ages returns those of the youngest and the oldest reading.
func (y *Young) Ages() (youngest, oldest reading.Second) {
	first, _ := slices.BinarySearch(y.ends[:], 1)
	last, _ := slices.BinarySearch(y.ends[:], y.ends[SettleAge])
	return reading.Second(first), reading.Second(last)
}

// A Slice is some of the readings of one Young.
type Slice struct {
	young      *Young
	first, end uint32
}

// AppendSlice appends the readings whose ages lie in a range, if there are any.
func (y *Young) AppendSlice(list []Slice, youngest, oldest reading.Second) []Slice {
	youngest, oldest = max(youngest, 1), min(oldest, SettleAge)
	if y == nil || youngest > oldest || y.ends[youngest-1] == y.ends[oldest] {
		return list
	}
	return append(list, Slice{y, y.ends[youngest-1], y.ends[oldest]})
}

// HasInner reports whether any of some slices of the ith patch lies in a cell that is counted whole.
func (o *Outline) HasInner(i int, list []Slice) bool {
	return slices.ContainsFunc(list, func(s Slice) bool {
		return slices.ContainsFunc(s.young.tiles[s.first:s.end], func(tile uint8) bool { return o.uses[i].byTile[tile%patchTiles] == innerCell })
	})
}
