package repeatmodel

import "math/bits"

// An epoch in doubt has lost its pair, as far as anybody knows. But the pair may run on, and mergers may get its frames.
// The reading is so old that to log it as a delayed one takes a grant, or else the notes of all members.

// doubt is what the coordinators and the third member know of that epoch.
type doubt struct {
	granted, noted bool
	fenced         bool
	confined       bool // the reading's own second is recorded, and the epoch has no delayed copy
	givenUp        bool
}

func (w *World) isInDoubt(e int) bool { return w.InDoubt && e == w.Split }

// lastMarked returns the last second that an epoch's pair can use. The next epoch opens a second beyond the ceiling of one in doubt.
func (w *World) lastMarked(e int) int {
	_, _, last := w.span(e)
	if w.isInDoubt(e) && w.Bug != LastSecondMayBeSealed {
		return last - 1
	}
	return last
}

func (w *World) doubtSteps(s *State, step stepper) {
	if !s.fenced || w.Bug == GrantFollowsTheFence {
		step("is granted old readings", func(s *State, _ *epoch) { s.granted = true })
	}
	if !s.fenced {
		step("has all members' notes", func(s *State, _ *epoch) { s.noted = true })
		step("is fenced", func(s *State, e *epoch) {
			s.fenced, s.confined = true, e.sealed >= 0 && !s.granted && (!s.noted || w.Bug == NotesAreOverlooked)
		})
	}
	last := w.SplitAt - 1
	keepsShard := w.Homes[last] == w.Split || w.lastAsHome(w.Split, last) < 0
	if s.fenced && int(s.epochs[w.Split].sealed) < last && (keepsShard || w.Bug == GivenUpWhileTheShardLeaves) {
		step("is given up", func(s *State, _ *epoch) { s.givenUp = true })
	}
}

// skippable returns the seconds in doubt that a group may pass over, when it looks for a copy up to a second. Unsure says that they may have one.
func (w *World) skippable(s *State, group, needed int) (skipped set, unsure bool) {
	last := w.SplitAt - 1
	switch {
	case !w.isInDoubt(group) || int(s.epochs[group].sealed) == last:
	case s.confined:
		return through(last) &^ 1, false
	case s.givenUp && (needed >= last || w.Bug == GivenUpIsSkippedShortOfItsEnd):
		return through(last), true
	}
	return 0, false
}

// hasWrongAnswer reports whether some merger could give one, at any cut-off.
func (w *World) hasWrongAnswer(s *State) bool {
	counted, saved := 0, 0
	for cutoff := range Late + 1 {
		groups := []int{w.Homes[cutoff]}
		if cutoff == 0 && w.Borrower != Nobody {
			groups = append(groups, w.Borrower)
		}
		for _, group := range groups {
			if group == Nobody {
				continue
			}
			sealed, copies := w.sealedOf(s, group, group)
			if needless := w.isInDoubt(group) && s.confined && 0 < cutoff && cutoff < w.SplitAt; !sealed.has(1<<cutoff) && !needless {
				return false
			}
			counted += bits.OnesCount8(uint8(copies) & (1 << cutoff))
		}
		for _, e := range s.epochs {
			saved += bits.OnesCount8(uint8(e.durable) & (1 << cutoff))
		}
		if counted > 1 || counted == 0 && saved > 0 {
			return true
		}
	}
	return false
}
