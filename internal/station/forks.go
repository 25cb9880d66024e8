package station

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A process that may be superseded tells the coordinators its last entry with readings, and the present members look for it in their log.
// The coordinators' side is in coordinator/groups/forks.go.

// maxSavedTerms bounds those that a member keeps.
const maxSavedTerms = 64

// noteSave is called when an entry with readings has been applied.
func (m *member) noteSave(index uint64, entry []byte) {
	terms := m.ledger.SavedTerms
	term, _ := m.log.AppliedTerm()
	switch {
	case len(terms) == 0: // The term may have begun before a snapshot that lists none.
		terms = []view.SavedTerm{{Term: term}}
	case terms[len(terms)-1].Term != term:
		terms = append(terms, view.SavedTerm{Term: term, Digest: xxhash.Sum64(entry) ^ index})
	}
	terms[len(terms)-1].Through = index
	m.ledger.SavedTerms = terms[max(0, len(terms)-maxSavedTerms):]
}

// lastSaved returns the newest term with readings, or the zero value.
func (m *member) lastSaved() (last view.SavedTerm) {
	if terms := m.ledger.SavedTerms; len(terms) > 0 {
		last = terms[len(terms)-1]
	}
	return last
}

// History implements replica.StateMachine.
func (m *member) History() ([]view.SavedTerm, []view.Jump) {
	return latest(m.ledger.SavedTerms, view.MaxDroppedTerms), latest(m.ledger.Jumps, view.KeptJumps)
}

// latest returns a copy of the last n items.
func latest[T any](items []T, n int) []T { return slices.Clone(items[max(0, len(items)-n):]) }

// reportFork says what a member that was started again has found (replica/forks.go).
func (m *member) reportFork(g *wire.GroupLoad) {
	if from := m.log.ForkedAt(); from != 0 {
		g.ForkedAt = max(control.DoubtedFrom(view.Jump{From: min(from, g.Sealed+1)}), m.log.Recorded()+1)
	}
}

// reportPossibleFork says what the log has saved, in case the process has been superseded. One that never got its name may be the latest, unless a peer has said otherwise.
func (m *member) reportPossibleFork(h *wire.Heartbeat, g *wire.GroupLoad) {
	s := m.station
	if h.Incarnation == 0 && !s.host.Superseded() {
		return
	}
	if row, last := s.view.Groups[g.Group], m.lastSaved(); row.Epoch == g.Epoch && last.Through > row.Committed {
		g.Recorded, g.Last = max(row.Sealed, row.First-1), &last
	}
}

// compareForks returns the reports that await a verdict, with this member's. It first applies all that their senders can have shared with it.
func (m *member) compareForks() (compared []view.ForkReport) {
	for _, r := range m.station.view.Groups[m.log.ID].ForkReports {
		caughtUp := m.checkpoints.applied >= r.Last.Through || m.ledger.Sealed() > r.Limit || m.ledger.Closed()
		if r.Compared || r.Epoch != m.log.Epoch || !caughtUp {
			continue
		}
		r.Compared, r.Forked = true, !view.HaveSaved(m.ledger.SavedTerms, r.Last)
		compared = append(compared, r)
	}
	return compared
}
