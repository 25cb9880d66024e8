package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/wallclock"
)

type historyCommand struct {
	Show    historyShowCommand    `cmd:"" default:"withargs" help:"Print or save the history of queries. The word show may be left out."`
	Compare historyCompareCommand `cmd:"" help:"Compare two periods."`
	Import  historyImportCommand  `cmd:"" help:"Make history from a CSV or Parquet file of old readings."`
	List    historyListCommand    `cmd:"" aliases:"ls" help:"List the deleted queries whose history is kept."`
	Rm      historyRemoveCommand  `cmd:"" help:"Remove the history of a deleted query, for good."`
}

// binFlags choose queries, and what to ask of their bins.
type binFlags struct {
	IDs    []string `arg:"" optional:"" name:"id" help:"The ids of queries or of segments. A * stands for any text."`
	Search string   `placeholder:"NAME" help:"The queries and segments whose name or id contains these words."`
	selectorFlag
	segmentFlag
	Generation uint64 `help:"For a deleted query: its generation, as \"gridline history list\" shows it."`
	periodFlags
}

// stepFlags choose bins within a period, and divide them into the rows of a table.
type stepFlags struct {
	Step     flags.Duration `placeholder:"15m" help:"Give a row for each step of this length. By default one for the whole period."`
	By       string         `enum:",hour,weekday-hour" default:"" placeholder:"hour|weekday-hour" help:"Give a row for each hour of the day, or of the week."`
	Days     string         `placeholder:"mon-fri" help:"Only these days."`
	Hours    string         `placeholder:"7-10" help:"Only these hours: 7-10 is from 7:00 to before 10:00."`
	Partial  bool           `help:"Use the bins that are there, even if some are missing."`
	Out      string         `short:"o" type:"path" placeholder:"FILE" help:"Save the table as FILE.csv or FILE.parquet."`
	Geometry bool           `help:"Give each row of that file the line or area of its place, for QGIS or DuckDB: as GeoParquet, or in CSV as WKT."`
	zoneFlag
}

// periodFlags also say what to ask of those bins, and how to show it.
type periodFlags struct {
	stepFlags
	Percentiles []percentile `short:"p" help:"Percentiles, each from 0 to 100. By default the query's own."`
	Above       []float64    `placeholder:"SPEED" help:"Speeds, for the share of readings above each. By default the query's own."`
	unitFlag
	jsonFlag
	flags.Cluster
}

// A step is an answer, with its place in its period.
type step struct {
	api.Answer
	number int
}

// fetch returns the steps that eachStep visits.
func (f *binFlags) fetch(ctx context.Context, c *client.Client, queries []api.Registered, from, to flags.LocalTime) (steps []step, _ error) {
	err := f.eachStep(ctx, c, queries, from, to, func(s *step) { steps = append(steps, *s) })
	return steps, err
}

// eachStep visits the steps of a period that have any selected bin, query by query. It divides them among requests, of which a few are under way at once.
func (f *binFlags) eachStep(ctx context.Context, c *client.Client, queries []api.Registered, from, to flags.LocalTime, visit func(*step)) error {
	const requestsAtOnce = 3
	city, err := c.City(ctx)
	if err != nil {
		return err
	}
	whole, err := f.request(from, to, int64(city.HistoryBinS))
	whole.Generation = f.Generation
	if err != nil {
		return err
	}
	parts, err := f.divide(whole, queries, city.HistoryBinS)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	bar := newProgressBar("Reading history")
	defer bar.end()
	var replies []func() ([]api.Answer, error)
	take := queryByQuery(whole.ToMS, visit)
	for i, part := range parts {
		for len(replies) < min(requestsAtOnce, len(parts)-i) {
			r := parts[i+len(replies)].HistoryRequest
			reply := sync.OnceValues(func() ([]api.Answer, error) { return c.History(ctx, r) })
			replies = append(replies, reply)
			go reply()
		}
		answers, err := replies[0]()
		replies = slices.Delete(replies, 0, 1)
		if err != nil {
			return err
		}
		take(part, answers)
		bar.show(float64(i+1) / float64(len(parts)))
	}
	return nil
}

// A requestPart is a request for some of a period's steps.
type requestPart struct {
	api.HistoryRequest
	period *history.Period
	before int // steps
}

// eachSelected visits the request's answers, skipping steps in which the period selects no bin.
func (r *requestPart) eachSelected(answers []api.Answer, visit func(*step)) {
	var s step
	for i := range answers {
		if n := i % r.period.Steps(); r.period.Selects(n) {
			s = step{answers[i], r.before + n}
			visit(&s)
		}
	}
}

