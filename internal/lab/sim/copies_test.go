package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// In these scenarios the folders of two members are copied and started elsewhere, while their originals may still run.
// That is more than one bad disk, so seconds since the copies were taken may be incomplete. None may be wrong.

// copyOfFolder returns what a station's disk holds now.
func (c *cluster) copyOfFolder(m *machine) *memdisk.Disk {
	folder := memdisk.New(c.Random.Uint64())
	folder.Rollback(m.disk.Snapshot())
	return folder
}

// startOn starts a station on a machine, and leaves its earlier process running, if it has one.
func (c *cluster) startOn(m *machine, machine string, folder *memdisk.Disk) {
	if m.Running() {
		m.Supersede(func(error) {})()
	}
	m.disk, m.self.Machine = folder, machine
	c.start(m)
}

// A copying is one group's members, of which the first two are copied.
type copying struct {
	*cluster
	members, pair     []*machine
	third             *machine
	originals, copies []*memdisk.Disk
	copiedIn          reading.Second
}

func (c *copying) takeCopies() {
	c.originals, c.copiedIn = []*memdisk.Disk{c.pair[0].disk, c.pair[1].disk}, c.Second()
	c.copies = []*memdisk.Disk{c.copyOfFolder(c.pair[0]), c.copyOfFolder(c.pair[1])}
}

func (c *copying) isolate() (rejoin func()) {
	c.announce("%v are cut off together", names(c.pair...))
	return sim.Isolate(hostsOf(c.pair)...)
}

func (c *copying) bootCopies() {
	c.announce("copies of %v boot", names(c.pair...))
	for i, m := range c.pair {
		c.startOn(m, m.Name, c.copies[i])
	}
}

// bootOriginals cuts the power of some copies and their originals, and boots the originals on this side of any cut.
func (c *copying) bootOriginals(which ...int) {
	for _, i := range which {
		m := c.pair[i]
		c.announce("the original of %s boots", m.Name)
		c.powerOff(m)
		m.KillSuperseded()
		c.originals[i].PowerLoss()
		c.startOn(m, m.Name, c.originals[i])
	}
}

// cutOffAndCopy boots the copies while the originals go on together beyond a cut.
func (c *copying) cutOffAndCopy() (rejoin func()) {
	c.takeCopies()
	rejoin = c.isolate()
	c.Run(5 * s)
	c.bootCopies()
	c.Run(20 * s)
	return rejoin
}

// pauseAndCopy lets the originals run beyond a cut, pauses them, and boots copies from before the cut.
func (c *copying) pauseAndCopy(run func()) (wake func()) {
	c.takeCopies()
	rejoin := c.isolate()
	run()
	first, second := c.pair[0].Supersede(func(error) {}), c.pair[1].Supersede(func(error) {})
	c.bootCopies()
	c.Run(20 * s)
	return func() {
		rejoin()
		first()
		second()
	}
}

// runBetweenHeartbeats is too short for anyone to miss the originals.
func (c *copying) runBetweenHeartbeats() { c.Run(600 * ms) }

// runOneRound returns when one original has sent the other some entries, and has had time for the reply.
func (c *copying) runOneRound() {
	c.awaitEntries(c.pair, c.pair)
	c.Run(60 * ms)
}

// awaitEntries returns as entries arrive from one of some writers at one of some backups, or after three seconds.
func (c *cluster) awaitEntries(writers, backups []*machine) {
	arrived := false
	c.triggers = append(c.triggers, func(from, to string, m wire.Message) bool {
		if p, is := m.(*wire.Pair); is && slices.Contains(writers, c.machine(from)) && slices.Contains(backups, c.machine(to)) {
			arrived = slices.ContainsFunc(readPair(p), func(m pairMessage) bool { return len(m.entries) > 0 })
		}
		return arrived
	})
	for end := c.Second() + 3; !arrived && c.Second() < end; {
		c.Run(ms)
	}
	c.triggers = nil
}

// stallAndCopy cuts the originals off together, and after some time from each other too. It then boots copies from before the cut,
// or, if they had no time together, copies that lack nothing.
func (c *copying) stallAndCopy(togetherFor time.Duration) (bringBack func()) {
	rejoin := c.isolate()
	c.takeCopies()
	c.Run(togetherFor)
	heal := c.Impair(sim.Across(c.pair[0].Name, c.pair[1].Name), sim.Conditions{Cut: true})
	c.Run(10 * s)
	wake := c.pair[1].Supersede(func(error) {}) // It sleeps, so that only the copies meet.
	heal()
	if togetherFor == 0 {
		c.takeCopies()
	}
	c.bootCopies()
	c.Run(20 * s)
	return func() {
		if len(c.city.Stations) >= 5 {
			wake()
			c.Run(5 * s)
		}
		rejoin()
		c.Run(5 * s)
		wake()
		c.Run(12 * s)
	}
}

