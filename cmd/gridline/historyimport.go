package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
	"github.com/gridline/gridline/internal/importer"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/readfile"
)

type historyImportCommand struct {
	Files       []string      `arg:"" name:"file" type:"path" help:"CSV or Parquet, or a folder of parts, with a vehicle, a time, lon, lat and a speed, and perhaps a heading and a class."`
	Query       []string      `short:"q" sep:"none" placeholder:"ID" help:"A query to make history for. A * stands for any text. By default all."`
	Covers      *flags.Period `xor:"earlier" placeholder:"FROM..TO" help:"The period of which the files have all the readings, so that they replace its earlier imports. By default from the first to the last, without pauses of a day or more."`
	Add         bool          `xor:"earlier" help:"The files are further readings of a time that has been imported, such as another fleet's."`
	TrustSpeeds bool          `help:"Take the speeds in their stated unit, even if the vehicles' positions contradict it."`
	thinFlag    `embed:""`
	Archive     *bool `negatable:"" help:"Whether the readings also go into the archive, for later questions about any place. By default they do, if there is one and -q is not given."`
	readFlags   `group:"Reading the files"`
	zoneFlag
	jsonFlag
	flags.Cluster
}

func (c *historyImportCommand) Validate() error { return c.checkThin() }

func (*historyImportCommand) Help() string {
	return `Times are Unix milliseconds, ISO 8601 or Parquet timestamps. Those without a zone are in that of --tz, or else in the city's, or else in UTC.
Files may overlap those of earlier imports, or come again: each reading counts once, and a corrected one replaces the old.
A bin that the cluster records itself is replaced only with --covers, if it has lost its late readings. Otherwise rows for such a bin make the exit status 1.
Bins that were backfilled, or imported through the API, are also replaced only with --covers. A query that filters by a field that no row has gets nothing.
A network's query matches the rows with the map that it began with. The archive takes 4 million rows in a bin, or 2 million with tags. Examples:

  gridline history import march.parquet -q high-street -q 'route-7/*'
  gridline history import vendor/ --columns vehicle=unit,time=gps_time --speed-unit mph --tz America/Chicago`
}

// importReport is what an import did.
type importReport struct {
	readfile.Report
	Skipped map[string]int `json:"skipped"` // rows, by reason
	importer.Result
}

func (c *historyImportCommand) Run(ctx context.Context, apiClient *client.Client) error {
	if err := c.chooseZone(ctx, apiClient); err != nil {
		return err
	}
	zone, err := c.zone()
	if err != nil {
		return err
	}
	format, err := c.format(c.zoneFlag)
	if err != nil {
		return err
	}
	im, err := c.newImporter(ctx, apiClient)
	if err != nil {
		return err
	}
	im.ThinTo = c.Thin
	im.Zone, im.Additional, im.TrustSpeeds = zone, c.Add, c.TrustSpeeds
	if c.Covers != nil {
		im.Cover(c.Covers.From.In(zone), c.Covers.To.In(zone))
	}
	bar := newProgressBar("Reading")
	report := importReport{Skipped: map[string]int{}, Result: importer.Result{Counted: map[string]int{}}}
	sink := im.Sink()
	sink.Progress = func(share float64, _ int) { bar.show(share) }
	report.Report, err = readfile.Read(ctx, c.Files, format, sink)
	bar.end()
	if err != nil {
		return err
	}
	// Files of which no row is of any use have been misread, and do not say that the roads were empty.
	if im.Usable() {
		bar = newProgressBar("Importing")
		report.Result, err = im.Send(ctx, client.Batches{Client: apiClient}, bar.show)
		bar.end()
		if err != nil {
			return err
		}
	}
	if report.Repeats > 0 {
		report.LeftOut = append(report.LeftOut, readfile.Reason{Problem: importer.Repeated, Rows: report.Repeats})
	}
	if report.Conflicts > 0 {
		report.LeftOut = append(report.LeftOut, readfile.Reason{Problem: importer.Conflicting, Rows: report.Conflicts})
	}
	if report.Thinned > 0 {
		report.LeftOut = append(report.LeftOut, readfile.Reason{Problem: importer.Thinned, Rows: report.Thinned})
	}
	if report.WrongUnit > 0 {
		report.LeftOut = append(report.LeftOut, readfile.Reason{Problem: importer.WrongUnit, Rows: report.WrongUnit})
	}
	for _, reason := range report.LeftOut {
		report.Skipped[reason.String()] = reason.Rows
	}
	if err := c.print(report, func(w *tabwriter.Writer) { report.describe(w, zone) }); err != nil {
		return err
	}
	return report.shortfall()
}

