package merger

import (
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/pane"
)

// isUnobserved picks the frames that the stations mark. Every test therefore
// checks the observed fraction too, by whichever path its frames reach a query.
func isUnobserved(group city.StationID, s reading.Second) bool {
	return (int(s-origin)/2+3*int(group))%31 == 7
}

func isSilent(group city.StationID, s reading.Second) bool {
	return (int(s-origin)/3+5*int(group))%23 == 4
}

// addRefusals gives some of a frame's cells refused readings of two classes. Now and then they outnumber the saved ones.
func addRefusals(f *frame.Frame) {
	for _, share := range f.Shares {
		if n := uint32(f.Second-origin) + 7*uint32(share.Cell); n%19 == 0 {
			f.Refused = append(f.Refused,
				frame.Refusal{Cell: share.Cell, Readings: 1 + n%5*20, Saved: uint32(len(share.Speeds))}, frame.Refusal{Cell: share.Cell, Class: reading.Bus, Readings: 2})
		}
	}
}

func (w *harness) noteObservation(f frame.Frame) {
	if !f.Unobserved {
		f.Shares = nil // Some tests measure the heap.
	}
	w.sealed[f.Second] = append(w.sealed[f.Second], f)
}

// observed works out what a window of so many readings should say was observed, cell by cell.
func (w *harness) observed(r *record, start, end reading.Second, cutoffMS int64, count uint64) (observed float64, refused uint64, silentStations int) {
	g := &w.view.City.Grid
	if r.weights == nil {
		cover := pane.Compile(g, &r.Query, nil).Cover
		r.weights, r.homes = map[grid.Cell]float64{}, map[city.StationID]bool{}
		for cell := range grid.Cell(g.Cells()) {
			if cover.Touches(cell) {
				r.weights[cell] = cover.Weight(cell)
				r.homes[w.view.City.Shard(cell)] = true
			}
		}
	}
	var area, unobserved float64
	for _, weight := range r.weights {
		area += weight
	}
	var saved uint64
	silent := map[city.StationID]bool{}
	for s := start; s < end; s++ {
		if s < origin {
			unobserved += area
		}
		for _, shed := range w.shedLate[s] {
			for cell, weight := range r.weights {
				if shed.countedFromMS <= cutoffMS && w.view.City.Shard(cell) == shed.home {
					unobserved += weight * shed.fraction
				}
			}
		}
		for _, f := range w.sealed[s] {
			if f.HomeSilent && r.homes[f.Group] {
				silent[f.Group] = true
			}
			for _, share := range f.Shares {
				unobserved += r.weights[share.Cell] * share.Slots.Fraction()
			}
			for _, refusal := range f.Refused {
				if _, touched := r.weights[refusal.Cell]; touched && r.Classes.Has(refusal.Class) {
					refused, saved = refused+uint64(refusal.Readings), saved+uint64(refusal.Saved)
				}
			}
		}
	}
	for _, f := range w.sealed[end+min(r.Delay, w.longestLate())-1] { // Whoever is silent at the cut-off counts too.
		if f.HomeSilent && r.homes[f.Group] && w.cutoffMS(r, end) == cutoffMS {
			silent[f.Group] = true
		}
	}
	observed = 1
	if unobserved > 0 {
		observed = max(0, 1-unobserved/(area*float64(end-start)))
	}
	saved = max(saved, count)
	if refused > saved && count < r.MinCount && count > 0 {
		observed = 0
	} else if refused > saved {
		observed = min(observed, float64(saved)/float64(saved+refused))
	}
	return observed, refused, len(silent)
}
