// Package long is the switch for the long tests: many seeds, mutants, long runs of faults, and whatever needs more than Go.
// They run only when the environment has GRIDLINE_LONG=1.
package long

import (
	"os"
	"testing"
)

// Enabled reports whether the long tests are wanted.
func Enabled() bool { return os.Getenv("GRIDLINE_LONG") == "1" }

// Only skips a test unless the long tests are wanted. The reason says what makes it long.
func Only(t testing.TB, reason string) {
	t.Helper()
	if !Enabled() {
		t.Skipf("needs GRIDLINE_LONG=1: %s", reason)
	}
}

// Choose picks the size of a test that is in both sets, such as its number of seeds.
func Choose[T any](quick, long T) T {
	if Enabled() {
		return long
	}
	return quick
}