func (c *historyImportCommand) newImporter(ctx context.Context, apiClient *client.Client) (*importer.Importer, error) {
	options, err := c.Options()
	if err != nil {
		return nil, err
	}
	target, err := load.Discover(ctx, options)
	if err != nil {
		return nil, err
	}
	city, err := apiClient.City(ctx)
	if err != nil {
		return nil, err
	}
	toArchive := client.Batches{Client: apiClient, Archive: true}
	archived, err := c.goesToArchive(ctx, toArchive, city)
	if err != nil {
		return nil, err
	}
	patterns := c.Query
	if patterns == nil {
		patterns = []string{"*"}
	}
	queries, err := matchingQueries(ctx, apiClient.FindQueries, patterns, client.Search{})
	if err != nil && !(archived && c.Query == nil && errors.Is(err, errNoQuery)) {
		return nil, err
	}
	im, err := importer.New(target.City, queries)
	if err == nil && archived {
		im.IntoArchive(toArchive, city.ArchiveDays)
	}
	return im, err
}

// goesToArchive asks the cluster before any file is read, since the token may not have the right.
func (c *historyImportCommand) goesToArchive(ctx context.Context, archive client.Batches, city api.City) (bool, error) {
	if c.Archive != nil && !*c.Archive || c.Archive == nil && (c.Query != nil || city.ArchiveDays == 0) {
		return false, nil
	}
	_, err := archive.Manifests(ctx, api.ManifestRequest{Queries: []api.BatchQuery{{}}, ToMS: 1000})
	if client.StatusOf(err) == http.StatusForbidden && c.Archive == nil {
		fmt.Fprintln(os.Stderr, "The readings do not go into the archive, since this token may not administer.")
		return false, nil
	}
	return true, err
}

func (r *importReport) describe(w *tabwriter.Writer, zone *time.Location) {
	r.Describe(w)
	if r.archivedAny() {
		fmt.Fprintf(w, "The archive has %d of the readings, of which %d are new to it.\n", r.Archive.Readings, r.Archive.Readings-r.Archive.ImportedBefore)
	}
	if r.TooOldToArchive > 0 {
		fmt.Fprintf(w, "%d rows are older than archive_days, and did not go into the archive.\n", r.TooOldToArchive)
	}
	if r.Strays > 0 {
		fmt.Fprintf(w, "%d rows lie apart from the rest in time, and are left out except in bins that another import covers. If the files have all the readings of that time, give --covers.\n", r.Strays)
	}
	if len(r.Counted) == 0 {
		return
	}
	if r.KeptHeadings > 0 {
		fmt.Fprintf(w, "%d readings had no heading, or a 0 that stood for none, and got one from the vehicle's earlier readings.\n", r.KeptHeadings)
	}
	if r.Unequal != nil {
		fmt.Fprintf(w, "The intervals are unequal%s, and --covers to replace this import.\n", unequalAdvice(r.Unequal))
	}
	if r.ImportedBefore+r.Corrected > 0 {
		fmt.Fprintf(w, "%d readings had been imported before, and count once. %d of them now have another speed, position, heading, class or tag.\n", r.ImportedBefore+r.Corrected, r.Corrected)
	}
	const layout, mostListed = "2006-01-02 15:04", 20
	amount := fmt.Sprintf("%d bins of each query", r.Bins)
	if len(r.Recorded)+len(r.LackHeadings)+len(r.LackClasses)+len(r.LackTags) > 0 {
		amount = fmt.Sprintf("up to %d bins of these queries", r.Bins)
	}
	fmt.Fprintf(w, "Imported %s, from %s to %s.\n", amount, time.UnixMilli(r.FromMS).In(zone).Format(layout), time.UnixMilli(r.ToMS).In(zone).Format(layout))
	ids := slices.Sorted(maps.Keys(r.Counted))
	for _, id := range ids[:min(len(ids), mostListed)] {
		fmt.Fprintf(w, "  %s\t%d readings", id, r.Counted[id])
		if observed, partly := r.Observed[id]; partly {
			fmt.Fprintf(w, ", %.1f%% observed", math.Floor(1000*observed)/10)
		}
		if unmatched := r.Unmatched[id]; unmatched > 0 {
			fmt.Fprintf(w, "; %d more are on no road of the map that the query began with", unmatched)
		}
		if fragments := r.Fragments[id]; fragments > 0 {
			fmt.Fprintf(w, "; %d bins stay incomplete until their other imports are repeated with --add", fragments)
		}
		fmt.Fprintln(w)
	}
	if len(ids) > mostListed {
		fmt.Fprintf(w, "  and %d more queries\n", len(ids)-mostListed)
	}
	if r.CountedArchived {
		fmt.Fprintln(w, "The counts of areas include what the archive has of the same bins from other imports.")
	}
	if len(r.Observed) > 0 {
		fmt.Fprintf(w, "%d of the queries are not fully observed: rows that they might count were unreadable, or lacked a heading or a class.\n", len(r.Observed))
	}
}

