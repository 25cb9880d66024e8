package main

import (
	"context"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
)

type planCommand struct {
	jsonFlag
	flags.Cluster
}

func (*planCommand) Help() string {
	return "A cell's fractions say what part of its readings each station processes; no reading is dropped or sampled. " +
		"Its error budget is the part of each query's bound that those stations may spend to deliver the readings sooner."
}

func (c *planCommand) Run(ctx context.Context, apiClient *client.Client) error {
	plan, err := apiClient.Plan(ctx)
	if err != nil {
		return err
	}
	if len(plan.Cells) == 0 {
		return c.say(plan, "Every cell is processed exactly, by its nearest station. The planner's mode is %q.", plan.Mode)
	}
	return c.print(plan, func(w *tabwriter.Writer) {
		fmt.Fprintln(w, "CELL\tLON, LAT\tREADINGS/S\tSTATION: FRACTION\tERROR BUDGET\tREASON")
		for _, cell := range plan.Cells {
			var fractions []string
			for _, f := range cell.Fractions {
				text := fmt.Sprintf("%d: %.0f%%", f.Station, 100*f.Fraction)
				if f.Held != f.Fraction {
					text += fmt.Sprintf(" (now %.0f%%)", 100*f.Held)
				}
				fractions = append(fractions, text)
			}
			fmt.Fprintf(w, "%d\t%.4f, %.4f\t%d\t%s\t%.0f%%\t%s\n", cell.Cell, (cell.BBox[0]+cell.BBox[2])/2, (cell.BBox[1]+cell.BBox[3])/2,
				cell.Readings, strings.Join(fractions, ", "), 100*cell.ErrorBudget, cell.Reason)
		}
	})
}
