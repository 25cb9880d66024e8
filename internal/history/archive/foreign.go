package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
)

// A cluster's own files say that it observed its time, even if an older cluster had the traffic. So an adoption first records each cell
// and second in which only the other had readings, in a file without rows for each home and hour. Those count as missing unless an adopted
// file has them. The records never expire, since one of the cluster's own pieces may land in a day that has.
//
// A record's rank is a hash of the other cluster's id, followed by one of the files that it was made from.
const (
	foreignFolder = "_overlap"
	sourceBits    = 32
)

func (a *Archive) foreignFolderOf(home city.StationID, second reading.Second) string {
	return strings.Replace(a.dayFolder(home, second), path.Join(a.Cluster, Folder), path.Join(a.Cluster, foreignFolder), 1)
}

// foreignFiles returns the records that have any of an extent. In a day without an overlap that takes one listing for all homes.
func (l *Listing) foreignFiles(ctx context.Context, e past.Extent) ([]file, error) {
	list := func(folder string) ([]store.Entry, error) {
		once, _ := l.days.LoadOrStore(folder, sync.OnceValues(func() ([]store.Entry, error) { return l.archive.Store.List(ctx, folder) }))
		return once.(func() ([]store.Entry, error))()
	}
	folder := l.archive.foreignFolderOf(e.Home, e.From)
	top, dayName := path.Split(path.Dir(folder))
	days, err := list(path.Clean(top))
	if err != nil || !slices.ContainsFunc(days, func(d store.Entry) bool { return d.Name == dayName }) {
		return nil, err
	}
	entries, err := list(folder)
	return overlapping(e, l.archive.filesAmong(folder, entries)), err
}

// Foreign returns a block that lacks what only another cluster has of a want, or nil if none is known to have run in its hour.
func (l *Listing) Foreign(ctx context.Context, want Want) (*past.Block, error) {
	records, err := l.foreignFiles(ctx, hourOf(want.Extent))
	if len(records) == 0 || err != nil {
		return nil, err
	}
	whole, err := l.Imported(ctx, want.Home, want.From, want.To)
	lacking, rest := &past.Block{Extent: want.Extent}, past.Without([]past.Extent{want.Extent}, whole)
	for i := 0; i < len(records) && len(rest) > 0 && err == nil; i++ {
		var notes []past.Note
		err = l.archive.read(ctx, file{Extent: records[i].Extent, path: records[i].path, size: records[i].size}, &want, func(b *past.Block) { notes = append(notes, b.Notes...) })
		if errors.Is(err, errDamaged) {
			l.archive.Log.Error("passed over a file of the archive", "file", records[i].path, "error", err)
			notes, err = []past.Note{{From: want.From, To: want.To, Fact: lackOf(want.Home, past.AllCells)}}, nil
		}
		for _, n := range notes {
			for _, e := range past.Common(rest, []past.Extent{{From: n.From, To: n.To}}) {
				lacking.Notes = append(lacking.Notes, past.Note{From: e.From, To: e.To, Fact: n.Fact})
			}
		}
	}
	return lacking, err
}

func lackOf(home city.StationID, cell grid.Cell) past.Fact {
	return past.Fact{Kind: past.Missing, Cell: cell, Part: 1, Group: home}
}

// recordForeign makes a home's records of the day, and copies those that the other has of a still older cluster.
func (a *adopter) recordForeign(ctx context.Context, home city.StationID, theirs []file) error {
	inherited, err := a.theirFiles.foreignFiles(ctx, past.Extent{Home: home, From: a.Midnight, To: a.Midnight + day})
	if err != nil {
		return err
	}
	inherited = slices.DeleteFunc(inherited, func(f file) bool { // They would hide this cluster's own readings.
		source := f.rank >> sourceBits
		return source == sourceOfRecords(a.Cluster, "") || source == sourceOfRecords(a.Cluster, tailRecords)
	})
	ours := a.ourFiles()
	done, err := ours.foreignFiles(ctx, past.Extent{Home: home, From: a.Midnight, To: a.Midnight + day})
	for _, f := range inherited {
		if to := path.Join(a.foreignFolderOf(home, f.From), f.name()); err == nil && !slices.ContainsFunc(done, func(own file) bool { return own.path == to }) {
			err = store.Copy(ctx, a.Store, f.path, to, f.size)
		}
	}
	bin := reading.Second(a.City.HistoryBinS)
	hours, _ := byHour(slices.DeleteFunc(slices.Clone(theirs), func(f file) bool { return f.To <= a.Before/bin*bin }))
	for i := 0; i < len(hours) && err == nil; i++ {
		err = a.recordHour(ctx, ours, hours[i], overlapping(hours[i], done))
	}
	if err != nil {
		return err
	}
	return a.recordTail(ctx, ours, home, endOf(theirs), done)
}

func endOf(files []file) reading.Second {
	return slices.MaxFunc(files, func(f, g file) int { return cmp.Compare(f.To, g.To) }).To
}

