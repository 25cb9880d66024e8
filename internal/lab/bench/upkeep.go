package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"
	"syscall"
	"time"

	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/load/latency"
	"github.com/gridline/gridline/internal/model/reading"
)

// Upkeep is what became of the one-second queries while machines were restarted, and while a zone was dark.
type Upkeep struct {
	RestartsFromS int             `json:"restarts_from_s"`
	BackAtS       []int           `json:"back_at_s"` // for each machine: when every group had three copies again
	DarkFromS     int             `json:"dark_from_s"`
	Restarts      latency.Summary `json:"restarts_latency_ms"`
	Dark          latency.Summary `json:"dark_latency_ms"`
}

func (u *Upkeep) addLatencies(bySecond []latency.Histogram) {
	over := func(from, until int) latency.Summary {
		windows := latency.Histogram{}
		for _, h := range bySecond[from:until] {
			windows.Merge(h)
		}
		return windows.Summary()
	}
	// The windows of the last second before the dark are due after it has begun.
	until := u.DarkFromS - 1
	if len(u.BackAtS) == machineCount {
		until = min(until, u.BackAtS[machineCount-1])
	}
	u.Restarts, u.Dark = over(u.RestartsFromS, until), over(u.DarkFromS-1, len(bySecond))
}

func (u *Upkeep) print(w io.Writer) {
	fmt.Fprintf(w, "Upkeep:    restarts began at second %d, the machines were back at %v, and a zone went dark at %d\n", u.RestartsFromS, u.BackAtS, u.DarkFromS)
}

// runUpkeep restarts each machine in turn from a sixth of the run. For its last quarter the first zone is dark. It returns that zone's nodes.
func runUpkeep(ctx context.Context, running *cluster.Cluster, runner *Runner, start reading.Second) (u *Upkeep, dark []string, err error) {
	p := runner.Profile
	u = &Upkeep{RestartsFromS: p.Seconds / 6, DarkFromS: p.Seconds * 3 / 4}
	at := func(second int) time.Time {
		return time.UnixMilli((start + reading.Second(second)).Millis() + int64(p.Seed%1000))
	}
	restarting, cancel := context.WithDeadlineCause(ctx, at(u.DarkFromS), errors.New("the time for restarts ran out"))
	defer cancel()
	load.SleepUntil(ctx, at(u.RestartsFromS))
	for machine := 0; machine < machineCount && err == nil; machine++ {
		if err = restartMachine(restarting, running, runner, machine); err == nil {
			u.BackAtS = append(u.BackAtS, int(math.Ceil(time.Since(time.UnixMilli(start.Millis())).Seconds())))
		}
	}
	if err != nil {
		return u, nil, err
	}

	load.SleepUntil(ctx, at(u.DarkFromS-1))
	runner.meter.scrape(ctx, "")
	load.SleepUntil(ctx, at(u.DarkFromS))
	for _, n := range running.Nodes() {
		if zoneOf(n) == 0 {
			dark = append(dark, n.Name)
			running.Signal(n.Name, syscall.SIGSTOP) // so that it closes no connection
		}
	}
	load.SleepUntil(ctx, at(p.Seconds+1))
	for _, name := range dark {
		running.Kill(name)
	}
	return u, dark, nil
}

// restartMachine stops a machine's nodes together, starts them again, and waits until the cluster could bear another loss.
func restartMachine(ctx context.Context, running *cluster.Cluster, runner *Runner, machine int) (err error) {
	var names []string
	for _, n := range running.Nodes() {
		if machineOf(n) == machine {
			names = append(names, n.Name)
			runner.meter.scrape(ctx, n.Name)
		}
	}
	var stopping sync.WaitGroup
	for _, name := range names {
		stopping.Go(func() { running.Terminate(name) })
	}
	stopping.Wait()
	for _, name := range names {
		err = errors.Join(err, running.Restart(name))
	}
	for _, name := range names {
		err = cmp.Or(err, running.AwaitHealthy(ctx, name))
	}
	return cmp.Or(err, awaitGroups(ctx, runner.queryLoad.client(0), runner.Profile.Stations))
}