// stallAndCopyUnseen does that at the end of an outage of the coordinators.
func (c *copying) stallAndCopyUnseen() (bringBack func()) {
	start := c.stopCoordinators()
	c.Run(10 * s)
	c.After(s, start)
	return c.stallAndCopy(0)
}

// forceAClose restarts the first of three members while the last is down for some time.
func (c *cluster) forceAClose(members []*machine, downFor time.Duration) {
	comeBack := c.powerOff(members[2])
	c.powerOff(members[0])()
	c.Run(downFor)
	comeBack()
}

// restartOnceLogsAreCut leaves no station that has the entries so far.
func (c *copying) restartOnceLogsAreCut() {
	c.Run(3 * time.Minute)
	c.powerOff(c.all(view.Station)...)()
	c.Run(20 * s)
}

// checkCopyings also asks about the seconds of the copying, however long ago, and requires one from before it to be complete.
func checkCopyings(t *testing.T, seeds uint64, scenarios map[string]func(*copying)) {
	t.Parallel()
	for name, scenario := range scenarios {
		t.Run(name, func(t *testing.T) {
			checkCounts(t, seeds, func(c *cluster) {
				c.settle()
				c.Run(time.Minute)
				members, before := c.someMembers(), c.newestSealed()-1
				copied := &copying{cluster: c, members: members, pair: members[:2], third: members[2]}
				scenario(copied)
				if copied.copiedIn < c.Second()-50 {
					c.askAboutEachSecond(copied.copiedIn-15, copied.copiedIn+25)
				}
				c.demandComplete(before)
			})
		})
	}
}

func TestNoAnswerIsWrongWhileTheOriginalsOfCopiedMembersGoOnBeyondACut(t *testing.T) {
	long.Only(t, "it has many cases of over a minute")
	checkCopyings(t, 8, map[string]func(*copying){
		"the cut lasts": func(c *copying) { c.cutOffAndCopy() },
		"they have restarted before": func(c *copying) {
			for _, m := range c.pair {
				crash(c.cluster, m)()
				c.Run(30 * s)
			}
			c.cutOffAndCopy()
		},
		"it heals":                     func(c *copying) { c.healForThePeersFirst(0) },
		"it heals for the peers first": func(c *copying) { c.healForThePeersFirst(2 * s) },
		"it heals long before the coordinators return": func(c *copying) {
			rejoin := c.cutOffAndCopy()
			start := c.stopCoordinators()
			rejoin()
			c.Run(15 * s)
			start()
			c.Run(12 * s)
		},
		"their clocks are behind": func(c *copying) {
			rejoin := c.cutOffAndCopy()
			c.Tap = func(from, to string, m wire.Message) {
				if h, is := m.(*wire.Heartbeat); is && h.Incarnation < c.view.Nodes[from].Incarnation {
					h.Clock -= 25_000
				}
				c.observe(from, to, m)
			}
			rejoin()
			c.Run(20 * s)
		},
		"all stations have restarted without coordinators": func(c *copying) {
			start := c.stopCoordinators()
			c.powerOff(c.all(view.Station)...)()
			c.pair[0].failing, c.pair[1].failing = true, true // The originals join last, so it is the copies that stop.
			c.Run(20 * s)
			rejoin := c.cutOffAndCopy()
			start()
			c.Run(15 * s)
			rejoin()
			c.Run(12 * s)
		},
		"they report to different leaders": func(c *copying) {
			rejoin := c.cutOffAndCopy()
			heal := c.cut(c.pair[1])
			rejoin()
			c.Run(5 * s)
			c.restartCoordinators()
			c.Run(5 * s)
			heal()
			c.Run(12 * s)
		},
		"the leader fails as it stops one": func(c *copying) {
			c.cutOffAndCopy()()
			c.triggers = append(c.triggers, func(_, _ string, m wire.Message) bool {
				reply, is := m.(*wire.ViewUpdate)
				is = is && reply.Holder != nil
				if is {
					c.After(0, c.restartCoordinators)
				}
				return is
			})
			c.Run(20 * s)
		},
		"the copies are switched off before it heals": func(c *copying) {
			rejoin := c.cutOffAndCopy()
			c.pair[0].Kill()
			c.pair[1].Kill()
			rejoin()
			c.Run(12 * s)
		},
		"all others restart before it heals": func(c *copying) {
			rejoin := c.cutOffAndCopy()
			c.restartOnceLogsAreCut()
			rejoin()
			c.Run(12 * s)
		},
	})
}

