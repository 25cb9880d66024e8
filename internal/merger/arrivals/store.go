// Package arrivals keeps a territory's delayed readings of the last two minutes, for the queries that count them while they are open.
//
// The readings are kept once for all those queries, by second of arrival, patch and age, and later in blocks of seconds. So the readings that arrived in one second are
// quick to find, and so are those that were taken in one. A second's readings in some cells never change once Has is true of them.
//
// The store gets its frames as queries do, through a span of package pending for each second. It may also guess a second from
// speculative frames, and then says where the guess was wrong.
//
// Package query explains open readings, and package pane defines patches and young and old readings. A block here is the young
// readings of a few complete seconds of arrival, merged so that they are quicker to read (blocks.go). It is not a past.Block.
package arrivals

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/gridline/gridline/internal/merger/coverage"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/parallel"
)

// Config is what a Store depends on.
type Config struct {
	Territory *coverage.Territory
	Tiling    *pane.Tiling
	Newest    func() reading.Second // that is sealed
	Open      func(node.Now, reading.Second) Collector
	Workers   int
	Env       node.Env
}

// A Collector gathers the frames of one second.
type Collector interface {
	Coverage() *coverage.Coverage
	// TakeDelayed returns the delayed readings that it has taken since the last call.
	TakeDelayed() []pane.Delayed
	Abandon()
}

// A Store holds the delayed readings of consecutive seconds of arrival. It starts empty. Methods that only read may be called in parallel.
type Store struct {
	Config
	first   reading.Second
	seconds []*second
	bytes   int
	joining bool // a block is being made

	wanted   []bool           // by patch; the readings of unwanted patches are dropped
	heldFrom []reading.Second // by patch: none of its readings has been dropped from this second of arrival on
}

// A second is the delayed readings that arrived in it.
type second struct {
	span                Collector // nil before it is opened, and once it is complete
	opened              bool
	lacking             *coverage.Coverage // what the patches lack, once it is opened; nil if nothing
	patches             []patch            // nil while there are no readings
	block               *block             // if set, it has the young readings in place of the patches
	guessed, misguessed bool
	hasOld              bool           // the old readings have not been dropped
	youngest, oldest    reading.Second // no young reading has an age outside this range, which is empty at first
	bytes               int
}

// A patch is the readings of one pane.Patch in one second.
type patch struct {
	young []*pane.Young
	old   []*pane.Old
	guess *guess
}

// New returns an empty store.
func New(c Config) *Store {
	return &Store{Config: c, wanted: make([]bool, c.Tiling.Patches()), heldFrom: make([]reading.Second, c.Tiling.Patches())}
}

// First returns the oldest second that the store holds. It means nothing while the store is empty.
func (s *Store) First() reading.Second { return s.first }

// Size is about the memory that the readings take.
func (s *Store) Size() int { return s.bytes }

func (s *Store) at(arrival reading.Second) *second {
	if i := arrival - s.first; i >= 0 && int(i) < len(s.seconds) {
		return s.seconds[i]
	}
	return nil
}

// Hold makes the store keep the readings of some patches, as far back towards a second as it can, until they are forgotten.
// It returns the first second for which it will have them all.
func (s *Store) Hold(now node.Now, patches []pane.Patch, from reading.Second) reading.Second {
	for _, p := range patches {
		s.wanted[p], from = true, max(from, s.heldFrom[p])
	}
	if len(s.seconds) == 0 {
		s.first, s.seconds = from, []*second{{hasOld: true}}
	}
	for ; s.first > from; s.first-- {
		s.seconds = slices.Insert(s.seconds, 0, &second{hasOld: true})
	}
	s.OpenNew(now)
	return from
}

// HoldOnly stops keeping new readings of all patches but the given ones, which must have been passed to Hold before.
func (s *Store) HoldOnly(patches []pane.Patch) {
	clear(s.wanted)
	for _, p := range patches {
		s.wanted[p] = true
	}
}

// OpenNew begins to collect the seconds that have been sealed. Call it after the pending table has opened its newest second.
func (s *Store) OpenNew(now node.Now) {
	if len(s.seconds) == 0 {
		return
	}
	newest := s.Newest()
	if from := newest - 2*pane.SettleAge; s.first < from && s.at(from) == nil { // The merger was paused for long.
		s.drop(from)
		s.first = newest - pane.SettleAge
	}
	for s.at(newest+1) == nil && s.first <= newest {
		s.seconds = append(s.seconds, &second{hasOld: true})
	}
	for arrival := s.first; arrival <= newest; arrival++ {
		if a := s.at(arrival); !a.opened {
			a.span = s.Open(now, arrival)
			a.opened, a.lacking = true, s.Territory.Open(s.Territory.Everything(), nil, arrival)
		}
	}
}

