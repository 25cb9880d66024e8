package archive

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
)

// An old cluster may have run on after the new one began. Its readings are then adopted for the seconds in which the new one
// saved none. The two may have different graces, so such a file is like an import's: it has all readings of its seconds, as if they
// had come on time. The same goes for the last seconds before the new cluster, whose later graces were due in the overlap.
// Unlike an import's, it keeps what was due in it of other seconds.
const (
	overIdleUnfinished = recorded + 1 // the old cluster had not archived all their graces, so another adoption may do better
	overIdle           = recorded + 2
)

func (f file) isOverIdle() bool { return f.rank == overIdle || f.rank == overIdleUnfinished }

// Adopted returns, in order, those of a home's seconds in a span that are taken from a cluster which overlapped this one.
func (l *Listing) Adopted(ctx context.Context, home city.StationID, from, to reading.Second) ([]past.Extent, error) {
	chosen, _, err := l.chooseOverDays(ctx, home, from, to)
	return extentsOf(chosen, file.isOverIdle), err
}

// An overlappingHome is one home's part of a day's overlap.
type overlappingHome struct {
	*adopter
	theirs, ours []choice      // for as long before and after the day as a grace can be
	spans        []past.Extent // the seconds that are adopted with all their graces
	leftOut      *api.Omissions
}

// adoptOverlap returns how many of the other's files from after this cluster began have given it readings.
func (a *adopter) adoptOverlap(ctx context.Context, home city.StationID, leftOut *api.Omissions) (files int, err error) {
	o := overlappingHome{adopter: a, leftOut: leftOut}
	if err := o.plan(ctx, home); err != nil {
		return 0, err
	}
	today := []past.Extent{{From: a.Midnight, To: a.Midnight + day}}
	done := extentsOf(o.ours, func(f file) bool { return f.rank >= overIdle })
	for _, c := range o.theirs {
		wanted := past.Common(past.Common(past.Without([]past.Extent{c.Extent}, a.masked), o.spans), today)
		for _, e := range past.Without(wanted, done) {
			if err := o.adopt(ctx, e, c.file); err != nil {
				return files, err
			}
		}
		if c.file.From >= a.Before {
			files += min(1, len(wanted))
		}
	}
	return files, nil
}

func (o *overlappingHome) plan(ctx context.Context, home city.StationID) (err error) {
	from, to := o.reach()
	if o.theirs, _, err = o.theirFiles.chooseOverDays(ctx, home, from, to); err != nil {
		return err
	}
	first := slices.IndexFunc(o.theirs, func(c choice) bool { return c.To > o.Before })
	if first < 0 {
		return nil
	}
	var unarchived []past.Extent
	if o.ours, unarchived, err = o.ourFiles().chooseOverDays(ctx, home, from, to); err != nil {
		return err
	}
	if x, _, err := o.readIndex(ctx, o.theirs[first].file, usualTail); err == nil {
		o.spans = []past.Extent{{From: o.Before - x.longestDelay(), To: o.Before}}
	} else if !errors.Is(err, errDamaged) {
		return err
	}
	for _, idle := range o.idle {
		var unknown []past.Extent // this cluster's own late readings may be due in these, and be in no file yet
		if idle.From > o.Before {
			unknown = past.Common(unarchived, []past.Extent{{From: idle.From, To: o.City.Schedule.Last().Due(idle.From)}})
		}
		o.spans = append(o.spans, past.Without([]past.Extent{idle}, unknown)...)
	}
	return nil
}

// adopt writes the files of some seconds whose first grace is in one of the other's. It goes around any that is damaged.
func (o *overlappingHome) adopt(ctx context.Context, e past.Extent, first file) error {
	if first.size > usualTail {
		o.decoding.Lock()
		defer o.decoding.Unlock()
	}
	if o.isOutOfTime() {
		return ErrOutOfTime
	}
	for sources := slices.Clone(o.theirs); ; {
		b, finished, err := o.gather(ctx, e, first, sources)
		if err == nil {
			return o.store(ctx, b, finished)
		}
		bad, ok := errors.AsType[*fileError](err)
		if !ok || !errors.Is(err, errDamaged) {
			return err
		}
		if o.leftOut.Add(omissionOfDamage(e)); bad.path == first.path {
			return nil
		}
		sources = slices.DeleteFunc(sources, func(c choice) bool { return c.file.path == bad.path })
	}
}

