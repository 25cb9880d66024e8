package archive

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
)

// fileBytes is the size at which an hour goes on in another file. It bounds the memory of a compaction.
const fileBytes = 32 << 20

// Compact merges the pieces of the hours that end by the second of arrival complete. No piece before that second may be still to come,
// except from the homes that are listed as behind, whose later hours it skips. Any gateway that does this, at the same time or after a
// crash, makes the same files. One hour that fails holds up no other.
func (a *Archive) Compact(ctx context.Context, complete reading.Second, behind ...view.GroupBehind) error {
	pieces, err := a.listAndSweep(ctx, a.recentFolder())
	if err != nil {
		return err
	}
	hours, of := byHour(pieces)
	for _, hour := range hours {
		if hour.To > complete || ctx.Err() != nil {
			break
		}
		if slices.ContainsFunc(behind, func(g view.GroupBehind) bool { return g.Group == hour.Home && g.From < hour.To }) {
			continue
		}
		if failure := a.settle(ctx, hour, of[hour]); !errors.Is(failure, fs.ErrNotExist) { // which means that another gateway has been quicker
			err = cmp.Or(err, failure)
		}
	}
	return cmp.Or(err, ctx.Err())
}

// An input is a file that is being merged. Only one of its row groups is decoded at a time.
type input struct {
	path   string
	data   []byte
	groups []rowGroup
	cells  []past.Cell // what is left of the last group
}

// merge writes one file from input files that do not overlap and together have all its seconds, and sets the new file's size.
func (a *Archive) merge(ctx context.Context, to *file, files []file) error {
	inputs := make([]input, len(files))
	var notes []past.Note
	var later []schedule.Grace
	widest := plain
	for i, f := range files {
		x, data, err := a.readIndex(ctx, f, f.size)
		if err != nil {
			return &fileError{f.path, err}
		}
		own, err := x.notes(&Want{})
		if err != nil {
			return &fileError{f.path, err}
		}
		inputs[i], notes = input{path: f.path, data: data, groups: x.Groups}, append(notes, own...)
		if len(x.Groups) > 0 {
			widest = max(widest, layoutIn(&x.Groups[0], data))
		}
		later = append(later, slices.DeleteFunc(x.Later, func(g schedule.Grace) bool { return slices.Contains(later, g) })...)
	}
	e := newEncoder(a.City, to.Extent, widest)
	if err := a.mergeCells(e, inputs); err != nil {
		return err
	}
	data, err := e.finish(notes, later)
	if err != nil {
		return err
	}
	to.size = int64(len(data))
	return a.Store.Write(ctx, to.path, data)
}

func (a *Archive) mergeCells(e *encoder, inputs []input) error {
	var d decoder
	for merged := (past.Cell{}); ; e.add(merged) {
		least := past.Key{Cell: past.AllCells}
		for i := range inputs {
			if err := a.fill(&inputs[i], &d, e.index.Extent); err != nil {
				return err
			}
			if cells := inputs[i].cells; len(cells) > 0 && cells[0].Key().Compare(least) < 0 {
				least = cells[0].Key()
			}
		}
		if least.Cell == past.AllCells {
			return nil
		}
		merged = least.With(merged.Rows[:0])
		for i := range inputs {
			for in := &inputs[i]; len(in.cells) > 0 && in.cells[0].Key() == least; {
				merged.Rows, in.cells = append(merged.Rows, in.cells[0].Rows...), in.cells[1:]
				if err := a.fill(in, &d, e.index.Extent); err != nil {
					return err
				}
			}
		}
	}
}

// fill decodes an input's next row group, if nothing is left of the last.
func (a *Archive) fill(in *input, d *decoder, of past.Extent) error {
	if len(in.cells) > 0 || len(in.groups) == 0 {
		return nil
	}
	g := &in.groups[0]
	cells, err := d.decode(&a.City.Grid, past.HourOf(of.From), g, in.data[g.Offset:][:g.Size])
	if err != nil {
		return &fileError{in.path, err}
	}
	in.cells, in.groups, d.rows, d.cells = cells, in.groups[1:], nil, nil
	return nil
}
