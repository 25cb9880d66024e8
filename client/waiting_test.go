package client

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func byNewest(a *attempt) int64 { return a.newest }

func waitingAttempt(priority int64, size int) *attempt {
	return &attempt{submission: &submission{settled: func([]ReadingStatus) {}}, newest: priority, indexes: firstIndexes(size)}
}

func TestALookAtALongBacklogTriesFewButSendsAllThatCanGo(t *testing.T) {
	var w waitingList
	for range 10_000 {
		w.add(waitingAttempt(5, 100))
	}
	w.lookAtAll(byNewest, func(*attempt) bool { return false })

	now := time.Now()
	live, small, elsewhere, scouting, charged, pausing := waitingAttempt(0, 100), waitingAttempt(6, 1), waitingAttempt(7, 100), waitingAttempt(8, 100), waitingAttempt(9, 100), waitingAttempt(1, 1)
	elsewhere.notAt, scouting.scouts, charged.charged, pausing.notBefore = new(stationLink), true, true, now.Add(time.Second)
	want := []*attempt{live, small, elsewhere, scouting, charged}
	w.add(pausing)
	for _, a := range slices.Backward(want) {
		w.add(a)
	}
	var sent []*attempt
	ranked, refused := 0, 0
	w.look(now, func(a *attempt) int64 { ranked++; return a.newest }, func(a *attempt) bool {
		if a.priority == 5 {
			refused++
			return false
		}
		sent = append(sent, a)
		return true
	})
	if !slices.Equal(sent, want) || refused != 1 || ranked != len(want)+1 || len(w.attempts) != 10_001 {
		t.Errorf("%d were ranked, %d sent and %d refused, and %d are left", ranked, len(sent), refused, len(w.attempts))
	}
}

func TestAttemptsThatAreAddedBetweenLooksKeepTheOrderOfOneStableSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var w waitingList
	var all []*attempt
	for range 100 {
		for range random.IntN(5) {
			a := waitingAttempt(random.Int64N(10), 1)
			all = append(all, a)
			w.add(a)
		}
		w.order(byNewest)
		slices.SortStableFunc(all, (*attempt).compare)
		if !slices.Equal(w.attempts, all) {
			t.Fatalf("%d attempts are out of order", len(all))
		}
	}
}
