// Package poll lets one goroutine serve many sockets, and choose which of them may wake it.
//
// With a goroutine for each socket, every arrival wakes the process, and costs a stack, a buffer and a read that finds nothing.
// Here a [Socket] is taken away from Go's own poller, and a [Set] says which of its sockets have something to read.
// The figures are in journal/one-poller.md.
//
// During a nap, only the sockets that are marked as urgent wake the goroutine. The others' bytes wait, and are read together when it ends.
package poll

import (
	"net"
	"runtime"
	"slices"
	"sync"
	"time"
)

const never = time.Duration(1 << 62)

var start = time.Now()

func now() time.Duration { return time.Since(start) }

// A Set is sockets that are polled together, each with a value. Only one goroutine at a
// time may call Ready or Wait. Any goroutine may call the other methods.
type Set[T any] struct {
	system *system
	look   func(uintptr) bool // lookOrArm, which is made a function only once
	peek   func(uintptr) bool // likewise for peekOrArm
	ready  []T
	awake  int // calls of Wait since one slept
	rang   bool

	mu      sync.Mutex
	members map[int32]member[T] // by descriptor; nil once the set is closed
	added   []int32             // since the last look
	parked  bool                // a goroutine sleeps in Wait

	wakeAt, napUntil time.Duration
	armedAt          time.Duration // the time for which the system's timer is set
	armedNap         bool
}

type member[T any] struct {
	value  T
	socket *Socket
	urgent bool
}

// NewSet returns an empty set. Its sockets wake nobody unless a goroutine is in Wait.
func NewSet[T any]() (*Set[T], error) {
	system, err := newSystem()
	if err != nil {
		return nil, err
	}
	s := &Set[T]{system: system, members: map[int32]member[T]{}, wakeAt: never, armedAt: never}
	s.look, s.peek = s.lookOrArm, s.peekOrArm
	return s, nil
}

// Add puts a socket in the set, until it is removed or closed. It may be in only one set.
// It counts as ready once, since a layer such as TLS may already have taken bytes from it.
func (s *Set[T]) Add(socket *Socket, value T) error {
	socket.mu.Lock()
	defer socket.mu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	if socket.fd < 0 || s.members == nil {
		return net.ErrClosed
	}
	if err := s.system.add(socket.fd); err != nil {
		return err
	}
	socket.set, s.members[socket.fd], s.added = s, member[T]{value: value, socket: socket}, append(s.added, socket.fd)
	s.arm()
	return nil
}

// Remove takes a socket out of the set, if it is there. A call of Ready or Wait that is under way may still return its value.
func (s *Set[T]) Remove(socket *Socket) {
	socket.mu.Lock()
	defer socket.mu.Unlock()
	if socket.set == owner(s) {
		s.forget(socket.fd)
		socket.set = nil
	}
}

func (s *Set[T]) forget(fd int32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if m, ok := s.members[fd]; ok {
		if m.urgent {
			s.system.setUrgent(fd, false)
		}
		s.system.remove(fd)
		delete(s.members, fd)
	}
}

// SetUrgent says whether one of the set's sockets wakes it from a nap.
func (s *Set[T]) SetUrgent(socket *Socket, urgent bool) {
	socket.mu.RLock()
	defer socket.mu.RUnlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	if m, ok := s.members[socket.fd]; ok && m.urgent != urgent {
		m.urgent = urgent
		s.members[socket.fd] = m
		s.system.setUrgent(socket.fd, urgent)
	}
}

// Nap lets only urgent sockets end a Wait for some time. A Wait that ends for any reason
// returns all sockets that are ready. The nap replaces any earlier nap.
func (s *Set[T]) Nap(d time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.napUntil = now() + d
	s.arm()
}

// WakeAfter has Wait return once after some time, even with nothing. It replaces any earlier time.
//
// Go's own timers also wake the runtime's monitor thread, and they wake the process at times from which they have been put off.
func (s *Set[T]) WakeAfter(d time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wakeAt = now() + d
	s.arm()
}

// Ready returns the values of the sockets that have bytes to read, or have ended. It never waits.
// The slice is valid until the next call of Ready or Wait. Of very many it returns a part, and the others first next time.
func (s *Set[T]) Ready() []T {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.collect()
	return s.ready
}

func (s *Set[T]) collect() {
	clear(s.ready)
	s.ready = s.ready[:0]
	if len(s.members) == 0 {
		s.added = nil
		return
	}
	fds := s.system.ready(len(s.members))
	if s.added != nil {
		fds, s.added = append(s.added, fds...), nil
		slices.Sort(fds)
		fds = slices.Compact(fds)
	}
	for _, fd := range fds {
		if m, ok := s.members[fd]; ok {
			s.ready = append(s.ready, m.value)
		}
	}
}

// Wait is Ready, but sleeps until there are some, or until the time of WakeAfter. It reports false once the set is closed.
func (s *Set[T]) Wait() (ready []T, open bool) {
	s.awake++
	if s.awake > 2 { // A caller that never sleeps would keep a single thread to itself.
		runtime.Gosched()
	}
	if s.system.wait(s.look) != nil {
		return nil, false
	}
	return s.ready, true
}

// Rang reports whether the time of WakeAfter had come when Wait last returned. Only Wait's caller may use it.
func (s *Set[T]) Rang() bool { return s.rang }

func (s *Set[T]) lookOrArm(uintptr) (done bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rang = now() >= s.wakeAt
	if s.rang { // before the look, so that all that had arrived by then is returned
		s.wakeAt = never
	}
	s.collect()
	done = s.rang || len(s.ready) > 0
	s.parked = !done
	if s.parked {
		s.awake = 0
	}
	s.arm()
	return done
}

// Await sleeps as Wait does, but returns no sockets: it leaves them for Ready, which another goroutine may call meanwhile. It also returns
// when it has slept until the end of a nap. It reports false once the set is closed.
func (s *Set[T]) Await() (open bool) { return s.system.wait(s.peek) == nil }

func (s *Set[T]) peekOrArm(uintptr) (done bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	done = now() >= s.wakeAt
	if done {
		s.wakeAt = never
	}
	done = done || s.added != nil || now() >= s.napUntil && (s.parked && s.armedNap || len(s.members) > 0 && len(s.system.ready(len(s.members))) > 0)
	s.parked = !done
	s.arm()
	return done
}

// arm tells the system what is to end the sleep. While nobody sleeps that can wait, and most changes are then never told.
func (s *Set[T]) arm() {
	if !s.parked || s.members == nil {
		return
	}
	now, at := now(), s.wakeAt
	nap := now < s.napUntil
	if nap {
		at = min(at, s.napUntil)
		if s.wakeAt < s.napUntil+time.Millisecond { // One wake-up serves both.
			at = s.wakeAt
		}
	}
	if s.added != nil {
		at = now
	}
	if nap != s.armedNap {
		s.system.setNap(nap)
	}
	if at != s.armedAt {
		s.system.setTimer(at - now)
	}
	s.armedAt, s.armedNap = at, nap
}

// Close ends Wait, and closes the set's sockets.
func (s *Set[T]) Close() {
	s.mu.Lock()
	members := s.members
	s.members = nil
	s.mu.Unlock()
	for _, m := range members {
		m.socket.Close()
	}
	if members != nil {
		s.system.close()
	}
}
