package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
	"github.com/gridline/gridline/internal/gtfs"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/lease"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/readfile"
)

type gtfsCommand struct {
	Feed        *url.URL          `arg:"" help:"URL of the feed of vehicle positions, in protobuf form."`
	Header      map[string]string `env:"GRIDLINE_FEED_HEADER" mapsep:"\n" placeholder:"NAME=VALUE" help:"A header for the feed's server, such as its key. The variable takes one on each line."`
	Every       time.Duration     `default:"5s" help:"Time between polls. Keep within what the feed's terms allow."`
	Fleet       string            `help:"A name that keeps this feed's vehicle ids apart from others. By default the feed's host and path."`
	SpeedUnit   string            `enum:",mps,kmh,mph,knots" default:"" placeholder:"UNIT" help:"mps, kmh, mph or knots. Without it nothing is sent: the speeds are measured against the positions, and the command to run is printed."`
	Class       string            `enum:",other,car,truck,bus,tram,motorcycle,bicycle" default:"" placeholder:"CLASS" help:"The class of the feed's vehicles, such as bus or tram. The queries of routes count no vehicle without one."`
	TagPrefix   string            `help:"Goes before each route id in the readings' tags, to keep two agencies' routes apart. Give add-routes the same."`
	DeriveSpeed bool              `help:"Take a feed that has no speeds at all, with the straight-line mean since each vehicle's last report. It needs no unit."`
	FeedTime    bool              `help:"Give the feed's time to reports that have none. A vehicle that has fallen silent then counts again in each new feed."`
	TrustSpeeds bool              `help:"Take speeds that are far too high or low for the ways that the vehicles cover."`
	thinFlag    `embed:""`
	Polls       int `help:"Stop after this many polls, and fail if one of them does."`

	Station       []string `placeholder:"URL" group:"Finding the cluster" help:"Stations to send to. By default any of the cluster's."`
	flags.Cluster `embed:""`
	jsonFlag      `embed:""`
}

func (c *gtfsCommand) Validate() error {
	if c.Feed != nil && c.Feed.Scheme != "http" && c.Feed.Scheme != "https" {
		return errors.New("the feed's URL must begin with http:// or https://")
	}
	if c.Every < 100*time.Millisecond {
		return errors.New("--every must be at least 100ms")
	}
	return c.checkThin()
}

func (c *gtfsCommand) Run(ctx context.Context) error {
	bridge := &gtfs.Bridge{
		URL: c.Feed.String(), Header: http.Header{}, Fleet: cmp.Or(c.Fleet, c.Feed.Host+c.Feed.Path),
		TagPrefix: c.TagPrefix, DeriveSpeed: c.DeriveSpeed, FeedTime: c.FeedTime, TrustSpeeds: c.TrustSpeeds, MPSPerUnit: readfile.MPSPerUnit[c.SpeedUnit],
	}
	bridge.Thinner.Every = c.Thin
	bridge.Class, _ = reading.ParseClass(c.Class)
	for name, value := range c.Header {
		bridge.Header.Set(name, value)
	}
	if !bridge.Measures() {
		if err := c.send(ctx, bridge); err != nil || !bridge.Measures() {
			return err
		}
	}
	return c.measure(ctx, bridge)
}

// send returns early if a feed whose speeds were to be derived turns out to state some.
func (c *gtfsCommand) send(ctx context.Context, bridge *gtfs.Bridge) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sender, resender, leases, err := c.senders(ctx)
	if err != nil {
		return err
	}
	defer sender.Close()
	defer resender.Close()
	bridge.Send, bridge.Resend = sender.Send, resender.Send
	if c.Polls == 0 { // Otherwise it is meant to end.
		bridge.Wait = max(c.Every, time.Second)
		defer sayLeasesLapse(leases)
		go keepLease(ctx, bridge, c.sourceName(), leases)
	}
	began := time.Now()
	return c.poll(ctx, bridge, func(poll gtfs.Poll) (done bool, _ error) {
		if bridge.Measures() {
			return true, nil
		}
		if poll.WrongSinceMS > 0 {
			oldestSaved := began.Add(-slices.Max(sender.Graces()) - time.Second)
			fmt.Fprintln(os.Stderr, wrongUnitWarning(time.UnixMilli(max(poll.WrongSinceMS, oldestSaved.UnixMilli())), time.Now()))
		}
		line := describePoll(poll, slices.Max(sender.Graces()))
		if c.Class == "" && len(poll.Statuses) > 0 {
			line += "; without --class, the queries of routes count none of them"
		}
		return false, c.say(poll, "%s  %s", time.Now().Format(time.TimeOnly), line)
	})
}

// poll hands each poll to take, until that is done or --polls are over.
func (c *gtfsCommand) poll(ctx context.Context, bridge *gtfs.Bridge, take func(gtfs.Poll) (done bool, _ error)) error {
	for polls := 1; ctx.Err() == nil; polls++ {
		poll, err := bridge.Poll(ctx)
		switch {
		case ctx.Err() != nil:
		case err == nil:
			if done, err := take(poll); done || err != nil || polls == c.Polls {
				return err
			}
		case c.Polls > 0 || client.RefusesToken(err):
			return err
		default:
			fmt.Fprintf(os.Stderr, "%s  %v\n", time.Now().Format(time.TimeOnly), err)
		}
		if busy, ok := errors.AsType[*gtfs.BusyError](err); ok {
			bridge.Pause(ctx, busy.Wait)
		}
		load.SleepUntil(ctx, c.pollAfter(bridge.FetchedAt()))
	}
	return nil
}

