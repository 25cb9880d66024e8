package city

import (
	"cmp"
	"math"
	"slices"
)

// This file places stations by their ranks in longitude and latitude, which spread them evenly over a unit square however they cluster on
// the map. Those places decide when each station takes its rounds.

func (c *City) rankStations() {
	position := [2]func(Station) float64{func(s Station) float64 { return s.Lon }, func(s Station) float64 { return s.Lat }}
	if (c.BBox[2]-c.BBox[0])*c.Grid.Box.LonScale() <= c.BBox[3]-c.BBox[1] {
		slices.Reverse(position[:])
	}
	c.ranks = make([][2]float32, len(c.Stations))
	for side, of := range position {
		for rank, s := range slices.SortedStableFunc(slices.Values(c.Stations), func(a, b Station) int { return cmp.Compare(of(a), of(b)) }) {
			c.ranks[c.index[s.ID]][side] = float32(rank) / float32(len(c.Stations))
		}
	}
}

// Rank returns the part of the stations that come before one, along the city's longer side and across it.
// Both are 1 for a station that is not in the city file.
func (c *City) Rank(id StationID) (along, across float64) {
	if i, listed := c.index[id]; listed {
		return float64(c.ranks[i][0]), float64(c.ranks[i][1])
	}
	return 1, 1
}

// Diagonal says on which of the city's diagonals a station lies, from 0 to 1, if the city's opposite edges are joined.
// A group's members are a third of the city apart both ways, and so can lie on one.
func (c *City) Diagonal(id StationID) float64 {
	along, across := c.Rank(id)
	return along - across - math.Floor(along-across)
}

// Phase says when a round reaches a station, from 0 to 1. It is alike for neighbours, which forward to each other, and along a diagonal,
// so that one sync serves the group that a station writes and the one that it backs. It is 1 for a station that is not in the city file.
func (c *City) Phase(id StationID) float64 {
	if _, listed := c.index[id]; !listed {
		return 1
	}
	return 1 - math.Abs(1-2*c.Diagonal(id))
}
