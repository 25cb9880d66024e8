package station

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A log that restarts does not wait long for its witnesses (replica/loss.go), so one that was silent may still know better. Therefore:
//
//   - Each member asks each merger for its note, and sends it no frame until it has replied. A leader asks all witnesses until they do.
//   - It tests each note against the log's jumps, those to come too, and sends nobody the frames of a jump that one contradicts.
//   - It replaces a witness's note only once that has passed the test, or the loss is in the log.

const (
	// askEvery is how often a leader asks the witnesses that have not replied.
	askEvery = time.Second
	// grantorWaitS is how long resends stay unsettled for a silent grantor, while the coordinators lead. It may be lost for good.
	grantorWaitS = 12
)

// witnesses is what a member has heard from those of its log.
type witnesses struct {
	notes       map[string]wire.CommitNote // the first reply of each
	askAt       time.Duration
	outlastedAt time.Duration // the log's, when the notes were asked for
}

// noteWitness takes a witness's reply, and asks for that of a merger which wants frames.
func (s *Station) noteWitness(from string, message wire.Message) {
	for _, m := range s.members {
		switch message := message.(type) {
		case *wire.CommitReply:
			if message.Group == m.log.ID && message.Epoch == m.log.Epoch {
				m.receiveNote(from, wire.CommitNote(*message))
			}
		case *wire.FetchRequest:
			if message.Group == m.log.ID {
				m.ask(from)
			}
		case *wire.SubscribeFrames:
			if slices.ContainsFunc(message.Groups, func(g wire.GroupSubscription) bool { return g.Group == m.log.ID }) {
				m.ask(from)
			}
		default:
			return
		}
	}
}

func (m *member) hasHeard(witness string) bool {
	if w := &m.witnesses; w.outlastedAt != m.log.OutlastedAt() {
		*w = witnesses{notes: map[string]wire.CommitNote{}, outlastedAt: m.log.OutlastedAt()}
	}
	_, heard := m.witnesses.notes[witness]
	return heard
}

func (m *member) lacksANote() bool {
	return slices.ContainsFunc(node.CommitWitnesses(m.station.view, m.log.ID), func(name string) bool { return name != m.station.name && !m.hasHeard(name) })
}

func (m *member) ask(witness string) {
	if !m.hasHeard(witness) && witness != m.station.name {
		m.station.Env.Send(witness, &wire.CommitRequest{Group: m.log.ID, Epoch: m.log.Epoch})
	}
}

func (m *member) askWitnesses(now node.Now) {
	if m.leader == nil || now.Mono < m.witnesses.askAt {
		return
	}
	m.witnesses.askAt = now.Mono + askEvery
	for _, name := range node.CommitWitnesses(m.station.view, m.log.ID) {
		m.ask(name)
	}
}

func (m *member) receiveNote(from string, note wire.CommitNote) {
	if m.hasHeard(from) {
		return
	}
	m.witnesses.notes[from] = note
	m.testWitnesses()
}

func (m *member) testWitnesses() {
	for _, name := range slices.Sorted(maps.Keys(m.witnesses.notes)) {
		if i := m.contradicted(m.witnesses.notes[name]); i >= 0 {
			m.showLost(m.ledger.Jumps[i], name)
		}
	}
}

func (m *member) contradicted(note wire.CommitNote) int {
	return view.Contradicted(m.ledger.Jumps, note.Committed, note.Term, note.Sealed)
}

// isSettled reports whether the log no longer needs the note that a witness had.
func (m *member) isSettled(witness string) bool {
	if !m.hasHeard(witness) {
		return false
	}
	note := m.witnesses.notes[witness]
	if i := m.contradicted(note); i >= 0 {
		return m.ledger.Jumps[i].Lost
	}
	return note.Committed == 0 || note.Sealed < m.ledger.Sealed() // No jump to come can contradict it.
}

func (m *member) unsettledWitnesses() []string {
	return slices.DeleteFunc(node.CommitWitnesses(m.station.view, m.log.ID), m.isSettled)
}

// awaitsAWitness reports whether the member leads, and has yet to hear a witness about a jump that was so many seconds ago.
func (m *member) awaitsAWitness(ago reading.Second) bool {
	v := m.station.view
	return m.leader != nil && slices.ContainsFunc(node.CommitWitnesses(v, m.log.ID), func(name string) bool {
		awaited := ago < grantorWaitS || v.Nodes[name].Role == view.Merger
		return awaited && name != m.station.name && !m.hasHeard(name)
	})
}

