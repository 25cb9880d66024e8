//go:build linux

package faults

import (
	"context"
	"fmt"
	"time"

	"github.com/gridline/gridline/internal/lab/faults/drive"
	"github.com/gridline/gridline/internal/model/view"
)

// blackoutLosingCoordinator takes the power from every node, and leaves one coordinator down until the cluster has recovered.
// One of the other two may have a bad disk.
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
	s.recoverWithout(dead)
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
	s.recoverWithout(dead)
}

func (s *injection) recoverWithout(dead string) {
	began := time.Now()
	if s.require(s.awaitRecovery(s.ctx, dead)) {
		s.say("recovered without %s after %.1f s", dead, time.Since(began).Seconds())
	}
	s.powerOn(dead, nil)
	s.restart(dead)
}

// blackoutLosingCoordinators takes the power from every node, and leaves all coordinators down until the rest is healthy.
func blackoutLosingCoordinators(s *injection) {
	coordinators := s.named(view.Coordinator)
	others := without(s.names, coordinators...)
	s.powerOff(s.names...)
	for _, name := range s.names {
		s.powerOn(name, nil)
	}
	s.restart(others...)
	began := time.Now()
	if s.require(s.await(s.ctx, func(ctx context.Context) error {
		for _, name := range others {
			if err := s.cluster.Health(ctx, name); err != nil {
				return fmt.Errorf("%s is not healthy: %w", name, err)
			}
		}
		return s.answered(began, complete)
	})) {
		s.say("answers are complete without coordinators after %.1f s", time.Since(began).Seconds())
	}
	s.hold()
	s.restart(coordinators...)
}
