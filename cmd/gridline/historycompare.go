package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
	"github.com/gridline/gridline/internal/model/wallclock"
)

type historyCompareCommand struct {
	binFlags
	Before flags.Period `required:"" placeholder:"FROM..TO" help:"The first period, such as 2027-03-01..2027-03-08 or 14d..7d. Its end is not part of it."`
	After  flags.Period `required:"" placeholder:"FROM..TO" help:"The second period."`
}

func (*historyCompareCommand) Help() string {
	return `The true change is always within the brackets. They cover the error of the sketches, and not the chance that one week differs from another. Example:

  gridline history compare high-street --before 2027-03-01..2027-03-08 --after 2027-03-15..2027-03-22 --days mon-fri -p 85`
}

// A comparison is one percentile of one step, in both periods.
type comparison struct {
	Query   string     `json:"query"`
	Step    int        `json:"step"`
	Before  api.Answer `json:"before"`
	After   api.Answer `json:"after"`
	Change  *api.Value `json:"change,omitempty"`
	Verdict string     `json:"verdict"`
}

const (
	tooClose    = "cannot tell"
	dataMissing = "data is missing"
	mixed       = "mixed with another road"
	otherHours  = "not the same hours"

	// A period has rush hours and nights, so a verdict needs all of it, but for a restart or two. The page has the same figure.
	wholePeriod = 0.999
	// A smaller change, in m/s, is under 0.1 km/h, and does not show in the figures.
	leastChange = 0.03
)

func (c *historyCompareCommand) Run(ctx context.Context, apiClient *client.Client) error {
	queries, err := c.chooseQueries(ctx, apiClient)
	if err != nil {
		return err
	}
	zone, err := c.zone()
	if err != nil {
		return err
	}
	cut, alike := c.cutAlike(time.Now().Add(-unwrittenFor).Truncate(time.Second).In(zone))
	before, err := c.fetch(ctx, apiClient, queries, c.Before.From, c.Before.To)
	if err != nil {
		return fmt.Errorf("--before: %w", err)
	}
	after, err := c.fetch(ctx, apiClient, queries, c.After.From, c.After.To)
	if err != nil {
		return fmt.Errorf("--after: %w", err)
	}
	if err := c.checkPairs(before, after); err != nil {
		return fmt.Errorf("%w, so they cannot be set side by side", err)
	}
	var all []comparison
	t, err := c.newTable(queries)
	if err != nil {
		return err
	}
	if cut != "" {
		t.notes = append(t.notes, cut)
	}
	for i := range before {
		for _, row := range compare(&before[i], &after[i]) {
			switch {
			case row.Before.Count == 0 || row.After.Count == 0:
			case t.mixedWith[row.Query] != "":
				row.Verdict = mixed
			case !alike:
				row.Verdict = otherHours
			}
			all = append(all, row)
			t.addComparison(&before[i], &after[i], &row)
		}
	}
	if slices.ContainsFunc(all, func(row comparison) bool { return row.Verdict == tooClose }) {
		t.notes = append(t.notes, `Where it says "`+tooClose+`", the bands are too wide to tell the periods apart. A query with a smaller epsilon has narrower ones.`)
	}
	return c.output(t, map[string]any{"comparisons": all})
}

// cutAlike shortens periods that end after the newest history, and says how. A morning is not like a whole day, so such a period is set
// against just as much of the other, or else loses its last day. It reports false if part of a day would still stand against other hours.
func (c *historyCompareCommand) cutAlike(newest time.Time) (words string, alike bool) {
	const day = 24 * time.Hour
	const partOfADay = "Part of a day can be compared only with a period of the same length. For today, give the dates of today and tomorrow."
	zone, periods := newest.Location(), []*flags.Period{&c.Before, &c.After}
	shown := func(t time.Time) time.Time {
		_, offset := t.Zone()
		return t.UTC().Add(time.Duration(offset) * time.Second)
	}
	start := func(p *flags.Period) time.Time { return shown(p.From.In(zone)) }
	length := func(p *flags.Period) time.Duration { return shown(p.To.In(zone)).Sub(start(p)).Round(time.Second) }
	elapsed := func(p *flags.Period) time.Duration { return shown(newest).Sub(start(p)) }
	shorten := func(p *flags.Period, to time.Duration) { p.To = flags.At(wallclock.Reached(start(p).Add(to), zone)) }
	open := slices.DeleteFunc(slices.Clone(periods), func(p *flags.Period) bool { return !p.To.In(zone).After(newest) })
	least := min(elapsed(&c.Before), elapsed(&c.After))
	switch {
	case len(open) == 0 && c.Hours+c.By == "" && (length(&c.Before) < day) != (length(&c.After) < day):
		return partOfADay, false
	case len(open) == 0 || least <= 0:
		return "", true
	case length(&c.Before) == length(&c.After):
		for _, p := range periods {
			shorten(p, least)
		}
		return fmt.Sprintf("A period has not ended, so only the first %v of both are compared.", least.Truncate(time.Second)), true
	case slices.ContainsFunc(open, func(p *flags.Period) bool { return elapsed(p) < day }):
		return partOfADay, false
	}
	for _, p := range open {
		shorten(p, elapsed(p).Truncate(day))
	}
	return "A period has not ended, so only its whole days are compared.", true
}

