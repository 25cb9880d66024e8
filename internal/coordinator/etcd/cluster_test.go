package etcd

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"
)

// found writes the row that creates a cluster, and waits until every member knows of it.
func (c *testCluster) found(id string) {
	c.Helper()
	c.await("the row to be written", func() bool { return c.lead().Commit([]Row{{"cluster", []byte(id)}}) == nil })
	c.saved["cluster"] = id
	for _, e := range c.members {
		c.await("the members to know their cluster", func() bool { return e.status().Committed })
	}
}

// awaitRefusal waits until a member says that it will not go on with its peers, and checks that it has kept its own log.
func (c *testCluster) awaitRefusal(member int, cluster string) {
	c.Helper()
	e := c.members[member]
	c.await("a refusal", func() bool { return strings.Count(e.Obstacle(), "has the folder of") == 2 || e.status().Running })
	if s := e.status(); s.Running || s.Cluster != cluster {
		c.Fatalf("it has gone on with the others: %+v", s)
	}
}

// beginAgain empties every folder, and starts the members.
func (c *testCluster) beginAgain() {
	for i := range c.members {
		c.wipe(i)
	}
	c.saved = map[string]string{}
	c.start(0, 1, 2)
}

func TestTheFolderOfAFormerClusterNeitherReplacesThePresentLogNorIsReplaced(t *testing.T) {
	c := newTestCluster(t)
	c.found("former")
	c.stop(0, 1, 2)
	c.start(0, 1, 2) // so that its generation is the higher
	c.write(1)
	c.stop(0, 1, 2)
	restore := c.backUp(2)

	c.beginAgain()
	c.found("present")
	c.write(3)
	c.stop(2)
	restore()
	c.start(2)
	c.awaitRefusal(2, "former")
	c.write(3)

	c.stop(2)
	c.wipe(2)
	c.start(2)
	c.awaitAll()
}

func TestRealFoldersThatArePutBackOneByOneOutlastAStartOnEmptyOnes(t *testing.T) {
	c := newTestCluster(t)
	c.found("real")
	c.write(3)
	c.stop(0, 1, 2)
	saved, restores := c.saved, []func(){c.backUp(0), c.backUp(1), c.backUp(2)}

	c.beginAgain()
	c.awaitAll()
	c.stop(0, 1, 2)
	c.start(0, 1, 2) // so that its generation is the higher
	c.awaitAll()
	for i, restore := range restores {
		c.stop(i)
		restore()
		c.start(i)
		if i == 0 {
			c.awaitRefusal(0, "real")
		}
	}
	c.saved = saved
	c.write(1)
}

func TestAMemberThatCopiesALogWhichItIsTooOldForStops(t *testing.T) {
	c := newTestCluster(t)
	c.found("newer")
	c.stop(2)
	c.wipe(2)
	c.configs[2].ClusterOf = func(Row) string { return "" }
	c.start(2)
	select {
	case err := <-c.failed:
		if !errors.Is(err, errNewerCluster) {
			t.Error(err)
		}
	case <-time.After(time.Minute):
		t.Errorf("it waits, and says %q", c.members[2].Obstacle())
	}
}

// Its machine has lost its disk, and has numbered a list from which the first host has gone.
func TestAMemberWithAMisnumberedListHearsNobodyAndSaysWhy(t *testing.T) {
	c := newTestCluster(t)
	c.found("ours")
	c.stop(2)
	c.wipe(2)
	urls := c.configs[2].Peers
	c.configs[2].Name = "member-1"
	c.configs[2].Peers = map[string]string{"member-2": urls["member-0"], "member-0": urls["member-1"], "member-1": urls["member-2"]}
	c.start(2)
	c.awaitObstacle(2, "member-1 runs in the place of member-0")
	c.await("the others to miss it", func() bool { return !slices.Contains(c.members[0].status().Hears, "member-2") })
	if hears := c.members[2].status().Hears; len(hears) > 0 {
		t.Errorf("it hears %v", hears)
	}
	c.write(1)
}
