package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/load/driving"
	"github.com/gridline/gridline/internal/load/latency"
	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/streets"
)

type loadCommand struct {
	Rate       int             `group:"Made-up vehicles" help:"Readings a second. By default 1,000 for each station."`
	Seconds    flags.Duration  `group:"Made-up vehicles" placeholder:"DURATION" help:"How long to send for. By default until interrupted."`
	Seed       uint64          `group:"Made-up vehicles" help:"Seed of the streets and the traffic. By default a new one."`
	Late       flags.Duration  `group:"Made-up vehicles" placeholder:"DURATION" help:"Make a fifth of the vehicles report up to so late."`
	SurgeAfter *flags.Duration `group:"Made-up vehicles" placeholder:"DURATION" help:"Start a surge, as when a stadium empties, after so long. SIGUSR1 does so at any time."`
	SurgeFor   flags.Duration  `group:"Made-up vehicles" default:"60s" help:"How long a surge lasts."`

	Replay    string `group:"Replay" type:"path" placeholder:"FILE" help:"Send a CSV or Parquet file, or a folder of them, in real time. Its columns: vehicle, t_ms, lon, lat, speed_mps, and perhaps heading_deg, class, station and send_ms. Times are offsets."`
	OriginMS  int64  `group:"Replay" help:"The Unix time of offset 0, a whole second. By default such that sending begins at once."`
	readFlags `group:"Replay"`
	zoneFlag  `group:"Replay"`

	Unsaved string `type:"path" placeholder:"FILE" help:"Write the readings that were sent and not saved there as CSV, each with its status."`
	jsonFlag
	flags.Cluster
}

// A loadSummary is what the load command prints at its end.
type loadSummary struct {
	load.Outcomes
	schedule.Lateness
	Delayed  map[int]int64   `json:"delayed,omitempty"`
	Resent   uint64          `json:"resent"`
	Ack      latency.Summary `json:"ack_ms"`
	SendLag  latency.Summary `json:"send_lag_ms"`
	OriginMS int64           `json:"origin_ms"`
	Seed     uint64          `json:"seed,omitempty"`
}

func (c *loadCommand) Run(ctx context.Context) error {
	options, err := c.Options()
	if err != nil {
		return err
	}
	sender, err := load.Dial(ctx, options)
	if err != nil {
		return err
	}
	defer sender.Close()
	var summary loadSummary
	plan := c.synthetic
	if c.Replay != "" {
		plan = c.replay
	}
	work, err := plan(ctx, sender.City(), &summary)
	if err != nil {
		return err
	}
	finish, err := c.listUnsaved(&work)
	if err != nil {
		return err
	}
	totals := sendWithProgress(ctx, sender, work)
	summary.Outcomes.Merge(totals.Outcomes)
	summary.Resent, summary.Delayed, summary.Lateness = totals.Resent, totals.Delayed, totals.Lateness
	summary.Ack = totals.Acks.Summary()
	summary.SendLag = totals.Lag.Summary()
	return errors.Join(finish(), totals.Err(), c.say(summary,
		"%d readings: %d saved%s, %d late%s, %d early, %d invalid, %d unknown, %d expired, %d shed, %d never sent.\nAcknowledged in %v (median) and %v (p99). Times count from %d.",
		summary.Readings, summary.Saved, delayedNote(summary.Delayed), summary.Late, lateAdvice(summary.Lateness, sender.City().Schedule.Longest()),
		summary.Early, summary.Invalid, summary.Unknown, summary.Expired, summary.Shed, summary.Unsent,
		summary.Ack.P50, summary.Ack.P99, summary.OriginMS))
}

// soon is the first second that leaves time to get ready.
func soon() reading.Second { return reading.SecondOf(time.Now().UnixMilli()) + 2 }

func (c *loadCommand) synthetic(ctx context.Context, place *city.City, summary *loadSummary) (load.Load, error) {
	if c.Rate < 0 {
		return load.Load{}, errors.New("--rate cannot be negative")
	}
	summary.Seed = cmp.Or(c.Seed, 1+rand.Uint64N(1e9))
	stadium := &load.Stadium{}
	source, rate, err := c.vehicles(ctx, place, summary.Seed, stadium)
	if err != nil {
		return load.Load{}, err
	}
	if c.Late > flags.Duration(schedule.MaxDelay) {
		return load.Load{}, errors.New("--late can be at most 6h")
	} else if c.Late > 0 {
		source = load.Delayed(source, time.Duration(c.Late)*time.Second, func(r reading.Reading) bool { return r.Vehicle%5 == 0 })
	}
	work := load.Load{Source: source, First: soon(), End: load.Forever}
	if c.Seconds > 0 {
		work.End = work.First + reading.Second(c.Seconds)
	}
	if c.SurgeAfter != nil {
		stadium.StartSurge(work.First+reading.Second(*c.SurgeAfter), int(c.SurgeFor))
	}
	asked := make(chan os.Signal, 1)
	signal.Notify(asked, syscall.SIGUSR1)
	go func() {
		for range asked {
			stadium.StartSurge(soon(), int(c.SurgeFor))
		}
	}()
	summary.OriginMS = work.First.Millis()
	fmt.Fprintf(os.Stderr, "Sending %d readings a second to %d stations, with seed %d.\n", rate, len(place.Stations), summary.Seed)
	return work, ctx.Err()
}

