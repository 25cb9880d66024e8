package merger

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

// A merger calls itself ready even if some seconds are missing, since their group may be down. But a merger that is itself cut off
// from running groups would then look ready too, and another merger might be stopped in its favour. So it must also have heard from
// every group that the coordinators take to be running. This file finds the groups that it has not heard.

// unheardAfter is how many seconds a running group's deliveries may lag.
const unheardAfter = 5

// homes returns the groups that have the territory's shards.
func (e *engine) homes() []city.GroupID { return e.view.Homes.Current(e.territory.Homes()) }

// unheard returns the homes and their borrowers whose groups run, and have delivered no second after a given one.
func (e *engine) unheard(since reading.Second) (groups []city.StationID) {
	recent, needed := e.pending.Newest()-unheardAfter, e.homes()
	for _, group := range slices.Sorted(maps.Keys(e.borrowers)) {
		if e.borrowers[group] <= recent { // A new one has had time to deliver.
			needed = append(needed, group)
		}
	}
	return slices.DeleteFunc(needed, func(group city.StationID) bool {
		return e.fetcher.Newest(group) > since || !e.view.Groups[group].RunsSince(recent)
	})
}

// followPlan notes to which groups of other territories the plan lends slots, and returns all that the engine needs.
func (e *engine) followPlan() []city.StationID {
	homes, borrowers := e.homes(), map[city.StationID]reading.Second{}
	for cell, plan := range e.view.Plan {
		for _, transfer := range plan.Transfers {
			if !e.territory.Has(cell) || slices.Contains(homes, transfer.To) {
				continue
			}
			since, known := e.borrowers[transfer.To]
			if !known && e.borrowers != nil {
				since = e.pending.Newest()
			}
			borrowers[transfer.To] = since
		}
	}
	e.borrowers = borrowers
	return slices.Concat(homes, slices.Sorted(maps.Keys(borrowers)))
}
