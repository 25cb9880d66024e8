package kafka

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
)

const (
	// ownStations is how many, from all over the city, take the readings of a shard whose usual stations cannot be reached.
	ownStations = 9
	// The pause before shed readings are sent again doubles each time, so that they add little to an overload.
	firstPause, longestPause = 2 * time.Second, 8 * time.Second
)

// Stations sends each reading to the writer of its shard, so that no station has to forward a whole city's readings.
type Stations struct {
	Leases *load.Leases

	city   *city.City
	sender *client.Sender

	raised       atomic.Pointer[schedule.Schedule] // the city's times, once late_s has been raised
	stopWatching func()
}

// Connect asks a cluster where its stations are, and goes on asking until Close.
func Connect(ctx context.Context, options client.Options) (*Stations, error) {
	target, err := load.Discover(ctx, options)
	if err != nil {
		return nil, err
	}
	s := &Stations{city: target.City, Leases: load.NewLeases(nil, options.Token, options.TLS)}
	sending := client.SendOptions{NoHeadingFill: true, ReportGrace: true, Grace: s.city.Schedule.First(), Token: options.Token, TLS: options.TLS, Silence: time.Duration(s.city.CommitMS+150) * time.Millisecond}
	if s.sender, err = client.NewSender(spread(load.Joined(target.URLs)), sending); err != nil {
		return nil, err
	}
	s.Leases.Sender = s.sender
	s.follow(target.Described)
	ctx, s.stopWatching = context.WithCancel(ctx)
	go load.FollowCity(ctx, options, s.follow)
	return s, nil
}

// spread returns at most ownStations of some URLs, from all over their list.
func spread(urls []string) (some []string) {
	n := min(len(urls), ownStations)
	for i := range n {
		some = append(some, urls[i*len(urls)/n])
	}
	return some
}

// follow adopts the city's new addresses and late_s.
func (s *Stations) follow(c api.City) {
	urls := load.Joined(load.URLsOf(c))
	s.Leases.SetStations(urls)
	_ = s.sender.SetStations(spread(urls)) // Given no stations, the sender keeps its old list.
	_ = s.sender.SetCity(c)                // On an error, the sender keeps the old city.
	if times := s.Schedule(); reading.Second(c.LateS) > times.Late() {
		s.raised.Store(new(times.Raised(reading.Second(c.LateS), 0)))
	}
}

// Schedule returns the city's times.
func (s *Stations) Schedule() schedule.Schedule { return *cmp.Or(s.raised.Load(), &s.city.Schedule) }

// oldestUseful is the time, in Unix milliseconds, before which every reading is surely too late.
func (s *Stations) oldestUseful() int64 {
	return s.savableAt(time.Now().Add(-clockMargin))
}

// savableAt returns the time, in Unix milliseconds, of the oldest reading that could still be saved if it were sent at t.
func (s *Stations) savableAt(t time.Time) int64 {
	times := s.Schedule()
	return (times.Open(t.UnixMilli()) - times.Late()).Millis()
}

// Close ends the connections.
func (s *Stations) Close() {
	s.stopWatching()
	s.sender.Close()
}

// homeOf returns the shard of a reading's position, which this package calls its home, or false if that is outside the city.
func (s *Stations) homeOf(r reading.Reading) (home city.StationID, inside bool) {
	if !s.city.Grid.Box.Contains(r.Position) {
		return 0, false
	}
	cell, _, _ := s.city.Grid.Locate(r.Position)
	return s.city.Shard(cell), true
}

func (s *Stations) withoutOutside(readings []reading.Reading, tally *Tally) []reading.Reading {
	inside := slices.DeleteFunc(readings, func(r reading.Reading) bool { return !s.city.Grid.Box.Contains(r.Position) })
	tally.add(Outside, int64(len(readings)-len(inside)))
	return inside
}

// send returns when the readings are settled or ctx ends, and reports whether they are settled: each has a final status, or can no longer
// be saved. For each home it calls pending with the number of readings when it begins, and with minus that number when it has finished with
// them. Its only error is that the token is refused.
func (s *Stations) send(ctx context.Context, readings []reading.Reading, tally *Tally, pending func(city.StationID, int)) (settled bool, err error) {
	byHome := map[city.StationID][]reading.Reading{}
	for _, r := range readings {
		home, _ := s.homeOf(r)
		byHome[home] = append(byHome[home], r)
	}
	var sending errgroup.Group
	var unsettled atomic.Bool
	for home, readings := range byHome {
		pending(home, len(readings))
		sending.Go(func() error {
			defer pending(home, -len(readings))
			left, err := s.settle(ctx, readings, tally)
			if left > 0 {
				unsettled.Store(true)
			}
			if client.RefusesToken(err) {
				return err
			}
			return nil
		})
	}
	err = sending.Wait()
	return !unsettled.Load(), err
}

// settle sends readings, and resends shed readings for as long as they can still count. It returns how many could still count when it had to
// stop. A backlog is read far faster than stations can take it, so they shed some of it even if they have room for the feed.
func (s *Stations) settle(ctx context.Context, readings []reading.Reading, tally *Tally) (left int, err error) {
	for longest := firstPause; ; longest = min(2*longest, longestPause) {
		sent := time.Now()
		statuses, err := s.sender.Send(ctx, readings)
		pause := longest/2 + rand.N(longest/2)
		worthSending := s.savableAt(time.Now().Add(pause))
		if err != nil {
			worthSending = s.oldestUseful()
		}
		var again []reading.Reading
		var counts statusCounts
		var lateness schedule.Lateness
		for i, status := range statuses {
			if (status == reading.Shed || status == reading.Unknown) && readings[i].Time >= worthSending {
				again = append(again, readings[i])
			} else {
				counts.add(status)
				lateness.Note(status, sent.UnixMilli()-readings[i].Time)
			}
		}
		tally.addStatuses(&counts, lateness, s.Schedule())
		if len(again) == 0 || err != nil {
			return len(again), err
		}
		readings = again
		load.SleepUntil(ctx, time.Now().Add(pause))
	}
}
