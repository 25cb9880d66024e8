package pair

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/pair/wal"
)

// This file is the switch, in which one of the pair goes on with the spare. The member first asks whether the spare is willing
// (watch.go). It then leaves its term for good, and proposes the next with its whole log. The spare accepts one proposal for each
// term.

// A proposal is repeated after proposalRetry, plus another proposalRetry for each proposalBytes that the spare has to sync.
const proposalRetry, proposalBytes = 250 * time.Millisecond, 8 << 20

// A question asks the spare whether it would replace a member that is overdue.
type question struct {
	from    int
	mark    reading.Second
	overdue time.Duration
	askedAt uint64
}

// answer tells the asker that the spare is willing, if the spare has room, finds the mark plausible, and has a quicker disk than
// the overdue member. Otherwise it says nothing. What holds up that member may hold up this disk too, and an idle disk shows
// nothing. So unless the spare has synced since that member was due, it syncs first, and answers afterwards.
func (m *Member) answer(now node.Now, q question) {
	m.watch.question = nil
	switch disk := &m.host.disk; {
	case m.log.keptBytes >= MaxKeptBytes || !m.near(now, q.mark) || !disk.beats(now, q.overdue):
	case now.Mono-disk.endedAt > q.overdue+minPatience/2:
		m.watch.question = &q
		m.touch()
	default:
		msg := m.message(kindWilling)
		msg.index = q.askedAt
		m.send(q.from, msg)
	}
}

// propose leaves the term for good, and asks the spare to form the next. Nothing is acknowledged in a term without both of its
// pair, so this member's log has all that was acknowledged.
func (m *Member) propose(now node.Now) {
	m.setRole(epoch.Proposer)
	m.watch.leftForSilence = !m.watch.lost
	m.sendProposal(now)
}

func (m *Member) sendProposal(now node.Now) {
	msg := m.wholeLog(kindProposal, m.Closed())
	msg.term = term{m.term.number + 1, m.seat, m.term.spare()}
	m.send(m.term.spare(), msg)
	syncing := proposalRetry * time.Duration(size(msg.entries)/proposalBytes)
	m.watch.retryAt = now.Mono + max(proposalRetry, m.watch.patience(), m.host.extraPatience()) + syncing
}

func (m *Member) repeatProposal(now node.Now) time.Duration {
	if now.Mono >= m.watch.retryAt {
		m.watch.retryAt = now.Mono + proposalRetry
		if !m.congested(m.term.spare()) {
			m.sendProposal(now)
		}
	}
	return m.watch.retryAt
}

// congested reports whether something large, such as an earlier copy of a log, still waits to be sent to a seat.
func (m *Member) congested(seat int) bool {
	return m.host.Env.Queued(m.row.Members[seat].Station.Name()) > 16<<10
}

// Replaced returns the station that left the pair in the switch which began this writer's term. mayLive says that the station was
// only silent, and that its connection had not broken. Both results are zero if there was no such switch.
func (m *Member) Replaced() (station city.StationID, mayLive bool) {
	if m.role != epoch.Writer || !m.HasSwitched() {
		return 0, false
	}
	return m.row.Members[m.term.spare()].Station, m.watch.leftForSilence
}

// wholeLog returns a message with the seals up to a second, and the entries of the later seconds.
func (m *Member) wholeLog(k kind, sealed reading.Second) message {
	msg := m.message(k)
	m.log.describe(&msg)
	for _, s := range slices.Sorted(maps.Keys(m.log.seconds)) {
		if s <= sealed {
			continue
		}
		entries := m.Entries(s)
		if m.host.Standalone != nil {
			entries = m.host.Standalone(m, s)
		}
		for _, data := range entries {
			msg.entries = append(msg.entries, wal.Entry{Second: s, Data: data})
		}
	}
	msg.digests = msg.digests[:sealed-msg.link.Second]
	return msg
}

// vote accepts a valid proposal for a term later than any that the member knows of, and makes the member that term's backup. So
// it accepts at most one proposal for each term. It needs no disk to remember that, since a restart makes it another process,
// which has no vote.
func (m *Member) vote(now node.Now, from int, msg *message) {
	sealed := msg.link.Second + reading.Second(len(msg.digests))
	inPair := m.role != epoch.Spare && msg.term.number == m.term.number+1
	valid := msg.term.writer == from && msg.term.backup == m.seat && msg.isLog(m.maxOpen()) && sealed >= m.final
	if inPair || !valid || m.log.keptBytes >= MaxKeptBytes || !m.near(now, msg.mark) || !m.due(now, sealed) {
		return
	}
	m.log.replace(msg)
	m.finalize(sealed)
	m.enter(now, msg.term)
}

// learnTerm follows the news of a later term, in which the member is the spare unless its own proposal has won.
func (m *Member) learnTerm(now node.Now, t term) {
	won := m.role == epoch.Proposer && t == term{m.term.number + 1, m.seat, m.term.spare()}
	if won || t.writer != m.seat && t.backup != m.seat {
		m.enter(now, t)
	}
	// If the writer that was dropped is alive, it can then send its routers to the new writer at once.
	if won {
		m.send(t.spare(), m.message(kindTerm))
	}
}
