package archive

import (
	"cmp"
	"context"
	"errors"
	"math"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/api"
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
	Masked   []view.Span    // by the other alone; the readings of all homes are left out

	// IdleUntil returns up to where, in some of its own time, the adopting cluster has no reading and can get none. It may be nil.
	IdleUntil func(from, to reading.Second) reading.Second
	idleUntil reading.Second
	imported  importedBins // by the other
}

// overIdle is the rank of what is adopted in place of the cluster's own empty seconds. Like an import, it must have all readings of
// its seconds, so it is only for files without later graces.
const overIdle = recorded + 1

// Adopt copies what it lacks of an adoption, and says of how many of the other's files it now has readings, and what it has left out.
func (a *Archive) Adopt(ctx context.Context, d Adoption) (total api.Adopted, _ error) {
	const homesAtOnce = 16
	pieces, err := d.Other.list(ctx, d.Other.recentFolder())
	if err == nil {
		err = a.checkHomes(ctx, &d, pieces)
	}
	if d.idleUntil = d.Before; err == nil && d.IdleUntil != nil && d.Before < d.Midnight+day {
		d.idleUntil, err = a.endOfIdleOverlap(ctx, &d, pieces)
	}
	if err == nil {
		d.imported, err = d.Other.Imports().ImportedBins(ctx, ImportsQuery, d.Midnight, d.Midnight+day)
	}
	if err != nil {
		return total, err
	}
	counts := make([]api.Adopted, len(a.City.Stations))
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
	for _, home := range counts {
		total.ArchiveFiles += home.ArchiveFiles
		for _, o := range home.LeftOut {
			total.LeftOut.Add(o)
		}
	}
	return total, err
}

// OwnFrom returns from when a day's readings are those of this cluster, given its first second. That is after any overlap that it has adopted.
func (a *Archive) OwnFrom(ctx context.Context, midnight, first reading.Second) (reading.Second, error) {
	own, err := a.filesOfDay(ctx, midnight)
	from := max(first, midnight)
	for _, f := range own {
		if f.rank == overIdle {
			from = max(from, f.To)
		}
	}
	return from, err
}

func (a *Archive) endOfIdleOverlap(ctx context.Context, d *Adoption, pieces []file) (reading.Second, error) {
	from, err := a.OwnFrom(ctx, d.Midnight, d.Before)
	others, failure := d.Other.filesOfDay(ctx, d.Midnight)
	to := d.Midnight
	for _, f := range slices.Concat(others, pieces) {
		to = max(to, min(f.To, d.Midnight+day))
	}
	if err = cmp.Or(err, failure); err != nil || to <= from {
		return from, err
	}
	if from == d.Midnight && d.Before < from && !a.City.Schedule.Final(from, 0) { // Readings of the day before may have been due in these seconds.
		if adoptedTo, err := a.OwnFrom(ctx, from-day, d.Before); err != nil || adoptedTo < from {
			return from, err
		}
	}
	return d.IdleUntil(from, to), nil
}

// checkHomes refuses an archive with files of a station that this city lacks, since nothing else would look at those.
func (a *Archive) checkHomes(ctx context.Context, d *Adoption, pieces []file) error {
	ours := map[string]bool{}
	for _, s := range a.City.Stations {
		ours[s.ID.Name()] = true
	}
	folders, err := a.Store.List(ctx, path.Dir(d.Other.dayFolder(0, d.Midnight)))
	strange := func(e store.Entry) bool { _, isStation := city.StationNamed(e.Name); return isStation && !ours[e.Name] }
	if slices.ContainsFunc(folders, strange) || slices.ContainsFunc(pieces, func(f file) bool { return !ours[f.Home.Name()] }) {
		return ErrOtherCity
	}
	return err
}

