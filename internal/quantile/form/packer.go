package form

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/area"
)

// A Packer holds the orders that a station was sent, and packs frames by them. It is not safe for concurrent use.
type Packer struct {
	city     *city.City
	homes    map[city.StationID]*home
	forFetch bool // its orders came with a fetch, and serve only that
	work     time.Duration
}

// A home is the compiled order for one home's readings.
type home struct {
	corners   grid.Span
	grid      grid.Grid // the order's rectangle, cut into the city's cells
	queries   []*query  // in order of key
	strictest float64
	unknown   int            // keys of the order for which no query was sent
	used      reading.Second // the newest second that was packed by it
}

type query struct {
	key     uint64
	epsilon float64
	filter  reading.Filter
	cover   *area.Cover  // on the home's grid
	course  *area.Course // or nil
}

// NewPacker returns a packer for live frames, which has no orders yet.
func NewPacker(c *city.City) *Packer { return &Packer{city: c, homes: map[city.StationID]*home{}} }

// NewFetchPacker returns a packer for the frames of one fetch.
func NewFetchPacker(c *city.City, orders []byte) (*Packer, error) {
	p := NewPacker(c)
	p.forFetch = true
	if len(orders) == 0 {
		return p, nil
	}
	return p, p.Apply(orders)
}

// Apply takes encoded orders. Each replaces the last one for its home, and keeps that one's queries if it lists their keys.
func (p *Packer) Apply(encoded []byte) error {
	var orders []Order
	if err := cbor.Unmarshal(encoded, &orders); err != nil {
		return err
	}
	for i := range orders {
		h, err := p.compile(&orders[i])
		if err != nil {
			return err
		}
		p.homes[orders[i].Home] = h
	}
	return nil
}

func (p *Packer) compile(o *Order) (*home, error) {
	g := p.city.Grid
	west, south := g.ColRow(o.Corners.First)
	east, north := g.ColRow(o.Corners.Last)
	if west > east || south > north || north >= g.Rows || !slices.IsSorted(o.Keys) {
		return nil, errMalformedOrder
	}
	h := &home{corners: o.Corners, strictest: o.Strictest}
	h.grid = grid.Grid{Box: o.box(&g), Width: g.Width, Height: g.Height, Cols: east - west + 1, Rows: north - south + 1}
	known := map[uint64]*query{}
	if old := p.homes[o.Home]; old != nil && old.corners == o.Corners {
		h.used = old.used
		for _, q := range old.queries {
			known[q.key] = q
		}
	}
	for _, q := range o.Queries {
		compiled, err := q.compile(&h.grid)
		if err != nil {
			return nil, err
		}
		known[q.Key] = compiled
	}
	for _, key := range slices.Compact(o.Keys) {
		if q := known[key]; q != nil {
			h.queries = append(h.queries, q)
		} else {
			h.unknown++
		}
	}
	return h, nil
}

// staleAfter is for how many seconds an order outlives its last use. Mergers update only the orders that are in use.
// It outlasts a cut, after which frames without orders would fill a narrow link.
const staleAfter = 600

func (p *Packer) forgetStale(s reading.Second) {
	if !p.forFetch {
		maps.DeleteFunc(p.homes, func(_ city.StationID, h *home) bool { return h.used != 0 && h.used < s-staleAfter })
	}
}

// A batch is the shares of one home in a frame, with their order if there is one.
type batch struct {
	id        city.StationID
	shares    []frame.Share
	cells     []grid.Cell // of the shares, on the order's grid
	order     *home
	reducible bool // the order is to be followed
}

// byHome divides a frame's shares, which it sorts, among their homes.
func (p *Packer) byHome(f *frame.Frame) (batches []batch) {
	slices.SortStableFunc(f.Shares, func(a, b frame.Share) int { return cmp.Compare(p.city.Home(a.Cell), p.city.Home(b.Cell)) })
	for rest := f.Shares; len(rest) > 0; {
		b := batch{id: p.city.Home(rest[0].Cell)}
		n := 1
		for n < len(rest) && p.city.Home(rest[n].Cell) == b.id {
			n++
		}
		b.shares, rest = rest[:n], rest[n:]
		if h := p.homes[b.id]; h != nil && b.place(&p.city.Grid, h) {
			b.order = h
			h.used = max(h.used, f.Second)
		}
		batches = append(batches, b)
	}
	return batches
}

// place finds the shares' cells on an order's grid, and reports whether all are on it.
func (b *batch) place(g *grid.Grid, h *home) bool {
	for _, s := range b.shares {
		cell, _, _ := h.grid.Locate(g.Bounds(s.Cell).Min)
		if !h.grid.Box.Contains(g.Bounds(s.Cell).Min) {
			return false
		}
		b.cells = append(b.cells, cell)
	}
	return true
}

func (b *batch) readings() (n int) {
	for i := range b.shares {
		n += len(b.shares[i].Speeds)
	}
	return n
}

// clips returns the clips of the ith share's cell.
func (b *batch) clips(i int, clips []area.Clip) []area.Clip {
	for _, q := range b.order.queries {
		if clip, clipped := q.cover.ClipOf(b.cells[i]); clipped {
			clips = append(clips, clip)
		}
	}
	return clips
}

// clipping is about how long it takes to test each of the readings against its cell's clips.
func (b *batch) clipping() (work time.Duration) {
	var clips []area.Clip
	for i := range b.shares {
		clips = b.clips(i, clips[:0])
		for _, clip := range clips {
			work += clip.Work(len(b.shares[i].Speeds))
		}
	}
	return work
}

// A station's CPU is for saving readings, so it leaves to the mergers any clipping that costs more than this.
const (
	maxClipping = 40 * time.Millisecond // for one home's second
	// An old frame is only worth making into panes if that costs not many times more than sending it.
	workPerFrame       = 50 * time.Microsecond
	maxFetchPerReading = 25
)

// charge decides which orders are followed, and counts the work. It reports false if the frame had better stay plain.
func (p *Packer) charge(batches []batch, form view.Form) bool {
	const panesPerReading, compactPerReading = 2, 150
	work := workPerFrame
	for i := range batches {
		b := &batches[i]
		readings := time.Duration(b.readings())
		var clipping time.Duration
		// If the order lacks many queries, they would all have to fetch the frame again.
		if b.order != nil && b.order.unknown <= len(b.order.queries)/8 {
			clipping = b.clipping()
			b.reducible = clipping <= maxClipping
		}
		switch {
		case p.forFetch && form == view.Panes && clipping > workPerFrame+readings*maxFetchPerReading:
			return false
		case !b.reducible:
			work += readings * compactPerReading
		case form == view.Panes:
			work += clipping + readings*panesPerReading
		default:
			work += 3*clipping + readings*compactPerReading
		}
	}
	p.work += work
	return true
}

// TakeWork returns about how long the frames took to pack since it was last called. It is counted, not timed.
func (p *Packer) TakeWork() time.Duration {
	work := p.work
	p.work = 0
	return work
}
