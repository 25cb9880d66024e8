package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/reading"
)

const (
	backlogSeconds = 58     // which leaves the oldest inside the resend horizon
	feedRate       = 10_000 // readings a second, from all over the city
	liveSeconds    = 10     // for which the feeds go on after their backlog
)

// replayBacklogs has some feeds come back from an outage in the middle of the run. Each sends one station all that it has missed,
// oldest first and without a pause, on the stream that then carries its live readings. It returns a note for the report.
//
// The old readings are new to the cluster, and so are late. The live ones are copies of readings that the city's vehicles send too,
// so that the checker knows of them (see doubtCopies).
func replayBacklogs(ctx context.Context, runner *Runner, start reading.Second, feeds int) (note string, err error) {
	back := start + reading.Second(runner.Profile.Seconds/2)
	random := rand.New(rand.NewPCG(runner.Profile.Seed, 23))
	sample := func(from, until reading.Second) (seconds [][]client.Reading) {
		for second := from; second < until; second++ {
			all := runner.model.Readings(nil, second, 0)
			some := make([]client.Reading, feeds*feedRate)
			for i := range some {
				some[i] = all[random.IntN(len(all))]
			}
			seconds = append(seconds, some)
		}
		return seconds
	}
	live := sample(back, back+liveSeconds)

	var mu sync.Mutex
	var slowest time.Duration
	var old, fresh [client.Shed + 1]int
	var sending sync.WaitGroup
	send := func(stream *client.Stream, readings []client.Reading, counts *[client.Shed + 1]int) {
		sent := time.Now()
		sending.Add(1)
		settled := func(statuses []client.ReadingStatus) {
			defer sending.Done()
			mu.Lock()
			defer mu.Unlock()
			for _, status := range statuses {
				counts[status]++
			}
			if counts == &fresh {
				slowest = max(slowest, time.Since(sent))
			}
		}
		if stream.Send(readings, settled) != nil {
			settled(slices.Repeat([]client.ReadingStatus{client.Unknown}, len(readings)))
		}
	}
	for feed := range feeds {
		url := runner.Target.URLs[random.IntN(len(runner.Target.URLs))]
		stream, err := client.DialStream(ctx, url, client.SendOptions{Token: runner.Cluster.Token, TLS: runner.Cluster.TLS})
		if err != nil {
			return "", err
		}
		defer stream.Close()
		sending.Go(func() {
			load.SleepUntil(ctx, time.UnixMilli((back + 1).Millis()))
			missed := slices.Clone(live[0][feed*feedRate:][:feedRate])
			for age := backlogSeconds; age > 1; age-- {
				for i := range missed {
					missed[i].Vehicle++
					missed[i].Time = (back + 1 - reading.Second(age)).Millis() + missed[i].Time%1000
				}
				send(stream, missed, &old)
			}
			for i, readings := range live {
				load.SleepUntil(ctx, time.UnixMilli((back + reading.Second(i+1)).Millis()))
				send(stream, readings[feed*feedRate:][:feedRate], &fresh)
			}
		})
	}
	sending.Wait()
	return fmt.Sprintf("%d feeds replayed %d s each after %d s: %d of those readings were late, %d shed and %d unknown; of their %d live readings %d were saved, the slowest in %d ms",
		feeds, backlogSeconds, back-start, old[client.Late], old[client.Shed], old[client.Unknown], feeds*feedRate*liveSeconds, fresh[client.Saved], slowest.Milliseconds()), nil
}

// doubtCopies marks as in doubt what the vehicles could not save while the feeds were live, since a feed's copy may have been saved.
func (s *Sent) doubtCopies(p Profile) {
	for i, e := range s.Exceptions {
		if since := e.Second - p.Seconds/2; since >= 0 && since < liveSeconds {
			s.Exceptions[i].Doubtful = e.Unsaved
		}
	}
}
