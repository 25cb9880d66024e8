//go:build !portablepoll

package poll

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// None of the calls here can block, so Go's scheduler is not told of them. Telling it would wake its monitor thread.

func read(fd int, b []byte) (int, error)  { return transfer(unix.SYS_RECVFROM, fd, b, 0) }
func write(fd int, b []byte) (int, error) { return transfer(unix.SYS_SENDTO, fd, b, unix.MSG_NOSIGNAL) }

func transfer(call uintptr, fd int, b []byte, flags uintptr) (int, error) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// mostEvents is how many sockets one look returns.
const mostEvents = 4096

// A system is two epoll sets. One has all the sockets. The other, for which Go's poller waits, has the timer,
// the urgent sockets, and the first set, which is masked during a nap.
type system struct {
	all, waking, timer int32

	file   *os.File // of waking
	raw    syscall.RawConn
	events []unix.EpollEvent
	fds    []int32
}

func newSystem() (*system, error) {
	all, first := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	waking, second := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	timer, third := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	s := &system{all: int32(all), waking: int32(waking), timer: int32(timer)}
	err := errors.Join(first, second, third)
	if err == nil {
		err = errors.Join(unix.SetNonblock(waking, true), // which has Go poll it
			control(s.waking, unix.EPOLL_CTL_ADD, s.all, unix.EPOLLIN), control(s.waking, unix.EPOLL_CTL_ADD, s.timer, unix.EPOLLIN))
	}
	s.file = os.NewFile(uintptr(waking), "epoll")
	if err == nil {
		s.raw, err = s.file.SyscallConn()
	}
	if err != nil {
		s.close()
		return nil, os.NewSyscallError("epoll", err)
	}
	return s, nil
}

func control(set int32, operation uintptr, fd int32, events uint32) error {
	event := unix.EpollEvent{Events: events, Fd: fd}
	if _, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(set), operation, uintptr(fd), uintptr(unsafe.Pointer(&event)), 0, 0); errno != 0 {
		return errno
	}
	return nil
}

func (s *system) add(fd int32) error {
	return os.NewSyscallError("epoll_ctl", control(s.all, unix.EPOLL_CTL_ADD, fd, unix.EPOLLIN))
}

func (s *system) remove(fd int32) { _ = control(s.all, unix.EPOLL_CTL_DEL, fd, 0) }

// setUrgent may fail for want of memory. The socket is then read at the nap's end.
func (s *system) setUrgent(fd int32, urgent bool) {
	if urgent {
		_ = control(s.waking, unix.EPOLL_CTL_ADD, fd, unix.EPOLLIN)
	} else {
		_ = control(s.waking, unix.EPOLL_CTL_DEL, fd, 0)
	}
}

func (s *system) setNap(nap bool) {
	events := uint32(unix.EPOLLIN)
	if nap {
		events = 0
	}
	_ = control(s.waking, unix.EPOLL_CTL_MOD, s.all, events)
}

// setTimer also clears an earlier expiry, so the timer need never be read.
func (s *system) setTimer(d time.Duration) {
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(max(1, d.Nanoseconds()))} // zero would disarm it
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(s.timer), 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
}

func (s *system) ready(members int) []int32 {
	if len(s.events) < min(members, mostEvents) {
		s.events = make([]unix.EpollEvent, min(2*members, mostEvents))
	}
	s.fds = s.fds[:0]
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.all), uintptr(unsafe.Pointer(&s.events[0])), uintptr(len(s.events)), 0, 0, 0)
	for i := 0; errno == 0 && i < int(n); i++ {
		s.fds = append(s.fds, s.events[i].Fd)
	}
	return s.fds
}

// wait calls look at once and after each wake-up, until that is done.
func (s *system) wait(look func(uintptr) (done bool)) error { return s.raw.Read(look) }

func (s *system) close() {
	s.file.Close()
	unix.Close(int(s.all))
	unix.Close(int(s.timer))
}
