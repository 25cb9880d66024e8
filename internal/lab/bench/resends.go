package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// The resends profile has senders that repeat readings and insist on a final status for every copy, while nodes fail in turn.
const (
	// One reading in soonRepeatIn is repeated within a second, and one in lateRepeatIn from 5 to 25 s later.
	soonRepeatIn, lateRepeatIn = 6, 1000
	// One vehicle in wrongClockIn has a clock that is up to maxClockError ms fast or slow.
	wrongClockIn, maxClockError = 200, 2500
	clocksAhead                 = maxClockError/1000 + 1 // seconds

	resendShedFor = 45 * time.Second
	faultEvery    = 4500 * time.Millisecond
)

// withRepeats adds repeats and wrong clocks to a source. Its load must be clocksAhead.
func withRepeats(source load.Source, seed uint64) load.Source {
	return func(s *load.StationSecond) {
		source(s)
		random := rand.New(rand.NewPCG(seed+uint64(s.Station), uint64(s.Second)))
		for i, r := range s.Readings {
			received := int(s.ReceivedMS[i]) + 1000*clocksAhead
			if hash := r.Vehicle * 0x9e3779b97f4a7c15 >> 32; hash%wrongClockIn == 0 {
				received += int(hash/wrongClockIn%(2*maxClockError)) - maxClockError
			}
			s.ReceivedMS[i] = uint32(received)
			repeat := func(afterMS int) {
				to := &s.Repeats[random.IntN(len(s.Repeats))]
				*to = append(*to, load.Repeat{Index: int32(i), ReceivedMS: uint32(received + afterMS)})
			}
			if random.IntN(soonRepeatIn) == 0 {
				repeat(random.IntN(1000))
			}
			if random.IntN(lateRepeatIn) == 0 {
				repeat(5000 + random.IntN(20_000))
			}
		}
	}
}

// failInTurn kills a node, pauses one or empties a station's disk every few seconds. A fault sometimes outlasts the start of the next.
func failInTurn(ctx context.Context, running *cluster.Cluster, p Profile, start reading.Second) (note string, err error) {
	random := rand.New(rand.NewPCG(p.Seed, 29))
	stations := random.Perm(p.Stations)
	others := []view.Role{view.Merger, view.Gateway, view.Coordinator}
	var faults errgroup.Group
	count := int(time.Duration(p.Seconds) * time.Second / faultEvery)
	for i := range count {
		name := city.StationID(stations[i%len(stations)]).Name()
		if i%4 == 3 {
			name = firstOf(running, others[i/4%len(others)])
		}
		begin := time.UnixMilli(start.Millis() + 1000 + random.Int64N(1000)).Add(time.Duration(i) * faultEvery)
		end := begin.Add(time.Duration(2000+random.IntN(3000)) * time.Millisecond)
		faults.Go(func() error {
			if !load.SleepUntil(ctx, begin) {
				return ctx.Err()
			}
			if i%3 == 1 {
				running.Signal(name, syscall.SIGSTOP)
				load.SleepUntil(ctx, end)
				running.Signal(name, syscall.SIGCONT)
				return nil
			}
			running.Kill(name)
			if n := running.Node(name); i%3 == 2 && n.Role == view.Station {
				if err := os.RemoveAll(n.DataDir); err != nil {
					return err
				}
			}
			load.SleepUntil(ctx, end)
			return running.Restart(name)
		})
	}
	return fmt.Sprintf("%d nodes were killed, paused or emptied in turn", count), faults.Wait()
}
