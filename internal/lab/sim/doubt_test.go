package sim_test

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// In these scenarios the machines of two members are lost. Their seconds in doubt are confined, given up, or settled by volumes that move.

// mayBeTakenAgain reports whether a status may be of a second copy, which no complete answer counts.
func (c *cluster) mayBeTakenAgain(r reading.Reading, status reading.Status) bool {
	return c.givenUp.From <= r.Second() && r.Second() <= c.givenUp.Through && r.Second()+status.Age() > c.givenUp.Through
}

// noteTakenAgain requires all senders of such a copy to be told the same.
func (c *cluster) noteTakenAgain(r reading.Reading, status reading.Status) {
	c.tally["readings taken after a give-up"]++
	c.takenAgain[r] = cmp.Or(c.takenAgain[r], status)
	if c.takenAgain[r] != status {
		c.violation("a reading of %.3f is taken again twice", at(r.Time))
	}
}

// checkUnmarkedRows requires the archive to have no reading that was taken again twice, but for the rows that are marked.
func (c *cluster) checkUnmarkedRows() {
	type shown struct {
		second reading.Second
		place  grid.Point
		speed  reading.Speed
	}
	room := map[shown]int{}
	for r := range c.takenAgain {
		room[shown{r.Second(), r.Position, r.Speed}]++
	}
	c.readArchive(func(cell *past.Cell, hour reading.Second) {
		corner := c.view.City.Grid.Bounds(cell.Cell).Min
		for _, r := range cell.Rows {
			row := shown{r.Second(hour), grid.Point{X: corner.X + int32(r.X), Y: corner.Y + int32(r.Y)}, r.Speed}
			switch left, taken := room[row]; {
			case cell.MayRepeat:
				c.tally["archived rows that may repeat"]++
			case taken && left == 0:
				c.violation("a reading of second %.0f is in two unmarked rows", atSecond(row.second))
			case taken:
				room[row]--
			}
		}
	})
}

// readArchive visits every cell of the archive's files.
func (c *cluster) readArchive(visit func(cell *past.Cell, hour reading.Second)) {
	a := archive.Archive{Store: c.files, Cluster: c.view.Cluster.ID, City: c.view.City, Log: slog.New(slog.DiscardHandler)}
	l, err := a.List(context.Background())
	must(err)
	for _, home := range a.City.Stations {
		for hour := past.HourOf(c.view.Cluster.First); hour <= c.Second(); hour += past.Hour {
			_, err := l.Read(context.Background(), archive.Want{Extent: past.Extent{Home: home.ID, From: hour, To: hour + past.Hour}}, func(b *past.Block) {
				for i := range b.Cells {
					visit(&b.Cells[i], hour)
				}
			})
			must(err)
		}
	}
}

// beginLateFeed starts a city of at least six stations with a long late_s, and returns a query over all of it.
func (c *cluster) beginLateFeed(late int, lateness reading.Second) *query {
	c.changeCity(func(f *city.File) {
		f.RetentionS, f.GraceMS, f.ResendHorizonS, f.HistoryBinS = 3600, 500, 60, int(binS)
	})
	for len(c.all(view.Station)) < 6 {
		c.start(c.add(view.Station))
	}
	c.useLate(late)
	c.lateness = lateness
	c.settle()
	c.Every(4*trafficTick, c.drive)
	return c.create(api.Query{Area: everywhere, Quantiles: []float64{0.5}, WindowS: 150, RefreshS: 5, PatienceS: new(2.0)}, 0)
}

// losePair cuts the power of two of the first cell's members. In some seeds they first go on for a while, in touch with the mergers alone.
func (c *cluster) losePair() (pair []*machine) {
	pair = c.firstMembers()[:2]
	if c.seed%2 == 0 {
		c.announce("%v reach only each other and the mergers", names(pair...))
		mergers := names(c.all(view.Merger)...)
		links := func(from, to string) bool {
			return sim.Around(names(pair...)...)(from, to) && !slices.Contains(mergers, from) && !slices.Contains(mergers, to)
		}
		defer c.Impair(links, sim.Conditions{Cut: true})()
		c.Run(25 * s)
	}
	c.announce("%v lose power", names(pair...))
	c.powerOff(pair...)
	for _, m := range pair {
		m.lost = true
	}
	return pair
}

