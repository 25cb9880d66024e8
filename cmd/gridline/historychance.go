package main

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/change"
	"github.com/gridline/gridline/cmd/internal/flags"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/reading"
)

// A calendar knows which times belong to a step, given --days, --hours and --by.
type calendar struct {
	zone   *time.Location
	choice *history.Period
	byHour bool
	hours  map[[3]int64]change.Hours // by a step's start, end and number, which all queries share
}

func (f *stepFlags) newCalendar(zone *time.Location) (c *calendar, err error) {
	c = &calendar{zone: zone, byHour: f.By != "", hours: map[[3]int64]change.Hours{}}
	r := api.HistoryRequest{ToMS: 1000, Days: f.Days, Hours: f.Hours, GroupBy: strings.ReplaceAll(f.By, "-", "_")}
	if f.Days+f.Hours+f.By != "" {
		r.TZ, _ = f.zoneName() // it has been checked
	}
	c.choice, err = history.NewPeriod(&r, 1)
	return c, err
}

func (c *calendar) selects(number int, t time.Time) bool {
	hour, selected := c.choice.StepOf(reading.Second(t.Unix()))
	return selected && (!c.byHour || hour == number)
}

func (c *calendar) side(a *api.Answer, number int) change.Side {
	key := [3]int64{a.StartMS, a.EndMS, int64(number)}
	if c.hours[key] == nil {
		c.hours[key] = change.HoursOf(time.UnixMilli(a.StartMS).In(c.zone), time.UnixMilli(a.EndMS), func(t time.Time) bool { return c.selects(number, t) })
	}
	return change.Side{Hours: c.hours[key], Answer: a}
}

func (c *calendar) byDays(row *comparison) bool {
	return change.ByDays(c.side(&row.Before, row.Step).Hours, c.side(&row.After, row.Step).Hours)
}

// partLength is the step that divides a row into its days or quarter hours.
func (c *calendar) partLength(row *comparison) flags.Duration {
	switch {
	case !c.byDays(row):
		return 900
	case c.byHour:
		return 3600
	}
	return 86400
}

// parts picks one side of a row from its query's steps.
func (c *calendar) parts(row *comparison, side *api.Answer, steps []step) (parts []change.Part) {
	first, _ := slices.BinarySearchFunc(steps, side.StartMS, func(s step, ms int64) int { return cmp.Compare(s.StartMS, ms) })
	for i := first; i < len(steps) && steps[i].EndMS <= side.EndMS; i++ {
		s := &steps[i]
		switch start := time.UnixMilli(s.StartMS).In(c.zone); {
		case !c.selects(row.Step, start) && c.byHour:
		case s.ReadingsStand():
			parts = append(parts, change.Part{Start: start})
		case s.Status == api.OK:
			parts = append(parts, change.Part{Start: start, Value: s.Values[row.value].SpeedMPS})
		}
	}
	return parts
}

// ruleOutChance gives a final verdict to each row whose difference may be chance, by reading both periods again in shorter parts.
func (c *historyCompareCommand) ruleOutChance(ctx context.Context, apiClient *client.Client, cal *calendar, rows []comparison) error {
	var place api.Registered
	var read map[flags.Duration]*[2][]step // the current place's steps, before and after, by step length
	for i := range rows {
		row := &rows[i]
		if row.Verdict != change.Chance {
			continue
		}
		finer := c.binFlags
		finer.By, finer.Step = "", cal.partLength(row)
		if min(row.Before.EndMS-row.Before.StartMS, row.After.EndMS-row.After.StartMS) <= 1000*int64(finer.Step) {
			continue
		}
		if row.Query != place.ID || row.Segment != place.Segment {
			place, read = api.Registered{ID: row.Query, Segment: row.Segment}, map[flags.Duration]*[2][]step{}
		}
		steps := read[finer.Step]
		if steps == nil {
			steps, finer.Percentiles = new([2][]step), nil
			for _, v := range row.Before.Values { // The query's own percentiles may have changed meanwhile.
				finer.Percentiles = append(finer.Percentiles, percentile(100*v.Quantile))
			}
			first, last := &rows[0], &rows[len(rows)-1]
			for side, ms := range [2][2]int64{{first.Before.StartMS, last.Before.EndMS}, {first.After.StartMS, last.After.EndMS}} {
				var err error
				if steps[side], err = finer.fetch(ctx, apiClient, []api.Registered{place}, flags.At(time.UnixMilli(ms[0])), flags.At(time.UnixMilli(ms[1]))); err != nil {
					return err
				}
			}
			read[finer.Step] = steps
		}
		was, is := row.Before.Values[row.value], row.After.Values[row.value]
		row.Verdict = change.OfParts(was.SpeedMPS, is.SpeedMPS, cal.byDays(row), cal.parts(row, &row.Before, steps[0]), cal.parts(row, &row.After, steps[1]))
	}
	return nil
}