// sourceOfRecords returns the first part of the rank of one kind of those about a cluster.
func sourceOfRecords(cluster, kind string) rank {
	return rank(xxhash.Sum64String(cluster+kind)>>(sourceBits+2) + 1)
}

// recordHour makes one record, unless it is among some that are there, and removes those that it replaces.
func (a *adopter) recordHour(ctx context.Context, own *Listing, hour past.Extent, done []file) error {
	from, to := hour.From, hour.To+a.City.Schedule.Last().Delay
	_, unarchived, err := own.chooseOverDays(ctx, hour.Home, from, to)
	if err != nil {
		return err
	}
	_, to = a.reach()
	theirs, gaps, err := a.theirFiles.chooseOverDays(ctx, hour.Home, from, to)
	if err != nil {
		return err
	}
	source := sourceOfRecords(a.Other.Cluster, "")
	record := file{Extent: hour, stage: published, rank: source<<sourceBits | rank(uint32(xxhash.Sum64(fmt.Append(nil, unarchived, gaps))))}
	if !slices.ContainsFunc(done, func(f file) bool { return f.rank == record.rank }) {
		if a.isOutOfTime() {
			return ErrOutOfTime
		}
		b, whole, err := a.findForeign(ctx, own, hour, theirs)
		if err != nil {
			return err
		}
		if !whole { // A later adoption must look again.
			record.rank ^= 1
		}
		record.path = path.Join(a.foreignFolderOf(hour.Home, hour.From), record.name())
		if err := a.write(ctx, record, b); err != nil {
			return err
		}
		if whole {
			a.advanced.Store(true)
		}
	}
	for _, f := range done {
		if err == nil && f.rank>>sourceBits == source && f.rank != record.rank {
			err = a.Store.Remove(ctx, f.path)
		}
	}
	return err
}

// findForeign returns the block of an hour's record. It is not whole if a file was damaged, and anything may have been in that.
func (a *adopter) findForeign(ctx context.Context, own *Listing, hour past.Extent, theirs []choice) (_ *past.Block, whole bool, _ error) {
	b, seconds := &past.Block{Extent: hour}, past.Extent{Home: hour.Home, From: max(hour.From, a.Before), To: hour.To}
	if !seconds.Valid() {
		return b, true, nil
	}
	other, damaged, err := a.busyCells(ctx, seconds, theirs)
	if whole = len(damaged) == 0; err != nil || len(other) == 0 && whole {
		return b, whole, err
	}
	for _, cell := range a.City.CellsOf(hour.Home) {
		for _, e := range damaged {
			for second := e.From; second < e.To; second++ {
				other.add(cell, second)
			}
		}
	}
	chosen, _, err := own.chooseOverDays(ctx, hour.Home, hour.From, hour.To+a.City.Schedule.Last().Delay)
	if err != nil {
		return nil, false, err
	}
	adopted := extentsOf(chosen, file.isOverIdle)
	ours, damaged, err := a.busyCells(ctx, seconds, chosen)
	var notes past.Notebook
	for _, cell := range slices.Sorted(maps.Keys(other)) {
		for second := seconds.From; second < seconds.To; second++ {
			if other.has(cell, second) && (!ours.has(cell, second) || past.Has(adopted, second)) {
				notes.Add(second, lackOf(hour.Home, cell))
			}
		}
	}
	b.Notes = notes.Notes
	return b, whole && len(damaged) == 0, err
}

// busyCells says which cells have readings in which seconds of one hour.
type busyCells map[grid.Cell]*[past.Hour]bool

func (b busyCells) add(cell grid.Cell, second reading.Second) {
	if b[cell] == nil {
		b[cell] = new([past.Hour]bool)
	}
	b[cell][second%past.Hour] = true
}

func (b busyCells) has(cell grid.Cell, second reading.Second) bool {
	return b[cell] != nil && b[cell][second%past.Hour]
}

// busyCells reads some seconds in all their graces. It also returns those whose first grace is in a damaged file.
func (a *adopter) busyCells(ctx context.Context, seconds past.Extent, files []choice) (busy busyCells, damaged []past.Extent, _ error) {
	busy, dues := busyCells{}, []past.Extent{seconds}
	take := func(b *past.Block) {
		for _, g := range b.Later {
			dues = append(dues, past.Without([]past.Extent{{From: seconds.From + g.Delay, To: seconds.To + g.Delay}}, dues)...)
		}
		for _, c := range b.Cells {
			for second := range b.Seconds(c) {
				if seconds.From <= second && second < seconds.To {
					busy.add(c.Cell, second)
				}
			}
		}
	}
	for _, c := range files { // They are in order, so each grace is known before it is due.
		if len(past.Common([]past.Extent{c.Extent}, dues)) == 0 {
			continue
		}
		if err := a.read(ctx, c.file, &Want{Extent: c.Extent}, take); errors.Is(err, errDamaged) {
			damaged = append(damaged, past.Common([]past.Extent{c.Extent}, []past.Extent{seconds})...)
		} else if err != nil {
			return nil, nil, err
		}
	}
	return busy, damaged, nil
}
