package archive

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
)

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

// Expire removes the days that ended more than the given number of days before now. But now comes from a clock, which may be wrong, and the
// store is the only copy. So a day goes only when the store also has more than that many later days in which something was observed. Mergers
// also write files for the time that a clock has skipped, but such files say that nothing was observed.
func (a *Archive) Expire(ctx context.Context, now reading.Second, days int) error {
	midnights, err := a.Days(ctx)
	slices.Sort(midnights)
	arrival := func(midnight reading.Second) bool { return midnight+reading.Second(days+1)*day <= now }
	if err != nil || len(midnights) == 0 || !arrival(midnights[0]) {
		return err
	}
	later := 0
	for _, midnight := range slices.Backward(slices.Compact(midnights)) {
		if later <= days {
			observed, failure := a.observedOn(ctx, midnight)
			if err = cmp.Or(err, failure); observed {
				later++
			}
		} else if arrival(midnight) {
			err = cmp.Or(err, a.removeDay(ctx, midnight))
		}
	}
	return err
}

// observedOn reports whether anything was observed in a day. Of each home it reads the largest file, which has readings
// if there were many, and the smallest, which has no notes if all was well.
func (a *Archive) observedOn(ctx context.Context, midnight reading.Second) (bool, error) {
	for _, s := range a.City.Stations {
		files, err := a.list(ctx, a.dayFolder(s.ID, midnight))
		if err != nil {
			return false, err
		}
		slices.SortFunc(files, func(a, b file) int { return cmp.Compare(b.size, a.size) })
		if len(files) > 2 {
			files = slices.Delete(files, 1, len(files)-1)
		}
		for _, f := range files {
			if observed, err := a.observedIn(ctx, f); observed || err != nil && !errors.Is(err, errDamaged) {
				return observed, err
			}
		}
	}
	return false, nil
}

func (a *Archive) observedIn(ctx context.Context, f file) (bool, error) {
	x, _, err := a.readIndex(ctx, f, usualTail)
	if err != nil || len(x.Groups) > 0 {
		return err == nil, err
	}
	notes, err := x.notes(&Want{})
	cells := float64(len(a.City.CellsOf(f.Home)))
	observed := cells * float64(f.To-f.From)
	for _, n := range notes {
		if n.Cell == past.AllCells {
			n.Part *= cells
		}
		if n.Age == 0 && (n.Kind == past.Unobserved || n.Kind == past.Missing) {
			observed -= n.Part * float64(n.To-n.From)
		}
	}
	return err == nil && observed >= 1, err
}

func (a *Archive) removeDay(ctx context.Context, midnight reading.Second) error {
	if err := a.Imports().RemoveDay(ctx, midnight); err != nil {
		return err
	}
	pieces, err := a.list(ctx, a.recentFolder())
	for _, f := range pieces {
		if f.From/day*day == midnight {
			err = cmp.Or(err, a.Store.Remove(ctx, f.path))
		}
	}
	for i := 0; i < len(a.City.Stations) && err == nil; i++ {
		err = a.removeWorstFirst(ctx, a.dayFolder(a.City.Stations[i].ID, midnight))
	}
	if err != nil {
		return err
	}
	return a.removeAll(ctx, path.Dir(a.dayFolder(0, midnight)), 1)
}

// removeWorstFirst removes a folder's files in an order in which no replaced file comes to count again.
func (a *Archive) removeWorstFirst(ctx context.Context, folder string) error {
	files, err := a.list(ctx, folder)
	slices.SortFunc(files, bestFirst)
	for i := len(files) - 1; i >= 0 && err == nil; i-- {
		err = a.Store.Remove(ctx, files[i].path)
	}
	return err
}

// removeAll removes a file or a folder, with the files that lie up to some levels of folders below it.
func (a *Archive) removeAll(ctx context.Context, name string, levels int) error {
	if levels >= 0 {
		entries, err := a.Store.List(ctx, name)
		for i := 0; i < len(entries) && err == nil; i++ {
			err = a.removeAll(ctx, path.Join(name, entries[i].Name), levels-1)
		}
		if err != nil {
			return err
		}
	}
	return a.Store.Remove(ctx, name)
}
