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

// Relief is what the planner did about a surge, as the API showed it.
// Times are in seconds from the surge's start, and 0 if the thing never happened.
type Relief struct {
	Stations Roadside `json:"stations"`

	LentAt  float64 `json:"lent_at_s"`  // the plan first lends a surging cell
	MovedAt float64 `json:"moved_at_s"` // a borrower first reports readings in one, up to a second after it had them
	ClearAt float64 `json:"clear_at_s"` // the last surging cell has left the plan for good

	Relent    int `json:"relent"`    // times that a cell was lent again after it had come home
	MostLent  int `json:"most_lent"` // cells at one time
	MostThin  int `json:"most_thinned"`
	MostParts int `json:"most_parts"` // owners of one cell

	// Borrowed is the readings a second that the plan gave to each station when it lent the most.
	Borrowed map[city.StationID]int `json:"borrowed"`
	// Refused is the readings that stations said they had turned away, in each second of the run.
	Refused []int `json:"refused"`
}

// A reliefWatch makes a Relief of successive plans.
type reliefWatch struct {
	Relief
	surging  []grid.Cell
	lent     map[grid.Cell]bool // false once it has come home
	borrowed int
}

// watchRelief follows the plan until the run ends.
func watchRelief(ctx context.Context, player *Player, start reading.Second) *Relief {
	const looks = 10 // a second
	w := reliefWatch{surging: player.model.SurgeCells(), lent: map[grid.Cell]bool{}}
	w.Refused = make([]int, player.Profile.Seconds)
	apiClient, surgeAt := player.audience.client(0), time.UnixMilli(player.Profile.surge(start).Start.Millis())
	for look := range looks * player.Profile.Seconds {
		if !load.SleepUntil(ctx, time.UnixMilli(start.Millis()+int64(look)*1000/looks)) {
			break
		}
		// Only the first loan needs timing finely, and a large plan is dear to fetch.
		if look%looks != 0 && w.MovedAt != 0 {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, time.Second)
		if plan, err := apiClient.Plan(asking); err == nil {
			w.see(plan, rounded(time.Since(surgeAt).Seconds()))
		}
		if look%looks == 0 {
			status, _ := apiClient.Status(asking)
			for _, n := range status.Nodes {
				if n.Load != nil {
					w.Refused[look/looks] += n.Load.Refused
				}
			}
		}
		cancel()
	}
	return &w.Relief
}

func (w *reliefWatch) see(plan api.Plan, at float64) {
	cells := slices.DeleteFunc(plan.Cells, func(c api.CellPlan) bool { return !slices.Contains(w.surging, c.Cell) })
	if len(cells) > 0 || w.LentAt == 0 {
		w.ClearAt = 0
	} else {
		w.ClearAt = cmp.Or(w.ClearAt, at)
	}
	lent, borrowed, total, thinned := map[grid.Cell]bool{}, map[city.StationID]int{}, 0, 0
	for _, c := range cells {
		for _, f := range c.Fractions[1:] {
			lent[c.Cell], w.LentAt = true, cmp.Or(w.LentAt, at)
			if f.Readings > 0 {
				w.MovedAt = cmp.Or(w.MovedAt, at)
			}
			borrowed[f.Station] += int(f.Fraction * float64(c.Readings))
			total += int(f.Fraction * float64(c.Readings))
		}
		if c.ErrorBudget > 0 {
			thinned++
		}
		w.MostParts = max(w.MostParts, len(c.Fractions))
	}
	for cell, was := range w.lent {
		if w.lent[cell] = false; lent[cell] && !was {
			w.Relent++
		}
	}
	maps.Copy(w.lent, lent)
	w.MostLent, w.MostThin = max(w.MostLent, len(lent)), max(w.MostThin, thinned)
	if total > w.borrowed {
		w.Borrowed, w.borrowed = borrowed, total
	}
}

func (r *Relief) print(w io.Writer) {
	fmt.Fprintf(w, "Plan:      up to %d surging cells lent to %d stations, and %d thinned", r.MostLent, len(r.Borrowed), r.MostThin)
	if r.LentAt != 0 {
		fmt.Fprintf(w, "; first lent %.1f s into the surge, and %d lent again after coming home", r.LentAt, r.Relent)
	}
	fmt.Fprintln(w)
}
