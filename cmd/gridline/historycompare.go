package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/change"
	"github.com/gridline/gridline/cmd/internal/flags"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/wallclock"
)

type historyCompareCommand struct {
	binFlags
	Before flags.Period `required:"" placeholder:"FROM..TO" help:"The first period, such as 2027-03-01..2027-03-08 or 14d..7d. Its end is not part of it."`
	After  flags.Period `required:"" placeholder:"FROM..TO" help:"The second period."`
}

func (*historyCompareCommand) Help() string {
	return `The true change is always within the brackets. They cover the error of the sketches. "Slower" and "faster" also need periods of like days and hours, and a change that stands out from their scatter.
With four days or more in each period, a t test on like days must give odds of 1 in 15,000, or 1 in 400 for a change of a tenth. Shorter periods need
four quarter hours, a change of a tenth and odds of 1 in a million. A period ends with its newest final bin. Example:

  gridline history compare high-street --before 2027-03-01..2027-03-08 --after 2027-03-15..2027-03-22 --days mon-fri -p 85`
}

// A comparison is one percentile of one step, in both periods.
type comparison struct {
	Query   string     `json:"query"`
	Segment string     `json:"segment,omitempty"`
	Step    int        `json:"step"`
	Before  api.Answer `json:"before"`
	After   api.Answer `json:"after"`
	Change  *api.Value `json:"change,omitempty"`
	Verdict string     `json:"verdict"`

	value int // the percentile's place in both answers
}

// verdictNotes explain the verdicts that need it.
var verdictNotes = map[string]string{
	change.TooClose:   "the bands are too wide to tell the periods apart. A query with a smaller epsilon has narrower ones.",
	change.OtherHours: "the periods have different times of day. For today, give the dates of today and tomorrow, and one other day.",
	change.OtherDays:  "the periods have different shares of weekdays, Saturdays and Sundays. Give whole weeks, or --days.",
	change.TooFew:     "one vehicle may have sent nearly all the readings of a period. Give longer periods or steps.",
	change.NotFinal:   "a period counts only the readings that have arrived so far. Ask again when late_s has passed.",
	change.Chance:     "the figures differ, but ordinary scatter can explain that. Longer periods or steps show smaller changes.",
}

func (c *historyCompareCommand) Run(ctx context.Context, apiClient *client.Client) error {
	if len(c.Above) > 0 && !c.JSON {
		return errors.New("--above: only percentiles are compared. For the shares, add --json, or ask for each period with \"gridline history\"")
	}
	if err := c.chooseZone(ctx, apiClient); err != nil {
		return err
	}
	queries, err := c.chooseQueries(ctx, apiClient)
	if err != nil {
		return err
	}
	zone, err := c.zone()
	if err != nil {
		return err
	}
	city, err := apiClient.City(ctx)
	if err != nil {
		return err
	}
	cut := c.cutAlike(c.newestComparable(&city, time.Now().In(zone)))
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
	cal, err := c.newCalendar(zone)
	if err != nil {
		return err
	}
	for i := range before {
		all = append(all, cal.compare(&before[i], &after[i])...)
	}
	if err := c.ruleOutChance(ctx, apiClient, cal, all); err != nil {
		return err
	}
	for i := range all {
		t.addComparison(&all[i])
	}
	return c.output(t, map[string]any{"comparisons": all})
}

// newestComparable returns the end of the newest bin to which no late reading can add. If that would leave a period without a step,
// it is the end of what has been written, and the comparison gets figures but no verdict.
func (c *historyCompareCommand) newestComparable(city *api.City, now time.Time) time.Time {
	written := now.Add(-unwrittenFor).Truncate(time.Second)
	if city.LateS == 0 {
		return written
	}
	bin, grace := time.Duration(city.HistoryBinS)*time.Second, time.Duration(city.GraceMS)*time.Millisecond
	lastDelay := time.Duration(city.LateS) * time.Second
	final := now.Add(-history.WriteTime - grace - time.Second).Truncate(bin).Add(-lastDelay).Truncate(bin)
	step := max(bin, time.Duration(c.Step)*time.Second)
	for _, p := range []flags.Period{c.Before, c.After} {
		if final.Before(p.From.In(now.Location()).Add(step)) {
			return written
		}
	}
	return final
}

