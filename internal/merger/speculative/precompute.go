package speculative

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/merger/build"
	"github.com/gridline/gridline/internal/merger/coverage"
	"github.com/gridline/gridline/internal/merger/pending"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/form"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/parallel"
)

const (
	// Missing speculative frames are waited for until quietWait after the last one, and at least until sealLead before the seal.
	quietWait = 40 * time.Millisecond
	sealLead  = 120 * time.Millisecond
)

// A Precomputer builds one territory's panes of the next second from speculative frames.
type Precomputer struct {
	frames    Frames
	territory *coverage.Territory
	live      *build.Live
	next      precompute
	spare     *precomputed                    // empty
	built     map[reading.Second]*precomputed // until their seconds are built for all queries
}

// precompute is the wait for one second's speculative frames.
type precompute struct {
	second   reading.Second
	received int           // the territory's shards that speculative frames have had
	due      time.Duration // when to build; 0 if not at all
	closed   int           // the shards whose last readings have come
}

// precomputed is the panes of one second.
type precomputed struct {
	*build.Increment
	punctual, delayed shareSet             // what they were built from
	frames            map[*form.Frame]bool // whose last readings may yet be added
}

// A shareSet is a set of shares, indexed by cell and slots. The shares of one cell form a linked list.
type shareSet struct {
	shares []frame.Share
	// last has the head of each cell's list, and before the next link of each share. Each is an index in shares plus one, or 0 for none.
	last, before []int32
}

// find returns the index of the share with the same cell and slots, or -1.
func (c *shareSet) find(s *frame.Share) int {
	if int(s.Cell) >= len(c.last) {
		return -1
	}
	i := int(c.last[s.Cell]) - 1
	for i >= 0 && c.shares[i].Slots != s.Slots {
		i = int(c.before[i]) - 1
	}
	return i
}

// add adds each given share that has readings in the territory, and is not in the set yet.
func (c *shareSet) add(shares []frame.Share, t *coverage.Territory) {
	for i := range shares {
		if s := &shares[i]; len(s.Speeds) > 0 && t.Has(s.Cell) && c.find(s) < 0 {
			c.addOne(s)
		}
	}
}

// emptied returns an empty set with the same memory.
func (c *shareSet) emptied() shareSet {
	clear(c.shares)
	clear(c.last)
	return shareSet{shares: c.shares[:0], last: c.last, before: c.before[:0]}
}

func (c *shareSet) addOne(s *frame.Share) {
	c.last = append(c.last, make([]int32, max(0, int(s.Cell)+1-len(c.last)))...)
	c.shares, c.before = append(c.shares, *s), append(c.before, c.last[s.Cell])
	c.last[s.Cell] = int32(len(c.shares))
}

// NewPrecomputer returns a precomputer that reads the given frames.
func NewPrecomputer(frames Frames, territory *coverage.Territory, live *build.Live) *Precomputer {
	return &Precomputer{frames: frames, territory: territory, live: live, built: map[reading.Second]*precomputed{}}
}

// Received notes a speculative frame of the next second to be built, and decides when to build.
func (p *Precomputer) Received(now node.Now, f *form.Frame, untilSeal time.Duration) {
	next, shards := &p.next, p.countShards(&f.Frame)
	if shards == 0 || f.Second < next.second {
		return
	}
	if next.second != f.Second {
		*next = precompute{second: f.Second}
	}
	next.received += shards
	switch homes := len(p.territory.Homes()); {
	case p.built[f.Second] != nil:
	case next.received >= homes:
		next.due = now.Mono
	case len(f.Parts) > 0 && 8*next.received >= 7*homes: // the rest cross a narrow link during the build
		next.due = now.Mono + max(0, untilSeal-sealLead)
	case 2*next.received > homes: // with fewer, it would cost more than it saves
		next.due = now.Mono + max(quietWait, untilSeal-sealLead)
	}
}

