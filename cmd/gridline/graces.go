package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
	"github.com/gridline/gridline/internal/model/schedule"
)

type gracesCommand struct {
	List gracesListCommand `cmd:"" default:"withargs" help:"List the city's graces."`
	Add  gracesAddCommand  `cmd:"" help:"Add later graces, so that later readings are saved."`
}

type gracesListCommand struct {
	zoneFlag
	jsonFlag
	flags.Cluster
}

func (c *gracesListCommand) Run(ctx context.Context, apiClient *client.Client) error {
	if err := c.chooseZone(ctx, apiClient); err != nil {
		return err
	}
	graces, err := apiClient.AllGraces(ctx)
	if err != nil {
		return err
	}
	return c.print(api.ListGraces(graces), graceTable(graces))
}

type gracesAddCommand struct {
	Graces []graceSpan `arg:"" name:"grace" help:"How late a reading may be, such as 30s, 2m or 1h."`
	zoneFlag
	jsonFlag
	flags.Cluster
}

func (*gracesAddCommand) Help() string {
	return `A reading is saved in the first grace that has not ended. Answers come no later than before, unless their query waits for a later grace.
A city can have six later graces, of up to 6h. None can be removed, so add few, and far apart:

  gridline graces add 5s 30s 2m 1h`
}

func (c *gracesAddCommand) Run(ctx context.Context, apiClient *client.Client) error {
	if err := c.chooseZone(ctx, apiClient); err != nil {
		return err
	}
	isPending := func(g api.Grace) bool { return g.FromMS == 0 }
	graces, err := apiClient.AddGraces(ctx, millisOf(c.Graces)...)
	for try := 0; try < 4 && err == nil && slices.ContainsFunc(graces, isPending); try++ { // Each waits some seconds for the groups.
		graces, err = apiClient.AddGraces(ctx, millisOf(c.Graces)...)
	}
	if err != nil {
		return err
	}
	return c.print(api.ListGraces(graces), graceTable(graces))
}

func graceTable(graces []api.Grace) func(*tabwriter.Writer) {
	return func(w *tabwriter.Writer) {
		fmt.Fprintln(w, "GRACE\tGRACE_MS\tFOR READINGS TAKEN FROM")
		for _, g := range graces {
			from := localTime(g.FromMS).Format(time.DateTime)
			if g.FromMS == 0 {
				from = "not yet: some group has not taken it up (see gridline status)"
			}
			fmt.Fprintf(w, "%v\t%d\t%s\n", graceSpan(g.GraceMS), g.GraceMS, from)
		}
	}
}

// A graceSpan is the length of a grace in milliseconds, typed as 30s, 30.5s or 2m. It needs its unit, since the API's are milliseconds and a mistake is for good.
type graceSpan int

func (g *graceSpan) UnmarshalText(text []byte) error {
	d, err := time.ParseDuration(string(text))
	if err != nil || d < time.Millisecond {
		return fmt.Errorf("%q is not a length of time with a unit, such as 30s, 2m or 1h", text)
	}
	*g = graceSpan(d.Milliseconds())
	return nil
}

func (g graceSpan) String() string {
	text := (time.Duration(g) * time.Millisecond).String()
	return strings.Replace(strings.Replace(text, "m0s", "m", 1), "h0m", "h", 1)
}

// millisOf returns graces in ascending milliseconds.
func millisOf(graces []graceSpan) (millis []int) {
	for _, g := range graces {
		millis = append(millis, int(g))
	}
	slices.Sort(millis)
	return millis
}

func listGraces(graces []api.Grace) string {
	var names []string
	for _, g := range graces {
		names = append(names, graceSpan(g.GraceMS).String())
	}
	return strings.Join(names, ", ")
}

// graceFlag makes queries wait for a later grace.
type graceFlag struct {
	Grace graceSpan `placeholder:"30s" help:"Wait so long for late readings before each answer. It is one of those that \"gridline graces\" lists, by default the first."`
}

// graceMS rounds the flag up as a grace is rounded when it is added, so that the same words name it in both places.
func (f graceFlag) graceMS(ctx context.Context, apiClient *client.Client) (int, error) {
	if f.Grace == 0 {
		return 0, nil
	}
	graces, err := apiClient.AllGraces(ctx)
	if err != nil {
		return 0, err
	}
	for _, g := range graces {
		if over := g.GraceMS - int(f.Grace); over >= 0 && over < 1000 {
			return g.GraceMS, nil
		}
	}
	return 0, fmt.Errorf("--grace: this city has only %s; to add another: gridline graces add %v", listGraces(graces), f.Grace)
}

// lateAdvice says how a source's late readings could be saved, in a city with some last grace. It is empty if no grace would help.
func lateAdvice(l schedule.Lateness, last time.Duration) string {
	grace, ok := l.FittingGrace(last)
	if !ok {
		return ""
	}
	return fmt.Sprintf(" (to save readings that are %v old: gridline graces add %v)", graceSpan((l.LateAgeMS+999)/1000*1000), graceSpan(grace.Milliseconds()))
}

// delayedNote says how many of the saved readings were in each later grace, given their numbers by grace_ms.
func delayedNote(delayed map[int]int64) string {
	var parts []string
	for _, ms := range slices.Sorted(maps.Keys(delayed)) {
		parts = append(parts, fmt.Sprintf("%d within %v", delayed[ms], graceSpan(ms)))
	}
	if len(parts) == 0 {
		return ""
	}
	return " (delayed: " + strings.Join(parts, ", ") + ")"
}