// checkPairs makes sure that the steps at the same place in both periods are alike.
func (f *periodFlags) checkPairs(before, after []step) error {
	if !slices.EqualFunc(before, after, func(a, b step) bool { return a.Query == b.Query }) {
		return errors.New("the periods have different numbers of steps")
	}
	zone, _ := f.zone() // it has been checked
	const day = 86400
	onTheClocks := func(s step) int64 {
		_, offset := time.UnixMilli(s.StartMS).In(zone).Zone()
		return s.StartMS/1000 + int64(offset)
	}
	shift := func(i int) int64 { return onTheClocks(after[i]) - onTheClocks(before[i]) }
	for i := range before {
		switch {
		case f.By != "" && before[i].number != after[i].number:
			return errors.New("the periods do not have the same days and hours")
		case f.Step%day != 0 && (shift(i)-shift(0))%day != 0:
			return errors.New("the clocks change within a period, and later steps would be of different hours (--by follows the clocks)")
		}
	}
	return nil
}

func compare(before, after *step) (rows []comparison) {
	row := comparison{Query: before.Query, Step: before.number, Before: before.Answer, After: after.Answer}
	if verdict := compareStandstill(&before.Answer, &after.Answer); verdict != "" {
		row.Verdict = verdict
		return []comparison{row}
	}
	if before.Status != api.OK || after.Status != api.OK {
		row.Verdict = fmt.Sprintf("no figure: %s before, %s after", statusOf(&before.Answer), statusOf(&after.Answer))
		return []comparison{row}
	}
	for i, was := range before.Values[:min(len(before.Values), len(after.Values))] {
		is := after.Values[i]
		row.Change = &api.Value{
			Quantile: was.Quantile, SpeedMPS: hundredths(is.SpeedMPS - was.SpeedMPS), LowMPS: hundredths(is.LowMPS - was.HighMPS), HighMPS: hundredths(is.HighMPS - was.LowMPS),
		}
		switch low, high := row.Change.LowMPS, row.Change.HighMPS; {
		case min(before.Observed, after.Observed) < wholePeriod:
			row.Verdict = dataMissing
		case low > 0 && row.Change.SpeedMPS >= leastChange:
			row.Verdict = "faster"
		case high < 0 && row.Change.SpeedMPS <= -leastChange:
			row.Verdict = "slower"
		case -leastChange < low && high < leastChange:
			row.Verdict = "the same"
		default:
			row.Verdict = tooClose
		}
		rows = append(rows, row)
	}
	return rows
}

// compareStandstill gives the verdict on two periods with traffic of which either was a standstill, and otherwise none.
// The percentiles of such a period are those of the few vehicles that moved, or there are none.
func compareStandstill(before, after *api.Answer) string {
	switch was, is := before.Standstill(), after.Standstill(); {
	case !was && !is || before.Count == 0 || after.Count == 0:
		return ""
	case min(before.Observed, after.Observed) < wholePeriod:
		return dataMissing
	case was && is:
		return "standstill in both"
	case is:
		return "slower: standstill after"
	}
	return "faster: standstill before"
}

func (t *historyTable) addComparison(before, after *step, c *comparison) {
	t.addRow(before)
	if c.Change != nil {
		of := func(a *api.Answer) api.Value {
			return a.Values[slices.IndexFunc(a.Values, func(v api.Value) bool { return v.Quantile == c.Change.Quantile })]
		}
		t.set("percentile", percentileName(c.Change.Quantile))
		t.setSpeed("before", of(&c.Before))
		t.setSpeed("after", of(&c.After))
		t.setSpeed("change", *c.Change)
	}
	compared := before.Count > 0 && after.Count > 0
	if compared {
		t.set("readings_before", int64(before.Count))
		t.set("readings_after", int64(after.Count))
	}
	if compared && before.Standing != nil && after.Standing != nil && *before.Standing+*after.Standing > 0 {
		t.setShare("standing_before", *before.Standing)
		t.setShare("standing_after", *after.Standing)
	}
	t.set("verdict", c.Verdict)
	t.noteMissing(before)
	t.noteMissing(after)
	if least := min(before.Observed, after.Observed); least < 1 && compared {
		t.setShare("observed", least)
	}
	t.setLacks(before.Refused+after.Refused, max(before.SilentStations, after.SilentStations))
}
