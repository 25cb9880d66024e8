package merger

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/merger/coverage"
	"github.com/gridline/gridline/internal/merger/fetch"
	"github.com/gridline/gridline/internal/merger/framecache"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// A claim is what some queries are still owed of one second. It is a supply.Want.
type claim struct {
	second  reading.Second
	lane    fetch.Priority
	queries []*standing // in order of key; each leaves when its second is whole. None closes the claim.
	account *coverage.Coverage
	stretch *stretch    // the filler's, until the first instalment
	lone    *pane.Query // its only query, if stations may send extracts for that
	asked   bool        // the supply is fetching what is owed

	taken    taken         // since the last instalment
	stirred  bool          // an instalment is wanted
	first    time.Duration // since when
	due      time.Duration
	building bool // an instalment is waiting or under way in the background; they must not overtake each other
}

// taken is shares that an account has taken.
type taken struct {
	shares    [][]frame.Share
	thinned   []pane.Thinned
	extracted []sketch.Pane
	bytes     int
}

func (c *claim) Second() reading.Second { return c.second }

func (c *claim) MissingFrom(group city.StationID) []grid.Cell {
	if len(c.queries) == 0 {
		return nil
	}
	return c.account.MissingFrom(group)
}

// claimTable is an engine's open claims.
type claimTable struct {
	claims  map[reading.Second][]*claim
	open    []*claim // oldest first
	stirred []*claim
	unasked []*claim // live ones, whose frames should come by themselves
	unbuilt int      // bytes taken and not yet built
}

// A wait is how long a claim that is still owed something holds back what it has:
// until nothing has come for quiet, and for most at the longest.
type wait struct{ quiet, most time.Duration }

var (
	liveWait    = wait{30 * time.Millisecond, 120 * time.Millisecond}
	aheadWait   = wait{10 * time.Millisecond, 120 * time.Millisecond}
	lateWait    = wait{200 * time.Millisecond, time.Second}
	historyWait = wait{time.Second, 5 * time.Second}
	// What silent groups owe is not waited for.
	hopelessWait = wait{3 * time.Millisecond, 120 * time.Millisecond}
)

// fetchAfter is how long after the quickest frames of a second the others are fetched.
const fetchAfter = 250 * time.Millisecond

// openClaim opens a claim for those of the queries that need the second, which must be in no other claim on it.
func (e *engine) openClaim(now node.Now, s reading.Second, lane fetch.Priority, queries []*standing, reach coverage.Footprint, st *stretch) {
	c := &claim{second: s, lane: lane, stretch: st, queries: make([]*standing, 0, len(queries))}
	for _, q := range queries {
		if q.needs(s) {
			c.queries = append(c.queries, q)
		}
	}
	if len(c.queries) == 0 {
		if lane == fetch.Live {
			e.built = max(e.built, s)
		}
		return
	}
	c.account = e.atlas.Open(reach)
	e.claims[s], e.open = append(e.claims[s], c), append(e.open, c)
	e.offerRecent(now, c, c.account.Sources())
	if lane == fetch.Live {
		e.unasked = append(e.unasked, c)
		return
	}
	if st.open++; st.kind == far {
		c.lone = c.queries[0].compiled
	}
	e.ask(now, c)
	e.stir(now, c)
}

func (e *engine) offerRecent(now node.Now, c *claim, groups []city.StationID) {
	for _, group := range groups {
		for _, f := range e.recent.Frames(c.second, group) {
			e.offer(now, c, f)
		}
	}
}

func (e *engine) ask(now node.Now, c *claim) {
	c.asked = true
	for _, group := range c.account.Sources() {
		e.supply.Ask(now, group, c.lane, c)
	}
}

// chaseLive has the frames fetched that should have been delivered by now.
func (e *engine) chaseLive(now node.Now) {
	overdue := e.clock.NewestFor(now, fetchAfter)
	for ; len(e.unasked) > 0 && e.unasked[0].second <= overdue; e.unasked = e.unasked[1:] {
		e.ask(now, e.unasked[0])
		e.unasked[0] = nil
	}
}

