package main

import (
	"context"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
)

type planCommand struct {
	jsonFlag
	flags.Cluster
}

func (*planCommand) Help() string {
	return "A cell's fractions say what part of its readings each station processes; no reading is dropped or sampled. " +
		"A station's form says how it sends them to the mergers, and its error budget what part of each query's bound it may spend to be quicker."
}

func (c *planCommand) Run(ctx context.Context, apiClient *client.Client) error {
	plan, err := apiClient.Plan(ctx)
	if err != nil {
		return err
	}
	if len(plan.Cells)+len(plan.Deliveries) == 0 && plan.Link.WidthMbit == 0 {
		return c.say(plan, "Every cell is processed exactly, by its home. The planner's mode is %q.", plan.Mode)
	}
	return c.print(plan, func(w *tabwriter.Writer) {
		printCells(w, plan.Cells)
		if len(plan.Deliveries) == 0 && plan.Link.WidthMbit == 0 {
			return
		}
		if len(plan.Cells) > 0 {
			fmt.Fprintln(w)
		}
		printLink(w, plan.Link)
		printDeliveries(w, plan.Deliveries)
	})
}

func printCells(w io.Writer, cells []api.CellPlan) {
	if len(cells) > 0 {
		fmt.Fprintln(w, "CELL\tLON, LAT\tREADINGS/S\tSTATION: FRACTION\tREASON")
	}
	for _, cell := range cells {
		var fractions []string
		for _, f := range cell.Fractions {
			text := fmt.Sprintf("%d: %.0f%%", f.Station, 100*f.Fraction)
			if f.Held != f.Fraction {
				text += fmt.Sprintf(" (now %.0f%%)", 100*f.Held)
			}
			fractions = append(fractions, text)
		}
		fmt.Fprintf(w, "%d\t%.4f, %.4f\t%d\t%s\t%s\n", cell.Cell, (cell.BBox[0]+cell.BBox[2])/2, (cell.BBox[1]+cell.BBox[3])/2,
			cell.Readings, strings.Join(fractions, ", "), cell.Reason)
	}
}

func printLink(w io.Writer, link api.Link) {
	if link.WidthMbit == 0 {
		fmt.Fprintf(w, "Frames take %.1f Mbit/s of the link to the centre. The city file does not state its width (centre_mbit).\n", link.Mbit)
		return
	}
	fmt.Fprintf(w, "The link to the centre has %g Mbit/s, of which frames take %.1f. A second's frames should cross it in 500 ms.\n", link.WidthMbit, link.Mbit)
	fmt.Fprintf(w, "For %d readings a second, they would take about:\n\nFORM\tERROR BUDGET\tMBIT/S\tTO CROSS\t\n", link.Readings)
	for _, o := range link.Options {
		chosen := ""
		if o.Chosen {
			chosen = "chosen"
		}
		fmt.Fprintf(w, "%s\t%.0f%%\t%.1f\t%.0f ms\t%s\n", o.Form, 100*o.ErrorBudget, o.Mbit, 1000*o.Mbit/link.WidthMbit, chosen)
	}
}

// printDeliveries gives one row to all the stations that have the same form for the same reason.
func printDeliveries(w io.Writer, deliveries []api.Delivery) {
	const mostListed = 6
	var choices []api.Delivery
	stations := map[api.Delivery][]string{}
	for _, d := range deliveries {
		choice := api.Delivery{Form: d.Form, ErrorBudget: d.ErrorBudget, Reason: d.Reason}
		if stations[choice] == nil {
			choices = append(choices, choice)
		}
		stations[choice] = append(stations[choice], fmt.Sprint(d.Station))
	}
	if len(choices) > 0 {
		fmt.Fprintln(w, "\nSTATIONS\tFORM\tERROR BUDGET\tREASON")
	}
	for _, d := range choices {
		listed := strings.Join(stations[d], ", ")
		if n := len(stations[d]); n > mostListed {
			listed = fmt.Sprintf("%s and %d more", stations[d][0], n-1)
		}
		fmt.Fprintf(w, "%s\t%s\t%.0f%%\t%s\n", listed, d.Form, 100*d.ErrorBudget, d.Reason)
	}
}
