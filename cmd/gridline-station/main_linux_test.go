package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
)

func TestGridlineStationBecomesTheSlimProgramAndKeepsItsCommandLine(t *testing.T) {
	long.Only(t, "builds two programs")
	dir := t.TempDir()
	if output, err := exec.Command("go", "build", "-o", dir, ".", "../gridline").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	data := t.TempDir()
	p := exec.Command(filepath.Join(dir, "gridline"), "station", "--id", "0", "--coordinators", "c=127.0.0.1:1", "--dir", data)
	harness.Check(t, p.Start())
	defer p.Wait()
	defer p.Process.Kill()
	harness.Await(t, "the station has opened its folder", func() bool {
		files, _ := os.ReadDir(data)
		return len(files) > 0
	})
	program, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", p.Process.Pid))
	line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", p.Process.Pid))
	if filepath.Base(program) != "gridline-station" || string(line) != strings.Join(p.Args, "\x00")+"\x00" {
		t.Errorf("the station runs %s as %q", program, line)
	}
}
