package client

import (
	"testing"
	"time"
)

func TestALiveReadingIsNotPutOffForLongHoweverOftenItHasFailed(t *testing.T) {
	s := &Sender{options: SendOptions{Grace: 30 * time.Second}, timerSet: true}
	now := time.Now()
	sub := &submission{readings: []Reading{{Time: now.UnixMilli()}}, statuses: []ReadingStatus{Unknown}, settled: func([]ReadingStatus) {}}
	a := newAttempt(sub, []int32{0})
	a.tries = 8
	s.retry(now, a, nil, false)
	if pause := s.waiting[0].notBefore.Sub(now); pause > time.Second {
		t.Errorf("it waits for %v", pause)
	}
}

// The sender's own clock may be as wrong as the reading's.
func TestEarlyReplacesUnknownOnlyAfterAMinuteIfTheReadingSeemsTimely(t *testing.T) {
	for ago, want := range map[time.Duration]ReadingStatus{0: Unknown, 61 * time.Second: Early} {
		began := time.Now().Add(-ago)
		a := newAttempt(&submission{readings: []Reading{{Time: began.UnixMilli()}}, statuses: []ReadingStatus{Unknown}, began: began}, []int32{0})
		if a.record([]ReadingStatus{Early}); a.statuses[0] != want {
			t.Errorf("after %v it is %v", ago, a.statuses[0])
		}
	}
}
