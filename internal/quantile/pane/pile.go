package pane

import (
	"slices"
	"sort"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/parallel"
	"github.com/gridline/gridline/internal/quantile/prefetch"
	"github.com/gridline/gridline/internal/quantile/sketch"
	"github.com/gridline/gridline/internal/quantile/timebox"
)

// A Pile is delayed readings, in order of tile, that queries count exactly. Exact counts need no order of speed, so a tile is just a
// range of readings. If many queries read the pile, Tally gives each long tile a tally, which is its count for each speed. Once a pile
// is loaded, any number of Counters may read it.
type Pile struct {
	batch
	fastest reading.Speed

	slices [][]Slice // for each patch that is loaded

	// Tally fills the following fields. A third of all speeds are 0, and counting the zeros one by one would take longer than counting all other speeds.
	tallied bool
	roots   []root // in order
}

// A root is one of the largest tiles that are tallied.
type root struct {
	tile    uint32
	moving  []reading.Speed // in order of tile
	tiles   []talliedTile   // from the root on, and one more
	tallies []uint16
}

type talliedTile struct {
	first uint32 // in moving
	tally uint32 // where its tally ends in tallies; 0 if it has no tally
}

// leastTallied moving readings take as long to count one by one as a tally takes to make and to add a few times.
const leastTallied = 2000

// Len is the number of readings.
func (p *Pile) Len() int { return len(p.Speeds) }

// HasAttributes reports whether the pile has that column.
func (p *Pile) HasAttributes() bool { return len(p.Attributes) == len(p.Speeds) }

// Load takes the slices that appendSlices gives for each of some patches, which are in order. It leaves out the attributes and tags unless they are wanted.
func (p *Pile) Load(t *Tiling, patches []Patch, appendSlices func([]Slice, Patch) []Slice, attributes bool, workers int) {
	p.slices, p.tallied, p.fastest = extended(p.slices[:0], len(patches)), false, 0
	if len(patches) == 0 {
		p.reset(t, 0, 0)
		p.makeRoom(false, false)
		return
	}
	p.reset(t, uint32(patches[0])*patchTiles, uint32(patches[len(patches)-1]+1)*patchTiles-1)
	const patchesPerWorker = 8
	chunks := (len(patches) + patchesPerWorker - 1) / patchesPerWorker
	eachPatch := func(do func(i, offset int)) {
		parallel.For(workers, chunks, func(chunk int) {
			for i := chunk * patchesPerWorker; i < min((chunk+1)*patchesPerWorker, len(patches)); i++ {
				do(i, int(patches[i]-patches[0])*patchTiles)
			}
		})
	}
	fastest := make([]reading.Speed, len(patches))
	eachPatch(func(i, offset int) {
		p.slices[i] = appendSlices(p.slices[i][:0], patches[i])
		fastest[i] = countTiles((*[patchTiles]uint32)(p.starts[2+offset:]), p.slices[i])
	})
	next := p.makeRoom(attributes, attributes && slices.ContainsFunc(p.slices, anyTags))
	eachPatch(func(i, offset int) {
		p.place((*[patchTiles]uint32)(next[offset:]), p.slices[i])
		clear(p.slices[i])
	})
	for _, speed := range fastest {
		p.fastest = max(p.fastest, speed)
	}
}

func anyTags(list []Slice) bool {
	return slices.ContainsFunc(list, func(s Slice) bool { return len(s.young.tags) > 0 })
}

func countTiles(counts *[patchTiles]uint32, list []Slice) (fastest reading.Speed) {
	for _, s := range list {
		prefetch.Line(&s.young.tiles[s.first])
	}
	for _, s := range list {
		fastest = max(fastest, s.young.fastest)
		for _, tile := range s.young.tiles[s.first:s.end] {
			counts[tile%patchTiles]++
		}
	}
	return fastest
}

func (p *Pile) place(next *[patchTiles]uint32, list []Slice) {
	const ahead = 3
	speeds, x, y, attributes := p.Speeds, p.X[:len(p.Speeds)], p.Y[:len(p.Speeds)], p.Attributes
	first, end := next[0], next[patchTiles-1]
	prefetch.All(speeds[first:end])
	prefetch.All(x[first:end])
	prefetch.All(y[first:end])
	for n, s := range list {
		soon := list[min(n+ahead, len(list)-1)]
		prefetch.Start(soon.young.readings[soon.first:soon.end])
		tiles, tagged := s.young.tiles[s.first:s.end], p.Tags != nil && len(s.young.tags) > 0
		for i, r := range s.young.readings[s.first:s.end] {
			at := next[tiles[i]%patchTiles]
			speeds[at], x[at], y[at], next[tiles[i]%patchTiles] = r.speed, r.x, r.y, at+1
			if attributes != nil {
				attributes[at] = r.attributes
				if tagged {
					p.Tags[at] = s.young.tags[int(s.first)+i]
				}
			}
		}
	}
}

