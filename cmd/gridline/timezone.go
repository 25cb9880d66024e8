package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
	"github.com/gridline/gridline/internal/model/wallclock"
)

type timeZoneCommand struct {
	Zone string `arg:"" optional:"" help:"The zone to set, such as Europe/London. Without it, the present one is shown."`
	jsonFlag
	flags.Cluster
}

func (c *timeZoneCommand) Run(ctx context.Context, apiClient *client.Client) (err error) {
	name := c.Zone
	if name != "" {
		err = apiClient.SetTimeZone(ctx, name)
	} else {
		name, err = apiClient.TimeZone(ctx)
	}
	if err != nil {
		return err
	}
	if name == "" {
		return c.say(api.TimeZone{}, "The city has no time zone, so commands use this machine's, and the API and imports use UTC. To give it one: gridline time-zone Europe/London")
	}
	zone, err := wallclock.Zone(name)
	if err != nil {
		return err
	}
	return c.say(api.TimeZone{TimeZone: name}, "The city's time zone is %s, where it is %s.", name, time.Now().In(zone).Format("Mon 15:04"))
}

// zoneFlag chooses the zone of the times that people type and read.
type zoneFlag struct {
	TZ string `name:"tz" env:"GRIDLINE_TZ" placeholder:"ZONE" help:"Time zone, such as Europe/London. By default the city's, or this machine's if it has none."`
}

// commandZone is the zone of this command's times, once it has been chosen.
var commandZone atomic.Pointer[time.Location]

func localZone() *time.Location { return cmp.Or(commandZone.Load(), time.Local) }

// localTime returns an instant as the clocks of the command's zone show it.
func localTime(ms int64) time.Time { return time.UnixMilli(ms).In(localZone()) }

// chooseZone gives the flag its default, and makes its zone the command's. A command calls it before it reads or prints a local time.
func (f *zoneFlag) chooseZone(ctx context.Context, apiClient *client.Client) (err error) {
	isCitys := f.TZ == ""
	if isCitys {
		f.TZ, err = apiClient.TimeZone(ctx)
	}
	if client.StatusOf(err) == http.StatusForbidden {
		fmt.Fprintln(os.Stderr, "This token may not read the city's time zone, so times are this machine's. To choose, give --tz.")
	} else if err != nil {
		return err
	}
	zone, err := f.zone()
	if err != nil {
		return err
	}
	commandZone.Store(zone)
	now := time.Now()
	if isCitys && isTerminal(os.Stderr) && now.In(zone).Format(time.DateTime) != now.Format(time.DateTime) {
		fmt.Fprintf(os.Stderr, "Times are in %s, the city's zone.\n", zone)
	}
	return nil
}

// chooseZoneOf is chooseZone for a command that keeps no client.
func (f *zoneFlag) chooseZoneOf(ctx context.Context, cluster *flags.Cluster) error {
	apiClient, err := cluster.ProvideClient()
	if err != nil {
		return err
	}
	defer apiClient.Close()
	return f.chooseZone(ctx, apiClient)
}

func (f zoneFlag) zone() (*time.Location, error) {
	if f.TZ == "" {
		return time.Local, nil
	}
	zone, err := wallclock.Zone(f.TZ)
	if err != nil {
		return nil, fmt.Errorf("--tz: %w", err)
	}
	return zone, nil
}

// zoneName returns a name by which a gateway knows the zone. Go calls this machine's zone just Local.
func (f zoneFlag) zoneName() (string, error) {
	link, _ := os.Readlink("/etc/localtime")
	_, linked, _ := strings.Cut(link, "zoneinfo/")
	for _, name := range []string{f.TZ, strings.TrimPrefix(os.Getenv("TZ"), ":"), linked} {
		if _, err := time.LoadLocation(name); err == nil && name != "" {
			return name, nil
		}
	}
	if name, _ := time.Now().Zone(); name == "UTC" {
		return name, nil
	}
	return "", errors.New("give --tz, since this machine's time zone has no name")
}
