package sim_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/form"
)

// These runs have a late_s, which an operator may raise on the way. Senders are late, and repeat themselves at other ages and stations.
// Each ack states from which cut-off its reading counts, so answers are checked exactly.

func (c *cluster) runWithLateReadings() {
	raises := c.drawLate()
	if c.seed%3 != 1 {
		c.raiseLate(raises, 3*s)
		c.runSeed()
		return
	}
	c.After(10*s, func() { c.raiseLate(raises, 0) })
	c.runScenario((*cluster).lendersInTurmoil)
}

func TestLateReadingsCountOnceThroughAnyFaults(t *testing.T) {
	t.Parallel()
	checkSomeSeeds(t, 2, 60, (*cluster).runWithLateReadings, []string{
		"answers checked exactly", "acks: late", "delayed readings saved", "repeats at another age", "raises of late_s",
		"delayed readings of slots that were lent", "delayed readings of seconds without an epoch",
	})
}

// In this seed a group with packed frames returns to a station whose orders are a minute old.
func TestAWriterThatReturnsPacksItsFirstFrameForThePresentQueries(t *testing.T) {
	t.Parallel()
	if c := simulateWith(1217, (*cluster).runWithLateReadings); c.violated != "" {
		t.Error(c.violated)
	}
}

func TestNoReadingIsLostWhileTheWholeClusterIsStoppedForAMinute(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 6, func(c *cluster) {
		c.useLate(100)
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
			if fate := c.fates[r]; !fate.saved && r.Second() >= c.bootstrappedAt && fate.sentMS-r.Time < 10_000 && fate.sentMS < c.dueThrough.Millis() {
				c.violation("a reading of %.3f is never saved", at(r.Time))
			}
		}
	}, nil)
}

// lateSenders is what senders have learnt of each reading, in a city with a late_s.
type lateSenders struct {
	longestDelay reading.Second   // the greatest late_s that the city has or will have
	raisedTo     reading.Second   // the greatest that was acknowledged
	lateness     reading.Second   // if it is not 0, no sender is later than this
	givenUp      view.SecondRange // the readings of these seconds may be taken again
	takenAgain   map[reading.Reading]reading.Status
	sent         []reading.Reading
	fates        map[reading.Reading]*fate
	delayed      map[cellSecond]seenDelayed // by second of arrival
}

type fate struct {
	sentMS int64
	saved  bool
}

// seenDelayed is the first account of a cell's delayed readings in one frame.
type seenDelayed struct {
	group city.StationID
	rows  []uint32 // speed and age, in order
}

// useLate must be called before the cluster starts.
func (c *cluster) useLate(seconds int) {
	f := c.city.File
	f.LateS = seconds
	var err error
	c.city, err = city.New(f)
	must(err)
	c.longestDelay, c.fates = reading.Second(seconds), map[reading.Reading]*fate{}
	c.logf("late_s is %d", seconds)
}

// drawLate gives the city a late_s, and returns those that an operator will ask for. Some may be no longer.
func (c *cluster) drawLate() (raises []int) {
	all := pick(c, []int{1}, []int{4}, []int{1, 3}, []int{2, 5, 12}, []int{1, 2, 7, 25})
	first := 0
	chance := pick(c, 0, 0, 0.5)
	for _, seconds := range all {
		if c.Chance(chance) {
			raises = append(raises, seconds)
		} else {
			first = seconds
		}
	}
	c.useLate(first)
	c.longestDelay = reading.Second(slices.Max(all))
	return raises
}

