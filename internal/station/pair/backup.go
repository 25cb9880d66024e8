package pair

import (
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// This file is the backup's half of replication. The backup takes the writer's batches in order, checks each against the rules,
// since the writer may be faulty, and acknowledges it once it is synced.

// earlySealMS is how far ahead of its clock a member takes a seal. It allows for two clocks that both count as right.
const earlySealMS = 3 * clockToleranceMS

// follow takes a message from the writer: its seals, and its batch if that is the next one. It never looks into an entry.
func (m *Member) follow(now node.Now, msg *message) {
	l := &m.log
	sealed, isNext := m.Closed(), msg.kind == kindBatch && msg.index == l.position.Index+1
	m.takeSeals(now, msg)
	if isNext && m.fits(now, msg) {
		l.position.Index, l.mark, l.end = msg.index, msg.mark, msg.end
		for _, e := range msg.entries {
			l.add(e)
		}
		m.touch()
	}
	// Only a writer that can be followed counts as alive. One whose batches are refused, or that does not end its epoch when
	// asked, is treated as silent, and so is replaced.
	if msg.index <= l.position.Index && !m.writerOverstays(now) {
		m.watch.heardWriter(now, msg)
	} else if msg.index > l.position.Index && !isNext {
		m.acknowledge(kindGap)
	}
	if !isNext || m.Closed() != sealed { // A new batch is otherwise acknowledged when it has been synced.
		m.acknowledge(kindAck)
	}
}

// writerOverstays reports whether the row has long asked in vain for the epoch's end. The writer may not hear the coordinators, who would fence it.
func (m *Member) writerOverstays(now node.Now) bool {
	if !m.row.Ending || m.log.end != 0 {
		m.watch.obeyedAt = now.Mono
	}
	return now.Mono-m.watch.obeyedAt > endingPatience
}

// fits reports whether the next batch keeps to the rules and quotas.
func (m *Member) fits(now node.Now, msg *message) bool {
	l := &m.log
	ends := msg.end == l.end && msg.mark == l.mark || l.end == 0 && (msg.end == 0 || msg.end == msg.mark+1)
	marks := l.mark <= msg.mark && msg.mark <= m.Closed()+m.maxOpen() && m.near(now, msg.mark)
	return ends && marks && within(msg.entries, m.Closed(), msg.mark) && size(msg.entries) <= min(max(l.room()+headroom, 0), MaxOpenBytes)
}

// takeSeals adds the writer's seals, in order, as far as they are due by this member's clock. They are final at once, without a
// sync: the seconds' entries are on both disks, so a seal that was lost would be made again with the same digest.
func (m *Member) takeSeals(now node.Now, msg *message) {
	for i, digest := range msg.digests {
		if s := msg.link.Second + 1 + reading.Second(i); s == m.Closed()+1 && s <= m.log.mark && m.due(now, s) {
			m.log.seal(digest)
		}
	}
	m.finalize(m.Closed())
}

// due reports whether a second's grace is about over by this member's clock. A seal that comes sooner is refused, so that one
// fast clock cannot make readings late.
func (m *Member) due(now node.Now, s reading.Second) bool {
	return s < m.log.first || m.row.SealTime(s) <= m.host.Clock(now)+earlySealMS
}

// acknowledge tells the writer which batch the backup has synced and which second it has sealed, or with kindGap asks for the
// batches that it has missed. It says nothing until the backup's log of this term is on disk.
func (m *Member) acknowledge(k kind) {
	if !m.synced.any || m.synced.position.Term != m.term.number {
		return
	}
	msg := m.message(k)
	msg.index, msg.link.Second = m.synced.position.Index, m.Closed()
	msg.took = m.host.disk.last
	if k == kindGap {
		msg.index = m.log.position.Index
	}
	m.send(m.term.writer, msg)
}
