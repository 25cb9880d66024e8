package repeatmodel

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/lab/long"
)

var switches = flag.Int("switches", 1, "the most switches in a world; one with an epoch in doubt has one fewer")

// worlds returns every history of homes and loans, with each epoch that a home can have more.
func worlds(switches int8, bug Bug, inDoubt bool) (all []World) {
	for n := range 27 {
		for _, borrower := range []int{Nobody, 1, 2} {
			homes := [Seconds]int{0, n%3 - 1, n/3%3 - 1, n/9 - 1}
			for split := range 2 {
				for at := 1; at < Seconds && slices.Contains(homes[at:], split); at++ {
					all = append(all, World{homes, borrower, split, at, switches, bug, inDoubt})
				}
			}
		}
	}
	return all
}

// explore visits every state of a world, the nearest first. It returns how many there are, or the steps to one that breaks a promise.
func explore(w World, visit func(*State)) (states int, err error) {
	type way struct {
		from State
		step string
	}
	start := w.Start()
	seen := map[State]way{start: {}}
	for queue := []State{start}; len(queue) > 0; queue = queue[1:] {
		if err := w.Check(&queue[0]); err != nil {
			var steps []string
			for s := queue[0]; s != start; s = seen[s].from {
				steps = append(steps, seen[s].step)
			}
			slices.Reverse(steps)
			return len(seen), fmt.Errorf("%+v: %w, after: %s", w, err, strings.Join(steps, "; "))
		}
		visit(&queue[0])
		for step, next := range w.Next(queue[0]) {
			if _, known := seen[next]; !known {
				seen[next], queue = way{queue[0], step}, append(queue, next)
			}
		}
	}
	return len(seen), nil
}

func TestAReadingIsSavedOnceAndEverySenderIsToldTheSame(t *testing.T) {
	t.Parallel()
	all, total := worlds(int8(*switches), None, false), 0
	for i := 0; i < len(all); i += long.Choose(7, 1) {
		w := all[i]
		var ages [Seconds]bool
		toldLate := false
		states, err := explore(w, func(s *State) {
			age, late := s.Told()
			toldLate = toldLate || late
			if age >= 0 {
				ages[age] = true
			}
		})
		total += states
		if err != nil {
			t.Fatal(err)
		}
		for age, told := range ages {
			if told != (age <= Late && w.Homes[age] != Nobody) {
				t.Errorf("%+v: whether a sender can be told the age %d is %v", w, age, told)
			}
		}
		if toldLate != (w.Homes[Late+1] != Nobody) {
			t.Errorf("%+v: whether a sender can be told late is %v", w, toldLate)
		}
	}
	t.Logf("%d states", total)
}

func TestNoAnswerIsWrongBesideAnEpochInDoubt(t *testing.T) {
	t.Parallel()
	all, total, takenAgain, confined := worlds(int8(*switches)-1, None, true), 0, false, false
	for i, w := range all {
		if staysHome := w.Homes == [Seconds]int{} && w.Borrower == Nobody; !staysHome && i%long.Choose(19, 1) != 0 {
			continue
		}
		states, err := explore(w, func(s *State) {
			lost, later := s.epochs[w.Split], s.epochs[Groups]
			takenAgain = takenAgain || s.givenUp && lost.durable != 0 && later.durable != 0
			confined = confined || !s.givenUp && int(lost.sealed) < w.SplitAt-1 && later.durable != 0
		})
		total += states
		if err != nil {
			t.Fatal(err)
		}
	}
	t.Logf("%d states", total)
	if !takenAgain || !confined {
		t.Errorf("a lost reading is taken again: %v; one that is too old to be in doubt is taken: %v", takenAgain, confined)
	}
}

func TestEveryPlantedBugIsFound(t *testing.T) {
	t.Parallel()
	for bug := None + 1; bug < Bugs; bug++ {
		isFound := func(w World) bool {
			_, err := explore(w, func(*State) {})
			if err != nil {
				t.Log(err)
			}
			return err != nil
		}
		all := worlds(1, bug, false)
		if bug > LateIsSaidBeforeTheSeal {
			all = worlds(0, bug, true)
		}
		if !slices.ContainsFunc(all, isFound) {
			t.Errorf("bug %d is not found", bug)
		}
	}
}

func TestAnAnswerFromAnOpenSecondIsFoundAfterThreeMovesAndAfterALoan(t *testing.T) {
	t.Parallel()
	for _, w := range []World{{Homes: [Seconds]int{0, 1, 0, 1}, Borrower: Nobody}, {Homes: [Seconds]int{0, 1, 0, 0}, Borrower: 1}} {
		w.SplitAt, w.Switches, w.Bug = Seconds-1, 1, OthersAnswerFromOpenSeconds
		if _, err := explore(w, func(*State) {}); err == nil {
			t.Errorf("%+v breaks no promise", w)
		} else {
			t.Log(err)
		}
	}
}
