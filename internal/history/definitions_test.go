package history

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

func definedQuery(key uint64) *view.Query {
	q := &view.Query{ID: fmt.Sprint("q", key), Key: key, Request: fmt.Appendf(nil, `{"name":"road %d","min_count":7}`, key)}
	q.MinCount, q.Quantiles = 7, []float64{0.5}
	return q
}

func (f *fixture) listed() map[uint64]*Deleted {
	found, err := f.ListDeleted(f.t.Context(), "", math.MaxInt, func(uint64, uint64) bool { return true })
	f.check(err)
	all := map[uint64]*Deleted{}
	for _, d := range found {
		all[d.FirstGeneration] = d
	}
	return all
}

func nothingStands(context.Context) (map[uint64]bool, int64, error) { return nil, 99, nil }

func TestAQueryThatOnlyAMergerHasDefinedIsListedWithWhatDecidesItsAnswers(t *testing.T) {
	f, q := emptyFixture(t, 0), definedQuery(1)
	q.Request, q.Owner, q.Epsilon = nil, "app", 0.05
	q.Classes, q.Headings = q.Classes.With(reading.Bus), reading.HeadingsOf(315, 45)
	for range 2 {
		f.check(f.Define(t.Context(), []*view.Query{q, q}))
	}
	if f.count(definitionsFolder) != 1 || len(f.listed()) != 0 {
		t.Errorf("a standing query has %d files, and %d are listed as deleted", f.count(definitionsFolder), len(f.listed()))
	}
	f.check(f.NoteGone(t.Context(), nothingStands))
	if d := f.listed()[1]; d == nil || d.ID != "q1" || d.MinCount != 7 || d.Owner != "app" || d.Epsilon != 0.05 || d.DeletedMS != 99 ||
		fmt.Sprint(d.Classes, d.HeadingDeg) != "[bus] [315 45]" {
		t.Errorf("it is listed as %+v", d)
	}
}

func TestChangesOfAQueryDoNotPileUp(t *testing.T) {
	f := emptyFixture(t, 0)
	for key := uint64(2); key < 100; key++ {
		q := definedQuery(key)
		q.Changed = &view.Change{FirstKey: 1}
		f.check(errors.Join(f.Define(t.Context(), []*view.Query{q}), f.Compact(t.Context(), later, saturday)))
	}
	f.check(f.NoteGone(t.Context(), nothingStands))
	descriptions := 0
	for _, data := range f.files.Files() {
		descriptions += strings.Count(string(data), `"name"`)
	}
	if d := f.listed()[1]; descriptions > mostSmallFiles || d == nil || d.Name != "road 99" || d.Generation != 99 {
		t.Errorf("the store has %d descriptions, and lists %+v", descriptions, d)
	}
}

func TestADamagedDefinitionIsNeverMisread(t *testing.T) {
	f := emptyFixture(t, 0)
	deleted := []view.Deleted{{Query: definedQuery(1), AtMS: 5}}
	f.check(f.DefineDeleted(t.Context(), deleted))
	for name, sound := range f.files.Files() {
		for i := range 2 * len(sound) {
			data := append([]byte(nil), sound[:min(len(sound), 2*len(sound)-i)]...)
			if i < len(sound) {
				data[i] ^= 4
			}
			f.files.Lose()
			f.check(f.files.Write(t.Context(), name, data))
			if d := f.listed()[1]; d != nil && (d.MinCount != 7 || d.ID != "q1" || d.DeletedMS != 5) {
				t.Fatalf("damage %d gives %+v", i, d)
			}
			f.check(f.DefineDeleted(t.Context(), deleted))
			if f.listed()[1] == nil {
				t.Fatalf("after damage %d, it is not defined again", i)
			}
		}
	}
}

// Several nodes define, compact and remove at once, in a store that fails.
func TestNoDefinitionIsLostAndNoRemovedOneComesBack(t *testing.T) {
	const nodes, each = 4, 60
	f := emptyFixture(t, 0)
	f.files.SetBefore(func(string, string) error {
		if rand.N(200) == 0 {
			return errors.New("the store fails")
		}
		return nil
	})
	isRemoved := func(key uint64) bool { return key%3 == 0 }
	var all sync.WaitGroup
	for node := range uint64(nodes) {
		all.Go(func() {
			for key := 1 + node; key <= nodes*each; key += nodes {
				for f.DefineDeleted(t.Context(), []view.Deleted{{Query: definedQuery(key), AtMS: 5}}) != nil {
				}
				_ = f.compactDefinitions(t.Context(), later)
				for isRemoved(key) && f.Remove(t.Context(), describe(definedQuery(key))) != nil {
				}
			}
		})
	}
	all.Wait()
	f.files.SetBefore(nil)
	f.check(f.finishRemovals(t.Context(), later)) // for the rewrites that failed half-way
	listed := f.listed()
	for key := uint64(1); key <= nodes*each; key++ {
		if d := listed[key]; (d == nil) != isRemoved(key) || d != nil && d.Name != fmt.Sprint("road ", key) {
			t.Errorf("query %d is listed as %+v", key, d)
		}
	}
}
