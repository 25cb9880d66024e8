//go:build linux

package faults

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"os/exec"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/lab/faults/drive"
	"github.com/gridline/gridline/internal/lab/faults/network"
	"github.com/gridline/gridline/internal/model/view"
)

// operate runs a gridline command, as an operator would, until it succeeds.
func (s *injection) operate(args ...string) bool {
	return s.require(s.await(s.ctx, func(ctx context.Context) error {
		output, err := exec.CommandContext(ctx, s.Binary, append(args, "--dir", s.Dir)...).CombinedOutput()
		lines := bytes.Split(bytes.TrimSpace(output), []byte("\n"))
		if err != nil {
			sleep(ctx, time.Second)
			return fmt.Errorf("gridline %s: %s", strings.Join(args, " "), lines[len(lines)-1])
		}
		s.say("$ gridline %s: %s", strings.Join(args, " "), lines[len(lines)-1])
		return nil
	}))
}

// stayDown keeps a station down until other stations have replaced it in all its groups, with no operator.
func stayDown(s *injection) {
	s.victim = s.choose(view.Station, nil)
	s.powerOff(s.victim)
	if s.require(s.awaitRecovery(s.ctx, s.victim)) {
		s.say("every log has three copies without %s", s.victim)
	}
	s.powerOn(s.victim, pick(s.random, []drive.Damage{nil, drive.Empty}))
	s.restart(s.victim)
}

// drain drains and removes a station or a merger, and then starts a new one of the same name.
func drain(s *injection) {
	s.victim = s.choose(pick(s.random, []view.Role{view.Station, view.Station, view.Merger}), nil)
	if !s.operate("drain", "--wait", s.victim) {
		return
	}
	s.powerOff(s.victim)
	_ = s.operate("forget", s.victim) && s.require(s.awaitRecovery(s.ctx, s.victim))
	s.powerOn(s.victim, drive.Empty)
	s.restart(s.victim)
}

func loseTwo(s *injection) {
	o := s.loseTwo()
	endedMS := time.Now().UnixMilli()
	for _, name := range o.down {
		s.powerOn(name, nil)
	}
	s.restart(o.down...)
	s.checkUnobserved(&o, endedMS)
}

// loseTwoForGood keeps two members of a group down. Answers must be complete without the two stations, and stay right when those
// return after all, one of them with its old disk.
func loseTwoForGood(s *injection) {
	s.auditHistory(s.ctx) // before the history is lost
	if !s.require(s.awaitRecovery(s.ctx)) {
		return
	}
	o := s.loseTwo()
	s.vehicles.lostBeforeMS.Store(math.MaxInt64)
	_ = s.require(s.awaitRecovery(s.ctx, o.down...)) && s.operate("forget", o.down[0])
	s.historyMS = time.Now().UnixMilli()
	s.vehicles.lostBeforeMS.Store(s.historyMS)
	s.powerOn(o.down[0], drive.Empty)
	s.powerOn(o.down[1], nil)
	s.restart(o.down...)
}

// startOnNewMachines starts some stations that have no power, as if on other hardware.
func (s *injection) startOnNewMachines(names []string, damage drive.Damage) {
	for _, name := range names {
		s.powerOn(name, damage)
		s.cluster.SetFlag(name, "--machine-id", fmt.Sprint(s.random.Uint64()))
	}
	s.restart(names...)
}

// moveTwoVolumes attaches the disks of two dead members to other machines. That must settle their seconds in doubt.
func moveTwoVolumes(s *injection) {
	s.startOnNewMachines(s.loseTwo().down, nil)
	s.awaitSettledSeconds()
}

// replaceTwo gives the names of two dead members to new machines with empty disks, and has an operator give the old disks up.
func replaceTwo(s *injection) {
	s.auditHistory(s.ctx) // before the history is lost
	if !s.require(s.awaitRecovery(s.ctx)) {
		return
	}
	o := s.loseTwo()
	s.vehicles.lostBeforeMS.Store(math.MaxInt64)
	_ = s.require(s.awaitRecovery(s.ctx, o.down...))
	s.startOnNewMachines(o.down, drive.Empty)
	s.vehicles.givenUpMS.Store(time.Now().UnixMilli())
	_ = s.operate("machine", "remove", "--replaced", o.down[0], o.down[1]) && s.require(s.awaitRecovery(s.ctx))
	s.historyMS = time.Now().UnixMilli()
	s.vehicles.lostBeforeMS.Store(s.historyMS)
}

// replaceCutOff cuts off two members of a group, which senders still reach. Those
// must stop acknowledging readings before the next epoch begins. A cut loses nothing, so no status or second is excused.
func replaceCutOff(s *injection) {
	s.auditHistory(s.ctx) // so that an earlier loss is not blamed on the cut
	if !s.require(s.awaitRecovery(s.ctx)) {
		return
	}
	members := namesOf(pick(s.random, s.before.Groups).Members)
	away := without(members, pick(s.random, members))
	s.say("%s are cut off together", list(away))
	for _, rule := range bothWays(network.Rule{From: away, To: without(s.names, away...), Loss: 1}) {
		defer s.network.Impose(rule)()
	}
	s.require(s.awaitRecovery(s.ctx, away...))
}