// epochsInDoubt returns those of all groups.
func (c *cluster) epochsInDoubt() (all []*epoch.Epoch) {
	for id := range city.GroupID(len(c.all(view.Station))) {
		all = slices.AppendSeq(all, c.view.Groups[id].Closing)
	}
	return all
}

// demandTaken requires a new reading of a second to be saved, in each cell. A sender may have to try a few times.
func (c *cluster) demandTaken(second reading.Second, at *machine) {
	var batch []reading.Reading
	for range 40 {
		r := c.anyReading()
		r.Time = second.Millis()
		batch = append(batch, r)
		c.record.Ack(r, reading.Unknown)
	}
	for try := 0; len(batch) > 0 && try < 5; try++ {
		offered := batch
		at.Do(func(now node.Now) {
			at.station.Offer(now, offered, func(statuses []reading.Status) { batch = c.takeAcks(at, offered, statuses, false) })
		})
		c.Run(replyTimeout)
	}
	if len(batch) > 0 {
		c.violation("%d readings of second %.0f are not taken", len(batch), atSecond(second))
	}
}

func atSecond(second reading.Second) float64 { return at(second.Millis()) }

func TestLateReadingsAreTakenOnceLostMachinesAreGivenUp(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 12, func(c *cluster) {
		var moveTo *machine
		c.regrouper = func(v *view.View) *plan.Grouping {
			if moveTo == nil || len(v.Groups[50].Members) > 0 {
				return nil
			}
			return &plan.Grouping{Groups: []plan.WantedGroup{{ID: 50, New: true, Writer: moveTo.self.Station, Shards: []city.ShardID{c.city.Shard(0)}}}, Placed: true}
		}
		c.takenAgain = map[reading.Reading]reading.Status{}
		c.city.ArchiveDays = 1
		c.useStore()
		c.beginLateFeed(170, 20)
		c.Run(40 * s)
		lostAt := c.Second()
		pair := c.losePair()
		survivor := without(c.all(view.Station), pair...)[0]
		c.Run(45 * s)
		for _, e := range c.epochsInDoubt() {
			if e.End-1 <= e.Ceilings.Short { // The pair seldom hears of the last grant, so no answer would show this.
				c.violation("the pair of epoch %v may have used its last second", e.ID)
			}
			c.givenUp = view.SecondRange{From: lostAt - 170, Through: max(c.givenUp.Through, e.End-1)}
		}
		c.disksLost = true
		if c.seed%5 < 2 { // The new home must then ask the group that is in doubt.
			moveTo = survivor
			c.Run(25 * s)
		}
		disks := []*memdisk.Disk{pair[0].disk, pair[1].disk}
		for _, m := range pair {
			word := control.Request{Forget: &m.Name}
			m.lost = c.seed%3 != 0
			if !m.lost {
				c.startOn(m, m.Name+"'", memdisk.New(c.Random.Uint64()))
				c.Run(5 * s)
				word = control.Request{AbandonDisks: &m.Name}
			}
			if slices.ContainsFunc(c.epochsInDoubt(), func(e *epoch.Epoch) bool { return e.GivenUp }) {
				c.violation("an epoch is given up without a word about %s", m.Name)
			}
			c.call(word, func(reply *control.Reply) {
				if reply.Failure != nil {
					c.violation("the word about %s is refused: %v", m.Name, reply.Failure)
				}
			})
			c.Run(3 * s)
		}
		c.demandTaken(lostAt-10, survivor)
		c.demandTaken(lostAt+5, survivor)
		for _, r := range c.sent { // as a source that rewinds
			if lostAt-3 <= r.Second() && r.Second() < lostAt+8 {
				c.send(survivor, []reading.Reading{r}, false)
			}
		}
		c.Run(10 * s)
		archivable := c.Second() - 10 // To stop both replacements puts later seconds in doubt.
		if c.seed%4 < 2 {
			c.announce("the lost machines return after all")
			for i, m := range pair {
				c.powerOff(m)
				m.lost = false
				c.startOn(m, m.Name, disks[i])
			}
			c.Run(20 * s)
		}
		q := c.create(api.Query{Area: everywhere, Quantiles: []float64{0.5}, WindowS: 60, RefreshS: 1, PatienceS: new(3.0), GraceMS: int(c.times().GraceMS(c.Second() - lostAt - 35))}, lostAt+30)
		c.Run(8 * s)
		c.demandComplete(c.Second() - 5)
		c.Run(time.Duration(lostAt+180-c.Second()) * s) // Senders then ask once more, and what was saved must not be late.
		least := c.Second() - 60
		if c.seed%4 < 2 {
			least = archivable / binS * binS
		}
		if before := c.view.Cluster.Archive.Before; before < least {
			c.violation("the archive has got only to %.0f", atSecond(before))
		}
		c.checkUnmarkedRows()
		c.audit()
		for _, sub := range c.subscribers {
			if got := sub.got[q]; sub.subscribesTo(q) && (len(got) == 0 || got[0].Status != api.Incomplete) {
				c.violation("a window that was given up is answered: %+v", got)
			}
		}
	}, []string{"readings taken after a give-up", "archived rows that may repeat", "coordinator: giving up the seconds that are in doubt", "coordinator: moved a shard"})
}

