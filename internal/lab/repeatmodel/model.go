// Package repeatmodel checks the stations' rule for repeats (station/judge.go) in every state of a small model.
//
// One reading of second 0 is sent to every group, again and again, for ever. The model takes the pair's promises as given, since
// package pairmodel checks those: a durable entry stays, any other may go at a switch or a close, and a sealed second never changes.
// An index has a second as soon as that is sealed, since to lack it only makes a reading wait. There are no clocks. So the writers of all epochs run side by side, as one does that is fenced and does not know.
//
// A world may also have an epoch in doubt, whose writer the others cannot reach (doubt.go).
package repeatmodel

import (
	"errors"
	"iter"
	"math/bits"
)

const (
	// Seconds is how many there are, and Late the late_s. So a reading that arrives in the last is late.
	Seconds, Late = 4, 2
	// Groups 0 and 1 may be homes, and 1 and 2 may borrow. Nobody stands for no group.
	Groups, Nobody = 3, -1
)

// A World is who may save the reading when.
type World struct {
	Homes    [Seconds]int // by second; that of second 0 is group 0
	Borrower int          // of the reading's slot in second 0
	// Split is a group that has a second epoch, from the second SplitAt on.
	Split, SplitAt int
	Switches       int8 // the most that happen
	Bug            Bug
	InDoubt        bool // the first epoch of the group that is split
}

// A Bug is a departure from the rule, which the check must find.
type Bug int

// These are the bugs.
const (
	None Bug = iota
	OwnSecondNeedOnlyBeClosed
	SecondsInDoubtAreSkipped
	IndexOutlivesASwitch
	OpenSecondsAreNotIndexed
	RepeatIsAcknowledgedAtOnce
	BorrowerIsNotAsked
	FormerHomeIsNotAsked
	FormerHomeDoesNotAskItsBorrower
	OthersAnswerBeforeTheirSeals
	OthersAnswerFromOpenSeconds
	LateIsSaidBeforeTheSeal

	// These need an epoch in doubt.
	LastSecondMayBeSealed
	GivenUpEpochIsClosed
	GivenUpWhileTheShardLeaves
	GivenUpIsSkippedShortOfItsEnd
	LostReadingIsCalledLate
	OldReadingNeedsNoGrant
	GrantFollowsTheFence
	NotesAreOverlooked
	Bugs
)

// A set is of small numbers, mostly seconds.
type set uint8

// through returns the seconds from 0 to one.
func through(last int) set { return 1<<(last+1) - 1 }

func (s set) has(other set) bool { return s&other == other }

// A status is an age, or else one of these.
type status int8

const unknown, late status = -1, -2

// An epoch is its log and its writer.
type epoch struct {
	closed, sealed  int8 // the newest second that is so
	logged, durable set  // the seconds that have a copy

	indexed set    // the seconds in which the index has a copy from the writer's own log
	cleared set    // who has said that it lacks the reading: 0 for the borrower, and for a former home one more than the last second that it spoke of
	unsure  bool   // one of those has skipped seconds that were given up
	pending status // is told once the log is durable
}

// A State is all epochs, of which the last is the split group's second, and what senders have been told.
type State struct {
	epochs   [Groups + 1]epoch
	switches int8
	told     set // the ages
	toldLate bool
	doubt
}

// span returns an epoch's group, its first second and its last. One that has nothing to do with the reading has no seconds.
func (w *World) span(e int) (group, first, last int) {
	switch {
	case e == Groups:
		return w.Split, w.SplitAt, Seconds - 1
	case e == w.Split:
		return e, 0, w.SplitAt - 1
	case w.lastAsHome(e, Seconds) >= 0:
		return e, 0, Seconds - 1
	case e == w.Borrower:
		return e, 0, 0
	}
	return e, 0, -1
}

// lastAsHome returns the last second before one in which a group is the home, or -1.
func (w *World) lastAsHome(group, before int) (last int) {
	for last = before - 1; last >= 0 && w.Homes[last] != group; last-- {
	}
	return last
}

// Start returns the state in which nothing has happened.
func (w *World) Start() (s State) {
	for e := range s.epochs {
		_, first, _ := w.span(e)
		s.epochs[e] = epoch{closed: int8(first - 1), sealed: int8(first - 1), pending: unknown}
	}
	return s
}

