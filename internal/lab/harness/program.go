// Package harness runs Gridline's programs and clusters as real processes, for tests.
//
// A test binary doubles as the program that it tests (see Main), so nothing has to be built first
// and the nodes have the race detector whenever the tests do. A test uses one of three levels:
//
//   - Launch runs one command line.
//   - Up runs a cluster through "gridline up", as a user would.
//   - Start runs a cluster whose nodes the test can kill and restart, and whose answers it can check.
//
// Whatever a test starts is stopped when the test ends.
package harness

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/cluster"
)

// Timeout is how long a test waits for something that is bound to happen.
const Timeout = 2 * time.Minute

// asProgram is the environment variable that makes a test binary act as the program.
const asProgram = "GRIDLINE_TEST_AS_PROGRAM"

// Gridline is the path of the gridline program. If it is empty, the test binary is that program.
var Gridline string

// Main must be the first call in TestMain. In a child of the tests, it runs main and exits.
func Main(main func()) {
	runsTests := len(os.Args) > 1 && strings.HasPrefix(os.Args[1], "-test.") // as it does for a known bug, which inherits the variable
	if os.Getenv(asProgram) != "" && !runsTests {
		main()
		os.Exit(0)
	}
	os.Setenv(asProgram, "1")
	os.Setenv("GORACE", "halt_on_error=1 atexit_sleep_ms=0")
	// Tests of clusters mostly wait, so even two cores can run four of them. The command line is read later, and overrides this.
	flag.Set("test.parallel", strconv.Itoa(max(4, runtime.GOMAXPROCS(0))))
}

// A Program is one run of a command line.
type Program struct {
	*exec.Cmd
	Out, Errors bytes.Buffer  // its standard output and error; read them only after it has ended
	Ended       chan struct{} // closed when it has

	mu sync.Mutex // guards Errors while it runs
}

type errorWriter Program

func (w *errorWriter) Write(b []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.Errors.Write(b)
}

// HasSaid reports whether a program that may still run has written some text to its standard error.
func (p *Program) HasSaid(text string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return strings.Contains(p.Errors.String(), text)
}

// Launch starts the program under test with some arguments, which are separated by spaces.
func Launch(t *testing.T, args string) *Program {
	t.Helper()
	return launch(t, "", args)
}

func launch(t *testing.T, path, args string) *Program {
	t.Helper()
	self, err := os.Executable()
	Check(t, err)
	p := &Program{Cmd: exec.Command(cmp.Or(path, self), strings.Fields(args)...), Ended: make(chan struct{})}
	p.Stdout = &p.Out
	p.Stderr = (*errorWriter)(p)
	Check(t, p.Start())
	go func() {
		p.Wait()
		close(p.Ended)
	}()
	t.Cleanup(func() {
		p.Process.Signal(syscall.SIGTERM)
		<-p.Ended
		if t.Failed() {
			t.Logf("$ %s\n%s", args, &p.Errors)
		}
	})
	return p
}

// MustSucceed waits for a program that must succeed, and returns its standard output.
func (p *Program) MustSucceed(t *testing.T) []byte {
	t.Helper()
	<-p.Ended
	if !p.ProcessState.Success() {
		t.Fatalf("%v: %v", p.Args[1:], p.ProcessState)
	}
	return p.Out.Bytes()
}

// LastLine waits for a program, and decodes the last line that it printed as JSON.
func (p *Program) LastLine(t *testing.T, into any) {
	t.Helper()
	<-p.Ended
	lines := bytes.Split(bytes.TrimSpace(p.Out.Bytes()), []byte("\n"))
	Check(t, json.Unmarshal(lines[len(lines)-1], into))
}

// Check ends the test if there is an error.
func Check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Await waits for something that is bound to happen. It gives up early if the test has already failed.
func Await(t *testing.T, what string, happened func() bool) {
	t.Helper()
	for began := time.Now(); !happened(); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > Timeout || t.Failed() {
			t.Fatalf("gave up waiting: %s", what)
		}
	}
}

// FreeAddress reserves a loopback address until the test ends.
func FreeAddress(t *testing.T) string {
	t.Helper()
	address, release, err := cluster.ReserveAddress()
	Check(t, err)
	t.Cleanup(release)
	return address
}