// raiseLate counts as a fault, since every group then hands over to a new epoch.
func (c *cluster) raiseLate(raises []int, after time.Duration) {
	for _, seconds := range raises {
		c.unhealed++
		c.longestDelay = max(c.longestDelay, reading.Second(seconds))
		c.After(after+c.Between(0, 12*s), func() {
			c.call(control.Request{RaiseLate: reading.Second(seconds)}, func(reply *control.Reply) {
				if reply.Failure != nil {
					c.violation("a late_s of %d is refused: %v", seconds, reply.Failure)
					return
				}
				c.logf("late_s is at least %d", seconds)
				c.raisedTo = max(c.raisedTo, reading.Second(seconds))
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
	return pick(c, 0, c.Between(0, 4*s), c.Between(0, time.Duration(cmp.Or(c.lateness, c.longestDelay+2))*s))
}

// drawGrace returns how long a query waits.
func (c *cluster) drawGrace() (ms int) {
	if late := int(c.times().Late()); late > 0 && c.Chance(0.4) {
		return c.city.GraceMS + 1000*pick(c, 1, late, 1+c.Random.IntN(late))
	}
	return 0
}

// times returns the schedule with the raises so far.
func (c *cluster) times() schedule.Schedule { return cmp.Or(c.view.City, c.city).Schedule }

// horizonOf returns for how long the fate of a reading must be known.
func (c *cluster) horizonOf(r reading.Reading) reading.Second {
	if r.Second() < c.bootstrappedAt {
		return reading.Second(c.city.ResendHorizonS)
	}
	return c.city.Schedule.Horizon()
}

// followUp sends a new batch once more when it has become too late to be saved. Each status must still be what it was.
func (c *cluster) followUp(batch []reading.Reading) {
	if c.longestDelay == 0 {
		return
	}
	for _, r := range batch {
		c.sent, c.fates[r] = append(c.sent, r), &fate{sentMS: c.Millis()}
	}
	second, asked := batch[0].Second()+1, false
	var try func()
	try = func() {
		last := second + c.times().LateOf(second)
		if asked || c.Second() > last+reading.Second(c.city.ResendHorizonS) {
			return
		}
		c.After(max(s, time.Duration(last-c.Second())*s), try)
		if c.Millis() < c.times().SealTime(last) {
			return
		}
		to := pick(c, c.all(view.Station)...)
		to.Do(func(now node.Now) {
			asked = true
			to.station.Offer(now, batch, func(statuses []reading.Status) { c.takeLastAcks(to, batch, statuses) })
		})
	}
	c.After(s, try)
}

func (c *cluster) takeLastAcks(from *machine, batch []reading.Reading, statuses []reading.Status) {
	for i, status := range statuses {
		c.noteAck(from, batch[i], status)
	}
}

// noteAck puts a status in the record.
func (c *cluster) noteAck(from *machine, r reading.Reading, status reading.Status) {
	if status.Plain() == reading.Saved && c.mayBeTakenAgain(r, status) { // Its first copy may have been told another age.
		c.noteTakenAgain(r, status)
	} else if c.wrongClock == nil {
		c.record.AckAt(r, status, c.Millis()+clockSpread.Milliseconds())
	} else { // A writer whose clock is ahead has sealed seconds that are yet to come.
		c.record.Ack(r, status)
	}
	fate, times := c.fates[r], c.city.Schedule
	switch left := time.Duration(times.SealTime(r.Second()+times.Late())-c.Millis()) * ms; {
	case fate == nil:
	case status.Plain() == reading.Saved:
		if fate.saved && times.Open(c.Millis()) > r.Second()+status.Age()+1 {
			c.tally["repeats at another age"]++
		} else if !fate.saved && status.Age() > 0 {
			c.tallyDelayed(r)
		}
		fate.saved = true
	case status == reading.Late && left > lastOfGrace && r.Second() >= c.bootstrappedAt && times.Late() > 0 && c.wrongClock == nil:
		c.violation("%s calls a reading of %.3f late, %v before the end of late_s", from.Name, at(r.Time), left)
	}
}

// clockSpread is by how much a right clock may be ahead of the senders'.
const clockSpread = 10 * ms

// tallyDelayed counts the delayed readings that are hard to tell from repeats.
func (c *cluster) tallyDelayed(r reading.Reading) {
	c.tally["delayed readings saved"]++
	cell, _, _ := c.city.Grid.Locate(r.Position)
	if len(c.shares[cellSecond{cell, r.Second()}]) > 1 {
		c.tally["delayed readings of slots that were lent"]++
	}
	if c.view.Groups[c.city.Shard(cell)].IsEmpty(r.Second()) {
		c.tally["delayed readings of seconds without an epoch"]++
	}
}

// auditLate tells the record of late_s, and checks that it is as long as was acknowledged.
func (c *cluster) auditLate() {
	if late := c.times().Late(); late < c.raisedTo {
		c.violation("late_s was raised to %d, but is %d", c.raisedTo, late)
	} else if late > c.city.Schedule.Late() {
		c.tally["raises of late_s"]++
	}
	if c.longestDelay == 0 {
		return
	}
	c.record.Times = audit.Times{GraceMS: int64(c.city.GraceMS)}
	for _, g := range c.times().Later() {
		c.record.Times.Raises = append(c.record.Times.Raises, audit.Raise{LateS: int64(g.Delay), FromMS: g.From.Millis()})
	}
}

// observeDelayed checks that one group has all of a cell's delayed readings of a second, and always gives the same.
func (c *cluster) observeDelayed(from string, f *form.Frame) {
	if c.delayed == nil {
		c.delayed = map[cellSecond]seenDelayed{}
	}
	for _, share := range f.Delayed {
		seen := seenDelayed{group: f.Group}
		for i, speed := range share.Speeds {
			seen.rows = append(seen.rows, uint32(speed)<<16|uint32(share.Ages[i]))
		}
		slices.Sort(seen.rows)
		where := cellSecond{share.Cell, f.Second}
		if was, known := c.delayed[where]; known && (was.group != seen.group || !slices.Equal(was.rows, seen.rows)) {
			c.violation("%s gives other delayed readings for cell %d in second %.0f, for group %d", from, share.Cell, at(f.Second.Millis()), f.Group)
		}
		c.delayed[where] = seen
	}
}
