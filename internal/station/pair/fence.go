package pair

import (
	"time"

	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// This file is a station's part in closing a fenced epoch. The member stops, and reports its log as evidence. The coordinators
// choose one log, and the other stations copy it. Each then seals that log's open seconds as they stand, and reports the
// resulting link. The epoch closes once two stations agree.

const copyRetry = time.Second

// closing is a station's part in the close of a fenced epoch.
type closing struct {
	reported bool
	askAt    time.Duration
	attempt  uint32     // the Attempt of the epoch.Copy whose log this member has synced and checked
	final    epoch.Link // the link to which that log leads at the copy's last second
	learnt   bool       // the closed row has been compared with the log

	digests []epoch.Hash // of the log's open seconds. A large log takes seconds to work them out.
}

// evidence returns what the member reports of its log once the epoch is fenced.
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

// advanceClose takes a stopped member's next step in a close: it asks for the log that the row names, syncs it, and then works
// out its last seals. It returns when it is next needed.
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

// wantedLog returns the log that the row asks its stations to have, and whether this member lacks it. A log that a close has
// chosen must be matched exactly. While the close only waits, any later log will do too.
func (m *Member) wantedLog() (_ epoch.Holder, lacks bool) {
	if c := m.row.Copy; c != nil && !m.copiesEarly() {
		return epoch.Holder{Seat: c.From, Position: c.Position}, m.log.position != c.Position
	}
	return m.row.Newest, m.log.position.Compare(m.row.Newest.Position) < 0
}

// copiesEarly reports whether the close is waiting, and the row meanwhile asks the stations to copy the newest log that is left,
// so that it is not on one disk alone.
func (m *Member) copiesEarly() bool { return m.row.Newest != epoch.Holder{} }

// Preserves reports whether the disk has the newest log that is left of an epoch whose close waits.
func (m *Member) Preserves() bool { return m.synced.position.Compare(m.row.Newest.Position) >= 0 }

// receiveCopy answers a request for the wanted log, or replaces this member's log by it. The sender may be any process of a
// member's station, since a restarted station still has its log.
func (m *Member) receiveCopy(from int, msg *message) {
	if m.row.Copy == nil && !m.copiesEarly() || m.role != epoch.Stopped || m.row.Closed {
		return
	}
	switch source, lacks := m.wantedLog(); {
	case msg.kind == kindWantCopy && m.log.position == source.Position && !m.congested(from):
		sealed := m.Closed()
		// A seal that is not final has no frame, so that second's entries are its only copy, and are sent too.
		if m.copiesEarly() {
			sealed = min(sealed, max(m.final, m.log.partialThrough, m.log.base.Second))
		}
		m.send(from, m.wholeLog(kindCopy, sealed))
	case msg.kind == kindCopy && lacks && from == source.Seat && source.Position == epoch.Position{Term: msg.term.number, Index: msg.index} && msg.isLog(m.maxOpen()):
		// The wanted log has everything that was ever acknowledged from this one, so this one is no longer needed as evidence.
		m.seen = m.evidence().Seen
		m.log.replace(msg)
		m.final, m.closing.attempt, m.closing.digests = min(m.final, m.Closed()), 0, nil
		m.touch()
	}
}

// sealedThrough returns the chain that the log would have if its open seconds were sealed as they stand, through last. It reports
// false if they cannot be. It leaves the member's own log unchanged, since a close may yet choose another.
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

// lastLink returns the link of the chosen log at the copy's last second. It returns zero if the log cannot be sealed so far, or
// contradicts a seal that another member has seen.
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

// learnClose is called once the epoch is closed. If this log's open seconds lead to the record, it makes their seals final.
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