// queryByQuery returns a function that takes each part's answers in turn. It holds them until their queries' period has ended, and then visits each query's steps together.
func queryByQuery(toMS int64, visit func(*step)) func(requestPart, []api.Answer) {
	var held []func(query int)
	return func(part requestPart, answers []api.Answer) {
		steps := part.period.Steps()
		held = append(held, func(query int) { part.eachSelected(answers[query*steps:][:steps], visit) })
		if part.ToMS < toMS {
			return
		}
		for query := range len(answers) / steps {
			for _, visitPart := range held {
				visitPart(query)
			}
		}
		held = nil
	}
}

// divide returns requests that together give all the steps of each query in turn.
func (f zoneFlag) divide(whole api.HistoryRequest, queries []api.Registered, binS int) (parts []requestPart, _ error) {
	const mostAnswers = 16_000
	zone, err := f.zone()
	if err != nil {
		return nil, err
	}
	var spans []requestPart
	steps, selected := 0, false
	for r := whole; r.FromMS < whole.ToMS; r.FromMS = r.ToMS {
		if whole.StepS > 0 {
			r.StepS, r.ToMS = equalSteps(time.UnixMilli(r.FromMS).In(zone), whole.ToMS, whole.StepS)
		}
		period, err := history.NewPeriod(&r, binS)
		if bad, ok := errors.AsType[*history.FieldError](err); ok {
			return nil, fmt.Errorf("--%s: %s", strings.Split(bad.Field, "_")[0], bad.Problem)
		}
		spans, steps = append(spans, requestPart{r, period, steps}), steps+period.Steps()
		for n := range period.Steps() {
			selected = selected || period.Selects(n)
		}
	}
	if !selected {
		return nil, errors.New("--days and --hours leave nothing of the period")
	}
	for len(queries) > 0 {
		var ids, segments []string
		ids, segments, queries = nextPlaces(queries, max(1, mostAnswers/steps))
		for _, part := range spans {
			part.Queries, part.Segments = ids, segments
			parts = append(parts, part)
		}
	}
	return parts, nil
}

// nextPlaces names the first few places, as many as one request gives in their order: some queries, or some segments of one query.
func nextPlaces(places []api.Registered, most int) (ids, segments []string, rest []api.Registered) {
	first := places[0]
	for _, p := range places[:min(most, len(places))] {
		switch {
		case first.Segment == "" && p.Segment == "":
			ids = append(ids, p.ID)
		case first.Segment != "" && p.ID == first.ID:
			ids, segments = []string{p.ID}, append(segments, p.Segment)
		default:
			return ids, segments, places[max(len(ids), len(segments)):]
		}
	}
	return ids, segments, places[max(len(ids), len(segments)):]
}

// endOfStep follows the clocks if the step is of whole days from midnight. Otherwise every day after they change would have an hour of another.
func endOfStep(start time.Time, stepS int64) time.Time {
	const dayS = 86400
	if stepS%dayS == 0 && start.Equal(wallclock.StartOfDay(start, 0)) {
		return wallclock.StartOfDay(start, int(stepS/dayS))
	}
	return start.Add(time.Duration(stepS) * time.Second)
}

// equalSteps returns the length of the first step, and the end of as many of that length as one request can have.
func equalSteps(start time.Time, toMS, stepS int64) (lengthS, endMS int64) {
	end := endOfStep(start, stepS)
	length := end.Sub(start)
	for range history.MaxSteps - 1 {
		next := endOfStep(end, stepS)
		if next.UnixMilli() > toMS || next.Sub(end) != length {
			break
		}
		end = next
	}
	return int64(length.Seconds()), end.UnixMilli()
}

// unwrittenFor is how long after its end a bin may not be there yet.
const unwrittenFor = 10 * time.Second

