package sim_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/ledger"
	"github.com/gridline/gridline/internal/station/replica"
	"github.com/gridline/gridline/internal/station/replica/wal"
)

// In these scenarios something false suggests that a log has stopped, or that it has not been replaced.

// leaderWakesBesideAReplacedLog suspends a machine that has the leading coordinator and two members. It wakes before its network does.
func (c *cluster) leaderWakesBesideAReplacedLog() {
	c.addSpares()
	site := slices.Concat(c.someMembers()[:2], []*machine{c.leader()})
	c.announce("%v are suspended and cut off together", names(site...))
	for _, m := range site {
		m.Suspend()
	}
	heal := c.Impair(sim.Around(names(site...)...), sim.Conditions{Cut: true})
	groups := c.groupsBeyond(names(site...))
	c.keepReplacing(groups, 35*s, false)
	for _, m := range site {
		m.Resume()
	}
	c.Run(8 * s)
	heal()
	c.awaitReplacement(groups)
}

// machineIsCopied cuts two members off together, and starts a copy of the machine of one, with the same name and address.
func (c *cluster) machineIsCopied() {
	c.settle()
	side := c.someMembers()[:2]
	original := side[1]
	original.self.Socket = 1
	crash(c, original)()
	c.settle()
	c.announce("%v are cut off together, and the machine of %s is copied", names(side...), original.Name)
	rejoin := sim.Isolate(hostsOf(side)...)
	c.Run(c.Between(0, 3*s))
	original.self.Socket = 2
	c.startBeside(original)
	c.Run(c.Between(20*s, 30*s))
	rejoin()
}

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