// ReceivedLast notes that the last readings of a speculative frame have come. Once every shard's have, and the seal is still ahead,
// their build is due. A build of only some, or one that began after the seal, would hold up the build that the answers wait for.
func (p *Precomputer) ReceivedLast(now node.Now, f *form.Frame, untilSeal time.Duration) {
	if c := p.built[f.Second]; c != nil && c.frames[f] && f.Second == p.next.second {
		p.next.closed += p.countShards(&f.Frame)
		if p.next.closed >= len(p.territory.Homes()) && untilSeal > 0 {
			p.next.due = now.Mono
		}
	}
}

// BuildLast adds the last readings to the next second's panes. It returns nil if the panes have yet to be built.
func (p *Precomputer) BuildLast() *build.Increment {
	c := p.built[p.next.second]
	if c == nil {
		return nil
	}
	p.next.due = 0
	var added [][]frame.Share
	for _, group := range slices.Sorted(maps.Keys(p.frames)) {
		if f := p.frames[group]; c.frames[f.Frame] && f.last != nil && len(f.last.more) > 0 {
			added = append(added, c.punctual.extend(f.Frame, f.last, p.territory))
		}
	}
	c.frames = nil
	p.live.BuildLast(c.Increment, added)
	return c.Increment
}

// extend replaces the set's shares of a frame by shares that include the frame's last readings, and returns the readings that were added.
func (c *shareSet) extend(f *form.Frame, last *lastReadings, t *coverage.Territory) (added []frame.Share) {
	finals := last.final.Shares
	for _, more := range last.more[0].Shares {
		for len(finals) > 0 && (finals[0].Cell != more.Cell || finals[0].Slots != more.Slots) {
			finals = finals[1:]
		}
		if len(finals) == 0 || len(more.Speeds) == 0 || !t.Has(more.Cell) {
			continue
		}
		switch final, i := &finals[0], c.find(&more); {
		case i < 0 && len(final.Speeds) == len(more.Speeds):
			c.addOne(final)
		case i >= 0 && isOf(f, &c.shares[i]) && len(final.Speeds) == len(c.shares[i].Speeds)+len(more.Speeds):
			c.shares[i] = *final
		default: // Another group's frame had the same slots.
			continue
		}
		added = append(added, more)
	}
	return added
}

// countShards returns of how many of the territory's shards a frame's group is the home.
func (p *Precomputer) countShards(f *frame.Frame) (n int) {
	for _, shard := range f.Homes() {
		if p.territory.IsHome(shard) {
			n++
		}
	}
	return n
}

// Next returns the second that Build would build.
func (p *Precomputer) Next() reading.Second { return p.next.second }

// Due returns when Build should be called, given the newest second of which anything has been built.
func (p *Precomputer) Due(built reading.Second) time.Duration {
	if p.next.due == 0 || p.next.second <= built {
		return math.MaxInt64
	}
	return p.next.due
}

// Build precomputes the queries' panes from the speculative frames that have arrived, and returns them.
// The queries must be in order of place, and the slice must not change. It does other work with the delayed readings meanwhile.
func (p *Precomputer) Build(queries []*query.State, beside func(delayed []frame.Share)) *build.Increment {
	second := p.next.second
	p.next.due = 0
	maps.DeleteFunc(p.built, func(s reading.Second, _ *precomputed) bool { return s < second-pending.LiveSeconds })
	c := cmp.Or(p.spare, new(precomputed))
	p.spare, c.frames = nil, map[*form.Frame]bool{}
	for _, group := range slices.Sorted(maps.Keys(p.frames)) {
		f := p.frames[group]
		if f.Second != second || p.countShards(&f.Frame.Frame) == 0 {
			continue
		}
		c.frames[f.Frame] = true
		c.punctual.add(f.Shares, p.territory)
		c.delayed.add(f.Delayed, p.territory)
	}
	c.Increment = p.live.BuildEarly(second, c.punctual.shares, c.delayed.shares, queries, beside)
	p.built[second] = c
	return c.Increment
}

// Drop frees the precomputed panes of a second.
func (p *Precomputer) Drop(s reading.Second) {
	if c := p.built[s]; c != nil {
		p.live.Recycle(c.Increment)
		delete(p.built, s)
		p.spare = &precomputed{punctual: c.punctual.emptied(), delayed: c.delayed.emptied()}
	}
}

