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
	"github.com/gridline/gridline/internal/station/lookups"
	"github.com/gridline/gridline/internal/station/proposer"
	"github.com/gridline/gridline/internal/station/replica"
	"github.com/gridline/gridline/internal/station/router"
	"github.com/gridline/gridline/internal/station/transfers"
)

// A member is the station's part in one group: the replica.StateMachine that applies its log to a ledger.
type member struct {
	station *Station
	log     *replica.Group
	ledger  *ledger.Ledger
	leader  *leader // nil unless the station leads

	intentIndex uint64 // of the entry with the newest seal intent; 0 if that came in a snapshot
	checkpoints checkpoints
	lookups     *lookups.Queue           // of the leader, or of any member of a predecessor
	recent      []sealedFrame            // those that a new leader delivers again
	watchers    map[string]time.Duration // the routers that want to be told of a new leader, and until when

	sealedAt  time.Duration    // when the newest seal was applied; 0 if that came in a snapshot
	sealNoted reading.Second   // the newest seal that was looked at for a jump
	sealTerm  uint64           // the term of that seal
	shownLost []reading.Second // a second of each jump that this member has been shown to follow a loss
	witnesses witnesses
}

type sealedFrame struct {
	second  reading.Second
	encoded []byte
}

const (
	// A new leader cannot know which frames the last one delivered. It repeats this many seconds.
	redelivered = 2
	// After an outage or a slow slot transfer, frames of this many seconds are delivered. Mergers fetch older ones at their own pace.
	deliveredBack = 10
)

func (s *Station) join(_ node.Now, g *replica.Group) replica.StateMachine {
	m := &member{station: s, log: g, watchers: map[string]time.Duration{}, ledger: ledger.New(ledger.Config{
		City:         s.view.City,
		ClusterStart: s.view.Cluster.First,
		Self:         transfers.EpochOf(s.view, g.ID, g.Epoch),
		Salt:         xxhash.Sum64String(s.view.Cluster.ID) ^ s.Run,
	})}
	m.lookups = lookups.New(lookups.Config{
		Replies: &s.replies, Salt: m.ledger.Salt, Answer: m.lookUp, Load: m.search,
		Evicted: func(second reading.Second) bool { return m.ledger.Evicted(second) },
	})
	m.witnesses.notes = map[string]wire.CommitNote{}
	s.members = append(s.members, m)
	slices.SortStableFunc(s.members, func(a, b *member) int { return cmp.Compare(a.log.ID, b.log.ID) })
	return m
}

