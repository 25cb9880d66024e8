package station

import (
	"iter"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/ledger"
)

// A process that may be superseded tells the coordinators its last entry with readings, and the present members look for it in their log.
// The coordinators' side is in coordinator/groups/forks.go.

// maxSavedTerms bounds those that a member keeps.
const maxSavedTerms = 64

// noteSave is called when an entry with readings has been applied.
func (m *member) noteSave(index uint64, entry []byte) {
	term, _ := m.log.AppliedTerm()
	m.ledger.SavedTerms = withSave(m.ledger.SavedTerms, wire.Position{Term: term, Index: index}, entry)
}

// withSave returns a log's terms after an entry with readings. It may change those that it is given.
func withSave(terms []view.SavedTerm, at wire.Position, entry []byte) []view.SavedTerm {
	switch {
	case len(terms) == 0: // The term may have begun before a snapshot that lists none.
		terms = []view.SavedTerm{{Term: at.Term}}
	case terms[len(terms)-1].Term != at.Term:
		terms = append(terms, view.SavedTerm{Term: at.Term, Digest: xxhash.Sum64(entry) ^ at.Index})
	}
	terms[len(terms)-1].Through = at.Index
	return terms[max(0, len(terms)-maxSavedTerms):]
}

// lastOf returns the newest term with readings, or the zero value.
func lastOf(terms []view.SavedTerm) (last view.SavedTerm) {
	if len(terms) > 0 {
		last = terms[len(terms)-1]
	}
	return last
}

// lastSavedAfter returns the newest term with readings that a ledger would have if some more entries were applied.
func lastSavedAfter(l *ledger.Ledger, entries iter.Seq2[wire.Position, []byte]) view.SavedTerm {
	terms, sealed := latest(l.SavedTerms, 1), l.Sealed()
	for at, entry := range entries {
		newest := ledger.NewestSecondIn(&l.City.Grid, entry)
		if ledger.IsSeal(entry) {
			sealed = max(sealed, newest)
		} else if newest > sealed {
			terms = withSave(terms, at, entry)
		}
	}
	return lastOf(terms)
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
func (m *member) reportPossibleFork(now node.Now, h *wire.Heartbeat, g *wire.GroupLoad) {
	s := m.station
	if h.Incarnation == 0 && !s.host.Superseded() {
		return
	}
	last := lastOf(m.ledger.SavedTerms)
	// The entries that a follower has acknowledged may be committed, and their readings called saved.
	// Decoding them is too costly for every heartbeat.
	if s.host.Superseded() || s.LeaseAge != nil && s.LeaseAge(now) > limits.LogLeaseRenewal {
		last = lastSavedAfter(m.ledger, m.log.Received)
	}
	if row := s.view.Groups[g.Group]; row.Epoch == g.Epoch && last.Through > row.Committed {
		g.Recorded, g.Last = max(row.Sealed, row.First-1), &last
	}
}

// mustReport is the replica.Config's MustReport. A leader that replies without stopping the process has nothing to learn from it.
func (s *Station) mustReport(mayHaveForked bool) bool {
	return s.unanswered >= cutOffAfter || mayHaveForked && s.seeking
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

// lastSaved is the replica.Config's LastSaved.
func (s *Station) lastSaved(group city.StationID, epoch uint32, base *wire.Snapshot, entries iter.Seq2[wire.Position, []byte]) view.SavedTerm {
	l := ledger.New(ledger.Config{City: s.view.City, ClusterStart: s.view.Cluster.First, Self: ownership.GroupEpoch{Group: group, Epoch: epoch}})
	for _, m := range s.members {
		if base == nil && m.log.ID == group && m.log.Epoch == epoch {
			l = m.ledger
		}
	}
	if base != nil && base.At.Index > 0 {
		var err error
		if l, err = ledger.Restore(l.Config, base.State); err != nil {
			return view.SavedTerm{}
		}
	}
	return lastSavedAfter(l, entries)
}

// noteDroppedForks brings up to date the list of those that the view does not show yet.
func (s *Station) noteDroppedForks(groups map[city.StationID]view.Group) {
	s.forks = slices.DeleteFunc(s.forks, func(f wire.DroppedFork) bool {
		_, changed := groups[f.Group]
		return changed
	})
	for _, id := range slices.Sorted(maps.Keys(groups)) {
		for f := range s.host.Uncompared(id) {
			reported := func(r view.ForkReport) bool { return r.Station == s.ID && r.Limit >= f.Own.Through }
			if g := groups[id]; g.DroppedAFork(f.Epoch, s.ID, f.Last) && !slices.ContainsFunc(g.ForkReports, reported) {
				s.forks = append(s.forks, f)
			}
		}
	}
}
