package format8

import (
	"context"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// 0.9.0 copied an earlier cluster's bins and archive into its own folder. The copies are ordinary files, and are read as they are.
// So are the rows by which it made a bin incomplete: they await an addition that never comes.
const (
	// adoptedFrom begins the manifest of a row that it copied.
	adoptedFrom = "adopted from "
	// originsFile is beside a home's files of a day on which it copied the archive too.
	originsFile = "_origins.json"
)

const day = 24 * past.Hour

// BinsAlone returns the seconds for which 0.9.0 copied another cluster's bins with readings, but not that cluster's archive. The copying
// cluster was running by then and got no readings, so its own archive wrongly calls those seconds empty. Only its coordinators kept a list
// of them, so a cluster that continues its folder must find them again. They lie in the archive's first days, so the search ends with the
// first day that has bins of the cluster's own and no such seconds.
func BinsAlone(ctx context.Context, a *archive.Archive) (spans []view.SecondRange, _ error) {
	midnights, err := a.Days(ctx)
	if err != nil {
		return nil, err
	}
	files, err := a.List(ctx)
	if err != nil {
		return nil, err
	}
	kept, home := &history.History{Store: a.Store, Cluster: a.Cluster, Log: a.Log}, a.City.Stations[0].ID
	for _, midnight := range slices.Compact(slices.Sorted(slices.Values(midnights))) {
		entries, err := a.Store.List(ctx, path.Join(a.Cluster, archive.Folder, dayFolder(midnight), home.Name()))
		if err != nil {
			return nil, err
		} else if slices.ContainsFunc(entries, func(e store.Entry) bool { return e.Name == originsFile }) {
			continue
		}
		imported, err := files.Imported(ctx, home, midnight, midnight+day)
		if err != nil {
			return nil, err
		}
		var found view.Masks
		hasOwn := false
		err = kept.Recorded(ctx, midnight, midnight+day, func(b *history.Bin) {
			switch adopted := strings.HasPrefix(b.Manifest, adoptedFrom); {
			case past.Has(imported, b.Start()):
			case !adopted:
				hasOwn = true
			case b.Count > 0 && !found.Has(b.Start()):
				found = found.With(view.SecondRange{From: b.Start(), Through: b.Start() + reading.Second(b.Seconds) - 1}, true)
			}
		})
		spans = append(spans, found.Spans...)
		if err != nil || hasOwn && len(found.Spans) == 0 {
			return spans, err
		}
	}
	return spans, nil
}

func dayFolder(second reading.Second) string {
	return time.Unix(int64(second), 0).UTC().Format("day=2006-01-02")
}
