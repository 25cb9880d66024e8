//go:build linux

package faults

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/gridline/gridline/internal/lab/faults/clock"
	"github.com/gridline/gridline/internal/lab/faults/drive"
	"github.com/gridline/gridline/internal/lab/faults/network"
)

func kill(s *injection) {
	s.kill(s.victim)
	s.say("%s is killed", s.victim)
	s.hold()
	s.restart(s.victim)
}

func pause(s *injection) {
	s.cluster.Signal(s.victim, syscall.SIGSTOP)
	s.say("%s is paused", s.victim)
	s.hold()
	s.cluster.Signal(s.victim, syscall.SIGCONT)
	s.say("%s is resumed", s.victim)
}

// others are all the nodes but the victim, and half the time the clients too.
func (s *injection) others() (names []string, who string) {
	names = without(s.names, s.victim)
	if s.random.IntN(2) == 0 {
		return names, "other nodes"
	}
	return append(names, network.Outside), "other nodes and clients"
}

func cut(sending, receiving bool) func(*injection) {
	return func(s *injection) {
		others, who := s.others()
		rules := bothWays(network.Rule{From: []string{s.victim}, To: others, Loss: 1})
		switch {
		case sending && receiving:
			s.say("%s is cut off from %s", s.victim, who)
			s.impairNetwork(rules...)
		case sending:
			s.say("what %s sends to %s is lost", s.victim, who)
			s.impairNetwork(rules[0])
		default:
			s.say("what %s send to %s is lost", who, s.victim)
			s.impairNetwork(rules[1])
		}
	}
}

// sever cuts a node from only some of the others, so that they disagree on whether it is there.
func sever(s *injection) {
	some, _ := s.halve(without(s.names, s.victim))
	s.say("%s is cut off from %s", s.victim, list(some))
	s.impairNetwork(bothWays(network.Rule{From: []string{s.victim}, To: some, Loss: 1})...)
}

func (s *injection) halve(names []string) (some, rest []string) {
	for _, name := range names {
		if s.random.IntN(2) == 0 {
			some = append(some, name)
		}
	}
	return some, without(names, some...)
}

func slowLink(s *injection) {
	others, who := s.others()
	delay := between(s.random, 20*time.Millisecond, 800*time.Millisecond)
	s.say("packets between %s and %s take up to %v", s.victim, who, delay)
	s.impairNetwork(bothWays(network.Rule{From: []string{s.victim}, To: others, Delay: delay})...)
}

func lossyLink(s *injection) {
	others, who := s.others()
	percent := 2 + s.random.IntN(40)
	s.say("%d%% of the packets between %s and %s are lost", percent, s.victim, who)
	s.impairNetwork(bothWays(network.Rule{From: []string{s.victim}, To: others, Loss: float64(percent) / 100})...)
}

// skewClock makes a clock jump under a running node, or has a node start with it wrong. Later it jumps back.
func skewClock(s *injection) {
	s.movedAClock.Store(true)
	by := pick(s.random, []time.Duration{time.Hour, -time.Hour})
	if s.random.IntN(2) == 0 {
		s.kill(s.victim)
		s.restart(s.victim)
		// A node runs its program anew as it starts, and that puts the clock right again.
		for n := 0; n < 10 || n < 3000 && !hasRunAnew(s.cluster.Node(s.victim).PID); n++ {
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

// hasRunAnew reports whether a node holds its folder's lock, which it takes only in the program that it goes on with.
func hasRunAnew(pid int) bool {
	files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fdinfo/*", pid))
	return slices.ContainsFunc(files, func(file string) bool {
		info, _ := os.ReadFile(file)
		return bytes.Contains(info, []byte("\nlock:"))
	})
}

func (s *injection) shiftClock(by time.Duration) error {
	s.cluster.Signal(s.victim, syscall.SIGSTOP)
	defer s.cluster.Signal(s.victim, syscall.SIGCONT)
	time.Sleep(2 * time.Millisecond) // for its threads to stop
	return clock.Shift(s.cluster.Node(s.victim).PID, by)
}

func (s *injection) reboot(damage drive.Damage) {
	s.powerOff(s.victim)
	s.hold()
	s.powerOn(s.victim, damage)
	s.restart(s.victim)
}

func cutPower(s *injection)  { s.reboot(nil) }
func emptyDisk(s *injection) { s.reboot(drive.Empty) }
func tearTails(s *injection) { s.reboot(drive.TearTails) }
func flipBits(s *injection)  { s.reboot(drive.FlipBits) }
func loseFiles(s *injection) { s.reboot(drive.LoseFiles) }
func oldDisk(s *injection)   { s.reboot(s.ageingBackup()) }

// ageingBackup copies the victim's disk, and lets the node run on for a while so that the copy becomes stale.
func (s *injection) ageingBackup() drive.Damage {
	backup := s.drives[s.victim].Backup(s.random)
	s.hold()
	return backup
}

// fillDisk may stop the node, and may keep it from starting. It must run again once there is room.
func fillDisk(s *injection) {
	s.drives[s.victim].SetMalfunction(drive.Malfunction{Full: true})
	s.say("the disk of %s is full", s.victim)
	s.hold()
	if s.random.IntN(2) == 0 {
		s.kill(s.victim)
		s.restart(s.victim)
		s.hold()
	}
	s.drives[s.victim].SetMalfunction(drive.Malfunction{})
	s.say("the disk of %s has room", s.victim)
	s.restartIfStopped()
}

func (s *injection) restartIfStopped() {
	sleep(s.ctx, 2*time.Second)
	if !s.cluster.Running(s.victim) {
		s.say("%s stopped itself: %s", s.victim, s.cluster.ExitReason(s.victim))
		s.restart(s.victim)
	}
}

// failSyncs ends in a power loss, which shows whether the node relied on anything that the syncs did not save.
func failSyncs(s *injection) {
	s.drives[s.victim].SetMalfunction(drive.Malfunction{FailSyncs: true})
	s.say("every sync of %s fails", s.victim)
	s.hold()
	s.drives[s.victim].SetMalfunction(drive.Malfunction{})
	s.restartIfStopped()
	s.hold()
	s.powerOff(s.victim)
	s.powerOn(s.victim, nil)
	s.restart(s.victim)
}

// slowSyncs often ends in a power loss, which is then sure to interrupt a write.
func slowSyncs(s *injection) {
	takes := between(s.random, 50*time.Millisecond, 3*time.Second)
	s.drives[s.victim].SetMalfunction(drive.Malfunction{SyncTime: takes})
	s.say("each sync of %s takes %v", s.victim, takes)
	s.hold()
	if s.random.IntN(2) == 0 {
		s.reboot(nil)
	}
	s.drives[s.victim].SetMalfunction(drive.Malfunction{})
}
