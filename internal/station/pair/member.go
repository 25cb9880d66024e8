package pair

import (
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/pair/wal"
)

// A term is the time during which one pair writes an epoch. writer and backup are seats in the epoch's row.
type term struct {
	number         uint32
	writer, backup int
}

// spare is the third seat.
func (t term) spare() int { return 3 - t.writer - t.backup }

// A Member is a station's part in one epoch. It takes part in writing and elections if the epoch's row
// names this process. Otherwise it only keeps an earlier process's log, as evidence.
type Member struct {
	host *Host
	row  epoch.Epoch // has only its ID until the station passes the row on
	seat int
	role epoch.Role
	term term // the newest term that it knows; its log may be of an older term

	log      log
	final    reading.Second // the seals up to this second can no longer change
	seen     epoch.Link     // the newest final seal that it has been told of with a note
	note     reading.Second
	ceilings epoch.Ceilings

	synced         stored // what is on disk
	dirty, touched bool   // dirty: the disk lacks some change; touched: that change is worth a sync of its own
	unloaded       bool   // the epoch is closed, and all its entries are only on disk

	closesUntil time.Duration // it is expected to take part in closing commits until then

	writing writing
	watch   watch
	closing closing
}

// ID names the epoch.
func (m *Member) ID() epoch.ID { return m.row.ID }

// Epoch returns the newest row, which has no members if the log was found on disk and no row has come. It must not be changed.
func (m *Member) Epoch() *epoch.Epoch { return &m.row }

// Role is what the member does now.
func (m *Member) Role() epoch.Role { return m.role }

// Writing reports whether the member is the writer.
func (m *Member) Writing() bool { return m.role == epoch.Writer }

// Term is the newest term that the member knows of.
func (m *Member) Term() uint32 { return m.term.number }

// HasSwitched reports whether the newest term began with a switch of the pair, and is not the row's first term.
func (m *Member) HasSwitched() bool { return m.term.number > m.row.FirstTerm() }

// Writer returns the station of the newest term's writer. The term may be over.
func (m *Member) Writer() city.StationID { return m.row.Members[m.term.writer].Station }

// Backup returns the station of the newest term's backup.
func (m *Member) Backup() city.StationID { return m.row.Members[m.term.backup].Station }

// First is the epoch's first second, or 0 if it has not begun here.
func (m *Member) First() reading.Second { return m.log.first }

// End returns the second after the epoch's last second, or 0 while the log has no end.
func (m *Member) End() reading.Second { return m.log.end }

// Mark is the newest second that can have entries.
func (m *Member) Mark() reading.Second { return m.log.mark }

// Closed is the newest second that can get no more entries. Its seal may not be final yet.
func (m *Member) Closed() reading.Second { return m.log.head().Second }

// Sealed returns the newest second whose seal the member has and knows to be final. At first it is the second before First.
func (m *Member) Sealed() reading.Second { return m.final }

// SealOf returns a final seal that has not been cut.
func (m *Member) SealOf(s reading.Second) (Seal, bool) {
	if s <= m.log.base.Second || s > m.final {
		return Seal{}, false
	}
	return m.log.seals[s-m.log.base.Second-1], true
}

// Entries returns a second's entries if they are in memory, as they are for the seconds after Sealed, and for up to Config.Keep seconds
// before, until the epoch is closed. They must not be changed. A member has no entries for the seconds that were sealed while it was not in the pair.
func (m *Member) Entries(s reading.Second) [][]byte {
	if kept := m.log.seconds[s]; kept != nil {
		return kept.entries
	}
	return nil
}

// Has reports whether the member has any entries of a second, in memory or on disk.
func (m *Member) Has(s reading.Second) bool { return m.log.seconds[s] != nil }

// IsWhole reports whether a second's seal is final, and was made while the member had all its entries.
// For any other second, only reading the entries can tell whether they are all there.
func (m *Member) IsWhole(s reading.Second) bool {
	_, sealed := m.SealOf(s)
	return sealed && s > m.log.partialThrough
}

// Vouches reports whether the member's entries of a second must be the sealed entries if they lead to the sealed digest. That always
// holds, except for some seconds in a log of version 0.8.0, whose digests did not tell one writer's entries from another's.
func (m *Member) Vouches(s reading.Second) bool {
	kept := m.log.seconds[s]
	return kept == nil || !kept.unsure
}

