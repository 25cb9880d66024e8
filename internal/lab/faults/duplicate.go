//go:build linux

package faults

import (
	"context"
	"fmt"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/lab/faults/network"
	"github.com/gridline/gridline/internal/model/view"
)

// duplicate pauses a node, starts a second process under its name on other ports, and resumes the first. Both run until the old one
// stops itself.
func duplicate(s *injection) {
	s.cluster.Signal(s.victim, syscall.SIGSTOP)
	s.say("%s is paused", s.victim)
	s.hold()
	host := s.network.Address(s.victim)
	successor, end := s.startDuplicate(map[string]string{"--http": net.JoinHostPort(host, "7001"), "--listen": net.JoinHostPort(host, "7002")})
	defer end()
	s.hold()
	s.cluster.Signal(s.victim, syscall.SIGCONT)
	if s.stuck || !s.awaitSuperseded() {
		return
	}
	s.hold()
	if !successor.Running(s.victim) {
		s.violation(Crash, "the new %s stopped: %s", s.victim, successor.ExitReason(s.victim))
	}
	successor.Kill(s.victim)
	s.restart(s.victim)
}

// duplicateCoordinator gives a paused coordinator's address to a new machine, and leaves new queries with a bare majority
// that includes that one. Those then die, and the old process meets the rest, which have not seen the queries either.
func duplicateCoordinator(s *injection) {
	s.victim = pick(s.random, s.named(view.Coordinator))
	s.cluster.Signal(s.victim, syscall.SIGSTOP)
	giveBack, err := s.network.MoveAddress(s.victim)
	s.must(err)
	if s.stuck {
		return
	}
	s.say("%s is paused, and its address goes to another machine", s.victim)
	successor, end := s.startDuplicate(map[string]string{})
	defer end()
	if s.stuck {
		return
	}
	status, _ := s.status(s.ctx)
	others := without(s.named(view.Coordinator), s.victim)
	lagging := without(others, status.Leader)[:len(others)/2]
	upToDate := without(others, lagging...)
	signal := func(signal syscall.Signal) {
		for _, name := range lagging {
			s.cluster.Signal(name, signal)
		}
	}
	signal(syscall.SIGSTOP)
	s.say("%s paused", list(lagging))
	// Without the cut they would find the queries in their sockets.
	restore := s.network.Impose(network.Rule{From: s.named(view.Coordinator), To: lagging, Loss: 1})
	s.burstOfQueries()
	sleep(s.ctx, 3*time.Second)

	s.powerOff(upToDate...)
	successor.Kill(s.victim)
	giveBack()
	restore()
	s.say("the new %s is killed, and the old one has its address back", s.victim)
	s.cluster.Signal(s.victim, syscall.SIGCONT)
	signal(syscall.SIGCONT)
	stopped := s.awaitSuperseded()
	for _, name := range upToDate {
		s.powerOn(name, nil)
	}
	s.restart(upToDate...)
	if stopped {
		s.restart(s.victim)
	}
}

// duplicateStation starts a paused station again on other ports, and leaves a group's newest readings with that
// process and a second member alone. Both then die, and the old process meets the third, out of the coordinators' reach.
func duplicateStation(s *injection) {
	members := namesOf(pick(s.random, s.before.Groups).Members)
	s.victim = pick(s.random, members)
	lagging := pick(s.random, without(members, s.victim))
	upToDate := without(members, s.victim, lagging)[0]
	s.cluster.Signal(s.victim, syscall.SIGSTOP)
	s.say("%s is paused", s.victim)
	host := s.network.Address(s.victim)
	successor, end := s.startDuplicate(map[string]string{"--http": net.JoinHostPort(host, "7001"), "--listen": net.JoinHostPort(host, "7002")})
	defer end()
	if s.stuck {
		return
	}
	restore := s.network.Impose(network.Rule{From: []string{s.victim, upToDate}, To: []string{lagging}, Loss: 1})
	s.say("%s receives nothing from %s or %s", lagging, s.victim, upToDate)
	sleep(s.ctx, 3*time.Second)

	s.powerOff(upToDate)
	successor.Kill(s.victim)
	s.say("the new %s is killed", s.victim)
	restore()
	reconnect := s.network.Impose(network.Rule{From: s.named(view.Coordinator), To: []string{s.victim}, Loss: 1})
	s.cluster.Signal(s.victim, syscall.SIGCONT)
	stopped := s.awaitSuperseded()
	reconnect()
	s.powerOn(upToDate, nil)
	s.restart(upToDate)
	if stopped {
		s.restart(s.victim)
	}
}

// startDuplicate starts a second process as the victim, with an empty folder, and waits until it is healthy.
func (s *injection) startDuplicate(flags map[string]string) (successor *cluster.Cluster, end func()) {
	folder, err := os.MkdirTemp(s.Dir, "duplicate-")
	if err == nil {
		flags["--dir"] = folder
		successor, err = s.cluster.Duplicate(s.victim, flags)
	}
	s.must(err)
	if err != nil {
		return nil, func() {}
	}
	if s.require(s.await(s.ctx, func(ctx context.Context) error { return successor.Health(ctx, s.victim) })) {
		s.say("another process serves as %s", s.victim)
	}
	return successor, func() {
		successor.Kill(s.victim)
		os.RemoveAll(folder)
	}
}

// awaitSuperseded waits for the victim's old process to stop itself, and to say why.
func (s *injection) awaitSuperseded() bool {
	s.say("the old %s is resumed", s.victim)
	return s.require(s.await(s.ctx, func(context.Context) error {
		if s.cluster.Running(s.victim) {
			return fmt.Errorf("the old %s still runs", s.victim)
		}
		reason := s.cluster.ExitReason(s.victim)
		s.say("the old %s stopped itself: %s", s.victim, reason)
		if !s.cluster.Superseded(s.victim) {
			s.violation(Crash, "%s stopped: %s", s.victim, reason)
		}
		return nil
	}))
}