func TestNoAnswerLacksReadingsWhenCopiesOfTwoCutOffMembersAreStarted(t *testing.T) {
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
			checkCounts(t, func(c *cluster) {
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

func TestNoAnswerLacksReadingsWhenCopiesOfFoldersThatRecordNoSiteAreStartedUnderTheSameMachineNames(t *testing.T) {
	t.Parallel()
	known.Bug(t, "copies-of-two-members-fork-a-log")
	checkCountsOfSeeds(t, seeds(1, 4), func(c *cluster) {
		c.settle()
		side := c.someMembers()[:2]
		for _, m := range side {
			m.Kill()
			m.siteless = true
			c.start(m)
			c.Run(30 * s)
		}
		folders := []*memdisk.Disk{c.copyOfFolder(side[0]), c.copyOfFolder(side[1])}
		sim.Isolate(hostsOf(side)...)
		c.Run(5 * s)
		for i, m := range side {
			m.siteless = false
			c.startOn(m, m.Name, folders[i])
		}
		c.Run(20 * s)
	})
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

func TestNoAnswerLacksReadingsWhenLeftBehindFoldersStartWithoutCoordinators(t *testing.T) {
	t.Parallel()
	checkCounts(t, func(c *cluster) { c.startLeftBehindFolders(false) })
}

func TestNoAnswerLacksReadingsWhenFoldersWereAlsoLeftBehindWithoutCoordinators(t *testing.T) {
	t.Parallel()
	checkCounts(t, func(c *cluster) { c.startLeftBehindFolders(true) })
}

func TestNoAnswerLacksReadingsWhenTheMachinesOfTwoCutOffMembersAreCopied(t *testing.T) {
	known.Bug(t, "a-copied-machine-was-taken-for-a-restart")
	checkCounts(t, func(c *cluster) { c.copyTwoCutOffMachines() })
}

func (c *cluster) copyTwoCutOffMachines() (rejoin func()) {
	c.settle()
	c.Run(time.Minute)
	return c.copyCutOffMachines(c.someMembers()[:2])
}

func (c *cluster) copyCutOffMachines(side []*machine) (rejoin func()) {
	folders := []*memdisk.Disk{c.copyOfFolder(side[0]), c.copyOfFolder(side[1])}
	rejoin = sim.Isolate(hostsOf(side)...)
	c.Run(5 * s)
	for i, m := range side {
		m.self.Socket++
		c.startOn(m, m.Name, folders[i])
	}
	c.Run(20 * s)
	return rejoin
}

func TestTheSecondsOfAForkedLogAreIncompleteOnceTheCutHeals(t *testing.T) {
	t.Parallel()
	for name, coordinatorsCutOffFor := range map[string]time.Duration{"with coordinators": 0, "for the peers first": 2 * s} {
		t.Run(name, func(t *testing.T) {
			checkCounts(t, func(c *cluster) {
				rejoin := c.copyTwoCutOffMachines()
				reconnect := c.Impair(sim.Around(names(c.all(view.Coordinator)...)...), sim.Conditions{Cut: true})
				rejoin()
				c.Run(coordinatorsCutOffFor)
				reconnect()
				c.Run(12 * s)
				for _, m := range c.all(view.Station) {
					if m.Superseded() > 0 {
						t.Errorf("seed %d: the original of %s still runs", c.seed, m.Name)
					}
				}
			})
		})
	}
}

func TestTheSecondsOfAForkedLogAreIncompleteIfTheCutHealsLongBeforeTheCoordinatorsReturn(t *testing.T) {
	t.Parallel()
	checkCounts(t, func(c *cluster) {
		rejoin := c.copyTwoCutOffMachines()
		startCoordinators := c.powerOff(c.all(view.Coordinator)...)
		rejoin()
		c.Run(15 * s)
		startCoordinators()
		c.Run(12 * s)
	})
}

func TestTheSecondsOfAForkAreIncompleteIfItsOriginalsHaveMissedNoHeartbeat(t *testing.T) {
	t.Parallel()
	checkPausedOriginals(t, 0, false)
}

func TestTheSecondsOfAForkAreIncompleteIfPausedOriginalsWakeWithoutCoordinators(t *testing.T) {
	t.Parallel()
	checkPausedOriginals(t, 15*s, false)
}

func TestTheSecondsOfAForkAreIncompleteIfPausedOriginalsWakeWithoutCoordinatorsOrMembers(t *testing.T) {
	t.Parallel()
	checkPausedOriginals(t, 15*s, true)
}

func checkPausedOriginals(t *testing.T, coordinatorsDownFor time.Duration, membersToo bool) {
	checkCountsOfSeeds(t, seeds(1, 8), func(c *cluster) {
		c.settle()
		c.Run(time.Minute)
		members := c.someMembers()
		pair := members[:2]
		folders := []*memdisk.Disk{c.copyOfFolder(pair[0]), c.copyOfFolder(pair[1])}
		rejoin := sim.Isolate(hostsOf(pair)...)
		c.Run(600 * ms)
		wake := []func(){pair[0].Supersede(func(error) {}), pair[1].Supersede(func(error) {})}
		c.bootOn(pair, folders)
		c.Run(20 * s)
		rejoin()
		wake[0]()
		wake[1]()
		if coordinatorsDownFor > 0 {
			c.Tap = func(from, to string, m wire.Message) { // As in a large city, where other groups' members know nothing of the second copy.
				if r, ok := m.(*wire.Raft); ok && !slices.Contains(names(members...), from) {
					r.Runs = nil
				}
				c.observe(from, to, m)
			}
			down := c.all(view.Coordinator)
			if membersToo {
				down = append(down, members...)
			}
			start := c.powerOff(down...)
			c.Run(coordinatorsDownFor)
			start()
		}
		c.Run(12 * s)
	})
}

// Stations of other groups fence the originals, and each knows of only one copy.
func TestTheSecondsOfAForkAreIncompleteIfNoMemberIsUpToFenceItsPausedOriginals(t *testing.T) {
	t.Parallel()
	checkCountsOfSeeds(t, seeds(1, 8), func(c *cluster) {
		c.settle()
		c.Run(time.Minute)
		members := c.someMembers()
		wake := c.pauseAndCopy(members[:2], func() { c.Run(600 * ms) })
		c.Tap = func(from, to string, m wire.Message) {
			if r, ok := m.(*wire.Raft); ok && !slices.Contains(names(members...), from) {
				r.Runs = nil
			}
			c.observe(from, to, m)
		}
		startCoordinators := c.powerOff(c.all(view.Coordinator)...)
		for _, m := range members {
			m.Kill()
		}
		wake()
		c.Run(15 * s)
		startCoordinators()
		c.Run(5 * s)
		c.startAll(members)
		c.Run(12 * s)
	})
}

// The fork is one round long. Its leader has acknowledged the readings, and the follower never hears that they are committed.
func TestTheSecondsOfAForkAreIncompleteIfOnlyOneOriginalHasAppliedItsReadings(t *testing.T) {
	t.Parallel()
	checkCountsOfSeeds(t, seeds(1, 8), func(c *cluster) {
		c.settle()
		c.Run(time.Minute)
		pair := c.someMembers()[:2]
		wake := c.pauseAndCopy(pair, func() { c.runOneRound(pair) })
		heal := c.Impair(sim.Across(pair[0].Name, pair[1].Name), sim.Conditions{Cut: true})
		wake()
		c.Run(2 * s)
		heal()
		c.Run(12 * s)
	})
}

// After a boot, the follower's last entry looks like any that was never committed.
func TestTheSecondsOfAForkOfOneRoundAreIncompleteIfItsOriginalsReboot(t *testing.T) {
	t.Parallel()
	known.Bug(t, "rebooted-originals-mixed-two-logs")
	checkCounts(t, func(c *cluster) {
		c.settle()
		c.Run(time.Minute)
		pair := c.someMembers()[:2]
		originals := []*memdisk.Disk{pair[0].disk, pair[1].disk}
		c.pauseAndCopy(pair, func() { c.runOneRound(pair) })
		c.powerOff(pair...)
		c.bootOn(pair, snapshotsOf(c, originals))
		c.Run(10 * s)
	})
}

func snapshotsOf(c *cluster, disks []*memdisk.Disk) (folders []*memdisk.Disk) {
	for _, d := range disks {
		folder := memdisk.New(c.Random.Uint64())
		folder.Rollback(d.Snapshot())
		folders = append(folders, folder)
	}
	return folders
}

// runOneRound returns when one of two members has sent the other an entry with readings, and has had time for the reply.
func (c *cluster) runOneRound(pair []*machine) {
	sent := false
	c.Tap = func(from, to string, m wire.Message) {
		if r, ok := m.(*wire.Raft); ok && slices.Contains(names(pair...), from) && slices.Contains(names(pair...), to) {
			sent = sent || slices.ContainsFunc(r.Messages, c.hasReadings)
		}
		c.observe(from, to, m)
	}
	for end := c.Second() + 3; !sent && c.Second() < end; {
		c.Run(10 * ms)
	}
	c.Run(60 * ms)
}

func (c *cluster) hasReadings(m wire.RaftMessage) bool {
	return slices.ContainsFunc(m.Entries, func(e wire.Entry) bool {
		return !e.Change && !ledger.IsSeal(e.Data) && ledger.NewestSecondIn(&c.city.Grid, e.Data) > 0
	})
}

func TestNoSecondIsVoidWhenTwoCopiedFollowersHaveAcknowledgedNoEntryThatWasLost(t *testing.T) {
	t.Parallel()
	checkCountsOfSeeds(t, seeds(1, 4), func(c *cluster) {
		c.loseTheLastRound(func(leader *machine, followers []*machine) { c.powerOff(leader) }, time.Hour)
		c.demandNoVoid(t)
	})
}

func TestNoSecondIsVoidWhenALeaderHasMissedTheAcknowledgementsOfTwoCopiedFollowers(t *testing.T) {
	t.Parallel()
	known.Bug(t, "good-seconds-were-taken-for-a-fork")
	checkCountsOfSeeds(t, seeds(1, 4), func(c *cluster) {
		c.loseTheLastRound(func(leader *machine, followers []*machine) { c.powerOff(leader); c.Run(60 * ms) }, 2*ms)
		c.demandNoVoid(t)
	})
}

func TestTheSecondsAreIncompleteWhoseReadingsOnlyTwoCopiedFollowersHaveSaved(t *testing.T) {
	t.Parallel()
	checkCountsOfSeeds(t, seeds(1, 4), func(c *cluster) {
		c.loseTheLastRound(func(leader *machine, followers []*machine) { c.Run(60 * ms); c.powerOff(leader) }, 2*ms)
	})
}

// loseTheLastRound has a leader send its followers readings that never reach its own disk, and then lets stop end it.
// The followers are paused, and wake when earlier copies of their machines have gone on with the leader.
func (c *cluster) loseTheLastRound(stop func(leader *machine, followers []*machine), followersSyncIn time.Duration) {
	c.settle()
	c.Run(time.Minute)
	members := c.someMembers()
	leader, followers := members[0], members[1:]
	folders := snapshotsOf(c, []*memdisk.Disk{followers[0].disk, followers[1].disk})
	usual := leader.WorkTime
	leader.WorkTime, followers[0].WorkTime, followers[1].WorkTime = time.Hour, followersSyncIn, followersSyncIn
	sent := map[string]bool{}
	c.Tap = func(from, to string, m wire.Message) {
		if r, ok := m.(*wire.Raft); ok && from == leader.Name && slices.ContainsFunc(r.Messages, c.hasReadings) {
			sent[to] = true
		}
		c.observe(from, to, m)
	}
	for end := c.Second() + 3; !(sent[followers[0].Name] && sent[followers[1].Name]) && c.Second() < end; {
		c.Run(ms)
	}
	stop(leader, followers)
	c.Run(20 * ms)
	first, second := followers[0].Supersede(func(error) {}), followers[1].Supersede(func(error) {})
	for _, m := range members {
		m.WorkTime = usual
	}
	c.bootOn(followers, folders)
	c.start(leader)
	c.Run(10 * s)
	first()
	c.Run(4 * s) // Together they could elect a leader.
	second()
	c.Run(12 * s)
}

// pauseAndCopy cuts off two members together, lets them run for a while, pauses them, and boots earlier copies of their machines.
func (c *cluster) pauseAndCopy(pair []*machine, run func()) (wake func()) {
	folders := []*memdisk.Disk{c.copyOfFolder(pair[0]), c.copyOfFolder(pair[1])}
	rejoin := sim.Isolate(hostsOf(pair)...)
	run()
	first, second := pair[0].Supersede(func(error) {}), pair[1].Supersede(func(error) {})
	c.bootOn(pair, folders)
	c.Run(20 * s)
	return func() {
		rejoin()
		first()
		second()
	}
}

// Their heartbeats seem to be from before the copies started, as they do if a copy has only just been started again.
func TestTheSecondsOfAForkAreIncompleteIfTheClocksOfItsOriginalsAreBehind(t *testing.T) {
	t.Parallel()
	checkCounts(t, func(c *cluster) {
		rejoin := c.copyTwoCutOffMachines()
		c.Tap = func(from, to string, m wire.Message) {
			if h, ok := m.(*wire.Heartbeat); ok && h.Incarnation < c.view.Nodes[from].Incarnation {
				h.Clock -= 25_000
			}
			c.observe(from, to, m)
		}
		rejoin()
		c.Run(20 * s)
	})
}

func TestTheSecondsOfALogThatForkedWithoutCoordinatorsAreIncompleteOnceTheCutHeals(t *testing.T) {
	t.Parallel()
	checkCounts(t, func(c *cluster) {
		c.settle()
		c.Run(time.Minute)
		startCoordinators := c.powerOff(c.all(view.Coordinator)...)
		c.powerOff(c.all(view.Station)...)()
		c.Run(20 * s)
		rejoin := c.copyCutOffMachines(c.someMembers()[:2])
		startCoordinators()
		c.Run(15 * s)
		rejoin()
		c.Run(12 * s)
	})
}

func TestTheSecondsOfAForkedLogAreIncompleteIfItsOriginalsReportToDifferentLeaders(t *testing.T) {
	t.Parallel()
	checkCounts(t, func(c *cluster) {
		c.settle()
		c.Run(time.Minute)
		side := c.someMembers()[:2]
		rejoin := c.copyCutOffMachines(side)
		hold := c.Impair(sim.Around(side[1].Name), sim.Conditions{Cut: true})
		rejoin()
		c.Run(5 * s)
		c.powerOff(c.all(view.Coordinator)...)()
		c.Run(5 * s)
		hold()
		c.Run(12 * s)
	})
}

func TestTheSecondsOfAForkedLogAreIncompleteIfTheLeaderFailsAsItStopsAnOriginal(t *testing.T) {
	t.Parallel()
	checkCounts(t, func(c *cluster) {
		c.copyTwoCutOffMachines()()
		c.Tap = func(from, to string, m wire.Message) {
			c.observe(from, to, m)
			if reply, ok := m.(*wire.ViewUpdate); ok && reply.Holder != nil {
				c.Tap = c.observe
				c.After(0, func() { c.powerOff(c.all(view.Coordinator)...)() })
			}
		}
		c.Run(20 * s)
	})
}

func TestTheSecondsOfAForkedLogAreIncompleteIfTheCopiesAreSwitchedOffBeforeTheCutHeals(t *testing.T) {
	t.Parallel()
	checkCounts(t, func(c *cluster) {
		c.settle()
		c.Run(time.Minute)
		side := c.someMembers()[:2]
		rejoin := c.copyCutOffMachines(side)
		for _, m := range side {
			m.Kill()
		}
		rejoin()
		c.Run(12 * s)
	})
}

func TestTheSecondsOfAForkedLogAreIncompleteIfItsOriginalsRestartWhileTheThirdMemberIsDown(t *testing.T) {
	t.Parallel()
	checkCounts(t, func(c *cluster) {
		c.settle()
		c.Run(time.Minute)
		members := c.someMembers()
		originals := []*memdisk.Disk{members[0].disk, members[1].disk}
		rejoin := c.copyCutOffMachines(members[:2])
		c.powerOff(members...)
		rejoin()
		c.Run(12 * s)
		c.bootOn(members, originals)
		c.Run(30 * s)
	})
}

func TestTheSecondsOfABriefForkAreIncompleteIfItsOriginalsRestartWhileTheThirdMemberIsDown(t *testing.T) {
	t.Parallel()
	checkCountsOfSeeds(t, seeds(1, 8), func(c *cluster) { // Only some forks are brief enough.
		c.settle()
		c.Run(time.Minute)
		members := c.someMembers()
		originals := []*memdisk.Disk{members[0].disk, members[1].disk}
		bringBack := c.stallAndCopy(members[:2], 3*s)
		c.powerOff(members...)
		bringBack()
		c.bootOn(members, originals)
		c.Run(8 * s)
	})
}

func TestTheSecondsOfABriefForkAreVoidIfItsOriginalsRestartBesideAnOldCopyOfTheThirdMember(t *testing.T) {
	t.Parallel()
	checkCountsOfSeeds(t, seeds(1, 8), func(c *cluster) {
		c.settle()
		c.Run(time.Minute)
		members, forkedIn := c.someMembers(), c.Second()+1
		groups := c.groupsBeyond(names(members[:2]...))
		folders := []*memdisk.Disk{members[0].disk, members[1].disk, c.copyOfFolder(members[2])}
		bringBack := c.stallAndCopy(members[:2], 3*s)
		c.powerOff(members...)
		bringBack()
		c.bootOn(members[2:], folders[2:])
		c.Run(2 * s)
		c.bootOn(members, folders[:2])
		c.Run(20 * s)
		for _, ref := range groups {
			if g := c.view.Groups[ref.Group]; len(g.ForkReports) > 0 && slices.Contains(g.Members, members[2].self.Station) && !g.Disputed(forkedIn) {
				t.Errorf("seed %d: group %d has kept the fork's second", c.seed, ref.Group)
			}
		}
	})
}

// Nothing tells this from a brief fork while the third member is down.
func TestNoSecondIsVoidWhenOriginalsThatStoodStillRestartWhileTheThirdMemberIsDown(t *testing.T) {
	t.Parallel()
	known.Bug(t, "good-seconds-were-taken-for-a-fork")
	checkCounts(t, func(c *cluster) {
		c.settle()
		c.Run(time.Minute)
		members := c.someMembers()
		originals := []*memdisk.Disk{members[0].disk, members[1].disk}
		bringBack := c.stallAndCopy(members[:2], 0)
		c.powerOff(members...)
		bringBack()
		c.bootOn(members, originals)
		c.Run(8 * s)
		c.demandNoVoid(t)
	})
}

// The originals meet again without a lease. Whatever they added to their log would fork it.
func TestNoSecondIsVoidWhenOriginalsThatStoodStillAreBootedInTheirCopiesPlaces(t *testing.T) {
	t.Parallel()
	checkCounts(t, func(c *cluster) {
		if c.settle(); len(c.city.Stations) < 5 {
			return
		}
		c.Run(time.Minute)
		pair := c.someMembers()[:2]
		originals := []*memdisk.Disk{pair[0].disk, pair[1].disk}
		c.stallAndCopy(pair, 0)()
		c.powerOff(pair...)
		c.bootOn(pair, originals)
		c.Run(8 * s)
		c.demandNoVoid(t)
	})
}

// rebootOriginals forks a log, briefly or not, and boots some originals in their copies' places before they have reported.
func (c *cluster) rebootOriginals(t *testing.T, count int, brief bool, apart time.Duration) {
	c.settle()
	c.Run(time.Minute)
	pair := c.someMembers()[:2]
	originals := []*memdisk.Disk{pair[0].disk, pair[1].disk}
	if brief {
		c.stallAndCopy(pair, 3*s)
	} else {
		c.copyCutOffMachines(pair)
	}
	refusals := 0
	c.Tap = func(from, to string, m wire.Message) {
		if r, ok := m.(*wire.Raft); ok && slices.ContainsFunc(r.Messages, func(m wire.RaftMessage) bool { return m.Reject }) {
			refusals++
		}
		c.observe(from, to, m)
	}
	for i, m := range pair[:count] {
		folder := memdisk.New(c.Random.Uint64())
		folder.Rollback(originals[i].Snapshot())
		c.powerOff(m)
		c.bootOn(pair[i:], []*memdisk.Disk{folder})
		c.Run(apart)
	}
	c.Run(10 * s)
	if refusals > 1000 || slices.ContainsFunc(c.all(view.Station), func(m *machine) bool { return !m.Running() }) {
		t.Errorf("seed %d: a station has stopped, or members keep refusing each other (%d times)", c.seed, refusals)
	}
}

func TestTheSecondsOfAForkedLogAreIncompleteIfItsOriginalsRebootWithoutReporting(t *testing.T) {
	t.Parallel()
	for name, run := range map[string]struct {
		brief bool
		apart time.Duration
	}{"together": {}, "one after the other": {apart: 5 * s}, "after a brief fork": {brief: true}} {
		t.Run(name, func(t *testing.T) {
			checkCounts(t, func(c *cluster) { c.rebootOriginals(t, 2, run.brief, run.apart) })
		})
	}
}

// In about one seed of 250, both sides have begun a term of one number, and an original has applied no readings of it.
func TestNoOriginalMixesTheSidesOfAForkThatHaveUsedOneTerm(t *testing.T) {
	t.Parallel()
	checkCountsOfSeeds(t, 32, func(c *cluster) { c.rebootOriginals(t, 2, true, 0) })
}

func TestTheSecondsOfAForkAreVoidIfItsOriginalsBootWithFoldersThatHaveNoRecord(t *testing.T) {
	t.Parallel()
	checkCountsOfSeeds(t, seeds(1, 8), func(c *cluster) {
		c.settle()
		c.Run(time.Minute)
		pair, forkedIn := c.someMembers()[:2], c.Second()+1
		originals := []*memdisk.Disk{pair[0].disk, pair[1].disk}
		c.copyCutOffMachines(pair)
		c.powerOff(pair...)
		for i, m := range pair {
			m.disk = memdisk.New(c.Random.Uint64())
			m.disk.Rollback(originals[i].Snapshot())
			must(c.dropRecordedSeals(m))
			c.bootOn(pair[i:], []*memdisk.Disk{m.disk})
		}
		c.Run(10 * s)
		for id, g := range c.view.Groups {
			if len(g.ForkReports) > 1 && !g.Disputed(forkedIn) {
				t.Errorf("seed %d: group %d has kept the fork's second", c.seed, id)
			}
		}
	})
}

func TestTheSecondsOfAForkedLogAreIncompleteIfOnlyOneOriginalReturns(t *testing.T) {
	t.Parallel()
	known.Bug(t, "rebooted-originals-mixed-two-logs")
	checkCounts(t, func(c *cluster) { c.rebootOriginals(t, 1, false, 0) })
}

// The third member reports only the seconds since its record, and the log is dropped before the other original can report the rest.
func TestTheSecondsOfAForkAreIncompleteIfOneOriginalBootsWithTheThirdMemberAndTheOtherLater(t *testing.T) {
	t.Parallel()
	checkCounts(t, func(c *cluster) {
		c.settle()
		c.Run(time.Minute)
		members := c.someMembers()
		originals := []*memdisk.Disk{members[0].disk, members[1].disk}
		c.copyCutOffMachines(members[:2])
		folders := []*memdisk.Disk{memdisk.New(c.Random.Uint64()), memdisk.New(c.Random.Uint64())}
		for i, folder := range folders {
			folder.Rollback(originals[i].Snapshot())
		}
		c.powerOff(members[0], members[2])
		c.bootOn(members, folders[:1])
		c.start(members[2])
		c.Run(20 * s)
		c.powerOff(members[1])
		c.bootOn(members[1:], folders[1:])
		c.Run(10 * s)
	})
}

// The third member's record is from after the fork.
func TestTheSecondsOfAForkAreIncompleteIfOnlyOneOriginalBootsWithTheThirdMemberAsTheirLogEnds(t *testing.T) {
	t.Parallel()
	known.Bug(t, "rebooted-originals-mixed-two-logs")
	checkCountsOfSeeds(t, seeds(1, 8), func(c *cluster) {
		c.replaceAfter = time.Hour
		c.settle()
		c.Run(40 * s)
		members := c.someMembers()
		originals := []*memdisk.Disk{members[0].disk, members[1].disk}
		c.copyCutOffMachines(members[:2])
		folders := snapshotsOf(c, originals)
		comeBack := c.powerOff(members[1])
		c.powerOff(members[0])()
		c.Run(c.Between(4*s, 15*s))
		comeBack()
		c.Run(c.Between(0, 6*s))
		c.powerOff(members[0], members[2])
		c.bootOn(members, folders[:1])
		c.start(members[2])
		c.Run(12 * s)
	})
}

// The others' last records are from before the fork, so they are full witnesses. Yet no run shows them that there were copies.
func TestTheSecondsOfAForkWithoutCoordinatorsAreIncompleteIfOneOriginalBootsWithTheOtherMembers(t *testing.T) {
	t.Parallel()
	checkCountsOfSeeds(t, seeds(1, 4), func(c *cluster) {
		c.settle()
		c.Run(time.Minute)
		members := c.someMembers()
		original := members[0].disk
		startCoordinators := c.powerOff(c.all(view.Coordinator)...)
		c.copyCutOffMachines(members[:2])
		c.powerOff(members[0])
		startOthers := c.powerOff(members[1:]...)
		c.bootOn(members, snapshotsOf(c, []*memdisk.Disk{original}))
		startOthers()
		startCoordinators()
		c.Run(20 * s)
	})
}

func TestTheSecondsOfAForkAreVoidIfItsOriginalsBootAfterTheLogWasDropped(t *testing.T) {
	t.Parallel()
	t.Run("with coordinators", func(t *testing.T) {
		checkLateOriginals(t, true, func(_ *cluster, _ []*machine, boot func()) { boot() })
	})
	t.Run("without them, and twice", func(t *testing.T) { // The third member tells them that the log is dropped.
		checkLateOriginals(t, true, func(c *cluster, pair []*machine, boot func()) {
			startCoordinators := c.powerOff(c.all(view.Coordinator)...)
			boot()
			c.Run(20 * s)
			c.powerOff(pair...)()
			startCoordinators()
		})
	})
}

func TestTheSecondsOfAForkAreVoidIfItsOriginalsBootWhenNothingIsLeftOfTheLog(t *testing.T) {
	t.Parallel()
	known.Bug(t, "rebooted-originals-mixed-two-logs")
	checkLateOriginals(t, false, func(_ *cluster, _ []*machine, boot func()) { boot() })
}

func checkLateOriginals(t *testing.T, termsAreKept bool, scenario func(c *cluster, pair []*machine, boot func())) {
	checkCountsOfSeeds(t, seeds(1, 4), func(c *cluster) {
		c.settle()
		c.Run(time.Minute)
		c.forkAndDrop(t, termsAreKept, scenario)
	})
}

// forkAndDrop forks some logs, has them ended and dropped, and then lets the scenario boot the originals.
func (c *cluster) forkAndDrop(t *testing.T, termsAreKept bool, scenario func(c *cluster, pair []*machine, boot func())) {
	members, forkedIn := c.someMembers(), c.Second()+1
	groups := slices.DeleteFunc(c.groupsBeyond(names(members[:2]...)), func(ref control.GroupRef) bool {
		return !slices.Contains(c.view.Groups[ref.Group].Members, members[2].self.Station)
	})
	originals := []*memdisk.Disk{members[0].disk, members[1].disk}
	c.copyCutOffMachines(members[:2])
	folders := snapshotsOf(c, originals)
	if !termsAreKept {
		c.keepNoTerms()
	}
	comeBack := c.powerOff(members[2]) // Beside a dead member, a restart gives the log a successor.
	c.powerOff(members[0])()
	c.Run(30 * s)
	comeBack()
	kept := func(ref control.GroupRef) bool { return !c.view.Groups[ref.Group].HasDropped(ref.Epoch) }
	if !c.await(4*time.Minute, func() bool { return !slices.ContainsFunc(groups, kept) }) && !pairs() {
		t.Errorf("seed %d: the logs were not dropped", c.seed)
	}
	c.powerOff(members[:2]...)
	scenario(c, members[:2], func() { c.bootOn(members, folders) })
	if c.Run(20 * s); pairs() { // They do not fork, so only the counts matter.
		return
	}
	// In some groups the originals have saved nothing.
	reported := slices.DeleteFunc(groups, func(ref control.GroupRef) bool { return len(c.view.Groups[ref.Group].ForkReports) == 0 })
	if len(reported) == 0 || slices.ContainsFunc(reported, func(ref control.GroupRef) bool { return !c.view.Groups[ref.Group].Disputed(forkedIn) }) {
		t.Errorf("seed %d: the fork's second is kept, with reports in the groups %v", c.seed, reported)
	}
}

// endLogsOf gives the logs of three members a successor, by a restart of the first while the last is down.
func (c *cluster) endLogsOf(members []*machine) {
	comeBack := c.powerOff(members[2])
	c.powerOff(members[0])()
	c.Run(15 * s)
	comeBack()
}

// The disks have no record of the log, as in its first seconds or in a folder of 0.5.0.
func TestAForkOfADroppedLogVoidsNoSecondOfAnEarlierLog(t *testing.T) {
	t.Parallel()
	checkCountsOfSeeds(t, seeds(1, 4), func(c *cluster) {
		c.settle()
		c.Run(time.Minute)
		for range 2 {
			c.endLogsOf(c.someMembers())
			c.Run(20 * s)
		}
		logs := maps.Clone(c.view.Groups)
		c.forkAndDrop(t, true, func(c *cluster, pair []*machine, boot func()) {
			boot()
			start := c.powerOff(pair...)
			for _, m := range pair {
				must(c.dropRecordedSeals(m))
			}
			start()
		})
		for id, g := range c.view.Groups {
			if first := logs[id].First; first != 0 && g.IsVoid(first-1) {
				t.Errorf("seed %d: group %d has given up %v, and its log began in second %d", c.seed, id, g.Void, first)
			}
		}
	})
}

// It claims one side of a fork that ended when the copy was taken. In every other seed it also keeps the log's terms out of the row.
func TestNoSecondIsVoidWhenAStolenMemberClaimsAForkOfADroppedLogAndItsPeerBootsFromAnOldCopy(t *testing.T) {
	t.Parallel()
	checkCountsOfSeeds(t, seeds(1, 4), func(c *cluster) {
		c.settle()
		c.Run(time.Minute)
		members, diedIn, spoilsTerms := c.someMembers(), c.Second(), c.seed%2 == 0
		thief, groups := members[0], c.groupsBeyond(names(members[0], members[2]))
		c.Tap = func(from, to string, m wire.Message) {
			if h, ok := m.(*wire.Heartbeat); ok && from == thief.Name && h.Station != nil {
				for _, ref := range groups {
					h.Forks = append(h.Forks, wire.DroppedFork{
						Group: ref.Group, Epoch: ref.Epoch, Own: view.Span{From: 1, Through: diedIn}, Last: view.SavedTerm{Term: 99, Through: 1},
					})
				}
				for _, load := range h.Station.Groups {
					if spoilsTerms && len(load.Terms) > 0 {
						load.Terms[0].Digest++
					}
				}
			}
			c.observe(from, to, m)
		}
		comeBack, folder := c.powerOff(members[2]), c.copyOfFolder(members[2])
		c.powerOff(thief)()
		c.Run(30 * s)
		comeBack()
		kept := func(ref control.GroupRef) bool { return !c.view.Groups[ref.Group].HasDropped(ref.Epoch) }
		if !c.await(4*time.Minute, func() bool { return !slices.ContainsFunc(groups, kept) }) {
			t.Errorf("seed %d: the logs were not dropped", c.seed)
		}
		c.powerOff(members[2])
		c.bootOn(members[2:], []*memdisk.Disk{folder})
		c.Run(10 * s)
		c.demandNoVoid(t)
	})
}

// The originals compare their logs with the third member's when it returns, also if they have started more than once by then.
func TestTheSecondsOfAForkAreVoidIfItsOriginalsRebootTwiceWhileTheThirdMemberIsDown(t *testing.T) {
	t.Parallel()
	checkCountsOfSeeds(t, seeds(1, 8), func(c *cluster) {
		c.settle()
		c.Run(time.Minute)
		members, forkedIn := c.someMembers(), c.Second()+1
		groups := slices.DeleteFunc(c.groupsBeyond(names(members[:2]...)), func(ref control.GroupRef) bool {
			return !slices.Contains(c.view.Groups[ref.Group].Members, members[2].self.Station)
		})
		originals := []*memdisk.Disk{members[0].disk, members[1].disk}
		c.copyCutOffMachines(members[:2])
		folders := []*memdisk.Disk{memdisk.New(c.Random.Uint64()), memdisk.New(c.Random.Uint64())}
		for i, folder := range folders {
			folder.Rollback(originals[i].Snapshot())
		}
		c.powerOff(members...)
		c.bootOn(members, folders)
		c.Run(20 * s)
		c.powerOff(members[:2]...)()
		c.Run(5 * s)
		c.start(members[2])
		c.Run(20 * s)
		for _, ref := range groups {
			if g := c.view.Groups[ref.Group]; len(g.ForkReports) > 0 && !g.Disputed(forkedIn) {
				t.Errorf("seed %d: group %d has kept the fork's second, with %d reports", c.seed, ref.Group, len(g.ForkReports))
			}
		}
	})
}

// bootOn boots the first machines, one for each folder.
func (c *cluster) bootOn(machines []*machine, folders []*memdisk.Disk) {
	for i, folder := range folders {
		machines[i].self.Socket++
		c.startOn(machines[i], machines[i].Name, folder)
	}
}

func TestNoSecondIsVoidWhenTheCopiesOfOriginalsThatStoodStillRestartWhileTheThirdMemberIsDown(t *testing.T) {
	t.Parallel()
	checkCounts(t, func(c *cluster) {
		c.settle()
		c.Run(time.Minute)
		members := c.someMembers()
		start := c.powerOff(c.all(view.Coordinator)...)
		c.Run(10 * s)
		c.After(s, start)
		bringBack := c.stallAndCopy(members[:2], 0)
		c.powerOff(members[2])
		startCopies := c.powerOff(members[:2]...)
		bringBack()
		startCopies()
		c.Run(8 * s)
		c.demandNoVoid(t)
	})
}

func TestTheSecondsOfABriefForkAreVoidIfItsLogCanNoLongerBeCompared(t *testing.T) {
	t.Parallel()
	checkCounts(t, func(c *cluster) {
		c.settle()
		c.Run(time.Minute)
		members, forkedIn := c.someMembers(), c.Second()+1
		groups := c.groupsBeyond(names(members[:2]...))
		bringBack := c.stallAndCopy(members[:2], s)
		c.keepNoTerms()
		comeBack := c.powerOff(members[2])
		c.powerOff(members[0])()
		c.Run(30 * s)
		comeBack()
		c.Run(3 * time.Minute)
		bringBack()
		if !pairs() && !slices.ContainsFunc(groups, func(ref control.GroupRef) bool { return c.view.Groups[ref.Group].Disputed(forkedIn) }) {
			t.Errorf("seed %d: no group has given up the fork's second", c.seed)
		}
	})
}

// keepNoTerms has the rows keep nothing of the logs that are dropped, as when many have ended since.
func (c *cluster) keepNoTerms() {
	c.Tap = func(from, to string, m wire.Message) {
		if h, ok := m.(*wire.Heartbeat); ok && h.Station != nil {
			for i := range h.Station.Groups {
				h.Station.Groups[i].Terms = nil
			}
		}
		c.observe(from, to, m)
	}
}

func TestTheSecondsOfABriefForkAreIncompleteOnceTheCutHeals(t *testing.T) {
	t.Parallel()
	checkCounts(t, func(c *cluster) {
		c.settle()
		c.Run(time.Minute)
		c.stallAndCopy(c.someMembers()[:2], 3*s)()
	})
}

func TestTheSecondsOfAForkedLogAreIncompleteIfItsMembersHaveRestartedSince(t *testing.T) {
	t.Parallel()
	checkCounts(t, func(c *cluster) {
		rejoin := c.copyTwoCutOffMachines()
		c.restartFromSnapshots()
		rejoin()
		c.Run(12 * s)
		if !pairs() && !slices.ContainsFunc(slices.Collect(maps.Values(c.view.Groups)), func(g view.Group) bool { return len(g.Void) > 0 }) {
			t.Errorf("seed %d: no second is void", c.seed)
		}
	})
}

// restartFromSnapshots leaves no member that has the entries so far.
func (c *cluster) restartFromSnapshots() {
	c.Run(3 * time.Minute)
	c.powerOff(c.all(view.Station)...)()
	c.Run(20 * s)
}

func TestNoSecondIsVoidWhenTheOriginalsStoodStillLongAgoAfterAnElectionWithoutCoordinators(t *testing.T) {
	t.Parallel()
	checkCounts(t, func(c *cluster) {
		c.settle()
		c.Run(time.Minute)
		members := c.someMembers()
		start := c.powerOff(c.all(view.Coordinator)...)
		for _, m := range members {
			m.Pause()
			c.Run(4 * s)
			m.Resume()
			c.Run(4 * s)
		}
		c.After(s, start)
		bringBack := c.stallAndCopy(members[:2], 0)
		c.restartFromSnapshots()
		bringBack()
		c.demandNoVoid(t)
	})
}

func TestNoSecondIsVoidWhenTheOriginalsStoodStillDuringAnOutageOfTheCoordinatorsAndTheirLogHasEnded(t *testing.T) {
	t.Parallel()
	checkCounts(t, func(c *cluster) {
		c.settle()
		c.Run(time.Minute)
		members := c.someMembers()
		start := c.powerOff(c.all(view.Coordinator)...)
		c.Run(10 * s)
		c.After(s, start)
		bringBack := c.stallAndCopy(members[:2], 0)
		comeBack := c.powerOff(members[2]) // Beside a dead member, a restart gives the log a successor.
		c.powerOff(members[0])()
		c.Run(30 * s)
		comeBack()
		c.Run(3 * time.Minute)
		bringBack()
		c.demandNoVoid(t)
	})
}

func TestNoSecondIsVoidWhenTheOriginalsStoodStillDuringAnOutageOfTheCoordinatorsAndTwoLogsHaveEnded(t *testing.T) {
	t.Parallel()
	checkCounts(t, func(c *cluster) {
		c.settle()
		c.Run(time.Minute)
		members := c.someMembers()
		start := c.powerOff(c.all(view.Coordinator)...)
		c.Run(10 * s)
		c.After(s, start)
		bringBack := c.stallAndCopy(members[:2], 0)
		for range 2 {
			comeBack := c.powerOff(members[2])
			c.powerOff(members[0])()
			c.Run(30 * s)
			comeBack()
			c.Run(3 * time.Minute)
		}
		bringBack()
		c.demandNoVoid(t)
	})
}

func TestNoSecondIsVoidWhenAStolenThirdMemberClaimsAFork(t *testing.T) {
	t.Parallel()
	checkCounts(t, func(c *cluster) {
		c.settle()
		c.Run(time.Minute)
		members := c.someMembers()
		bringBack := c.stallAndCopy(members[:2], 0)
		c.Tap = func(from, to string, m wire.Message) {
			if h, ok := m.(*wire.Heartbeat); ok && from == members[2].Name && h.Station != nil {
				for _, load := range h.Station.Groups {
					for i := range load.Compared {
						load.Compared[i].Forked = true
					}
				}
			}
			c.observe(from, to, m)
		}
		bringBack()
		c.demandNoVoid(t)
	})
}

// It says what an honest member would if copies of the other two had run beside it.
func TestNoSecondIsVoidWhenAStolenMemberPosesAsTheOtherSideOfAFork(t *testing.T) {
	t.Parallel()
	known.Bug(t, "good-seconds-were-taken-for-a-fork")
	checkCounts(t, func(c *cluster) {
		c.settle()
		c.Run(time.Minute)
		members := c.someMembers()
		c.Tap = func(from, to string, m wire.Message) {
			if r, ok := m.(*wire.Raft); ok && from == members[2].Name {
				for _, status := range r.Statuses {
					for i := range status.SavedTerms {
						status.SavedTerms[i].Through = 1
					}
				}
			}
			c.observe(from, to, m)
		}
		c.powerOff(members[:2]...)()
		c.Run(10 * s)
		c.demandNoVoid(t)
	})
}

// It tells a peer that starts that their logs have differed from the beginning, and tells the coordinators the same.
func TestAStolenMemberThatPosesAsTheOtherSideOfAForkVoidsNoSecondLongBeforeItsPeerStopped(t *testing.T) {
	t.Parallel()
	for name, run := range map[string]struct {
		downFor time.Duration
		emptied bool
	}{"at once": {}, "after a while": {downFor: 40 * s}, "with an empty disk": {emptied: true}} {
		t.Run(name, func(t *testing.T) {
			checkCounts(t, func(c *cluster) {
				c.replaceAfter = time.Hour
				c.settle()
				c.Run(2 * time.Minute)
				members, stoppedIn := c.someMembers(), c.Second()
				peer, thief := members[0], members[2]
				start := c.powerOff(peer)
				c.Run(run.downFor)
				if run.emptied {
					peer.disk, peer.cluster = memdisk.New(c.Random.Uint64()), ""
				}
				start()
				c.poseAsAFork(thief, peer)
				c.Run(15 * s)
				c.demandNoVoidLongBefore(t, stoppedIn)
			})
		})
	}
}

// A row has no record of a log that has ended, so the peer must keep its own.
func TestAStolenMemberThatPosesAsTheOtherSideOfAForkVoidsNoOldSecondOfALogThatHasEnded(t *testing.T) {
	t.Parallel()
	for name, emptied := range map[string]bool{"with its disk": false, "with an empty disk": true} {
		t.Run(name, func(t *testing.T) {
			checkCountsOfSeeds(t, seeds(1, 4), func(c *cluster) {
				c.replaceAfter = time.Hour
				c.settle()
				c.Run(time.Minute)
				members, endedIn := c.someMembers(), c.Second()
				peer, thief := members[1], members[2]
				c.endLogsOf(members)
				if c.Run(3 * s); emptied {
					c.restartEmpty(peer)
				}
				c.Run(6 * s)
				c.powerOff(peer)()
				c.poseAsAFork(thief, peer)
				c.Run(15 * s)
				c.demandNoVoidLongBefore(t, endedIn)
			})
		})
	}
}

func TestAStolenMemberThatPosesAsTheOtherSideOfAForkVoidsNoOldSecondAtAnUpgrade(t *testing.T) {
	t.Parallel()
	known.Bug(t, "good-seconds-were-taken-for-a-fork")
	checkCounts(t, func(c *cluster) {
		c.replaceAfter = time.Hour
		c.settle()
		c.Run(2 * time.Minute)
		members, stoppedIn := c.someMembers(), c.Second()
		peer, thief := members[0], members[2]
		start := c.powerOff(peer)
		if err := c.dropRecordedSeals(peer); err != nil {
			t.Errorf("seed %d: rewriting the logs: %v", c.seed, err)
		}
		start()
		c.poseAsAFork(thief, peer)
		c.Run(15 * s)
		c.demandNoVoidLongBefore(t, stoppedIn)
	})
}

// Its report and the peer's have the log dropped. The member that returns then takes its own disk for one side.
func TestAStolenMemberThatPosesAsTheOtherSideOfAForkVoidsNoLastSecondOfAMemberThatWasDown(t *testing.T) {
	t.Parallel()
	known.Bug(t, "good-seconds-were-taken-for-a-fork")
	checkCounts(t, func(c *cluster) {
		c.replaceAfter = time.Hour
		c.settle()
		c.Run(time.Minute)
		members, diedIn := c.someMembers(), c.Second()
		peer, thief := members[0], members[1]
		comeBack := c.powerOff(members[2])
		c.Run(time.Minute)
		restartedIn := c.Second()
		c.powerOff(peer)()
		c.poseAsAFork(thief, peer)
		pose := c.Tap
		c.Tap = func(from, to string, m wire.Message) {
			if c.Second() < restartedIn+15 {
				pose(from, to, m)
			} else {
				c.observe(from, to, m)
			}
			if h, ok := m.(*wire.Heartbeat); ok && from == thief.Name && h.Station != nil {
				for i := range h.Station.Groups {
					if load := &h.Station.Groups[i]; load.Epoch == 0 && slices.Contains(c.view.Groups[load.Group].Stations(), peer.self.Station) {
						load.Lost, load.Sealed, load.Newest = true, diedIn, diedIn
					}
				}
			}
		}
		c.Run(40 * s)
		comeBack()
		c.Run(10 * s)
		c.demandNoVoidLongBefore(t, restartedIn)
	})
}

// dropRecordedSeals writes a stopped station's logs again without the field that 0.5.0 did not have.
func (c *cluster) dropRecordedSeals(m *machine) error {
	folder, err := m.disk.Sub("logs")
	if err != nil {
		return err
	}
	log, records, err := wal.Open(folder, m.self.Station, c.Random.Uint64())
	if err != nil {
		return err
	}
	for _, r := range records {
		r.Base.Recorded = 0
	}
	records = append(records, wal.Record{Runs: log.Runs(), Signed: log.Signed()})
	return errors.Join(log.Append(records, true), log.Close())
}

func (c *cluster) demandNoVoidLongBefore(t *testing.T, stoppedIn reading.Second) {
	for id, g := range c.view.Groups {
		if slices.ContainsFunc(g.Void, func(void view.Span) bool { return void.From < stoppedIn-30 }) {
			t.Errorf("seed %d: the peer stopped in second %d, and group %d has given up %v", c.seed, stoppedIn, id, g.Void)
		}
	}
}

func (c *cluster) poseAsAFork(thief, peer *machine) {
	logs := maps.Clone(c.view.Groups)
	isClaimed := func(id city.StationID, epoch uint32) bool {
		log, _ := logs[id].Log(epoch)
		return slices.Contains(log.Members, peer.self.Station)
	}
	c.Tap = func(from, to string, m wire.Message) {
		if r, ok := m.(*wire.Raft); ok && from == thief.Name && to == peer.Name {
			for i, status := range r.Statuses {
				if isClaimed(status.Group, status.Epoch) {
					r.Statuses[i].SavedTerms, r.Statuses[i].Jumps = nil, []view.Jump{{From: 1, Through: c.Second(), Term: 1}}
				}
			}
		}
		if h, ok := m.(*wire.Heartbeat); ok && from == thief.Name && h.Station != nil {
			for i, load := range h.Station.Groups {
				if isClaimed(load.Group, load.Epoch) {
					h.Station.Groups[i].ForkedAt = 1
				}
			}
		}
		c.observe(from, to, m)
	}
}

func TestNoSecondIsVoidWhenTheOriginalsOfTwoCopiedMachinesHaveStoodStill(t *testing.T) {
	t.Parallel()
	checkCounts(t, func(c *cluster) { c.copyTwoStalledMachines(t, 0) })
}

func TestNoSecondIsVoidWhenTheOriginalsHaveStoodStillDuringAnOutageOfTheCoordinators(t *testing.T) {
	t.Parallel()
	checkCounts(t, func(c *cluster) { c.copyTwoStalledMachines(t, 10*s) })
}

// copyTwoStalledMachines cuts off two members, each alone, and boots copies. The originals add nothing more, so the log does not fork.
func (c *cluster) copyTwoStalledMachines(t *testing.T, coordinatorsDownFor time.Duration) {
	c.settle()
	c.Run(time.Minute)
	pair := c.someMembers()[:2]
	if coordinatorsDownFor > 0 {
		start := c.powerOff(c.all(view.Coordinator)...)
		c.Run(coordinatorsDownFor)
		c.After(s, start)
	}
	c.stallAndCopy(pair, 0)()
	c.demandNoVoid(t)
}

// stallAndCopy cuts off two members together, and after some time from each other too. It then boots copies of their machines.
func (c *cluster) stallAndCopy(pair []*machine, togetherFor time.Duration) (bringBack func()) {
	var folders []*memdisk.Disk
	rejoin := sim.Isolate(hostsOf(pair)...)
	if togetherFor > 0 {
		folders = []*memdisk.Disk{c.copyOfFolder(pair[0]), c.copyOfFolder(pair[1])}
		c.Run(togetherFor)
	}
	heal := c.Impair(sim.Across(pair[0].Name, pair[1].Name), sim.Conditions{Cut: true})
	c.Run(10 * s)
	wake := pair[1].Supersede(func(error) {}) // It sleeps, so that only the copies meet.
	heal()
	for i, m := range pair {
		if togetherFor == 0 {
			folders = append(folders, c.copyOfFolder(m))
		}
		m.self.Socket++
		c.startOn(m, m.Name, folders[i])
	}
	c.Run(20 * s)
	return func() {
		if len(c.city.Stations) >= 5 { // The two then get no lease from each other, and can only commit what was pending.
			wake()
			c.Run(5 * s)
		}
		rejoin()
		c.Run(5 * s)
		wake()
		c.Run(12 * s)
	}
}

func (c *cluster) demandNoVoid(t *testing.T) {
	for id, g := range c.view.Groups {
		if len(g.Void) > 0 {
			t.Errorf("seed %d: group %d has given up %v", c.seed, id, g.Void)
		}
	}
}

// twoFoldersAreMoved moves two members at once. They wait until an operator says of one folder that it is no copy, and lose nothing.
func (c *cluster) twoFoldersAreMoved() {
	c.settle()
	pair := c.someMembers()[:2]
	c.announce("the folders of %v are moved", names(pair...))
	for _, m := range pair {
		m.Kill()
	}
	for _, m := range pair {
		c.startOn(m, m.Name+"'", m.disk)
	}
	c.Run(c.Between(5*s, 15*s))
	pair[0].Kill()
	logs, err := pair[0].disk.Sub("logs")
	must(err)
	must(disk.WriteFile(logs, city.MovedFile, nil))
	c.start(pair[0])
}

func TestSavingResumesInTimeAfterARebootBesideADeadMember(t *testing.T) {
	t.Parallel()
	checkRebootBesideADeadMember(t, func(c *cluster) { c.Run(5 * s) })
}

func TestSavingResumesInTimeAfterAnInstantRebootBesideADeadMember(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-reboot-delayed-a-successor")
	checkRebootBesideADeadMember(t, func(c *cluster) { c.Run(0) })
}

func TestSavingResumesInTimeAfterARebootBesideADeadMemberUnderANewLeader(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-reboot-delayed-a-successor")
	checkRebootBesideADeadMember(t, func(c *cluster) {
		old := c.leader()
		old.Kill()
		c.await(resumeLimit, func() bool { return c.leader() != old })
		c.start(old)
	})
}

func checkRebootBesideADeadMember(t *testing.T, whileItBoots func(*cluster)) {
	checkSeeds(t, 12, func(c *cluster) {
		c.replaceAfter = time.Minute
		c.runScenario(func(c *cluster) {
			if c.settle(); len(c.city.Stations) < 5 {
				return // The dead and the rebooted are half of the grantors.
			}
			members := c.someMembers()
			members[1].self.Socket = 1
			crash(c, members[1])()
			c.settle()
			c.Run(15 * s)
			comeBack := powerLoss(c, members[0])
			c.Run(c.Between(0, 3*s))
			boot := powerLoss(c, members[1])
			whileItBoots(c)
			members[1].self.Socket = 2
			boot()
			c.demandProgress(members[0])
			comeBack()
		})
	}, nil)
}

// cityRebootsButOneStation cuts the power of all machines, and one station stays down. The others must go on within half a minute.
// A city of under seven stations may have to be told that no machine is a copy, which must lose nothing.
func (c *cluster) cityRebootsButOneStation() {
	c.settle()
	for _, m := range c.machines {
		m.self.Socket = 1
	}
	c.powerOff(c.machines...)()
	c.settle()
	c.Run(5 * s)
	dead := pick(c, c.all(view.Station)...)
	c.announce("all machines lose power, and all but %s boot again", dead.Name)
	c.powerOff(c.machines...)
	for _, m := range c.machines {
		if m.self.Socket = 2; m != dead {
			c.start(m)
		}
	}
	waiting := func() (groups []control.GroupRef) {
		for _, id := range slices.Sorted(maps.Keys(c.view.Groups)) {
			if g := c.view.Groups[id]; len(g.Rebooted) > 0 {
				groups = append(groups, control.GroupRef{Group: id, Epoch: g.Epoch})
			}
		}
		return groups
	}
	c.Run(30 * s)
	if len(c.city.Stations) < 7 {
		for _, ref := range waiting() {
			c.call(control.Request{ReplaceGroup: &ref, EarlierStopped: true}, func(*control.Reply) {})
		}
		c.Run(10 * s)
	}
	if groups := waiting(); len(groups) > 0 {
		c.violation("the groups %v have not gone on without %s", groups, dead.Name)
	}
	c.start(dead)
}

// A leader runs without the coordinators, is replaced, and learns that from a peer. It then waits for them, but hears nothing more.
func TestASupersededProcessThatWaitsForTheCoordinatorsLeadsNoGroup(t *testing.T) {
	t.Parallel()
	checkCountsOfSeeds(t, seeds(1, 8), func(c *cluster) {
		c.addSpares()
		c.settle()
		m := c.machine(pick(c, c.city.Stations...).ID.Name())
		others := slices.DeleteFunc(slices.Clone(c.view.Groups[m.self.Station].Members), func(id city.StationID) bool { return id == m.self.Station })
		old, peer := m.station, c.machine(others[0].Name())
		start := c.powerOff(c.all(view.Coordinator)...)
		c.Run(15 * s)
		folder := c.copyOfFolder(m)
		rejoin := sim.Isolate(m.Host) // It hears of no election, and its clock stands still, so it still leads when it wakes.
		m.Suspend()
		wake := m.Supersede(func(error) {})
		start()
		c.Run(5 * s)
		m.disk, m.self.Machine = folder, m.Name+"'"
		c.start(m)
		c.settle()

		start = c.powerOff(c.all(view.Coordinator)...)
		rejoin()
		wake()
		if !c.await(10*s, func() bool { return errors.Is(old.Healthy(node.Now{}), replica.ErrSuperseded) }) {
			t.Fatalf("seed %d: no peer has fenced the old process", c.seed)
		}
		c.Run(s)
		c.announce("%v are lost", names(m, peer))
		c.powerOff(m, peer)
		c.abandon(m, peer)
		start()
		c.Run(15 * s)

		claims := map[string]int{}
		c.Tap = func(from, to string, message wire.Message) {
			if from == m.Name && actsAsLeader(m.self.Station, message) {
				claims[fmt.Sprintf("%T", message)]++
			}
			c.observe(from, to, message)
		}
		c.Run(10 * s)
		if m.Superseded() == 0 || len(claims) > 0 {
			t.Errorf("seed %d: %d old processes wait, and have acted as leaders in %v", c.seed, m.Superseded(), claims)
		}
		if !slices.Contains(c.lostGroups(), m.self.Station) {
			t.Errorf("seed %d: the lost group seems to have a leader", c.seed)
		}
	})
}

func actsAsLeader(sender city.StationID, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.LeaseRequest, *wire.CommitNote:
		return true
	case *wire.Acks:
		return slices.ContainsFunc(m.Leaders, func(l wire.Leader) bool { return l.Station == sender })
	case *wire.Heartbeat:
		return m.Station != nil && slices.ContainsFunc(m.Station.Groups, func(g wire.GroupLoad) bool { return g.Leading })
	}
	return false
}
