package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
)

type segmentFlag struct {
	Segment []string `placeholder:"ID" sep:"none" help:"Only this segment of a network. It may be given again."`
}

// streamFlags choose a stream of answers, and when to stop reading it.
type streamFlags struct {
	IDs []string `arg:"" name:"id" optional:"" help:"The queries' ids. By default all of them, later ones too."`
	selectorFlag
	segmentFlag
	Search string         `placeholder:"NAME" help:"Only a network's segments whose name or id contains these words."`
	Box    *box           `placeholder:"W,S,E,N" help:"Only a network's segments that reach into this rectangle."`
	After  flags.Moment   `placeholder:"TIME" help:"Start with the windows that end after this: how long ago (2m), a time today, or RFC 3339. Five minutes are kept."`
	For    flags.Duration `placeholder:"10m" help:"Stop after so long."`
	Count  int            `short:"n" help:"Stop after so many answers."`
	zoneFlag
	flags.Cluster

	columns    bool
	dueAfterMS int64
}

// subscribe opens the stream. A query in lastEndMS starts after that window.
func (s *streamFlags) subscribe(ctx context.Context, lastEndMS map[string]int64) (*client.Subscription, error) {
	apiClient, err := s.ProvideClient()
	if err != nil {
		return nil, err
	}
	var toldAt time.Time
	return apiClient.Watch(ctx, client.WatchOptions{Queries: s.IDs, Selector: string(s.Selector), Segments: s.Segment, Search: s.Search, BBox: s.Box.degrees(),
		AfterMS: s.After.Millis(localZone()), DueAfterMS: s.dueAfterMS, AfterMSOf: lastEndMS, Columns: s.columns, Moved: func(from string, why error) {
			if time.Since(toldAt) > 10*time.Second {
				toldAt = time.Now()
				fmt.Fprintf(os.Stderr, "Lost %s (%v). Trying again; no window will be skipped.\n", from, why)
			}
		}})
}

// each calls f with the answers as they come, until the flags, the user or the deletion of the queries end the stream.
func (s *streamFlags) each(ctx context.Context, lastEndMS map[string]int64, f func([]api.Answer) error) error {
	if s.For > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Duration(s.For)*time.Second)
		defer cancel()
	}
	var failure error // of f, which is then given nothing more
	handling, ctx := errgroup.WithContext(ctx)
	handling.SetLimit(1)
	answers, err := s.subscribe(ctx, lastEndMS)
	if err != nil {
		return err
	}
	defer answers.Close()
	var batches [2][]api.Answer // one is read while f has the other
	for turn, left := 0, cmp.Or(s.Count, math.MaxInt); err == nil && left > 0; turn = 1 - turn {
		if batches[turn], err = answers.NextBatch(batches[turn][:0]); err == nil {
			batch := batches[turn][:min(len(batches[turn]), left)]
			left -= len(batch)
			handling.Go(func() error {
				if failure == nil {
					failure = f(batch)
				}
				return failure
			})
		}
	}
	if stopped := ctx.Err() != nil; handling.Wait() != nil || stopped {
		return failure
	}
	if errors.Is(err, io.EOF) {
		fmt.Fprintln(os.Stderr, "The queries have been deleted.")
		return nil
	}
	return err
}

type watchCommand struct {
	streamFlags
	unitFlag
	jsonFlag
}

func (c *watchCommand) Run(ctx context.Context) error {
	if err := c.chooseZoneOf(ctx, &c.Cluster); err != nil {
		return err
	}
	go c.noteMixed(ctx)
	width := 0
	return c.each(ctx, nil, func(answers []api.Answer) (err error) {
		for _, a := range answers {
			place := placeID(a.Query, a.Segment)
			width = max(width, len(place))
			err = cmp.Or(err, c.say(a, "%s  %-*s  %s", timeOfDay(a.EndMS), width, place, c.describe(&a)))
		}
		return err
	})
}

// placeID names a query, or one of its segments.
func placeID(query, segment string) string {
	if segment == "" {
		return query
	}
	return query + " " + segment
}

// noteMixed names the queries whose figures are not of one road. If they cannot be looked up, the stream says why.
func (c *watchCommand) noteMixed(ctx context.Context) {
	apiClient, err := c.ProvideClient()
	if err != nil {
		return
	}
	defer apiClient.Close()
	for _, id := range c.IDs {
		if q, _ := apiClient.Query(ctx, id); q.MixedWith != "" {
			fmt.Fprintf(os.Stderr, "%s cannot be told apart from %s, so its figures are of both roads.\n", id, q.MixedWith)
		}
	}
}

