package archive

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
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

	// Idle returns, in order, the stretches of some of its own time in which the adopting cluster has no reading and can get none. It may be nil.
	Idle func(from, to reading.Second) ([]past.Extent, error)
	// Deadline, if set, is when to begin no further file, once any has been adopted.
	Deadline time.Time
}

// ErrOutOfTime says that an adoption has stopped at its deadline. The next goes on from there.
var ErrOutOfTime = errors.New("only a part of the day is adopted yet")

// An adopter is an adoption under way. Its homes are adopted at once.
type adopter struct {
	*Archive
	Adoption
	theirFiles   *Listing
	ourPieces    map[city.StationID][]file
	imported     importedBins // by the other
	masked, idle []past.Extent

	advanced atomic.Bool
	decoding sync.Mutex // bounds the memory that rows take

	noting  sync.Mutex
	written map[city.StationID][]origin
}

// reach returns the day with the longest grace before and after it.
func (a *adopter) reach() (from, to reading.Second) {
	return max(0, a.Midnight-schedule.MaxDelay), a.Midnight + day + schedule.MaxDelay
}

// ourFiles lists the days anew.
func (a *adopter) ourFiles() *Listing { return &Listing{archive: a.Archive, recent: a.ourPieces} }

func (a *adopter) isOutOfTime() bool {
	return a.advanced.Load() && !a.Deadline.IsZero() && time.Now().After(a.Deadline)
}

func (a *adopter) prepare(ctx context.Context) (err error) {
	for _, s := range a.Masked {
		a.masked = append(a.masked, past.Extent{From: s.From, To: s.Through + 1 + a.City.Schedule.Last().Delay})
	}
	if a.theirFiles, err = a.Other.List(ctx); err != nil {
		return err
	}
	pieces := slices.Concat(slices.Collect(maps.Values(a.theirFiles.recent))...)
	if err = a.checkHomes(ctx, &a.Adoption, pieces); err == nil && a.Idle != nil && a.Before < a.Midnight+day {
		err = a.findIdle(ctx, pieces)
	}
	if err == nil {
		a.imported, err = a.Other.Imports().ImportedBins(ctx, ImportsQuery, a.Midnight, a.Midnight+day)
	}
	ours, failure := a.List(ctx)
	a.ourPieces = ours.recent
	return cmp.Or(err, failure)
}

func (a *adopter) findIdle(ctx context.Context, pieces []file) error {
	others, err := a.Other.filesOfDay(ctx, a.Midnight)
	to := a.Midnight
	for _, f := range slices.Concat(others, pieces) {
		to = max(to, min(f.To, a.Midnight+day))
	}
	if err == nil && to > max(a.Before, a.Midnight) { // Readings of the day before may have been due in this one.
		a.idle, err = a.Idle(max(a.Before, a.Midnight-a.City.Schedule.Last().Delay), to)
	}
	return err
}

// Adopt copies what it lacks of an adoption, and says of how many of the other's files it now has readings, and what it has left out.
func (a *Archive) Adopt(ctx context.Context, adoption Adoption) (total api.Adopted, _ error) {
	const homesAtOnce = 16
	d := &adopter{Archive: a, Adoption: adoption, written: map[city.StationID][]origin{}}
	err := d.prepare(ctx)
	if err != nil {
		return total, err
	}
	counts := make([]api.Adopted, len(a.City.Stations))
	all, homeCtx := errgroup.WithContext(ctx)
	all.SetLimit(homesAtOnce)
	for i, s := range a.City.Stations {
		all.Go(func() (err error) { counts[i], err = d.adoptHome(homeCtx, ctx, s.ID); return err })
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

func (a *adopter) adoptHome(ctx, outer context.Context, home city.StationID) (adopted api.Adopted, _ error) {
	files, err := a.theirFiles.filesOf(ctx, past.Extent{Home: home, From: a.Midnight, To: a.Midnight + day})
	if err != nil || len(files) == 0 {
		return adopted, err
	}
	own, err := a.list(ctx, a.dayFolder(home, a.Midnight))
	if err != nil {
		return adopted, err
	}
	slices.SortFunc(files, bestFirst)
	if err := a.recordForeign(ctx, home, files); err != nil {
		return adopted, err
	}
	origins, err := a.Other.readOrigins(ctx, home, a.Midnight)
	if err != nil {
		return adopted, err
	}
	usable, err := a.copyEarlier(ctx, files, own, &adopted)
	var overlap []past.Extent
	if from, to := a.reach(); err == nil && a.Before < to {
		var more int
		if more, err = a.adoptOverlap(ctx, home, &adopted.LeftOut); err == nil {
			overlap, err = a.ourFiles().Adopted(ctx, home, from, to)
		}
		adopted.ArchiveFiles += more
	}
	// Another home's running out of time must not stop this, since the next adoption skips what is written.
	if err = cmp.Or(err, a.saveOrigins(outer, home, origins)); err == nil {
		origins, err = a.stillOwn(ctx, home, origins, own)
	}
	if err == nil {
		err = a.countOmissions(ctx, usable, own, origins, overlap, &adopted.LeftOut)
	}
	// Questions take the start of a cluster's first bin as empty. But the other may have saved readings in it, which it never archived.
	end := endOf(files)
	between, bin := past.Extent{Home: home, From: end, To: a.Before}, reading.Second(a.City.HistoryBinS)
	if err == nil && between.Valid() && end >= a.Before/bin*bin && len(overlapping(between, own)) == 0 {
		err = a.write(ctx, a.fileOf(between, lacking, published), past.OutOfReach(between, a.City.Schedule))
	}
	return adopted, err
}

// copyEarlier copies what was due before this cluster began, from the best of some files. It returns those in which it found no damage.
func (a *adopter) copyEarlier(ctx context.Context, files, own []file, adopted *api.Adopted) (usable []file, _ error) {
	var taken []past.Extent
	for _, f := range own {
		if f.rank != lacking || f.To != a.Before { // That only marks the time between the clusters.
			taken = append(taken, f.Extent)
		}
	}
	for _, f := range files {
		wanted := past.Common(past.Without([]past.Extent{f.Extent}, a.masked), []past.Extent{{To: a.Before}})
		switch err := a.copyFile(ctx, f, past.Without(wanted, taken)); {
		case errors.Is(err, ErrOtherCity):
			return nil, ErrOtherCity
		case errors.Is(err, errDamaged): // A copy of it would keep a later adoption from taking a good one.
			adopted.LeftOut.Add(omissionOfDamage(f.Extent))
		case err != nil:
			return nil, err
		default:
			usable, taken = append(usable, f), append(taken, wanted...)
			adopted.ArchiveFiles += min(1, len(wanted))
		}
	}
	return usable, nil
}

// copyFile verifies a file, and copies some parts of it. Without any it reads only the index.
func (a *adopter) copyFile(ctx context.Context, f file, parts []past.Extent) error {
	if len(parts) == 0 {
		_, _, err := a.readIndex(ctx, f, usualTail)
		return err
	} else if a.isOutOfTime() {
		return ErrOutOfTime
	}
	err := a.verify(ctx, f)
	for i := 0; i < len(parts) && err == nil; i++ {
		if to := a.fileOf(parts[i], f.rank, published); parts[i] == f.Extent {
			err = store.Copy(ctx, a.Store, f.path, to.path, f.size)
		} else {
			err = a.merge(ctx, &to, []file{f})
		}
		if err == nil {
			a.noteOrigin(parts[i], f.rank)
		}
	}
	if err == nil && f.rank != lacking { // That may be copied again each time.
		a.advanced.Store(true)
	}
	return err
}