// cutAlike shortens periods that end after the newest history, and says how. A morning is not like a whole day, so such a period is set
// against just as much of the other, if that cuts both on the same weekday or on their first. Otherwise it loses its last day.
func (c *historyCompareCommand) cutAlike(newest time.Time) (words string) {
	const day = 24 * time.Hour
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
	case len(open) == 0 || least <= 0:
		return ""
	case length(&c.Before) == length(&c.After) && (least < day || start(&c.Before).Weekday() == start(&c.After).Weekday()):
		for _, p := range periods {
			shorten(p, least)
		}
		return fmt.Sprintf("A period has not ended, or may still get late readings, so only the first %v of both are compared.", least.Truncate(time.Second))
	case slices.ContainsFunc(open, func(p *flags.Period) bool { return elapsed(p) < day }):
		return ""
	}
	for _, p := range open {
		shorten(p, elapsed(p).Truncate(day))
	}
	return "A period has not ended, or may still get late readings, so only its whole days are compared."
}

// checkPairs makes sure that the steps at the same place in both periods are alike.
func (f *periodFlags) checkPairs(before, after []step) error {
	if !slices.EqualFunc(before, after, func(a, b step) bool { return a.Query == b.Query && a.Segment == b.Segment }) {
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
		case f.Step%day != 0 && shift(i)%day != 0, f.Step%(7*day) != 0 && (onTheClocks(after[i])/day-onTheClocks(before[i])/day)%7 != 0:
			return errors.New("the periods' steps begin on different weekdays or at different times of day")
		}
	}
	return nil
}

// compare returns a row for each percentile. A standstill gets a single row, since its
// percentiles describe only the few vehicles that moved, if any did.
func (c *calendar) compare(before, after *step) (rows []comparison) {
	row := comparison{Query: before.Query, Segment: before.Segment, Step: before.number, Before: before.Answer, After: after.Answer}
	if before.Count == 0 || after.Count == 0 {
		row.Verdict = fmt.Sprintf("no figure: %s before, %s after", statusOf(&before.Answer), statusOf(&after.Answer))
		return []comparison{row}
	}
	ofPeriods := change.OfPeriods(c.side(&before.Answer, row.Step), c.side(&after.Answer, row.Step), before.IsMixed() || after.IsMixed())
	row.Verdict = ofPeriods
	if before.ReadingsStand() || after.ReadingsStand() {
		return []comparison{row}
	}
	for i, was := range before.Values[:min(len(before.Values), len(after.Values))] {
		is := after.Values[i]
		row.Change = &api.Value{
			Quantile: was.Quantile, SpeedMPS: hundredths(is.SpeedMPS - was.SpeedMPS), LowMPS: hundredths(is.LowMPS - was.HighMPS), HighMPS: hundredths(is.HighMPS - was.LowMPS),
		}
		row.value, row.Verdict = i, cmp.Or(ofPeriods, change.OfFigures(was, is))
		rows = append(rows, row)
	}
	return rows
}

func (t *historyTable) addComparison(c *comparison) {
	before, after := &step{c.Before, c.Step}, &step{c.After, c.Step}
	t.addRow(before)
	if c.Change != nil {
		t.set("percentile", percentileName(c.Change.Quantile))
		t.setSpeed("before", c.Before.Values[c.value])
		t.setSpeed("after", c.After.Values[c.value])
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
	if why := verdictNotes[c.Verdict]; why != "" {
		t.note(fmt.Sprintf("Where it says %q, %s", c.Verdict, why))
	}
	t.noteMissing(before)
	t.noteMissing(after)
	if least := min(before.Observed, after.Observed); least < 1 && compared {
		t.setShare("observed", least)
	}
	t.setLacks(before, after)
}
