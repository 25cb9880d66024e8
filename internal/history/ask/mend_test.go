package ask

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

func (w *world) kept() *history.History {
	return &history.History{Store: w.files, Cluster: w.Cluster.ID, Log: w.Archive.Log}
}

func (w *world) checkHistory(q *view.Query, from, to reading.Second) {
	w.t.Helper()
	p := w.period(from, to, api.HistoryRequest{StepS: int64(bin)})
	p.CutOff(w.Archive.City.Schedule, (w.Open + 30).Millis())
	w.must(w.kept().Answer(w.t.Context(), []*view.Query{q}, p, func(a *history.Answer) { w.check(q, p, a.Step, &a.Answer, a.CutoffMS) }))
}

func TestMendingSkipsNoHourWhateverBecomesOfItsNote(t *testing.T) {
	for _, fate := range []string{"unreadable", "lost", "from the future"} {
		t.Run(fate, func(t *testing.T) {
			w, queries := newWorld(t), []*view.Query{wide}
			switch fate {
			case "unreadable":
				w.must(writeNote(t.Context(), w.Archive, "mended", progress{0: monday}))
				w.files.Before = func(call, name string) error {
					return map[bool]error{true: errors.New("the store fails")}[call == "read" && strings.HasSuffix(name, ".json")]
				}
				if w.Mend(t.Context(), w.kept(), queries, past.Hour) == nil {
					t.Error("the failure is not reported")
				}
				w.files.Before = nil
			case "from the future":
				w.must(writeNote(t.Context(), w.Archive, "mended", progress{0: monday + 30*day}))
			}
			w.must(w.Mend(t.Context(), w.kept(), queries, past.Hour))
			w.checkHistory(wide, 0, 5*past.Hour)
		})
	}
}

// mergersInDoubt lack the easternmost home's first second after the archive's end.
type mergersInDoubt struct{ *world }

func (m mergersInDoubt) Block(_ context.Context, e past.Extent, _ []grid.Cell, _ past.Bounds, _ int) *past.Block {
	b, at := m.block(e), m.Cluster.Archive.Before
	if e.Home == 2 && e.From == at {
		b.Notes = past.Throughout(past.Extent{Home: 2, From: at, To: at + 1}, m.Archive.City.Schedule, past.Missing)
	}
	return b
}

func TestABinThatWaitsHoldsUpNoOtherBackfillAndNoLaterBin(t *testing.T) {
	w := newWorld(t)
	town, street := *wide, *western
	town.BackfillFrom, town.Created = monday, w.Open.Millis()
	street.Key, street.BackfillFrom, street.Created = 6, monday, w.Open.Millis()
	b := Backfiller{Gateway: "a"}
	backfill := func() {
		for range 4 {
			_, err := b.Advance(t.Context(), w.Source, w.kept(), []*view.Query{&town, &street})
			w.must(err)
		}
	}
	w.Mergers = mergersInDoubt{w}
	backfill()
	w.checkHistory(&street, 0, 26*bin)
	w.checkHistory(&town, 25*bin, 26*bin)
	w.files.Before = func(call, _ string) error {
		return map[string]error{"write": errors.New("it writes while it waits")}[call]
	}
	backfill()
	w.Mergers, w.files.Before = w, nil
	backfill()
	w.checkHistory(&town, 0, 26*bin)
}

func TestAnImportedBinHasOneRowWhichAwaitsNoOther(t *testing.T) {
	imported := importedBins{length: bin}
	imported.add(importedSeconds{{From: monday, To: monday + bin}})
	row := func(start, due, next reading.Second) history.Bin {
		return history.Row{Start: start, Arrival: due}.Bin("q", 1, bin, next)
	}
	rows := imported.withoutAdditions([]history.Bin{row(monday, monday, monday+bin), row(monday, monday+bin, 0), row(monday+bin, monday+2*bin, 0)})
	if len(rows) != 2 || rows[0].NextArrivalMS != 0 || rows[1].Start() != monday+bin {
		t.Errorf("the rows are %+v", rows)
	}
}

func TestABinInWhichAnAdoptedOverlapEndsKeepsItsAdditions(t *testing.T) {
	imported := importedBins{length: bin}
	imported.add(importedSeconds{{From: monday, To: monday + bin/2}})
	own := history.Row{Start: monday, Arrival: monday}.Bin("q", 1, bin, monday+bin)
	addition := history.Row{Start: monday, Arrival: monday + bin}.Bin("q", 1, bin, 0)
	if rows := imported.withoutAdditions([]history.Bin{own, addition}); len(rows) != 2 || rows[0].NextArrivalMS != addition.ArrivalMS {
		t.Errorf("the rows are %+v", rows)
	}
}

func TestABinThatComesWhileAnEarlierOneStillWaitsIsBackfilled(t *testing.T) {
	w := newWorld(t)
	q, older := *wide, *wide
	q.BackfillFrom, q.Created = monday, w.Open.Millis()
	older.Key, older.BackfillFrom, older.Created = 4, monday, (w.Cluster.Archive.Before + 1).Millis() // It waits for the same bin, and needs no later one.
	b := Backfiller{Gateway: "a"}
	for _, offline := range []bool{true, true, true, true, false, false} {
		w.Mergers = mergersInDoubt{w}
		if offline {
			w.Mergers, w.offline = w, true
		}
		_, err := b.Advance(t.Context(), w.Source, w.kept(), []*view.Query{&older, &q})
		w.must(err)
	}
	w.checkHistory(&q, 25*bin, 26*bin)
}

func TestMendingAnnouncesTheBinsThatItCannotMakeOnce(t *testing.T) {
	w, lost := newWorld(t), monday+4*past.Hour+bin
	w.must(w.files.Remove(t.Context(), fmt.Sprintf("c/_archive/recent/s%d-%d_h2.parquet", lost, lost+bin)))
	var announced []wire.GivenUp
	w.GiveUp = func(_ context.Context, g wire.GivenUp) error {
		announced = append(announced, g)
		return nil
	}
	for range 2 {
		w.must(w.Mend(t.Context(), w.kept(), []*view.Query{wide}, past.Hour))
	}
	if want := []wire.GivenUp{{From: lost, To: lost + bin, IDs: []string{wide.ID}}}; !reflect.DeepEqual(announced, want) {
		t.Errorf("it announced %+v, and not %+v", announced, want)
	}
}
