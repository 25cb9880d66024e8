package sim_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/lab/mutants"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/form"
)

// These runs have later graces, some of which an operator adds on the way. Senders are late, and repeat themselves in other graces.
// Each reading is asked about once more after its last grace. That tells in which grace it was first saved, so that answers are checked exactly.

func TestLaterGracesHoldThroughAnyFaults(t *testing.T) {
	t.Parallel()
	checkSomeSeeds(t, 2, 60, func(c *cluster) {
		added := c.drawLaterGraces()
		if c.seed%3 != 1 {
			c.addGraces(added, 3*s)
			c.runSeed()
			return
		}
		c.After(10*s, func() { c.addGraces(added, 0) })
		c.runScenario((*cluster).lendersInTurmoil)
	}, []string{
		"answers checked exactly", "acks: late", "acks in a later grace", "repeats in another grace", "graces added",
		"later frames with loans", "later frames of seconds without an epoch",
	})
}

func TestNoReadingIsLostWhileTheWholeClusterIsStoppedForAMinute(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 6, func(c *cluster) {
		c.useLaterGraces(2, 100)
		c.runScenario(func(c *cluster) {
			c.Run(2 * s)
			c.steady()
			c.inject(overload, nil, 12*s)
			c.Run(c.Between(5*s, 11*s))
			c.announce("every machine loses power")
			start := c.powerOff(c.machines...)
			c.Run(time.Minute)
			start()
			c.Run(30 * s)
		})
		for _, r := range c.sent {
			if fate := c.fates[r]; fate.ackedMS == 0 && r.Second() >= c.bootstrappedAt && fate.sentMS-r.Time < 10_000 && fate.sentMS < c.dueThrough.Millis() {
				c.violation("a reading of %.3f is never saved", at(r.Time))
			}
		}
	}, nil)
}

var laterBugs = []mutants.Bug{
	bug("a-repeat-counts-in-two-graces", "station/ledger", "take func(packed.Record)) {", "lag = 0"),
	bug("a-later-frame-without-readings-has-no-loans", "station/ledger", "owned, untaken := p.savedIn(delay, memory)", "if owned == nil { s = s.group.Open(s.At) }"),
	bug("a-later-frame-does-not-wait-for-a-second-in-doubt", "station/spool", "func (s *Seconds) Covers(from, through reading.Second) bool {", "from = through"),
	bug("a-second-in-doubt-is-taken-for-empty", "station", "graces, known := g.gracesOf(at)",
		"if e := g.epochAt(at); e != nil && e.Fenced && at > e.Record.Second { g.addToPast(g.ledger.NoLoans(), &ledger.Arrivals{Second: at}) }"),
	bug("a-lookup-forgets-the-later-graces", "station/ledger", "statuses := f.Second.Lookup(b)", "return statuses"),
	bug("arrivals-go-before-their-frames-are-made", "station", "func (s *Station) neededArrivals(id city.StationID) reading.Second {", "return ownership.Forever"),
}

// laterSenders is what senders have learnt of each reading, in a city with later graces.
type laterSenders struct {
	longestDelay reading.Second // of the graces that the city has or will have
	addedMS      []int          // the graces whose addition was acknowledged
	sent         []reading.Reading
	fates        map[reading.Reading]*fate
	framed       map[groupSecond]bool // a first frame has been seen
}

type groupSecond struct {
	group  city.StationID
	second reading.Second
}

// A fate's graces are in milliseconds, and 0 while they are not known.
type fate struct {
	sentMS  int64
	ackedMS int64 // the earliest in which a copy was acknowledged
	firstMS int64 // that in which it was first saved
}

// useLaterGraces must be called before the cluster starts.
func (c *cluster) useLaterGraces(delays ...int) {
	f := c.city.File
	f.LaterGracesMS = c.gracesMS(delays)
	var err error
	c.city, err = city.New(f)
	must(err)
	c.longestDelay, c.fates = c.city.Schedule.Last().Delay, map[reading.Reading]*fate{}
	c.framed = map[groupSecond]bool{}
	c.logf("later graces of %v ms", f.LaterGracesMS)
}

func (c *cluster) gracesMS(delays []int) (graces []int) {
	for _, delay := range delays {
		graces = append(graces, c.city.GraceMS+1000*delay)
	}
	return graces
}

// drawLaterGraces gives the city some, and returns the delays of those that are to be added.
func (c *cluster) drawLaterGraces() (added []int) {
	all := pick(c, []int{1}, []int{4}, []int{1, 3}, []int{2, 5, 12}, []int{1, 2, 7, 25})
	var first []int
	chance := pick(c, 0, 0, 0.5)
	for _, delay := range all {
		if c.Chance(chance) {
			added = append(added, delay)
		} else {
			first = append(first, delay)
		}
	}
	c.useLaterGraces(first...)
	c.longestDelay = reading.Second(slices.Max(all))
	return added
}

// addGraces counts as a fault, since mergers then fill their windows again.
func (c *cluster) addGraces(delays []int, after time.Duration) {
	for _, ms := range c.gracesMS(delays) {
		c.unhealed++
		c.After(after+c.Between(0, 12*s), func() {
			c.call(control.Request{AddGracesMS: []int{ms}}, func(reply *control.Reply) {
				if reply.Failure != nil {
					c.violation("a grace of %d ms is refused: %v", ms, reply.Failure)
					return
				}
				c.logf("a grace of %d ms is added", ms)
				c.addedMS = append(c.addedMS, ms)
				c.After(5*s, func() { c.unhealed-- })
			})
		})
	}
}

// drawLateness returns by how much more a sender is late, for a first copy or a repeat.
func (c *cluster) drawLateness() time.Duration {
	if c.longestDelay == 0 {
		return 0
	}
	return pick(c, 0, c.Between(0, 4*s), c.Between(0, time.Duration(c.longestDelay+2)*s))
}

