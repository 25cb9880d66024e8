package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/lab/fleet"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// Options describe a run on one machine.
type Options struct {
	Profile        Profile
	Cluster        cluster.Config // its Dir is the parent of the run's own folder; by default the system's temporary one
	StationLimits  StationLimits
	RollingRestart bool              // restart every node in turn during the run
	Kill           map[view.Role]int // the second in which one node of a role is killed
	Attack         Attack
	SlowStations   Slowness
	Backlogs       int // feeds that replay a minute of old readings

	Keep        bool   // the run's folder, with the nodes' data and logs
	CPUProfiles string // a folder for profiles of the nodes
	Progress    io.Writer
}

// Run starts a cluster of real processes, puts a profile's load on it, stops it, and checks its answers.
func Run(ctx context.Context, o Options) (report *Report, err error) {
	o.Progress = cmp.Or(o.Progress, io.Discard)
	if o.Cluster.Dir, err = os.MkdirTemp(o.Cluster.Dir, "gridline-bench-"); err != nil {
		return nil, err
	}
	defer func() { o.cleanUp(ctx.Err() == nil && (err != nil || report.Void)) }()
	record, err := o.record(ctx)
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(o.Progress, "Checking %d answers against the senders' record ...\n", len(record.Answers.Samples)+len(record.Answers.Rows))
	return Combine(ctx, o.Cluster.City, []*Record{record})
}

