package kafka

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
)

const (
	// standIns is how many other stations are tried when the nearest one fails.
	standIns = 4
	// The pause before shed readings are sent again doubles each time, so that they add little to an overload.
	firstPause, longestPause = 2 * time.Second, 8 * time.Second
	// watchEvery is how often the cluster is asked whether the city has gained a grace.
	watchEvery = 5 * time.Second
)

// Stations sends each reading to the home of its cell, so that no station has to forward a whole city's readings.
type Stations struct {
	city    *city.City
	senders map[city.StationID]*client.Sender

	added        atomic.Pointer[schedule.Schedule] // the city's graces, once some have been added
	stopWatching func()
}

// Connect asks a cluster where its stations are.
func Connect(ctx context.Context, options client.Options) (*Stations, error) {
	target, err := load.Discover(ctx, options)
	if err != nil {
		return nil, err
	}
	s := &Stations{city: target.City, senders: map[city.StationID]*client.Sender{}}
	urlOf := map[city.StationID]string{}
	for i, station := range s.city.Stations {
		urlOf[station.ID] = target.URLs[i]
	}
	sending := client.SendOptions{ReportGrace: true, Grace: s.city.Schedule.First(), Token: options.Token, TLS: options.TLS, Silence: time.Duration(s.city.CommitMS+150) * time.Millisecond}
	for _, station := range s.city.Stations {
		urls := []string{urlOf[station.ID]}
		for _, other := range s.city.Nearest(station.ID, standIns) {
			urls = append(urls, urlOf[other])
		}
		if s.senders[station.ID], err = client.NewSender(slices.DeleteFunc(urls, func(url string) bool { return url == "" }), sending); err != nil {
			return nil, err
		}
	}
	apiClient, err := client.New(options)
	if err != nil {
		return nil, err
	}
	ctx, s.stopWatching = context.WithCancel(ctx)
	go s.watchGraces(ctx, apiClient)
	return s, nil
}

func (s *Stations) watchGraces(ctx context.Context, apiClient *client.Client) {
	defer apiClient.Close()
	for load.SleepUntil(ctx, time.Now().Add(watchEvery)) {
		if c, err := apiClient.City(ctx); err == nil && len(c.LaterGracesMS) > len(s.Schedule().Later()) {
			if times, err := schedule.New(c.GraceMS, c.ResendHorizonS, c.RetentionS).With(c.LaterGracesMS, 0); err == nil {
				s.added.Store(&times)
			}
		}
	}
}

// Schedule returns the city's graces.
func (s *Stations) Schedule() schedule.Schedule { return *cmp.Or(s.added.Load(), &s.city.Schedule) }

// oldestUseful is the time, in Unix milliseconds, before which every second's last grace has surely ended.
func (s *Stations) oldestUseful() int64 {
	return s.Schedule().OpenInAny(time.Now().Add(-clockMargin).UnixMilli()).Millis()
}

// Close ends the connections.
func (s *Stations) Close() {
	s.stopWatching()
	for _, sender := range s.senders {
		sender.Close()
	}
}

// send returns when the readings are settled or ctx ends, and reports whether they are: each has a final status, or can no longer be saved.
// Meanwhile it tells done how many more it has finished with. Its only error is that the token is refused.
func (s *Stations) send(ctx context.Context, readings []reading.Reading, tally *Tally, done func(int)) (settled bool, err error) {
	byHome := map[city.StationID][]reading.Reading{}
	for _, r := range readings {
		if !s.city.Grid.Box.Contains(r.Position) {
			tally.add(Outside, 1)
			done(1)
			continue
		}
		cell, _, _ := s.city.Grid.Locate(r.Position)
		home := s.city.Home(cell)
		byHome[home] = append(byHome[home], r)
	}
	var sending errgroup.Group
	var unsettled atomic.Bool
	for home, readings := range byHome {
		sending.Go(func() error {
			defer done(len(readings))
			left, err := s.settle(ctx, s.senders[home], readings, tally)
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

// settle sends readings, and sends those that were shed again for as long as they can count. It returns how many still could when it had to stop.
// A backlog is read far faster than stations can take it, so they shed some of it even if they have room for the feed.
func (s *Stations) settle(ctx context.Context, sender *client.Sender, readings []reading.Reading, tally *Tally) (left int, err error) {
	for longest := firstPause; ; longest = min(2*longest, longestPause) {
		sent := time.Now()
		statuses, err := sender.Send(ctx, readings)
		pause := longest/2 + rand.N(longest/2)
		worthSending := s.Schedule().OpenInAny(time.Now().Add(pause).UnixMilli()).Millis()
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
				counts[status]++
				lateness.Note(status, sent.UnixMilli()-readings[i].Time)
			}
		}
		if tally.addStatuses(&counts, lateness, s.Schedule()); len(again) == 0 || err != nil {
			return len(again), err
		}
		readings = again
		load.SleepUntil(ctx, time.Now().Add(pause))
	}
}