// Forget drops the seconds of arrival before before, and the old readings of the seconds
// before oldBefore. If no second is left, the store stops collecting.
func (s *Store) Forget(before, oldBefore reading.Second) {
	s.drop(before)
	if len(s.seconds) == 0 {
		clear(s.wanted)
		clear(s.heldFrom)
	}
	for arrival := s.first; arrival < oldBefore && s.at(arrival) != nil; arrival++ {
		if a := s.at(arrival); a.hasOld && a.opened && a.span == nil {
			a.hasOld = false
			for i := range a.patches {
				a.patches[i].old = nil
			}
			s.survey(a)
		}
	}
}

func (s *Store) drop(before reading.Second) {
	for ; len(s.seconds) > 0 && s.first < before; s.first++ {
		if a := s.seconds[0]; a.span != nil {
			a.span.Abandon()
		}
		s.bytes -= s.seconds[0].bytes
		s.seconds[0], s.seconds = nil, s.seconds[1:]
	}
}

// Shrink drops the oldest readings until the others fit in some bytes. The old ones go first, since no window needs them.
func (s *Store) Shrink(bytes int) {
	newest := s.Newest()
	for before := s.first + 1; s.bytes > bytes && before < newest; before++ {
		s.Forget(0, before)
	}
	for s.bytes > bytes && s.first < newest {
		s.Forget(s.first+1, 0)
	}
}

// survey notes the size and the ages of a second that has changed.
func (s *Store) survey(a *second) {
	s.bytes -= a.bytes
	a.bytes = len(a.patches) * int(unsafe.Sizeof(patch{}))
	if a.block != nil && a == s.at(a.block.last()) { // The block is freed with that second.
		a.bytes += a.block.bytes
	}
	for i := range a.patches {
		p := &a.patches[i]
		for _, y := range p.young {
			youngest, oldest := y.Ages()
			a.youngest, a.oldest = min(cmp.Or(a.youngest, youngest), youngest), max(a.oldest, oldest)
			a.bytes += y.Size()
		}
		for _, old := range p.old {
			a.bytes += old.Size()
		}
	}
	s.bytes += a.bytes
}

// Collect takes in what the spans have taken, and reports whether there was anything. Unless all is set, it leaves
// the newest second while that is not complete, since its frames come one by one and would each have to be sorted apart.
func (s *Store) Collect(all bool) (changed bool) {
	for i, a := range s.seconds {
		if a.span == nil {
			continue
		}
		taken := a.span.Coverage()
		if !all && !taken.Complete() && s.first+reading.Second(i) == s.Newest() {
			continue
		}
		delayed := a.span.TakeDelayed()
		if !all && !taken.Complete() && len(delayed) == 0 {
			continue
		}
		s.add(a, delayed, taken)
		changed = true
		if taken.Complete() {
			a.span.Abandon()
			a.span, a.lacking = nil, nil
		} else {
			a.lacking = taken.Snapshot()
		}
	}
	return changed
}

// byPatch sorts shares into the wanted patches. It allocates the second's patches if needed.
func (s *Store) byPatch(a *second, delayed []pane.Delayed) [][]*frame.Share {
	if len(delayed) > 0 && a.patches == nil {
		a.patches = make([]patch, s.Tiling.Patches())
	}
	lists := make([][]*frame.Share, len(a.patches))
	for _, d := range delayed {
		for i := range d.Shares {
			p := s.Tiling.PatchOf(d.Shares[i].Cell)
			if s.wanted[p] {
				lists[p] = append(lists[p], &d.Shares[i])
			} else {
				s.heldFrom[p] = max(s.heldFrom[p], d.Arrival+1)
			}
		}
	}
	return lists
}

func (s *Store) add(a *second, delayed []pane.Delayed, taken *coverage.Coverage) {
	if len(delayed) == 0 && !a.guessed {
		return
	}
	lists, workers := s.byPatch(a, delayed), s.Workers
	if a.guessed { // Nearly always there is nothing to sort.
		workers = 1
	}
	parallel.ForChunked(workers, len(lists), func(_, i int) {
		p := &a.patches[i]
		if a.guessed && p.guess == nil && len(lists[i]) > 0 {
			p.guess = new(guess)
		}
		if p.guess != nil {
			lists[i] = p.compareWithGuess(lists[i], taken)
		}
		p.add(s.Tiling, lists[i])
	})
	a.misguessed = a.guessed && slices.ContainsFunc(a.patches, func(p patch) bool { return p.guess.isWrong() })
	s.survey(a)
}

func (p *patch) add(t *pane.Tiling, shares []*frame.Share) {
	if len(shares) == 0 {
		return
	}
	young, old := t.SplitByAge(shares)
	if young != nil {
		p.young = append(p.young, young)
	}
	if old != nil {
		p.old = append(p.old, old)
	}
}

// Has reports whether the store has all the readings that arrived in a footprint in a second.
func (s *Store) Has(arrival reading.Second, f coverage.Footprint) bool {
	a := s.at(arrival)
	return a != nil && a.opened && (a.lacking == nil || !a.lacking.Lacks(f))
}

// HasOld reports whether the store still has the old readings that arrived in a second.
func (s *Store) HasOld(arrival reading.Second) bool {
	a := s.at(arrival)
	return a != nil && a.hasOld
}
