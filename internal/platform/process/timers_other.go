//go:build !linux

package process

// CoarsenTimers does nothing: only Linux lets a process choose how late its timers may be.
func CoarsenTimers() {}
