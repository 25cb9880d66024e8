package bench

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/lab/fleet"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/reading"
)

// A Runner runs one part of the benchmark against a cluster that is already serving.
type Runner struct {
	Profile  Profile
	Part     Part
	Cluster  client.Options
	Target   *load.Target
	Nodes    []cluster.Node // those on this machine, if this part is the one to watch them
	Progress io.Writer

	model       *world
	stations    []int
	sender      *load.Sender
	fleet       *fleet.Fleet // or nil
	queryLoad   *queryLoad
	meter       *meter
	unsubscribe context.CancelFunc // ends the standing queries' subscriptions
}

// callsAtOnce keeps the calls of all parts together within what the coordinators can queue.
func (p *Runner) callsAtOnce() int { return max(2, min(64, 1024/p.Part.Count)) }

// Prepare connects to the stations, and registers and subscribes to the part's queries. Close must follow.
func (p *Runner) Prepare(ctx context.Context) (err error) {
	p.meter = newMeter(p.Nodes, p.Cluster)
	if p.Part.Count == 0 {
		return nil
	}
	if p.Profile.isNation() {
		if p.Target, err = supplierTarget(ctx, p.Target.City, p.Cluster); err != nil {
			return err
		}
	}
	p.model = p.Profile.model(p.Target.City)
	p.stations = []int{}
	for i := p.Part.Index; i < len(p.Target.URLs); i += p.Part.Count { // as city.Part assigns them
		p.stations = append(p.stations, i)
	}
	p.sender = load.NewSender(p.Target, client.SendOptions{Token: p.Cluster.Token, TLS: p.Cluster.TLS, NoRetryBudget: p.Profile.NoRetryBudget, NoRouting: !p.Profile.Routed})
	if err := p.sender.Connect(ctx, p.stations); err != nil {
		return err
	}
	if err := p.connectFleet(ctx); err != nil {
		return err
	}
	if p.queryLoad, err = newQueryLoad(p.Profile, p.Part, p.model, p.Cluster); err != nil {
		return err
	}
	ctx, p.unsubscribe = context.WithCancel(ctx)
	if p.Profile.Routed && !p.Target.City.InDataCentre() { // There the senders ask the stations.
		p.sender.SetCity(p.Target.Described)
		go load.FollowCity(ctx, p.Cluster, p.sender.SetCity)
	}
	if p.leads() && p.Profile.isNation() {
		if err := p.queryLoad.registerNetwork(ctx); err != nil {
			return err
		}
	}
	return p.queryLoad.registerInitial(ctx, p.callsAtOnce())
}

// Discover asks a cluster about its city, and allows for gateways that are busy with other parts.
func Discover(ctx context.Context, options client.Options) (target *load.Target, err error) {
	err = retry(ctx, func() (err error) {
		target, err = load.Discover(ctx, options)
		return err
	})
	return target, err
}

// Run sends readings and receives answers from a second on, and returns the part's record.
func (p *Runner) Run(ctx context.Context, start reading.Second) (*Record, error) {
	r := &Record{Profile: p.Profile, Start: start, Part: p.Part}
	if late := time.Since(time.UnixMilli((start - 1).Millis())); late > 0 {
		r.Notes = append(r.Notes, fmt.Sprintf("part %d was ready %.1f s too late for the start", p.Part.Index, late.Seconds()))
	}
	var working sync.WaitGroup
	working.Go(func() { r.Machine = p.meter.run(ctx, start, p.Profile) })
	churning, unsubscribe := context.WithCancel(ctx)
	if p.Part.Count > 0 {
		working.Go(func() { p.send(ctx, r) })
		working.Go(func() { p.queryLoad.runChurn(churning, start) })
		working.Go(func() { p.showProgress(ctx, start) })
	}
	if p.leads() && p.Profile.Roadside {
		working.Go(func() { r.Outage = watchOutage(ctx, p, start) })
	}
	working.Wait()
	unsubscribe()
	if p.Part.Count > 0 {
		p.unsubscribe()
		p.queryLoad.listening.Wait()
		r.Fingerprint = p.model.Fingerprint()
		p.queryLoad.scores.fill(r)
		for _, w := range p.queryLoad.tables {
			r.Answers.merge(&w.seen)
		}
		r.Bulk = p.queryLoad.bulk
		if p.queryLoad.bulkErr != nil {
			r.Void = append(r.Void, "the roads were not registered: "+p.queryLoad.bulkErr.Error())
		}
	}
	return r, ctx.Err()
}

func (p *Runner) send(ctx context.Context, r *Record) {
	var noting sync.Mutex
	r.Sent = newSent(p.Profile.Seconds)
	l := load.Load{
		Source:   p.Profile.source(p.model, r.Start),
		Stations: p.stations,
		First:    r.Start,
		End:      r.Start + reading.Second(p.Profile.Seconds),
		Done:     func(batch *load.StationSecond) { r.Sent.note(&noting, p.Target.City, batch, r.Start) },
	}
	if p.Profile.Feeds {
		// The senders would otherwise go on for as long as late_s.
		deadline := time.UnixMilli(l.End.Millis()).Add(time.Minute)
		if p.Profile.Resends {
			deadline = deadline.Add(min(p.Target.City.Schedule.Longest(), LateUnderFaults*time.Second))
		}
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline)
		defer cancel()
		l.ResendShedFor, l.Parts = resendShedFor, p.Profile.parts()
	} else if p.Profile.Resends {
		l.Ahead, l.ResendShedFor = clocksAhead, resendShedFor
	}
	p.sender.Run(ctx, l)
	r.Sent.Totals = p.sender.Totals()
}

func (p *Runner) showProgress(ctx context.Context, start reading.Second) {
	const every, behind = 5, 2 // seconds; the newest windows are still on their way
	for second := every; second <= p.Profile.Seconds && p.Progress != nil; second += every {
		if !load.SleepUntil(ctx, time.UnixMilli((start + reading.Second(second)).Millis())) {
			return
		}
		outcomes := p.sender.Totals().Outcomes
		windows, wrong := p.queryLoad.scores.recent(second-behind-every, second-behind)
		fmt.Fprintf(p.Progress, "%4d s   %11d saved %8d not   %6d windows: p50 %v, p99 %v   %d violations\n",
			second, outcomes.Saved, outcomes.Readings-outcomes.Saved, windows.Count, windows.P50, windows.P99, wrong)
	}
}

// DeleteQueries deletes the part's queries, so that the cluster can be used again.
func (p *Runner) DeleteQueries(ctx context.Context) {
	if p.queryLoad != nil {
		p.queryLoad.deleteAll(ctx)
	}
	if p.leads() {
		_ = p.queryLoad.client(0).DeleteQuery(ctx, p.startQueryID()) // if it stays, it costs next to nothing
	}
}

// Close drops the part's connections.
func (p *Runner) Close() {
	if p.unsubscribe != nil {
		p.unsubscribe()
		p.queryLoad.listening.Wait()
		for _, c := range p.queryLoad.clients {
			c.Close()
		}
	}
	if p.fleet != nil {
		p.fleet.Close()
	}
	if p.sender != nil {
		p.sender.Close()
	}
}
