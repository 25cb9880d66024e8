package framestore

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
)

// If a group's members die in turn, their substitutes may have nobody to copy from, and agree among themselves that there is
// nothing to copy. So a member does not take a frame that it lacks for lost until it has copied from every station that had a
// part in the group in that second or later, or those stations are forgotten or banned. Until then the member does not count as a
// full copy.

// formers is what a member knows of the stations that have left a group.
type formers struct {
	copied map[string]finishedEpochs // by station: the epochs that it had finished when all its frames were last fetched
	sought reading.Second            // a due second that a merger has asked for in vain, or 0
	askNow bool

	filled, synced int // how many frames were fetched while the series had gaps, and how many of those are known to be durable
}

// finishedEpochs are the epochs of which a station has made all the frames that it will make: those up to newest, with some
// exceptions.
type finishedEpochs struct {
	newest uint32
	except []uint32
}

func (f finishedEpochs) has(e *epoch.Epoch) bool {
	return e.Number <= f.newest && !slices.Contains(f.except, e.Number)
}

// Seek reports whether a former member may have a frame of some due seconds that this member lacks. If so, that station is asked.
func (st *Store) Seek(series Series, from, to reading.Second) bool {
	idx := st.index(series)
	if idx == nil || !st.isMember(series.Group) {
		return false
	}
	row, due := st.view.Groups[series.Group], max(from, st.Oldest(series), st.view.Cluster.First+max(series.Delay, 0))
	for due <= to && (st.Has(series, due) || row.IsEmptyThroughout(due-max(series.Delay, 0), due)) {
		due++
	}
	if due > to || len(st.mayHave(idx, due)) == 0 {
		return false
	}
	idx.formers.sought, idx.formers.askNow = due, true
	return true
}

// AwaitedFormers returns the former members that may have frames of a group which this member lacks.
func (st *Store) AwaitedFormers(group city.StationID) (stations []city.StationID) {
	for _, idx := range st.indexes {
		if idx.series.Group != group || !st.isMember(group) {
			continue
		}
		stations = append(stations, st.mayFillGaps(idx)...)
		if due := idx.formers.sought; due != 0 && due >= st.Oldest(idx.series) && !st.Has(idx.series, due) {
			stations = append(stations, st.mayHave(idx, due)...)
		}
	}
	slices.Sort(stations)
	return slices.Compact(stations)
}

// syncFilled makes the frames that have filled a series' gaps durable, with their digests.
func (st *Store) syncFilled(idx *seriesIndex) {
	if f, filled := &idx.formers, idx.formers.filled; f.synced < filled {
		st.whenSynced(func() { f.synced = max(f.synced, filled) })
	}
}

// mayFillGaps returns the former members that may have first frames of closed epochs which this member lacks.
func (st *Store) mayFillGaps(idx *seriesIndex) []city.StationID {
	group := idx.series.Group
	if idx.series.Delay != 0 || !st.isMember(group) {
		return nil
	}
	// After a raise of late_s the store would keep older frames than these, but they have expired everywhere.
	wanted := min(st.view.City.Schedule.Retained(max(idx.age.second, st.newest)), st.HeldFrom(group))
	for i, epochs := 0, st.view.Groups[group].Epochs; i < len(epochs); i++ {
		e := &epochs[i]
		if from, to := max(e.First, wanted), e.Record.Second; e.Closed && e.First != 0 && from <= to {
			if stations := st.mayHave(idx, from); len(stations) == 0 || !idx.hasAll(from, to) {
				return stations
			}
		}
	}
	return nil
}

// mayHave returns the former members that may have the frame of a due second, and whose frames have not been copied yet. It
// counts only closed epochs, since mergers themselves ask the members of the others.
func (st *Store) mayHave(idx *seriesIndex, due reading.Second) (stations []city.StationID) {
	row, second := st.view.Groups[idx.series.Group], due
	if idx.series.Delay > 0 {
		second -= idx.series.Delay
	}
	add := func(id city.StationID) {
		if n, listed := st.view.Nodes[id.Name()]; listed && !n.Banned && !slices.Contains(row.Members, id) && !slices.Contains(stations, id) {
			stations = append(stations, id)
		}
	}
	for i := range row.Epochs {
		e := &row.Epochs[i]
		for _, p := range e.Members {
			if e.Closed && second < e.End && !idx.formers.copied[p.Station.Name()].has(e) {
				add(p.Station)
			}
		}
	}
	if row.Inherits(second) {
		for _, id := range row.Inherited.Keepers {
			if _, copied := idx.formers.copied[id.Name()]; !copied {
				add(id)
			}
		}
	}
	return stations
}

// askFormers asks the awaited former members for their digests.
func (st *Store) askFormers(idx *seriesIndex) {
	stations := st.mayFillGaps(idx)
	if idx.formers.askNow && st.isMember(idx.series.Group) {
		stations = append(stations, st.mayHave(idx, idx.formers.sought)...)
	}
	idx.formers.askNow = false
	if len(stations) == 0 {
		return
	}
	m := st.digests(idx)
	m.Ask, m.Restored = true, false
	for _, id := range slices.Compact(slices.Sorted(slices.Values(stations))) {
		st.env.Send(id.Name(), m)
	}
}

// noteCopied records that all of a peer's frames have been fetched, unless one had to be refused for lack of a digest.
func (f *formers) noteCopied(task *repairTask) {
	if f.copied == nil {
		f.copied = map[string]finishedEpochs{}
	}
	if !task.unproved {
		f.copied[task.peer] = task.epochs
	}
}
