package audit

import (
	"slices"

	"github.com/gridline/gridline/client"
)

// A bucketGrid divides a box into square buckets, row by row. It only saves work: a reading in any bucket that an edge comes near is
// tested exactly.
type bucketGrid struct {
	origin        point
	shift         uint // a bucket's side is 1<<shift
	columns, rows int64
}

func newBucketGrid(low, high point, mostBuckets int) bucketGrid {
	for l := (bucketGrid{origin: low, shift: 4}); ; l.shift++ {
		l.columns, l.rows = l.column(high.x)+1, l.row(high.y)+1
		if l.columns*l.rows <= int64(mostBuckets) {
			return l
		}
	}
}

func (l *bucketGrid) column(x int64) int64 { return (x - l.origin.x) >> l.shift }
func (l *bucketGrid) row(y int64) int64    { return (y - l.origin.y) >> l.shift }

// An index is some readings in order of bucket.
type index struct {
	*bucketGrid
	starts     []uint32 // by bucket, and one more
	positions  []client.Position
	speeds     []client.Speed
	attributes []Stated
	classes    []uint32 // readings of one class count from the same cut-off
	fastest    client.Speed
	low, high  point // round the readings
}

func (x *index) bucket(p client.Position) int64 {
	return x.row(int64(p.Y))*x.columns + x.column(int64(p.X))
}

// fill replaces the index's readings by some that are in the lattice's box.
func (x *index) fill(readings []client.Reading, classes []uint32) {
	buckets := int(x.columns * x.rows)
	x.starts = slices.Grow(x.starts[:0], buckets+2)[:buckets+2]
	x.positions = slices.Grow(x.positions[:0], len(readings))[:len(readings)]
	x.speeds = slices.Grow(x.speeds[:0], len(readings))[:len(readings)]
	x.attributes = slices.Grow(x.attributes[:0], len(readings))[:len(readings)]
	x.classes = slices.Grow(x.classes[:0], len(readings))[:len(readings)]
	clear(x.starts)
	x.fastest = 0
	x.low = point{1 << 32, 1 << 32}
	x.high = point{-1 << 32, -1 << 32}
	for i := range readings {
		r := &readings[i]
		p := pointOf(readings[i].Position)
		x.starts[x.bucket(r.Position)+2]++
		x.fastest = max(x.fastest, r.Speed)
		x.low, x.high = point{min(x.low.x, p.x), min(x.low.y, p.y)}, point{max(x.high.x, p.x), max(x.high.y, p.y)}
	}
	for b := 1; b < len(x.starts); b++ {
		x.starts[b] += x.starts[b-1]
	}
	for i := range readings {
		next := &x.starts[x.bucket(readings[i].Position)+1]
		x.positions[*next] = readings[i].Position
		x.speeds[*next] = readings[i].Speed
		x.attributes[*next] = StatedBy(readings[i])
		x.classes[*next] = classes[i]
		*next++
	}
}

// mayHold reports whether any of the readings can be in an area.
func (x *index) mayHold(a *Area) bool {
	return a.min.x <= x.high.x && x.low.x <= a.max.x && a.min.y <= x.high.y && x.low.y <= a.max.y
}

// count adds the readings in a footprint to counts, by speed from their class's offset on, if they pass the filter or that is nil.
func (x *index) count(f footprint, filter func(client.Position, Stated) bool, offsets []int, counts []uint32) {
	for _, r := range f {
		from, to := x.starts[r.first], x.starts[r.last+1]
		if r.edges == nil && filter == nil {
			for i, class := range x.classes[from:to] {
				counts[offsets[class]+int(x.speeds[int(from)+i])]++
			}
			continue
		}
		for i := from; i < to; i++ {
			if (r.edges == nil || encloses(r.edges, pointOf(x.positions[i]))) && (filter == nil || filter(x.positions[i], x.attributes[i])) {
				counts[offsets[x.classes[i]]+int(x.speeds[i])]++
			}
		}
	}
}

// A footprint is the buckets in which an area has any points.
type footprint []run

// A run is neighbouring buckets of one row.
type run struct {
	first, last int64
	edges       []edge // all that reach the row; nil if the whole run is in the area
}

func (l *bucketGrid) footprint(a *Area) footprint {
	var f footprint
	bottom := max(0, l.row(a.min.y))
	top := min(l.rows-1, l.row(a.max.y))
	if bottom > top {
		return nil
	}
	bands := make([][]edge, top-bottom+1)
	for _, e := range a.edges {
		for row := max(bottom, l.row(e.low.y)); row <= min(top, l.row(e.high.y)); row++ {
			bands[row-bottom] = append(bands[row-bottom], e)
		}
	}
	crossed := make([]bool, l.columns)
	for i, edges := range bands {
		f = l.appendRuns(f, bottom+int64(i), edges, crossed)
	}
	return f
}

// appendRuns adds the runs of one row. No edge comes between neighbouring buckets
// that none crosses, so one corner says whether all of them are in the area.
func (l *bucketGrid) appendRuns(f footprint, row int64, edges []edge, crossed []bool) footprint {
	south := l.origin.y + row<<l.shift
	clear(crossed)
	for _, e := range edges {
		west, east := e.span(south, south+1<<l.shift)
		for column := max(0, l.column(west)); column <= min(l.columns-1, l.column(east)); column++ {
			crossed[column] = true
		}
	}
	for first, end := int64(0), int64(0); first < l.columns; first = end {
		for end < l.columns && crossed[end] == crossed[first] {
			end++
		}
		r := run{first: row*l.columns + first, last: row*l.columns + end - 1}
		if crossed[first] {
			r.edges = edges
		} else if !encloses(edges, point{l.origin.x + first<<l.shift, south}) {
			continue
		}
		f = append(f, r)
	}
	return f
}

// span is wide enough to hold the part of the edge that lies between two latitudes.
func (e *edge) span(south, north int64) (west, east int64) {
	a, b := e.low.x, e.high.x
	if rise := e.high.y - e.low.y; rise > 0 {
		a = e.low.x + (e.high.x-e.low.x)*(max(south, e.low.y)-e.low.y)/rise
		b = e.low.x + (e.high.x-e.low.x)*(min(north, e.high.y)-e.low.y)/rise
	}
	return min(a, b) - 1, max(a, b) + 1
}
