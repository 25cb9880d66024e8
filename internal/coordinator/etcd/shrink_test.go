package etcd

import (
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
)

func runningFive(t *testing.T) *testCluster {
	c := newStoppedTestCluster(t, 5)
	c.start(c.all()...)
	c.awaitVoters(c.all()...)
	c.put("cluster", "a")
	c.write(5)
	return c
}

// awaitVoters waits until some members are the voters, and all have a leader.
func (c *testCluster) awaitVoters(members ...int) {
	c.Helper()
	var names []string
	for _, i := range members {
		names = append(names, c.configs[i].Name)
	}
	c.await("the voters to be "+strings.Join(names, ", "), func() bool {
		return !slices.ContainsFunc(members, func(i int) bool {
			s := c.members[i].status()
			return !s.Running || s.Leaderless || !slices.Equal(s.Voters, names)
		})
	})
	c.lead()
}

// order repeats an order until the leader's seats show it.
func (c *testCluster) order(o Order) {
	c.Helper()
	c.await("the order to be carried out", func() bool {
		leader := c.members[c.lead().member]
		leader.Order(o)
		done := 0
		for _, seat := range leader.Seats() {
			if place, added := o.Add[seat.Name]; added && place == seat.Place && !seat.Removed || slices.Contains(o.Remove, seat.Name) && seat.Removed {
				done++
			}
		}
		return done == len(o.Add)+len(o.Remove)
	})
}

func TestThreeOfFiveGoOnThroughRestartsAndGrowBack(t *testing.T) {
	c := runningFive(t)
	for range 2 { // the second time they have new ids in etcd
		c.stop(0, 1)
		c.awaitVoters(2, 3, 4)
		c.stop(2)
		c.write(5)
		c.wipe(2)
		c.start(2)
		c.awaitVoters(2, 3, 4)
		c.stop(2, 3, 4)
		c.start(2, 3, 4)
		c.write(5)

		c.wipe(0)
		c.start(0, 1)
		c.awaitVoters(c.all()...)
		c.write(5)
	}
	c.stop(3, 4)
	c.write(5)
}

func TestTwoThatWereLeftOutDoNotGoOnWithAnOldDisk(t *testing.T) {
	c := runningFive(t)
	c.stop(2)
	restore := c.backUp(2)
	c.start(2)
	c.awaitVoters(c.all()...)
	c.stop(0, 1)
	c.awaitVoters(2, 3, 4)
	c.stop(3)
	c.write(5)
	c.stop(2, 4)
	restore() // so only member 4 has the last writes

	c.start(0, 1, 2, 3)
	c.awaitObstacle(0, "member-4 is down")
	c.expectNoLeader()
	c.start(4)
	c.awaitVoters(c.all()...)
}

func TestMembersAreMovedAndRemovedByOrderWhateverTheFlagsSay(t *testing.T) {
	c := runningFive(t)
	c.stop(0, 1)
	c.awaitVoters(2, 3, 4)
	peers, moved := maps.Clone(c.configs[0].Peers), map[string]Place{}
	for i := range 2 {
		name, url := c.configs[i].Name, freeURL(t)
		peers[name], c.configs[i].Peers, c.configs[i].Dir = url, peers, t.TempDir()
		moved[name] = Place{Address: name, EtcdAddress: strings.TrimPrefix(url, "http://")}
	}
	for i := range 2 {
		c.configs[i].Addresses = map[string]string{"member-0": "member-0", "member-1": "member-1"}
	}
	c.start(0, 1)
	c.order(Order{Add: moved})
	c.awaitVoters(c.all()...)

	c.stop(c.all()...)
	c.start(0, 1, 2, 3) // the last two have the old URLs in their flags
	c.write(5)
	c.order(Order{Remove: []string{"member-4"}})
	c.awaitVoters(0, 1, 2, 3)
	leader := c.lead().member
	c.order(Order{Remove: []string{c.configs[leader].Name}})
	c.awaitObstacle(leader, "has been removed")
	c.start(4)
	c.awaitObstacle(4, "has been removed")
	c.write(5)
}

func TestAMemberWhoseDiskWentBackWhileItRanIsNotSureOfItsLog(t *testing.T) {
	c := runningFive(t)
	c.stop(2)
	restore := c.backUp(2)
	c.start(2)
	c.awaitVoters(c.all()...)
	c.write(5)
	must(t, os.Rename(c.configs[2].Dir, c.configs[2].Dir+"-in-use"))
	restore()
	c.stop(0, 1)
	c.await("it to leave Raft, for the others to shrink", func() bool { return c.members[2].status().Waiting })
	if s := c.members[2].status(); s.Stay.Runs != nil {
		t.Fatalf("it vouches for its log: %+v", s)
	}
	c.expectNoLeader()
	c.start(0)
	c.write(5)
}
