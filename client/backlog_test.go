package client_test

import (
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"
	"weak"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/mockserver"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
)

// startLateStation has a late_s of an hour.
func startLateStation(t *testing.T, status func(client.Reading) client.ReadingStatus) *scriptedStation {
	s := startStation(t, status)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.times = schedule.New(500, 60, 3600).Raised(3600, 0)
	return s
}

func readingsAged(n int, age time.Duration) []client.Reading {
	return slices.Repeat([]client.Reading{{Vehicle: uint64(age), Time: time.Now().Add(-age).UnixMilli()}}, n)
}

func TestASenderReportsAgesOnlyIfAsked(t *testing.T) {
	station := startLateStation(t, always(reading.SavedAfter(1800)))
	for report, want := range map[bool]client.ReadingStatus{false: client.Saved, true: reading.SavedAfter(1800)} {
		sender, readings := connectedSender(t, client.SendOptions{ReportGrace: report}, station), readingsAged(1, time.Hour/2)
		statuses, err := sender.Send(t.Context(), readings)
		if graces := sender.Graces(); err != nil || statuses[0] != want || len(graces) != 2 || graces[1] != time.Hour+500*time.Millisecond {
			t.Errorf("got %d, %v, with the graces %v", statuses, err, graces)
		}
		if from := sender.CountedFrom(readings[0], statuses[0]); report && from.UnixMilli() != readings[0].Second().Millis()+1_801_500 {
			t.Errorf("a reading of %d counts from %d", readings[0].Time, from.UnixMilli())
		}
	}
}

func TestAnAgeIsExactOnAStreamThatIsOlderThanARaise(t *testing.T) {
	station := startLateStation(t, always(reading.SavedAfter(5000)))
	sender := connectedSender(t, client.SendOptions{ReportGrace: true}, station)
	station.mu.Lock()
	station.times = station.times.Raised(7200, 0)
	station.mu.Unlock()
	if statuses, err := sender.Send(t.Context(), readingsAged(1, 5000*time.Second)); err != nil || statuses[0].Age() != 5000 || sender.Graces()[1] < 5000*time.Second {
		t.Errorf("got %d, %v, with the graces %v", statuses, err, sender.Graces())
	}
}

func TestShedReadingsAreResentOnlyWhileTheyCanBeSaved(t *testing.T) {
	sends := map[uint64]int{}
	station := startLateStation(t, func(r client.Reading) client.ReadingStatus {
		sends[r.Vehicle]++
		if sends[r.Vehicle] <= 2 {
			return client.Shed
		}
		return client.Saved
	})
	readings := slices.Concat(liveReadings(1), readingsAged(1, time.Minute), readingsAged(1, 2*time.Hour))
	statuses, err := connectedSender(t, client.SendOptions{}, station).Send(t.Context(), readings)
	if err != nil || !slices.Equal(statuses, []client.ReadingStatus{client.Saved, client.Saved, client.Shed}) {
		t.Errorf("got %v, %v", statuses, err)
	}
}

func TestABacklogGoesByHowNearEachReadingIsToEitherEndOfLateS(t *testing.T) {
	var ages []time.Duration
	station := startLateStation(t, func(r client.Reading) client.ReadingStatus {
		ages = append(ages, time.Duration(r.Vehicle))
		return client.Saved
	})
	sender := connectedSender(t, client.SendOptions{}, station)
	want := []time.Duration{25 * time.Minute, -time.Hour, time.Minute, 55 * time.Minute, 20 * time.Minute, 2 * time.Hour}
	settled := make(chan struct{}, len(want))
	done := func([]client.ReadingStatus) { settled <- struct{}{} }
	station.mu.Lock()
	sender.Submit(readingsAged(2*client.MaxBatch, want[0]), done) // The first of these fill the uplink, and the rest wait for their turn.
	for _, age := range slices.Backward(want[1:]) {
		sender.Submit(readingsAged(1, age), done)
	}
	station.mu.Unlock()
	for range want {
		<-settled
	}
	station.mu.Lock()
	defer station.mu.Unlock()
	ages = slices.Compact(ages)
	if !slices.Equal(ages, slices.Insert(want, 5, want[0])) {
		t.Errorf("they came in the order %v", ages)
	}
}

func TestASenderThatHoldsTooMuchGivesUpTheOldest(t *testing.T) {
	dead := mockserver.Start(nil)
	dead.Close()
	sender := startSender(t, client.SendOptions{MaxHeld: 25}, dead.URL)
	givenUp := make(chan int, 4)
	for i := range 4 {
		sender.Submit(liveReadings(10), func(statuses []client.ReadingStatus) {
			givenUp <- i
			if statuses[0] != client.Shed {
				t.Errorf("a reading that was never sent is %v", statuses[0])
			}
		})
	}
	if len(givenUp) != 2 || <-givenUp != 0 || <-givenUp != 1 {
		t.Error("the first two were not the ones")
	}
}

func TestSettledReadingsDoNotCrowdOutTheUnsettledOnesOfTheirCalls(t *testing.T) {
	const calls, each = 20, 100
	var ready atomic.Bool
	station := startLateStation(t, func(r client.Reading) client.ReadingStatus {
		if r.Vehicle == 0 && !ready.Load() {
			return client.Unknown
		}
		return reading.SavedAfter(reading.Second(1 + r.Vehicle))
	})
	sender := connectedSender(t, client.SendOptions{MaxHeld: 3 * each, ReportGrace: true}, station)
	results := make(chan []client.ReadingStatus, calls)
	for range calls {
		readings := readingsAged(each, time.Minute)
		for i := range readings {
			readings[i].Vehicle = uint64(each - 1 - i)
		}
		// The acks come in order, so the submission's has been taken once the next reading's has.
		sender.Submit(readings, func(statuses []client.ReadingStatus) { results <- statuses })
		if _, err := sender.Send(t.Context(), readings[:1]); err != nil {
			t.Fatal(err)
		}
	}
	ready.Store(true)
	for call := range calls {
		for i, status := range <-results {
			if status != reading.SavedAfter(reading.Second(each-i)) {
				t.Fatalf("reading %d of call %d is %v, of the age %d", i, call, status, status.Age())
			}
		}
	}
}

func TestASenderLetsGoOfACallsReadingsOnceMostAreSettled(t *testing.T) {
	station := startLateStation(t, func(r client.Reading) client.ReadingStatus {
		return []client.ReadingStatus{client.Unknown, client.Saved}[min(r.Vehicle, 1)]
	})
	readings := readingsAged(100, time.Minute)
	readings[50].Vehicle = 0
	kept := weak.Make(&readings[0])
	connectedSender(t, client.SendOptions{}, station).Submit(readings, func([]client.ReadingStatus) {})
	for began := time.Now(); kept.Value() != nil; runtime.GC() {
		if time.Since(began) > time.Minute {
			t.Fatal("one unsettled reading keeps the whole call in memory")
		}
		time.Sleep(10 * time.Millisecond)
	}
}
