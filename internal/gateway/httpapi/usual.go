package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/labels"
	"github.com/gridline/gridline/internal/roads/travel"
)

const (
	// A place's usual speed is taken from the same hour of the last usualDays days, either working days or weekends. It needs leastUsualCount readings.
	usualDays, leastUsualCount = 14, 20
	// maxUsualPlaces bounds what one rule has each gateway read in an hour.
	maxUsualPlaces = 50_000
)

// usualSpeeds returns what a ruler.UsualReader does, as far as the principal of ctx may be told.
func (h *historyHandlers) usualSpeeds(ctx context.Context, rule *api.Rule, hour time.Time) (map[string]float64, error) {
	selector, _ := labels.ParseSavedSelector(rule.Selector) // The rule has been checked.
	choice, speeds := gateway.Choice{IDs: rule.Segments, Selector: selector}, map[string]float64{}
	if _, err := h.backend.mapsOf(ctx, nil); err != nil {
		return nil, err
	}
	now, err := h.backend.catalogue()
	if err != nil {
		return nil, err
	}
	queries, _ := now.matching(rule.Query, choice)
	byHour := map[time.Time][]gateway.Place{}
	for _, q := range slices.DeleteFunc(queries, func(q *gateway.Query) bool { return q.NoHistory }) {
		own, asking := hour.Add(-(time.Duration(q.Delay) * time.Second).Round(time.Hour)), new(q.Asking([]float64{rule.Quantile}, nil)) // A rule's times include the wait for late readings.
		i := slices.IndexFunc(now.networks, func(n *gateway.Network) bool { return n.Query == q })
		if i < 0 {
			byHour[own] = append(byHour[own], gateway.Place{Query: asking})
		} else if m := cmp.Or(now.networks[i].NextMap, now.networks[i].Map); m != nil {
			for _, s := range choice.Among(q, m) {
				byHour[own] = append(byHour[own], gateway.Place{Query: asking, Map: m, Segment: s})
			}
		}
	}
	for hour, places := range byHour {
		// A short daily queue hardly lowers its hour's mean, so the slowest quarter counts. The hour's first windows begin in the quarter before it.
		for _, part := range []usualTime{{hour, wholeHour}, {hour.Add(-time.Hour), 3}, {hour, 0}, {hour, 1}, {hour, 2}, {hour, 3}} {
			if err := h.readUsual(ctx, rule, part, places[:min(len(places), 2*maxUsualPlaces)], speeds); err != nil {
				return nil, err
			}
		}
	}
	return speeds, nil
}

// A usualTime is an hour of the clock, or one of its quarters.
type usualTime struct {
	hour    time.Time
	quarter int // from 0, or wholeHour
}

const wholeHour = -1

// readUsual sets the places' speeds from a whole hour. From a quarter, it only lowers them.
func (h *historyHandlers) readUsual(ctx context.Context, rule *api.Rule, at usualTime, places []gateway.Place, speeds map[string]float64) error {
	const placesAtOnce = 2000
	hour := at.hour
	r := &historyRequest{HistoryRequest: api.HistoryRequest{
		FromMS: hour.AddDate(0, 0, -usualDays).UnixMilli(), ToMS: hour.Add(-12 * time.Hour).UnixMilli(),
		Days: "mon-fri", Hours: fmt.Sprintf("%d-%d", hour.Hour(), hour.Hour()+1), TZ: hour.Location().String(), Partial: true,
	}}
	if travel.IsWeekend(hour) {
		r.Days = "sat-sun"
	}
	period, err := h.periodOf(ctx, &r.HistoryRequest, r.fields, hour.Add(-time.Hour).UnixMilli())
	if err == nil && at.quarter != wholeHour {
		period.OnlyQuarter(at.quarter)
	}
	for some := range slices.Chunk(places, placesAtOnce) {
		var events historyEvents
		if err == nil {
			h.readsUsual.Lock() // The rules take turns, so that users' requests keep theirs at the store.
			events, err = h.read(ctx, r, some, period, false)
			h.readsUsual.Unlock()
		}
		for i := range events {
			if e := &events[i]; e.Answer.Status == answer.OK && e.Answer.Count >= leastUsualCount && !e.Mixed() {
				key, speed := new(alert.SubjectOf(some[i])).Key(), alert.SpeedOf(rule, e)
				if at.quarter == wholeHour || speed < speeds[key] {
					speeds[key] = speed
				}
			}
		}
	}
	return err
}
