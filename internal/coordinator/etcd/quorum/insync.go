package quorum

import (
	"cmp"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/platform/wire"
)

// An InSync decides when the leader of one term may acknowledge a write.
//
// Raft commits a write on two disks. If one of those is then lost and the other is suspect, nobody can tell what is missing.
// So a write is acknowledged only when every member of the in-sync set has saved it, as in Kafka. Each term begins with all
// three. A member that falls behind is left out, but only after most witnesses have recorded the smaller set: a record on
// the coordinators' own disks could be rolled back together with the writes.
//
// A set also says how far the log has got. A write that the witnesses hold in that way outlasts two bad disks as well.
type InSync struct {
	// Announced is the set that the witnesses were last asked to record. The leader begins it with its generation and term.
	Announced wire.InSyncSet
	// Panel is who the witnesses are.
	Panel Panel

	recorded bool
	saved    map[string]uint64

	index     uint64 // of the log, in this round
	secured   uint64 // of the last round that was complete
	witnessed uint64 // of the last set that was recorded

	panelIndex   uint64 // of the first complete round under this panel
	allHavePanel bool
}

// Begin starts a round, in which the members say that they have saved all that is committed by now, which is up to an index.
func (s *InSync) Begin(index uint64) { s.saved, s.index = map[string]uint64{}, index }

// Saved notes one member's reply.
func (s *InSync) Saved(name string, run uint64) { s.saved[name] = run }

// Announce returns a new set for the witnesses to record, if there is one. It leaves out a member only if that is late.
func (s *InSync) Announce(late bool) *wire.InSyncSet {
	if enough := len(s.saved) == 3 || len(s.saved) == 2 && late; !enough || maps.Equal(s.saved, s.Announced.Runs) {
		return nil
	}
	s.Announced.Runs = maps.Clone(s.saved)
	return s.announce(s.index)
}

// Finish ends a round that is complete.
func (s *InSync) Finish() {
	s.secured = s.index
	s.panelIndex = cmp.Or(s.panelIndex, s.index)
	s.allHavePanel = s.allHavePanel || s.All()
}

// Advance returns a new set for the witnesses to record, if the announced one is short of the last complete round.
// It also returns that round's index.
func (s *InSync) Advance() (*wire.InSyncSet, uint64) {
	if s.Announced.Index >= s.secured {
		return nil, s.secured
	}
	return s.Renew(), s.secured
}

// Renew returns a new set for the witnesses to record, which reaches the last complete round.
func (s *InSync) Renew() *wire.InSyncSet { return s.announce(s.secured) }

func (s *InSync) announce(index uint64) *wire.InSyncSet {
	s.Announced.Index = index
	s.Announced.Number++
	s.recorded = false
	return new(s.Announced)
}

// Reconfirm returns the announced set if it leaves a member out, and then counts it as not recorded. The member that is left out
// may have been forced to resume with a replacement of the other, which only the witnesses can tell.
func (s *InSync) Reconfirm() *wire.InSyncSet {
	if len(s.Announced.Runs) != 2 {
		return nil
	}
	s.recorded = false
	return new(s.Announced)
}

// Recorded notes that most witnesses have the announced set.
func (s *InSync) Recorded() { s.recorded, s.witnessed = true, s.Announced.Index }

// Waive notes that an operator has said to go on with the announced set without the witnesses.
func (s *InSync) Waive() { s.recorded = true }

// Holds reports whether most witnesses have recorded that the log reaches an index.
func (s *InSync) Holds(index uint64) bool { return s.witnessed >= index }

// All reports whether all three members have replied in this round.
func (s *InSync) All() bool { return len(s.saved) == 3 }

// Complete reports whether the writes that preceded the round may be acknowledged.
func (s *InSync) Complete() bool {
	return s.All() || s.recorded && maps.Equal(s.saved, s.Announced.Runs)
}

// holdsEverything reports whether the better log of two members has every acknowledged write, given the witnesses' latest set.
// It must reach the set's position, which covers the writes that have to outlast two bad disks. It has the rest if both are in the set,
// and at most one disk is bad. It also has if one of them was in the set as this very process, whose disk cannot have been changed.
func holdsEverything(set wire.InSyncSet, a, b Status) bool {
	both := len(set.Runs) == 0 || set.Runs[a.Name] != 0 && set.Runs[b.Name] != 0
	unchanged := func(s Status) bool { return s.Damage == "" && slices.Contains(s.EarlierRuns, set.Runs[s.Name]) }
	reaches := mostAdvanced(a, b).Last.Compare(Position{set.Term, set.Index}) >= 0
	return reaches && (both || unchanged(a) || unchanged(b))
}
