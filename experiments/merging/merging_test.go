package merging

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

var (
	rate  = flag.Int("rate", 2_000_000, "readings a second")
	count = flag.Int("queries", 5000, "standing queries")
)

// load returns the city profile, with each cell cut into split by split.
func load(b *testing.B, split int32) (*grid.Grid, [2][]frame.Share, []*pane.Query) {
	c, err := city.New(traffic.NewCity(400, 1))
	if err != nil {
		b.Fatal(err)
	}
	m := traffic.New(c, *rate, 1)
	g, _ := grid.New(c.Grid.Box, c.CellM/float64(split))
	queries := make([]*pane.Query, *count)
	for n := range queries {
		q := m.Query(n, traffic.Mix{})
		queries[n] = pane.Compile(&g, &view.Query{Key: uint64(n), Spec: view.Spec{Area: q.Area, Epsilon: q.Epsilon}}, nil)
	}
	return &g, [2][]frame.Share{Shares(&g, m.Readings(nil, 0, 0)), Shares(&g, m.Readings(nil, 1, 0))}, queries
}

func run(b *testing.B, name string, seconds [2][]frame.Share, do func([]frame.Share)) {
	b.Run(name, func(b *testing.B) {
		do(seconds[1])
		for i := 0; b.Loop(); i++ {
			do(seconds[i%2])
		}
	})
}

func BenchmarkBorder(b *testing.B) {
	g, seconds, queries := load(b, 1)
	panes := make([]sketch.Pane, len(queries))
	run(b, "by-query-in-any-order", seconds, func(shares []frame.Share) { ByQuery(queries, shares, panes) })
	place := func(q *pane.Query) int {
		box := q.Cover.Bounds()
		return int(box.Min.Y/2+box.Max.Y/2)/int(8*g.Height)<<32 + int(box.Min.X/2+box.Max.X/2)
	}
	slices.SortFunc(queries, func(p, q *pane.Query) int { return cmp.Compare(place(p), place(q)) })
	run(b, "by-query", seconds, func(shares []frame.Share) { ByQuery(queries, shares, panes) })
	byCell := NewByCell(g.Cells(), queries)
	run(b, "by-cell", seconds, func(shares []frame.Share) { byCell.Panes(shares, panes) })
	run(b, "point-by-point", seconds, func(shares []frame.Share) { PointByPoint(queries, shares, panes) })
}

func BenchmarkRows(b *testing.B) {
	_, seconds, queries := load(b, 1)
	var rows Rows
	counts := make([]uint64, 1<<13)
	run(b, "build", seconds, rows.Build)
	run(b, "sum", seconds, func(shares []frame.Share) {
		for _, q := range queries {
			rows.Sum(counts, q.Cover.Inner())
		}
	})
	spans := 0
	for _, q := range queries {
		spans += len(q.Cover.Inner())
	}
	fmt.Printf("%d spans, %d bytes a list\n", spans, 8*rows.words)
}

// BenchmarkSubCells gives sub-cells their best chance: the readings come already sorted into them.
func BenchmarkSubCells(b *testing.B) {
	for _, split := range []int32{1, 2, 4} {
		g, seconds, queries := load(b, split)
		builder := pane.NewBuilder(g, 1)
		run(b, fmt.Sprintf("%dx%d", split, split), seconds, func(shares []frame.Share) { builder.Panes(queries, shares) })
	}
}
