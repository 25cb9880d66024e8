//go:build linux

package faults

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/lab/faults/drive"
	"github.com/gridline/gridline/internal/lab/faults/network"
	"github.com/gridline/gridline/internal/model/view"
)

// blackoutButOne takes the power from every node, and gives it back to all but one station.
func blackoutButOne(s *injection) {
	s.chooseMember()
	s.powerOff(s.names...)
	sleep(s.ctx, between(s.random, 0, 3*time.Second))
	rest := without(s.names, s.victim)
	for _, name := range rest {
		s.powerOn(name, nil)
	}
	s.restart(rest...)
	s.goOnWithoutVictim()
}

// deadAndRestart takes one member of a group away, and restarts another before the first is replaced.
func deadAndRestart(s *injection) {
	s.chooseMember()
	var peers []string
	for _, g := range s.before.Groups {
		if members := namesOf(g.Members); slices.Contains(members, s.victim) {
			peers = append(peers, without(members, s.victim)...)
		}
	}
	peer := pick(s.random, peers)
	damage := pick(s.random, []drive.Damage{nil, drive.Empty, s.drives[peer].Backup(s.random)})
	s.hold()
	s.powerOff(s.victim)
	sleep(s.ctx, between(s.random, 0, replaceAfter/2))
	s.powerOff(peer)
	s.powerOn(peer, damage)
	s.restart(peer)
	s.goOnWithoutVictim()
}

// goOnWithoutVictim requires complete answers with no operator. It then brings the victim back, with its disk,
// so the audit of history at the end of the run requires the seconds in doubt to be complete too.
func (s *injection) goOnWithoutVictim() {
	restarted := time.Now()
	if s.require(s.await(s.ctx, func(context.Context) error { return s.answered(restarted, complete) })) {
		s.say("every query has a complete window again after %.1f s", time.Since(restarted).Seconds())
		s.require(s.awaitRecovery(s.ctx, s.victim))
	}
	s.powerOn(s.victim, nil)
	s.restart(s.victim)
	s.awaitSettledSeconds()
}

// flap restarts a station every two seconds, as a supervisor does with one that keeps dying, until it has lost its seats.
func flap(s *injection) {
	s.chooseMember()
	s.say("%s dies every two seconds", s.victim)
	s.require(s.await(s.ctx, func(ctx context.Context) error {
		s.kill(s.victim)
		s.must(s.cluster.Restart(s.victim))
		sleep(ctx, 2*time.Second)
		return s.checkUnseated(ctx)
	}))
}

// cutFromStations leaves a station its links to all nodes but the other stations, until it has lost its seats.
func cutFromStations(s *injection) {
	s.chooseMember()
	for _, rule := range bothWays(network.Rule{From: []string{s.victim}, To: without(s.named(view.Station), s.victim), Loss: 1}) {
		defer s.network.Impose(rule)()
	}
	s.say("%s is cut off from every other station", s.victim)
	s.require(s.await(s.ctx, s.checkUnseated))
}

func (s *injection) checkUnseated(ctx context.Context) error {
	status, err := s.status(ctx)
	if err != nil {
		return err
	}
	for _, g := range status.Groups {
		if slices.Contains(namesOf(g.Members), s.victim) || !settled(g) {
			return fmt.Errorf("group %d is to be %v, and is %v", g.Group, g.Members, g.Voting)
		}
	}
	s.say("every log has three copies without %s", s.victim)
	return nil
}

// chooseMember makes a station that has a seat the victim.
func (s *injection) chooseMember() {
	free := s.named(view.Station)
	for _, g := range s.before.Groups {
		free = without(free, namesOf(g.Members)...)
	}
	s.victim = s.choose(view.Station, free)
}
