//go:build linux

package faults

import (
	"syscall"
	"time"

	"github.com/gridline/gridline/internal/lab/faults/clock"
	"github.com/gridline/gridline/internal/lab/faults/drive"
	"github.com/gridline/gridline/internal/lab/faults/network"
)

func kill(s *scene) {
	s.kill(s.victim)
	s.say("%s is killed", s.victim)
	s.hold()
	s.restart(s.victim)
}

func pause(s *scene) {
	s.cluster.Signal(s.victim, syscall.SIGSTOP)
	s.say("%s is paused", s.victim)
	s.hold()
	s.cluster.Signal(s.victim, syscall.SIGCONT)
	s.say("%s is woken", s.victim)
}

// others are all the nodes but the victim, and half the time the clients too.
func (s *scene) others() (names []string, who string) {
	if names = without(s.names, s.victim); s.random.IntN(2) == 0 {
		return names, "other nodes"
	}
	return append(names, network.Outside), "other nodes and clients"
}

func cut(sending, receiving bool) func(*scene) {
	return func(s *scene) {
		others, who := s.others()
		rules := bothWays(network.Rule{From: []string{s.victim}, To: others, Loss: 1})
		switch {
		case sending && receiving:
			s.say("%s is cut off from %s", s.victim, who)
			s.endure(rules...)
		case sending:
			s.say("what %s sends to %s is lost", s.victim, who)
			s.endure(rules[0])
		default:
			s.say("what %s send to %s is lost", who, s.victim)
			s.endure(rules[1])
		}
	}
}

// sever cuts a node from only some of the others, so that they disagree on whether it is there.
func sever(s *scene) {
	some, _ := s.halve(without(s.names, s.victim))
	s.say("%s is cut off from %s", s.victim, list(some))
	s.endure(bothWays(network.Rule{From: []string{s.victim}, To: some, Loss: 1})...)
}

func (s *scene) halve(names []string) (some, rest []string) {
	for _, name := range names {
		if s.random.IntN(2) == 0 {
			some = append(some, name)
		}
	}
	return some, without(names, some...)
}

func slowLink(s *scene) {
	others, who := s.others()
	delay := between(s.random, 20*time.Millisecond, 800*time.Millisecond)
	s.say("packets between %s and %s take up to %v", s.victim, who, delay)
	s.endure(bothWays(network.Rule{From: []string{s.victim}, To: others, Delay: delay})...)
}

func lossyLink(s *scene) {
	others, who := s.others()
	percent := 2 + s.random.IntN(40)
	s.say("%d%% of the packets between %s and %s are lost", percent, s.victim, who)
	s.endure(bothWays(network.Rule{From: []string{s.victim}, To: others, Loss: float64(percent) / 100})...)
}

// skewClock makes a clock jump under a running node, or has a node start with it wrong. Later it jumps back.
func skewClock(s *scene) {
	by := pick(s.random, []time.Duration{time.Hour, -time.Hour})
	if s.random.IntN(2) == 0 {
		s.kill(s.victim)
		s.restart(s.victim)
		// A station runs its program anew as it starts, and that puts the clock right again.
		for range 10 {
			s.shiftClock(by)
			sleep(s.ctx, 10*time.Millisecond)
		}
		sleep(s.ctx, 200*time.Millisecond)
	}
	s.must(s.shiftClock(by))
	s.say("the clock of %s is off by %v", s.victim, by)
	s.hold()
	s.hold()
	s.must(s.shiftClock(0))
	s.say("the clock of %s is right again", s.victim)
}

func (s *scene) shiftClock(by time.Duration) error {
	s.cluster.Signal(s.victim, syscall.SIGSTOP)
	defer s.cluster.Signal(s.victim, syscall.SIGCONT)
	time.Sleep(2 * time.Millisecond) // for its threads to stop
	return clock.Shift(s.cluster.Node(s.victim).PID, by)
}

func (s *scene) reboot(harm drive.Harm) {
	s.powerOff(s.victim)
	s.hold()
	s.powerOn(s.victim, harm)
	s.restart(s.victim)
}

func cutPower(s *scene)  { s.reboot(nil) }
func emptyDisk(s *scene) { s.reboot(drive.Empty) }
func tearTails(s *scene) { s.reboot(drive.TearTails) }
func flipBits(s *scene)  { s.reboot(drive.FlipBits) }
func loseFiles(s *scene) { s.reboot(drive.LoseFiles) }
func oldDisk(s *scene)   { s.reboot(s.ageingBackup()) }

// ageingBackup copies the victim's disk, and lets it work on for a while.
func (s *scene) ageingBackup() drive.Harm {
	backup := s.drives[s.victim].Backup(s.random)
	s.hold()
	return backup
}

// fillDisk may stop the node, and may keep it from starting. It must run again once there is room.
func fillDisk(s *scene) {
	s.drives[s.victim].Afflict(drive.Ailment{Full: true})
	s.say("the disk of %s is full", s.victim)
	if s.hold(); s.random.IntN(2) == 0 {
		s.kill(s.victim)
		s.restart(s.victim)
		s.hold()
	}
	s.drives[s.victim].Afflict(drive.Ailment{})
	s.say("the disk of %s has room", s.victim)
	s.restartIfStopped()
}

func (s *scene) restartIfStopped() {
	if sleep(s.ctx, 2*time.Second); !s.cluster.Running(s.victim) {
		s.say("%s stopped itself: %s", s.victim, s.cluster.ExitReason(s.victim))
		s.restart(s.victim)
	}
}

// failSyncs ends in a power loss, which shows whether the node relied on anything that the syncs did not save.
func failSyncs(s *scene) {
	s.drives[s.victim].Afflict(drive.Ailment{FailSyncs: true})
	s.say("every sync of %s fails", s.victim)
	s.hold()
	s.drives[s.victim].Afflict(drive.Ailment{})
	s.restartIfStopped()
	s.hold()
	s.powerOff(s.victim)
	s.powerOn(s.victim, nil)
	s.restart(s.victim)
}

// slowSyncs often ends in a power loss, which is then sure to catch a write on its way.
func slowSyncs(s *scene) {
	takes := between(s.random, 50*time.Millisecond, 3*time.Second)
	s.drives[s.victim].Afflict(drive.Ailment{SyncTime: takes})
	s.say("each sync of %s takes %v", s.victim, takes)
	if s.hold(); s.random.IntN(2) == 0 {
		s.reboot(nil)
	}
	s.drives[s.victim].Afflict(drive.Ailment{})
}