// Read reads back the synced entries of the seconds from first through last, and calls then with them, by second.
func (m *Member) Read(first, last reading.Second, then func(now node.Now, seconds [][][]byte, err error)) {
	var seconds [][][]byte
	var err error
	id, disk := m.row.ID, m.host.disk.log
	m.host.Env.Background(func() { seconds, err = disk.Read(id, first, last) }, func(now node.Now) { then(now, seconds, err) })
}

// Cut gives up the entries and seals through a second. A closed epoch that is cut through its last second is dropped.
// Seconds after Sealed are kept, since a close may need them. The exception is a member that has left the pair and is cut
// beyond its mark: only a later term can have got so far, so no close would choose this log.
func (m *Member) Cut(through reading.Second) {
	if m.row.Closed && through >= m.row.Record.Second {
		m.host.Drop(m.row.ID)
		return
	}
	l := &m.log
	sealed := min(through, m.final)
	if sealed > l.base.Second {
		base, _ := l.linkAt(sealed)
		l.base, l.seals = base, l.seals[sealed-l.base.Second:]
	}
	if replaced := through > l.mark && (m.role == epoch.Spare || m.role == epoch.Stopped); through > m.final && !replaced {
		through = m.final - reading.Second(m.host.Keep) // The later seconds may be compressed against the last Keep sealed ones.
	}
	if through > l.unsaved.CutThrough {
		l.discard(func(s reading.Second) bool { return s <= through })
		l.unsaved.CutThrough, m.dirty, m.host.disk.untidy = through, true, wal.RollsToErase
	}
}

// setRow takes the epoch's newest row, and begins, resumes or stops the member as the row says.
func (m *Member) setRow(now node.Now, row *epoch.Epoch) {
	isNew, resumed := m.row.Members == nil, row.FirstTerm() > m.row.FirstTerm()
	m.row, m.seat = *row, row.Seat(m.host.Station)
	if isNew {
		m.term = term{backup: 1}
	}
	m.raiseCeilings(row.Ceilings)
	if resumed && !row.Closed {
		m.resume(now, row.Resumed)
	}
	switch {
	case row.Closed:
		m.setRole(epoch.Stopped)
		m.learnClose()
	case row.Fenced || row.Members[m.seat].Run != m.host.Run:
		m.setRole(epoch.Stopped)
	case row.First != 0:
		m.begin(now, row.First)
	}
}

func (m *Member) raiseCeilings(c epoch.Ceilings) {
	m.ceilings = epoch.Ceilings{Short: max(m.ceilings.Short, c.Short), Long: max(m.ceilings.Long, c.Long)}
}

func (m *Member) setRole(role epoch.Role) {
	if role != m.role {
		m.role, m.writing = role, writing{}
	}
}

// begin starts the epoch's first term at a second, unless the member has begun or stopped already.
func (m *Member) begin(now node.Now, first reading.Second) {
	if m.role != epoch.Waiting || first <= 0 {
		return
	}
	m.beginLog(first)
	m.host.urgent = true
	m.enter(now, m.term)
}

func (m *Member) beginLog(first reading.Second) {
	m.log.first, m.log.mark, m.log.base, m.final = first, first-1, epoch.Origin(first), first-1
}

// enter takes up the member's role in a term. If the member is in the term's pair, its log must already belong to that term.
func (m *Member) enter(now node.Now, t term) {
	m.term = t
	m.watch.reset(now)
	switch m.seat {
	case t.writer:
		m.setRole(epoch.Writer)
		m.startWriting(now)
	case t.backup:
		m.setRole(epoch.Backup)
		m.touch()
	default:
		m.setRole(epoch.Spare)
	}
}

// finalize makes the seals up to a second final, and frees the memory of the entries that later seconds no longer need.
func (m *Member) finalize(through reading.Second) {
	if through > m.final {
		m.final, m.dirty = through, true
		needless := through - reading.Second(m.host.Keep)
		if m.host.Needs != nil {
			needless = max(needless, m.host.Needs(m, through+1)-1)
		}
		m.log.forgetEntries(needless)
	}
}

// touch marks the member as changed, and asks for a sync soon.
func (m *Member) touch() { m.dirty, m.touched = true, true }

func (m *Member) message(k kind) message {
	return message{kind: k, id: m.row.ID, term: m.term, first: m.log.first}
}

