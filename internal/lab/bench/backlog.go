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
	"github.com/gridline/gridline/internal/load/acks"
	"github.com/gridline/gridline/internal/model/city"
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
// so that the checker knows of them (see noteCopies).
func replayBacklogs(ctx context.Context, runner *Runner, start reading.Second, feeds int) (note string, told copies, err error) {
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

	told = copies{}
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
				for i, r := range readings {
					told[r] = told[r].With(statuses[i])
				}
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
			return "", nil, err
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
		feeds, backlogSeconds, back-start, old[client.Late], old[client.Shed], old[client.Unknown], feeds*feedRate*liveSeconds, fresh[client.Saved], slowest.Milliseconds()), told, nil
}

// copies holds what the feeds were told about their live readings.
type copies map[client.Reading]acks.Set

// noteCopies corrects the record of readings that their vehicles could not save, if a feed's copy was saved or is in doubt.
func (s *Sent) noteCopies(c *city.City, source load.Source, start reading.Second, told copies) {
	seconds := map[reading.Second]bool{}
	for r := range told {
		seconds[r.Second()] = true
	}
	var batch load.StationSecond
	for i, e := range s.Exceptions {
		second := start + reading.Second(e.Second)
		if !seconds[second] {
			continue
		}
		batch.Reset(e.Station, second)
		batch.Part = e.Part
		source(&batch)
		order := sendingOrder(c, &batch)
		statuses := slices.Repeat([]acks.Set{acks.Set(0).With(client.Saved)}, len(order))
		for place := range e.Unsaved.below(len(order)) {
			statuses[order[place]] = told[batch.Readings[order[place]]]
		}
		for place := range e.Doubtful.below(len(order)) {
			statuses[order[place]] = statuses[order[place]].With(client.Unknown)
		}
		s.Exceptions[i] = exceptionOf(e.Station, e.Second, order, statuses)
		s.Exceptions[i].Part, s.Exceptions[i].Ages = e.Part, e.Ages
	}
}
