package pane

import (
	"crypto/sha256"
	"slices"
	"sort"
	"strconv"
	"unsafe"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/area"
	"github.com/gridline/gridline/internal/quantile/sketch"
	"github.com/gridline/gridline/internal/quantile/timebox"
)

// A Query is a view.Query compiled for a grid. It is immutable, and safe for concurrent use.
type Query struct {
	Key     uint64
	Epsilon float64
	Filter  reading.Filter
	Cover   *area.Cover // of the whole area, whatever the territory

	course *area.Course // nil unless the direction follows a line that bends

	needs omissions // what a reading must state for it to be judged

	place     uint64
	extent    tile         // the cells of the area's bounding box, with the tile number of its middle cell
	tiles     []uint32     // that are wholly in the area
	border    []borderCell // and with a course, which no tile can follow, the inner cells too
	tileCells int          // in all the tiles

	areaSum [sha256.Size]byte // of the area and the course
}

type borderCell struct {
	tile uint32
	clip int32 // its index in the cover or, if the query has a course, among its bends
}

// Compile prepares a query for shares of a territory's cells only; nil means the whole city.
// It is safe to compile many queries at once.
func Compile(g *grid.Grid, q *view.Query, t *Territory) *Query {
	c := &Query{Key: q.Key, Epsilon: q.Epsilon, Filter: q.Filter, Cover: area.NewCover(g, q.Area), areaSum: area.Sum(q.Area)}
	root := wholeGrid(g)
	c.extent = rectangleOf(g, c.Cover.Bounds())
	c.extent.number = root.leaf(c.extent.col+c.extent.cols/2, c.extent.row+c.extent.rows/2)
	cells := c.Cover.Border()
	c.course = area.NewCourse(c.Cover, q.Course, q.Against)
	if c.course == nil {
		c.addTiles(g, root, t)
	} else {
		cells = nil
		for _, b := range c.course.Bends() {
			cells = append(cells, b.Cell)
		}
		lines := area.Sum(area.Area{q.Course})
		c.areaSum = sha256.Sum256(strconv.AppendBool(append(c.areaSum[:], lines[:]...), q.Against))
	}
	for i, cell := range cells {
		if col, row := g.ColRow(cell); t.intersects(tile{col: col, row: row, cols: 1, rows: 1}) {
			c.border = append(c.border, borderCell{root.leaf(col, row), int32(i)})
		}
	}
	c.place, c.needs = placeOf(c), neededBy(&c.Filter, c.course)
	c.tiles = slices.Clone(c.tiles)
	c.border = slices.Clone(c.border)
	return c
}

// clipOf returns a border cell's clip, its bend if the query has a course, and the headings that may count in it.
func (q *Query) clipOf(b borderCell) (area.Clip, *area.Bend, reading.Headings) {
	if q.course == nil {
		return q.Cover.Clip(int(b.clip)), nil, q.Filter.Headings
	}
	bend := &q.course.Bends()[b.clip]
	return q.course.Clip(bend), bend, bend.Maybe
}

// readsSectors reports whether the query asks for a direction, and has no use for the order of a share's speeds or for its tags.
func (q *Query) readsSectors() bool {
	return (q.course != nil || q.Filter.Headings.First != reading.NoHeading) && q.Filter.MinSpeed == 0 && !q.Filter.NeedsTag()
}

// A Subject is an area and a filter. Queries with the same subject count the same readings each second.
type Subject struct {
	area   [sha256.Size]byte
	filter reading.Filter
}

// Subject returns the query's subject.
func (q *Query) Subject() Subject { return Subject{q.areaSum, q.Filter} }

// Size is about the memory that the compiled query takes, without its cover's indexes.
func (q *Query) Size() int {
	return int(unsafe.Sizeof(*q)) + q.Cover.Size() + q.course.Size() + 4*len(q.tiles) + 8*len(q.border)
}

// addTiles adds the largest tiles within t that are made of inner cells.
func (q *Query) addTiles(g *grid.Grid, t tile, territory *Territory) {
	if !t.overlaps(q.extent) || !territory.intersects(t) {
		return
	}
	switch some, all := innerCells(g, q.Cover.Inner(), t); {
	case all && t.cells() <= maxTileCells:
		q.tiles = append(q.tiles, t.number)
		q.tileCells += t.cells()
	case some:
		first, second := t.halves()
		q.addTiles(g, first, territory)
		q.addTiles(g, second, territory)
	}
}

// innerCells reports whether some, and whether all, of a tile's cells are in the spans.
func innerCells(g *grid.Grid, spans []grid.CellRange, t tile) (some, all bool) {
	corner := g.At(t.col, t.row)
	spans = spans[sort.Search(len(spans), func(i int) bool { return spans[i].Last >= corner }):]
	all = true
	for row := t.row; row < t.row+t.rows && (all || !some); row++ {
		first, last := g.At(t.col, row), g.At(t.col+t.cols-1, row)
		for len(spans) > 0 && spans[0].Last < first {
			spans = spans[1:]
		}
		touched := len(spans) > 0 && spans[0].First <= last
		some = some || touched
		all = all && touched && spans[0].First <= first && last <= spans[0].Last
	}
	return some, all
}

// paneOfCells is Pane for shares that are in order of cell. It looks only at the shares within spans, the cells of the query's cover.
func (q *Query) paneOfCells(spans []grid.CellRange, shares []frame.Share, seconds int) sketch.Pane {
	g := GetCollector()
	defer g.Release()
	for _, span := range spans {
		for i := sort.Search(len(shares), func(i int) bool { return shares[i].Cell >= span.First }); i < len(shares) && shares[i].Cell <= span.Last; i++ {
			g.AddCovered(&shares[i], shares[i].Cell, q.Cover, q.course, q.Filter)
		}
	}
	return g.Pane(q.Epsilon, q.Filter.Weight, seconds)
}

// Pane returns this query's pane of some lists of shares, such as those of several frames, in any order.
// Its cost grows with the shares given, so leave out frames that the query does not touch.
// The box, which may be nil, limits its time. The pane is useless if the box has expired.
func (q *Query) Pane(box *timebox.Box, shares ...[]frame.Share) sketch.Pane {
	g := GetCollector()
	defer g.Release()
	g.Within(box)
	for _, list := range shares {
		for i := range list {
			g.AddCovered(&list[i], list[i].Cell, q.Cover, q.course, q.Filter)
		}
	}
	return g.finishAdded(g.quickPane(q.Epsilon, q.Filter.Weight), len(shares)) // No list has more than one second.
}
