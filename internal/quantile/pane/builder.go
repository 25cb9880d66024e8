package pane

import (
	"time"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// A Builder makes the panes of many queries from the same shares. It keeps only its buffers from one call to the next,
// and is not safe for concurrent use.
type Builder struct {
	Limits Limits
	// Share is the part of each query's bound that its pane may spend. It is 1 unless panes are to be merged and rounded again.
	Share float64
	// Untiled is for small areas, which gain less from tiles than the tiles cost.
	Untiled bool
	// Seconds is how many seconds the shares cover, if more than one.
	Seconds int

	workers  int
	pyramid  *pyramid
	subjects subjects
	sectored sectored
	leaves   []uint32
	chosen   []frame.Share
	batches  [2]batch
}

// A Task is one query in a call of Build, and what comes of it.
type Task struct {
	Pane    sketch.Pane
	Delayed sketch.Aged // from File
	Took    time.Duration
	GivenUp bool // it exceeded the builder's limits, and has no pane

	hasTiles bool
	needs    omissions
	sectored int32 // how many cells it would read by sector
	query    *Query
	place    uint64
	usual    time.Duration
}

// Assign says which query a task is for. usual is about the longest that it has recently taken, or 0 if it is new.
func (t *Task) Assign(q *Query, usual time.Duration) {
	t.query, t.place, t.hasTiles, t.usual = q, q.place, len(q.tiles) > 0, usual
	t.needs = q.needs
	if q.readsSectors() {
		t.sectored = int32(len(q.border))
	}
}

// NewBuilder returns a builder that uses up to the given number of goroutines.
func NewBuilder(g *grid.Grid, workers int) *Builder {
	return &Builder{Share: 1, workers: workers, pyramid: newPyramid(g)}
}

// Reserve allocates and faults in the memory for so many readings now, so that the first call need not.
func (b *Builder) Reserve(readings int) {
	b.pyramid.grow(readings, 1)
	clear(b.pyramid.buffer)
	clear(b.pyramid.subsamples)
}

// Panes is Build for queries that are all new. It returns a pane for each.
func (b *Builder) Panes(queries []*Query, shares []frame.Share) []sketch.Pane {
	tasks := make([]*Task, len(queries))
	for i, q := range queries {
		tasks[i] = new(Task)
		tasks[i].Assign(q, 0)
	}
	b.Build(tasks, shares)
	panes := make([]sketch.Pane, len(tasks))
	for i, t := range tasks {
		panes[i] = t.Pane
	}
	return panes
}

// Build makes each task's pane. The shares may be a whole second or a few late ones, in any order, several to a cell.
// They are not kept.
func (b *Builder) Build(tasks []*Task, shares []frame.Share) {
	p := b.pyramid
	roots := p.load(shares, !b.Untiled)
	defer p.unload(roots)
	// Waking a goroutine costs about as much as this many readings do, or this many queries.
	const readingsPerWorker, queriesPerWorker = 10_000, 200
	readings := p.starts[len(p.shares)]
	call := &call{pyramid: p, seconds: b.Seconds, share: b.Share, untiled: b.Untiled, sectored: &b.sectored, roots: roots, workers: min(b.workers, 1+readings/readingsPerWorker+len(tasks)/queriesPerWorker)}
	call.open(b.Limits, call.workers)
	for i := range p.shares {
		col, row := p.grid.ColRow(p.shares[i].Cell)
		call.extent = call.extent.around(tile{col: col, row: row, cols: 1, rows: 1})
	}
	reads := 0
	for _, t := range tasks {
		reads += int(t.sectored)
	}
	bySector := reads >= leastReadsOfCopy*p.cells
	b.sectored.shares = b.sectored.shares[:0]
	if bySector {
		b.sectored.fill(p, call.workers)
	}
	call.noteOmissions(tasks, bySector)
	rest, byFilter := byLayer(b.subjects.of(tasks), p.grid.Cells())
	call.buildLayer(rest, noFilter)
	call.makeAll(rest)
	for _, subjects := range byFilter {
		call.makeFiltered(subjects)
	}
	b.subjects.release()
}
