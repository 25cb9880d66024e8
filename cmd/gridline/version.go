package main

import (
	"fmt"
	"runtime"
	"runtime/debug"
)

// version is also in CHANGELOG.md and python/pyproject.toml, and a test holds the three together.
const version = "0.11.0"

// describeVersion adds the commit that the program was built from, if Go recorded it.
func describeVersion() string {
	var commit, changed string
	if build, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range build.Settings {
			if setting.Key == "vcs.revision" {
				commit = fmt.Sprintf("commit %.7s, ", setting.Value)
			} else if setting.Key == "vcs.modified" && setting.Value == "true" {
				changed = "with local changes, "
			}
		}
	}
	return fmt.Sprintf("gridline %s (%s%s%s %s/%s)", version, commit, changed, runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
