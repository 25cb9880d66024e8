//go:build linux

package faults

import (
	"cmp"
	"context"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/faults/drive"
	"github.com/gridline/gridline/internal/lab/faults/network"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

// An injection is one fault, from when it is injected until it is removed.
type injection struct {
	*run
	ctx    context.Context
	random *rand.Rand
	before api.Status
	victim string
	stuck  bool // the run cannot go on
}

// choose returns a node that is not taken. Half the time a station is one of those with the surge, which transfer slots to others.
func (s *injection) choose(role view.Role, taken []string) string {
	switch _, hot := s.model.Stadium(); {
	case role == leader && s.before.Leader != "":
		return s.before.Leader
	case role == leader || role == view.Coordinator:
		return pick(s.random, without(s.named(view.Coordinator), append(taken, s.before.Leader)...))
	case role == view.Station && s.random.IntN(2) == 0:
		if free := without([]string{city.StationID(pick(s.random, hot)).Name()}, taken...); len(free) > 0 {
			return free[0]
		}
	}
	return pick(s.random, without(s.named(role), taken...))
}

func namesOf(stations []int32) (names []string) {
	for _, id := range stations {
		names = append(names, city.StationID(id).Name())
	}
	return names
}

func list(names []string) string { return cmp.Or(strings.Join(names, ", "), "no node") }

func (s *injection) say(format string, args ...any) { s.logf("  "+format, args...) }

// hold lets a fault last: mostly longer than every timeout and lease, and sometimes hardly at all.
func (s *injection) hold() {
	if s.random.IntN(4) == 0 {
		sleep(s.ctx, between(s.random, 0, time.Second))
	} else {
		sleep(s.ctx, between(s.random, time.Second, replaceAfter*3/2))
	}
}

// must ends the run if the fault injector itself fails.
func (s *injection) must(err error) {
	if err != nil {
		s.violation(Stuck, "the fault could not be injected or removed: %v", err)
		s.stuck = true
	}
}

// require ends the run if a wait for the cluster failed, and returns its argument.
func (s *injection) require(done bool) bool {
	s.stuck = s.stuck || !done
	return done
}

func (s *injection) kill(names ...string) {
	var killing sync.WaitGroup
	for _, name := range names {
		killing.Go(func() { s.cluster.Kill(name) })
	}
	killing.Wait()
}

func (s *injection) restart(names ...string) {
	for _, name := range names {
		s.must(s.cluster.Restart(name))
	}
	s.say("%s started", list(names))
}

// powerOff stops the disks first, so that any message that a node still sends concerns only data that it had already synced.
func (s *injection) powerOff(names ...string) {
	unsynced := 0
	for _, name := range names {
		unsynced += s.drives[name].PowerOff()
	}
	var unplugging sync.WaitGroup
	for _, name := range names {
		unplugging.Go(func() {
			s.network.Unplug(name)
			s.cluster.Kill(name)
		})
	}
	unplugging.Wait()
	s.say("%s lost power, with %d bytes not synced", list(names), unsynced)
}

// powerOn does not start the node.
func (s *injection) powerOn(name string, damage drive.Damage) {
	description, err := s.drives[name].PowerOn(s.random, damage)
	s.must(err)
	if description != "" {
		s.say("%s: %s", name, description)
	}
	s.must(s.network.Replug(name))
	s.cluster.Reboot(name)
}

// impairNetwork applies rules to the network for a while.
func (s *injection) impairNetwork(rules ...network.Rule) {
	for _, rule := range rules {
		defer s.network.Impose(rule)()
	}
	s.hold()
	s.say("the network is restored")
}

func bothWays(r network.Rule) []network.Rule {
	back := r
	back.From, back.To = r.To, r.From
	return []network.Rule{r, back}
}