// withholdDoubted replaces the statuses that lost entries may contradict. Those may have saved a reading that is now late.
// Or they sealed a second without one that a deposed leader had appended, and that has been committed since.
func (m *member) withholdDoubted(now node.Now, second reading.Second, statuses []reading.Status) []reading.Status {
	open := reading.SecondOf(int64(m.ledger.City.GraceMS)) + 1 + maxOpenAhead // after a jump, and perhaps with readings before the restart
	instead, saved := reading.Unknown, m.mayHaveResealed(now, second, 0)
	if m.station.view.Groups[m.log.ID].IsVoid(second) {
		instead, saved = reading.Expired, true
	} else if !m.mayLackReadings(second) && !m.mayHaveResealed(now, second, open) {
		return statuses
	}
	statuses = slices.Clone(statuses)
	for i, status := range statuses {
		if status == reading.Late || status == reading.Saved && saved {
			statuses[i] = instead
		}
	}
	return statuses
}

// mayHaveResealed reports whether a second is in a jump, or so many after it, that follows a loss, or may by the note of a silent witness.
func (m *member) mayHaveResealed(now node.Now, second, after reading.Second) bool {
	if next := (view.Jump{From: m.ledger.Sealed() + 1}); control.DoubtedFrom(next) <= second && second < next.From && m.resumesUnwitnessed(second) {
		return true
	}
	return slices.ContainsFunc(m.ledger.Jumps, func(jump view.Jump) bool {
		if second < control.DoubtedFrom(jump) || second > jump.Through+after {
			return false
		}
		followsRestart := jump.Term <= m.log.ResumedIn() || m.precedesOthersRestart(jump.From)
		return m.isLost(jump) || followsRestart && m.awaitsAWitness(m.ageOf(now, jump))
	})
}

// ageOf returns how many seconds ago a jump was. A log's later seals tell that, but those of a stopped log have ended.
func (m *member) ageOf(now node.Now, jump view.Jump) reading.Second {
	age := m.ledger.Sealed() - jump.Through
	if !m.log.Stopped() {
		return age
	}
	age += reading.SecondOf((now.Mono - m.sealedAt).Milliseconds())
	if jump.Term < m.log.ResumedIn() { // It is from before the outage, which a log that went on would have sealed and so counted.
		age = max(age, m.station.schedule.Second(now)-jump.Through)
	}
	return age
}

// precedesOthersRestart reports whether a second had begun when two other members restarted, while this one ran.
func (m *member) precedesOthersRestart(second reading.Second) bool {
	at := m.log.OutlastedAt()
	return at != 0 && second <= m.station.schedule.Second(node.Now{Mono: at})
}

// mayReopen reports whether a silent witness may have seen the seal of a second that is still open here. No more may then be saved in it.
func (l *leader) mayReopen(now node.Now, second reading.Second) bool {
	return l.member.resumesUnwitnessed(second) && second <= l.schedule.Sealable(l.schedule.Clock(now))
}

// resumesUnwitnessed reports whether the member leads after a restart that may have cost a second readings, has yet to seal, and awaits a witness.
func (m *member) resumesUnwitnessed(second reading.Second) bool {
	term, _ := m.log.AppliedTerm()
	ago := reading.Second(0)
	if m.ledger.Closed() { // No seal is to come that would end a wait for a grantor. The jump that closed the log has its own.
		ago = grantorWaitS
	}
	return m.sealTerm != term && (m.log.FollowsRestart() || m.precedesOthersRestart(second)) && m.awaitsAWitness(ago)
}

func (s *Station) mayNote(merger string, note *wire.CommitNote) bool {
	return !slices.ContainsFunc(s.members, func(m *member) bool {
		return m.log.ID == note.Group && m.log.Epoch == note.Epoch && !m.isSettled(merger)
	})
}

// serves reports whether a merger may be sent any of a group's frames.
func (s *Station) serves(merger string, group city.StationID) bool {
	return !slices.ContainsFunc(s.members, func(m *member) bool { return m.log.ID == group && !m.hasHeard(merger) })
}

// withholds reports whether a merger must not fetch a group's frames of a second.
func (s *Station) withholds(merger string, group city.StationID, second reading.Second) bool {
	return !s.serves(merger, group) || slices.ContainsFunc(s.members, func(m *member) bool { return m.log.ID == group && m.mayLackReadings(second) })
}