func (r *importReport) archivedAny() bool { return r.Archive != nil && r.Archive.Bins > 0 }

// shortfall is an error if the files have readings for a query that its answers will not use.
func (r *importReport) shortfall() error {
	var problems []string
	some := func(ids []string) string {
		const mostNamed = 3
		slices.Sort(ids)
		if len(ids) > mostNamed {
			return fmt.Sprintf("%s and %d more", strings.Join(ids[:mostNamed], ", "), len(ids)-mostNamed)
		}
		return strings.Join(ids, ", ")
	}
	if len(r.LackHeadings) > 0 {
		problems = append(problems, fmt.Sprintf("the headings are in radians, or there are none and no vehicle's way shows any, so the queries for a direction got nothing (%s): name its column with --columns heading=NAME", some(r.LackHeadings)))
	}
	if len(r.LackClasses) > 0 {
		problems = append(problems, fmt.Sprintf("no row has a class, so the queries for one got nothing (%s): give --class, --classes or --columns class=NAME", some(r.LackClasses)))
	}
	if len(r.LackTags) > 0 {
		problems = append(problems, fmt.Sprintf("no row has a tag, so the queries for one got nothing (%s): give --tag, --columns tag=NAME or --columns route=NAME", some(r.LackTags)))
	}
	if first := r.FirstWrongUnit; r.WrongUnit > 0 {
		problems = append(problems, fmt.Sprintf("%d rows were left out and lower observed, since their vehicles' speeds seem to be in another unit (one is at %s, at lon %.5f and lat %.5f): "+
			"convert them and import the files again, or give --trust-speeds if they are right",
			r.WrongUnit, time.UnixMilli(first.Time).UTC().Format(time.RFC3339), float64(first.Position.X)/grid.UnitsPerDegree, float64(first.Position.Y)/grid.UnitsPerDegree))
	}
	var unused importer.Unused
	for _, u := range r.Recorded {
		unused.Bins, unused.Readings = unused.Bins+u.Bins, unused.Readings+u.Readings
	}
	if unused.Readings > 0 || unused.Bins > 0 && len(r.Counted) == 0 {
		problems = append(problems, fmt.Sprintf("%d readings were not used, since their %d bins are already recorded by the cluster itself (%s)",
			unused.Readings, unused.Bins, some(slices.Collect(maps.Keys(r.Recorded)))))
	}
	if r.Archive != nil && r.Archive.Recorded.Readings > 0 {
		problems = append(problems, fmt.Sprintf("%d readings did not go into the archive, since the cluster has archived their time itself", r.Archive.Recorded.Readings))
	}
	if len(r.Counted) == 0 && !r.archivedAny() {
		problems = slices.Insert(problems, 0, "nothing was imported")
	}
	if len(problems) == 0 {
		return nil
	}
	return errors.New(strings.Join(problems, "; "))
}
