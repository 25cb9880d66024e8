package kafka

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

const (
	// standIns is how many other stations are tried when the nearest one fails.
	standIns = 4
	// The pause before shed readings are sent again doubles each time, so that they add little to an overload.
	firstPause, longestPause = 2 * time.Second, 8 * time.Second
)

// Stations sends each reading to the home of its cell, so that no station has to forward a whole city's readings.
type Stations struct {
	city    *city.City
	senders map[city.StationID]*client.Sender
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
	sending := client.SendOptions{Grace: s.city.Schedule.First(), Token: options.Token, TLS: options.TLS, Silence: time.Duration(s.city.CommitMS+150) * time.Millisecond}
	for _, station := range s.city.Stations {
		urls := []string{urlOf[station.ID]}
		for _, other := range s.city.Nearest(station.ID, standIns) {
			urls = append(urls, urlOf[other])
		}
		if s.senders[station.ID], err = client.NewSender(slices.DeleteFunc(urls, func(url string) bool { return url == "" }), sending); err != nil {
			return nil, err
		}
	}
	return s, nil
}

// Close ends the connections.
func (s *Stations) Close() {
	for _, sender := range s.senders {
		sender.Close()
	}
}

// lastGrace is for how long after its second a reading can still be saved.
func (s *Stations) lastGrace() time.Duration {
	times := s.city.Schedule
	return time.Duration(times.GraceMS(times.Last().Delay)) * time.Millisecond
}

// send returns when the readings are settled or ctx ends. Its only error is that the token is refused.
func (s *Stations) send(ctx context.Context, readings []reading.Reading, tally *Tally) error {
	byHome := map[city.StationID][]reading.Reading{}
	for _, r := range readings {
		if !s.city.Grid.Box.Contains(r.Position) {
			tally.add(Outside, 1)
			continue
		}
		cell, _, _ := s.city.Grid.Locate(r.Position)
		home := s.city.Home(cell)
		byHome[home] = append(byHome[home], r)
	}
	var sending errgroup.Group
	for home, readings := range byHome {
		sending.Go(func() error {
			if err := s.settle(ctx, s.senders[home], readings, tally); client.RefusesToken(err) {
				return err
			}
			return nil
		})
	}
	return sending.Wait()
}

// settle sends readings, and sends those that were shed again for as long as they can count.
// A backlog is read far faster than stations can take it, so they shed some of it even if they have room for the feed.
func (s *Stations) settle(ctx context.Context, sender *client.Sender, readings []reading.Reading, tally *Tally) error {
	for longest := firstPause; ; longest = min(2*longest, longestPause) {
		statuses, err := sender.Send(ctx, readings)
		pause := longest/2 + rand.N(longest/2)
		openAfterPause := s.city.Schedule.OpenInAny(time.Now().Add(pause).UnixMilli())
		var again []reading.Reading
		final := make([]reading.Status, 0, len(statuses))
		for i, status := range statuses {
			if status == reading.Shed && err == nil && readings[i].Second() >= openAfterPause {
				again = append(again, readings[i])
			} else {
				final = append(final, status)
			}
		}
		if tally.addStatuses(final); len(again) == 0 {
			return err
		}
		readings = again
		load.SleepUntil(ctx, time.Now().Add(pause))
	}
}
