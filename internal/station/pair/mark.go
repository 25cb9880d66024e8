package pair

import (
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// This file moves the writer's mark, and ends its epoch. The mark never passes the long ceiling, and passes the short one only as
// far as all members have synced a note. That is how the coordinators can bound the seconds of an epoch whose members they cannot
// reach.

// raiseMark keeps the mark ahead of the clock as far as the ceilings allow, or ends the epoch if the row
// asks for that. An epoch that has been resumed ends where the next epoch has been opened.
func (m *Member) raiseMark(now node.Now) {
	l := &m.log
	if l.end != 0 {
		m.beginSuccessor(now)
		return
	}
	if m.row.Ending || l.mark+1 == m.row.End {
		m.openBatch()
		l.end = l.mark + 1
		return
	}
	clock := m.host.Clock(now)
	if !m.host.ClocksAgree(now, clock) {
		return // One clock alone may be fast. The backup would then refuse the mark, which cannot be taken back.
	}
	want := min(reading.SecondOf(clock+epoch.MarkLeadMS), m.ceilings.Long, m.final+m.maxOpen())
	if m.row.End != 0 {
		want = min(want, m.row.End-1)
	}
	if want > m.ceilings.Short {
		want = min(want, max(m.ceilings.Short, m.gatherNotes(want)))
	}
	if want > l.mark {
		m.openBatch()
		l.mark = want
	}
}

// maxOpen bounds how many seconds the mark may be past the seals. So even when the clocks leap far ahead, neither a round nor a
// close has many seconds to seal at once.
func (m *Member) maxOpen() reading.Second { return 64 + reading.Second(m.row.GracesMS[0]/1000) }

// gatherNotes asks every member to sync a note of a second, and returns the newest second that all have noted. So a coordinator
// that has stopped any one member knows how far the others can go.
func (m *Member) gatherNotes(want reading.Second) reading.Second {
	if want > m.note {
		m.note = want
		m.touch()
	}
	for seat := range m.row.Members {
		if seat != m.seat && m.writing.notes[seat] < want {
			msg := m.message(kindNote)
			msg.mark = want
			msg.link, _ = m.log.linkAt(m.final)
			m.send(seat, msg)
		}
	}
	return m.Noted()
}

// Noted returns the newest second of which a writer knows all members to have synced a note.
func (m *Member) Noted() reading.Second {
	all := m.synced.note
	for seat := range m.row.Members {
		if seat != m.seat {
			all = min(all, m.writing.notes[seat])
		}
	}
	return all
}

// takeNote syncs the note that the writer asks for, unless it is too far ahead of the clock. The reply follows the sync.
func (m *Member) takeNote(now node.Now, msg *message) {
	if msg.link.Second > m.seen.Second && msg.link.Second <= msg.mark && m.near(now, msg.mark) {
		m.seen = msg.link
	}
	if msg.mark <= m.synced.note {
		m.sendNoted()
	} else if msg.mark > m.note && m.near(now, msg.mark) {
		m.note = msg.mark
		m.touch()
	}
}

func (m *Member) sendNoted() {
	msg := m.message(kindNoted)
	msg.mark = m.synced.note
	m.send(m.term.writer, msg)
}

// near reports whether a mark or a note is one that a writer with the right time could have made. Members refuse any other. So if
// a disk has lost its mark or its note, the coordinator can still bound them by the clock.
func (m *Member) near(now node.Now, s reading.Second) bool {
	return s < m.log.first || s <= reading.SecondOf(m.host.Clock(now)+epoch.MaxLeadMS)
}

// beginSuccessor tells all members of a pending epoch where this one ends, once that is durable.
func (m *Member) beginSuccessor(now node.Now) {
	next := m.host.pending[m.row.Group]
	if end := m.writing.durable.end; end != 0 && next != nil && next.Number == m.row.Number+1 {
		for _, p := range next.Members {
			msg := message{kind: kindBegin, id: next.ID, first: end}
			if p.Station != m.host.Station {
				m.host.send(p.Station, &msg)
			} else if own := m.host.Member(next.ID); own != nil {
				own.begin(now, end)
			}
		}
	}
}
