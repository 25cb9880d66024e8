//go:build linux

package faults

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/lab/faults/drive"
	"github.com/gridline/gridline/internal/model/view"
)

// blackoutLosingCoordinator takes the power from every node, and leaves one coordinator down.
// One of the others may have a bad disk.
func blackoutLosingCoordinator(s *injection) {
	dead := pick(s.random, s.named(view.Coordinator))
	s.victim = pick(s.random, without(s.named(view.Coordinator), dead))
	damage := pick(s.random, []drive.Damage{nil, drive.Empty, s.ageingBackup()})
	s.burstOfQueries()
	sleep(s.ctx, between(s.random, 100*time.Millisecond, 600*time.Millisecond))
	s.powerOff(s.names...)
	s.powerOn(s.victim, damage)
	for _, name := range without(s.names, dead, s.victim) {
		s.powerOn(name, nil)
	}
	s.restart(without(s.names, dead)...)
	s.recoverWithout(dead, damage == nil)
}

// restartBesideDeadCoordinator restarts a coordinator, perhaps with a bad disk, while another is down.
func restartBesideDeadCoordinator(s *injection) {
	dead := pick(s.random, s.named(view.Coordinator))
	s.victim = pick(s.random, without(s.named(view.Coordinator), dead))
	damage := pick(s.random, []drive.Damage{nil, drive.Empty, s.ageingBackup()})
	s.powerOff(dead)
	s.hold()
	s.burstOfQueries()
	sleep(s.ctx, between(s.random, 100*time.Millisecond, 600*time.Millisecond))
	s.powerOff(s.victim)
	s.powerOn(s.victim, damage)
	s.restart(s.victim)
	s.recoverWithout(dead, damage == nil)
}

// recoverWithout requires four coordinators of five to go on. Two of three must wait until the third is started,
// which is done with an empty disk unless another was bad.
func (s *injection) recoverWithout(dead string, mayBeEmpty bool) {
	began := time.Now()
	var damage drive.Damage
	if len(s.named(view.Coordinator)) == 3 {
		s.requireWaiting(dead+" is down", s.victim)
		if mayBeEmpty {
			damage = drive.Empty
		}
	} else if s.require(s.awaitRecovery(s.ctx, dead)) {
		s.say("recovered without %s after %.1f s", dead, time.Since(began).Seconds())
	}
	s.powerOn(dead, damage)
	s.restart(dead)
}

// requireWaiting requires some nodes to give a reason why they do not serve, and to give it still after a while.
func (s *injection) requireWaiting(reason string, names ...string) {
	waiting := func(ctx context.Context) error {
		for _, name := range names {
			if err := s.cluster.Health(ctx, name); err == nil || !strings.Contains(err.Error(), reason) {
				return fmt.Errorf("%s does not say %q: %v", name, reason, err)
			}
		}
		return nil
	}
	if s.require(s.await(s.ctx, waiting)) {
		sleep(s.ctx, 2*replaceAfter)
		if s.require(s.await(s.ctx, waiting)) {
			s.say("waiting, as they must: %s", list(names))
		}
	}
}

// blackoutLosingCoordinators takes the power from every node, and leaves all coordinators down for a while. The rest must wait for them.
func blackoutLosingCoordinators(s *injection) {
	coordinators := s.named(view.Coordinator)
	others := without(s.names, coordinators...)
	s.powerOff(s.names...)
	for _, name := range s.names {
		s.powerOn(name, nil)
	}
	s.restart(others...)
	s.requireWaiting("waiting for a coordinator", others...)
	s.restart(coordinators...)
}
