package router

import (
	"maps"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
)

// While a shard moves, the view may leave two groups that could be its home in a second. The router tries the old one until that says
// it is not, and then the new one. So it needs no word from the coordinators.

func (r *routes) candidates(cell grid.Cell, second reading.Second) ownership.Candidates {
	return r.view.Homes.At(r.view.City.Shard(cell), second)
}

// home returns the group that is thought to be a cell's home in a second.
func (r *routes) home(cell grid.Cell, second reading.Second) city.GroupID {
	c := r.candidates(cell, second)
	if from, moved := r.movedFrom[r.view.City.Shard(cell)]; moved && second >= from {
		return c.Other
	}
	return c.Likely
}

// noteNotHome has the other candidate tried, once a group has shown that it is not a cell's home in a second.
func (r *routes) noteNotHome(cell grid.Cell, second reading.Second, group city.GroupID) {
	c, shard := r.candidates(cell, second), r.view.City.Shard(cell)
	switch {
	case c.Likely == c.Other || group != r.home(cell, second):
	case group == c.Likely:
		r.movedFrom[shard] = second
	default:
		r.movedFrom[shard] = second + 1
	}
}

// hasOneHome reports whether a cell has had the same home in every second within the resend horizon, so that its lane can be
// cached. An older reading is a delayed one, or has expired.
func (r *routes) hasOneHome(cell grid.Cell) bool {
	moves := r.view.Homes[r.view.City.Shard(cell)].Moves
	return len(moves) == 0 || moves[len(moves)-1].Settled != 0 && moves[len(moves)-1].Settled < r.pruned-reading.Second(r.view.City.ResendHorizonS)-2
}

// FollowHomes must be called when the view's homes have changed.
func (r *Router) FollowHomes() {
	r.routes.homeLanes.forget()
	maps.DeleteFunc(r.routes.movedFrom, func(shard city.ShardID, _ reading.Second) bool {
		m := r.View.Homes[shard].Moving()
		return m == nil || m.Released != 0
	})
}

// homeOf returns the group that is thought to be a cell's home in the next second of arrival. Only that group saves the cell's
// delayed readings.
func (r *Router) homeOf(cell grid.Cell) city.GroupID {
	return r.routes.home(cell, r.Schedule.Sealing()+1)
}
