package main

import (
	"fmt"
	"path/filepath"

	"github.com/gridline/gridline/internal/platform/founding"
	"github.com/gridline/gridline/internal/platform/process"
)

type foundCommand struct {
	Kind string `arg:"" enum:"first" help:"The word \"first\": the city has had no cluster before."`
	Dir  string `default:"gridline-data" type:"existingdir" help:"The --dir of one of the coordinators, or of a \"gridline machine\" that runs one."`
	jsonFlag
}

func (*foundCommand) Help() string {
	return "Coordinators that start on empty folders cannot tell whether an earlier cluster was lost, so windows that reach back before theirs are incomplete. " +
		`After this they are answered, with that time empty and unobserved. Run it once, on the machine of any coordinator that has been started. "up" and "demo" do not need it.`
}

func (c *foundCommand) Run() error {
	dir := c.Dir
	if inside, _ := filepath.Glob(filepath.Join(dir, "coordinator-*")); len(inside) > 0 {
		dir = inside[0]
	}
	if owner := process.OwnerOf(dir); owner.Cluster != "" {
		return fmt.Errorf("--dir: %s holds the data of %s, which is no coordinator", dir, owner.Node)
	}
	if marks, _ := filepath.Glob(filepath.Join(dir, "format-*")); len(marks) == 0 {
		return fmt.Errorf("--dir: no coordinator has been started in %s", dir)
	}
	if err := founding.SayFirst(dir); err != nil {
		return err
	}
	return c.say(map[string]string{"dir": dir}, "Within seconds the time before the cluster counts as empty, unless a node of an earlier one has called.")
}
