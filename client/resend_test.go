package client

import (
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/schedule"
)

// idleRoute returns that of a sender with no stations, which looks at what waits only when it is told to.
func idleRoute() *route {
	s := &Sender{options: SendOptions{NoRouting: true}}
	s.own = &route{Sender: s, timerSet: true}
	return s.own
}

func TestALiveReadingIsNotPutOffForLongHoweverOftenItHasFailed(t *testing.T) {
	s := idleRoute()
	s.times = schedule.New(30_000, 0, 0)
	now := time.Now()
	sub := &submission{statuses: []ReadingStatus{Unknown}, settled: func([]ReadingStatus) {}}
	a := newAttempt(sub, stock{readings: []Reading{{Time: now.UnixMilli()}}}, []int32{0})
	a.tries = 8
	s.retry(now, a, nil, false)
	if pause := s.waiting.attempts[0].notBefore.Sub(now); pause > time.Second {
		t.Errorf("it waits for %v", pause)
	}
}

func TestAResendDoesNotWaitBehindALaterBacklog(t *testing.T) {
	s := idleRoute()
	now := time.Now()
	old := func(began time.Time, status ReadingStatus) *attempt {
		return newAttempt(&submission{statuses: []ReadingStatus{status}, settled: func([]ReadingStatus) {}, began: began}, stock{readings: []Reading{{}}}, []int32{0})
	}
	for range 3 {
		s.start(now, old(now, Shed))
	}
	unknown := old(now.Add(-time.Second), Unknown)
	s.retry(now, unknown, nil, false)
	s.sendWaiting()
	if len(s.waiting.attempts) != 4 || s.waiting.attempts[0].submission != unknown.submission {
		t.Errorf("it is not the first of the %d that wait", len(s.waiting.attempts))
	}
}

func TestAResendDoesNotWaitBehindTheRestOfItsOwnSubmission(t *testing.T) {
	s := idleRoute()
	sub := s.submit(make([]Reading, 3*MaxBatch), false, func([]ReadingStatus) {})
	first := s.waiting.attempts[0]
	s.waiting.attempts = s.waiting.attempts[1:]
	sub.statuses[0] = Unknown
	s.retry(time.Now(), first, nil, false)
	s.sendWaiting()
	if place := slices.IndexFunc(s.waiting.attempts, func(a *attempt) bool { return a.tries > 0 }); place != 0 {
		t.Errorf("it waits behind %d batches that were never sent", place)
	}
}

// The sender's own clock may be as wrong as the reading's.
func TestEarlyReplacesUnknownOnlyAfterAMinuteIfTheReadingSeemsTimely(t *testing.T) {
	for ago, want := range map[time.Duration]ReadingStatus{0: Unknown, 61 * time.Second: Early} {
		began := time.Now().Add(-ago)
		a := newAttempt(&submission{statuses: []ReadingStatus{Unknown}, began: began}, stock{readings: []Reading{{Time: began.UnixMilli()}}}, []int32{0})
		a.record([]ReadingStatus{Early})
		if a.statuses[0] != want {
			t.Errorf("after %v it is %v", ago, a.statuses[0])
		}
	}
}

func TestOneSlowRoundHalvesABacklogsWindowOnlyOnce(t *testing.T) {
	w, sent := backlogWindow{size: largestWindow, used: largestWindow}, time.Now()
	for w.used > 0 {
		w.release(make([]ReadingStatus, MaxBatch), sent, sent.Add(2*time.Second), false)
	}
	if w.size != largestWindow/2 {
		t.Errorf("it has gone from %d to %d", largestWindow, w.size)
	}
}

func TestEveryShardHasAStandInOutsideItsDistrict(t *testing.T) {
	c := api.City{BBox: [4]float64{0, 0, 0.4, 0.01}}
	for i := range 40 { // The host is its half of the city. Nothing is dialled.
		c.Stations = append(c.Stations, api.CityStation{ID: i, Lon: float64(i) / 100, URL: fmt.Sprintf("http://%d:%d", i/20, i)})
	}
	s := idleRoute()
	s.setStations([]string{c.Stations[0].URL})
	s.fatal = net.ErrClosed
	if s.SetCity(c) != nil || len(s.byWriter) != len(c.Stations) {
		t.Fatalf("there are %d routes", len(s.byWriter))
	}
	for first, r := range s.byWriter {
		if !slices.ContainsFunc(r.links, func(l *stationLink) bool { return l.url[:8] != first[:8] }) {
			t.Errorf("the readings of %s stay in its district", first)
		}
	}
}

// windowAfter returns a window's size after ten round trips, in each of which it is filled with batches that get the same ack.
func windowAfter(size int, took time.Duration, failed int, status ReadingStatus) int {
	w, now := backlogWindow{size: size}, time.Now()
	ack := append(slices.Repeat([]ReadingStatus{status}, failed), slices.Repeat([]ReadingStatus{Saved}, MaxBatch-failed)...)
	for range 10 {
		sent := now
		now = now.Add(took)
		for w.used = w.size; w.used > 0; {
			w.full = true
			w.release(ack, sent, now, took < time.Second)
		}
		w.release([]ReadingStatus{status}, now, now, true) // a resend, which has only readings that have failed
	}
	return w.size
}

func TestABacklogIsSlowedForAStationsTroubleButNotForOneGroups(t *testing.T) {
	const prompt, slow = 300 * time.Millisecond, 2500 * time.Millisecond
	for name, c := range map[string]struct {
		took   time.Duration
		failed int
		status ReadingStatus
		slowed bool
	}{
		"a new writer has yet to read the oldest seconds": {prompt, MaxBatch / 100, Unknown, false},
		"one group of twelve is down":                     {slow, MaxBatch / 12, Unknown, false},
		"one group of twelve sheds":                       {prompt, MaxBatch / 12, Shed, false},
		"half is shed":                                    {prompt, MaxBatch / 2, Shed, true},
		"half is unknown":                                 {slow, MaxBatch / 2, Unknown, true},
		"all is saved, but slowly":                        {slow, 0, Saved, true},
	} {
		want := largestWindow
		if c.slowed {
			want = smallestWindow
		}
		if got := windowAfter(4*MaxBatch, c.took, c.failed, c.status); got != want {
			t.Errorf("%s: the window is %d, want %d", name, got, want)
		}
	}
}

func TestAnAttemptThatWaitsLetsGoOfItsCallsSettledReadings(t *testing.T) {
	s := idleRoute()
	call := make([]Reading, 100)
	call[70].Vehicle = 7
	sub := &submission{statuses: make([]ReadingStatus, len(call)), open: len(call), settled: func([]ReadingStatus) {}, began: time.Now()}
	a := newAttempt(sub, stock{readings: call}, []int32{70})
	s.start(time.Now(), a)
	s.release(sub, 99)
	s.sendWaiting()
	if len(a.readings) != 1 || a.readings[a.indexes[0]].Vehicle != 7 || a.status(a.indexes[0]) != &sub.statuses[70] {
		t.Errorf("it keeps %d readings, and is for those at %v", len(a.readings), a.indexes)
	}
}
