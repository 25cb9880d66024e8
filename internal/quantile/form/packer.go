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
	"github.com/gridline/gridline/internal/quantile/area"
	"github.com/gridline/gridline/internal/quantile/timebox"
)

// A Packer holds the orders that a station was sent, and packs frames by them. It is not safe for concurrent use.
type Packer struct {
	// Clock gives the CPU time that has been used. Without it packing takes no time, and is never given up.
	Clock timebox.Clock

	city     *city.City
	homes    map[city.StationID]*home
	forFetch bool // its orders came with a fetch, and serve only that
	gaveUp   bool // making that fetch's panes took too long, so its other frames are not packed
	work     time.Duration

	plain []byte // for AppendCells
}

// A home is the compiled order for one home's readings.
type home struct {
	corners   grid.CellRange
	grid      grid.Grid // the order's rectangle, cut into the city's cells
	queries   []*query  // in order of key
	strictest float64
	unknown   int            // keys of the order for which no query was sent
	used      reading.Second // the newest second that was packed by it
	restUntil reading.Second // the order is not followed before this second, since following it took too long
}

type query struct {
	key       uint64
	epsilon   float64
	filter    reading.Filter
	crossings int // of its edges through the home's cells
	*shape        // nil if the order is too large
}

// A shape is a query's area on its home's grid: first as it was sent, and then compiled.
type shape struct {
	area    area.Area
	lines   area.Lines
	against bool

	cover  *area.Cover
	course *area.Course // or nil
}

// A station's CPU and memory are for saving readings. Beyond these limits it sends a home's readings with their positions,
// and leaves the clipping to the mergers.
const (
	maxClipping        = 60 * time.Millisecond // for a live frame
	maxFetchClipping   = 15 * time.Millisecond // for an old one
	clippingPerReading = 500 * time.Nanosecond // besides, since a busy station's frames take long with any queries
	restSeconds        = 10                    // before an order that took too long is tried again
	maxCrossings       = 500_000               // of one order's edges through cells, at about 40 bytes each
)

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
		h.used, h.restUntil = old.used, old.restUntil
		for _, q := range old.queries {
			known[q.key] = q
		}
	}
	for _, q := range o.Queries {
		compiled, err := q.decode(&h.grid)
		if err != nil {
			return nil, err
		}
		known[q.Key] = compiled
	}
	keys, crossings := slices.Compact(o.Keys), 0
	for _, key := range keys {
		if q := known[key]; q != nil {
			h.queries = append(h.queries, q)
			crossings += q.crossings
		}
	}
	// An order that is too large keeps its keys, or the merger would send its queries again and again.
	if crossings > maxCrossings {
		for _, q := range h.queries {
			q.shape = nil
		}
	} else {
		h.queries = slices.DeleteFunc(h.queries, func(q *query) bool { return q.shape == nil })
	}
	h.unknown = len(keys) - len(h.queries)
	return h, nil
}

// ready reports whether a second's frame can be packed for the order's queries. It compiles the queries for which there is time.
func (h *home) ready(s reading.Second, box *timebox.Box) bool {
	// If the order lacks many queries, they would all have to fetch the frame again.
	if s < h.restUntil || h.unknown > len(h.queries)/8 {
		return false
	}
	for _, q := range h.queries {
		if q.shape == nil || q.cover == nil && !box.Spend(timebox.Stride) {
			return false
		}
		if q.cover == nil {
			cover := area.NewCover(&h.grid, q.area)
			*q.shape = shape{cover: cover, course: area.NewCourse(cover, q.lines, q.against)}
		}
	}
	return !box.Expired()
}

// staleAfter is for how many seconds an order outlives its last use. Mergers update only the orders that are in use.
// It outlasts a network partition, after which frames without orders would fill a narrow link.
const staleAfter = 600

func (p *Packer) forgetStale(s reading.Second) {
	if !p.forFetch {
		maps.DeleteFunc(p.homes, func(_ city.StationID, h *home) bool { return h.used != 0 && h.used < s-staleAfter })
	}
}

// A batch is the shares of one home in a frame, with their order if there is one.
type batch struct {
	id     city.StationID
	shares []frame.Share
	cells  []grid.Cell // of the shares, on the order's grid
	order  *home
	second reading.Second
	box    *timebox.Box // shared by the frame's batches
}

// byHome divides a frame's shares, which it sorts, among their homes.
func (p *Packer) byHome(f *frame.Frame) (batches []batch) {
	limit := maxClipping
	if p.forFetch {
		limit = maxFetchClipping
	}
	for i := range f.Shares {
		limit += time.Duration(len(f.Shares[i].Speeds)) * clippingPerReading
	}
	box := new(timebox.New(p.Clock, p.Clock.Now(), limit, true))
	slices.SortStableFunc(f.Shares, func(a, b frame.Share) int { return cmp.Compare(p.city.Shard(a.Cell), p.city.Shard(b.Cell)) })
	for rest := f.Shares; len(rest) > 0; {
		b := batch{id: p.city.Shard(rest[0].Cell), second: f.Second, box: box}
		n := 1
		for n < len(rest) && p.city.Shard(rest[n].Cell) == b.id {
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

// TakeWork returns how long a fetch's frames took to pack since it was last called.
func (p *Packer) TakeWork() time.Duration {
	work := p.work
	p.work = 0
	return work
}
