package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
)

// nodeBinaryVariable sets --node-binary for this program's children.
const nodeBinaryVariable = "GRIDLINE_NODE_BINARY"

// nodeBinaryFlag chooses the gridline program that the nodes run.
type nodeBinaryFlag struct {
	NodeBinary string `group:"Changing the cluster" env:"GRIDLINE_NODE_BINARY" type:"existingfile" placeholder:"FILE" help:"The gridline program that the nodes run. By default the one beside this program, or else it is built from the checkout that you are in."`
}

// findNodeBinary fills in the flag's default. The caller must call cleanUp once the nodes have stopped.
func (f *nodeBinaryFlag) findNodeBinary(ctx context.Context) (cleanUp func(), err error) {
	if f.NodeBinary != "" {
		return func() {}, nil
	}
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	if f.NodeBinary, err = exec.LookPath(filepath.Join(filepath.Dir(self), "gridline")); err == nil {
		return func() {}, nil
	}
	dir, err := os.MkdirTemp("", "gridline-build-")
	if err != nil {
		return nil, err
	}
	f.NodeBinary = filepath.Join(dir, "gridline")
	if err := buildGridline(ctx, f.NodeBinary); err != nil {
		os.RemoveAll(dir)
		return nil, fmt.Errorf("there is no gridline beside %s, so give --node-binary or run this in a checkout: %w", self, err)
	}
	return func() { os.RemoveAll(dir) }, nil
}

// buildGridline builds the product, with the race detector if this program has it.
func buildGridline(ctx context.Context, path string) error {
	info, ok := debug.ReadBuildInfo()
	race := ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	build := exec.CommandContext(ctx, "go", "build", fmt.Sprint("-race=", race), "-o", path, "github.com/gridline/gridline/cmd/gridline")
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, output)
	}
	return nil
}
