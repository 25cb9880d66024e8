package bench

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

const (
	slowFraction = 0.02
	drawEvery    = 3 * time.Second
	freezeSpan   = 300 * time.Millisecond
	stallSpan    = time.Second
)

// A Slowness is how some stations are made slow: "frozen", "disk", "both", or empty for not at all.
// With both, each station that is drawn gets one or the other.
type Slowness string

// slowStations draws some stations every few seconds, and makes each slow once, at a random moment.
type slowStations struct {
	how   Slowness
	disks stallingDisks
}

// prepare has the stations started so that their disks can be stalled.
func (s *slowStations) prepare(c *cluster.Config) {
	if s.how == "" || s.how == "frozen" {
		return
	}
	c.Enter = func(name string) error {
		if !slices.ContainsFunc(c.City.Stations, func(st city.Station) bool { return st.ID.Name() == name }) {
			return nil
		}
		if err := s.disks.attach(name); err != nil {
			return fmt.Errorf("--slow-stations: %w", err)
		}
		return nil
	}
}

// run lasts until the load ends, and returns a note for the report.
func (s *slowStations) run(ctx context.Context, running *cluster.Cluster, runner *Runner, start reading.Second) (note string, err error) {
	random := rand.New(rand.NewPCG(runner.Profile.Seed, 17))
	end := time.UnixMilli((start + reading.Second(runner.Profile.Seconds)).Millis())
	var faults sync.WaitGroup
	var frozen, stalled int
	defer faults.Wait()
	for at := time.UnixMilli(start.Millis()); at.Before(end) && load.SleepUntil(ctx, at); at = at.Add(drawEvery) {
		status, err := runner.queryLoad.client(0).Status(ctx)
		if err != nil || len(status.Groups) == 0 {
			return "", fmt.Errorf("the groups are not known: %v", err)
		}
		for _, id := range drawApart(random, status.Groups, int(math.Ceil(slowFraction*float64(runner.Profile.Stations)))) {
			// Every moment of a second is equally likely, and every fault ends before the next draw.
			begin := at.Add(time.Duration(random.Int64N(int64(drawEvery - stallSpan))))
			fault := func() { s.disks.stall(id.Name(), stallSpan) }
			if s.how == "frozen" || s.how == "both" && random.IntN(2) == 0 {
				frozen++
				fault = func() { freeze(running, id.Name()) }
			} else {
				stalled++
			}
			faults.Go(func() {
				if load.SleepUntil(ctx, begin) {
					fault()
				}
			})
		}
	}
	faults.Wait()
	return fmt.Sprintf("%d times a station was frozen for %v, and %d times a disk was stalled for %v, which held up %d system calls",
		frozen, freezeSpan, stalled, stallSpan, s.disks.held.Load()), nil
}

func freeze(running *cluster.Cluster, name string) {
	running.Signal(name, syscall.SIGSTOP)
	time.Sleep(freezeSpan)
	running.Signal(name, syscall.SIGCONT)
}

// drawApart draws up to n stations, of which no two share a group.
func drawApart(random *rand.Rand, groups []api.GroupStatus, n int) (drawn []city.StationID) {
	excluded := map[int32]bool{}
	for _, i := range random.Perm(len(groups)) {
		id := groups[i].Group
		if excluded[id] || len(drawn) == n {
			continue
		}
		drawn = append(drawn, city.StationID(id))
		for _, g := range groups {
			if slices.Contains(g.Members, id) {
				for _, member := range g.Members {
					excluded[member] = true
				}
			}
		}
	}
	return drawn
}

// slowAnswersNote says what the first gateway blames for its slow answers, or nothing if it had none.
func slowAnswersNote(ctx context.Context, runner *Runner) []string {
	status, err := runner.queryLoad.client(0).Status(ctx)
	if slow := status.Gateway.Slow; err == nil && len(slow.ByStage) > 0 {
		return []string{fmt.Sprintf("of %d answers at %s, the slow ones lost most time in: %v", slow.Answers, status.Gateway.Name, slow.ByStage)}
	}
	return nil
}
