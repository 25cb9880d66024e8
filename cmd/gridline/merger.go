package main

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/merger"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/process"
)

type mergerCommand struct {
	process.Options `embed:""`

	Name      string `required:"" help:"This merger's name, unique in the cluster."`
	HistoryMB int    `default:"800" env:"GRIDLINE_HISTORY_MB" help:"The most memory for recent frames, from which new queries are backfilled without asking the stations. Beyond 48 MB it is used only while the past is being read."`
	MemoryMB  int    `env:"GRIDLINE_MEMORY_MB" help:"The most memory to use. By default what the control group and the resource limits allow, and at most half of the machine's."`
	Workers   int    `help:"Threads over which a second's work is spread. By default one a core, up to 16."`
	storeFlag
}

func (c *mergerCommand) Run(ctx context.Context) error {
	p, err := process.Open(c.Options, view.Node{Name: c.Name, Role: view.Merger})
	if err != nil {
		return err
	}
	history, err := c.openStore(c.Dir)
	if err != nil {
		return err
	}
	limitGarbage, collect := process.GarbageLimiter(merger.GCPercent), process.EarlyCollector()
	limit := p.LimitMemory(c.MemoryMB)
	process.PreferHugePages(limit / 2)
	m := merger.New(p, merger.Config{
		Name:         c.Name,
		Run:          rand.Uint64(),
		HistoryBytes: c.HistoryMB << 20,
		Workers:      c.Workers,
		Log:          p.Log,
		Metrics:      p.Metrics,
		Store:        history,
		OwnMaps:      store.Folder(c.Dir),
		Folder:       p.Folder(),
		MemoryLimit:  limit,
		Cores:        min(process.Cores(), float64(cmp.Or(c.Workers, merger.MaxWorkers))),
		Clock:        process.Stopwatch,
		ThreadClock:  process.ThreadTime,
		Lull:         func(rush bool) { limitGarbage(collect(rush)) },
		Wall:         func() int64 { return time.Now().UnixMilli() },
	})
	p.Ready(m.Ready)
	return p.Serve(ctx, withStore(ctx, withMaps(ctx, m, c.Dir, history, p.Log), history, nil))
}
