// Package known marks the tests that show a bug which is still open. Such a test is one of the long ones, and is expected to fail.
//
// It runs in a process of its own, and is reported as skipped if it fails there. If it passes, panics or hangs, it fails here:
// it no longer shows its bug. With GRIDLINE_KNOWN_BUGS=fail in the environment it runs like any other test, which is how to work on the bug.
package known

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
)

const (
	failSwitch = "GRIDLINE_KNOWN_BUGS"

	// timeLimit ends a test that hangs. It leaves room for a test of many seeds on busy cores.
	timeLimit = 30 * time.Minute
)

// Bug marks a test as expected to fail for the bug that journal/bugs/NAME.md describes. It does not return unless known bugs are to fail.
// Call it at the start of a top-level test, after t.Parallel and after anything that may skip the test.
func Bug(t *testing.T, name string) {
	t.Helper()
	expect(t, name, failed)
}

// Intermittent is like Bug, for a test that depends on real time and so may also pass.
func Intermittent(t *testing.T, name string) {
	t.Helper()
	expect(t, name, failed, passed)
}

// An outcome is how a test ended in its own process.
type outcome string

const (
	failed  outcome = "failed, as expected"
	passed  outcome = "did not show"
	skipped outcome = "was not tried"
	crashed outcome = "did not run to its end"
)

func expect(t *testing.T, name string, allowed ...outcome) {
	t.Helper()
	if os.Getenv(failSwitch) == "fail" {
		return
	}
	long.Only(t, "it shows the open bug "+name)
	output, err := runAlone(t)
	t.Logf("%s", indented(output))
	got := outcomeOf(t.Name(), output, err)
	if got != skipped && !slices.Contains(allowed, got) {
		t.Fatalf("known bug %s: %s. If the bug is mended, remove the mark; otherwise make the test show it again", name, got)
	}
	t.Skipf("known bug %s: %s", name, got)
}

func outcomeOf(test, output string, err error) outcome {
	var exit *exec.ExitError
	switch {
	case err == nil && strings.Contains(output, "--- SKIP: "+test+" "):
		return skipped
	case err == nil:
		return passed
	case errors.As(err, &exit) && exit.ExitCode() == 1 && strings.Contains(output, "--- FAIL: "+test+" "): // a panic exits with 2
		return failed
	}
	return crashed
}

// runAlone runs the test in a new process, and then kills whatever that has left running.
func runAlone(t *testing.T) (string, error) {
	program, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), timeLimit)
	defer cancel()

	command := exec.CommandContext(ctx, program, "-test.v", "-test.run=^"+regexp.QuoteMeta(t.Name())+"$")
	command.Env = append(os.Environ(), failSwitch+"=fail")
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.WaitDelay = time.Second
	output, err := command.CombinedOutput()
	if command.Process == nil {
		t.Fatal(err)
	}
	syscall.Kill(-command.Process.Pid, syscall.SIGKILL)
	return string(output), err
}

// indented keeps the lines of another process's test from being read as results of this one.
func indented(output string) string {
	return "| " + strings.ReplaceAll(strings.TrimSpace(output), "\n", "\n| ")
}