// vehicles follow the city's real streets if it has any, and made-up ones otherwise.
func (c *loadCommand) vehicles(ctx context.Context, place *city.City, seed uint64, stadium *load.Stadium) (source load.Source, rate int, err error) {
	apiClient, err := c.ProvideClient()
	if err != nil {
		return nil, 0, err
	}
	defer apiClient.Close()
	roads, err := apiClient.Streets(ctx, client.Search{})
	if err != nil {
		return nil, 0, err
	}
	rate = cmp.Or(c.Rate, 1000*len(place.Stations))
	if roads.Total == 0 {
		model := traffic.New(place, rate, seed)
		model.Attributes = true
		return load.Synthetic(model, stadium.Surge), rate, nil
	}
	stretches := streets.Stretches(roads.Features)
	vehicles := driving.New(place, seed)
	network, buses := driving.NewRoads(stretches), rate/20
	vehicles.AddCars(network, rate-buses)
	vehicles.AddBuses(network, buses)
	vehicles.AddCrowd(stretches, stretches[seed%uint64(len(stretches))].Line[0], traffic.SurgeFactor*rate/len(place.Stations), stadium)
	return vehicles.Fill, rate, nil
}

func (c *loadCommand) replay(ctx context.Context, place *city.City, summary *loadSummary) (load.Load, error) {
	if c.OriginMS%1000 != 0 {
		return load.Load{}, errors.New("--origin-ms must be a multiple of 1000")
	}
	fmt.Fprintf(os.Stderr, "Reading %s ...\n", c.Replay)
	c.TZ = cmp.Or(c.TZ, place.TimeZone)
	format, err := c.format(c.zoneFlag)
	if err != nil {
		return load.Load{}, err
	}
	recording, err := load.ReadRecording(ctx, c.Replay, format, place)
	if err != nil {
		return load.Load{}, err
	}
	recording.Describe(os.Stderr)
	leftOut := recording.RowsLeftOut()
	if leftOut == recording.Rows {
		return load.Load{}, errors.New("no row can be sent")
	}
	origin := cmp.Or(reading.SecondOf(c.OriginMS), soon()-recording.First)
	summary.Readings = uint64(leftOut)
	summary.Invalid = uint64(leftOut)
	summary.OriginMS = origin.Millis()
	fmt.Fprintf(os.Stderr, "Replaying %d rows over %d s, with offset 0 at %d.\n", recording.Rows-leftOut, recording.End-recording.First, summary.OriginMS)
	return recording.Replay(origin), ctx.Err()
}

// listUnsaved makes a load write the file that --unsaved names, and returns how to finish it.
func (c *loadCommand) listUnsaved(work *load.Load) (finish func() error, err error) {
	if c.Unsaved == "" {
		return func() error { return nil }, nil
	}
	file, err := os.Create(c.Unsaved)
	if err != nil {
		return nil, err
	}
	out := bufio.NewWriter(file)
	fmt.Fprintln(out, "vehicle,time_ms,lon,lat,speed_mps,status")
	var writing sync.Mutex
	work.Done = func(batch *load.StationSecond) {
		writing.Lock()
		defer writing.Unlock()
		for i, r := range batch.Readings {
			if ack, sent := load.Outcome(batch.Statuses[i]); sent && ack != client.Saved {
				lon, lat := r.Position.Degrees()
				fmt.Fprintf(out, "%d,%d,%.7f,%.7f,%.2f,%v\n", r.Vehicle, r.Time, lon, lat, r.Speed.MPS(), ack)
			}
		}
	}
	return func() error { return errors.Join(out.Flush(), file.Close()) }, nil
}

func sendWithProgress(ctx context.Context, sender *load.Sender, work load.Load) load.Totals {
	const every = 5 * time.Second
	running, done := context.WithCancel(ctx)
	var reporting sync.WaitGroup
	reporting.Go(func() {
		for passed := every; load.SleepUntil(running, time.UnixMilli(work.First.Millis()).Add(passed)); passed += every {
			t := sender.Totals()
			fmt.Fprintf(os.Stderr, "%8v   %11d saved %8d not %8d resent   acknowledged in %v (p99)\n",
				passed, t.Outcomes.Saved, t.Outcomes.Readings-t.Outcomes.Saved, t.Resent, t.Acks.Summary().P99)
		}
	})
	sender.Run(ctx, work)
	done()
	reporting.Wait()
	return sender.Totals()
}
