// Package tally counts readings by the segment that they match, and makes a table's rows from the counts.
//
// Its input is blocks of package past, wherever they come from. So live windows, remade bins, backfills and imports cannot disagree.
//
// A Region matches the readings of each block, and gives them to a Counter for each query. The counters yield Lots. A Window sums the lots
// of a span of time, and makes the table's rows from them.
//
// The package's own words:
//   - A lot is a query's readings that share a Key, and so may be summed together, with the facts of their time.
//   - A step is a span of seconds whose readings a query counts together.
//   - A reading is punctual if it arrived in time for the second in which it was taken (its age is 0), and otherwise delayed.
//   - A note is a block's statement of what its readings cannot show, such as that readings were refused or a station was silent.
//   - Facts are notes as they bear on one query, summed by cell. Conditions are all the facts of a window.
//   - A piece is table.PieceSegments consecutive segments. A table is made and sent piece by piece.
//   - A segment's reach is the cells in which a reading may match it.
//   - The rest is the one row that a piece stores for all of its segments that have no row of their own.
//   - An answer's flow (answer.Flow) is what alerts and rankings need besides its figures, such as when in the window it had readings.
//   - A stop (answer.Stop) is the readings that one vehicle's wait at a signal could explain. It is set aside before thin traffic is called
//     a jam.
package tally

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/table"
	"github.com/gridline/gridline/internal/roads"
)

// An Atlas is what counting needs of one version of a network, in one city. It is immutable.
type Atlas struct {
	Version  string
	Segments int

	city    *city.City
	matcher *roads.Network
	reach   *roads.Reach
	limits  map[reading.Classes][]reading.Speed // speed limits by segment. The key 0 has the general limits.
}

// NewAtlas indexes a map, which takes seconds for a large one. It keeps no part of the map.
func NewAtlas(m *roads.Map, c *city.City) (*Atlas, error) { return NewAtlasWithin(nil, m, c) }

// NewAtlasWithin is NewAtlas with a meter.
func NewAtlasWithin(meter roads.Meter, m *roads.Map, c *city.City) (*Atlas, error) {
	matcher, err := m.Matcher(meter)
	if err != nil {
		return nil, err
	}
	reach, err := m.Reach(meter, &c.Grid)
	if err != nil {
		return nil, err
	}
	a := &Atlas{Version: m.Version(), Segments: m.Segments(), city: c, matcher: matcher, reach: reach, limits: map[reading.Classes][]reading.Speed{}}
	for _, classes := range append(roads.ClassesWithLimits(), 0) {
		limits := make([]reading.Speed, a.Segments)
		for s := range limits {
			limits[s] = m.Limit(roads.Segment(s), classes)
		}
		a.limits[classes] = limits
	}
	return a, nil
}

// Bytes is about the memory that it takes.
func (a *Atlas) Bytes() int { return a.matcher.Bytes() + a.reach.Bytes() + 2*len(a.limits)*a.Segments }

// IsInCity reports whether any reading can match a segment.
func (a *Atlas) IsInCity(s roads.Segment) bool { return a.reach == nil || len(a.reach.Cells(s)) > 0 }

func (a *Atlas) limitsOf(classes reading.Classes) []reading.Speed {
	if limits, own := a.limits[classes]; own {
		return limits
	}
	return a.limits[0]
}

// A Region is the segments for which one territory answers. It is immutable.
//
// A segment belongs to the territory of the first cell within its reach. That territory reads all the cells within its reach, also other
// territories', so a border costs some frames twice and no exchange. Unmatched readings are counted by the territory of their own cell.
type Region struct {
	*Atlas
	Shards []city.ShardID // whose cells it needs, in order

	own    []city.ShardID // the territory's own shards, in order
	covers []table.Bitmap // by piece; nil if it has every segment
	needs  []bool         // by cell: whether it is within reach of one of the segments; nil if covers is
}

// Region returns the region of the territory with the given shards, which are in order. The first territory also gets the segments outside the city.
func (a *Atlas) Region(shards []city.ShardID, first bool) *Region {
	r := &Region{Atlas: a, Shards: shards, own: shards}
	if len(shards) < len(a.city.Stations) || !first {
		r.choose(func(_ roads.Segment, cells []grid.Cell) bool {
			return len(cells) == 0 && first || len(cells) > 0 && r.owns(a.city.Shard(cells[0]))
		})
	}
	return r
}

// Near returns the part of the region that is within reach of some shards' cells. It counts no unmatched readings.
func (r *Region) Near(shards []city.ShardID) *Region {
	near := &Region{Atlas: r.Atlas}
	near.choose(func(s roads.Segment, cells []grid.Cell) bool {
		return r.has(s) && slices.ContainsFunc(cells, func(cell grid.Cell) bool { return slices.Contains(shards, r.city.Shard(cell)) })
	})
	return near
}

// choose gives the region the segments that pass a test, and the shards that those segments need.
func (r *Region) choose(test func(s roads.Segment, cells []grid.Cell) bool) {
	r.covers, r.needs = make([]table.Bitmap, table.Pieces(r.Segments)), make([]bool, r.city.Grid.Cells())
	for piece := range r.covers {
		r.covers[piece] = table.NoSegments()
	}
	for s := range roads.Segment(r.Segments) {
		if cells := r.reach.Cells(s); test(s, cells) {
			r.covers[s/table.PieceSegments].Add(int(s % table.PieceSegments))
			for _, cell := range cells {
				r.needs[cell] = true
			}
		}
	}
	for cell, needed := range r.needs {
		if shard := r.city.Shard(grid.Cell(cell)); needed && !r.Reads(shard) {
			r.Shards = city.Union(r.Shards, []city.ShardID{shard})
		}
	}
}

// Everywhere returns the region that has every segment.
func (a *Atlas) Everywhere() *Region {
	shards := make([]city.ShardID, len(a.city.Stations))
	for i, s := range a.city.Stations {
		shards[i] = s.ID
	}
	slices.Sort(shards)
	return a.Region(shards, true)
}

// Unmapped returns a region with every segment of a version but without its map, for making rows of readings that were matched elsewhere,
// as an import's are. It knows no cells, so Count must not be called on it, and only Conditions.Everywhere applies to its segments.
func Unmapped(version string, segments int) *Region {
	return &Region{Atlas: &Atlas{Version: version, Segments: segments}}
}

// owns reports whether a shard is the territory's own, and not just read for a segment on the border.
func (r *Region) owns(shard city.ShardID) bool {
	_, found := slices.BinarySearch(r.own, shard)
	return found
}

// Reads reports whether a shard is among the Shards.
func (r *Region) Reads(shard city.ShardID) bool {
	_, found := slices.BinarySearch(r.Shards, shard)
	return found
}

// Covers returns the region's segments in a piece, or nil if the region has every segment.
func (r *Region) Covers(piece int) table.Bitmap {
	if r.covers == nil {
		return nil
	}
	return r.covers[piece]
}

func (r *Region) has(s roads.Segment) bool {
	return r.covers == nil || r.covers[s/table.PieceSegments].Has(int(s%table.PieceSegments))
}
