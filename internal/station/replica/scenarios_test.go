package replica

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// All times in these tests are simulated.
const sec = time.Second

func running(t testing.TB, stations int) *cluster {
	c := newCluster(t, 1, stations)
	c.settle(sec)
	c.run(2*sec + 100*ms - c.now%round) // Between two rounds.
	return c
}

// commitsWithin fails unless a group commits something new.
func (c *cluster) commitsWithin(limit time.Duration, group city.StationID) {
	c.t.Helper()
	before := c.applied(group)
	c.await("the group commits again", limit, func() bool { return c.applied(group) > before })
}

// commitsNothingFor fails if a group commits anything.
func (c *cluster) commitsNothingFor(span time.Duration, group city.StationID) {
	c.t.Helper()
	before := c.applied(group)
	if c.run(span); c.applied(group) != before {
		c.t.Fatalf("group %d committed without a safe majority\n%s", group, c)
	}
}

func (c *cluster) terms() (sum uint64) {
	for _, g := range c.stations[0].host.groups {
		sum += g.log.term
	}
	return sum
}

func TestGroupsOfOneAndTwoWork(t *testing.T) {
	for n := 1; n <= 2; n++ {
		c := running(t, n)
		c.stations[0].powerOff()
		c.stations[0].start()
		c.settle(8 * sec)
	}
}

func TestARoundCostsEachStationFourMessagesAndOneSync(t *testing.T) {
	c := running(t, 3)
	c.run(15 * sec)
	const rounds = 40
	messages, syncs := c.messages, c.stations[0].disk.Stats().Syncs
	c.run(rounds * round)
	if got := c.messages - messages; got != 3*4*rounds {
		t.Errorf("%d messages, want %d", got, 3*4*rounds)
	}
	if got := c.stations[0].disk.Stats().Syncs - syncs; got != rounds {
		t.Errorf("%d syncs, want %d", got, rounds)
	}
}

func TestFollowersOfAQuietGroupStillApplyEverything(t *testing.T) {
	c := running(t, 3)
	c.idle = true
	terms := c.terms()
	c.run(sec)
	if got := c.member(2, 0).applied; got != c.applied(0) {
		t.Errorf("applied %d of %d", got, c.applied(0))
	}
	if c.run(20 * sec); c.terms() != terms {
		t.Error("there was an election")
	}
}

func TestTheNextMemberTakesOverFromALostLeader(t *testing.T) {
	for name, fault := range map[string]struct {
		inject func(*station)
		within time.Duration
	}{
		"killed":         {(*station).kill, 20 * ms},
		"without power":  {(*station).powerOff, 700 * ms},
		"paused":         {func(s *station) { s.pausedUntil = s.now + 5*sec }, 700 * ms},
		"cannot send":    {func(s *station) { s.isolate(0, true, false) }, 700 * ms},
		"cannot receive": {func(s *station) { s.isolate(0, false, true) }, 1200 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			c := running(t, 3)
			fault.inject(c.stations[0])
			c.await("station 1 leads", fault.within, func() bool { return c.leads(1, 0) })
			c.commitsWithin(round, 0)
			c.run(5 * sec)
			c.isolate(0, false, false)
			c.stations[0].start()
			c.settle(6 * sec)
		})
	}
}

func TestStationsStayHealthyWhileLeadershipIsTransferred(t *testing.T) {
	c := running(t, 3)
	c.jitter = 20 * ms
	c.setMembers(0, 1, 0, 2)
	c.await("station 1 leads", 8*sec, func() bool {
		for _, s := range c.stations {
			if err := s.host.Healthy(s.clocks()); err != nil {
				t.Fatalf("station %d: %v", s.id, err)
			}
		}
		return c.leads(1, 0)
	})
}

// A real process may be asked about its health after it has received a message, and before it has advanced.
func TestAStationIsHealthyBetweenHearingOfACommitAndApplyingIt(t *testing.T) {
	c := running(t, 3)
	asked := 0
	c.beforeAdvance = func(s *station) {
		if g := s.host.Group(0); g.applied < g.log.commit {
			asked++
		}
		if err := s.host.Healthy(s.clocks()); err != nil {
			t.Fatalf("station %d: %v", s.id, err)
		}
	}
	c.run(3 * sec)
	if asked == 0 {
		t.Error("no station was asked with a commit left to apply")
	}
}

func TestALeaderWithoutAQuorumResigns(t *testing.T) {
	c := running(t, 3)
	c.isolate(0, true, true)
	c.await("station 0 resigns", 1200*ms, func() bool { return !c.leads(0, 0) })
	if err := c.member(0, 0).Propose([]byte("x")); !errors.Is(err, ErrNotLeading) {
		t.Errorf("got %v", err)
	}
}

func TestAFollowerThatCannotHearDisturbsNobody(t *testing.T) {
	c := running(t, 3)
	term := c.member(0, 0).log.term
	c.cut[[2]city.StationID{0, 1}] = true
	c.run(20 * sec)
	if !c.leads(0, 0) || c.member(0, 0).log.term != term {
		t.Errorf("the leader was deposed\n%s", c)
	}
}

