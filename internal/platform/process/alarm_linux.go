package process

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A kernelAlarm is a timer that Go's runtime sees as one more socket.
//
// The runtime's own timers also wake its monitor thread, which then polls for a while, and they wake the process at
// times from which they have been put off. For a station that is more than half of all its context switches.
type kernelAlarm struct {
	file *os.File
	fd   uintptr
}

// newQuietAlarm returns an alarm that suits a process that wakes often and briefly.
func newQuietAlarm(ring func()) alarm {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return time.AfterFunc(0, ring)
	}
	a := &kernelAlarm{os.NewFile(uintptr(fd), "timer"), uintptr(fd)}
	raw, err := a.file.SyscallConn()
	if err != nil || a.file.SetDeadline(time.Time{}) != nil { // only a file that the runtime polls can have a deadline
		a.file.Close()
		return time.AfterFunc(0, ring)
	}
	// Each expiry is a new event, and setting the timer clears its count, so it need never be read.
	go raw.Read(func(uintptr) (done bool) {
		ring()
		return false
	})
	return a
}

func (a *kernelAlarm) Reset(wait time.Duration) bool {
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(max(1, wait.Nanoseconds()))} // zero would disarm it
	syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, a.fd, 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
	return true
}

// Stop does not wait, since closing waits for a call of ring, which may need a lock that the caller holds.
func (a *kernelAlarm) Stop() bool {
	go a.file.Close()
	return true
}
