package stationcmd

import (
	"debug/buildinfo"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/gridline/gridline/internal/platform/process"
)

// slimProgram is the name of the program that has only this command.
const slimProgram = "gridline-station"

// gcPercent weighs a small station's memory against its CPU. The figures are in journal/station-memory.md.
const gcPercent = 60

// AfterApply is called by the command-line parser. It replaces the process by the slim
// program, and tunes Go's runtime, except for settings that the environment makes.
func (*Command) AfterApply() error {
	self, _ := os.Executable()
	process.Exec(chooseProgram(self), true)
	process.LimitGarbage(gcPercent)
	// The heap profiler keeps a record for every call stack that it has ever sampled, so it grows for hours.
	if !strings.Contains(os.Getenv("GODEBUG"), "memprofilerate=") {
		runtime.MemProfileRate = 0
	}
	return nil
}

// chooseProgram returns the slim program if it lies beside this one, and was built from the same source in the same way.
func chooseProgram(self string) string {
	slim := filepath.Join(filepath.Dir(self), slimProgram)
	if slim == self || self == "" {
		return self
	}
	theirs, err := buildinfo.ReadFile(slim)
	ours, ok := debug.ReadBuildInfo()
	if err != nil || !ok || theirs.Path == ours.Path {
		return self
	}
	if theirs.Main.Version != ours.Main.Version || !slices.Equal(theirs.Settings, ours.Settings) {
		slog.Warn("not using the slim program, which is from another build", "program", slim, "version", theirs.Main.Version)
		return self
	}
	return slim
}