// describe puts an answer in words. The band in brackets, rounded outwards, holds the exact percentile or share.
func (f unitFlag) describe(a *api.Answer) string {
	switch a.Status {
	case api.Empty:
		if a.Standstill() {
			return fmt.Sprintf("standstill: all %d readings are of standing vehicles%s", a.Count, observedNote(a))
		}
		if a.Count > 0 {
			return counted(int(a.Count), "standing reading", "standing readings") + evidenceNote(a) + observedNote(a)
		}
		return "no readings" + observedNote(a)
	case api.Withheld:
		return "withheld: too few readings" + observedNote(a)
	case api.Incomplete:
		return fmt.Sprintf("incomplete: %.1f%% covered, missing stations %v", math.Floor(1000*a.Covered)/10, a.Missing)
	case api.Gap:
		return fmt.Sprintf("gap from %s: %s", timeOfDay(a.FirstEndMS), a.Reason)
	}
	var text strings.Builder
	if a.Standstill() {
		text.WriteString("standstill  ")
	}
	for _, v := range a.Values {
		fmt.Fprintf(&text, "%s %s ", percentileName(v.Quantile), f.speed(v.SpeedMPS))
		if v.LowMPS < v.HighMPS {
			fmt.Fprintf(&text, "(%.1f to %.1f) ", math.Floor(10*f.fromMPS(v.LowMPS))/10, math.Ceil(10*f.fromMPS(v.HighMPS))/10)
		}
		text.WriteString(" ")
	}
	fmt.Fprintf(&text, "mean %s  ", f.speed(a.MeanMPS))
	for _, s := range a.Above {
		fmt.Fprintf(&text, "over %s %.1f%% ", f.speed(s.SpeedMPS), 100*s.Share)
		if s.Low < s.High {
			fmt.Fprintf(&text, "(%.1f to %.1f) ", math.Floor(1000*s.Low)/10, math.Ceil(1000*s.High)/10)
		}
		text.WriteString(" ")
	}
	text.WriteString(counted(int(a.Count), "reading", "readings"))
	if a.Standing != nil && *a.Standing > 0 {
		fmt.Fprintf(&text, ", %.1f%% standing", math.Floor(1000**a.Standing)/10)
	}
	return text.String() + evidenceNote(a) + observedNote(a) + f.samplingNote(a)
}

// samplingNote gives the vehicles, and the sampling intervals of the percentiles.
func (f unitFlag) samplingNote(a *api.Answer) string {
	if a.Sampling == nil {
		return ""
	}
	intervals := make([]string, len(a.Values))
	for i, ends := range a.Sampling.ValuesMPS {
		intervals[i] = fmt.Sprintf("%s %.0f to %.0f", percentileName(a.Values[i].Quantile), math.Floor(f.fromMPS(ends[0])), math.Ceil(f.fromMPS(ends[1])))
	}
	return fmt.Sprintf("; about %d vehicles, so all traffic probably has %s", a.Vehicles, strings.Join(intervals, ", "))
}

// evidenceNote says if the figures are of too few readings, or of another road's too.
func evidenceNote(a *api.Answer) (note string) {
	if a.Thin {
		note += ", perhaps of one vehicle"
	}
	if a.IsMixed() {
		note += ", of two roads"
	}
	return note
}

// observedNote tells an outage or a refused feed apart from a quiet road, and says if late readings can still add. It rounds down, so it never says 100%.
func observedNote(a *api.Answer) (note string) {
	if a.Observed < 1 {
		note += fmt.Sprintf(", %.1f%% observed", math.Floor(1000*a.Observed)/10)
	}
	if a.Refused > 0 {
		note += ", " + counted(int(a.Refused), "reading", "readings") + " refused as late or early"
	}
	if a.SilentStations > 0 {
		note += ", " + counted(a.SilentStations, "station or feed", "stations or feeds") + " silent"
	}
	note += unjudgedNote(a.WithoutHeading, "heading") + unjudgedNote(a.WithoutClass, "class") + unjudgedNote(a.WithoutTag, "tag")
	if a.InDoubt() {
		note += ", so in doubt"
	}
	if a.CutoffMS != 0 && !a.Final && a.Count == 0 { // Few live windows are final, so that is worth saying only where it changes the meaning.
		note += "; late ones may come"
	}
	return note
}

func unjudgedNote(readings int64, field string) string {
	switch readings {
	case 0:
		return ""
	case api.NotKnown:
		return ", any without a " + field + " left out"
	}
	return fmt.Sprintf(", %d without a %s left out", readings, field)
}
