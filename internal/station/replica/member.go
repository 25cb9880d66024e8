package replica

import (
	"log/slog"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A member is what all the parts of a Group share: the station's copy of the log, and who else keeps it.
type member struct {
	ID    city.StationID
	Epoch uint32

	self   city.StationID
	host   *Host
	log    *logCopy
	logger *slog.Logger

	machine StateMachine
	given   uint64 // the index that the machine has reached; below applied if it has yet to be given a snapshot
	refused refusal

	applied    uint64
	membership wire.Membership  // as of applied
	wanted     []city.StationID // the members that the view asks for, in order of preference as leader
	leaving    []city.StationID // the former members that, by the view, may still be in the membership

	dirty bool          // something has happened that Group.advance must look at
	due   time.Duration // when it next has work, unless it is dirty
}

func (m *member) quorum() int { return len(m.membership.Voters)/2 + 1 }

func (m *member) isVoter(id city.StationID) bool { return slices.Contains(m.membership.Voters, id) }

func (m *member) isWanted(id city.StationID) bool { return slices.Contains(m.wanted, id) }

func (m *member) includes(id city.StationID) bool {
	return inMembership(m.membership, id) || m.isWanted(id)
}

// preferred returns the members that the view would rather have as leader than this one.
func (m *member) preferred() []city.StationID {
	if i := slices.Index(m.wanted, m.self); i >= 0 {
		return m.wanted[:i]
	}
	return m.wanted
}

// install replaces the log by a snapshot.
func (m *member) install(now node.Now, s *wire.Snapshot) {
	m.logger.Info("restoring a snapshot", "index", s.At.Index)
	m.log.install(s)
	m.applied, m.membership = s.At.Index, s.Membership
	m.host.store.markDirty(now, true)
}

// enqueue adds to the next message for a peer.
func (m *member) enqueue(now node.Now, to city.StationID, s wire.RaftMessage) {
	s.Group, s.Epoch, s.Ended = m.ID, m.Epoch, m.log.stop.end != 0
	p := m.host.peer(to)
	p.out.Messages = append(p.out.Messages, s)
	for _, e := range s.Entries {
		p.outSize += len(e.Data)
	}
	if p.outSize >= maxMessage {
		m.host.sendTo(now, p)
	}
}