// Check returns the promise that a state breaks, or nil.
func (w *World) Check(s *State) error {
	var saved set
	copies := 0
	for _, e := range s.epochs {
		saved, copies = saved|e.durable, copies+bits.OnesCount8(uint8(e.durable))
	}
	switch {
	case copies > 1 && !s.givenUp:
		return errors.New("the reading is saved twice")
	case w.InDoubt && w.hasWrongAnswer(s):
		return errors.New("a complete answer counts the reading twice, or lacks it")
	case !saved.has(s.told):
		return errors.New("a sender was told an age at which the reading is not saved")
	case s.toldLate && copies > 0:
		return errors.New("the reading is saved, and was called late")
	}
	return nil
}

// Told returns the age that senders were told, or -1, and whether they were told late.
func (s *State) Told() (age int, late bool) { return bits.Len8(uint8(s.told)) - 1, s.toldLate }

func (s *State) tell(what status) {
	if what == late {
		s.toldLate = true
	} else if what != unknown {
		s.told |= 1 << what
	}
}

// Next yields each step that can be taken, and the state after it.
func (w *World) Next(s State) iter.Seq2[string, State] {
	return func(yield func(string, State) bool) {
		more := true
		for e := range s.epochs {
			step := func(name string, change func(*State, *epoch)) {
				next := s
				change(&next, &next.epochs[e])
				if more && next != s {
					more = yield(epochNames[e]+name, next)
				}
			}
			if _, first, last := w.span(e); first <= last {
				w.logSteps(&s, e, step)
				w.writerSteps(&s, e, step)
			}
			if w.isInDoubt(e) {
				w.doubtSteps(&s, step)
			}
		}
	}
}

var epochNames = [...]string{"group 0 ", "group 1 ", "group 2 ", "the second epoch "}

type stepper func(name string, change func(*State, *epoch))

// logSteps are those of the pair and the coordinator.
func (w *World) logSteps(s *State, i int, step stepper) {
	e, sealing := &s.epochs[i], set(1)<<(s.epochs[i].sealed+1)
	_, first, last := w.span(i)
	step("syncs", func(s *State, e *epoch) {
		s.tell(e.pending)
		e.durable, e.pending = e.logged, unknown
	})
	if int(e.closed) < w.lastMarked(i) {
		step("closes a second", func(_ *State, e *epoch) { e.closed++ })
	}
	if e.sealed < e.closed && e.durable.has(e.logged&sealing) {
		step("seals a second", func(_ *State, e *epoch) { e.sealed++ })
	}
	for _, kept := range []set{e.durable, e.logged} {
		if s.switches < w.Switches && int(e.sealed) < last {
			step("switches", func(s *State, e *epoch) {
				s.switches++
				before := *e
				*e = epoch{closed: e.sealed, sealed: e.sealed, logged: kept, durable: e.durable, indexed: kept &^ 1, pending: unknown}
				switch w.Bug {
				case IndexOutlivesASwitch:
					e.indexed = before.indexed
				case OpenSecondsAreNotIndexed:
					e.indexed = 0
				}
			})
		}
		if first == 0 && i == w.Split && int(e.sealed) < last && (!s.givenUp || w.Bug == GivenUpEpochIsClosed) {
			step("is closed", func(_ *State, e *epoch) {
				*e = epoch{closed: int8(last), sealed: int8(last), logged: kept, durable: kept, pending: unknown}
			})
		}
	}
}

// writerSteps are those that the rule is about.
func (w *World) writerSteps(s *State, i int, step stepper) {
	e := &s.epochs[i]
	group, first, _ := w.span(i)
	last := w.lastMarked(i)
	if owner := max(w.Borrower, 0); group == owner && first == 0 && e.closed < 0 && last >= 0 {
		step("logs a punctual copy", func(_ *State, e *epoch) { e.logged, e.pending = e.logged|1, 0 })
	}
	for arrival := max(int(e.closed)+1, 1); arrival <= last; arrival++ {
		if w.Homes[arrival] == group {
			w.judge(s, i, arrival, step)
		}
	}
}

// sealedOf returns a group's sealed seconds, and those of them that have a copy, as the writer of an epoch knows them.
func (w *World) sealedOf(s *State, group, asker int) (sealed, copies set) {
	for i, e := range s.epochs {
		if ofGroup, first, last := w.span(i); ofGroup == group {
			own := through(int(e.sealed)) &^ through(first-1)
			switch {
			case !w.isInDoubt(i) || i == asker || int(e.sealed) == last:
			case s.confined:
				own &= 1
			default:
				own = 0
			}
			sealed, copies = sealed|own, copies|e.logged&own
		}
	}
	return sealed, copies
}

