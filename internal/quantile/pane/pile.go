package pane

import (
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/parallel"
	"github.com/gridline/gridline/internal/quantile/prefetch"
	"github.com/gridline/gridline/internal/quantile/sketch"
	"github.com/gridline/gridline/internal/quantile/timebox"
)

// A Pile is readings that queries count exactly. Exact counts need no order of speed, so a tile is a range of readings,
// with a tally if it is long and many queries read it. Once it is loaded, any number of Counters may read it.
type Pile struct {
	batch
	fastest reading.Speed

	slices  [][]Slice      // for each patch that is loaded
	tallies []sketch.Tally // by tile, from firstTile on; empty if there are none
	arenas  [][]uint16     // their memory
}

// leastTallied readings take as long to count one by one as a tally takes to make and to add a few times.
const leastTallied = 2000

// Len is the number of readings.
func (p *Pile) Len() int { return len(p.Speeds) }

// Load takes the slices that appendSlices gives for each of some patches, which are in order. It leaves out the attributes and tags unless they are wanted.
func (p *Pile) Load(t *Tiling, patches []Patch, appendSlices func([]Slice, Patch) []Slice, attributes bool, workers int) {
	p.slices, p.tallies, p.fastest = extended(p.slices[:0], len(patches)), p.tallies[:0], 0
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
	p.load(t, delayed, max(last+1-to, 1), last-from)
	p.tallies, p.fastest = p.tallies[:0], 0
	for _, speed := range p.Speeds {
		p.fastest = max(p.fastest, speed)
	}
}

// Tally prepares the pile to be read by many queries.
func (p *Pile) Tally(workers int) {
	p.tallies = extended(p.tallies[:0], len(p.starts))
	clear(p.tallies)
	roots := p.appendRoots(nil, 0)
	p.arenas = extended(p.arenas[:0], len(roots))
	parallel.For(workers, len(roots), func(i int) {
		size := p.countTallies(roots[i]) * sketch.TallyLength(p.fastest)
		p.arenas[i] = extended(p.arenas[i][:0], size)
		p.tally(roots[i], p.arenas[i])
	})
}

func (p *Pile) isLong(tile uint32) bool {
	first, end := p.rangeOf(tile)
	return end-first >= leastTallied
}

// halves returns those of a tile, or none if it is one cell.
func (t *Tiling) halves(tile uint32) (halves [2]uint32, n int) {
	if t.ends[tile] == tile+1 {
		return halves, 0
	}
	return [2]uint32{tile + 1, t.ends[tile+1]}, 2
}

// appendRoots appends the largest tiles that queries use, as far as they are long and can be tallied.
func (p *Pile) appendRoots(roots []uint32, tile uint32) []uint32 {
	switch {
	case !p.isLong(tile):
		return roots
	case p.ends[tile]-tile < 2*maxTileCells && len(p.speedsOf(tile)) <= sketch.MostTallied:
		return append(roots, tile)
	}
	halves, n := p.halves(tile)
	for _, half := range halves[:n] {
		roots = p.appendRoots(roots, half)
	}
	return roots
}

func (p *Pile) countTallies(tile uint32) int {
	if !p.isLong(tile) {
		return 0
	}
	count := 1
	halves, n := p.halves(tile)
	for _, half := range halves[:n] {
		count += p.countTallies(half)
	}
	return count
}

// tally makes those of a long tile and of the long ones within it, and returns the first and the memory that is left.
func (p *Pile) tally(tile uint32, arena []uint16) (_ sketch.Tally, rest []uint16) {
	length := sketch.TallyLength(p.fastest)
	own, rest := sketch.Tally(arena[:length]), arena[length:]
	clear(own)
	halves, n := p.halves(tile)
	if n == 0 {
		own.AddSpeeds(p.speedsOf(tile))
	}
	for _, half := range halves[:n] {
		if !p.isLong(half) {
			own.AddSpeeds(p.speedsOf(half))
			continue
		}
		var part sketch.Tally
		part, rest = p.tally(half, rest)
		own.Add(part)
	}
	if tile >= p.firstTile {
		p.tallies[tile-p.firstTile] = own
	}
	return own, rest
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