// pollAfter returns when the next poll is due. Bridges that thin must see the same versions of a feed, or they would keep different reports,
// and both would count. So they poll by the clock, at a part of a second at which a feed's own timer is unlikely to rewrite it.
func (c *gtfsCommand) pollAfter(fetched time.Time) time.Time {
	const offset = 618 * time.Millisecond
	if c.Thin == 0 {
		return fetched.Add(c.Every)
	}
	earliest := fetched.Add(c.Every * 9 / 10)
	return earliest.Add(-offset).Truncate(c.Every).Add(offset + c.Every)
}

// sourceName does not show the feed's path or query, which may hold a key. Several feeds may have one fleet.
func (c *gtfsCommand) sourceName() string {
	return lease.Name("gtfs-"+cmp.Or(c.Fleet, c.Feed.Host), c.Feed.Host+c.Feed.RequestURI())
}

// keepLease renews the feed's lease for as long as the bridge is at work.
func keepLease(ctx context.Context, bridge *gtfs.Bridge, source string, leases *load.Leases) {
	for load.SleepUntil(ctx, time.Now().Add(lease.RenewEvery)) {
		if bridge.AtWork(time.Now()) {
			leases.Renew(ctx, lease.Whole(source))
		}
	}
}

// senders returns a sender for new readings, a sender for the backlog, and the source's leases.
func (c *gtfsCommand) senders(ctx context.Context) (_, _ *client.Sender, _ *load.Leases, _ error) {
	if len(c.Station) > 0 {
		options, err := c.Credentials()
		if err != nil {
			return nil, nil, nil, err
		}
		return twoSenders(c.Station, client.SendOptions{Token: options.Token, TLS: options.TLS})
	}
	options, err := c.Options()
	if err != nil {
		return nil, nil, nil, err
	}
	target, err := load.Discover(ctx, options)
	if err != nil {
		return nil, nil, nil, err
	}
	silence := time.Duration(max(target.City.CommitMS, 500)+150) * time.Millisecond
	sender, resender, leases, err := twoSenders(load.Joined(target.URLs), client.SendOptions{Token: options.Token, TLS: options.TLS, Grace: target.City.Schedule.First(), Silence: silence})
	if err == nil {
		go load.FollowCity(ctx, options, func(c api.City) {
			stations := load.Joined(load.URLsOf(c))
			_, _ = sender.SetStations(stations), resender.SetStations(stations) // given no stations, the senders keep their old list
			leases.SetStations(stations)
		})
	}
	return sender, resender, leases, err
}

func twoSenders(stations []string, options client.SendOptions) (first, second *client.Sender, _ *load.Leases, err error) {
	options.NoHeadingFill = true // The bridge has done it.
	if first, err = client.NewSender(stations, options); err == nil {
		second, err = client.NewSender(stations, options)
	}
	leases := load.NewLeases(stations, options.Token, options.TLS)
	leases.Sender = first
	return first, second, leases, err
}

func describePoll(p gtfs.Poll, longest time.Duration) string {
	if len(p.Statuses)+len(p.Skipped) == 0 {
		return "nothing new"
	}
	parts := []string{fmt.Sprintf("%d vehicles", p.Vehicles)}
	for _, counts := range []map[string]int{p.Statuses, p.Skipped} {
		for _, name := range slices.Sorted(maps.Keys(counts)) {
			parts = append(parts, fmt.Sprintf("%d %s", counts[name], strings.ReplaceAll(name, "_", " ")))
		}
	}
	line := strings.Join(parts, ", ")
	if p.MaxAgeMS > 0 {
		line += fmt.Sprintf("; %.1f s old, %.1f s at most", float64(p.MedianAgeMS)/1000, float64(p.MaxAgeMS)/1000)
		line += lateAdvice(p.Lateness, longest)
	}
	if len(p.WrongUnit) > 0 {
		const mostNamed = 3
		line += fmt.Sprintf("; the unit is wrong for %.40q", p.WrongUnit[:min(len(p.WrongUnit), mostNamed)])
	}
	if p.DerivedSpeeds > 0 {
		line += fmt.Sprintf("; %d speeds derived", p.DerivedSpeeds)
	}
	if p.DerivedHeadings > 0 {
		line += fmt.Sprintf("; %d headings derived", p.DerivedHeadings)
	}
	if p.WithoutRoute > 0 {
		line += fmt.Sprintf("; %d name no route, so no query for one counts them", p.WithoutRoute)
	}
	if p.WithoutHeading > 0 {
		line += fmt.Sprintf("; %d have no heading, so no query for a direction counts them", p.WithoutHeading)
	}
	line += unequalAdvice(p.Unequal)
	for _, name := range slices.Sorted(maps.Keys(pollAdvice)) {
		if p.Skipped[name]+p.Statuses[name] > 0 {
			line += " (" + pollAdvice[name] + ")"
		}
	}
	return line
}

// pollAdvice explains the outcomes whose names do not say enough.
var pollAdvice = map[string]string{
	gtfs.NoVehicle:          "this feed has trip updates or alerts: give the URL of the vehicle positions",
	gtfs.NoSpeed:            "the feed has no speeds, or only 0: see --derive-speed",
	gtfs.WrongUnit:          "their speeds are far too high or low for the way that they cover: give the right --speed-unit, or --trust-speeds if they are right",
	gtfs.NoTime:             "a report needs a time of its own: see --feed-time",
	gtfs.TooSeldom:          "no speed is derived from reports that are over two minutes apart",
	gtfs.Jump:               "no speed is derived from a position that no vehicle could have reached",
	gtfs.NoID:               "no speed can be derived for a vehicle without an id or a licence plate",
	gtfs.NoFixTime:          "no speed can be derived, since the feed gives its own time for positions that are older",
	client.Invalid.String(): "invalid ones are outside the city",
	client.Early.String():   "early ones are stamped over 5 s ahead of the cluster's clock",
}