func (c *copying) healForThePeersFirst(by time.Duration) {
	rejoin := c.cutOffAndCopy()
	reconnect := c.cut(c.all(view.Coordinator)...)
	rejoin()
	c.Run(by)
	reconnect()
	c.Run(12 * s)
	for _, m := range c.pair {
		if m.Superseded() > 0 {
			c.violation("the original of %s still runs", m.Name)
		}
	}
}

func TestNoAnswerIsWrongWhenThePausedOriginalsOfCopiedMembersWake(t *testing.T) {
	long.Only(t, "it has many cases of over a minute")
	wakeWithout := func(c *copying, down ...*machine) {
		c.pauseAndCopy(c.runBetweenHeartbeats)()
		start := c.powerOff(append(c.all(view.Coordinator), down...)...)
		c.Run(15 * s)
		start()
		c.Run(12 * s)
	}
	checkCopyings(t, 8, map[string]func(*copying){
		"having missed no heartbeat": func(c *copying) {
			c.pauseAndCopy(c.runBetweenHeartbeats)()
			c.Run(12 * s)
		},
		"without coordinators":            func(c *copying) { wakeWithout(c) },
		"without coordinators or members": func(c *copying) { wakeWithout(c, c.members...) },
		"and the coordinators return before the members": func(c *copying) {
			wake := c.pauseAndCopy(c.runBetweenHeartbeats)
			start := c.stopCoordinators()
			for _, m := range c.members {
				m.Kill()
			}
			wake()
			c.Run(15 * s)
			start()
			c.Run(5 * s)
			c.startAll(c.members)
			c.Run(12 * s)
		},
		"apart, after one round of their own": func(c *copying) {
			wake := c.pauseAndCopy(c.runOneRound)
			heal := c.Impair(sim.Across(c.pair[0].Name, c.pair[1].Name), sim.Conditions{Cut: true})
			wake()
			c.Run(2 * s)
			heal()
			c.Run(12 * s)
		},
		"with a round that nobody had synced":      func(c *copying) { c.loseTheLastRound(time.Hour, 0, 0) },
		"with a round whose writer missed its ack": func(c *copying) { c.loseTheLastRound(2*ms, 0, 60*ms) },
		"with a round whose writer had its ack":    func(c *copying) { c.loseTheLastRound(2*ms, 60*ms, 0) },
	})
}

// loseTheLastRound has a writer send entries that never reach its own disk, and lose power after a moment.
// The other two are paused a moment later, and wake when earlier copies of their machines have gone on.
func (c *copying) loseTheLastRound(othersSyncIn, powerLastsFor, othersRunOnFor time.Duration) {
	members := c.firstMembers()
	writer := members[0]
	c.pair = members[1:]
	c.takeCopies()
	usual := writer.WorkTime
	writer.WorkTime, c.pair[0].WorkTime, c.pair[1].WorkTime = time.Hour, othersSyncIn, othersSyncIn
	c.offerOnce(writer.Do, writer.station, c.freshReading())
	c.awaitEntries(members[:1], c.pair)
	c.Run(powerLastsFor)
	c.powerOff(writer)
	c.Run(othersRunOnFor + 20*ms)
	first, second := c.pair[0].Supersede(func(error) {}), c.pair[1].Supersede(func(error) {})
	for _, m := range members {
		m.WorkTime = usual
	}
	c.bootCopies()
	c.start(writer)
	c.Run(10 * s)
	first()
	c.Run(4 * s)
	second()
	c.Run(12 * s)
}

