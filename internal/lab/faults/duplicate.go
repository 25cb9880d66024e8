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

// duplicate starts a paused node again on other ports, and then wakes it. The two run side by side until the old one stops.
func duplicate(s *scene) {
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
	if s.hold(); !successor.Running(s.victim) {
		s.breach(Crash, "the new %s stopped: %s", s.victim, successor.ExitReason(s.victim))
	}
	successor.Kill(s.victim)
	s.restart(s.victim)
}

// duplicateCoordinator gives a paused coordinator's address to a new machine, and leaves new queries with that one
// and a second coordinator alone. Both then die, and the old process meets the third, which has not seen the queries either.
func duplicateCoordinator(s *scene) {
	s.victim = pick(s.random, s.named(view.Coordinator))
	s.cluster.Signal(s.victim, syscall.SIGSTOP)
	giveBack, err := s.network.MoveAddress(s.victim)
	if s.must(err); s.stuck {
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
	laggard := without(others, status.Leader)[0]
	keeper := without(others, laggard)[0]
	s.cluster.Signal(laggard, syscall.SIGSTOP)
	s.say("%s is paused", laggard)
	// Without the cut it would find the queries in its sockets.
	mend := s.network.Impose(network.Rule{From: s.named(view.Coordinator), To: []string{laggard}, Loss: 1})
	s.rush()
	sleep(s.ctx, 3*time.Second)

	s.powerOff(keeper)
	successor.Kill(s.victim)
	giveBack()
	mend()
	s.say("the new %s is killed, and the old one has its address back", s.victim)
	s.cluster.Signal(s.victim, syscall.SIGCONT)
	s.cluster.Signal(laggard, syscall.SIGCONT)
	stopped := s.awaitSuperseded()
	s.powerOn(keeper, nil)
	if s.restart(keeper); stopped {
		s.restart(s.victim)
	}
}

// duplicateStation starts a paused station again on other ports, and leaves a group's newest readings with that
// process and a second member alone. Both then die, and the old process meets the third, out of the coordinators' reach.
func duplicateStation(s *scene) {
	members := namesOf(pick(s.random, s.before.Groups).Members)
	s.victim = pick(s.random, members)
	laggard := pick(s.random, without(members, s.victim))
	keeper := without(members, s.victim, laggard)[0]
	s.cluster.Signal(s.victim, syscall.SIGSTOP)
	s.say("%s is paused", s.victim)
	host := s.network.Address(s.victim)
	successor, end := s.startDuplicate(map[string]string{"--http": net.JoinHostPort(host, "7001"), "--listen": net.JoinHostPort(host, "7002")})
	defer end()
	if s.stuck {
		return
	}
	mend := s.network.Impose(network.Rule{From: []string{s.victim, keeper}, To: []string{laggard}, Loss: 1})
	s.say("%s hears neither %s nor %s", laggard, s.victim, keeper)
	sleep(s.ctx, 3*time.Second)

	s.powerOff(keeper)
	successor.Kill(s.victim)
	s.say("the new %s is killed", s.victim)
	mend()
	reconnect := s.network.Impose(network.Rule{From: s.named(view.Coordinator), To: []string{s.victim}, Loss: 1})
	s.cluster.Signal(s.victim, syscall.SIGCONT)
	stopped := s.awaitSuperseded()
	reconnect()
	s.powerOn(keeper, nil)
	if s.restart(keeper); stopped {
		s.restart(s.victim)
	}
}

// startDuplicate starts a second process as the victim, with an empty folder, and waits until it is healthy.
func (s *scene) startDuplicate(flags map[string]string) (successor *cluster.Cluster, end func()) {
	folder, err := os.MkdirTemp(s.Dir, "duplicate-")
	if err == nil {
		flags["--dir"] = folder
		successor, err = s.cluster.Duplicate(s.victim, flags)
	}
	if s.must(err); err != nil {
		return nil, func() {}
	}
	if s.need(s.await(s.ctx, func(ctx context.Context) error { return successor.Health(ctx, s.victim) })) {
		s.say("another process serves as %s", s.victim)
	}
	return successor, func() {
		successor.Kill(s.victim)
		os.RemoveAll(folder)
	}
}

// awaitSuperseded waits for the victim's old process to stop itself, and to say why.
func (s *scene) awaitSuperseded() bool {
	s.say("the old %s is woken", s.victim)
	return s.need(s.await(s.ctx, func(context.Context) error {
		if s.cluster.Running(s.victim) {
			return fmt.Errorf("the old %s still runs", s.victim)
		}
		words := s.cluster.ExitReason(s.victim)
		if s.say("the old %s stopped itself: %s", s.victim, words); !s.cluster.Superseded(s.victim) {
			s.breach(Crash, "%s stopped: %s", s.victim, words)
		}
		return nil
	}))
}
