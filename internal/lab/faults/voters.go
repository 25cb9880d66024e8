//go:build linux

package faults

import (
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/faults/drive"
	"github.com/gridline/gridline/internal/model/view"
)

// darkenCoordinators takes the power from all coordinators but three, and waits until those are the voters.
func (s *injection) darkenCoordinators() (dark, left []string, shrunk bool) {
	left = s.named(view.Coordinator)
	s.random.Shuffle(len(left), func(i, j int) { left[i], left[j] = left[j], left[i] })
	dark, left = left[min(3, len(left)):], left[:min(3, len(left))]
	s.powerOff(dark...)
	s.burstOfQueries()
	return dark, left, s.requireVoters(left)
}

func (s *injection) requireVoters(names []string) bool {
	began := time.Now()
	are := s.require(s.await(s.ctx, func(ctx context.Context) error {
		status, err := s.status(ctx)
		if err == nil && slices.ContainsFunc(status.Coordinators, func(c api.Coordinator) bool { return c.Votes != slices.Contains(names, c.Name) }) {
			return fmt.Errorf("the voters are not %s: %+v", list(names), status.Coordinators)
		}
		return err
	}))
	if are {
		s.say("the voters are %s after %.1f s", list(names), time.Since(began).Seconds())
	}
	return are
}

func (s *injection) switchOn(names ...string) {
	for _, name := range names {
		s.powerOn(name, nil)
	}
	s.restart(names...)
}

// restartBesideDarkCoordinators restarts one of the three that are left, perhaps with a bad disk, and then everything that runs.
func restartBesideDarkCoordinators(s *injection) {
	dark, left, shrunk := s.darkenCoordinators()
	if shrunk {
		s.victim = left[0]
		damage := pick(s.random, []drive.Damage{nil, drive.Empty, s.ageingBackup()})
		s.burstOfQueries()
		s.powerOff(s.victim)
		s.powerOn(s.victim, damage)
		s.restart(s.victim)
		if s.require(s.awaitRecovery(s.ctx, dark...)) {
			s.powerOff(without(s.names, dark...)...)
			s.switchOn(without(s.names, dark...)...)
			s.require(s.awaitRecovery(s.ctx, dark...))
		}
	}
	s.switchOn(dark...)
}

// returnOldMajority starts those that were left out beside one whose disk is from before that. They must wait for the other two.
func returnOldMajority(s *injection) {
	backups := map[string]drive.Damage{}
	for _, name := range s.named(view.Coordinator) {
		backups[name] = s.drives[name].Backup(s.random)
	}
	dark, left, shrunk := s.darkenCoordinators()
	if !shrunk {
		return
	}
	s.victim = left[0]
	s.burstOfQueries()
	sleep(s.ctx, time.Second)
	s.powerOff(left...)
	s.powerOn(s.victim, backups[s.victim])
	s.restart(s.victim)
	s.switchOn(dark...)
	s.requireWaiting(left[1]+" is down", s.victim)
	s.switchOn(left[1:]...)
}

// removeCoordinator removes one that runs, and adds it again. Three cannot spare one.
func removeCoordinator(s *injection) {
	if len(s.before.Coordinators) <= 3 {
		return
	}
	victim := pick(s.random, s.before.Coordinators)
	host, port, _ := net.SplitHostPort(victim.Address)
	_, etcdPort, _ := net.SplitHostPort(victim.EtcdAddress)
	s.burstOfQueries()
	if s.operate("coordinators", "remove", victim.Name) {
		s.hold()
		s.operate("coordinators", "add", victim.Name+"="+host, "--port", port, "--etcd-port", etcdPort)
	}
}
