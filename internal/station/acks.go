package station

import (
	"slices"

	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// An origin says where a batch came from, and so where its ack goes.
type origin struct {
	router string
	id     uint64
	size   int // of the batch, in bytes

	// order is set once the batch is in the log, which reorders it. It has the position that each record was sent at.
	order []uint32
}

// receiveForward gives each of a router's batches to its group, or sends it back if the station does not lead that group.
func (s *Station) receiveForward(now node.Now, sender string, f *wire.Forward) {
	for _, b := range f.Batches {
		from := origin{router: sender, id: b.ID, size: len(b.Batch)}
		switch l := s.leaderOf(b.Group); {
		case l == nil:
			s.returnBatch(from)
		default:
			l.admit(now, from, b.Batch)
		}
	}
	for _, count := range f.ShedCounts {
		if l := s.leaderOf(count.Group); l != nil {
			l.noteShed(now, count.Second, int(count.Readings))
			if sender != s.name && count.Second >= l.closed {
				s.admission.NoteOffered(int(count.Readings), 0)
			}
		}
	}
	for _, group := range f.Seeking {
		if m := s.memberOf(group); m != nil {
			m.askedForLeader(now, sender)
		}
	}
}

func (s *Station) sendAcks(now node.Now) {
	acks := s.acks
	s.acks = nil
	if len(acks) == 0 {
		return
	}
	shedding := s.shedding(now)
	for _, m := range s.members {
		shedding.Old = shedding.Old || m.lookups.behind(now)
	}
	for _, item := range acks {
		if shedding != (wire.Shedding{}) {
			item.Message.Shedding = &shedding
		}
		if item.To == s.name {
			s.router.ReceiveAcks(now, s.name, item.Message)
		} else {
			s.Env.Send(item.To, item.Message)
		}
	}
}

// ack gives a router the statuses of a batch. Nil means that all its readings were saved.
func (m *member) ack(to origin, b packed.Batch, statuses []reading.Status) {
	reply := m.station.acks.For(to.router)
	if statuses == nil {
		reply.Saved = append(reply.Saved, to.id)
		return
	}
	statuses = m.withholdExpired(b.Second(), statuses)
	ack := wire.Ack{ID: to.id, Statuses: to.inSentOrder(statuses)}
	for _, cell := range b.CellsWith(&m.ledger.City.Grid, statuses, ownership.NotOwner) {
		ack.Transfers = append(ack.Transfers, m.transfersOf(cell)...)
	}
	reply.Others = append(reply.Others, ack)
}

// refuse tells a router that the status of a batch's readings is unknown.
func (s *Station) refuse(to origin) {
	reply := s.acks.For(to.router)
	reply.Others = append(reply.Others, wire.Ack{ID: to.id})
}

// stepDown sends every unacknowledged batch back to its router. Some may yet be committed, and are then duplicates when they come again.
func (l *leader) stepDown() {
	for _, p := range slices.Concat(l.proposed, l.backlog) {
		for _, from := range p.origins {
			l.station.returnBatch(from)
		}
	}
	for _, p := range l.lookups.waiting {
		l.station.returnBatch(p.from)
	}
	l.lookups.waiting = nil
	l.lookups.bytes = 0
}

// returnBatch tells a router to find the group's leader, and to send the batch there.
func (s *Station) returnBatch(to origin) {
	reply := s.acks.For(to.router)
	reply.Returned = append(reply.Returned, to.id)
}