func (a *Archive) adoptHome(ctx context.Context, d *Adoption, home city.StationID, pieces []file) (adopted api.Adopted, _ error) {
	folder := a.dayFolder(home, d.Midnight)
	files, err := d.Other.list(ctx, d.Other.dayFolder(home, d.Midnight))
	for _, f := range pieces {
		if f.Home == home && f.From/day*day == d.Midnight {
			files = append(files, f)
		}
	}
	if err != nil || len(files) == 0 {
		return adopted, err
	}
	own, err := a.list(ctx, folder)
	var taken, seen []past.Extent
	for _, f := range own {
		switch {
		case f.rank == lacking && f.To == d.Before: // It only marks the time between the clusters.
		case f.From < d.Before || f.imported():
			taken = append(taken, f.Extent)
		}
	}
	var masked []past.Extent
	for _, s := range d.Masked {
		masked = append(masked, past.Extent{From: s.From, To: s.Through + 1 + a.City.Schedule.Last().Delay})
	}
	slices.SortFunc(files, bestFirst)
	for _, f := range files {
		x, _, failure := a.readIndex(ctx, f, usualTail)
		if errors.Is(failure, ErrOtherCity) {
			return adopted, ErrOtherCity
		} else if errors.Is(failure, errDamaged) { // A copy of it would keep a later adoption from taking a good one.
			adopted.LeftOut.Add(api.Omission{Reason: api.OmittedDamaged, Span: spanOf(f.Extent), Files: 1})
			continue
		} else if failure != nil {
			return adopted, failure
		}
		unmasked := without([]past.Extent{f.Extent}, masked)
		wanted := without(unmasked, []past.Extent{{From: d.Before, To: math.MaxInt64}})
		if len(x.Later) == 0 {
			wanted = append(wanted, without(unmasked, []past.Extent{{To: d.Before}, {From: d.idleUntil, To: math.MaxInt64}})...)
		}
		if len(without(wanted, taken)) > 0 {
			failure = a.verify(ctx, f)
		}
		if errors.Is(failure, errDamaged) {
			adopted.LeftOut.Add(api.Omission{Reason: api.OmittedDamaged, Span: spanOf(f.Extent), Files: 1})
			continue
		}
		err = cmp.Or(err, failure)
		unseen := without([]past.Extent{f.Extent}, seen) // A piece may be in its hour's file too.
		seen = append(seen, f.Extent)
		err = cmp.Or(err, a.countLeftOut(ctx, f, without(unseen, unmasked), api.OmittedMasked, &adopted.LeftOut),
			a.countLeftOut(ctx, f, without(without(unseen, masked), wanted), api.OmittedOverlap, &adopted.LeftOut),
			a.countLeftOut(ctx, f, a.keptOutByImports(d, f, without(unseen, masked), own), api.OmittedImported, &adopted.LeftOut))
		for _, e := range without(wanted, taken) {
			r := f.rank
			if e.From >= d.Before {
				r = overIdle
			}
			if to := a.fileOf(e, r, published); err != nil {
				return adopted, err
			} else if taken = append(taken, e); e == f.Extent {
				err = store.Copy(ctx, a.Store, f.path, to.path, f.size)
			} else {
				err = a.merge(ctx, &to, []file{f})
			}
		}
		adopted.ArchiveFiles += min(1, len(wanted))
	}
	// Questions take the start of a cluster's first bin as empty. But the other may have saved readings in it, which it never archived.
	end := slices.MaxFunc(files, func(f, g file) int { return cmp.Compare(f.To, g.To) }).To
	between, bin := past.Extent{Home: home, From: end, To: d.Before}, reading.Second(a.City.HistoryBinS)
	if err == nil && between.Valid() && end >= d.Before/bin*bin && !slices.ContainsFunc(own, func(f file) bool { return overlap(f.Extent, between) }) {
		err = a.write(ctx, a.fileOf(between, lacking, published), past.OutOfReach(between, a.City.Schedule))
	}
	return adopted, err
}

// keptOutByImports returns those of some seconds that the other has recorded in a file, and this cluster has imported.
// A rank does not tell that alone, since 0.8.0 gave none to its imports.
func (a *Archive) keptOutByImports(d *Adoption, f file, seconds []past.Extent, own []file) []past.Extent {
	var ours, theirs []past.Extent
	for _, o := range overlapping(f.Extent, own) {
		if o.rank > overIdle {
			ours = append(ours, o.Extent)
		}
	}
	if len(ours) == 0 || f.rank > overIdle {
		return nil
	}
	for start := range d.imported {
		theirs = append(theirs, past.Extent{From: start, To: start + reading.Second(a.City.HistoryBinS)})
	}
	return without(seconds, append(theirs, without(seconds, ours)...))
}

func spanOf(e past.Extent) api.Span { return api.Span{FromMS: e.From.Millis(), ToMS: e.To.Millis()} }

// countLeftOut counts a file's readings that were due in some extents.
func (a *Archive) countLeftOut(ctx context.Context, f file, extents []past.Extent, reason string, all *api.Omissions) error {
	for _, e := range extents {
		o := api.Omission{Reason: reason, Span: spanOf(e)}
		var err error
		if o.Readings, err = a.countReadings(ctx, f, e); errors.Is(err, errDamaged) {
			all.Add(api.Omission{Reason: api.OmittedDamaged, Span: o.Span, Files: 1})
		} else if err != nil {
			return err
		} else if o.Readings > 0 {
			all.Add(o)
		}
	}
	return nil
}

func (a *Archive) countReadings(ctx context.Context, f file, e past.Extent) (n int, _ error) {
	if e == f.Extent {
		x, _, err := a.readIndex(ctx, f, usualTail)
		for i := 0; err == nil && i < len(x.Groups); i++ {
			n += x.Groups[i].Rows
		}
		return n, err
	}
	err := a.read(ctx, f, &Want{Extent: e}, func(b *past.Block) {
		for _, c := range b.Cells {
			for _, r := range c.Rows {
				if due := past.HourOf(e.From) + reading.Second(r.Due); e.From <= due && due < e.To {
					n++
				}
			}
		}
	})
	return n, err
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
