package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/gridline/gridline/cmd/internal/flags"
	"github.com/gridline/gridline/internal/backup"
)

type applyCommand struct {
	File     string   `short:"f" required:"" placeholder:"DIR" help:"A folder, whose .json files are read at any depth, or one file."`
	DryRun   bool     `help:"Only show what would be done, in full."`
	Prune    bool     `help:"Delete the queries and rules that the files lack."`
	Selector selector `short:"l" placeholder:"NAME=VALUE" help:"Prune only the queries and rules whose labels match."`
	Yes      bool     `short:"y" help:"Do not ask before ending a query's history."`
	jsonFlag
	flags.Cluster
}

func (*applyCommand) Help() string {
	return `A file is {"queries": {"ID": {...}}, "rules": {"ID": {...}}, "networks": {"NAME": {...}}}, with the API's own JSON. "gridline dump DIR" writes the present ones so.
Every .json file that is not hidden is read, and a mistake in any of them changes nothing. A file may also raise "late_s", and list under "idle_rules" the rules whose query is gone.

A query is changed in place if only its percentiles, thresholds, times, name, labels or limit differ. Otherwise it is replaced, and its history ends.
A rule that differs is replaced, and its alerts are resolved. A step that the cluster refuses leaves its query or rule as it was, and the exit status is 1.`
}

// applied is what apply prints for programs.
type applied struct {
	Steps   []backup.Step `json:"steps"`
	Applied bool          `json:"applied"`
	Refused []string      `json:"refused,omitempty"`
}

func (c *applyCommand) Run(ctx context.Context) error {
	if c.Selector != "" && !c.Prune {
		return errors.New("--selector only narrows --prune")
	}
	wanted, err := backup.ReadFolder(c.File)
	if err != nil {
		return err
	}
	apiClient, err := c.ProvideClient()
	if err != nil {
		return err
	}
	plan, err := backup.NewPlan(ctx, apiClient, wanted, c.Prune, c.Selector.parsed())
	if err != nil {
		return err
	}
	if !c.JSON {
		c.show(plan)
	}
	for _, note := range plan.Notes {
		fmt.Fprintln(os.Stderr, note)
	}
	told := applied{Steps: plan.Steps}
	if c.DryRun || len(plan.Steps) == 0 {
		return c.say(told, "Nothing was changed.")
	}
	if err := c.confirm(ctx, plan); err != nil {
		return err
	}
	done := showWaiting("Applying")
	told.Refused, err = plan.Apply(ctx, apiClient)
	done()
	if err != nil {
		return fmt.Errorf("%w; apply again to do the rest", err)
	}
	told.Applied = true
	err = c.say(told, "Applied %d of %d.", len(plan.Steps)-len(told.Refused), len(plan.Steps))
	if n := len(told.Refused); n > 0 {
		return fmt.Errorf("%s refused:\n  %s", counted(n, "was", "were"), strings.Join(told.Refused[:min(n, stepsShown)], "\n  "))
	}
	return err
}

// stepsShown is how many steps of each action are listed, except in a dry run.
const stepsShown = 20

func (c *applyCommand) show(plan *backup.Plan) {
	w := bufio.NewWriter(os.Stdout)
	defer w.Flush()
	counts := map[backup.Action]int{}
	for _, s := range plan.Steps {
		counts[s.Action]++
		if counts[s.Action] <= stepsShown || c.DryRun {
			fmt.Fprintln(w, s)
		} else if counts[s.Action] == stepsShown+1 {
			fmt.Fprintf(w, "%-7s more, which --dry-run lists\n", s.Action)
		}
	}
	fmt.Fprintf(w, "%d to add, %d to change in place, %d to replace, %d to delete, %d unchanged.\n",
		counts[backup.Add], counts[backup.Change], counts[backup.Replace], counts[backup.Delete], plan.Unchanged)
	if plan.Unlisted > 0 && !c.Prune {
		fmt.Fprintf(w, "The cluster has %d more than the files, which --prune would delete.\n", plan.Unlisted)
	}
}

func (c *applyCommand) confirm(ctx context.Context, plan *backup.Plan) error {
	ending := 0
	for _, s := range plan.Steps {
		if s.EndsHistory {
			ending++
		}
	}
	if ending == 0 || c.Yes {
		return nil
	}
	fmt.Fprintf(os.Stderr, "This ends the history of %s. Go on? [y/N] ", counted(ending, "query", "queries"))
	typed := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n')
		typed <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case word := <-typed:
		if word == "y" || word == "yes" {
			return nil
		}
	case <-ctx.Done():
	}
	return errors.New("nothing was changed; to end a history without being asked, add --yes")
}
