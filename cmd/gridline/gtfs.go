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
	Class       string            `default:"other" enum:"other,car,truck,bus,tram,motorcycle,bicycle" help:"The class of the feed's vehicles, such as bus or tram."`
	DeriveSpeed bool              `help:"Take a feed that has no speeds at all, with the straight-line mean since each vehicle's last report."`
	SpeedUnit   string            `enum:",mps,kmh,mph,knots" default:"" placeholder:"UNIT" help:"mps, kmh, mph or knots. By default mps, as the standard says, and the first reports wait until the next confirm that."`
	TrustSpeeds bool              `help:"Take speeds that are far too high for the ways that the vehicles cover."`
	Polls       int               `help:"Stop after this many polls, and fail if one of them does."`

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
	return nil
}

func (c *gtfsCommand) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sender, resender, leases, err := c.senders(ctx)
	if err != nil {
		return err
	}
	defer sender.Close()
	defer resender.Close()
	bridge := &gtfs.Bridge{
		URL: c.Feed.String(), Header: http.Header{}, Fleet: cmp.Or(c.Fleet, c.Feed.Host+c.Feed.Path),
		DeriveSpeed: c.DeriveSpeed, TrustSpeeds: c.TrustSpeeds, MPSPerUnit: readfile.MPSPerUnit[c.SpeedUnit], Send: sender.Send, Resend: resender.Send,
	}
	if c.Polls == 0 { // Otherwise it is meant to end.
		bridge.Wait = max(c.Every, time.Second)
		defer sayLeasesLapse(leases)
		go keepLease(ctx, bridge, c.sourceName(), leases)
	}
	bridge.MayHold = func() time.Duration { return c.mayHold(ctx, sender) }
	bridge.Class, _ = reading.ParseClass(c.Class)
	for name, value := range c.Header {
		bridge.Header.Set(name, value)
	}
	defer flushBridge(ctx, bridge)
	for polls := 1; ctx.Err() == nil; polls++ {
		if polls == c.Polls {
			bridge.MayHold = nil
		}
		poll, err := bridge.Poll(ctx)
		switch {
		case ctx.Err() != nil:
		case err == nil:
			if err := c.say(poll, "%s  %s", time.Now().Format(time.TimeOnly), describePoll(poll, slices.Max(sender.Graces()))); err != nil || polls == c.Polls {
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
		load.SleepUntil(ctx, bridge.FetchedAt().Add(c.Every))
	}
	return nil
}

// flushBridge goes on for a few seconds even if ctx has ended.
func flushBridge(ctx context.Context, bridge *gtfs.Bridge) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 5*time.Second)
	defer cancel()
	if err := bridge.Flush(ctx); err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
}

// mayHold returns the age up to which a reading can wait for another poll, with half of its last grace left for an outage.
func (c *gtfsCommand) mayHold(ctx context.Context, sender *client.Sender) time.Duration {
	const margin = 5 * time.Second
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_ = sender.Connect(ctx) // Until it knows of the later graces, nothing is held.
	last := slices.Max(sender.Graces())
	return last - max(margin, last/2) - c.Every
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

// senders returns one for new readings, and one for the backlog.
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
			_, _ = sender.SetStations(stations), resender.SetStations(stations) // with none, they keep the old ones
			leases.SetStations(stations)
		})
	}
	return sender, resender, leases, err
}

func twoSenders(stations []string, options client.SendOptions) (first, second *client.Sender, _ *load.Leases, err error) {
	if first, err = client.NewSender(stations, options); err == nil {
		second, err = client.NewSender(stations, options)
	}
	leases := load.NewLeases(stations, options.Token, options.TLS)
	leases.Sender = first
	return first, second, leases, err
}

func describePoll(p gtfs.Poll, lastGrace time.Duration) string {
	if len(p.Statuses)+len(p.Skipped)+p.Held == 0 {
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
		line += lateAdvice(p.Lateness, lastGrace)
	}
	if p.Held > 0 {
		line += fmt.Sprintf("; %d held until the next reports show the unit of their speeds, which --speed-unit would settle", p.Held)
	}
	if p.DerivedSpeeds > 0 {
		line += fmt.Sprintf("; %d speeds derived", p.DerivedSpeeds)
	}
	if p.DerivedHeadings > 0 {
		line += fmt.Sprintf("; %d headings derived", p.DerivedHeadings)
	}
	if p.WithoutHeading > 0 {
		line += fmt.Sprintf("; %d have no heading, so no query for a direction counts them", p.WithoutHeading)
	}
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
	gtfs.WrongUnit:          "the feed's speeds are far too high for the way that its vehicles cover: give the right --speed-unit, or --trust-speeds if they are right",
	gtfs.NoID:               "no speed can be derived for a vehicle without an id or a licence plate",
	gtfs.NoFixTime:          "no speed can be derived, since the feed gives its own time for positions that are older",
	client.Invalid.String(): "invalid ones are outside the city",
	client.Early.String():   "early ones are stamped over 5 s ahead of the cluster's clock",
}