// judge is the step with a delayed reading, or that of asking another group about it.
func (w *World) judge(s *State, i, arrival int, step stepper) {
	e := &s.epochs[i]
	group, first, _ := w.span(i)
	known, copies := w.sealedOf(s, group, i)
	skipped, unsure := w.skippable(s, group, min(arrival-1, Late))
	if w.isInDoubt(i) {
		skipped, unsure = 0, false
	}
	known |= skipped
	open := through(Seconds) &^ through(max(0, int(e.sealed)))
	switch {
	case w.Bug == OwnSecondNeedOnlyBeClosed && e.closed >= 0 && first == 0:
		known |= 1 &^ e.logged
	case w.Bug == SecondsInDoubtAreSkipped:
		known |= through(first-1) &^ 1
	case w.Bug == LateIsSaidBeforeTheSeal && arrival > Late:
		known |= open
	}
	copies |= e.indexed
	if copies != 0 {
		if age := bits.TrailingZeros8(uint8(copies)); (known | open).has(through(age)) {
			step("finds a repeat", func(s *State, e *epoch) {
				e.pending = status(age)
				if w.Bug == RepeatIsAcknowledgedAtOnce {
					s.tell(e.pending)
				}
			})
		}
		return
	}
	var others set
	if w.Homes[0] == group && w.Borrower != Nobody && w.Bug != BorrowerIsNotAsked {
		others |= 1
		w.ask(s, w.Borrower, 0, false, step)
	}
	for last, former := range w.Homes[:arrival] { // A group is asked once for each move away from it.
		if former != group && former != Nobody && former != w.Homes[last+1] && w.Bug != FormerHomeIsNotAsked {
			others |= 1 << min(last, Late) << 1
			w.ask(s, former, min(last, Late), true, step)
		}
	}
	switch {
	case !e.cleared.has(others):
	case arrival <= Late && w.isInDoubt(i) && !s.granted && !s.noted && w.Bug != OldReadingNeedsNoGrant:
	case arrival > Late && (unsure || e.unsure) && w.Bug != LostReadingIsCalledLate:
	case arrival <= Late && (known | open).has(through(arrival)):
		step("logs a delayed copy", func(_ *State, e *epoch) {
			e.logged, e.indexed, e.pending = e.logged|1<<arrival, e.indexed|1<<arrival, status(arrival)
		})
	case arrival > Late && known.has(through(Late)):
		step("says late", func(_ *State, e *epoch) { e.pending = late })
	}
}

// An answer is the age of a group's copy, or unknown if it has none in the seconds that were asked about.
type answer struct {
	found  status
	unsure bool
}

// answers returns what each of a group's writers can say by now about the seconds up to one. A writer looks the reading up in its
// whole index, which also has its open seconds.
func (w *World) answers(s *State, group, last int) (all []answer) {
	sealed, sealedCopies := w.sealedOf(s, group, Nobody)
	skipped, unsure := w.skippable(s, group, last)
	sealed |= skipped
	for i, e := range s.epochs {
		if ofGroup, _, _ := w.span(i); ofGroup != group {
			continue
		}
		copies := sealedCopies
		if !w.isInDoubt(i) {
			copies |= e.indexed
		}
		age := bits.TrailingZeros8(uint8(copies))
		switch {
		case copies == 0 && (sealed.has(through(last)) || w.Bug == OthersAnswerBeforeTheirSeals):
			all = append(all, answer{unknown, unsure})
		case copies == 0, !sealed.has(through(min(age, last))):
		case age <= int(e.sealed) || !e.indexed.has(1<<age) || w.Bug == OthersAnswerFromOpenSeconds:
			all = append(all, answer{status(age), unsure})
		}
	}
	return all
}

// ask is the step in which a writer hears from another group. A former home asks its own borrower first.
func (w *World) ask(s *State, group, last int, asHome bool, step stepper) {
	for _, own := range w.answers(s, group, last) {
		further := []answer{own}
		if own.found == unknown && asHome && group == w.Homes[0] && w.Borrower != Nobody && w.Bug != FormerHomeDoesNotAskItsBorrower {
			further = w.answers(s, w.Borrower, 0)
		}
		for _, a := range further {
			step("hears from another group", func(_ *State, e *epoch) {
				switch {
				case a.found != unknown:
					e.pending = a.found
				case asHome:
					e.cleared, e.unsure = e.cleared|1<<last<<1, e.unsure || own.unsure
				default:
					e.cleared |= 1
				}
			})
		}
	}
}
