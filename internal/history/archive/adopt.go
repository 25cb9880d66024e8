package archive

import (
	"context"
	"errors"
	"math"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// ErrOtherCity matches the error of a file whose cells or homes are not this city's.
var ErrOtherCity = errors.New("it is of a city with another box, other cells or other stations")

// Days returns the start of each day that has files, in any order and perhaps more than once.
func (a *Archive) Days(ctx context.Context) (midnights []reading.Second, _ error) {
	pieces, err := a.list(ctx, a.recentFolder())
	if err != nil {
		return nil, err
	}
	for _, f := range pieces {
		midnights = append(midnights, f.From/day*day)
	}
	entries, err := a.Store.List(ctx, path.Join(a.Cluster, Folder))
	for _, e := range entries {
		if t, notDay := time.Parse(dayLayout, e.Name); notDay == nil {
			midnights = append(midnights, reading.Second(t.Unix()))
		}
	}
	return midnights, err
}

// An Adoption is a day of another cluster's archive, in the same store.
type Adoption struct {
	Other    *Archive
	Midnight reading.Second
	Before   reading.Second // when the adopting cluster began
	Masked   []view.Span    // by the other; their readings are left out
}

// Adopt copies what it lacks of an adoption, and returns of how many of the other's files it now has readings.
func (a *Archive) Adopt(ctx context.Context, d Adoption) (int, error) {
	const homesAtOnce = 16
	pieces, err := d.Other.list(ctx, d.Other.recentFolder())
	if err != nil {
		return 0, err
	}
	counts := make([]int, len(a.City.Stations))
	all, homeCtx := errgroup.WithContext(ctx)
	all.SetLimit(homesAtOnce)
	for i, s := range a.City.Stations {
		all.Go(func() (err error) { counts[i], err = a.adoptHome(homeCtx, &d, s.ID, pieces); return err })
	}
	if err = all.Wait(); err == nil {
		heir := *ImportsQuery
		length := reading.Second(a.City.HistoryBinS)
		heir.Created = (d.Before - length).Millis()
		_, err = a.Imports().Adopt(ctx, d.Other.Imports(), d.Midnight, length, map[uint64][]*view.Query{heir.Key: {&heir}})
		if errors.Is(err, history.ErrOtherBins) {
			err = nil // The imported readings then count as recorded.
		}
	}
	total := 0
	for _, n := range counts {
		total += n
	}
	return total, err
}

func (a *Archive) adoptHome(ctx context.Context, d *Adoption, home city.StationID, pieces []file) (adopted int, _ error) {
	folder := a.dayFolder(home, d.Midnight)
	files, err := d.Other.list(ctx, d.Other.dayFolder(home, d.Midnight))
	for _, f := range pieces {
		if f.Home == home && f.From/day*day == d.Midnight {
			files = append(files, f)
		}
	}
	if err != nil || len(files) == 0 {
		return 0, err
	}
	if _, _, err := a.readIndex(ctx, files[0], usualTail); errors.Is(err, ErrOtherCity) {
		return 0, ErrOtherCity
	}
	own, err := a.list(ctx, folder)
	var taken []past.Extent
	for _, f := range own {
		taken = append(taken, f.Extent)
	}
	unwanted := []past.Extent{{From: d.Before, To: math.MaxInt64}}
	for _, s := range d.Masked {
		unwanted = append(unwanted, past.Extent{From: s.From, To: s.Through + 1 + a.City.Schedule.Last().Delay})
	}
	for _, f := range files {
		wanted := without([]past.Extent{f.Extent}, unwanted)
		for _, e := range without(wanted, taken) {
			if err != nil {
				return 0, err
			} else if taken = append(taken, e); e == f.Extent {
				err = store.Copy(ctx, a.Store, f.path, pathOf(folder, e), f.size)
			} else {
				err = a.merge(ctx, e, []file{f})
			}
		}
		adopted += min(1, len(wanted))
	}
	return adopted, err
}

// without returns what is left of some extents without the seconds of others.
func without(extents, others []past.Extent) []past.Extent {
	for _, other := range others {
		var left []past.Extent
		for _, e := range extents {
			left = append(left, past.Extent{Home: e.Home, From: e.From, To: min(e.To, other.From)}, past.Extent{Home: e.Home, From: max(e.From, other.To), To: e.To})
		}
		extents = slices.DeleteFunc(left, func(e past.Extent) bool { return e.From >= e.To })
	}
	return extents
}
