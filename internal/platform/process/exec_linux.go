package process

import (
	"os"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	defaultSlack = 50 * time.Microsecond
	coarseSlack  = 4 * time.Millisecond
)

// parentDeathSignal is the signal that this process gets when its parent dies, if any. Only
// the first thread has that setting, and it is the one on which packages are initialised.
var parentDeathSignal = func() (signal int32) {
	unix.Syscall(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&signal)), 0)
	return signal
}()

// execCoarsely replaces this process's program, with a coarse timer slack, which lets the kernel fire timers some milliseconds late. It
// returns without doing so if the slack cannot be changed and the exec is not needed for another reason.
//
// Whenever a Go program wakes, the runtime's monitor thread polls every 20 µs until it sleeps again. For a station, which wakes often and
// briefly, that is a sixth of all its work. The monitor also wakes another thread for any sync that outlasts its nap. A coarse slack slows
// the monitor down. A thread can set only its own slack, and the monitor is started before main, but the setting is inherited across exec.
// A slack that the operator has set (TimerSlackNSec in systemd) is left alone.
func execCoarsely(program string, needed bool) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// This thread alone survives the exec, and it need not be the first.
	if unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(parentDeathSignal), 0, 0, 0) != nil {
		return
	}
	coarsened := timerSlack() == defaultSlack && unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(coarseSlack), 0, 0, 0) == nil && timerSlack() == coarseSlack
	if coarsened || needed {
		_ = unix.Exec(program, os.Args, os.Environ())
	}
}

func timerSlack() time.Duration {
	ns, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return time.Duration(ns)
}

var hasCoarseTimers = timerSlack() == coarseSlack

// sharpenTimers gives the calling thread the default timer slack again, so that only the monitor thread stays coarse.
func sharpenTimers() {
	if hasCoarseTimers {
		_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(defaultSlack), 0)
	}
}