// gather returns the block of some seconds, and up to where the other has archived all their graces.
func (o *overlappingHome) gather(ctx context.Context, e past.Extent, first file, sources []choice) (_ *past.Block, finished reading.Second, _ error) {
	x, _, err := o.readIndex(ctx, first, usualTail)
	if err != nil {
		return nil, 0, &fileError{first.path, err}
	}
	g := gathering{Block: past.Block{Extent: e, Later: x.Later}, rows: map[grid.Cell]past.Rows{}}
	archived := past.Without(extentsOf(sources, func(file) bool { return true }), o.masked)
	imported, moved := extentsOf(sources, file.imported), past.Common(archived, o.spans)
	theirs := func(second, due reading.Second) (reading.Second, bool) {
		if e.From <= second && second < e.To {
			return second, due == second || !past.Has(imported, second)
		}
		return due, second < o.Before && due < e.To && !past.Has(moved, second)
	}
	if err := o.readInto(ctx, &g, sources, past.Common([]past.Extent{{Home: e.Home, From: e.From, To: e.To + x.longestDelay()}}, archived), theirs); err != nil {
		return nil, 0, err
	}
	if e.From >= o.Before {
		if err := o.keepOwnLate(ctx, &g); err != nil {
			return nil, 0, &fileError{first.path, err} // Without them, none of it can be adopted.
		}
	}
	finished = e.To
	for _, grace := range x.Later {
		for _, dues := range past.Without([]past.Extent{{From: grace.Due(max(e.From, grace.From)), To: grace.Due(e.To)}}, archived) {
			if !first.imported() {
				lack := past.Fact{Kind: past.Missing, Cell: past.AllCells, Part: 1 / float64(1+len(x.Later)), Group: e.Home}
				g.Notes, finished = append(g.Notes, past.Note{From: dues.From - grace.Delay, To: dues.To - grace.Delay, Fact: lack}), min(finished, dues.From-grace.Delay)
			}
		}
	}
	for _, cell := range slices.Sorted(maps.Keys(g.rows)) {
		g.Cells = append(g.Cells, past.Cell{Cell: cell, Rows: g.rows[cell]})
	}
	return &g.Block, finished, nil
}

// keepOwnLate adds what this cluster has of earlier seconds whose later graces were due in a block.
func (a *adopter) keepOwnLate(ctx context.Context, g *gathering) error {
	if g.Later = a.City.Schedule.Later(); len(g.Later) == 0 {
		return nil
	}
	ours, _, err := a.ourFiles().chooseOverDays(ctx, g.Home, g.From, g.To)
	if err != nil {
		return err
	}
	return a.readInto(ctx, g, ours, []past.Extent{g.Extent}, func(second, due reading.Second) (reading.Second, bool) {
		return due, a.Before <= second && second < g.From
	})
}

// A gathering is a block whose cells are yet to be put in order.
type gathering struct {
	past.Block
	rows map[grid.Cell]past.Rows
}

// readInto takes what some files have of some due seconds. Place says when each row and note is to be due instead, if it is wanted.
func (a *Archive) readInto(ctx context.Context, g *gathering, files []choice, dues []past.Extent, place func(second, due reading.Second) (reading.Second, bool)) error {
	take := func(b *past.Block) {
		for _, c := range b.Cells {
			rows := g.rows[c.Cell]
			for second, r := range b.Seconds(c) {
				if due, wanted := place(second, second+reading.Second(r.Delay)); wanted {
					r.Due, r.Delay = uint16(due%past.Hour), uint16(due-second)
					rows = append(rows, r)
				}
			}
			if len(rows) > 0 {
				g.rows[c.Cell] = rows
			}
		}
		for _, n := range b.Notes {
			var notes past.Notebook
			for second := max(n.From, b.From) - n.Delay; second < min(n.To, b.To)-n.Delay; second++ {
				if due, wanted := place(second, second+n.Delay); wanted {
					fact := n.Fact
					fact.Delay = due - second
					notes.Add(due, fact)
				}
			}
			g.Notes = append(g.Notes, notes.Notes...)
		}
	}
	for _, c := range files {
		for _, e := range past.Common([]past.Extent{c.Extent}, dues) {
			if err := a.read(ctx, c.file, &Want{Extent: e}, take); err != nil {
				return &fileError{c.file.path, err}
			}
		}
	}
	return nil
}

func (o *overlappingHome) store(ctx context.Context, b *past.Block, finished reading.Second) error {
	// Once senders have come here, what the other says of its silence is worth less than what this cluster does.
	if len(b.Cells) == 0 && b.From >= o.Before && (o.idle[0].From > o.Before || o.idle[0].To < b.To) {
		return nil
	}
	whole, rest := *b, *b
	if whole.To, rest.From = finished, finished; whole.Valid() {
		if err := o.importBlock(ctx, &whole, overIdle); err != nil {
			return err
		}
		o.advanced.Store(true)
		o.noteOrigin(whole.Extent, overIdle)
	}
	if rest.Valid() {
		if err := o.importBlock(ctx, &rest, overIdleUnfinished); err != nil {
			return err
		}
		o.noteOrigin(rest.Extent, overIdleUnfinished)
	}
	return nil
}