func (m *Member) send(seat int, msg message) { m.host.send(m.row.Members[seat].Station, &msg) }

// receive takes a message from the process that the row names for a seat. News of a later term is followed first, and a sender
// that is in an earlier term is told so.
func (m *Member) receive(now node.Now, from int, msg *message) {
	m.begin(now, msg.first)
	seats := len(m.row.Members)
	if m.role == epoch.Stopped || msg.first != m.log.first || m.role == epoch.Waiting || !m.row.HasTerm(msg.term.number) ||
		msg.term.writer >= seats || msg.term.backup >= seats || !m.row.MayPair(msg.term.writer, msg.term.backup) {
		return
	}
	if msg.kind == kindProposal && msg.term.number > m.term.number {
		m.vote(now, from, msg)
	} else if msg.term.number > m.term.number {
		m.learnTerm(now, msg.term)
	}
	if msg.term != m.term {
		if msg.term.number <= m.term.number && msg.kind != kindTerm {
			m.send(from, m.message(kindTerm))
		}
		return
	}
	fromWriter := from == m.term.writer
	switch k := msg.kind; {
	case k <= kindYield && fromWriter && m.role == epoch.Backup:
		m.follow(now, msg)
	case k == kindProposal && fromWriter && m.role == epoch.Backup:
		m.acknowledge(kindAck)
	case (k == kindAck || k == kindGap) && from == m.term.backup && m.role == epoch.Writer:
		m.acknowledged(now, msg)
	case k == kindAsk && m.role == epoch.Spare:
		m.answer(now, question{from, msg.mark, msg.took, msg.index})
	case k == kindWilling && from == m.term.spare() && m.suspects(now) && m.watch.isQuicker(now, time.Duration(msg.index)):
		m.watch.spareTook = now.Mono - time.Duration(msg.index)
		m.propose(now)
	case k == kindNote && fromWriter:
		m.takeNote(now, msg)
	case k == kindNoted && m.role == epoch.Writer:
		m.writing.notes[from] = max(m.writing.notes[from], msg.mark)
	}
}

// advance does what is due, and returns when it is next needed.
func (m *Member) advance(now node.Now) time.Duration {
	switch m.role {
	case epoch.Writer:
		return min(m.write(now), m.watchPartner(now))
	case epoch.Backup:
		return m.watchPartner(now)
	case epoch.Proposer:
		return m.repeatProposal(now)
	case epoch.Stopped:
		return m.advanceClose(now)
	}
	return never
}

// wasSynced is called when a sync has put the state s on the disk. It sends the replies that were waiting for that.
func (m *Member) wasSynced(now node.Now, s stored) {
	before := m.synced
	m.synced = s
	if m.role == epoch.Stopped {
		return
	}
	if m.role == epoch.Writer {
		m.settle(now)
		return
	}
	if m.role == epoch.Backup && (s.position != before.position || !before.any) {
		m.acknowledge(kindAck)
	}
	if q := m.watch.question; q != nil {
		m.answer(now, *q)
	}
	if s.note > before.note && m.seat != m.term.writer { // a writer that has proposed still syncs its own note
		m.sendNoted()
	}
}

// report returns the member's part of a heartbeat. Its links are at multiples of epoch.RecordPeriod, so that the coordinators can
// compare two members' reports.
func (m *Member) report() epoch.Report {
	r := epoch.Report{ID: m.row.ID, Role: m.role, Term: m.term.number, Mark: m.writing.durable.mark, End: m.writing.durable.end}
	if m.row.Fenced {
		r.Evidence = m.evidence()
		if p := m.row.Members[m.seat]; p.Run != m.host.Run && m.host.FateOf != nil {
			r.Evidence.Fate = m.host.FateOf(p.Run, p.Machine)
		}
	}
	if m.row.Members[m.seat].Run != m.host.Run {
		return r
	}
	r.First, r.Sealed = m.log.first, m.final
	newest := m.final - m.final%epoch.RecordPeriod
	seconds := []reading.Second{newest - epoch.RecordPeriod, newest}
	if m.final != newest && (m.final+1 == m.log.end || m.final+1 == m.row.End) {
		seconds = append(seconds, m.final)
	}
	for _, s := range seconds {
		if link, ok := m.log.linkAt(s); ok && m.log.first != 0 && s >= m.log.first {
			r.Links = append(r.Links, link)
		}
	}
	return r
}
