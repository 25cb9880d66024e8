package main

import (
	"fmt"
	"path/filepath"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/founding"
	"github.com/gridline/gridline/internal/platform/process"
)

type foundCommand struct {
	Kind string `arg:"" enum:"first,replacement" help:"\"first\" if the city has never had a cluster, or \"replacement\" if this one replaces one whose data is lost or given up."`
	Dir  string `default:"gridline-data" type:"existingdir" help:"The --dir of one of the coordinators, or of a \"gridline machine\" that runs one."`
	jsonFlag
}

func (*foundCommand) Help() string {
	return "Coordinators with empty folders wait for this, since they cannot tell whether those were lost. Run it once, on the machine of any coordinator that has been started. " +
		`Windows that reach back before a first cluster are empty. Those before a replacement are incomplete. "up" and "demo" do not need it.`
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
	order := map[string]view.Founding{"first": view.FoundFirst, "replacement": view.FoundReplacement}[c.Kind]
	if err := founding.Give(dir, order); err != nil {
		return err
	}
	return c.say(map[string]string{"order": c.Kind, "dir": dir}, "The coordinators will found the cluster once its stations have reported. If they already have one, nothing changes.")
}
