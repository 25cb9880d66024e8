package etcd

import (
	"errors"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/platform/wire"
)

func (c *testCluster) await(what string, happened func() bool) {
	c.Helper()
	for deadline := time.Now().Add(waitLimit); !happened(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatal("still waiting for ", what)
		}
	}
}

// awaitAllInSync waits until the witnesses know that the three members, as they now run, are in sync. It returns the
// leader, since asking for that again is a commit, which leaves out a member that happens to be slow.
func (c *testCluster) awaitAllInSync() heldTerm {
	c.Helper()
	c.await("all to be in sync", func() bool {
		c.lead()
		return c.allInSync()
	})
	return c.leader
}

func (c *testCluster) allInSync() bool {
	c.witness.mu.Lock()
	defer c.witness.mu.Unlock()
	for _, e := range c.members {
		if c.witness.record.InSync.Runs[e.config.Name] != e.status().Run {
			return false
		}
	}
	return true
}

// force gives the operator's order once one of the members asks for it.
func (c *testCluster) force(a, b int) {
	c.Helper()
	c.await("the need for an operator", func() bool { return c.members[a].Force() || c.members[b].Force() })
}

func TestTwoMembersResumeAfterAPowerCutWhicheverOfTheirDisksIsBad(t *testing.T) {
	for name, damage := range map[string]func(c *testCluster, member int, restore func()){
		"neither":     func(*testCluster, int, func()) {},
		"emptied":     func(c *testCluster, member int, _ func()) { c.wipe(member) },
		"rolled back": func(_ *testCluster, _ int, restore func()) { restore() },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			c.write(3)
			bad, good := c.others()
			lost := 3 - bad - good
			c.stop(bad)
			restore := c.backUp(bad)
			c.start(bad)
			c.awaitAllInSync()
			c.write(10)
			c.awaitAllInSync()
			c.stop(0, 1, 2)

			damage(c, bad, restore)
			c.start(bad, good)
			c.write(5)
			c.start(lost)
			c.awaitAllInSync()
			c.stop(good)
			c.write(1)
		})
	}
}

func TestTwoMembersResumeAlthoughCopyingTakesLongerThanAnElection(t *testing.T) {
	c := newTestCluster(t)
	c.write(3)
	c.awaitAllInSync()
	c.stop(0, 1, 2)

	c.copying = func(*http.Request, *http.Response) { time.Sleep(5 * c.configs[0].Election) }
	c.start(0, 1)
	c.write(1)
}

func TestAMemberRestartsEmptyWhileAnotherIsDead(t *testing.T) {
	c := newTestCluster(t)
	c.write(3)
	c.awaitAllInSync()
	c.stop(0)
	for _, member := range []int{1, 2, 1} {
		c.write(3)
		c.stop(member)
		c.wipe(member)
		c.start(member)
	}
	c.write(1)
}

func TestAMemberIsInSyncAgainIfItIsNoSlowerThanTheOther(t *testing.T) {
	c := newStoppedTestCluster(t)
	c.farAway = c.configs[0].Election / 4
	c.start(0, 1, 2)
	c.write(3)
	member, _ := c.others()
	c.stop(member)
	c.write(3)
	c.start(member)
	c.awaitRunning(member)
	c.await("all to be in sync without a further write", c.allInSync)
}

func TestAMemberThatNeverStoppedVouchesForOneThatWasOutOfSync(t *testing.T) {
	c := newTestCluster(t)
	c.write(3)
	c.awaitAllInSync()
	c.stop(0)
	c.write(3)
	c.stop(1)
	c.start(0)
	c.write(1)
}

func TestTwoMembersThatMayLackWritesWaitForTheOperator(t *testing.T) {
	c := newTestCluster(t)
	c.write(3)
	c.awaitAllInSync()
	c.stop(0)
	c.write(3)
	c.stop(1, 2)
	c.start(0, 1)
	c.await("advice", func() bool { return strings.Contains(c.members[0].Obstacle(), "may have changes") })
	c.expectNoLeader()
	c.force(0, 1)
	c.write(1)
}

func TestTwoOldDisksAreExposedByANodesRevision(t *testing.T) {
	c := newTestCluster(t)
	c.write(3)
	c.awaitAllInSync()
	c.stop(0, 1, 2)
	restore0, restore1 := c.backUp(0), c.backUp(1)
	c.start(0, 1, 2)
	c.write(3)
	c.awaitAllInSync()
	c.witness.revision.Store(5)
	c.stop(0, 1, 2)
	restore0()
	restore1()
	c.start(0, 1)
	c.await("advice", func() bool { return strings.Contains(c.members[0].Obstacle(), "may have changes") })
	c.start(2)
	c.write(1)
}

