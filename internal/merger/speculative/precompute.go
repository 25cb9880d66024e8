package speculative

import (
	"math"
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
	workers   int
	next      precompute
}

// precompute is the work on one second.
type precompute struct {
	second   reading.Second
	received int           // speculative frames from the territory's homes
	due      time.Duration // when to build; 0 if not at all

	built  *build.Increment // nil until it is built
	shares []frame.Share    // what it was built from
	index  map[shareKey]int // into shares
}

type shareKey struct {
	cell  grid.Cell
	slots reading.Slots
}

// NewPrecomputer returns a precomputer that reads the given frames.
func NewPrecomputer(frames Frames, territory *coverage.Territory, workers int) *Precomputer {
	return &Precomputer{frames: frames, territory: territory, workers: workers}
}

// Received notes a speculative frame of the next second to be sealed, and decides when to build.
func (p *Precomputer) Received(now node.Now, f *form.Frame, untilSeal time.Duration) {
	if !p.territory.IsHome(f.Group) {
		return
	}
	next := &p.next
	if next.second != f.Second {
		*next = precompute{second: f.Second}
	}
	next.received++
	switch homes := len(p.territory.Homes()); {
	case next.built != nil:
	case next.received >= homes:
		next.due = now.Mono
	case 2*next.received > homes: // with fewer, it would cost more than it saves
		next.due = now.Mono + max(quietWait, untilSeal-sealLead)
	}
}

// Due returns when Build should be called, given the newest sealed second.
func (p *Precomputer) Due(sealed reading.Second) time.Duration {
	if p.next.due == 0 || p.next.second <= sealed {
		return math.MaxInt64
	}
	return p.next.due
}

// Build precomputes the queries' panes from the speculative frames that have arrived, and returns them.
func (p *Precomputer) Build(live *build.Live, queries []*query.State) *build.Increment {
	next := &p.next
	next.due = 0
	next.shares = make([]frame.Share, 0, p.territory.Size())
	next.index = make(map[shareKey]int, p.territory.Size())
	for _, home := range p.territory.Homes() {
		f, held := p.frames[home]
		if !held || f.Second != next.second {
			continue
		}
		for _, s := range f.Shares {
			key := shareKey{s.Cell, s.Slots}
			if _, twice := next.index[key]; !twice && len(s.Speeds) > 0 && p.territory.Has(s.Cell) {
				next.index[key] = len(next.shares)
				next.shares = append(next.shares, s)
			}
		}
	}
	next.built = live.BuildEarly(next.shares, queries)
	return next.built
}

// Covers reports whether nearly all of a second has been precomputed.
func (p *Precomputer) Covers(s reading.Second) bool {
	return p.next.second == s && p.next.built != nil && 8*p.next.received >= 7*len(p.territory.Homes())
}

// Split returns an increment for only those queries of an incomplete live second that are missing nothing, and the
// other queries, for which the pending second keeps all its data. A slightly late station thus causes no extra building.
// The increment is nil if the precomputed panes cannot be used, or if the second has waited long enough.
func (p *Precomputer) Split(now node.Now, second *pending.Second) (complete *build.Increment, waiting []*query.State) {
	if !p.Covers(second.Second()) || second.Coverage.Complete() || second.Waited(now) >= pending.MaxLiveWait {
		return nil, nil
	}
	all := build.Peek(second, p.workers)
	var whole []*query.State
	for i, q := range all.Queries {
		if all.Results[i].Missing.None() {
			whole = append(whole, q)
		} else {
			waiting = append(waiting, q)
		}
	}
	complete = all.Select(whole)
	// A query that is missing nothing touches no cell from which anything is missing, so those cells can be ignored.
	if !p.use(complete, second.Coverage.Needs) {
		return nil, nil
	}
	return complete, waiting
}

// Consume gives an increment the precomputed panes of its second, if there are any, and frees them.
// It reports whether they were wasted, because they could not be used.
func (p *Precomputer) Consume(in *build.Increment) (wasted bool) {
	if p.next.second == in.Pending.Second() && p.next.built != nil {
		wasted = len(in.Queries) > 0 && !p.use(in, func(grid.Cell) bool { return false })
		p.next = precompute{}
	}
	return wasted
}

// use gives an increment the precomputed panes, and leaves it only the readings that are not in them. It does
// nothing and returns false if a precomputed reading, outside the ignored cells, is not in the increment.
func (p *Precomputer) use(in *build.Increment, ignored func(grid.Cell) bool) bool {
	rest, ok := p.next.subtractFrom(in.Shares, ignored)
	if !ok {
		return false
	}
	in.Shares = [][]frame.Share{rest}
	built, at := p.next.built, 0
	for i, q := range in.Queries {
		for at < len(built.Queries) && built.Queries[at] != q && built.Queries[at].Key < q.Key { // comparing pointers first avoids cache misses
			at++
		}
		if at < len(built.Queries) && built.Queries[at] == q {
			in.Results[i].Prebuilt, in.Results[i].Unusable = built.Results[at].Pane, built.Results[at].Unusable
			at++
		} else {
			in.Results[i].Unusable = true // it has become prompt since, and is backfilled so that no other query waits for it
		}
	}
	return true
}

// subtractFrom returns the taken readings that were not precomputed, and
// whether every precomputed reading, outside the ignored cells, was taken.
func (c *precompute) subtractFrom(taken [][]frame.Share, ignored func(grid.Cell) bool) (rest []frame.Share, ok bool) {
	found := make([]bool, len(c.shares))
	for _, shares := range taken {
		for _, s := range shares {
			if i, precomputed := c.index[shareKey{s.Cell, s.Slots}]; precomputed {
				s, found[i] = s.Without(&c.shares[i])
			}
			if len(s.Speeds) > 0 {
				rest = append(rest, s)
			}
		}
	}
	for i := range found {
		if !found[i] && !ignored(c.shares[i].Cell) {
			return nil, false
		}
	}
	return rest, true
}
