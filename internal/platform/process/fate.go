package process

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/gridline/gridline/internal/model/machine"
	"github.com/gridline/gridline/internal/model/view"
)

// This file lets a station that has another port and folder, or another machine, show that an earlier one has ended.

const (
	// leftFile lists the runs that have stopped in order. Runs are random, so damage can only remove some.
	leftFile = "stopped-runs"
	keptRuns = 64
)

// FateOf says what has become of an earlier process of this station.
func (p *Process) FateOf(run uint64, at machine.ID) machine.Fate {
	switch {
	case slices.Contains(p.folder.left, fmt.Sprint(run)):
		return machine.Left
	// Signal 0 only tests whether the process exists. If its PID is in use again, the end is missed, which is safe.
	case at.Processes != 0 && at.Processes == p.MachineID.Processes && at.PID > 0 && errors.Is(syscall.Kill(at.PID, 0), syscall.ESRCH):
		return machine.Gone
	}
	return machine.MayRun
}

func readLeft(dir string) []string {
	text, _ := os.ReadFile(filepath.Join(dir, leftFile))
	return strings.Fields(string(text))
}

// noteLeft records in a station's folder that this process has stopped in order. It must follow the last call of the logic, so that any
// copy of the folder with the record has all that this process acknowledged.
func (p *Process) noteLeft() {
	if p.Self.Role != view.Station {
		return
	}
	runs := append(slices.Clone(p.folder.left), fmt.Sprint(p.Self.Run))
	text := strings.Join(runs[max(0, len(runs)-keptRuns):], "\n") + "\n"
	if err := os.WriteFile(filepath.Join(p.folder.dir.Name(), leftFile), []byte(text), 0o600); err != nil {
		p.Log.Warn("cannot note the stop, so a station with this folder on another machine will not know of it", "error", err)
	}
}