// loseALastCopy loses a pair that has just saved a reading, and forgets both stations. No other station has the reading.
// With delivered, the pair lasts long enough for the mergers to get its frame.
func (c *cluster) loseALastCopy(delivered bool) (r reading.Reading, survivor *machine, comeBack func()) {
	c.changeCity(func(f *city.File) { f.RetentionS, f.GraceMS, f.CommitMS, f.HistoryBinS = 3600, 500, 250, int(binS) })
	for len(c.all(view.Station)) < 6 {
		c.start(c.add(view.Station))
	}
	c.useLate(170)
	c.settle()
	c.Run(6 * s)
	members := c.firstMembers()
	pair := members[:2]
	c.Run(s - c.Elapsed()%s)
	rejoin := c.cut(append(c.all(view.Coordinator), members[2])...)
	r = c.freshReading()
	if status := c.statusAt(pair[0], r); status != reading.Saved {
		c.violation("the reading is %v", status)
	}
	if delivered {
		c.Run(2 * s)
	}
	comeBack = c.powerOff(pair...)
	rejoin()
	c.Run(40 * s)
	for _, m := range pair {
		c.call(control.Request{Forget: &m.Name}, func(*control.Reply) {})
	}
	c.Run(10 * s)
	return r, members[2], comeBack
}

// sendUntilSaved offers a reading again and again, as a sender does that never got its status.
func (c *cluster) sendUntilSaved(r reading.Reading, at *machine) {
	saved := false
	for try := 0; !saved && try < 5; try++ {
		at.Do(func(now node.Now) {
			at.station.Offer(now, []reading.Reading{r}, func(statuses []reading.Status) { saved = statuses[0].Plain() == reading.Saved })
		})
		c.Run(replyTimeout)
	}
	if !saved {
		c.violation("a resend is not taken")
	}
}

func TestDisksThatWereGivenUpAreTakenBackIfNoReadingWasSentAgain(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 4, func(c *cluster) {
		r, _, comeBack := c.loseALastCopy(false)
		comeBack()
		c.Run(40 * s)
		c.demandCounted(r)
	}, nil)
}

func TestDisksThatWereGivenUpAreTakenBackAfterAResend(t *testing.T) {
	t.Parallel()
	known.Bug(t, "found-disks-are-not-taken-back-after-a-resend")
	checkSeeds(t, 1, func(c *cluster) {
		r, survivor, comeBack := c.loseALastCopy(false)
		c.sendUntilSaved(r, survivor)
		comeBack()
		c.Run(40 * s)
		c.demandCounted(r)
	}, nil)
}

func TestAReadingThatIsTakenAgainIsArchivedOnce(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-reading-that-is-taken-again-is-archived-twice")
	checkSeeds(t, 1, func(c *cluster) {
		c.city.ArchiveDays = 1
		c.useStore()
		r, survivor, _ := c.loseALastCopy(true)
		c.sendUntilSaved(r, survivor)
		c.Run(time.Minute)
		rows := 0
		c.readArchive(func(cell *past.Cell, _ reading.Second) { rows += len(cell.Rows) })
		if rows != 1 {
			c.violation("the archive has the only reading %d times", rows)
		}
	}, nil)
}

