package ask

import (
	"context"
	"slices"
	"sync"

	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/area"
)

// ForeignCells are those in which, in some second of a bin, only a cluster that overlapped this one had readings. They are read as they are needed.
type ForeignCells struct {
	notesOf func(hour past.Extent) ([]past.Note, error)
	archive *archive.Archive
	hours   map[past.Extent]map[cellInBin]bool
	err     error

	last  *view.Query
	spans []grid.Span // of that
}

type cellInBin struct {
	cell  grid.Cell
	start reading.Second
}

// NewForeignCells returns those of an archive that has adopted the other's.
func NewForeignCells(ctx context.Context, a *archive.Archive) *ForeignCells {
	list := sync.OnceValues(func() (*archive.Listing, error) { return a.List(ctx) })
	notesOf := func(hour past.Extent) ([]past.Note, error) {
		l, err := list()
		if err != nil {
			return nil, err
		}
		b, err := l.Foreign(ctx, archive.Want{Extent: hour})
		if b == nil {
			return nil, err
		}
		return b.Notes, err
	}
	return &ForeignCells{notesOf: notesOf, archive: a, hours: map[past.Extent]map[cellInBin]bool{}}
}

// Touch reports whether a query has any in a bin.
func (f *ForeignCells) Touch(q *view.Query, start reading.Second) bool {
	c := f.archive.City
	if q != f.last {
		f.last, f.spans = q, area.NewCover(&c.Grid, q.Area).Spans()
	}
	return slices.ContainsFunc(f.spans, func(s grid.Span) bool {
		for cell := s.First; cell <= s.Last; cell++ {
			cells := f.ofHour(past.Extent{Home: c.Home(cell), From: past.HourOf(start), To: past.HourOf(start) + past.Hour})
			if cells[cellInBin{cell, start}] || cells[cellInBin{past.AllCells, start}] {
				return true
			}
		}
		return false
	})
}

func (f *ForeignCells) ofHour(hour past.Extent) map[cellInBin]bool {
	if f.hours[hour] == nil && f.err == nil {
		var notes []past.Note
		notes, f.err = f.notesOf(hour)
		bin, cells := reading.Second(f.archive.City.HistoryBinS), map[cellInBin]bool{}
		for _, n := range notes {
			for start := n.From / bin * bin; start < n.To; start += bin {
				cells[cellInBin{n.Cell, start}] = true
			}
		}
		f.hours[hour] = cells
	}
	return f.hours[hour]
}

// Err returns why some could not be read, if so.
func (f *ForeignCells) Err() error { return f.err }