// Use is called with an increment: the final readings that are about to be built. If panes were precomputed for its
// second, Use gives them to the increment, and leaves it only the readings that the panes lack. If the panes have a
// reading that the increment lacks, Use drops them and reports that they were wasted.
//
// noneMissing says that none of the queries is missing anything. Incomplete cells then do not matter, since no query touches them.
func (p *Precomputer) Use(in *build.Increment, noneMissing bool) (wasted bool) {
	c := p.built[in.Pending.From]
	if c == nil || len(in.Queries) == 0 {
		return false
	}
	ignored := func(cell grid.Cell) bool { return noneMissing && in.Pending.Coverage().Needs(cell) }
	rest, ok := c.punctual.subtractFrom(in.Shares, p.live.Workers(), ignored)
	restDelayed, okDelayed := c.delayed.dropFrom(in.Delayed, ignored)
	if !ok || !okDelayed {
		p.Drop(in.Pending.From)
		return true
	}
	in.Shares, in.Delayed = rest, restDelayed
	at := 0
	for i, q := range in.Queries {
		for at < len(c.Queries) && c.Queries[at] != q && query.ByPlace(c.Queries[at], q) < 0 { // comparing pointers first avoids cache misses
			at++
		}
		if r := &in.Results[i]; at < len(c.Queries) && c.Queries[at] == q {
			r.Prebuilt, r.Took, r.Unusable = c.Results[at].Pane, c.Results[at].Took, c.Results[at].Unusable
			r.Prefiled = c.Results[at].Delayed
			at++
		} else {
			r.Unusable = true // it is new, and is backfilled so that no other query waits for it
		}
	}
	return false
}

// subtractFrom returns the final readings that were not precomputed, and
// whether every precomputed reading, outside the ignored cells, is among the final ones.
func (c *shareSet) subtractFrom(final [][]frame.Share, workers int, ignored func(grid.Cell) bool) (rest [][]frame.Share, ok bool) {
	found := make([]bool, len(c.shares))
	rest = make([][]frame.Share, len(final))
	const sharesPerWorker = 1500
	parallel.For(min(workers, 1+len(c.shares)/sharesPerWorker), len(final), func(f int) {
		for _, s := range final[f] {
			if i := c.find(&s); i >= 0 { // A span takes each slot once, so no other share finds it.
				s, found[i] = s.Without(&c.shares[i])
			}
			if len(s.Speeds) > 0 {
				rest[f] = append(rest[f], s)
			}
		}
	})
	return slices.DeleteFunc(rest, func(shares []frame.Share) bool { return len(shares) == 0 }), c.allFound(found, ignored)
}

// dropFrom is subtractFrom for delayed readings, to which no confirmation adds.
func (c *shareSet) dropFrom(final []pane.Delayed, ignored func(grid.Cell) bool) (rest []pane.Delayed, ok bool) {
	found := make([]bool, len(c.shares))
	for _, d := range final {
		var others []frame.Share
		for j := range d.Shares {
			s := &d.Shares[j]
			if i := c.find(s); i >= 0 && s.Same(&c.shares[i]) {
				found[i] = true
			} else {
				others = append(others, *s)
			}
		}
		if len(others) > 0 {
			rest = append(rest, pane.Delayed{Arrival: d.Arrival, Shares: others})
		}
	}
	return rest, c.allFound(found, ignored)
}

func (c *shareSet) allFound(found []bool, ignored func(grid.Cell) bool) bool {
	for i := range found {
		if !found[i] && !ignored(c.shares[i].Cell) {
			return false
		}
	}
	return true
}

// isOf reports whether a share with readings is one of a frame's own.
func isOf(f *form.Frame, s *frame.Share) bool {
	i, _ := f.Find(s.Cell)
	for ; i < len(f.Shares) && f.Shares[i].Cell == s.Cell; i++ {
		if len(f.Shares[i].Speeds) > 0 && &f.Shares[i].Speeds[0] == &s.Speeds[0] {
			return true
		}
	}
	return false
}