// drawGrace returns the grace that a query waits for.
func (c *cluster) drawGrace() (ms int) {
	if later := c.times().LaterMS(); len(later) > 0 && c.Chance(0.4) {
		return pick(c, later...)
	}
	return 0
}

// times returns the schedule with the graces that have been added.
func (c *cluster) times() schedule.Schedule { return cmp.Or(c.view.City, c.city).Schedule }

// horizonOf returns for how long the fate of a reading must be known.
func (c *cluster) horizonOf(r reading.Reading) reading.Second {
	if r.Second() < c.bootstrappedAt {
		return reading.Second(c.city.ResendHorizonS)
	}
	return c.city.Schedule.Horizon()
}

// followUp asks about a new batch once no group can save any more of it.
func (c *cluster) followUp(batch []reading.Reading) {
	if c.longestDelay == 0 {
		return
	}
	for _, r := range batch {
		c.sent, c.fates[r] = append(c.sent, r), &fate{sentMS: c.Millis()}
	}
	cell, _, _ := c.city.Grid.Locate(batch[0].Position)
	newest := batch[0].Second() + 1
	var try func()
	try = func() {
		due := newest
		for _, g := range c.times().Later() {
			if g.From <= newest {
				due = g.Due(newest)
			}
		}
		isOpen := func(group city.StationID) bool {
			for at := newest - 2; at <= due; at++ {
				if !c.framed[groupSecond{group, at}] && !c.view.Groups[group].IsEmpty(at) {
					return true
				}
			}
			return false
		}
		to := pick(c, c.all(view.Station)...)
		if len(batch) == 0 || c.Second() > due+reading.Second(c.city.ResendHorizonS) {
			return
		}
		if c.After(max(s, time.Duration(due-c.Second())*s), try); isOpen(c.city.Shard(cell)) || slices.ContainsFunc(c.destinations[cell], isOpen) {
			return
		}
		asked := batch
		to.Do(func(now node.Now) {
			to := to.thisProcess()
			batch = nil
			to.station.Offer(now, asked, func(statuses []reading.Status) { c.takeLastAcks(to, asked, statuses) })
		})
	}
	c.After(s, try)
}

func (c *cluster) takeLastAcks(from *machine, batch []reading.Reading, statuses []reading.Status) {
	for i, status := range statuses {
		if c.noteAck(from, batch[i], status); status.Plain() == reading.Saved {
			c.fates[batch[i]].firstMS = graceOf(from, status)
			c.record.FirstSavedIn(batch[i], graceOf(from, status))
		}
	}
}

func graceOf(from *machine, saved reading.Status) (ms int64) {
	times := from.attached.View().City.Schedule
	if i, later := saved.LaterGrace(); later {
		return times.GraceMS(times.Later()[i].Delay)
	}
	return times.GraceMS(0)
}

// noteAck puts a status in the record.
func (c *cluster) noteAck(from *machine, r reading.Reading, status reading.Status) {
	if _, later := status.LaterGrace(); later {
		c.record.SavedIn(r, graceOf(from, status))
		c.tally["acks in a later grace"]++
	} else {
		c.record.Ack(r, status)
	}
	fate := c.fates[r]
	switch left := time.Duration(c.city.Schedule.Cutoff(r.Second()+1, c.city.Schedule.Last().Delay)-c.Millis()) * ms; {
	case fate == nil:
	case status.Plain() == reading.Saved:
		if fate.ackedMS != 0 && fate.ackedMS != graceOf(from, status) {
			c.tally["repeats in another grace"]++
		}
		fate.ackedMS = min(cmp.Or(fate.ackedMS, audit.Never), graceOf(from, status))
	case status == reading.Late && left > lastOfGrace && r.Second() >= c.bootstrappedAt && len(c.city.LaterGracesMS) > 0 && c.wrongClock == nil:
		c.violation("%s calls a reading of %.3f late, %v before the end of its last grace", from.Name, at(r.Time), left)
	}
}

// auditGraces tells the record of the graces. It checks that the city has those that were added,
// and that no reading was acknowledged in an earlier one than it counts in.
func (c *cluster) auditGraces() {
	for _, ms := range c.addedMS {
		if slices.Contains(c.times().LaterMS(), ms) {
			c.tally["graces added"]++
		} else {
			c.violation("a grace of %d ms was added, but the city has %v", ms, c.times().LaterMS())
		}
	}
	if c.longestDelay == 0 {
		return
	}
	for _, g := range c.times().All() {
		c.record.Graces = append(c.record.Graces, audit.Grace{MS: c.times().GraceMS(g.Delay), FromMS: g.From.Millis()})
	}
	for _, r := range c.sent {
		if fate := c.fates[r]; fate.firstMS > fate.ackedMS {
			c.violation("a reading of %.3f was acknowledged in the grace of %d ms, and first saved in that of %d", at(r.Time), fate.ackedMS, fate.firstMS)
		}
	}
}

// observeLater counts the later frames that are hard to make, and spells out a quiet one.
func (c *cluster) observeLater(f *form.Frame) {
	if f.Delay == 0 {
		c.framed[groupSecond{f.Group, f.Second}] = true
		return
	}
	if len(f.Transfers) > 0 {
		c.tally["later frames with loans"]++
	}
	if !f.Quiet && c.view.Groups[f.Group].IsEmpty(f.Second) {
		c.tally["later frames of seconds without an epoch"]++
	}
	if f.Quiet {
		for _, cell := range c.city.CellsOf(f.Group) {
			f.Shares = append(f.Shares, frame.Share{Cell: cell, Slots: reading.AllSlots})
		}
	}
}