// offer lets a claim take what it is owed of a frame.
func (e *engine) offer(now node.Now, c *claim, f *framecache.Frame) {
	if len(c.queries) == 0 || c.account.Complete() {
		return
	}
	before := c.taken.bytes
	news := e.takeShares(now, c, f)
	// History is always exact: the thinning was done for the queries of its day.
	for _, t := range f.Thinned {
		if c.lane == fetch.Live && e.accept(now, c, f, t.Cell, t.Slots) {
			c.taken.thinned, news = append(c.taken.thinned, t), true
			c.taken.bytes += t.Whole.Size()
		}
	}
	e.unbuilt += c.taken.bytes - before
	e.followLoans(now, c, f.Transfers, news)
}

// followLoans ends an offer: it looks for what the loans say is elsewhere, and stirs the claim if there is news.
func (e *engine) followLoans(now node.Now, c *claim, loans []frame.Transfer, news bool) {
	var borrowers []city.StationID
	for _, loan := range loans {
		if c.account.RecordTransfer(loan) && !slices.Contains(borrowers, loan.To) {
			borrowers = append(borrowers, loan.To)
		}
	}
	if news || len(borrowers) > 0 {
		e.stir(now, c)
	}
	e.offerRecent(now, c, borrowers)
	for _, group := range borrowers {
		if c.asked {
			e.supply.Ask(now, group, c.lane, c)
		}
	}
}

// takeShares keeps the shares that are taken as slices of the frame's own: usually one slice, of all.
func (e *engine) takeShares(now node.Now, c *claim, f *framecache.Frame) (took bool) {
	start := 0
	for i := 0; i <= len(f.Shares); i++ {
		if i < len(f.Shares) && e.accept(now, c, f, f.Shares[i].Cell, f.Shares[i].Slots) {
			c.taken.bytes += f.Shares[i].Size()
			continue
		}
		if start < i {
			c.taken.shares, took = append(c.taken.shares, f.Shares[start:i]), true
		}
		start = i + 1
	}
	return took
}

func (e *engine) accept(now node.Now, c *claim, f *framecache.Frame, cell grid.Cell, slots reading.Slots) bool {
	verdict := c.account.Take(cell, slots)
	if verdict == coverage.Overlaps {
		e.alarm(now, "overlapping", "group", f.Group, "second", f.Second, "cell", cell)
	}
	if verdict == coverage.Taken && f.Unobserved {
		c.account.MarkUnobserved(cell, slots)
	}
	return verdict == coverage.Taken
}

// stir sets the time of a claim's next instalment.
func (e *engine) stir(now node.Now, c *claim) {
	if !c.stirred {
		c.stirred, c.first, e.stirred = true, now.Mono, append(e.stirred, c)
	}
	var w wait
	switch {
	case c.account.Complete():
	case !c.account.Awaits(func(group city.StationID) bool { return !e.supply.Silent(now, group) }):
		w = hopelessWait
	case e.isLive(c) && e.hasHeadStart(c):
		w = aheadWait
	case e.isLive(c):
		w = liveWait
	case c.lane == fetch.Live:
		w = lateWait
	default:
		w = historyWait
	}
	c.due = min(now.Mono+w.quiet, c.first+w.most)
}

// isLive reports whether answers are probably waiting for this very claim.
func (e *engine) isLive(c *claim) bool {
	return c.lane == fetch.Live && c.second > e.opened-longestStep
}

// sweep closes the claims that no query needs any more, and those whose frames have expired.
// A claim's queries are looked at only until one is found that keeps it open.
func (e *engine) sweep() {
	horizon := e.horizon(e.opened)
	e.open = slices.DeleteFunc(e.open, func(c *claim) bool {
		if c.stirred || c.building {
			return false
		}
		for n := len(c.queries); n > 0 && (c.second < horizon || !c.queries[n-1].needs(c.second)); n-- {
			c.queries = c.queries[:n-1]
		}
		if len(c.queries) > 0 {
			return false
		}
		c.queries = nil
		if e.claims[c.second] = slices.DeleteFunc(e.claims[c.second], func(d *claim) bool { return d == c }); len(e.claims[c.second]) == 0 {
			delete(e.claims, c.second)
		}
		return true
	})
}