func TestNoAnswerIsWrongWhenTheStalledOriginalsOfCopiedMembersReturn(t *testing.T) {
	long.Only(t, "it has many cases of several minutes")
	afterCloses := func(c *copying, closes int, bringBack func()) {
		for range closes {
			c.forceAClose(c.members, 30*s)
			c.Run(3 * time.Minute)
		}
		bringBack()
	}
	checkCopyings(t, 8, map[string]func(*copying){
		"having saved nothing":        func(c *copying) { c.stallAndCopy(0)() },
		"having saved some seconds":   func(c *copying) { c.stallAndCopy(3 * s)() },
		"having saved, after a close": func(c *copying) { afterCloses(c, 1, c.stallAndCopy(s)) },
		"unseen":                      func(c *copying) { c.stallAndCopyUnseen()() },
		"unseen, after a close":       func(c *copying) { afterCloses(c, 1, c.stallAndCopyUnseen()) },
		"unseen, after two closes":    func(c *copying) { afterCloses(c, 2, c.stallAndCopyUnseen()) },
		"unseen, while all members are down": func(c *copying) {
			bringBack := c.stallAndCopyUnseen()
			c.powerOff(c.third)
			startCopies := c.powerOff(c.pair...)
			bringBack()
			startCopies()
			c.Run(8 * s)
		},
		"long after switches that no coordinator saw": func(c *copying) {
			start := c.stopCoordinators()
			for _, m := range c.members {
				m.Pause()
				c.Run(4 * s)
				m.Resume()
				c.Run(4 * s)
			}
			c.After(s, start)
			bringBack := c.stallAndCopy(0)
			c.restartOnceLogsAreCut()
			bringBack()
		},
	})
}

func TestNoAnswerIsWrongWhenTheOriginalsOfCopiedMembersBoot(t *testing.T) {
	long.Only(t, "it has many cases of several minutes")
	withoutTheThird := func(c *copying, bringBack func(), then time.Duration) {
		c.powerOff(c.members...)
		bringBack()
		c.bootOriginals(0, 1)
		c.Run(then)
	}
	untilLogsAreCut := func(c *copying) {
		c.cutOffAndCopy()
		c.forceAClose(c.members, 30*s)
		c.Run(time.Duration(c.city.ResendHorizonS+30) * s)
	}
	checkCopyings(t, 8, map[string]func(*copying){
		"together":            func(c *copying) { c.cutOffAndCopy(); c.bootInTurn(0, 0, 1) },
		"one after the other": func(c *copying) { c.cutOffAndCopy(); c.bootInTurn(5*s, 0, 1) },
		"but only one":        func(c *copying) { c.cutOffAndCopy(); c.bootInTurn(0, 0) },
		"after one round":     func(c *copying) { c.pauseAndCopy(c.runOneRound); c.bootInTurn(0, 0, 1) },
		"without the third": func(c *copying) {
			rejoin := c.cutOffAndCopy()
			withoutTheThird(c, func() { rejoin(); c.Run(12 * s) }, 30*s)
		},
		"without the third, having saved some seconds": func(c *copying) { withoutTheThird(c, c.stallAndCopy(3*s), 8*s) },
		"without the third, having saved nothing":      func(c *copying) { withoutTheThird(c, c.stallAndCopy(0), 8*s) },
		"beside a copy of the third": func(c *copying) {
			old := c.copyOfFolder(c.third)
			bringBack := c.stallAndCopy(3 * s)
			withoutTheThird(c, func() {
				bringBack()
				c.startOn(c.third, c.third.Name, old)
				c.Run(2 * s)
			}, 20*s)
		},
		"twice without the third": func(c *copying) {
			c.cutOffAndCopy()
			withoutTheThird(c, func() {}, 20*s)
			c.powerOff(c.pair...)()
			c.Run(5 * s)
			c.start(c.third)
			c.Run(20 * s)
		},
		"after they were stopped": func(c *copying) {
			c.stallAndCopy(0)()
			c.bootOriginals(0, 1)
			c.Run(8 * s)
		},
		"after they were copied as they stopped saving": func(c *copying) {
			lastSaved := c.feed(c.pair[0], c.groupsBeyond(names(c.pair...)))
			c.isolate()
			c.Run(2 * s)
			c.await(20*s, func() bool { return slices.Min(lastSaved) < c.Second()-1 })
			c.takeCopies()
			c.Run(12 * s)
			c.powerOff(c.pair...)
			c.bootCopies()
			c.Run(20 * s)
			c.bootOriginals(0, 1)
			c.Run(8 * s)
		},
		"one with the third, and the other later": func(c *copying) {
			c.cutOffAndCopy()
			c.bootOneWithTheThird()
			c.Run(20 * s)
			c.bootInTurn(0, 1)
		},
		"one with the third, during a close": func(c *copying) {
			c.cutOffAndCopy()
			c.forceAClose([]*machine{c.pair[0], c.third, c.pair[1]}, c.Between(4*s, 15*s))
			c.Run(c.Between(0, 6*s))
			c.bootOneWithTheThird()
			c.Run(12 * s)
		},
		"one with the others, and no coordinator saw the copies": func(c *copying) {
			startCoordinators := c.stopCoordinators()
			c.cutOffAndCopy()
			startOthers := c.powerOff(c.members[1:]...)
			c.bootOriginals(0)
			startOthers()
			startCoordinators()
			c.Run(20 * s)
		},
		"when nothing is left of the log": func(c *copying) {
			untilLogsAreCut(c)
			c.bootOriginals(0, 1)
			c.Run(20 * s)
		},
		"then, twice, and first without coordinators": func(c *copying) {
			untilLogsAreCut(c)
			start := c.stopCoordinators()
			c.bootOriginals(0, 1)
			c.Run(20 * s)
			c.powerOff(c.pair...)()
			start()
			c.Run(20 * s)
		},
	})
}

