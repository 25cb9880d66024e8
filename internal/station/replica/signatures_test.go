package replica

import (
	"testing"

	"github.com/gridline/gridline/internal/lab/notary"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/trust"
	"github.com/gridline/gridline/internal/platform/wire"
)

func (s *station) notary() trust.Notary {
	if s.unsigned {
		return nil
	}
	return notary.Of(s.id.Name())
}

// signedRun is one station's signature of a run, which may be another's.
func (c *cluster) signedRun(signer, station city.StationID, run uint64) wire.SignedRun {
	return wire.SignedRun{Station: station, Signature: notary.Of(signer.Name()).Sign(c.stations[0].host.statementOf(station, run))}
}

// tell gives a station a message from the present process of station 0.
func (s *station) tell(m wire.Raft) {
	p := s.host.peer(0)
	m.Run, m.Number = p.run, p.number+1
	s.host.Receive(s.clocks(), p.name, &m)
}

func TestAMemberCannotInventARunOfAnotherStation(t *testing.T) {
	const invented = 1 << 60
	c := running(t, 3)
	for _, signed := range [][]wire.SignedRun{nil, {c.signedRun(0, 2, invented)}, {c.signedRun(2, 2, c.stations[2].host.fence.run)}} {
		c.stations[1].tell(wire.Raft{Runs: []wire.StationRun{{Station: 2, Run: invented}}, Signed: signed})
		c.stations[2].tell(wire.Raft{ToRun: invented, Signed: signed})
		if c.run(3 * sec); c.stations[2].host == nil || c.stations[1].host.peer(2).run == invented {
			t.Fatalf("with %v, station 2 is fenced: %v", signed, c.stations[2].failure)
		}
	}
}

func TestAMessageIsDroppedUntilItsNewRunsAreSigned(t *testing.T) {
	c := running(t, 3)
	c.stations[2].kill()
	run := c.stations[0].host.peer(2).run
	forgetful := c.stations[1].host
	forgetful.peer(2).run = 0
	forgetful.Env = droppingEnv{c.stations[1]}
	c.stations[1].tell(wire.Raft{ToRun: forgetful.fence.run, Runs: []wire.StationRun{{Station: 2, Run: run}}, Statuses: []wire.LogStatus{{Stopped: true}}})
	if forgetful.Group(0).log.stop.stopped {
		t.Fatal("it has used a message without learning of its fence")
	}
	forgetful.Env = c.stations[1]
	if c.run(3 * sec); forgetful.peer(2).run != run {
		t.Error("it has not been sent the signature")
	}
	c.commitsWithin(2*round, 0)
}

func TestRunsThatWereSavedUnsignedStillFenceAndHoldUpNobody(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.unsigned = true
	for _, s := range c.stations {
		s.kill()
		s.disk.Wipe()
		s.start()
	}
	c.settle(10 * sec)
	before := c.stations[1].host.fence.run
	for _, s := range c.stations {
		s.kill()
	}
	c.unsigned, c.starts = false, 0
	c.stations[1].disk.Wipe()
	for _, s := range c.stations {
		s.start()
	}
	if c.settle(10 * sec); c.stations[1].host.fence.run <= before {
		t.Error("the emptied station takes part with a run below its earlier one")
	}
}

// Its peers may have saved the run of the folder that replaced it before runs were signed, and have been away at its first start since.
func TestAnUnsignedRunShowsAFolderAsLeftBehindUntilThatHasTakenPartWithASignedOne(t *testing.T) {
	for _, takesPart := range []bool{false, true} {
		c := newCluster(t, 1, 3)
		c.unsigned = true
		for _, s := range c.stations {
			s.kill()
			s.disk.Wipe()
			s.start()
		}
		c.settle(10 * sec)
		for _, s := range c.stations {
			s.kill()
		}
		c.unsigned = false
		folder := c.stations[1]
		for _, s := range c.stations {
			if s == folder || takesPart {
				s.start()
			}
		}
		c.run(3 * sec)
		for _, s := range c.stations {
			if s.host != nil {
				s.kill()
			}
		}
		folder.start()
		c.run(sec)
		folder.tell(wire.Raft{ToRun: folder.host.fence.run + 1})
		if marked := folder.host.Group(0).log.site == view.UnknownSite; marked == takesPart {
			t.Errorf("it has taken part: %v; it is marked as left behind: %v", takesPart, marked)
		}
	}
}

func TestAMemberThatWasAwayAtTheUpgradeCanShowOnceThatAFolderWasLeftBehind(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		c := newCluster(t, 1, 5)
		c.groups[1] = view.Group{Members: ids{1, 3, 4}, InitialMembers: ids{1, 3, 4}}
		c.unsigned = true
		for _, s := range c.stations {
			s.kill()
			s.disk.Wipe()
			s.start()
		}
		c.settle(10 * sec)
		for _, s := range c.stations {
			s.kill()
		}
		c.unsigned = false
		folder := c.stations[1]
		for _, s := range c.stations[1:] {
			s.start()
		}
		c.run(10 * sec)
		if !folder.host.fence.participated {
			t.Fatal("the group that has all its members has not gone on")
		}
		c.stations[3].kill()
		nameHigherRun := func() {
			folder.tell(wire.Raft{ToRun: folder.host.fence.run + 1})
			c.run(sec)
		}
		if !restarts {
			if nameHigherRun(); folder.host != nil {
				t.Fatal("it goes on")
			}
		} else {
			folder.kill()
		}
		folder.start()
		if c.run(sec); restarts {
			nameHigherRun()
		}
		if folder.host.Group(0).log.site != view.UnknownSite {
			t.Errorf("it has restarted first: %v; it is not marked", restarts)
		}
		if c.run(10 * sec); !restarts {
			if nameHigherRun(); folder.host == nil {
				t.Error("a stolen member can stop it again and again")
			}
		}
	}
}

// While the authority is changed, some stations still trust the former one, and pass on what it vouches for.
func TestARunOfAFormerAuthorityDoesNotCutAStationOffFromItsPeers(t *testing.T) {
	c := running(t, 3)
	c.stations[2].kill()
	c.run(3 * sec)
	sender, emptied := c.stations[0].host, c.stations[1].host
	sender.peer(2).signature = []byte("of a former authority")
	emptied.peer(2).run = 0
	c.run(3 * sec)
	for range 5 {
		c.commitsWithin(2*round, 0)
	}
	if emptied.peer(2).run != 0 {
		t.Error("it has taken a run that it cannot check")
	}
}
