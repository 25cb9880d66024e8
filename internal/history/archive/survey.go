package archive

import (
	"context"
	"errors"
	"path"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

// Survey returns the end of the last file, or 0, and whether the files are of a city with other cells or stations.
func (a *Archive) Survey(ctx context.Context) (end reading.Second, otherCity bool, _ error) {
	files, err := a.newestFiles(ctx)
	if err != nil || len(files) == 0 {
		return 0, false, err
	}
	for _, f := range files {
		end = max(end, f.To)
	}
	for _, f := range files {
		_, _, err := a.readIndex(ctx, f, usualTail)
		if errors.Is(err, ErrOtherCity) {
			return end, true, nil
		} else if !errors.Is(err, errDamaged) {
			return end, false, err
		}
	}
	return end, false, nil
}

// newestFiles returns the pieces, and the last day's files of any station.
func (a *Archive) newestFiles(ctx context.Context) ([]file, error) {
	midnights, err := a.Days(ctx)
	if err != nil || len(midnights) == 0 {
		return nil, err
	}
	files, err := a.list(ctx, a.recentFolder())
	if err != nil {
		return nil, err
	}
	last := slices.Max(midnights)
	homes, err := a.Store.List(ctx, path.Join(a.Cluster, Folder, time.Unix(int64(last), 0).UTC().Format(dayLayout)))
	for _, e := range homes {
		if home, isStation := city.StationNamed(e.Name); isStation && err == nil {
			var more []file
			more, err = a.list(ctx, a.dayFolder(home, last))
			files = append(files, more...)
		}
	}
	return files, err
}
