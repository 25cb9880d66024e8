package pane

import (
	"math/bits"
	"slices"
	"sort"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// A pyramid holds the readings of every tile for one call of Panes.
type pyramid struct {
	grid   *grid.Grid
	leaves []uint32     // by cell: its tile
	users  []int32      // by tile: the queries that use it whole
	tiles  []sketch.Run // those that have users
	held   []interval   // by tile of one cell: its shares

	// The shares that have readings, in order of tile. Those of any tile are then consecutive.
	keys   []uint64 // tile<<32 | index among those given
	shares []frame.Share
	starts []int // the room taken by the shares before each, and then the total

	// For each depth, room for all readings. A tile writes at its own depth, from its first share's start.
	room    []reading.Speed
	digests []reading.Speed // the same, scaled down
}

// contents are a tile's readings.
type contents struct {
	moving  []reading.Speed // ascending
	stopped int
}

// An interval excludes its last.
type interval struct{ first, last int32 }

func newPyramid(g *grid.Grid) *pyramid {
	tiles := 2*g.Cells() - 1
	p := &pyramid{grid: g, leaves: make([]uint32, g.Cells()), users: make([]int32, tiles), tiles: make([]sketch.Run, tiles), held: make([]interval, tiles)}
	p.numberLeaves(wholeGrid(g))
	return p
}

func (p *pyramid) numberLeaves(t tile) {
	if t.cells() == 1 {
		p.leaves[p.grid.At(t.col, t.row)] = t.number
		return
	}
	first, second := t.halves()
	p.numberLeaves(first)
	p.numberLeaves(second)
}

// A branch is a tile with its shares, last excluded.
type branch struct {
	tile
	first, last int
}

// load takes in the shares, and returns the branches that can be built apart from each other.
func (p *pyramid) load(shares []frame.Share) []branch {
	p.keys = p.keys[:0]
	for i := range shares {
		if s := &shares[i]; len(s.Speeds) > 0 && int(s.Cell) < len(p.leaves) {
			p.keys = append(p.keys, uint64(p.leaves[s.Cell])<<32|uint64(i))
		}
	}
	slices.Sort(p.keys)

	p.starts = append(p.starts[:0], 0)
	total, inCell, mostInCell := 0, 0, 0
	for i, key := range p.keys {
		s := shares[uint32(key)]
		if inCell++; i > 0 && p.shares[i-1].Cell != s.Cell {
			inCell = 1
		}
		total, mostInCell = total+roundUp(len(s.Speeds)), max(mostInCell, inCell)
		p.shares, p.starts = append(p.shares, s), append(p.starts, total)
	}
	p.makeRoom(total, mostInCell)
	return p.roots(nil, branch{wholeGrid(p.grid), 0, len(p.keys)})
}

func (p *pyramid) makeRoom(readings, sharesInCell int) {
	// Halving an odd side leaves a larger half, which can add a depth for each of the two sides.
	depths := bits.Len(maxTileCells) + 2 + bits.Len(uint(sharesInCell))
	if need := depths * readings; len(p.room) < need {
		p.room = make([]reading.Speed, need+need/4)
		p.digests = make([]reading.Speed, len(p.room)/sketch.DigestStep)
	}
}

// roundUp makes a share's room a whole number of a digest's steps, so that digests do not overlap.
func roundUp(n int) int { return (n + sketch.DigestStep - 1) / sketch.DigestStep * sketch.DigestStep }

func (p *pyramid) roots(list []branch, b branch) []branch {
	switch {
	case b.first == b.last:
		return list
	case b.cells() <= maxTileCells:
		return append(list, b)
	}
	first, second := p.split(b)
	return p.roots(p.roots(list, first), second)
}

func (p *pyramid) split(b branch) (branch, branch) {
	first, second := b.halves()
	keys := p.keys[b.first:b.last]
	middle := b.first + sort.Search(len(keys), func(i int) bool { return uint32(keys[i]>>32) >= second.number })
	return branch{first, b.first, middle}, branch{second, middle, b.last}
}

// build fills in the tiles of a branch. It merges speeds only where a query uses the tile, or one around it.
func (p *pyramid) build(b branch, depth int, used bool) contents {
	if b.first == b.last {
		return contents{}
	}
	used = used || p.users[b.number] > 0
	var c contents
	if b.cells() > 1 {
		first, second := p.split(b)
		one, other := p.build(first, depth+1, used), p.build(second, depth+1, used)
		if used {
			c = p.join(one, other, depth, b.first)
		}
	} else if p.held[b.number] = (interval{int32(b.first), int32(b.last)}); used {
		c = p.joinShares(b.first, b.last, depth)
	}
	if p.users[b.number] > 0 {
		p.tiles[b.number] = sketch.NewRun(c.stopped, c.moving, p.digests[p.placeOf(depth, b.first)/sketch.DigestStep:])
	}
	return c
}

func (p *pyramid) joinShares(first, last, depth int) contents {
	if last-first == 1 {
		speeds := p.shares[first].Speeds
		stopped := below(speeds, 1)
		return contents{moving: speeds[stopped:], stopped: stopped}
	}
	middle := (first + last) / 2
	return p.join(p.joinShares(first, middle, depth+1), p.joinShares(middle, last, depth+1), depth, first)
}

func (p *pyramid) join(a, b contents, depth, firstShare int) contents {
	c := contents{stopped: a.stopped + b.stopped}
	switch {
	case len(a.moving) == 0:
		c.moving = b.moving
	case len(b.moving) == 0:
		c.moving = a.moving
	default:
		c.moving = p.room[p.placeOf(depth, firstShare):][:len(a.moving)+len(b.moving)]
		merges[len(merges)-1](c.moving, a.moving, b.moving)
	}
	return c
}

func (p *pyramid) placeOf(depth, firstShare int) int {
	return depth*p.starts[len(p.shares)] + p.starts[firstShare]
}

// unload empties the tiles of the branches, and lets go of the shares.
func (p *pyramid) unload(roots []branch) {
	for _, b := range roots {
		clear(p.tiles[b.number:][:2*b.cells()-1])
		clear(p.held[b.number:][:2*b.cells()-1])
	}
	clear(p.shares)
	p.shares = p.shares[:0]
}

// mergePortable fills dst with two ascending lists, neither empty, in order.
func mergePortable(dst, a, b []reading.Speed) {
	i, j := 0, 0
	for i < len(a) && j < len(b) {
		x, y := a[i], b[j]
		dst[i+j] = min(x, y)
		second := int(uint32(int32(y)-int32(x)) >> 31)
		i, j = i+1-second, j+second
	}
	copy(dst[i+j:], a[i:])
	copy(dst[len(a)+j:], b[j:])
}