// memberOf returns nil unless the station is in the log that takes the group's readings.
func (s *Station) memberOf(id city.StationID) *member {
	for _, m := range s.members {
		if m.log.ID == id && !m.log.Stopped() {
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

// leaderOfEpoch returns nil unless the station leads that log, which may be a predecessor.
func (s *Station) leaderOfEpoch(e ownership.GroupEpoch) *leader {
	for l := range s.leaders {
		if l.log.ID == e.Group && l.log.Epoch == e.Epoch {
			return l
		}
	}
	return nil
}

// leaders yields the station's leader of each log that it leads.
func (s *Station) leaders(yield func(*leader) bool) {
	for _, m := range s.members {
		if m.leader != nil && !yield(m.leader) {
			return
		}
	}
}

// askedForLeader replies to a router if this member leads, or knows of a leader that the router's view may lack.
// Otherwise the router is told if this member later takes the lead: asking again and again would add to an overload.
func (m *member) askedForLeader(now node.Now, asker string) {
	s := m.station
	m.watchers[asker] = now.Mono + router.WatchLease
	row := s.view.Groups[m.log.ID]
	if id, known := m.log.Leader(); known && (m.leader != nil || id != s.ID && (!slices.Contains(row.Members, id) || row.HasChangedMembers())) {
		m.announce(asker, id)
	}
}

func (m *member) announce(to string, leader city.StationID) {
	m.station.replies.Announce(to, wire.Leader{Group: m.log.ID, Station: leader})
}

// Restore implements replica.StateMachine.
func (m *member) Restore(_ node.Now, index uint64, snapshot []byte) {
	restored, err := ledger.Restore(m.ledger.Config, snapshot)
	if err != nil {
		m.station.Env.Fail(fmt.Errorf("group %d: %w", m.log.ID, err))
		return
	}
	m.ledger = restored
	m.checkpoints = checkpoints{applied: index}
	m.recent = nil
	m.intentIndex, m.sealedAt = 0, 0
}

// Apply implements replica.StateMachine.
func (m *member) Apply(now node.Now, index uint64, entry []byte) {
	sealed := m.ledger.Sealed()
	o := entryObserver{member: m, now: now, sealedBefore: sealed}
	if m.leader != nil {
		o.Proposal = m.leader.committed(now)
	}
	if end := m.log.End(); end != 0 {
		m.ledger.EndAt(end)
	}
	intent := m.ledger.SealIntent()
	if err := m.ledger.Apply(index, entry, &o); err != nil {
		m.station.Env.Fail(fmt.Errorf("group %d, entry %d: %w", m.log.ID, index, err))
		return
	}
	if o.saved {
		m.noteSave(index, entry)
	}
	m.noteSeal(sealed)
	m.checkpoints.applied = index
	if m.ledger.SealIntent() > intent {
		m.intentIndex = index
	}
	if o.Then != nil {
		o.Then(now)
	}
	if m.ledger.Sealed() > sealed {
		m.sealedAt = now.Mono
		m.recent = slices.DeleteFunc(m.recent, func(f sealedFrame) bool { return f.second <= m.ledger.Sealed()-redelivered })
		m.checkpoint()
	}
}

// Lead implements replica.StateMachine.
func (m *member) Lead(now node.Now, leading bool) {
	s := m.station
	if m.leader != nil {
		m.leader.stepDown()
		m.leader = nil
	}
	if m.ledger.OlderInMemory = 0; leading {
		m.ledger.OlderInMemory = lookups.OlderInMemory
	}
	if leading && m.log.Stopped() {
		m.leader = newLeader(now, m)
	} else if leading && !m.awaitsBootstrap() {
		m.leader = newLeader(now, m)
		s.router.SetLeader(now, m.log.ID, s.name)
		s.admission.NoteLead(s.usualReadings())
		for _, f := range m.recent {
			m.leader.deliver(now, f.encoded)
		}
		for _, watcher := range slices.Sorted(maps.Keys(m.watchers)) {
			if now.Mono < m.watchers[watcher] {
				m.announce(watcher, s.ID)
			}
		}
		clear(m.watchers)
	} else if leading && s.HeartbeatNow != nil {
		s.HeartbeatNow()
	}
}

// awaitsBootstrap reports whether the coordinators have yet to record that the log exists. An entry proves that they have.
func (m *member) awaitsBootstrap() bool {
	return m.checkpoints.applied == 0 && !m.log.Stopped() && m.station.view.Groups[m.log.ID].Bootstrapping
}

// leased reports whether the log cannot have been replaced without this station's knowledge.
// A predecessor needs no lease, since it saves nothing beyond its end.
func (m *member) leased(now node.Now) bool {
	return m.station.Leased == nil || m.log.Stopped() || m.station.Leased(now, m.log.ID, m.log.Epoch)
}

// Close implements replica.StateMachine.
func (m *member) Close(now node.Now) {
	m.Lead(now, false)
	m.station.members = slices.DeleteFunc(m.station.members, func(other *member) bool { return other == m })
}

// An entryObserver is the ledger.Observer of one entry. Its proposal is empty unless the station leads.
type entryObserver struct {
	member       *member
	now          node.Now
	sealedBefore reading.Second
	saved        bool // it has readings of an open second
	proposer.Proposal
}

func (o *entryObserver) Accepted(b packed.Batch, statuses []reading.Status) {
	o.saved = true
	if len(o.Origins) == 0 {
		o.member.station.load.replicated += b.Len()
		return
	}
	o.member.ack(o.now, o.Origins[0], b, statuses)
	o.Origins = o.Origins[1:]
}

func (o *entryObserver) Missed(b packed.Batch) {
	if len(o.Origins) > 0 {
		o.member.lookups.Add(o.now, o.Origins[0], b)
		o.Origins = o.Origins[1:]
	}
}

func (o *entryObserver) Framed(second reading.Second, encoded []byte) {
	m := o.member
	s := m.station
	m.noteSeal(o.sealedBefore) // which may show that the frame must not be delivered
	age := m.ledger.Sealed() - second
	if l := m.leader; l != nil && !m.log.Stopped() && age < deliveredBack && !l.speculation.hasDelivered(second, encoded) {
		l.deliver(o.now, encoded)
	}
	if age < redelivered {
		m.recent = append(m.recent, sealedFrame{second, encoded})
	}
	s.archive.Add(o.now, encoded)
}

func (o *entryObserver) Moved(cell grid.Cell) {
	m := o.member
	s := m.station
	if s.view.City.Home(cell) == m.log.ID && !m.log.Stopped() {
		s.router.LearnTransfers(cell, m.ledger.Transfers(cell))
	}
	if m.leader != nil {
		m.leader.transfers.MarkDirty()
	}
}