func TestDoubtReachesBackOnlyAsFarAsReadingsAreLate(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 6, func(c *cluster) {
		c.useStore()
		q := c.beginLateFeed(600, []reading.Second{20, 200, 200}[c.seed%3])
		c.Run(330 * s)
		alone := c.seed%3 == 2
		if alone {
			start := c.stopCoordinators()
			c.Run(25 * s)
			c.demandTaken(c.Second()-320, c.all(view.Station)[0])
			c.After(s, start)
		}
		lostAt := c.Second()
		pair := c.losePair()
		c.Run(100 * s)

		sure := lostAt - epoch.FreeAge - 15
		if c.lateness > epoch.FreeAge {
			sure = lostAt - c.lateness*5/4 - 15
		}
		for _, e := range c.epochsInDoubt() {
			if alone != (e.Oldest == 0) && e.First != 0 {
				c.violation("the doubt of epoch %v reaches back to second %.0f", e.ID, atSecond(e.Oldest))
			}
		}
		if !alone {
			c.demandTaken(sure, without(c.all(view.Station), pair...)[0])
		}
		c.Run(60 * s)
		r := api.HistoryRequest{FromMS: q.row.FirstBin(binS).Millis(), ToMS: ((c.Second() - 60) / binS * binS).Millis(), StepS: int64(binS)}
		for _, a := range c.auditHistory(q, r) {
			if old := a.EndMS <= sure.Millis(); !alone && old && a.Status == api.Incomplete {
				c.violation("the bin that ends at %.0f is incomplete", at(a.EndMS))
			} else if !alone && old && a.CutoffMS > (lostAt+60).Millis() {
				c.tally["old bins that are complete beyond the doubt"]++
			}
		}
		c.audit()
	}, []string{"old bins that are complete beyond the doubt"})
}

func TestOldReadingsCountOnceThroughAnyFaults(t *testing.T) {
	long.Only(t, "each seed runs for ten minutes")
	t.Parallel()
	checkSeeds(t, 4, func(c *cluster) {
		c.changeCity(keepAnHour)
		c.useStore()
		c.useLate(150)
		c.runScenario(func(c *cluster) {
			c.Run(135 * s)
			c.overlappingFaults()
		})
	}, nil)
}

// nameVolumes starts a cluster whose stations state their volumes' ids.
func (c *cluster) nameVolumes() {
	for i, m := range c.all(view.Station) {
		m.volume = uint64(1 + i)
	}
	c.settle()
	c.Run(c.Between(2*s, 6*s))
}

// moveVolumes starts some members on other machines. Their processes are cut off together, and go on. With copies, so do their disks.
func (c *cluster) moveVolumes(members int, copies bool) {
	c.nameVolumes()
	moved := c.someMembers()[:members]
	c.announce("the volumes of %v move; as copies: %v", names(moved...), copies)
	sim.Isolate(hostsOf(moved)...)
	movedAt := c.Second()
	for _, m := range moved {
		c.Run(c.Between(0, 2*s))
		old, volume := m.station, c.copyOfFolder(m)
		if copies {
			m.volume += 100
		} else {
			m.disk.CutAfter(0)
		}
		c.startOn(m, m.Name+"'", volume)
		c.Every(trafficTick, func() { c.offerOnce(m.DoSuperseded, old, c.anyReading()) })
	}
	c.Run(30 * s)
	for second := movedAt - 3; second < movedAt+10 && !copies; second++ {
		c.demandComplete(second)
	}
}

// volumesFollowTheirCopies starts two dead members on copies, and later on their own volumes.
func (c *cluster) volumesFollowTheirCopies() {
	c.nameVolumes()
	pair, diedAt := c.someMembers()[:2], c.Second()
	c.powerOff(pair...)
	volumes := []*memdisk.Disk{pair[0].disk, pair[1].disk}
	for _, m := range pair {
		m.volume += 100
		c.startOn(m, m.Name+"'", c.copyOfFolder(m))
	}
	c.Run(25 * s)
	c.powerOff(pair...)
	c.disksLost = true
	for i, m := range pair {
		m.volume -= 100
		c.startOn(m, m.Name+"''", volumes[i])
	}
	c.Run(15 * s)
	for second := diedAt - 3; second < diedAt+10 && c.city.RetentionS > 60; second++ {
		c.demandComplete(second)
	}
}

func TestVolumesThatMoveSettleTheirDoubt(t *testing.T) {
	checkCountsOfEach(t, 6, map[string]func(*cluster){
		"two":            func(c *cluster) { c.moveVolumes(2, false) },
		"three":          func(c *cluster) { c.moveVolumes(3, false) },
		"after copies":   (*cluster).volumesFollowTheirCopies,
		"but not copies": func(c *cluster) { c.disksLost = true; c.moveVolumes(2, true); c.Run(10 * time.Second) },
	})
}
