package history

import (
	"context"
	"errors"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

func TestAnotherClusterAdoptsTheBinsThatAreNeitherMaskedNorItsOwn(t *testing.T) {
	old := newFixture(t)
	want, first := old.ask(api.HistoryRequest{StepS: binS}), reading.Second(saturday.Unix())
	for _, masked := range []reading.Second{first + 7*binS, first + binS} { // the first mask is undone
		before, err := old.StoredMasks(t.Context())
		old.check(err)
		old.check(old.ReplaceMasks(t.Context(), before, []StoredMask{{Mask: api.Mask{Span: api.Span{FromMS: masked.Millis(), ToMS: (masked + 1).Millis()}}}}))
	}
	stored, err := old.StoredMasks(t.Context())
	old.check(err)
	for _, m := range stored {
		old.Masked = append(old.Masked, SecondsOf(m.Mask))
	}
	f, heirs := &fixture{t: t, History: &History{Store: old.Store, Cluster: "new", Log: old.Log}}, map[uint64][]*view.Query{}
	for i, q := range old.queries {
		heir := &view.Query{ID: "new " + q.ID, Key: uint64(i + 1), Spec: q.Spec, Created: tuesday.Add(-20 * time.Minute).UnixMilli()}
		f.queries, heirs[q.Key] = append(f.queries, heir), []*view.Query{heir}
	}
	for i := range reading.Second(6) {
		_, err := f.Adopt(t.Context(), old.History, first+i/2*day, binS, heirs)
		f.check(err)
	}
	for query, answers := range f.ask(api.HistoryRequest{StepS: binS}) {
		for step, a := range answers {
			if leftOut := step == 1 || step == len(answers)-1; leftOut && a.Status != answer.Incomplete || !leftOut && !reflect.DeepEqual(a, want[query][step]) {
				t.Fatalf("got %+v for %+v", a, want[query][step])
			}
		}
	}
	if _, err := f.Adopt(t.Context(), old.History, first, 300, heirs); !errors.Is(err, ErrOtherBins) {
		t.Errorf("bins of another length give %v", err)
	}
}

func TestAnIdIsResolvedToTheQueryThatHadItAtATime(t *testing.T) {
	f := newFixture(t)
	successor := *f.queries[0]
	successor.Key += 10
	f.check(f.Write(t.Context(), []Bin{f.bin(&successor, tuesday, 0, nil)}))
	f.keepDeleted(f.queries[1])
	for at, want := range map[time.Time]uint64{tuesday: f.queries[0].Key, later: successor.Key} {
		got, err := f.GenerationsAt(t.Context(), []string{"q0", "q1", "other"}, at.UnixMilli())
		if f.check(err); !maps.Equal(got, map[string]uint64{"q0": want}) {
			t.Errorf("at %v: %v", at, got)
		}
	}
}

func TestAnAdoptionCountsTheBinsThatTheHeirWillNotAnswerWith(t *testing.T) {
	old := newGracedDay(t, 4)
	first := reading.Second(binOfWednesday(0).Unix())
	old.Masked = Masked{{From: first, Through: first}}
	adopt := func() api.Omissions {
		heirs := map[uint64][]*view.Query{old.queries[0].Key: {{ID: "heir", Key: 1, Created: binOfWednesday(2).UnixMilli()}}}
		done, err := (&History{Store: old.Store, Cluster: "new", Log: old.Log}).Adopt(t.Context(), old.History, first, binS, heirs)
		old.check(err)
		return done.LeftOut
	}
	one := func(reason string, n int) api.Omission {
		return api.Omission{Reason: reason, Span: api.Span{FromMS: binOfWednesday(n).UnixMilli(), ToMS: binOfWednesday(n + 1).UnixMilli()}, Bins: 1}
	}
	if got := adopt(); !slices.Equal(got, api.Omissions{one(api.OmittedMasked, 0), one(api.OmittedUnfinished, 2), one(api.OmittedOverlap, 3)}) {
		t.Errorf("%+v", got)
	}
	for name, data := range old.files.Files() {
		if strings.HasPrefix(name, old.folderOf(first)) {
			old.check(old.files.Remove(t.Context(), name))
			old.check(old.files.Write(t.Context(), name, data[:len(data)/2]))
		}
	}
	if got := adopt(); len(got) != 1 || got[0].Reason != api.OmittedDamaged || got[0].Files != 6 {
		t.Errorf("of six damaged files: %+v", got)
	}
}

func TestAMaskCanBeUndoneAfterAHistoryHasMovedToANewId(t *testing.T) {
	d, first := newGracedDay(t, 6), reading.Second(binOfWednesday(0).Unix())
	d.Masked = Masked{{From: first, Through: first}}
	heir := &view.Query{ID: "heir", Key: 999, Spec: d.queries[0].Spec, Created: binOfWednesday(6).UnixMilli()}
	_, err := d.Adopt(t.Context(), d.History, first, binS, map[uint64][]*view.Query{d.queries[0].Key: {heir}})
	d.check(err)
	if d.queries[0] = heir; d.askAt(7, 4, false).Status != answer.Incomplete {
		t.Error("the mask does not hold")
	}
	if d.Masked = nil; d.askAt(7, 4, false).Count != 12 {
		t.Errorf("without the mask: %+v", d.askAt(7, 4, false))
	}
}

func TestAClustersOwnBinsAreNotCalledLeftOutWhenTheyComeBack(t *testing.T) {
	own, first := newGracedDay(t, 4), reading.Second(binOfWednesday(0).Unix())
	other, heir := &History{Store: own.Store, Cluster: "other", Log: own.Log}, &view.Query{ID: "heir", Key: 999, Created: binOfWednesday(6).UnixMilli()}
	_, err := other.Adopt(t.Context(), own.History, first, binS, map[uint64][]*view.Query{own.queries[0].Key: {heir}})
	own.check(err)
	overlap := Overlap{Extent: past.Extent{From: first, To: first + 6*binS}}
	done, err := own.AdoptOverlapping(t.Context(), other, first, binS, map[uint64][]*view.Query{heir.Key: {own.queries[0]}}, overlap)
	if own.check(err); len(done.LeftOut) > 0 {
		t.Errorf("%+v", done.LeftOut)
	}
}

func TestABinThatAnotherClusterRecordedIsLeftOutHoweverAlike(t *testing.T) {
	own, first := newGracedDay(t, 4), reading.Second(binOfWednesday(0).Unix())
	other, overlap := own.twinIn("other"), Overlap{Extent: past.Extent{From: first, To: first + 6*binS}}
	done, err := own.AdoptOverlapping(t.Context(), other, first, binS, map[uint64][]*view.Query{own.queries[0].Key: {own.queries[0]}}, overlap)
	if own.check(err); len(done.LeftOut) != 1 || done.LeftOut[0].Bins != 4 {
		t.Errorf("%+v", done.LeftOut)
	}
}

func TestABinThatAThirdClusterRecordedIsLeftOutHoweverAlike(t *testing.T) {
	own, first := newGracedDay(t, 4), reading.Second(binOfWednesday(0).Unix())
	third := own.twinIn("third")
	other, heir := &History{Store: own.Store, Cluster: "other", Log: own.Log}, &view.Query{ID: "heir", Key: 999, Created: binOfWednesday(6).UnixMilli()}
	_, err := other.Adopt(t.Context(), third, first, binS, map[uint64][]*view.Query{own.queries[0].Key: {heir}})
	own.check(err)
	overlap := Overlap{Extent: past.Extent{From: first, To: first + 6*binS}}
	done, err := own.AdoptOverlapping(t.Context(), other, first, binS, map[uint64][]*view.Query{heir.Key: {own.queries[0]}}, overlap)
	if own.check(err); len(done.LeftOut) != 1 || done.LeftOut[0].Bins != 4 {
		t.Errorf("%+v", done.LeftOut)
	}
}

// twinIn returns the history of another cluster that has recorded the very same bins.
func (f *fixture) twinIn(cluster string) *History {
	for name, data := range f.files.Files() {
		f.check(f.files.Write(context.Background(), cluster+strings.TrimPrefix(name, f.Cluster), data))
	}
	return &History{Store: f.Store, Cluster: cluster, Log: f.Log}
}
