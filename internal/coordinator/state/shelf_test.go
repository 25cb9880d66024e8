package state

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/view"
)

// changeEpochs adds, closes, alters and forgets some.
func changeEpochs(random *rand.Rand, g view.Group) view.Group {
	g.First++
	g.Epochs = slices.Clone(g.Epochs)
	for range random.IntN(3) {
		g.Epochs = append(g.Epochs, epoch.Epoch{ID: epoch.ID{Group: 7, Number: g.Epochs[len(g.Epochs)-1].Number + 1}})
	}
	for i := range g.Epochs {
		if e := &g.Epochs[i]; random.IntN(8) == 0 {
			e.Closed, e.End = true, g.First
		}
	}
	if random.IntN(10) == 0 {
		g.Epochs = g.Epochs[random.IntN(len(g.Epochs)):]
	}
	return g
}

func TestAGroupIsAsBeforeOrAsAfterACommitThatIsCutShort(t *testing.T) {
	s := &queryStore{T: t, random: rand.New(rand.NewPCG(1, 2))}
	s.elect()
	commit := func(g view.Group) {
		b := s.NewBatch()
		Put(&b.Groups, 7, g)
		if err := errors.Join(s.term.Commit(b.Rows()), s.Apply(b)); err != nil {
			t.Fatal(err)
		}
	}
	commit(view.Group{Epochs: []epoch.Epoch{{ID: epoch.ID{Group: 7}}}})
	for range 3000 {
		before := s.View.Groups[7]
		after := changeEpochs(s.random, before)
		if s.random.IntN(3) > 0 {
			commit(after)
			continue
		}
		b := s.NewBatch()
		Put(&b.Groups, 7, after)
		rows := b.Rows()
		if err := s.term.Commit(rows[:1+s.random.IntN(len(rows))]); err != nil {
			t.Fatal(err)
		}
		s.elect()
		if !reflect.DeepEqual(s.View.Groups[7], before) && !reflect.DeepEqual(s.View.Groups[7], after) {
			t.Fatalf("got %+v\nwant %+v\nor %+v", s.View.Groups[7], before, after)
		}
	}
	commit(view.Group{Epochs: []epoch.Epoch{{ID: epoch.ID{Group: 7, Number: 1 << 20}}}})
	for key := range s.store.Rows {
		if strings.HasPrefix(key, EpochPrefix) {
			t.Errorf("%s is left", key)
		}
	}
}
