// Referee puts the load of `gridline-lab bench` on Kafka and Flink, and judges their answers.
//
// It makes the same city, traffic and queries from the same seed, and writes the queries and a
// ready-made cell index to a folder. It starts the processes, sends the readings to Kafka in real time,
// notes when each answer comes, and reads the processes' costs from the kernel. Then it holds a sample
// of the answers against the exact ones, with the checker that judges Gridline.
//
// ../README.md describes the files and the two topics.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/reading"
)

const (
	// startUp is how long the processes may take to give their first answers.
	startUp = 3 * time.Minute
	// lastCall is how long answers and acknowledgements are waited for after the last window's end.
	lastCall = 30 * time.Second
)

// Options describe a run.
type Options struct {
	Stations int            `json:"stations" default:"400" help:"Number of stations, each with 5,000 readings a second and a Kafka producer."`
	Depot    bool           `json:"depot,omitempty" help:"Send the late and repeated readings of depot, from its twelve stations, and have some queries wait."`
	Rate     int            `json:"rate,omitempty" help:"Readings a second, in place of the usual."`
	Queries  int            `json:"queries" default:"5000" help:"Number of standing queries."`
	Seed     uint64         `json:"seed" default:"1" help:"Seed of the city, the traffic and the queries."`
	OriginMS int64          `json:"origin_ms" help:"Send the readings that a benchmark with this start_ms sent."`
	Seconds  int            `json:"seconds" default:"80" help:"Length of the run."`
	WarmUp   int            `json:"warm_up_s" default:"20" help:"Seconds whose cores and latencies do not count."`
	Checks   int            `json:"-" default:"4000" help:"About how many answers to check exactly."`
	Kill     map[string]int `json:"kill,omitempty" placeholder:"NAME=SECOND" help:"Kill a process, such as broker-1 or taskmanager-1, and start it again 10 s later."`

	SendMS      int     `json:"send_ms" default:"500" enum:"50,100,250,500" help:"Time between a station's records."`
	Compression string  `json:"compression" default:"none" enum:"none,lz4,zstd" help:"What the producers compress with."`
	Partitions  int     `json:"partitions" default:"4" help:"Partitions of the topic of readings."`
	CellM       float64 `json:"cell_m" default:"25" help:"Side of the index's cells, in metres."`
	Levels      []int   `json:"levels" default:"0,2,3,4,5,6" help:"Sizes of the shared tiles, rising from 0. One of level n is 2^n cells wide."`

	Node string `json:"-" type:"existingfile" default:"node.sh" help:"The script that becomes a process."`
	Port int    `json:"-" default:"19092" help:"The first of ten free ports."`
	Keep bool   `json:"-" help:"Keep the run's folder, with the processes' data and logs."`
}

func main() {
	var o Options
	kong.Parse(&o).FatalIfErrorf(run(&o))
}

func run(o *Options) error {
	if o.Seconds <= o.WarmUp {
		return errors.New("want more --seconds than --warm-up")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	w, err := newWorkload(o)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "gridline-peer-")
	if err != nil {
		return err
	}
	if o.Keep {
		fmt.Fprintln(os.Stderr, "The run's folder is", dir)
	} else {
		defer os.RemoveAll(dir)
	}
	if err := w.write(dir); err != nil {
		return err
	}
	report, heard, err := race(ctx, w, dir)
	if err != nil {
		return err
	}
	report.judge(ctx, heard)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return json.NewEncoder(os.Stdout).Encode(report)
}

// race runs the processes under the load. They have ended when it returns.
func race(ctx context.Context, w *workload, dir string) (*Report, *audience, error) {
	var beside sync.WaitGroup
	defer beside.Wait()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	slow := time.AfterFunc(startUp, func() { fail(errors.New("no answers came; --keep keeps the logs")) })

	nodes := &cluster{Options: w.Options, dir: dir, fail: fail, beside: &beside}
	nodes.start(ctx, "broker-1", "broker-2", "broker-3")
	if err := nodes.createTopics(ctx); err != nil {
		return nil, nil, err
	}
	nodes.start(ctx, "jobmanager", "taskmanager-1", "taskmanager-2")

	// Until the run starts, the stations send records without readings.
	heard, sent := newAudience(w), newFeeds(w)
	beside.Go(func() { fail(heard.listen(ctx, nodes.brokers())) })
	for station := range w.Stations {
		beside.Go(func() { fail(sent.send(ctx, nodes.brokers(), station)) })
	}
	await(ctx, heard.prompt)
	slow.Stop()
	start := reading.SecondOf(time.Now().UnixMilli()) + 3
	w.begins.Store(int64(start))
	if w.Depot {
		beside.Go(func() { sent.depot.make(ctx) })
	}
	for name, second := range w.Kill {
		// As in Gridline's benchmark, the seed picks the moment within the second.
		beside.Go(func() {
			nodes.crash(ctx, name, instant(start+reading.Second(second)).Add(time.Duration(w.Seed%1000)*time.Millisecond))
		})
	}

	report := &Report{Options: w.Options}
	report.meter(ctx, nodes, start)
	waiting, cancel := context.WithTimeout(ctx, lastCall)
	defer cancel()
	await(waiting, func() bool { return heard.complete() && sent.unsaved.Load() == 0 })
	report.addFeeds(sent)
	return report, heard, context.Cause(ctx)
}

func await(ctx context.Context, done func() bool) {
	for !done() && load.SleepUntil(ctx, time.Now().Add(100*time.Millisecond)) {
	}
}

func instant(s reading.Second) time.Time { return time.UnixMilli(s.Millis()) }
