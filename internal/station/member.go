package station

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/ledger"
	"github.com/gridline/gridline/internal/station/replica"
)

// A member is the station's part in one group: the replica.Machine that applies its log to a ledger.
type member struct {
	station *Station
	log     *replica.Group
	ledger  *ledger.Ledger
	leader  *leader // nil unless the station leads

	noticeIndex uint64 // of the ledger's newest notice; 0 if that came in a snapshot
	checkpoints checkpoints
	recent      []sealedFrame            // those that a new leader delivers again
	seekers     map[string]time.Duration // by station: until when it wants to hear of a new leader
}

type sealedFrame struct {
	second  reading.Second
	encoded []byte
}

const (
	// A new leader cannot know which frames the last one delivered. It repeats this many seconds.
	redelivered = 2
	// seekerMemory is how long a hearer's search is remembered.
	seekerMemory = 10 * time.Second
)

func (s *Station) join(_ node.Now, g *replica.Group) replica.StateMachine {
	m := &member{station: s, log: g, seekers: map[string]time.Duration{}, ledger: ledger.New(ledger.Config{
		City:         s.view.City,
		ClusterStart: s.view.Cluster.First,
		Self:         s.party(g.ID),
		Salt:         xxhash.Sum64String(s.view.Cluster.ID) ^ s.Run,
	})}
	s.members = append(s.members, m)
	slices.SortStableFunc(s.members, func(a, b *member) int { return cmp.Compare(a.log.ID, b.log.ID) })
	return m
}

// party returns the epoch of a group that is in the view.
func (s *Station) party(id city.StationID) ownership.GroupEpoch {
	g := s.view.Groups[id]
	return ownership.GroupEpoch{Group: id, Epoch: g.Epoch, First: max(g.First, s.view.Cluster.First)}
}

// memberOf returns nil unless the station is in the group.
func (s *Station) memberOf(id city.StationID) *member {
	for _, m := range s.members {
		if m.log.ID == id {
			return m
		}
	}
	return nil
}

// leaderOf returns nil unless the station leads the group.
func (s *Station) leaderOf(id city.StationID) *leader {
	if m := s.memberOf(id); m != nil {
		return m.leader
	}
	return nil
}

// sought answers a hearer that has lost the group's leader, if there is news for it. Otherwise
// it is told if this member takes the lead: asking again and again would add to an overload.
func (m *member) sought(now node.Now, hearer string) {
	s := m.station
	m.seekers[hearer] = now.Mono + seekerMemory
	if id, known := m.log.Leader(); m.leader != nil || known && id != s.ID && !slices.Contains(s.view.Groups[m.log.ID].Members, id) {
		m.announce(hearer, id)
	}
}

func (m *member) announce(hearer string, leader city.StationID) {
	reply := m.station.replies.to(hearer)
	reply.Leaders = append(reply.Leaders, wire.Leader{Group: m.log.ID, Station: leader})
}

// Restore implements replica.Machine.
func (m *member) Restore(_ node.Now, index uint64, snapshot []byte) {
	restored, err := ledger.Restore(m.ledger.Config, snapshot)
	if err != nil {
		m.station.Env.Fail(fmt.Errorf("group %d: %w", m.log.ID, err))
		return
	}
	m.ledger, m.checkpoints, m.recent = restored, checkpoints{applied: index}, nil
	m.noticeIndex = 0
}

// Apply implements replica.Machine.
func (m *member) Apply(now node.Now, index uint64, entry []byte) {
	a := application{member: m, now: now}
	if m.leader != nil {
		a.proposal = m.leader.committed(now)
	}
	sealed, noticed := m.ledger.Sealed(), m.ledger.SealIntent()
	if err := m.ledger.Apply(entry, &a); err != nil {
		m.station.Env.Fail(fmt.Errorf("group %d, entry %d: %w", m.log.ID, index, err))
		return
	}
	m.checkpoints.applied = index
	if m.ledger.SealIntent() > noticed {
		m.noticeIndex = index
	}
	if a.then != nil {
		a.then(now)
	}
	if m.ledger.Sealed() > sealed {
		m.recent = slices.DeleteFunc(m.recent, func(f sealedFrame) bool { return f.second <= m.ledger.Sealed()-redelivered })
		m.checkpoint()
	}
}

// Lead implements replica.Machine.
func (m *member) Lead(now node.Now, leading bool) {
	s := m.station
	if m.leader != nil {
		m.leader.resign()
		m.leader = nil
	}
	if leading && !m.awaitsRecord() {
		m.leader = newLeader(now, m)
		s.hearer.turn(now, s.hearer.laneTo(m.log.ID), s.name)
		for _, f := range m.recent {
			m.leader.deliver(now, f.encoded)
		}
		for _, hearer := range slices.Sorted(maps.Keys(m.seekers)) {
			if now.Mono < m.seekers[hearer] {
				m.announce(hearer, s.ID)
			}
		}
		clear(m.seekers)
	} else if leading && s.HeartbeatNow != nil {
		s.HeartbeatNow()
	}
}

// awaitsRecord reports whether the coordinators have yet to record that the log exists. An entry proves that they have.
func (m *member) awaitsRecord() bool {
	return m.checkpoints.applied == 0 && m.station.view.Groups[m.log.ID].Bootstrapping
}

// Close implements replica.Machine.
func (m *member) Close(now node.Now) {
	m.Lead(now, false)
	m.station.members = slices.DeleteFunc(m.station.members, func(other *member) bool { return other == m })
}

// An application is the ledger.Observer of one entry. Its proposal is empty unless the station leads.
type application struct {
	member *member
	now    node.Now
	proposal
}

func (a *application) Accepted(p packed.Batch, statuses []reading.Status) {
	if len(a.claims) == 0 {
		a.member.station.load.followed += p.Len()
		return
	}
	a.member.leader.judge(a.claims[0], p, statuses)
	a.claims = a.claims[1:]
}

func (a *application) Missed(p packed.Batch) {
	if len(a.claims) > 0 {
		a.Accepted(p, a.member.ledger.Lookup(p))
	}
}

func (a *application) Framed(second reading.Second, encoded []byte) {
	m, s := a.member, a.member.station
	age := m.ledger.Sealed() - second
	if l := m.leader; l != nil && age < deliveredBack && !l.ahead.hasDelivered(second, encoded) {
		l.deliver(a.now, encoded)
	}
	if age < redelivered {
		m.recent = append(m.recent, sealedFrame{second, encoded})
	}
	s.archive.Add(a.now, encoded)
}

func (a *application) Moved(cell grid.Cell) {
	m, s := a.member, a.member.station
	if s.view.City.Home(cell) == m.log.ID {
		s.hearer.routes.learn(cell, m.ledger.Transfers(cell))
	}
	if m.leader != nil {
		m.leader.lending.untidy = true
	}
}
