package budget

import (
	"testing"

	"github.com/gridline/gridline/internal/model/reading"
)

func TestASlowDriftIsNotTakenForADoubling(t *testing.T) {
	a := Account{memory: memory{needed: 10_000}}
	for second := range reading.Second(200) {
		a.noteGrowth(second)
		a.needed += a.needed / 100
	}
	if a.grew != 0 {
		t.Errorf("it doubled at %d", a.grew)
	}
	a.needed *= 2
	a.noteGrowth(200)
	if a.grew != 200 {
		t.Error("a real doubling went unnoticed")
	}
}

func TestOnlyTheSmallStepsOfSteadyQueriesMayTakeTheLastOfTheRoom(t *testing.T) {
	for _, c := range []struct {
		name    string
		account Account
		more    int
		want    bool
	}{
		{"a small step", Account{}, 100, true},
		{"a doubling", Account{}, 1500, false},
		{"a step after a doubling", Account{class: grown}, 100, false},
		{"a newcomer's step", Account{class: newcomer}, 100, false},
	} {
		a := &c.account
		a.held, a.reserved, a.usual.bytes, a.room = 1000, 1000, 1000, &room{floor: 2000}
		a.room.Store(2000)
		if a.Reserve(c.more) != c.want {
			t.Errorf("%s: got room: %v", c.name, !c.want)
		}
	}
}
