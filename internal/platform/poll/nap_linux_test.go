//go:build !portablepoll

package poll

import (
	"runtime"
	"testing"
	"time"
)

func whenParked(s *Set[string], f func()) {
	for parked := false; !parked; runtime.Gosched() {
		s.mu.Lock()
		parked = s.parked
		s.mu.Unlock()
	}
	f()
}

func TestOnlyAnUrgentSocketEndsANapEarly(t *testing.T) {
	const nap = 50 * time.Millisecond
	s := newSet(t)
	plain, farPlain := connect(t, s, "plain")
	urgent, farUrgent := connect(t, s, "urgent")
	s.SetUrgent(urgent, true)

	began := time.Now()
	s.Nap(nap)
	go whenParked(s, func() { must(farPlain.Write([]byte("x"))) })
	await(t, s, "plain")
	if time.Since(began) < nap {
		t.Error("it was woken")
	}
	must(plain.Read(make([]byte, 1)))

	s.Nap(time.Hour)
	go whenParked(s, func() { must(farUrgent.Write([]byte("x"))) })
	await(t, s, "urgent")
}