func TestTwoMembersAcknowledgeNothingThatTheWitnessesDoNotKnowOf(t *testing.T) {
	c := newTestCluster(t)
	leader := c.awaitAllInSync()
	a, b := leader.others()
	c.witness.down.Store(true)
	c.stop(a)
	committed := make(chan error, 1)
	go func() { committed <- leader.Commit([]Row{{"row", []byte("x")}}) }()
	select {
	case err := <-committed:
		if err == nil {
			t.Fatal("the write was acknowledged")
		}
	case <-time.After(5 * c.configs[0].Election):
		c.force(leader.member, b)
		<-committed
	}
}

func TestAMemberThatWasOnlyCutOffJoinsTheNewGeneration(t *testing.T) {
	c, routes := newRoutedTestCluster(t)
	c.write(3)
	a, b := c.awaitAllInSync().others()
	away := 3 - a - b
	c.isolate(away, true)
	routes[away].move("")
	c.stop(a)
	c.start(a)
	c.write(5)
	routes[away].move(c.configs[away].Listen)
	c.awaitAllInSync()
	c.stop(b)
	c.write(1)
}

func TestADeadMemberIsReplacedAtAnotherAddress(t *testing.T) {
	c := newTestCluster(t)
	c.write(3)
	c.awaitAllInSync()
	c.stop(0)
	peers := map[string]string{"member-0": freeURL(t), "member-1": c.configs[0].Peers["member-1"], "member-2": c.configs[0].Peers["member-2"]}
	for _, member := range []int{1, 2} {
		c.stop(member)
		c.configs[member].Peers = peers
		c.start(member)
		c.write(3)
	}
	c.wipe(0)
	c.configs[0].Peers = peers
	c.start(0)
	c.awaitAllInSync()
	c.stop(1)
	c.write(1)
}

// Reads, repeated requests and stations' leases all rest on a commit without rows.
func TestALeaderThatTheWitnessesHaveGivenUpConfirmsNothing(t *testing.T) {
	c := newTestCluster(t)
	c.write(1)
	old := c.awaitAllInSync()
	// This is how it looks to a leader that is cut off with one peer, when the third has resumed with that peer's replacement.
	c.stop((old.member + 1) % 3)
	c.witness.Ask(wire.WitnessRequest{Promise: &wire.Promise{Generation: 1000, Run: 1}})
	if old.Commit(nil) == nil {
		t.Error("it confirms its term")
	}
}

func TestALeaderWhoseSetOfTwoIsRecordedConfirmsNothingAfterAForcedResume(t *testing.T) {
	c := newTestCluster(t)
	third, _ := c.awaitAllInSync().others()
	c.stop(third)
	c.write(1)
	// The operator has made the third resume with a replacement of the leader's peer.
	c.witness.Ask(wire.WitnessRequest{Promise: &wire.Promise{Generation: 1000, Run: 1}})
	if c.leader.Commit(nil) == nil {
		t.Error("it confirms its term")
	}
}

func TestALeaderOfTwoWaitsForTheWitnessesUntilOneOrderWaivesThem(t *testing.T) {
	c := newTestCluster(t)
	third, _ := c.awaitAllInSync().others()
	c.stop(third)
	c.write(1)
	c.witness.down.Store(true)
	leader, committed := c.leader, make(chan error, 1)
	go func() { committed <- errors.Join(leader.Commit([]Row{{"row", []byte("x")}}), leader.Commit(nil)) }()
	ordered := false
	c.await("both commits", func() bool {
		ordered = ordered || c.members[leader.member].Force()
		return len(committed) > 0
	})
	if <-committed == nil && !ordered {
		t.Error("the write was acknowledged")
	}
}

func TestOneSideLeadsAfterAResumeThatWasForcedWithoutTheWitnesses(t *testing.T) {
	known.Intermittent(t, "deposed-leader-confirms")
	c := newTestCluster(t)
	c.write(1)
	third, peer := c.awaitAllInSync().others()
	c.stop(third)

	// Beyond a cut, which the stations are not, the third is given a replacement of the leader's peer.
	beyond := &testCluster{T: t, configs: c.configs, terms: make(chan heldTerm, 1000), failed: make(chan error, 100), saved: map[string]string{}}
	beyond.witness.down.Store(true)
	peers := map[string]string{}
	for i := range beyond.configs {
		config := &beyond.configs[i]
		peers[config.Name], config.Peers, config.Witnesses = freeURL(t), peers, &beyond.witness
	}
	beyond.configs[peer].Dir = t.TempDir()
	beyond.start(third, peer)
	defer beyond.stop(third, peer)
	beyond.force(third, peer)
	beyond.write(2)
	if c.leader.Commit(nil) == nil {
		t.Error("both sides lead")
	}
}

