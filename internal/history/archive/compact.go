package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
)

// fileBytes is the size at which an hour goes on in another file. It bounds the memory of a compaction.
const fileBytes = 32 << 20

// Compact merges the pieces of the hours that end by a due second, before which no piece is still to come.
// Any gateway that does so, at the same time or after a crash, makes the same files.
func (a *Archive) Compact(ctx context.Context, complete reading.Second) error {
	pieces, err := a.listAndSweep(ctx, a.recentFolder())
	if err != nil {
		return err
	}
	var damage error
	for len(pieces) > 0 {
		from := past.HourOf(pieces[0].From)
		hour, n := past.Extent{Home: pieces[0].Home, From: from, To: from + past.Hour}, 0
		for n < len(pieces) && within(pieces[n].Extent, hour) {
			n++
		}
		if hour.To <= complete {
			switch err := a.compactHour(ctx, pieces[:n]); {
			case errors.Is(err, errDamaged):
				damage = err
			case err != nil && !errors.Is(err, fs.ErrNotExist): // which means that another gateway has been quicker
				return err
			}
		}
		pieces = pieces[n:]
	}
	return damage
}

func (a *Archive) compactHour(ctx context.Context, pieces []file) error {
	merged, err := a.listAndSweep(ctx, a.dayFolder(pieces[0].Home, pieces[0].From))
	for len(pieces) > 0 && err == nil {
		n, extent := 1, pieces[0].Extent
		for _, f := range merged {
			if overlap(f.Extent, extent) {
				extent.From = f.To
			}
		}
		if extent.Valid() {
			for size := pieces[0].size; n < len(pieces) && pieces[n].From == extent.To && size+pieces[n].size <= fileBytes; n++ {
				size, extent.To = size+pieces[n].size, pieces[n].To
			}
			err, merged = a.merge(ctx, extent, pieces[:n]), append(merged, file{Extent: extent})
		}
		for i := 0; i < n && err == nil; i++ {
			err = a.Store.Remove(ctx, pieces[i].path)
		}
		pieces = pieces[n:]
	}
	return err
}

// listAndSweep is list, and also removes what crashed writers have left in the folder.
func (a *Archive) listAndSweep(ctx context.Context, folder string) ([]file, error) {
	entries, err := a.Store.List(ctx, folder)
	for _, e := range entries {
		if strings.HasPrefix(e.Name, store.Unfinished) && time.Since(e.Modified) > time.Hour {
			err = errors.Join(err, a.Store.Remove(ctx, path.Join(folder, e.Name)))
		}
	}
	return filesAmong(folder, entries), err
}

// An input is a file that is being merged. Only one of its row groups is decoded at a time.
type input struct {
	path   string
	data   []byte
	groups []rowGroup
	cells  []past.Cell // what is left of the last group
}

// merge writes a day's file of an extent, from files that do not overlap and have all of it.
func (a *Archive) merge(ctx context.Context, extent past.Extent, files []file) error {
	inputs := make([]input, len(files))
	var notes []past.Note
	var later []schedule.Grace
	for i, f := range files {
		x, data, err := a.readIndex(ctx, f, f.size)
		if err != nil {
			return fmt.Errorf("%s: %w", f.path, err)
		}
		own, err := x.notes(&Want{})
		if err != nil {
			return fmt.Errorf("%s: %w", f.path, err)
		}
		inputs[i], notes = input{path: f.path, data: data, groups: x.Groups}, append(notes, own...)
		later = append(later, slices.DeleteFunc(x.Later, func(g schedule.Grace) bool { return slices.Contains(later, g) })...)
	}
	e := newEncoder(a.City, extent)
	if err := a.mergeCells(e, inputs); err != nil {
		return err
	}
	data, err := e.finish(notes, later)
	if err != nil {
		return err
	}
	return a.Store.Write(ctx, pathOf(a.dayFolder(extent.Home, extent.From), extent), data)
}

func (a *Archive) mergeCells(e *encoder, inputs []input) error {
	var d decoder
	for merged := (past.Cell{}); ; e.add(merged) {
		merged = past.Cell{Cell: past.AllCells, Rows: merged.Rows[:0]}
		for i := range inputs {
			merged.Cell = min(merged.Cell, inputs[i].next())
		}
		if merged.Cell == past.AllCells {
			return nil
		}
		for i := range inputs {
			for in := &inputs[i]; in.next() == merged.Cell; {
				if len(in.cells) > 0 {
					merged.Rows, in.cells = append(merged.Rows, in.cells[0].Rows...), in.cells[1:]
					continue
				}
				g := &in.groups[0]
				cells, err := d.decode(&a.City.Grid, past.HourOf(e.index.Extent.From), g, in.data[g.Offset:][:g.Size])
				if err != nil {
					return fmt.Errorf("%s: %w", in.path, err)
				}
				in.cells, in.groups, d.rows, d.cells = cells, in.groups[1:], nil, nil
			}
		}
	}
}

// next returns the input's next cell, or past.AllCells after its last.
func (in *input) next() grid.Cell {
	switch {
	case len(in.cells) > 0:
		return in.cells[0].Cell
	case len(in.groups) > 0:
		return in.groups[0].First
	}
	return past.AllCells
}

// Expire removes the days that ended over so many days before a second. That comes from a clock, and the store is the only copy.
// So a day goes only when the store also has more than that many later ones.
func (a *Archive) Expire(ctx context.Context, now reading.Second, days int) error {
	root := path.Join(a.Cluster, Folder)
	entries, err := a.Store.List(ctx, root)
	later := 0
	for _, e := range slices.Backward(entries) {
		midnight, notDay := time.Parse(dayLayout, e.Name)
		if notDay != nil || err != nil {
			continue
		}
		if later > days && reading.Second(midnight.Unix())+reading.Second(days+1)*day <= now {
			if err = a.Imports().RemoveDay(ctx, reading.Second(midnight.Unix())); err == nil {
				err = a.removeAll(ctx, path.Join(root, e.Name), 1)
			}
		}
		later++
	}
	return err
}

// removeAll removes the files that lie some levels of folders below one.
func (a *Archive) removeAll(ctx context.Context, folder string, levels int) error {
	entries, err := a.Store.List(ctx, folder)
	for i := 0; i < len(entries) && err == nil; i++ {
		if name := path.Join(folder, entries[i].Name); levels > 0 {
			err = a.removeAll(ctx, name, levels-1)
		} else {
			err = a.Store.Remove(ctx, name)
		}
	}
	if err != nil {
		return err
	}
	return a.Store.Remove(ctx, folder)
}
