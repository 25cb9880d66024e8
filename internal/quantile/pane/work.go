package pane

import (
	"time"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// Traffic is the number of readings in each cell in one second. It is immutable.
type Traffic struct{ before []int } // by cell: the readings of all earlier cells, and then the total

// NewTraffic returns the traffic of a grid with so many cells.
func NewTraffic(cells int, readings func(grid.Cell) int) Traffic {
	before := make([]int, cells+1)
	for cell := range cells {
		before[cell+1] = before[cell] + readings(grid.Cell(cell))
	}
	return Traffic{before}
}

// In returns the readings of the cells from first to last, inclusive.
func (t Traffic) In(first, last grid.Cell) int { return t.before[last+1] - t.before[first] }

// A Cost is what one second of some traffic costs a query. It is counted from the steps that making the pane and sliding
// the window take, not timed. So it is the same on every run, and is known before the work is done.
type Cost struct {
	Work      time.Duration // on one core; BenchmarkWork compares it with the real time
	PaneBytes int
}

// Cost counts the query's cost for a second of traffic.
func (q *Query) Cost(t Traffic) (c Cost) {
	const (
		perQuery   = 1500
		perRun     = 30 // a tile, or the readings of a border cell
		perSample  = 1
		perEntry   = 6 // of the pane: to round it, add it to the window, and later subtract it
		paneHeader = 32
	)
	readings := 0
	for _, span := range q.Cover.Spans() {
		readings += t.In(span.First, span.Last)
	}
	runs, onBorder := len(q.tiles), 0
	for i, cell := range q.Cover.Border() {
		if points := t.In(cell, cell); points > 0 {
			c.Work += q.Cover.Clip(i).Work(points)
			runs++
			onBorder += points
		}
	}
	// An exact query has a bound of 0, for which these quotients are infinite.
	samples := int(min(float64(readings), float64(runs+1)/q.Epsilon))
	if q.usesHistograms() {
		samples = min(samples, onBorder+len(q.tiles)*int(reading.MaxSpeed)/2)
	}
	entries := int(min(float64(min(readings, int(reading.MaxSpeed))), 1/q.Epsilon))
	c.Work += time.Duration(perQuery + runs*perRun + samples*perSample + entries*perEntry)
	c.PaneBytes = paneHeader + min(2*entries, int(reading.MaxSpeed)) // a dense pane is packed
	return c
}

// Size is about the memory that the compiled query takes.
func (q *Query) Size() int {
	return q.Cover.Size() + q.course.Size() + 4*len(q.tiles) + 8*len(q.border)
}
