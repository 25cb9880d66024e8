package query

import (
	"testing"

	"github.com/gridline/gridline/internal/model/reading"
)

func TestASlowDriftIsNotTakenForADoubling(t *testing.T) {
	a := Account{Needed: 10_000}
	for second := range reading.Second(200) {
		a.NoteGrowth(second)
		a.Needed += a.Needed / 100
	}
	if a.Grew != 0 {
		t.Errorf("it doubled at %d", a.Grew)
	}
	a.Needed *= 2
	if a.NoteGrowth(200); a.Grew != 200 {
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
		{"a step after a doubling", Account{Grown: true}, 100, false},
		{"a newcomer's step", Account{Newcomer: true}, 100, false},
	} {
		q := &State{Account: c.account}
		a := &q.Account
		a.Held, a.Reserved, a.usualBytes, a.Room = 1000, 1000, 1000, &Room{Floor: 2000}
		if a.Room.Store(2000); q.Reserve(c.more) != c.want {
			t.Errorf("%s: got room: %v", c.name, !c.want)
		}
	}
}
