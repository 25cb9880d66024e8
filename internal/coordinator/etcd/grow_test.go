package etcd

import (
	"errors"
	"maps"
	"testing"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// threeOfFive runs three members that know nothing of the other two. setSize changes that for their next start.
func threeOfFive(t *testing.T) (c *testCluster, setSize func(size int, members ...int)) {
	c = newStoppedTestCluster(t, 5)
	five := c.configs[0].Peers
	three := maps.Clone(five)
	delete(three, c.configs[3].Name)
	delete(three, c.configs[4].Name)
	setSize = func(size int, members ...int) {
		for _, i := range members {
			c.configs[i].Peers = map[int]map[string]string{3: three, 5: five}[size]
		}
	}
	setSize(3, 0, 1, 2)
	c.start(0, 1, 2)
	c.awaitRunning(0, 1, 2)
	c.put("cluster", "a")
	c.write(5)
	return c, setSize
}

func TestThreeGrowToFiveOnlyWithAllThreeAndLoseNoWrite(t *testing.T) {
	c, setSize := threeOfFive(t)
	c.stop(0)
	restore := c.backUp(1)
	c.start(0)
	c.awaitRunning(0, 1, 2)
	c.stop(0)
	c.write(5)
	c.stop(1, 2)
	restore() // so only member 2 has the last writes

	setSize(5, 0, 1)
	c.start(0, 1, 3, 4)
	c.awaitObstacle(0, "member-2 is down")
	c.expectNoLeader()

	setSize(5, 2)
	c.start(2)
	c.awaitAll()
	c.stop(1, 2) // the new two count
	c.write(5)
	c.stop(c.all()...)
	c.wipe(0)
	c.start(0, 1, 3, 4)
	c.write(5)
}

func TestGrowthThatIsInterruptedGoesOn(t *testing.T) {
	c, setSize := threeOfFive(t)
	c.stop(c.all()...)
	setSize(5, 0, 1, 2)
	for wait := 20 * time.Millisecond; wait < time.Second; wait += wait / 2 {
		c.start(c.all()...)
		time.Sleep(wait)
		c.stop(c.all()...)
	}
	c.start(c.all()...)
	c.awaitAll()
	c.stop(0, 1)
	c.write(5)
}

func TestAFolderOfFiveThatIsStartedAsOneOfThreeIsStillOneOfFive(t *testing.T) {
	c, setSize := threeOfFive(t)
	c.stop(c.all()...)
	restore := []func(){c.backUp(1), c.backUp(2)}
	setSize(5, 0, 1, 2)
	c.start(c.all()...)
	c.awaitAll()
	c.write(5)
	c.stop(c.all()...)
	setSize(3, 0, 1, 2)
	restore[0]()
	restore[1]()
	c.start(0, 1, 2)
	c.awaitObstacle(1, "4 of the 5")
	c.expectNoLeader()
	c.start(3, 4)
	c.write(5)
}

// Before 0.10.0 a folder had only etcd's own list of members.
func TestAnEarlierFolderOfFiveIsNotStartedAsOneOfThree(t *testing.T) {
	c, setSize := threeOfFive(t)
	c.stop(c.all()...)
	setSize(5, 0, 1, 2)
	c.start(c.all()...)
	c.awaitAll()
	c.stop(c.all()...)
	must(t, updateDatabase(memberFolder(c.configs[0].Dir).path("snap", "db"), func(tx *bbolt.Tx) error {
		return tx.Bucket(schema.Meta.Name()).Delete(membershipKey)
	}))
	setSize(3, 0)
	c.start(0)
	select {
	case err := <-c.failed:
		if !errors.Is(err, errTooFewPeers) {
			t.Fatal(err)
		}
	case <-time.After(waitLimit):
		t.Fatal("it runs, and would take its folder for a damaged one")
	}
}