// request builds the API request. It moves the period's start back to the start of a step, and its end to the end of the last whole step.
func (f *periodFlags) request(from, to flags.LocalTime, binS int64) (r api.HistoryRequest, err error) {
	zone, err := f.zone()
	if err != nil {
		return r, err
	}
	if f.By != "" && f.Step != 0 {
		return r, errors.New("give --step or --by, not both")
	}
	start, end := from.In(zone), to.In(zone).Unix()
	unit, first := max(int64(f.Step), binS), start.Unix()/binS*binS
	_, offset := start.Zone()
	if from.Relative() && unit == 86400 {
		first = wallclock.StartOfDay(start, 0).Unix()
	} else if from.Relative() && unit%binS == 0 && 86400%unit == 0 {
		first -= (first + int64(offset)) % unit
	}
	if _, offsetAtEnd := to.In(zone).Zone(); offsetAtEnd > offset && unit > int64(offsetAtEnd-offset) {
		// The clocks went forward, so the last step ends later, by the size of the jump, than they show.
		if longer := end + int64(offsetAtEnd-offset); (longer-first)%unit == 0 {
			end = longer
		}
	}
	end = min(end, time.Now().Add(-unwrittenFor).Unix())
	last := end - (end-first)%unit
	if unit%86400 == 0 {
		for t := time.Unix(first, 0).In(zone); t.Unix() <= end; t = endOfStep(t, unit) {
			last = t.Unix()
		}
	}
	if last <= first {
		return r, fmt.Errorf("the period has no whole step of %v that has ended", time.Duration(unit)*time.Second)
	}
	r = api.HistoryRequest{
		FromMS: 1000 * first, ToMS: 1000 * last, StepS: int64(f.Step), GroupBy: strings.ReplaceAll(f.By, "-", "_"),
		Days: f.Days, Hours: f.Hours, Partial: f.Partial, Quantiles: quantilesOf(f.Percentiles), ThresholdsMPS: f.allToMPS(f.Above),
	}
	if f.Days+f.Hours+f.By != "" {
		r.TZ, err = f.zoneName()
	}
	return r, err
}

type historyShowCommand struct {
	binFlags
	From flags.LocalTime `default:"24h" placeholder:"TIME" help:"Start of the period: 2027-03-01, 2027-03-01T07:30, 07:30 today, 2h ago, or 7d for the midnight seven days ago."`
	To   flags.LocalTime `default:"0s" placeholder:"TIME" help:"End of the period, which is not part of it. By default now."`
}

func (*historyShowCommand) Help() string {
	return `The true percentile is always within the brackets. Days, hours and steps of whole days follow the clocks, so a day may have 23 or 25 hours. Examples:

  gridline history harbor --from 7d --to 0d --step 15m -p 85 -o last-week.csv
  gridline history 'route-7/*' --from 2027-03-01 --to 2027-04-01 --days mon-fri --hours 7-10 --unit mph
  gridline history --search "high street northbound" --from 28d --to 0d --step 1d`
}

func (c *historyShowCommand) Run(ctx context.Context, apiClient *client.Client) error {
	if err := c.chooseZone(ctx, apiClient); err != nil {
		return err
	}
	queries, err := c.chooseQueries(ctx, apiClient)
	if err != nil {
		return err
	}
	t, err := c.newTable(queries)
	if err != nil {
		return err
	}
	var all api.History
	if err := c.eachStep(ctx, apiClient, queries, c.From, c.To, t.collect(&all)); err != nil {
		return err
	}
	return c.output(t, all)
}

type historyListCommand struct {
	ID string `arg:"" optional:"" help:"Only the queries that had this id."`
	zoneFlag
	jsonFlag
	flags.Cluster
}

func (c *historyListCommand) Run(ctx context.Context, apiClient *client.Client) error {
	if err := c.chooseZone(ctx, apiClient); err != nil {
		return err
	}
	deleted, err := apiClient.DeletedQueries(ctx, c.ID)
	if err != nil {
		return err
	}
	list := api.DeletedQueries{Queries: append([]api.DeletedQuery{}, deleted...)}
	if len(deleted) == 0 {
		return c.say(list, "No history of a deleted query is kept. For the queries that exist: gridline query list")
	}
	return c.print(list, func(w *tabwriter.Writer) {
		fmt.Fprintln(w, "ID\tGENERATION\tCREATED\tDELETED")
		for _, q := range deleted {
			fmt.Fprintf(w, "%s\t%d\t%s\t%s\n", q.ID, q.Generation, localTime(q.CreatedMS).Format(time.DateTime), localTime(q.DeletedMS).Format(time.DateTime))
		}
	})
}

type historyRemoveCommand struct {
	ID         string `arg:"" help:"The deleted query's id."`
	Generation uint64 `required:"" help:"Its generation, as \"gridline history list\" shows it."`
	jsonFlag
	flags.Cluster
}

func (c *historyRemoveCommand) Run(ctx context.Context, apiClient *client.Client) error {
	done := showWaiting("Removing its bins")
	err := apiClient.RemoveHistory(ctx, c.ID, c.Generation)
	done()
	if err != nil {
		return err
	}
	return c.say(map[string]any{"removed": c.ID, "generation": c.Generation}, "Removed the history of %s, generation %d.", c.ID, c.Generation)
}
