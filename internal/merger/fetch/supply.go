// Package fetch gets frames from the stations: it follows groups, and fetches what is wanted.
//
// It never looks inside a frame, and promises nothing about what arrives. It keeps asking the
// members of a group, in turn, for as long as some Want says that the group still owes it
// something. It talks only to the groups that it is told of, so a merger's connections
// grow with its territory and not with the cluster.
package fetch

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// A group delivers once a second. After this long without a frame it is silent.
	silence = 1500 * time.Millisecond
	// Members that left a group keep its frames until they expire, so the last few are still asked.
	mostFormers = 3
	// Most of them left because they were dead. One that does not reply is passed over for this long.
	shunFor = 30 * time.Second
)

// A Fetcher is a merger's dealings with the stations.
type Fetcher struct {
	env    node.Env
	view   *view.View
	groups map[city.StationID]*group

	following
	lanes   [laneCount]lane
	flights map[uint64]*queue
	lastID  uint64
	shunned map[string]time.Duration // until when
}

type group struct {
	id       city.StationID
	members  []city.StationID
	formers  []city.StationID // the latest to leave first
	heard    time.Duration    // when it last delivered, or was first followed
	size     int              // of its last delivery
	followed bool
	needed   bool          // it is a home of the territory, or the plan lends to it
	borrows  time.Duration // until when it is followed because frames name it in loans
	orders   Orders
	queues   [laneCount]queue
}

// New returns a supply that fetches at most about rate bytes a second in each lane of history.
func New(env node.Env, v *view.View, rate int) *Fetcher {
	s := &Fetcher{env: env, view: v, groups: map[city.StationID]*group{}, flights: map[uint64]*queue{}, shunned: map[string]time.Duration{}}
	s.lanes = newLanes(rate)
	return s
}

func (s *Fetcher) group(id city.StationID) *group {
	g := s.groups[id]
	if g == nil {
		g = &group{id: id, members: s.view.Groups[id].InitialMembers}
		for l := range g.queues {
			g.queues[l] = newQueue(g, Priority(l))
		}
		g.enrol(s.view.Groups[id].Members)
		s.groups[id] = g
	}
	return g
}

// enrol changes the group's members, and remembers those that left.
func (g *group) enrol(members []city.StationID) {
	formers := slices.DeleteFunc(slices.Concat(g.members, g.formers), func(id city.StationID) bool {
		return slices.Contains(members, id)
	})
	g.members, g.formers = members, formers[:min(len(formers), mostFormers)]
}

// after returns the place of the next present member.
func (g *group) after(place int) int { return (place + 1) % max(1, len(g.members)) }

// ApplyView takes note of changes to the groups' members.
func (s *Fetcher) ApplyView(u *view.Update) {
	for id, row := range u.Groups.Put {
		if g := s.groups[id]; g != nil && !slices.Equal(g.members, row.Members) {
			g.enrol(row.Members)
			s.stale = true
		}
	}
}

// Delivered notes a live frame. A group that speaks again after a silence has probably
// sealed all that it owes, so it is asked at once, however often it has failed.
func (s *Fetcher) Delivered(now node.Now, id city.StationID, size int) {
	g := s.groups[id]
	if g == nil {
		return
	}
	if now.Mono-g.heard > silence {
		for l := range g.queues {
			s.forgive(now, &g.queues[l])
		}
	}
	g.heard, g.size = now.Mono, size
}

// Silent reports whether a group that should be delivering is not.
func (s *Fetcher) Silent(now node.Now, id city.StationID) bool {
	g := s.groups[id]
	return g != nil && g.followed && now.Mono-g.heard > silence
}

// FrameBytes is the size of a group's last delivery, or a guess if there was none.
func (s *Fetcher) FrameBytes(id city.StationID) int {
	if g := s.groups[id]; g != nil && g.size > 0 {
		return g.size
	}
	return 32 << 10
}

// Lost gives up on what was asked of a station whose connection broke.
func (s *Fetcher) Lost(now node.Now, peer string) {
	if m := s.byName[peer]; m != nil {
		m.due = min(m.due, now.Mono+refollowAfter)
	}
	for l := range s.lanes {
		for _, q := range s.lanes[l].busy {
			if q.flight != nil && q.flight.peer == peer {
				s.abandon(now, q)
			}
		}
	}
}