func TestALeaderHandsOverToAPeerThatRuns(t *testing.T) {
	c := newTestCluster(t)
	c.write(1)
	first := c.awaitAllInSync()
	down, up := first.others()
	c.stop(down)
	c.await("the other to lead", func() bool {
		return c.lead().member == up || c.members[first.member].HandOver(t.Context()) && c.lead().member == up
	})
}

func TestAnOrderEndsWhenTheWitnessesReplyAgain(t *testing.T) {
	c := newTestCluster(t)
	c.awaitAllInSync()
	c.stop(0, 1, 2)
	c.witness.down.Store(true)
	c.start(0, 1)
	c.force(0, 1)
	c.write(1)
	c.witness.down.Store(false)
	c.await("the witnesses to be needed again", func() bool {
		c.writeForAUser()
		set := c.leader.inSync
		set.mu.Lock()
		defer set.mu.Unlock()
		return set.answered
	})
	c.witness.Ask(wire.WitnessRequest{Promise: &wire.Promise{Generation: 10_000, Run: 1}})
	if c.leader.Commit(nil) == nil {
		t.Error("it confirms its term")
	}
}

func TestATermIsForcedFromAnOrderUntilTheWitnessesReply(t *testing.T) {
	c := newTestCluster(t)
	if c.awaitAllInSync().Forced() {
		t.Error("it is forced before any order")
	}
	c.stop(0, 1, 2)
	c.witness.down.Store(true)
	c.start(0, 1)
	c.force(0, 1)
	if c.write(1); !c.leader.Forced() {
		t.Error("it is not forced after the order")
	}
	c.witness.down.Store(false)
	c.await("the term to be forced no longer", func() bool {
		c.writeForAUser()
		return !c.leader.Forced()
	})
}

func TestATermSaysWhetherItLacksACoordinator(t *testing.T) {
	c := newTestCluster(t)
	third, _ := c.awaitAllInSync().others()
	if c.leader.LacksOne() {
		t.Error("it lacks one while all are in sync")
	}
	c.stop(third)
	if c.write(1); !c.leader.LacksOne() {
		t.Error("it has committed without one, and lacks none")
	}
	c.start(third)
	c.await("the term to lack none", func() bool {
		c.write(1)
		return !c.leader.LacksOne()
	})
}

func TestALeaderOfTwoIsForcedOnceItIsOrderedToDoWithoutTheWitnesses(t *testing.T) {
	c := newTestCluster(t)
	third, _ := c.awaitAllInSync().others()
	c.stop(third)
	c.write(1)
	c.witness.down.Store(true)
	leader, committed := c.leader, make(chan error, 1)
	go func() { committed <- leader.Commit(nil) }()
	c.await("the commit", func() bool {
		c.members[leader.member].Force()
		return len(committed) > 0
	})
	if <-committed == nil && !leader.Forced() {
		t.Error("it confirms its term, and is not forced")
	}
}

// A destination that the later leader has forgotten stops in time if that one is forced, or if the earlier lacks a member.
// Three members need neither an order nor the witnesses.
func TestOneOfTwoLeadersTakesCareWhenCopiesOfAllMembersLeadBeyondACut(t *testing.T) {
	known.Intermittent(t, "a-forgotten-transfer-is-not-waited-for")
	c := newTestCluster(t)
	c.write(1)
	c.awaitAllInSync()
	c.stop(0, 1, 2)
	copies := &testCluster{T: t, configs: c.configs, terms: make(chan heldTerm, 1000), failed: make(chan error, 100), saved: map[string]string{}}
	copies.witness.down.Store(true)
	peers := map[string]string{}
	for i := range copies.configs {
		config := &copies.configs[i]
		peers[config.Name], config.Peers, config.Witnesses, config.Dir = freeURL(t), peers, &copies.witness, t.TempDir()
		must(t, os.CopyFS(config.Dir, os.DirFS(c.configs[i].Dir)))
	}
	c.start(0, 1, 2)
	c.awaitAllInSync()
	copies.start(0, 1, 2)
	defer copies.stop(0, 1, 2)
	copies.write(1)
	time.Sleep(3 * time.Second) // The originals may name seconds for 2.5 s after the copies have begun.
	if !c.lead().LacksOne() && !copies.lead().Forced() {
		t.Error("the originals name seconds in their leases, and the copies start logs without waiting for those")
	}
}
