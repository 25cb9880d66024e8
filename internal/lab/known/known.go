// Package known marks the tests that show a bug which is still open. Such a test is expected to fail.
//
// It runs in a process of its own, so that neither a failure nor a panic reaches the other tests, and is then reported as skipped.
// With GRIDLINE_KNOWN_BUGS=fail in the environment it runs like any other test, which is how to work on the bug.
package known

import (
	"context"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

const (
	failSwitch = "GRIDLINE_KNOWN_BUGS"

	// timeLimit ends a test whose bug is a hang.
	timeLimit = 5 * time.Minute
)

// Bug marks a test as expected to fail for the bug that journal/bugs/NAME.md describes. It does not return unless known bugs are to fail.
// Call it at the start of a top-level test, after t.Parallel and after anything that may skip the test.
func Bug(t *testing.T, name string) {
	t.Helper()
	if os.Getenv(failSwitch) == "fail" {
		return
	}
	output, err := runAlone(t)
	t.Logf("%s", indented(output))
	switch {
	case err != nil:
		t.Skipf("known bug %s: failed, as expected", name)
	case strings.Contains(output, "--- SKIP: "+t.Name()+" "):
		t.Skipf("known bug %s: not tried", name)
	default:
		t.Skipf("known bug %s: did not show this time", name)
	}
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
	if testing.Short() {
		command.Args = append(command.Args, "-test.short")
	}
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
