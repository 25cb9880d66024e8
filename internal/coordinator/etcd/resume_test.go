package etcd

import (
	"net/http"
	"testing"
	"time"
)

func newFive(t *testing.T) *testCluster {
	c := newStoppedTestCluster(t, 5)
	c.start(c.all()...)
	c.awaitAll()
	return c
}

func TestFourOfFiveResumeAfterAPowerCutWhicheverOfTheirDisksIsBad(t *testing.T) {
	for name, damage := range map[string]func(c *testCluster, restore func()){
		"neither":     func(*testCluster, func()) {},
		"emptied":     func(c *testCluster, _ func()) { c.wipe(0) },
		"rolled back": func(_ *testCluster, restore func()) { restore() },
	} {
		t.Run(name, func(t *testing.T) {
			c := newFive(t)
			c.write(3)
			c.stop(0)
			restore := c.backUp(0)
			c.start(0)
			c.awaitAll()
			c.stop(3, 4)
			c.write(10)
			c.stop(0, 1, 2)

			damage(c, restore)
			c.start(0, 3, 4)
			c.expectNoLeader()
			c.start(1)
			c.write(5)
			c.start(2)
			c.awaitAll()
			c.stop(0, 1)
			c.write(1)
		})
	}
}

func TestMembersResumeAlthoughCopyingTakesLongerThanAnElection(t *testing.T) {
	c := newTestCluster(t)
	c.write(3)
	c.stop(0, 1, 2)

	c.copying = func(*http.Request, *http.Response) { time.Sleep(5 * c.configs[0].Election) }
	c.start(0, 1, 2)
	c.write(1)
}

func TestOneOfFiveRestartsEmptyWhileAnotherIsDead(t *testing.T) {
	c := newFive(t)
	c.stop(0)
	for _, member := range []int{1, 2, 1} {
		c.write(3)
		c.stop(member)
		c.wipe(member)
		c.start(member)
		c.awaitRunning(1, 2, 3, 4)
	}
	c.stop(4)
	c.write(1)
}

func TestTwoOfThreeWaitAfterARestartUntilTheThirdIsStartedEmpty(t *testing.T) {
	c := newTestCluster(t)
	c.found("the cluster")
	c.stop(0)
	c.write(3)
	c.stop(1, 2)
	c.start(0, 1)
	c.awaitObstacle(0, "member-2 is down")
	c.expectNoLeader()
	c.wipe(2)
	c.start(2)
	c.write(1)
}

func TestTwoOldDisksWaitForTheThirdAndTakeItsLog(t *testing.T) {
	c := newTestCluster(t)
	c.write(3)
	c.awaitAll()
	c.stop(0, 1, 2)
	restore0, restore1 := c.backUp(0), c.backUp(1)
	c.start(0, 1, 2)
	c.write(3)
	c.awaitAll()
	c.stop(0)
	c.write(1) // so the third has them
	c.stop(1, 2)
	restore0()
	restore1()
	c.start(0, 1)
	c.expectNoLeader()
	c.start(2)
	c.write(1)
}

func TestTwoEmptyDisksStopTheMembersUntilOneIsPutBack(t *testing.T) {
	c := newTestCluster(t)
	c.found("the cluster")
	c.stop(0)
	c.write(3)
	c.stop(1, 2)
	restore := c.backUp(1)
	c.wipe(1)
	c.wipe(2)
	c.start(0, 1, 2)
	c.awaitObstacle(0, "the folders of member-1 and member-2 are empty or damaged")
	c.expectNoLeader()
	c.stop(1)
	restore()
	c.start(1)
	c.write(1)
}

func TestAMemberThatWasOnlyCutOffJoinsTheNewGeneration(t *testing.T) {
	c, routes := newRoutedTestCluster(t, 5)
	c.write(3)
	away := c.awaitAll().member
	a, b := (away+1)%5, (away+2)%5
	c.isolate(away, true)
	routes[away].move("")
	c.stop(a)
	c.start(a)
	c.awaitRunning(a)
	c.write(5)
	routes[away].move(c.configs[away].Listen)
	c.awaitAll()
	c.stop(a, b)
	c.write(1)
}

func TestADeadMemberIsReplacedAtAnotherAddress(t *testing.T) {
	c := newTestCluster(t)
	c.found("the cluster")
	c.stop(0)
	c.write(3)
	c.stop(1, 2)
	c.configs[0].Peers["member-0"] = freeURL(t) // all share the map
	c.wipe(0)
	c.start(0, 1, 2)
	c.awaitAll()
	c.stop(1)
	c.write(1)
}

// Reads, repeated requests and stations' leases all rest on a commit without rows, so only one side may lead.
func TestAMemberAndTheReplacementOfAnotherDoNotLeadBeyondACut(t *testing.T) {
	c := newTestCluster(t)
	c.found("the cluster")
	third, peer := c.awaitAll().others()
	c.stop(third)

	beyond := &testCluster{T: t, terms: make(chan heldTerm, 1000), failed: make(chan error, 100), stops: make([]func(), 3), members: make([]*Embedded, 3)}
	peers := map[string]string{}
	for _, config := range c.configs {
		peers[config.Name], config.Peers = freeURL(t), peers
		beyond.configs = append(beyond.configs, config)
	}
	beyond.configs[peer].Dir = t.TempDir()
	beyond.start(third, peer)
	defer beyond.stop(third, peer)
	beyond.awaitObstacle(third, "is down")
	beyond.expectNoLeader()
	c.write(1)
}

func TestALeaderHandsOverToAPeerThatRuns(t *testing.T) {
	c := newTestCluster(t)
	c.write(1)
	first := c.awaitAll()
	down, up := first.others()
	c.stop(down)
	c.await("the other to lead", func() bool {
		return c.lead().member == up || c.members[first.member].HandOver(t.Context()) && c.lead().member == up
	})
}
