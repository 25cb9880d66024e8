package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
)

type importedBins = map[reading.Second]history.ImportedBin

// versionOf returns the rank of the files that are made of an hour's bins. An import gives each bin that it changes a later date,
// so files that were made of older bins lose, however late they reach the store.
func versionOf(bins importedBins) (version rank) {
	for _, b := range bins {
		version += rank(max(b.ImportedMS, 1))
	}
	return overIdle + version
}

// WriteImported makes the files of all that has been imported in an hour.
func (a *Archive) WriteImported(ctx context.Context, hour reading.Second) error {
	files, err := a.filesOfDay(ctx, hour)
	if err != nil {
		return err
	}
	bins, err := a.Imports().ImportedBins(ctx, ImportsQuery, hour, hour+past.Hour)
	if err != nil {
		return err
	}
	own := versionOf(bins)
	version := own
	for _, f := range files {
		if past.HourOf(f.From) == hour && f.rank > own { // It is older than what was just read, so some of its bins have been lost.
			version = max(version, f.rank+1)
		}
	}
	return a.writeBins(ctx, bins, version)
}

// TidyImported finishes what imports have left undone, in the days that they have changed since the given time. It remakes files that
// are older than their bins, which all files of 0.8.0 are taken to be, and removes files that have been replaced.
func (a *Archive) TidyImported(ctx context.Context, since time.Time) error {
	days, err := store.ListFolders(ctx, a.Store, a.Imports().Cluster, "day=", "day=~")
	for _, name := range slices.Sorted(maps.Keys(days)) {
		midnight, notDay := time.Parse(dayLayout, name)
		if notDay == nil && slices.ContainsFunc(days[name], func(e store.Entry) bool { return !e.Modified.Before(since) }) {
			err = cmp.Or(err, a.tidyImportedDay(ctx, reading.Second(midnight.Unix())))
		}
	}
	return err
}

func (a *Archive) tidyImportedDay(ctx context.Context, midnight reading.Second) error {
	files, err := a.filesOfDay(ctx, midnight)
	if err != nil {
		return err
	}
	ofAllHomes := map[reading.Second][]file{}
	hours, of := byHour(files)
	for _, hour := range hours {
		ofAllHomes[hour.From] = append(ofAllHomes[hour.From], of[hour]...)
		if !isSettled(hour, of[hour]) {
			err = cmp.Or(err, a.settleImported(ctx, hour))
		}
	}
	for _, hour := range slices.Sorted(maps.Keys(ofAllHomes)) {
		if failure := a.renew(ctx, hour, ofAllHomes[hour]); errors.Is(failure, history.ErrRowsLost) {
			a.Log.Error("cannot check the archive's files of an import", "error", failure)
		} else {
			err = cmp.Or(err, failure)
		}
	}
	return err
}

// renew makes an hour's files again if any of them is older than the hour's imported bins. It makes none for a bin that has no files
// now: 0.9.0 left such bins when it copied an earlier cluster's archive without its masked time.
func (a *Archive) renew(ctx context.Context, hour reading.Second, files []file) error {
	bins, err := a.Imports().ImportedBins(ctx, ImportsQuery, hour, hour+past.Hour)
	version, stale := versionOf(bins), false
	maps.DeleteFunc(bins, func(start reading.Second, _ history.ImportedBin) bool {
		has := false
		for _, f := range files {
			if f.From <= start && start+reading.Second(a.City.HistoryBinS) <= f.To {
				has, stale = true, stale || f.rank < version
			}
		}
		return !has
	})
	if err != nil || !stale {
		return err
	}
	return a.writeBins(ctx, bins, version)
}

// A run is some consecutive imported bins.
type run struct {
	from, to reading.Second
	readings []reading.Reading
	notes    []past.Note
}

// writeBins makes the files of some bins of an hour. It goes around any whose rows are lost, and then returns ErrRowsLost.
func (a *Archive) writeBins(ctx context.Context, bins importedBins, version rank) (lost error) {
	var r run
	for _, start := range slices.Sorted(maps.Keys(bins)) {
		b, rows := bins[start], 0
		for _, part := range b.Parts {
			for _, e := range part.Rows {
				rows += min(max(e.Size, 0)/ImportedRowBytes, MaxImportedRows+1)
			}
		}
		if rows > MaxImportedRows {
			return fmt.Errorf("%w: the archive takes at most %d imported readings in a bin", history.ErrMalformed, MaxImportedRows)
		}
		var err error
		if start != r.to || len(r.readings)+rows > MaxImportedRows {
			err, r = a.writeRun(ctx, r, version), run{from: start, readings: r.readings[:0]}
		}
		readings := slices.Grow(r.readings, rows)
		for i := 0; i < len(b.Parts) && err == nil; i++ {
			readings, err = ReadRows(ctx, a.Imports(), a.City, readings, &b.Parts[i], start)
		}
		if errors.Is(err, history.ErrRowsLost) {
			lost = cmp.Or(lost, err)
			continue
		} else if err != nil {
			return err
		}
		r.to = start + reading.Second(a.City.HistoryBinS)
		r.describe(start, readings[len(r.readings):], b.Observed)
		r.readings = readings
	}
	return cmp.Or(a.writeRun(ctx, r, version), lost)
}

// describe notes what the readings of the run's last bin lack, so that it does not pass for an empty road.
func (r *run) describe(start reading.Second, readings []reading.Reading, observed float64) {
	var headless, unclassed float64
	for i := range readings {
		attributes := &readings[i].Attributes
		if attributes.Heading() == reading.NoHeading {
			headless++
		}
		if attributes.Class() == UnknownClass {
			unclassed, *attributes = unclassed+1, withKnownClass(*attributes)
		}
	}
	all := float64(max(1, len(readings)))
	for _, f := range []past.Fact{{Kind: past.Unobserved, Part: 1 - observed}, {Kind: past.Headless, Part: observed * headless / all}, {Kind: past.Unclassed, Part: observed * unclassed / all}} {
		f.Cell = past.AllCells
		if f.Part > 0 {
			r.notes = append(r.notes, past.Note{From: start, To: r.to, Fact: f})
		}
	}
}

func (a *Archive) writeRun(ctx context.Context, r run, version rank) error {
	const homesAtOnce = 4
	if r.from >= r.to {
		return nil
	}
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(homesAtOnce)
	for _, b := range past.Blocks(a.City, r.from, r.to, r.readings) {
		b.Notes = r.notes
		all.Go(func() error { return a.importBlock(ctx, b, version) })
	}
	return all.Wait()
}

// importBlock puts a block in place of what earlier versions have of its extent.
func (a *Archive) importBlock(ctx context.Context, b *past.Block, version rank) error {
	files, err := a.list(ctx, a.dayFolder(b.Home, b.From))
	if err == nil {
		err = a.write(ctx, a.beside(files, b.Extent, version), b)
	}
	if err != nil {
		return err
	}
	return a.settleImported(ctx, hourOf(b.Extent))
}

// settleImported is settle, and begins again if another gateway is in its way.
func (a *Archive) settleImported(ctx context.Context, hour past.Extent) error {
	const mostTries = 10
	for try := 1; ; try++ {
		if err := a.settle(ctx, hour, nil); errors.Is(err, errDamaged) {
			a.Log.Error("passed over a file of the archive", "error", err)
			return nil
		} else if !errors.Is(err, fs.ErrNotExist) || try == mostTries {
			return err
		}
	}
}
