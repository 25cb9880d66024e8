package roads

import (
	"cmp"
	"fmt"
	"maps"
	"math/bits"
	"slices"

	"github.com/gridline/gridline/internal/model/grid"
)

// This file is the spatial index that spares matching from scoring every piece: a sparse uniform grid, whose lists lie one after another in
// a single slice. A list may have pieces that prove to be out of reach, but must never lack one that is within reach, or matches would
// depend on the index and not on the rule alone.

const (
	squareBits = 13 // a square is 91 m high
	tileBits   = 3  // a tile is 8 by 8 squares, so that a cell of a city's grid lies in at most 2 by 2 tiles
	tileSide   = 1 << tileBits
	perTile    = tileSide * tileSide

	// lanes is how many pieces the assembly reads at a time.
	lanes = 8
)

// An index lists, for each square of the globe, the pieces that may be within reach of some point of it.
// Only the tiles that have such squares take memory.
type index struct {
	columnBits uint8              // a square's width. It grows with latitude, so that squares stay 45 to 91 m wide.
	tiles      map[tileKey]uint32 // where each tile's squares begin in starts. At 0 is an empty tile, for all the others.
	starts     []uint32           // where each square's list begins in near, which is where the one before ends
	near       []uint32           // indexes of pieces, and padding for the assembly
}

// A tileKey sorts row by row from the south-west, as a frame's cells do, so that matching a frame sweeps through memory.
type tileKey int64

func keyOf(tileColumn, tileRow int32) tileKey { return tileKey(tileRow)<<32 + tileKey(tileColumn) }

// columnBitsFor returns the base-2 logarithm of a square's width in units of longitude. scale is the greatest lonScale on the map.
func columnBitsFor(scale int64) uint8 { return squareBits + uint8(bits.Len64(uint64(one/scale))-1) }

func (x *index) squareOf(p grid.Point) (column, row int32) {
	return p.X >> (x.columnBits & 31), p.Y >> squareBits
}

func (x *index) tileKeyOf(p grid.Point) tileKey {
	column, row := x.squareOf(p)
	return keyOf(column>>tileBits, row>>tileBits)
}

// inTile returns the number of a square among the squares of its tile.
func inTile(column, row int32) uint32 {
	return uint32(row&(tileSide-1)<<tileBits | column&(tileSide-1))
}

// A block is the squares in some columns and rows, with both ends included.
type block struct{ west, south, east, north int32 }

func (b block) squares() int { return int(b.east-b.west+1) * int(b.north-b.south+1) }

// around returns the squares that hold every point within a radius of a piece.
func (x *index) around(from, to grid.Point, radius int64) (b block) {
	dx, dy := int32(radius*one/lonScale(int64(from.Y))), int32(radius)
	b.west, b.south = x.squareOf(grid.Point{X: min(from.X, to.X) - dx, Y: min(from.Y, to.Y) - dy})
	b.east, b.north = x.squareOf(grid.Point{X: max(from.X, to.X) + dx, Y: max(from.Y, to.Y) + dy})
	return b
}

// addTiles makes room for the squares of the blocks.
func (x *index) addTiles(meter Meter, blocks []block) error {
	const tileBytes = 4*perTile + 96 // its starts, its entry in a map that grows, and its key while the keys are sorted
	x.tiles = map[tileKey]uint32{}
	for _, b := range blocks {
		before := len(x.tiles)
		for row := b.south >> tileBits; row <= b.north>>tileBits; row++ {
			for column := b.west >> tileBits; column <= b.east>>tileBits; column++ {
				x.tiles[keyOf(column, row)] = 0
			}
		}
		if len(x.tiles) > maxTiles {
			return fmt.Errorf("the streets are scattered over more than %d squares of about 700 m; divide the map", maxTiles)
		}
		if len(x.tiles) == before {
			continue
		}
		if err := meter.Take(tileBytes * (len(x.tiles) - before)); err != nil {
			return err
		}
	}
	for i, key := range slices.Sorted(maps.Keys(x.tiles)) {
		x.tiles[key] = uint32(i+1) * perTile
	}
	x.starts = make([]uint32, (len(x.tiles)+1)*perTile+1)
	return nil
}

// fill builds the lists, by a counting sort: it lists each piece in those squares of its block that it can reach. blocks[i] is the block
// around pieces[i].
func (x *index) fill(meter Meter, pieces []piece, blocks []block, r *rule) error {
	if err := x.addTiles(meter, blocks); err != nil {
		return err
	}
	// Each start first counts its square's pieces, is then moved to the list's end, and comes back as the list is filled.
	for i := range pieces {
		var crowded error
		x.eachSquare(&pieces[i], blocks[i], r, func(square uint32, corner grid.Point) {
			x.starts[square]++
			if x.starts[square] > maxNear {
				lon, lat := corner.Degrees()
				crowded = fmt.Errorf("more than %d pieces of street are near longitude %.3f, latitude %.3f; remove repeated streets there, or simplify their lines", maxNear, lon, lat)
			}
		})
		if err := cmp.Or(crowded, meter.poll(i)); err != nil {
			return err
		}
	}
	for i := 1; i < len(x.starts); i++ {
		x.starts[i] += x.starts[i-1]
	}
	if err := meter.Take(4 * int(x.starts[len(x.starts)-1])); err != nil {
		return err
	}
	x.near = make([]uint32, x.starts[len(x.starts)-1]+2*lanes)
	for i := len(pieces) - 1; i >= 0; i-- {
		x.eachSquare(&pieces[i], blocks[i], r, func(square uint32, _ grid.Point) {
			x.starts[square]--
			x.near[x.starts[square]] = uint32(i)
		})
		if err := meter.poll(i); err != nil {
			return err
		}
	}
	return nil
}

// eachSquare visits the squares of a block in which a reading may be within reach of a piece.
// It bounds the rule's own terms over each square, so rounding cannot make it miss one.
func (x *index) eachSquare(p *piece, b block, r *rule, visit func(square uint32, corner grid.Point)) {
	halfWidth, halfHeight := int32(1)<<(x.columnBits-1), int32(1)<<(squareBits-1)
	leeway := func(g *gauge) int32 { return abs(int32(g.per.x))*halfWidth + abs(int32(g.per.y))*halfHeight }
	const mostDot = one + 2
	freeAside, freeAlong := leeway(&p.right), leeway(&p.along)+p.halfLength+4*r.spread*mostDot
	var key tileKey
	var tile uint32
	for row := b.south; row <= b.north; row++ {
		for column := b.west; column <= b.east; column++ {
			corner := grid.Point{X: column << x.columnBits, Y: row << squareBits}
			aside := max(abs(p.right.at(corner.X+halfWidth, corner.Y+halfHeight))-freeAside, 0) >> stepBits
			beyond := max(abs(p.along.at(corner.X+halfWidth, corner.Y+halfHeight))-freeAlong, 0) >> stepBits
			if aside*aside+2*beyond*beyond > r.reachSquared {
				continue
			}
			if here := keyOf(column>>tileBits, row>>tileBits); tile == 0 || here != key {
				key, tile = here, x.tiles[here]
			}
			visit(tile+inTile(column, row), corner)
		}
	}
}
