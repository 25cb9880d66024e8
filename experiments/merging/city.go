// Package merging holds the ways of making panes that lost to package pane's. journal/tiles.md
// and journal/clipping.md have the figures. To remake them:
//
//	go test ./merging -run - -bench . -benchtime 10x -cpu 1
package merging

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// Shares returns one share for each cell of the grid, laid out in memory as a merger has them.
func Shares(g *grid.Grid, readings []reading.Reading) []frame.Share {
	slices.SortFunc(readings, func(a, b reading.Reading) int { return cmp.Compare(a.Speed, b.Speed) })
	shares := make([]frame.Share, g.Cells())
	for _, r := range readings {
		cell, x, y := g.Locate(r.Position)
		s := &shares[cell]
		s.Cell, s.Speeds, s.X, s.Y = cell, append(s.Speeds, r.Speed), append(s.X, x), append(s.Y, y)
	}
	f, err := frame.Decode((&frame.Frame{Shares: shares}).Encode())
	if err != nil {
		panic(err)
	}
	return f.Shares
}