// LoadShares takes the delayed readings of a range of seconds.
func (p *Pile) LoadShares(t *Tiling, delayed []Delayed, from, to reading.Second) {
	var last reading.Second
	for _, d := range delayed {
		last = max(last, d.Arrival)
	}
	p.load(t, delayed, max(last+1-to, 1), last-from, 1)
	p.tallied, p.fastest = false, 0
	for _, speed := range p.Speeds {
		p.fastest = max(p.fastest, speed)
	}
}

// Tally prepares the pile to be read by many queries.
func (p *Pile) Tally(workers int) {
	p.tallied, p.roots = true, p.roots[:0]
	p.findRoots(0)
	parallel.For(workers, len(p.roots), func(i int) {
		r := &p.roots[i]
		r.tiles, r.tallies = extended(r.tiles[:0], int(p.ends[r.tile]-r.tile)+1), r.tallies[:0]
		r.moving = extended(r.moving[:0], len(p.speedsOf(r.tile))+1)
		n := uint32(0)
		for j := range r.tiles {
			r.tiles[j] = talliedTile{first: n}
			if tile := r.tile + uint32(j); tile < p.ends[r.tile] {
				n += copyMoving(r.moving[n:], p.Speeds[p.startOf(tile):p.startOf(tile+1)])
			}
		}
		p.tally(r, r.tile)
	})
}

// copyMoving copies the speeds that are not 0, and returns how many. It writes every speed and advances only past those, to avoid a
// branch, so to needs room for one more.
func copyMoving(to, from []reading.Speed) (n uint32) {
	for _, speed := range from {
		to[n] = speed
		n += -uint32(speed) >> 31
	}
	return n
}

// halves returns the two halves of a tile, or n = 0 if the tile is one cell.
func (t *Tiling) halves(tile uint32) (halves [2]uint32, n int) {
	if t.ends[tile] == tile+1 {
		return halves, 0
	}
	return [2]uint32{tile + 1, t.ends[tile+1]}, 2
}

// findRoots appends the largest tiles that queries use, as far as they have readings and can be tallied.
func (p *Pile) findRoots(tile uint32) {
	readings := len(p.speedsOf(tile))
	halves, n := p.halves(tile)
	switch {
	case readings == 0:
	case n == 0 || p.ends[tile]-tile < 2*maxTileCells && readings <= sketch.MostTallied:
		p.roots = extended(p.roots, 1)
		p.roots[len(p.roots)-1].tile = tile
	default:
		p.findRoots(halves[0])
		p.findRoots(halves[1])
	}
}

// within returns the moving readings of a tile within a root, and their tally if there is one.
func (p *Pile) within(r *root, tile uint32) ([]reading.Speed, sketch.Tally) {
	t := r.tiles[tile-r.tile]
	moving := r.moving[t.first:r.tiles[p.ends[tile]-r.tile].first]
	if t.tally == 0 {
		return moving, nil
	}
	return moving, r.tallies[int(t.tally)-sketch.TallyLength(p.fastest) : t.tally]
}

// tally makes the tallies of a tile and of the tiles within it, skipping tiles with few readings.
func (p *Pile) tally(r *root, tile uint32) {
	moving, _ := p.within(r, tile)
	if len(moving) < leastTallied || len(moving) > sketch.MostTallied {
		return
	}
	halves, n := p.halves(tile)
	for _, half := range halves[:n] {
		p.tally(r, half)
	}
	r.tallies = append(r.tallies, make([]uint16, sketch.TallyLength(p.fastest))...)
	r.tiles[tile-r.tile].tally = uint32(len(r.tallies))
	_, own := p.within(r, tile)
	if n == 0 {
		own.AddSpeeds(moving)
	}
	for _, half := range halves[:n] {
		if moving, part := p.within(r, half); part == nil {
			own.AddSpeeds(moving)
		} else {
			own.Add(part)
		}
	}
}

// count adds the readings of a tile to some counts.
func (p *Pile) count(c *sketch.Counts, tile uint32) {
	speeds := p.speedsOf(tile)
	if !p.tallied || len(speeds) == 0 {
		c.AddSpeeds(speeds)
		return
	}
	i := sort.Search(len(p.roots), func(i int) bool { return p.ends[p.roots[i].tile] > tile })
	for ; i < len(p.roots) && p.roots[i].tile < p.ends[tile]; i++ { // The tile lies within one root, or has several within it.
		part := max(tile, p.roots[i].tile)
		moving, tally := p.within(&p.roots[i], part)
		c.AddStopped(len(p.speedsOf(part)) - len(moving))
		if tally == nil {
			c.AddSpeeds(moving)
		} else {
			c.AddTally(tally)
		}
	}
}

func (p *Pile) speedsOf(tile uint32) []reading.Speed {
	first, end := p.rangeOf(tile)
	return p.Speeds[first:end]
}

// File returns a query's panes of a pile that LoadShares has loaded.
func (p *Pile) File(q *Query, filing Filing, box *timebox.Box) sketch.Aged {
	f := filers.Get().(*filer)
	defer filers.Put(f)
	return f.file(&p.batch, q, &filing, box)
}