// Both sides may have begun a term of the same number.
func TestNoAnswerIsWrongWhenOriginalsBootThatWentOnOnlyBriefly(t *testing.T) {
	checkCopyings(t, 32, map[string]func(*copying){"together": func(c *copying) { c.stallAndCopy(3 * s); c.bootInTurn(0, 0, 1) }})
}

func (c *copying) bootInTurn(apart time.Duration, which ...int) {
	for _, i := range which {
		c.bootOriginals(i)
		c.Run(apart)
	}
	c.Run(10 * s)
}

func (c *copying) bootOneWithTheThird() {
	c.powerOff(c.third)
	c.bootOriginals(0)
	c.start(c.third)
}

func TestNoAnswerIsWrongWhenTwoCutOffMembersAreStartedElsewhere(t *testing.T) {
	t.Parallel()
	// Each case returns what starts the stand-in of one of the two members.
	copied := func(c *cluster, m *machine, _ int) func() {
		folder := c.copyOfFolder(m)
		return func() { c.startOn(m, m.Name+"'", folder) }
	}
	for name, prepare := range map[string]func(c *cluster, m *machine, i int) func(){
		"two copies": copied,
		"a copy and an empty folder": func(c *cluster, m *machine, i int) func() {
			if i == 0 {
				return copied(c, m, i)
			}
			return func() { m.cluster = ""; c.startOn(m, m.Name+"'", memdisk.New(c.Random.Uint64())) }
		},
		"the folders that an earlier move left behind": func(c *cluster, m *machine, _ int) func() {
			m.Kill()
			left := c.copyOfFolder(m)
			c.startOn(m, m.Name+"'", m.disk)
			c.settle()
			return func() { c.startOn(m, m.Name, left) }
		},
		"those folders, after a start that has written nothing": func(c *cluster, m *machine, _ int) func() {
			m.Kill()
			left, spoilt := c.copyOfFolder(m), c.copyOfFolder(m)
			c.startOn(m, m.Name+"'", m.disk)
			c.settle()
			return func() {
				c.startOn(m, m.Name, spoilt)
				c.Run(s)
				m.Kill()
				c.startOn(m, m.Name, left)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			checkCounts(t, 8, func(c *cluster) {
				c.settle()
				c.Run(time.Minute)
				side := c.someMembers()[:2]
				first, second := prepare(c, side[0], 0), prepare(c, side[1], 1)
				c.announce("%v are cut off together, and started elsewhere", names(side...))
				sim.Isolate(hostsOf(side)...)
				c.Run(5 * s)
				first()
				second()
				c.Run(20 * s)
			})
		})
	}
}

// startLeftBehindFolders moves two members, cuts them off, and starts the folders that they left behind while the coordinators are down.
func (c *cluster) startLeftBehindFolders(downForTheMove bool) {
	c.settle()
	c.Run(time.Minute)
	side, coordinators := c.someMembers()[:2], c.all(view.Coordinator)
	if downForTheMove {
		c.powerOff(coordinators...)
	}
	var left []*memdisk.Disk
	for _, m := range side {
		m.Kill()
		left = append(left, c.copyOfFolder(m))
		c.startOn(m, m.Name+"'", m.disk)
		c.Run(15 * s)
	}
	startCoordinators := c.powerOff(coordinators...)
	c.announce("%v are cut off together, and started in their former places", names(side...))
	sim.Isolate(hostsOf(side)...)
	c.Run(5 * s)
	for i, m := range side {
		c.startOn(m, m.Name, left[i])
	}
	c.Run(30 * s)
	startCoordinators()
	c.Run(10 * s)
}

func TestNoAnswerIsWrongWhenLeftBehindFoldersStartWithoutCoordinators(t *testing.T) {
	long.Only(t, "it simulates minutes of a city")
	checkCountsOfEach(t, 8, map[string]func(*cluster){
		"they saw the move":    func(c *cluster) { c.startLeftBehindFolders(false) },
		"they missed that too": func(c *cluster) { c.startLeftBehindFolders(true) },
	})
}