func TestAStallOfTheWholeMachineCausesNoElection(t *testing.T) {
	c := running(t, 3)
	terms := c.terms()
	for range 5 {
		for _, s := range c.stations {
			s.pausedUntil = c.now + 2*sec + c.upTo(100*ms)
		}
		c.run(4 * sec)
	}
	if c.terms() != terms {
		t.Errorf("there was an election\n%s", c)
	}
}

func TestOneSlowDiskDelaysNoCommit(t *testing.T) {
	c := running(t, 3)
	c.stations[0].syncTime = sec
	for range 20 {
		c.run(round - c.now%round - ms)
		c.commitsWithin(20*ms, 0)
	}
}

func TestALeaderIsElectedWhenEveryDiskIsSlow(t *testing.T) {
	c := running(t, 3)
	for _, s := range c.stations {
		s.syncTime = 1500 * ms
	}
	c.stations[0].kill()
	c.run(2 * sec)
	c.commitsWithin(20*sec, 0)
}

func TestALostMemberIsReplacedAndDeletesItsCopyWhenItReturns(t *testing.T) {
	c := running(t, 4)
	c.run(10 * sec)
	c.stations[0].powerOff()
	c.setMembers(0, 1, 2, 3)
	c.await("the newcomer votes", 2*sec, func() bool {
		return c.leads(1, 0) && slices.Equal(c.member(1, 0).Load(node.Now{}).Members, ids{1, 2, 3})
	})
	c.stations[0].start()
	c.settle(6 * sec)
}

func TestCatchingUpOverASlowLinkLeavesRoomForOtherMessages(t *testing.T) {
	c := running(t, 3)
	c.padding = 40 << 10
	c.run(10 * sec)
	c.padding = 0
	c.linkRate = 200 << 10
	c.stations[2].powerOff()
	c.stations[2].disk.Wipe()
	c.stations[2].start()
	if c.settle(20 * sec); c.longestQueue > 500*ms {
		t.Errorf("a message waited %v behind others", c.longestQueue)
	}
}

func TestCatchingUpOverAVeryNarrowLinkDeposesNoLeader(t *testing.T) {
	c := running(t, 3)
	c.padding = 4 << 10
	c.run(10 * sec)
	c.padding = 0
	c.linkRate = 46_000
	c.stations[2].powerOff()
	c.stations[2].disk.Wipe()
	c.stations[2].start()
	if c.settle(30 * sec); c.longestQueue >= limits.ElectionTimeout {
		t.Errorf("a message waited %v behind others", c.longestQueue)
	}
}

func TestAGroupMovesToAllNewMembersAndBack(t *testing.T) {
	c := running(t, 6)
	c.setMembers(0, 3, 4, 5)
	c.settle(15 * sec)
	c.setMembers(0, 0, 1, 2)
	c.settle(15 * sec)
}

func TestANewEpochFencesTheOldOne(t *testing.T) {
	c := running(t, 5)
	c.stations[0].stale, c.stations[1].stale = true, true
	c.setGroup(0, view.Group{Members: ids{2, 3, 4}, InitialMembers: ids{2, 3, 4}, Epoch: 1})
	c.settle(3 * sec)
	c.stations[0].kill()
	c.stations[0].start()
	if c.run(sec); c.member(0, 0) != nil {
		t.Error("a stale view brought the old epoch back")
	}
}

func TestProposalsAreRefusedWhenTooMuchIsUncommitted(t *testing.T) {
	c := running(t, 3)
	c.padding = maxUncommitted / 4
	m := c.member(0, 0).machine.(*machine)
	for range 4 {
		if err := m.propose(); err != nil {
			t.Fatal(err)
		}
	}
	if err := m.propose(); !errors.Is(err, ErrBusy) || m.group.Room() != 0 {
		t.Fatalf("got %v", err)
	}
	c.padding = 0
	c.await("there is room", sec, func() bool { return m.group.Room() > maxUncommitted/2 })
}

func TestCompactedEntriesLeaveTheDiskOfAnIdleStation(t *testing.T) {
	c := running(t, 3)
	c.run(30 * sec)
	c.idle = true
	c.run(sec)
	for _, g := range c.stations[0].host.groups {
		g.Compact(g.applied, []byte("a state."))
	}
	c.run(20 * sec)
	for name, data := range c.stations[0].disk.Snapshot()[""] {
		if bytes.Contains(data, []byte("vehicle")) {
			t.Errorf("%s still holds an entry", name)
		}
	}
}

func TestOneWrongClockMovesNeitherTheSealNorTheClusterTime(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		for wrong := range 3 {
			c := running(t, 3)
			c.stations[wrong].skew = skew
			c.run(sec)
			now, truth := c.stations[0].clocks(), c.stations[(wrong+1)%3].clocks().Wall
			quorumTime, ok := c.member(0, 0).QuorumTime(now)
			if clock := c.stations[0].host.Clock(now); !ok || min(quorumTime, clock) < truth-2 || max(quorumTime, clock) > truth {
				t.Errorf("station %d is off by %v: quorum time %+d ms, clock %+d ms", wrong, skew, quorumTime-truth, clock-truth)
			}
		}
	}
}