func (o *Options) record(ctx context.Context) (*Record, error) {
	p := o.Profile
	fmt.Fprintf(o.Progress, "Profile %s, seed %d: %d stations, %d cells, %d readings/s, %d queries, %d s.\n",
		p.Name, p.Seed, p.Stations, o.Cluster.City.Grid.Cells(), p.Rate, p.standing(), p.Seconds)
	if p.isNation() {
		spreadOverZones(&o.Cluster, p.Stations)
	}
	release, err := o.StationLimits.limit(&o.Cluster)
	if err != nil {
		return nil, err
	}
	defer release()
	o.Cluster.MQTT = p.Way == fleet.MQTT
	slow := &slowStations{how: o.SlowStations}
	slow.prepare(&o.Cluster)
	if p.NodeCores > 0 {
		release, err := divideCores(&o.Cluster, p.NodeCores)
		if err != nil {
			return nil, err
		}
		defer release()
	}
	var setWidth func(mbit float64)
	if p.CentreMbit > 0 {
		var release func()
		if setWidth, release, err = narrowCentre(&o.Cluster, p.CentreMbit); err != nil {
			return nil, err
		}
		defer release()
	}
	began := time.Now()
	running, err := cluster.Start(ctx, o.Cluster)
	if err != nil {
		return nil, err
	}
	defer running.Stop()
	fmt.Fprintf(o.Progress, "%d nodes are serving after %.1f s, in %s.\n", len(running.Nodes()), time.Since(began).Seconds(), running.Dir())

	manifest := running.Manifest()
	runner := &Runner{Profile: p, Part: Part{0, 1}, Nodes: manifest.Nodes, Progress: o.Progress}
	if runner.Cluster, err = manifest.Options(); err != nil {
		return nil, err
	}
	defer runner.Close()
	if err := o.prepare(ctx, runner); err != nil {
		return nil, err
	}
	start := p.startAfter(reading.SecondOf(time.Now().UnixMilli()+100) + 2)

	var beside sync.WaitGroup
	var crashNote string
	var crashErr, profileErr error
	if p.Crash {
		beside.Go(func() { crashNote, crashErr = crash(ctx, running, runner, start) })
	}
	if p.Resends {
		beside.Go(func() { crashNote, crashErr = failInTurn(ctx, running, p, start) })
	}
	var dead []string
	if p.Roadside {
		beside.Go(func() { dead, crashNote, crashErr = failCabinets(ctx, running, o.Cluster.City, p, start) })
	}
	var upkeep *Upkeep
	if p.Upkeep {
		beside.Go(func() { upkeep, dead, crashErr = runUpkeep(ctx, running, runner, start) })
	}
	var zoneBytes uint64
	var zoneErr error
	if p.isNation() {
		beside.Go(func() { zoneBytes, zoneErr = countZoneBytes(ctx, running, p, start) })
	}
	recoveries := make([]Recovery, len(o.Kill))
	for i, role := range slices.Sorted(maps.Keys(o.Kill)) {
		beside.Go(func() { recoveries[i] = killOne(ctx, running, runner, role, start+reading.Second(o.Kill[role])) })
	}
	if o.CPUProfiles != "" {
		beside.Go(func() { profileErr = takeProfiles(ctx, o.CPUProfiles, runner, start) })
	}
	if p.HalveAt > 0 {
		beside.Go(func() {
			if load.SleepUntil(ctx, time.UnixMilli((start + reading.Second(p.HalveAt)).Millis())) {
				setWidth(p.CentreMbit / 2)
			}
		})
	}
	var rollErr error
	if o.RollingRestart {
		beside.Go(func() { rollErr = rollingRestart(ctx, running, p, start) })
	}
	var planResponse *PlanResponse
	if p.CentreMbit > 0 || p.Surge && len(o.StationLimits.Cores)+len(o.StationLimits.Mbit) > 0 {
		beside.Go(func() {
			planResponse = watchPlan(ctx, runner, start)
			planResponse.Stations = o.StationLimits
		})
	}
	var attack *AttackResult
	if o.Attack.Name != "" {
		beside.Go(func() { attack = o.Attack.run(ctx, runner, start) })
	}
	var slowNote string
	var slowErr error
	if o.SlowStations != "" {
		beside.Go(func() { slowNote, slowErr = slow.run(ctx, running, runner, start) })
	}
	var backlogNote string
	var backlogErr error
	var told copies
	if o.Backlogs > 0 {
		beside.Go(func() { backlogNote, told, backlogErr = replayBacklogs(ctx, runner, start, o.Backlogs) })
	}
	record, err := runner.Run(ctx, start)
	beside.Wait()
	if backlogErr != nil {
		record.Void = append(record.Void, "the backlogs were not replayed: "+backlogErr.Error())
	} else if backlogNote != "" {
		record.Notes = append(record.Notes, backlogNote)
		record.Sent.noteCopies(runner.model.City, p.source(runner.model, start), start, told)
	}
	if slowErr != nil {
		record.Void = append(record.Void, "the stations were not slowed as planned: "+slowErr.Error())
	} else if slowNote != "" {
		record.Notes = append(record.Notes, slowNote)
	}
	record.Notes = append(record.Notes, slowAnswersNote(ctx, runner)...)
	record.Attack = attack
	record.Upkeep, record.ZoneBytes = upkeep, zoneBytes
	if zoneErr != nil {
		record.Notes = append(record.Notes, "the bytes between zones were not counted: "+zoneErr.Error())
	}
	record.Recoveries = recoveries
	record.PlanResponse = planResponse
	if rollErr != nil {
		record.Void = append(record.Void, "the rolling restart failed: "+rollErr.Error())
	}
	if crashErr != nil {
		record.Void = append(record.Void, "the faults did not go as planned: "+crashErr.Error())
	} else if crashNote != "" {
		record.Notes = append(record.Notes, crashNote)
	}
	if o.CPUProfiles != "" {
		record.Notes = append(record.Notes, "profiling added to the nodes' costs")
	}
	if profileErr != nil {
		record.Notes = append(record.Notes, "some profiles are missing: "+profileErr.Error())
	}
	for _, n := range running.Nodes() {
		if !running.Running(n.Name) && !slices.Contains(dead, n.Name) && len(record.Void) < mostNotes {
			record.Void = append(record.Void, fmt.Sprintf("%s died (see %s)", n.Name, n.Log))
		}
	}
	return record, err
}

