//go:build linux

package faults

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/lab/faults/network"
	"github.com/gridline/gridline/internal/model/view"
)

// leaderLimit is how long coordinators that can open connections to each other may be without a leader.
const leaderLimit = 30 * time.Second

// cutCoordinatorsForLong cuts the coordinators apart until just after one of TCP's retransmissions. The next is due 51 s later.
func cutCoordinatorsForLong(s *injection) {
	all := s.named(view.Coordinator)
	lift := s.network.Impose(network.Rule{From: all, To: all, Loss: 1})
	s.say("the coordinators are cut apart")
	sleep(s.ctx, 56*time.Second)
	lift()
	s.requireLeader()
}

// forgetConnections drops the packets of all connections that are open between coordinators. New ones work.
func forgetConnections(s *injection) {
	all := s.named(view.Coordinator)
	defer s.network.Impose(network.Rule{From: all, To: all, Firewall: &network.Firewall{}, Loss: 1})()
	s.say("a firewall has forgotten the coordinators' connections")
	sleep(s.ctx, 5*time.Second) // for the leader to notice
	s.requireLeader()
}

// loseLargePackets gives the leader a wrong MTU, for what it sends, what it receives, or both.
func loseLargePackets(s *injection) {
	s.victim = s.choose(leader, nil)
	both := bothWays(network.Rule{From: []string{s.victim}, To: without(s.names, s.victim), Over: 1200, Loss: 1})
	for _, rule := range pick(s.random, [][]network.Rule{both, both[:1], both[1:]}) {
		defer s.network.Impose(rule)()
		s.say("large packets are lost from %s to %s", list(rule.From), list(rule.To))
	}
	s.burstOfQueries()
	s.requireLeader(s.victim)
}

// requireLeader requires that a coordinator leads within leaderLimit, other than some.
func (s *injection) requireLeader(but ...string) {
	began := time.Now()
	led := s.require(s.await(s.ctx, func(ctx context.Context) error {
		status, err := s.status(ctx)
		if err == nil && slices.Contains(but, status.Leader) {
			return fmt.Errorf("%s still leads", status.Leader)
		}
		return err
	}))
	if took := time.Since(began); led && took > leaderLimit {
		s.violation(Stuck, "a coordinator led only after %.0f s", took.Seconds())
	} else if led {
		s.say("a coordinator leads after %.1f s", took.Seconds())
	}
}
