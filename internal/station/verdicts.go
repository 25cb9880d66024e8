package station

import (
	"slices"

	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A claim is a hearer's right to a verdict.
type claim struct {
	hearer string
	id     uint64
	size   int // of the parcel, in bytes
}

// A straggler is a parcel whose second is closed, while its seal is not yet applied.
type straggler struct {
	claim
	parcel packed.Batch
}

// takeForward gives each parcel to its group, or returns it.
func (s *Station) takeForward(now node.Now, from string, f *wire.Forward) {
	for _, p := range f.Batches {
		switch l, c, parcel := s.leaderOf(p.Group), (claim{from, p.ID, len(p.Batch)}), packed.Batch(p.Batch); {
		case l == nil:
			s.returnParcel(c)
		case from != s.name && parcel.Check() == nil && parcel.Second() < s.admitsFrom(now):
			s.load.shed += parcel.Len()
			l.noteRefusal(now, parcel.Second())
			l.refuse(c)
		default:
			l.admit(now, c, parcel)
		}
	}
	for _, r := range f.Refused {
		if l := s.leaderOf(r.Group); l != nil {
			l.noteRefusal(now, r.Second)
		}
	}
	for _, group := range f.Seeking {
		if m := s.memberOf(group); m != nil {
			m.sought(now, from)
		}
	}
}

func (s *Station) sendReplies(now node.Now) {
	replies := s.replies
	s.replies = nil
	for _, letter := range replies {
		if letter.to == s.name {
			s.hearer.takeVerdicts(now, s.name, letter.message)
		} else {
			s.Env.Send(letter.to, letter.message)
		}
	}
}

// lookUp answers a parcel that has missed its seal, as soon as that seal is applied.
// Logging it would change nothing, and would take the room of readings that can still be saved.
func (l *leader) lookUp(c claim, p packed.Batch) {
	if p.Second() <= l.ledger.Sealed() {
		l.judge(c, p, l.ledger.Lookup(p))
		return
	}
	l.stragglers = append(l.stragglers, straggler{c, slices.Clone(p)})
	l.backlogBytes += len(p)
}

func (l *leader) lookUpStragglers() {
	stragglers := l.stragglers
	l.stragglers = nil
	for _, s := range stragglers {
		l.backlogBytes -= len(s.parcel)
		l.lookUp(s.claim, s.parcel)
	}
}

// judge gives a hearer the statuses of a parcel. Nil means that all were saved.
func (l *leader) judge(c claim, p packed.Batch, statuses []reading.Status) {
	reply := l.station.replies.to(c.hearer)
	if statuses == nil {
		reply.Saved = append(reply.Saved, c.id)
		return
	}
	v := wire.Ack{ID: c.id, Statuses: statuses}
	for _, cell := range disowned(&l.ledger.City.Grid, p, statuses) {
		v.Transfers = append(v.Transfers, l.ledger.Transfers(cell)...)
	}
	reply.Others = append(reply.Others, v)
}

// refuse has a parcel's readings called unknown.
func (l *leader) refuse(c claim) {
	reply := l.station.replies.to(c.hearer)
	reply.Others = append(reply.Others, wire.Ack{ID: c.id})
}

// resign returns all parcels without a verdict. Some may yet be committed, and are then repeats when they come again.
func (l *leader) resign() {
	for _, p := range slices.Concat(l.proposed, l.backlog) {
		for _, c := range p.claims {
			l.station.returnParcel(c)
		}
	}
	for _, s := range l.stragglers {
		l.station.returnParcel(s.claim)
	}
}

func (s *Station) returnParcel(c claim) {
	reply := s.replies.to(c.hearer)
	reply.Returned = append(reply.Returned, c.id)
}
