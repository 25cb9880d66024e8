//go:build !linux

package process

// Exec does nothing: it only saves resources, and is tuned for Linux.
func Exec(string, []string) {}

func sharpenTimers() {}
