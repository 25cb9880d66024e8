package main

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/cluster"
)

// The tests here run real processes: the test program is also gridline, for children that
// inherit this variable. So nodes have the race detector whenever the tests do.
const asProgram = "GRIDLINE_TEST_AS_PROGRAM"

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		main()
		return
	}
	os.Setenv(asProgram, "1")
	os.Setenv("GORACE", "halt_on_error=1 atexit_sleep_ms=0")
	os.Exit(m.Run())
}

// A program is one run of gridline.
type program struct {
	*exec.Cmd
	stdout, stderr bytes.Buffer
	ended          chan struct{}
}

// launch starts gridline, and stops it at the end of the test if it has not ended.
func launch(t *testing.T, commandLine string) *program {
	t.Helper()
	self, err := os.Executable()
	check(t, err)
	p := &program{Cmd: exec.Command(self, strings.Fields(commandLine)...), ended: make(chan struct{})}
	p.Stdout, p.Stderr = &p.stdout, &p.stderr
	check(t, p.Start())
	go func() {
		p.Wait()
		close(p.ended)
	}()
	t.Cleanup(func() {
		p.Process.Signal(syscall.SIGTERM)
		if <-p.ended; t.Failed() {
			t.Logf("gridline %s\n%s", commandLine, &p.stderr)
		}
	})
	return p
}

// output waits for a program that must succeed.
func (p *program) output(t *testing.T) []byte {
	t.Helper()
	if <-p.ended; !p.ProcessState.Success() {
		t.Fatalf("%v: %v", p.Args[1:], p.ProcessState)
	}
	return p.stdout.Bytes()
}

// lastLine waits for a program, and decodes the last line that it printed.
func (p *program) lastLine(t *testing.T, into any) {
	t.Helper()
	<-p.ended
	lines := bytes.Split(bytes.TrimSpace(p.stdout.Bytes()), []byte("\n"))
	check(t, json.Unmarshal(lines[len(lines)-1], into))
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func freeAddress(t *testing.T) string {
	t.Helper()
	address, release, err := cluster.ReserveAddress()
	check(t, err)
	t.Cleanup(release)
	return address
}

// hamlet is the flags of a city that any machine can run, with a grace that lets a busy one save readings.
const hamlet = " --stations 4 --grace-ms 1500 "

// A running cluster was started by the command up.
type running struct {
	*program
	*cluster.Manifest
	dir, cityFile, flags string
}

func startHamlet(t *testing.T) *running { return startHamletWith(t, "") }

func startHamletWith(t *testing.T, flags string) *running {
	t.Helper()
	r := &running{dir: t.TempDir(), cityFile: writeCity(t), flags: flags}
	r.up(t)
	return r
}

func writeCity(t *testing.T) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "city.json")
	check(t, os.WriteFile(path, launch(t, "bench city-file --seed 1"+hamlet).output(t), 0o600))
	return path
}

// hangs is how long a test waits for something that is bound to happen.
const hangs = 2 * time.Minute

// await waits for something that is bound to happen.
func await(t *testing.T, what string, happened func() bool) {
	t.Helper()
	for deadline := time.Now().Add(hangs); !happened(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it never came about that %s", what)
		}
	}
}

func (r *running) up(t *testing.T) {
	t.Helper()
	os.Remove(filepath.Join(r.dir, cluster.ManifestFile))
	r.program = launch(t, "up --city "+r.cityFile+" --dir "+r.dir+" "+r.flags)
	for {
		if manifest, err := cluster.ReadManifest(r.dir); err == nil {
			r.Manifest = manifest
			return
		}
		select {
		case <-r.ended:
			t.Fatal("up has ended")
		case <-time.After(50 * time.Millisecond):
		}
	}
}

func (r *running) options() client.Options {
	options, _ := r.Options() // without its authority, every call fails
	return options
}

func (r *running) connect(t *testing.T) *client.Client {
	t.Helper()
	c, err := client.New(r.options())
	check(t, err)
	t.Cleanup(c.Close)
	return c
}
