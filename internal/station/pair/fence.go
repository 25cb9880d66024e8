package pair

import (
	"time"

	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

const copyRetry = time.Second

// closing is a station's part in the close of a fenced epoch.
type closing struct {
	reported bool
	askAt    time.Duration
	attempt  uint32     // of the copy that is synced and checked
	final    epoch.Link // what it leads to
	learnt   bool       // the closed row has been compared with the log

	digests []epoch.Hash // of the log's open seconds. A large log takes seconds to work them out.
}

func (m *Member) evidence() *epoch.Evidence {
	l := &m.log
	e := &epoch.Evidence{Position: l.position, First: l.first, End: l.end, Mark: l.mark, Note: m.note, Seen: m.seen}
	e.Unsealed, e.FirstTerm = m.unsealed(), m.row.FirstTerm()
	if own, ok := l.linkAt(m.final); ok && own.Second > e.Seen.Second {
		e.Seen = own
	}
	e.Attempt, e.Final = m.closing.attempt, m.closing.final
	return e
}

// advanceClose gets the chosen log onto this disk, and then works out its last seals.
func (m *Member) advanceClose(now node.Now) time.Duration {
	c, state := m.row.Copy, &m.closing
	if m.row.Fenced && !m.row.Closed && !state.reported {
		state.reported, m.host.urgent = true, true
	}
	switch source, wanted := m.wantedLog(); {
	case m.row.Closed:
	case wanted:
		if now.Mono >= state.askAt && source.Seat != m.seat {
			m.send(source.Seat, m.message(kindWantCopy))
		}
		if now.Mono >= state.askAt {
			state.askAt = now.Mono + copyRetry
		}
		return state.askAt
	case c == nil && m.Preserves():
	case m.synced.position != m.log.position:
		if !m.host.disk.busy {
			m.touch()
		}
	case c != nil && state.attempt != c.Attempt && m.log.position == c.Position:
		state.attempt, state.final, m.host.urgent = c.Attempt, m.lastLink(c), true
	}
	return never
}

// wantedLog returns the log that the row asks its stations to have, and whether this one lacks it.
// While the close waits, any later log will do.
func (m *Member) wantedLog() (_ epoch.Holder, lacks bool) {
	if c := m.row.Copy; c != nil && !m.copiesEarly() {
		return epoch.Holder{Seat: c.From, Position: c.Position}, m.log.position != c.Position
	}
	return m.row.Newest, m.log.position.Compare(m.row.Newest.Position) < 0
}

// copiesEarly reports whether that log is one that no close has chosen.
func (m *Member) copiesEarly() bool { return m.row.Newest != epoch.Holder{} }

// Preserves reports whether the disk has the newest log that is left of an epoch whose close waits.
func (m *Member) Preserves() bool { return m.synced.position.Compare(m.row.Newest.Position) >= 0 }

// receiveCopy takes a message from any process of a member's station.
func (m *Member) receiveCopy(from int, msg *message) {
	if m.row.Copy == nil && !m.copiesEarly() || m.role != epoch.Stopped || m.row.Closed {
		return
	}
	switch source, lacks := m.wantedLog(); {
	case msg.kind == kindWantCopy && m.log.position == source.Position && !m.congested(from):
		sealed := m.Closed()
		if m.copiesEarly() { // No frame is made of a seal that is not final, so its entries are all there is.
			sealed = min(sealed, max(m.final, m.log.partialThrough, m.log.base.Second))
		}
		m.send(from, m.wholeLog(kindCopy, sealed))
	case msg.kind == kindCopy && lacks && from == source.Seat && source.Position == epoch.Position{Term: msg.term.number, Index: msg.index} && msg.isLog(m.maxOpen()):
		// That log has everything that was ever acknowledged from this one, which is so no longer needed as evidence.
		m.seen = m.evidence().Seen
		m.log.replace(msg)
		m.final, m.closing.attempt, m.closing.digests = min(m.final, m.Closed()), 0, nil
		m.touch()
	}
}

// sealedThrough returns the log as it would be if its open seconds were sealed as they stand, through last.
// It leaves the member's own unchanged, since a close may yet choose another log.
func (m *Member) sealedThrough(last reading.Second) (l log, ok bool) {
	l = log{base: m.log.base, seals: m.log.seals[:len(m.log.seals):len(m.log.seals)]}
	if m.log.first == 0 || last > m.log.mark || m.log.unsaved.CutThrough > m.Closed() {
		return l, false
	}
	for s := m.Closed() + 1; s <= last; s++ {
		i := int(s - m.Closed() - 1)
		if i == len(m.closing.digests) {
			digest, ok := m.host.Digest(m, s)
			if !ok {
				return l, false
			}
			m.closing.digests = append(m.closing.digests, digest)
		}
		l.seal(m.closing.digests[i])
	}
	return l, true
}

// lastLink returns the head of the chosen log, or zero if it does not lead to the seals that others have seen.
func (m *Member) lastLink(c *epoch.Copy) epoch.Link {
	l, ok := m.sealedThrough(c.Last)
	for _, must := range c.Must {
		own, kept := l.linkAt(must.Second)
		ok = ok && (!kept || own == must)
	}
	if link, kept := l.linkAt(c.Last); ok && kept {
		return link
	}
	return epoch.Link{}
}

// learnClose takes the last seals for final, if this log is one that leads to the record.
func (m *Member) learnClose() {
	record := m.row.Record
	if m.closing.learnt || record.Second <= m.final {
		return
	}
	m.closing.learnt = true
	l, ok := m.sealedThrough(record.Second)
	if link, _ := l.linkAt(record.Second); ok && link == record {
		if m.closing.final == record { // It is the log that was chosen.
			m.log.assure()
		}
		// Its entries stay in memory, since the station is about to make their frames.
		m.log.seals, m.final, m.closing.digests = l.seals, record.Second, nil
		m.touch()
	}
}
