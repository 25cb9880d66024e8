//go:build !linux

package process

// execCoarsely does nothing: it only saves resources, and is tuned for Linux.
func execCoarsely(string, bool) {}

func sharpenTimers() {}
