//go:build linux

package faults

import (
	"context"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/faults/drive"
	"github.com/gridline/gridline/internal/lab/faults/network"
	"github.com/gridline/gridline/internal/model/view"
)

func blackout(s *injection) { s.blackout(nil) }

func blackoutWithBadDisk(s *injection) {
	s.victim = s.choose(pick(s.random, []view.Role{view.Station, view.Station, leader}), nil)
	s.blackout(pick(s.random, []drive.Damage{drive.Empty, drive.TearTails, drive.FlipBits, drive.LoseFiles, s.ageingBackup()}))
}

// blackout takes the power from every node at once. Syncs are slowed just before, so that many are under way.
func (s *injection) blackout(toVictim drive.Damage) {
	for _, name := range s.names {
		s.drives[name].SetMalfunction(drive.Malfunction{SyncTime: between(s.random, 0, 150*time.Millisecond)})
	}
	s.burstOfQueries()
	sleep(s.ctx, between(s.random, 100*time.Millisecond, 600*time.Millisecond))
	s.powerOff(s.names...)
	sleep(s.ctx, between(s.random, 0, 3*time.Second))
	for _, name := range s.names {
		if name == s.victim {
			s.powerOn(name, toVictim)
		} else {
			s.powerOn(name, nil)
		}
	}
	early, late := s.halve(s.names)
	s.restart(early...)
	sleep(s.ctx, between(s.random, 0, 2*time.Second))
	s.restart(late...)
}

// split partitions the nodes in two. Clients reach both sides.
func split(s *injection) {
	some, rest := s.halve(s.names)
	s.say("%s are cut off from the rest", list(some))
	s.impairNetwork(bothWays(network.Rule{From: some, To: rest, Loss: 1})...)
}

// burstOfQueries creates queries in quick succession for a moment.
func (s *injection) burstOfQueries() {
	s.present.Go(func() {
		for n := 0; n < 30 && sleep(s.clientContext, 10*time.Millisecond); n++ {
			s.startShortQuery()
		}
	})
}

// failover takes the leading coordinator away in the middle of creating queries.
func failover(s *injection) {
	s.victim = s.choose(leader, nil)
	s.burstOfQueries()
	sleep(s.ctx, between(s.random, 20*time.Millisecond, 200*time.Millisecond))
	pick(s.random, []func(*injection){kill, cutPower, pause, cut(true, true)})(s)
}

func loseAll(role view.Role) func(*injection) {
	return func(s *injection) {
		s.kill(s.named(role)...)
		s.say("%s are killed", list(s.named(role)))
		s.hold()
		s.hold()
		s.restart(s.named(role)...)
	}
}

// isolateGateway cuts a gateway off from the mergers for long enough that it sends gaps.
func isolateGateway(s *injection) {
	s.victim = s.choose(view.Gateway, nil)
	for _, rule := range bothWays(network.Rule{From: []string{s.victim}, To: s.named(view.Merger), Loss: 1}) {
		defer s.network.Impose(rule)()
	}
	s.say("%s is cut off from every merger", s.victim)
	sleep(s.ctx, 12*time.Second)
}

// stallSubscribers has one subscriber stop and then read on, and others ask for all that is kept and never read it.
func stallSubscribers(s *injection) {
	ctx, hangUp := context.WithCancel(s.ctx)
	defer hangUp()
	for _, gateways := range slices.Repeat(s.options.API, 10) {
		_, err := s.get(ctx, gateways+"/v1/answers?after_ms=1")
		s.must(err)
	}
	s.say("subscribers stop reading")
	resume := time.Now().Add(10 * time.Second)
	s.present.Go(func() {
		s.listenToAll(s.clients[0], resume.UnixMilli()-30_000, func(a *api.Answer) bool {
			return sleep(s.clientContext, time.Until(resume)) && a.EndMS < resume.UnixMilli()+2000
		})
	})
	sleep(s.ctx, time.Until(resume))
}
