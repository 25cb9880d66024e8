package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"

	"github.com/gridline/gridline/internal/lab/faults"
)

func (c *faultsCommand) Run(ctx context.Context) error {
	if c.List {
		fmt.Println(strings.Join(faults.Names(), "\n"))
		return nil
	}
	cleanUp, err := c.findNodeBinary(ctx)
	if err != nil {
		return err
	}
	defer cleanUp()
	if done, err := c.isolate(ctx); done {
		return err
	}
	o := faults.Options{
		Seed: cmp.Or(c.Seed, 1+rand.Uint64N(1e6)), Faults: c.Faults, Together: c.Together, Only: c.Only, Timed: c.Timed, Calm: c.Calm,
		Stations: c.Stations, Mergers: c.Mergers, Coordinators: c.Coordinators, Rate: c.Rate, LateS: c.LateS, TLS: c.TLS, Archive: c.Archive, Binary: c.NodeBinary, Dir: c.Dir, Keep: c.Keep, Progress: os.Stdout,
	}
	if c.Timed {
		o.Together = 1
	}
	if c.JSON {
		o.Progress = os.Stderr
	}
	report, err := faults.Run(ctx, o)
	if err != nil {
		return err
	}
	report.Print(o.Progress)
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(report)
	}
	if report.Wrong > 0 {
		return errReported
	}
	return err
}
