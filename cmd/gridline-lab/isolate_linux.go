package main

import (
	"context"
	"os"

	"github.com/gridline/gridline/internal/lab/faults"
)

// isolate runs the command again in namespaces of its own, unless this is that run. It reports whether it has.
func (f *nodeBinaryFlag) isolate(ctx context.Context) (done bool, err error) {
	if faults.Isolated() {
		return false, nil
	}
	os.Setenv(nodeBinaryVariable, f.NodeBinary)
	code, err := faults.Isolate(ctx)
	if code != 0 {
		return true, errReported
	}
	return true, err
}
