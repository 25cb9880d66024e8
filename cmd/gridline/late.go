package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
	"github.com/gridline/gridline/internal/model/schedule"
)

type lateCommand struct {
	Show  lateShowCommand  `cmd:"" default:"withargs" help:"Say how late a reading may be."`
	Raise lateRaiseCommand `cmd:"" help:"Allow later readings."`
}

type lateShowCommand struct {
	zoneFlag
	jsonFlag
	flags.Cluster
}

func (c *lateShowCommand) Run(ctx context.Context, apiClient *client.Client) error {
	if err := c.chooseZone(ctx, apiClient); err != nil {
		return err
	}
	late, err := apiClient.Late(ctx)
	if err != nil {
		return err
	}
	return c.say(late, "%s", describeLate(late))
}

func describeLate(late api.Late) string {
	switch span := graceSpan(1000 * late.LateS); {
	case late.LateS == 0:
		return "late_s is 0: a reading must come before its second is sealed. To allow later ones: gridline late raise 2m"
	case late.FromMS == 0:
		return fmt.Sprintf("Readings may be %v late, but not yet: some group has not taken that up (see gridline status).", span)
	default:
		return fmt.Sprintf("Readings may be %v late, if they were taken from %s on.", span, localTime(late.FromMS).Format(time.DateTime))
	}
}

type lateRaiseCommand struct {
	Late graceSpan `arg:"" help:"How late a reading may be, such as 30s, 2m or 1h."`
	lateShowCommand
}

func (*lateRaiseCommand) Help() string {
	return `This raises the city's late_s, to at most 6h. It cannot be lowered again, and a shorter one changes nothing.
A late reading counts in the next answer. Answers come no later than before, unless their query waits.
If a group is down, the command says "not yet", and the other groups use the new value meanwhile. "gridline graces add" and "init --graces" set late_s to their largest value.

  gridline late raise 10m`
}

func (c *lateRaiseCommand) Run(ctx context.Context, apiClient *client.Client) error {
	if err := c.chooseZone(ctx, apiClient); err != nil {
		return err
	}
	if int64(c.Late) > schedule.MaxDelay.Millis() {
		return fmt.Errorf("%v is too long: a reading can be at most %v late", c.Late, graceSpan(schedule.MaxDelay.Millis()))
	}
	late, err := raiseLate(ctx, apiClient, c.Late.seconds())
	if err != nil {
		return err
	}
	return c.say(late, "%s", describeLate(late))
}

// raiseLate asks again while some group has not taken the raise up, since each request waits only some seconds.
func raiseLate(ctx context.Context, apiClient *client.Client, seconds int) (late api.Late, err error) {
	for try := 0; try < 5 && err == nil && late.FromMS == 0; try++ {
		late, err = apiClient.RaiseLate(ctx, seconds)
	}
	return late, err
}

// gracesCommand states the same setting as lengths from a second's end.
type gracesCommand struct {
	List gracesListCommand `cmd:"" default:"withargs" help:"List grace_ms, and late_s together with it."`
	Add  gracesAddCommand  `cmd:"" help:"Raise late_s to the largest of some lengths."`
}

type gracesListCommand lateShowCommand

func (c *gracesListCommand) Run(ctx context.Context, apiClient *client.Client) error {
	if err := c.chooseZone(ctx, apiClient); err != nil {
		return err
	}
	graces, err := apiClient.Graces(ctx)
	if err != nil {
		return err
	}
	return c.print(api.Graces{Graces: graces}, func(w *tabwriter.Writer) {
		fmt.Fprintln(w, "GRACE\tGRACE_MS\tFOR READINGS TAKEN FROM")
		for _, g := range graces {
			from := localTime(g.FromMS).Format(time.DateTime)
			if g.FromMS == 0 {
				from = "not yet: some group has not taken it up (see gridline status)"
			}
			fmt.Fprintf(w, "%v\t%d\t%s\n", graceSpan(g.GraceMS), g.GraceMS, from)
		}
	})
}

type gracesAddCommand struct {
	Graces []graceSpan `arg:"" name:"grace" help:"How late a reading may be, such as 30s, 2m or 1h."`
	gracesListCommand
}

func (c *gracesAddCommand) Run(ctx context.Context, apiClient *client.Client) error {
	graces, err := apiClient.AddGraces(ctx, int(slices.Max(c.Graces)))
	if err == nil && graces[len(graces)-1].FromMS == 0 {
		_, err = raiseLate(ctx, apiClient, (graces[len(graces)-1].GraceMS-graces[0].GraceMS)/1000)
	}
	if err != nil {
		return err
	}
	return c.gracesListCommand.Run(ctx, apiClient)
}

// A graceSpan is a length of time in milliseconds, typed as 30s, 30.5s or 2m. It needs its unit, since the API's are milliseconds and a mistake is for good.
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

func (g graceSpan) seconds() int { return (int(g) + 999) / 1000 }

// graceFlag makes queries wait for late readings.
type graceFlag struct {
	Grace graceSpan `name:"wait" aliases:"grace" placeholder:"30s" help:"Wait so long for late readings before each answer, up to the city's late_s. Without it they still count, in the windows that are answered after they arrive."`
}

// graceMS rounds the flag up to the city's grace_ms plus whole seconds.
func (f graceFlag) graceMS(ctx context.Context, apiClient *client.Client) (int, error) {
	if f.Grace == 0 {
		return 0, nil
	}
	graces, err := apiClient.Graces(ctx)
	if err != nil {
		return 0, err
	}
	first := graces[0].GraceMS
	wait := graceSpan(1000 * max(0, f.Grace-graceSpan(first)).seconds())
	if late := graceSpan(graces[len(graces)-1].GraceMS - first); wait > late {
		return 0, fmt.Errorf("a query cannot wait for %v: this city takes readings only up to %v late; to allow more: gridline late raise %[1]v", wait, late)
	}
	return first + int(wait), nil
}

// lateAdvice says how a source's late readings could be saved, in a city that takes readings
// up to longest after their second. It is empty if no raise would help.
func lateAdvice(l schedule.Lateness, longest time.Duration) string {
	late, ok := l.FittingLate(longest)
	if !ok {
		return ""
	}
	return fmt.Sprintf(" (to save readings that are %v old: gridline late raise %v)", graceSpan(1000*graceSpan(l.LateAgeMS).seconds()), graceSpan(late.Milliseconds()))
}

// delayedNote says how many of the saved readings were delayed.
func delayedNote(delayed map[int]int64) string {
	var all int64
	for _, n := range delayed {
		all += n
	}
	if all == 0 {
		return ""
	}
	return fmt.Sprintf(" (%d delayed)", all)
}
