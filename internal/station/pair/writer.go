package pair

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/pair/wal"
)

// A batch is one step of the log, which is sent and synced whole.
type batch struct {
	index     uint64
	mark, end reading.Second
	entries   []wal.Entry
	sentAt    time.Duration
}

// writing is what only a writer needs. It is emptied whenever the role changes.
type writing struct {
	batches []batch // not yet durable, oldest first
	open    bool    // the last batch can still grow, and has not been sent
	bytes   int     // the size of those batches' entries
	durable batch   // the newest batch that is on both disks, without its entries

	acked      uint64 // the backup has synced the batches before this index
	sealsSent  reading.Second
	sealsAcked reading.Second
	notes      [3]reading.Second // by seat: the newest note that each other member has synced

	speakAt  time.Duration // the backup is owed a message by then
	resendAt time.Duration // no batch is sent again before then
	yielded  bool
}

// startWriting begins a term with the log as it stands, which counts as the term's first batch.
func (m *Member) startWriting(now node.Now) {
	m.log.position.Term = m.term.number
	for _, s := range m.log.seconds {
		s.index = 0
	}
	m.log.assure()
	m.writing.batches = []batch{{index: m.log.position.Index, mark: m.log.mark, end: m.log.end}}
	m.writing.sealsSent, m.writing.sealsAcked = m.Closed(), m.final
	m.touch()
	m.raiseMark(now)
}

// openBatch returns the batch that takes the next change.
func (m *Member) openBatch() *batch {
	w := &m.writing
	if !w.open {
		m.log.position.Index++
		w.batches, w.open = append(w.batches, batch{index: m.log.position.Index}), true
	}
	return &w.batches[len(w.batches)-1]
}

// Room is how many bytes the writer can append now, and is 0 for any other role. An entry may be larger than what is left
// of the window of unacknowledged bytes, but none may be larger than what is left of the quotas.
func (m *Member) Room() int {
	if m.role != epoch.Writer {
		return 0
	}
	return max(0, min(limits.ReplicationWindowBytes-m.writing.bytes, m.log.room()-entryOverhead))
}

// Append adds an entry to a second after Closed and up to Mark, and keeps data. It is sent by the next Advance.
// It fails if the member is not the writer or has no room.
func (m *Member) Append(s reading.Second, data []byte) (index uint64, ok bool) {
	return m.append(s, data, m.log.room())
}

// AppendForSeal is like Append, for a small entry without which a second is not sealed. It may pass the quotas, since only a seal makes room.
func (m *Member) AppendForSeal(s reading.Second, data []byte) (index uint64, ok bool) {
	return m.append(s, data, m.log.room()+headroom)
}

func (m *Member) append(s reading.Second, data []byte, room int) (index uint64, ok bool) {
	full := m.writing.bytes >= limits.ReplicationWindowBytes || len(data)+entryOverhead > room
	if m.role != epoch.Writer || s <= m.Closed() || s > m.log.mark || full {
		return 0, false
	}
	b, e := m.openBatch(), wal.Entry{Second: s, Data: data}
	b.entries = append(b.entries, e)
	m.writing.bytes += len(data) + entryOverhead
	m.log.add(e).index = b.index
	return b.index, true
}

// Durable is the index up to which entries are on both disks. It is 0 unless the member is a writer whose term is on both.
func (m *Member) Durable() uint64 { return m.writing.durable.index }

// Settled reports whether the member is the writer, and a second's mark and all its entries so far are durable.
func (m *Member) Settled(s reading.Second) bool {
	kept := m.log.seconds[s]
	return m.Durable() != 0 && s <= m.writing.durable.mark && (kept == nil || kept.index <= m.Durable())
}

// Seal seals the second after Closed, and reports false unless that second is Settled. The backup takes the seal only once its
// clock has about reached the end of the second's grace.
func (m *Member) Seal(digest epoch.Hash) bool {
	if !m.Settled(m.Closed() + 1) {
		return false
	}
	m.log.seal(digest)
	return true
}

// write sends what is new, or a probe if the backup is owed a message, and returns when it next is.
func (m *Member) write(now node.Now) time.Duration {
	w := &m.writing
	if w.open {
		b := &w.batches[len(w.batches)-1]
		b.mark, b.end, b.sentAt, w.open = m.log.mark, m.log.end, now.Mono, false
		m.touch()
		m.sendBatch(now, b)
	}
	if w.sealsSent < m.Closed() || now.Mono >= w.speakAt || m.unfit(now) != w.yielded {
		m.probe(now)
	}
	return w.speakAt
}

func (m *Member) sendBatch(now node.Now, b *batch) {
	if bytes := size(b.entries); bytes > largeBatch {
		m.announce(now, b.index, time.Duration(bytes)*time.Second/leastRate)
	}
	msg := m.message(kindBatch)
	msg.index, msg.mark, msg.end, msg.entries = b.index, b.mark, b.end, b.entries
	m.writing.yielded = false
	m.sendToBackup(now, msg)
}

