package etcd

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/coordinator/etcd/quorum"
)

// writeForAUser commits a row, and waits for the witnesses too.
func (c *testCluster) writeForAUser() {
	c.Helper()
	c.await("the witnesses", func() bool {
		c.write(1)
		return c.leader.AwaitWitnesses() == nil
	})
}

func TestTwoOldDisksAreExposedByTheWitnesses(t *testing.T) {
	c := newTestCluster(t)
	c.writeForAUser()
	c.stop(0, 1, 2)
	restore0, restore1 := c.backUp(0), c.backUp(1)
	c.start(0, 1, 2)
	c.writeForAUser()
	c.awaitAllInSync()
	c.stop(0, 1, 2)
	restore0()
	restore1()
	c.start(0, 1)
	c.await("advice", func() bool { return strings.Contains(c.members[0].Obstacle(), "may have changes") })
	c.start(2)
	c.write(1)
}

func TestAUsersWriteWaitsForTheWitnessesUntilAnOrderWaivesThem(t *testing.T) {
	c := newTestCluster(t)
	c.writeForAUser()
	leader := c.awaitAllInSync()
	c.witness.down.Store(true)
	done := make(chan error, 1)
	go func() { done <- errors.Join(leader.Commit([]Row{{"row", []byte("x")}}), leader.AwaitWitnesses()) }()
	ordered := false
	c.await("the write", func() bool {
		ordered = ordered || c.members[leader.member].Force()
		return len(done) > 0
	})
	if <-done == nil && !ordered {
		t.Error("the write was acknowledged")
	}
}

func TestMembersThatRestartAskTheWitnessesThatTheLogNames(t *testing.T) {
	c := newTestCluster(t)
	next, roster := []string{"station-2", "station-8", "station-9"}, quorum.Roster{}
	for _, name := range append(c.witness.First(), next...) {
		roster[name] = quorum.Standing{Alive: true, Leaving: !slices.Contains(next, name)}
	}
	tookOver := func() bool {
		panel := c.witness.panel.Load()
		return panel != nil && panel.Equal(quorum.Panel{Stations: next})
	}
	c.await("new witnesses", func() bool {
		c.lead().Nominate(roster)
		return tookOver()
	})
	c.awaitAllInSync()
	c.stop(0, 1, 2)

	c.witness.down.Store(true)
	c.witness.panel.Store(nil)
	c.start(0, 1)
	c.await("a request to the new witnesses", tookOver)
	c.start(2)
	c.witness.down.Store(false)
	if c.writeForAUser(); !tookOver() {
		t.Errorf("the next leader asks %v", c.witness.panel.Load())
	}
}