func (o *Options) prepare(ctx context.Context, runner *Runner) (err error) {
	began := time.Now()
	if runner.Target, err = Discover(ctx, runner.Cluster); err != nil {
		return err
	}
	if err := runner.Prepare(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	if o.Profile.isNation() {
		if err := awaitGroups(ctx, runner.queryLoad.client(0), o.Profile.Stations); err != nil {
			return err
		}
	}
	if err := runner.queryLoad.awaitAnswers(ctx); err != nil {
		return err
	}
	fmt.Fprintf(o.Progress, "The queries are being answered after %.1f s.\n", time.Since(began).Seconds())
	return nil
}

// cleanUp removes the run's folder, but for the logs of a run that failed.
func (o *Options) cleanUp(failed bool) {
	if o.Keep {
		return
	}
	entries, _ := os.ReadDir(o.Cluster.Dir)
	for _, e := range entries {
		if !failed || e.Name() != "logs" {
			os.RemoveAll(filepath.Join(o.Cluster.Dir, e.Name()))
		}
	}
	if os.Remove(o.Cluster.Dir) != nil {
		fmt.Fprintf(o.Progress, "The nodes' logs are kept in %s.\n", o.Cluster.Dir)
	}
}

// crash kills a hot station, the hub that writes its shard, a merger, a gateway and the leading coordinator at the peak of the surge, and later starts them again.
func crash(ctx context.Context, running *cluster.Cluster, runner *Runner, start reading.Second) (note string, err error) {
	from, until := runner.Profile.outage()
	// The seed picks the moment within the second, since what is lost depends on how near the seal is.
	phase := time.Duration(runner.Profile.Seed%1000) * time.Millisecond
	at := func(second int) time.Time {
		return time.UnixMilli((start + reading.Second(second)).Millis()).Add(phase)
	}
	load.SleepUntil(ctx, at(from).Add(-100*time.Millisecond))
	status, err := runner.queryLoad.client(0).Status(ctx)
	if err != nil || status.Leader == "" {
		return "", fmt.Errorf("no leading coordinator was found: %v", err)
	}
	_, hot := runner.model.Stadium()
	victims := []string{city.StationID(hot[0]).Name(), firstOf(running, view.Merger), firstOf(running, view.Gateway), status.Leader}
	for _, g := range status.Groups {
		if slices.Contains(g.Shards, int32(hot[0])) && g.Leader != "" && g.Leader != victims[0] {
			victims = append(victims, g.Leader)
		}
	}
	for _, name := range victims {
		runner.meter.scrape(ctx, name)
	}
	runner.meter.readCounters()
	load.SleepUntil(ctx, at(from))
	var killing sync.WaitGroup
	for _, name := range victims {
		killing.Go(func() { running.Kill(name) })
	}
	killing.Wait()
	if !load.SleepUntil(ctx, at(until)) {
		return "", ctx.Err()
	}
	for _, name := range victims {
		if err := running.Restart(name); err != nil {
			return "", err
		}
	}
	return fmt.Sprintf("%v were killed after %.3f s, and started again %d s later", victims, float64(from)+phase.Seconds(), until-from), nil
}

// rollingRestart stops and starts every node, each as soon as the one before is healthy.
func rollingRestart(ctx context.Context, running *cluster.Cluster, p Profile, start reading.Second) error {
	load.SleepUntil(ctx, time.UnixMilli((start + reading.Second(p.steadyFrom())).Millis()))
	ctx, cancel := context.WithDeadlineCause(ctx, time.UnixMilli((start + reading.Second(p.Seconds)).Millis()), errors.New("the run is too short"))
	defer cancel()
	for _, n := range running.Nodes() {
		running.Terminate(n.Name)
		if err := cmp.Or(running.Restart(n.Name), running.AwaitHealthy(ctx, n.Name)); err != nil {
			return errors.Join(context.Cause(ctx), err)
		}
	}
	return nil
}

func firstOf(running *cluster.Cluster, role view.Role) string {
	for _, n := range running.Nodes() {
		if n.Role == role {
			return n.Name
		}
	}
	return ""
}
