package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
	"github.com/gridline/gridline/internal/importer"
	"github.com/gridline/gridline/internal/load"
)

type historyImportCommand struct {
	Files  []string      `arg:"" name:"file" type:"existingfile" help:"CSV or Parquet, with the columns vehicle, t_ms, lon, lat and speed_mps, and perhaps heading_deg and class."`
	Query  []string      `short:"q" default:"*" sep:"none" placeholder:"ID" help:"A query to make history for. A * stands for any text. By default all."`
	Covers *flags.Period `placeholder:"FROM..TO" help:"The period of which the files have all the readings. By default from the first to the last, without pauses of a day or more."`
	zoneFlag
	jsonFlag
	flags.Cluster
}

func (*historyImportCommand) Help() string {
	return `Times are Unix milliseconds, RFC 3339 or Parquet timestamps, in a column t_ms, time_ms or time. Importing a bin again replaces it, so
give all the files of a period at once. Only with --covers does a bin without readings replace one that has some.
A bin that the cluster has recorded itself is never replaced. Example:

  gridline history import march.parquet -q high-street -q 'route-7/*'`
}

// importReport is what an import did.
type importReport struct {
	Rows int `json:"rows"`
	importer.Result
}

func (c *historyImportCommand) Run(ctx context.Context, apiClient *client.Client) error {
	zone, err := c.zone()
	if err != nil {
		return err
	}
	im, err := c.newImporter(ctx, apiClient)
	if err != nil {
		return err
	}
	if c.Covers != nil {
		im.Cover(c.Covers.From.In(zone), c.Covers.To.In(zone))
	}
	shownAt := time.Now()
	show := func(format string, args ...any) {
		if time.Since(shownAt) > time.Second {
			shownAt = time.Now()
			fmt.Fprintf(os.Stderr, format+" ...\n", args...)
		}
	}
	var report importReport
	var mu sync.Mutex
	bad := map[string]int{}
	for _, file := range c.Files {
		err := load.Scan(ctx, file, func(s load.Scanned) {
			im.Add(s.Readings...)
			mu.Lock()
			defer mu.Unlock()
			report.Rows += len(s.Readings)
			for reason, n := range s.Bad {
				report.Rows, bad[reason] = report.Rows+n, bad[reason]+n
			}
			show("Reading %s: %.0f%%, %d rows so far", file, 100*s.Progress, report.Rows)
		})
		if err != nil {
			return err
		}
	}
	if report.Result, err = im.Send(ctx, apiClient, func(r importer.Result) { show("Importing: %d of %d bins", r.Bins, r.Of) }); err != nil {
		return err
	}
	maps.Copy(report.Skipped, bad)
	if err := c.print(report, func(w *tabwriter.Writer) { report.describe(w, zone) }); err != nil || report.Bins > 0 {
		return err
	}
	return errors.New("nothing was imported")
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
	queries, err := matchingQueries(ctx, apiClient, c.Query, "")
	if err != nil {
		return nil, err
	}
	return importer.New(target.City, queries)
}

func (r *importReport) describe(w *tabwriter.Writer, zone *time.Location) {
	skipped := 0
	for _, n := range r.Skipped {
		skipped += n
	}
	fmt.Fprintf(w, "Read %d rows, and left out %d.\n", r.Rows, skipped)
	for _, reason := range slices.Sorted(maps.Keys(r.Skipped)) {
		fmt.Fprintf(w, "  %d\t%s\n", r.Skipped[reason], reason)
	}
	if r.Bins == 0 {
		return
	}
	const layout, mostListed = "2006-01-02 15:04", 20
	fmt.Fprintf(w, "Imported %d bins of each query, from %s to %s.\n", r.Bins, time.UnixMilli(r.FromMS).In(zone).Format(layout), time.UnixMilli(r.ToMS).In(zone).Format(layout))
	ids := slices.Sorted(maps.Keys(r.Counted))
	for _, id := range ids[:min(len(ids), mostListed)] {
		fmt.Fprintf(w, "  %s\t%d readings\n", id, r.Counted[id])
	}
	if len(ids) > mostListed {
		fmt.Fprintf(w, "  and %d more queries\n", len(ids)-mostListed)
	}
}
