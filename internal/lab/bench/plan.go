package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// PlanResponse is what the planner did about a surge, as the API showed it.
// Times are in seconds from the surge's start, and 0 if the thing never happened.
type PlanResponse struct {
	Stations StationLimits `json:"stations"`

	SplitAt float64 `json:"split_at_s"` // the plan first transfers slots of a surging cell
	MovedAt float64 `json:"moved_at_s"` // a destination first reports readings in one, up to a second after it had them
	ClearAt float64 `json:"clear_at_s"` // the last surging cell has left the plan for good

	SplitAgain int `json:"split_again"` // times that a cell was split again after all its slots had returned home
	MostSplit  int `json:"most_split"`  // cells at one time
	MostPacked int `json:"most_packed"` // groups that did not deliver plain frames, at one time
	MostParts  int `json:"most_parts"`  // owners of one cell

	// TransferredTo is the readings a second that the plan gave to each station when it transferred the most.
	TransferredTo map[city.StationID]int `json:"transferred_to"`
	// Refused is the readings that stations said they had refused, in each second of the run.
	Refused []int `json:"refused"`
	// Links is what the plan said of the link to the centre, in each second of the run.
	Links []LinkState `json:"links,omitempty"`
}

// A LinkState is the link to the centre, and how many groups delivered in each smaller form.
type LinkState struct {
	Mbit  float64        `json:"mbit"`
	Forms map[string]int `json:"forms"`
}

// A planWatcher builds a PlanResponse from successive plans.
type planWatcher struct {
	PlanResponse
	surging     []grid.Cell
	split       map[grid.Cell]bool // false once its slots have returned home
	transferred int
}

// watchPlan follows the plan until the run ends.
func watchPlan(ctx context.Context, runner *Runner, start reading.Second) *PlanResponse {
	const looks = 10 // a second
	w := planWatcher{surging: runner.model.SurgeCells(), split: map[grid.Cell]bool{}}
	w.Refused = make([]int, runner.Profile.Seconds)
	apiClient := runner.queryLoad.client(0)
	surgeAt := time.UnixMilli(runner.Profile.surge(start).Start.Millis())
	for readCounters := range looks * runner.Profile.Seconds {
		if !load.SleepUntil(ctx, time.UnixMilli(start.Millis()+int64(readCounters)*1000/looks)) {
			break
		}
		// Only the first transfer needs precise timing, and a large plan is expensive to fetch.
		if readCounters%looks != 0 && (w.MovedAt != 0 || !runner.Profile.Surge) {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, time.Second)
		if plan, err := apiClient.Plan(asking); err == nil {
			w.see(plan, rounded(time.Since(surgeAt).Seconds()))
			if readCounters%looks == 0 && runner.Profile.CentreMbit > 0 {
				w.seeLink(plan)
			}
		}
		if readCounters%looks == 0 {
			status, _ := apiClient.Status(asking)
			for _, n := range status.Nodes {
				if n.Load != nil {
					w.Refused[readCounters/looks] += n.Load.Refused
				}
			}
		}
		cancel()
	}
	return &w.PlanResponse
}

func (w *planWatcher) see(plan api.Plan, at float64) {
	cells := slices.DeleteFunc(plan.Cells, func(c api.CellPlan) bool { return !slices.Contains(w.surging, grid.Cell(c.Cell)) })
	if len(cells) > 0 || w.SplitAt == 0 {
		w.ClearAt = 0
	} else {
		w.ClearAt = cmp.Or(w.ClearAt, at)
	}
	split := map[grid.Cell]bool{}
	transferred := map[city.StationID]int{}
	total := 0
	for _, c := range cells {
		for _, f := range c.Fractions[1:] {
			split[grid.Cell(c.Cell)] = true
			w.SplitAt = cmp.Or(w.SplitAt, at)
			if f.Readings > 0 {
				w.MovedAt = cmp.Or(w.MovedAt, at)
			}
			transferred[city.StationID(f.Station)] += int(f.Fraction * float64(c.Readings))
			total += int(f.Fraction * float64(c.Readings))
		}
		w.MostParts = max(w.MostParts, len(c.Fractions))
	}
	for cell, was := range w.split {
		w.split[cell] = false
		if split[cell] && !was {
			w.SplitAgain++
		}
	}
	maps.Copy(w.split, split)
	w.MostSplit = max(w.MostSplit, len(split))
	w.MostPacked = max(w.MostPacked, len(plan.Deliveries))
	if total > w.transferred {
		w.TransferredTo = transferred
		w.transferred = total
	}
}

func (w *planWatcher) seeLink(plan api.Plan) {
	state := LinkState{Mbit: plan.Link.Mbit, Forms: map[string]int{}}
	for _, d := range plan.Deliveries {
		state.Forms[d.Form]++
	}
	w.Links = append(w.Links, state)
}

func (r *PlanResponse) print(w io.Writer) {
	fmt.Fprintf(w, "Plan:      up to %d surging cells split among %d stations, and %d groups delivering in a smaller form", r.MostSplit, len(r.TransferredTo), r.MostPacked)
	if r.SplitAt != 0 {
		fmt.Fprintf(w, "; first split %.1f s into the surge, and %d split again after returning home", r.SplitAt, r.SplitAgain)
	}
	fmt.Fprintln(w)
	if n := len(r.Links); n > 0 {
		last := r.Links[n-1]
		fmt.Fprintf(w, "Link:      at the end, frames took %.1f Mbit/s; groups by form: %v\n", last.Mbit, last.Forms)
	}
}