// announce sends a probe ahead of a large batch, in a message of its own, and says how long the batch may take. Each of the pair
// would otherwise mistake that time for the other's silence.
func (m *Member) announce(now node.Now, index uint64, transit time.Duration) {
	msg := m.message(kindProbe)
	msg.index, msg.next, msg.nextRound, msg.patience = index-1, transit, m.host.roundAt-now.Mono, m.watch.patience()
	m.send(m.term.backup, msg)
	m.host.flush(now)
	if m.watch.deadline == never {
		m.watch.expect(now)
		m.watch.deadline += min(transit, maxSilence)
	}
}

// unfit reports whether the backup should take over: the writer's disk has stalled, or it hears nobody, and so cannot go on with the spare.
func (m *Member) unfit(now node.Now) bool {
	w := &m.watch
	askedInVain := w.retryAt > w.deadline && now.Mono-w.deadline >= 2*retry
	return m.host.disk.stalled(now) || askedInVain && now.Mono-m.host.heardAt() > deafAfter
}

func (m *Member) probe(now node.Now) {
	msg := m.message(kindProbe)
	m.writing.yielded = m.unfit(now)
	if m.writing.yielded {
		msg.kind = kindYield
	}
	msg.index = m.log.position.Index
	m.sendToBackup(now, msg)
}

// sendToBackup adds the unacknowledged seals to a message, says when the next message is due, and sends it. So the messages of
// rounds and seals serve as heartbeats.
func (m *Member) sendToBackup(now node.Now, msg message) {
	w := &m.writing
	msg.link, msg.digests = m.log.sealsAfter(w.sealsAcked)
	msg.nextRound, msg.patience = m.host.roundAt-now.Mono, m.watch.patience()
	msg.next = idleProbe
	if msg.nextRound > 0 {
		msg.next = min(msg.nextRound, maxSilence)
	}
	untilSeal := time.Duration(m.row.SealTime(m.Closed()+1)-m.host.Clock(now)) * time.Millisecond
	if untilSeal > -probeDelay && m.Closed() < m.log.mark {
		msg.next = min(msg.next, max(untilSeal, 0))
	}
	w.sealsSent, w.speakAt = m.Closed(), now.Mono+msg.next+probeDelay
	if m.awaitsAck() {
		m.watch.expect(now)
	}
	m.send(m.term.backup, msg)
}

func (m *Member) awaitsAck() bool {
	w := &m.writing
	return w.acked <= m.log.position.Index || w.sealsAcked < w.sealsSent
}

// acknowledged takes the backup's ack, or its report of a gap. An ack makes seals final, and batches durable once this member has
// synced them too.
func (m *Member) acknowledged(now node.Now, msg *message) {
	w := &m.writing
	m.watch.lost = false
	if msg.index > m.log.position.Index || msg.link.Second > w.sealsSent {
		return
	}
	if msg.kind == kindGap {
		m.resend(now, msg.index)
		return
	}
	if msg.index < w.acked && msg.link.Second <= w.sealsAcked {
		return
	}
	if i := slices.IndexFunc(w.batches, func(b batch) bool { return b.index >= w.acked }); i >= 0 && w.acked > 0 && w.batches[i].index == msg.index {
		m.watch.sample(max(0, now.Mono-w.batches[i].sentAt-msg.took))
	}
	// A backup that takes seals from memory while its disk stalls has not made progress.
	if progress := msg.index >= w.acked || w.acked > m.log.position.Index; progress {
		m.watch.deadline = never
	}
	w.acked, w.sealsAcked = max(w.acked, msg.index+1), max(w.sealsAcked, msg.link.Second)
	if m.awaitsAck() {
		m.watch.expect(now)
	}
	m.finalize(w.sealsAcked)
	m.settle(now)
}

func (m *Member) resend(now node.Now, after uint64) {
	w := &m.writing
	if now.Mono < w.resendAt {
		return
	}
	w.resendAt = now.Mono + m.watch.patience()/2
	for i := range w.batches {
		if b := &w.batches[i]; b.index > after && !(w.open && i == len(w.batches)-1) {
			m.sendBatch(now, b)
		}
	}
}

// settle moves durable on past the batches that both of the pair have synced in this term. If that makes the epoch's end durable,
// the next epoch is told to begin.
func (m *Member) settle(now node.Now) {
	w := &m.writing
	ended := w.durable.end != 0
	for len(w.batches) > 0 {
		b := w.batches[0]
		own := m.synced.any && m.synced.position.Compare(epoch.Position{Term: m.term.number, Index: b.index}) >= 0
		if !own || b.index >= w.acked {
			break
		}
		w.bytes -= size(b.entries)
		w.batches[0], b.entries = batch{}, nil
		w.batches, w.durable = w.batches[1:], b
	}
	if !ended && w.durable.end != 0 {
		m.host.urgent = true
		m.beginSuccessor(now)
	}
}
