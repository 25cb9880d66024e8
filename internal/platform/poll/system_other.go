//go:build !linux || portablepoll

package poll

import (
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

var read, write = unix.Read, unix.Write

// A system here is poll(2), which takes time for every socket, and takes no naps. The tag portablepoll is for testing it on Linux.
type system struct {
	timer   *time.Timer
	waiting sync.Mutex // is held during wait

	mu   sync.Mutex
	fds  map[int32]bool // nil once it is closed
	bell [2]int         // a pipe that interrupts the wait
}

func newSystem() (*system, error) {
	s := &system{fds: map[int32]bool{}}
	if err := unix.Pipe(s.bell[:]); err != nil {
		return nil, os.NewSyscallError("pipe", err)
	}
	unix.CloseOnExec(s.bell[0])
	unix.CloseOnExec(s.bell[1])
	s.timer = time.AfterFunc(never, func() { s.change(func() {}) })
	return s, errors.Join(unix.SetNonblock(s.bell[0], true), unix.SetNonblock(s.bell[1], true))
}

func (s *system) change(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fds != nil {
		f()
		_, _ = unix.Write(s.bell[1], []byte{0}) // A pipe that is full rings too.
	}
}

func (s *system) add(fd int32) error       { s.change(func() { s.fds[fd] = true }); return nil }
func (s *system) remove(fd int32)          { s.change(func() { delete(s.fds, fd) }) }
func (s *system) setUrgent(int32, bool)    {}
func (s *system) setNap(bool)              {}
func (s *system) setTimer(d time.Duration) { s.timer.Reset(d) }

func (s *system) list() (list []unix.PollFd, open bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for fd := range s.fds {
		list = append(list, unix.PollFd{Fd: fd, Events: unix.POLLIN})
	}
	return list, s.fds != nil
}

func (s *system) ready(int) (fds []int32) {
	list, _ := s.list()
	_, _ = unix.Poll(list, 0)
	for _, socket := range list {
		if socket.Revents != 0 {
			fds = append(fds, socket.Fd)
		}
	}
	return fds
}

func (s *system) wait(look func(uintptr) (done bool)) error {
	s.waiting.Lock()
	defer s.waiting.Unlock()
	for {
		list, open := s.list()
		if !open {
			return net.ErrClosed
		} else if look(0) {
			return nil
		}
		_, _ = unix.Poll(append(list, unix.PollFd{Fd: int32(s.bell[0]), Events: unix.POLLIN}), -1)
		_, _ = unix.Read(s.bell[0], make([]byte, 256))
	}
}

func (s *system) close() {
	s.change(func() { s.fds = nil })
	s.timer.Stop()
	s.waiting.Lock()
	defer s.waiting.Unlock()
	unix.Close(s.bell[0])
	unix.Close(s.bell[1])
}
