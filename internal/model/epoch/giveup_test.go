package epoch

import (
	"testing"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

// lostEpochs returns an epoch whose pair is abandoned, with seconds in doubt from 103 to 119, and the next.
func lostEpochs() []Epoch {
	return []Epoch{{
		ID: ID{Number: 1}, Members: make([]Process, 3), LateS: 600, First: 10, End: 120, Record: Link{Second: 100}, Frozen: true, Fenced: true,
		Lost: true, LastUnused: true, Abandoned: []bool{true, true, false}, Witnesses: []Witness{{}, {}, {Heard: true, Framed: Link{Second: 102}}},
	}, {ID: ID{Number: 3}, First: 120}}
}

func always(reading.Second) bool { return true }

func TestAnEpochIsGivenUpOnlyIfNoAnswerCanHaveItsLastSecond(t *testing.T) {
	beside := func(pending Epoch) func([]Epoch) []Epoch {
		pending.Number, pending.End = 2, 120
		return func(all []Epoch) []Epoch { return []Epoch{all[0], pending, all[1]} }
	}
	change := func(do func(*Epoch)) func([]Epoch) []Epoch {
		return func(all []Epoch) []Epoch { do(&all[0]); return all }
	}
	for name, c := range map[string]struct {
		change func([]Epoch) []Epoch
		want   bool
	}{
		"as it is":                            {change(func(*Epoch) {}), true},
		"beside one that never began":         {beside(Epoch{Closed: true}), true},
		"its end is that of a hand-over":      {change(func(e *Epoch) { e.LastUnused = false }), false},
		"a member may still reply":            {change(func(e *Epoch) { e.Lost = false }), false},
		"a member was only started empty":     {change(func(e *Epoch) { e.Abandoned[1] = false }), false},
		"all its readings are too late":       {change(func(e *Epoch) { e.LateS = 60 }), false},
		"beside one that has the last second": {beside(Epoch{Closed: true, First: 105, Record: Link{Second: 119}}), false},
		"beside one that may be resumed":      {beside(Epoch{Fenced: true, Members: make([]Process, 3)}), false},
		"beside one with other shards":        {beside(Epoch{Closed: true, Shards: []city.ShardID{7}}), false},
	} {
		if all := c.change(lostEpochs()); GiveUp(all, 200, always) != c.want || all[0].GivenUp != c.want {
			t.Errorf("%s: given up is %v", name, all[0].GivenUp)
		}
	}
}

func TestOnlySecondsThatNoStationHasAreGivenUp(t *testing.T) {
	all := lostEpochs()
	all[0].Oldest = 5
	GiveUp(all, 200, always)
	for second, want := range map[reading.Second]Doubt{100: {}, 102: {119, 5, false}, 103: {119, 5, true}, 119: {119, 5, true}, 120: {}} {
		if got, _ := DoubtAt(all, second); got != want {
			t.Errorf("second %d: got %+v, want %+v", second, got, want)
		}
	}
}

func TestAReachIsRenewedWhileItIsWantedAndThenRunsOut(t *testing.T) {
	e := Epoch{Members: []Process{{Run: 1}}, LateS: 3600}
	wanting := func(age reading.Second) []Reply { return []Reply{{From: e.Members[0], Report: Report{Reach: age}}} }
	if e.Extend(wanting(FreeAge), 0) || !e.Extend(wanting(2000), 0) || e.Extend(wanting(2400), 200) || !e.Extend(wanting(200), 400) {
		t.Fatalf("the reaches are %v", e.Reaches)
	}
	for arrival, want := range map[reading.Second]reading.Second{600: 2500, 601: 250, 1001: FreeAge} {
		if got := e.ReachAt(arrival); got != want {
			t.Errorf("in second %d the reach is %d, not %d", arrival, got, want)
		}
	}
	e.Frozen = true
	if e.Extend(wanting(3000), 500) {
		t.Error("a frozen epoch's reach was extended")
	}
}
