// Package long is the switch for the long tests: many seeds, mutants, long runs of faults, and whatever needs more than Go.
// They run only when the environment has GRIDLINE_LONG=1.
//
// The flag -short takes back all of them but those that mostly wait. It is for runs with the race detector, which makes work
// several times slower but costs a waiting test little.
package long

import (
	"flag"
	"os"
	"testing"
)

func switchedOn() bool { return os.Getenv("GRIDLINE_LONG") == "1" }

// Enabled reports whether the long tests are wanted.
func Enabled() bool { return switchedOn() && !(flag.Parsed() && testing.Short()) }

// Only skips a test unless the long tests are wanted. The reason says what makes it long.
func Only(t testing.TB, reason string) {
	t.Helper()
	if !Enabled() {
		t.Skipf("needs GRIDLINE_LONG=1, without -short: %s", reason)
	}
}

// Waits is like Only, for a test that is long because it waits, or that the race detector must see. It runs with -short too.
func Waits(t testing.TB, reason string) {
	t.Helper()
	if !switchedOn() {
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
