package sketch

import (
	"testing"

	"github.com/gridline/gridline/internal/model/reading"
)

func TestUnjudgedReadingsGoWhereverTheirPaneDoesAndChangeNoFigure(t *testing.T) {
	b, some := NewBuilder(), reading.Unjudged{Heading: 3, Class: 1 << 33}
	b.AddMoving([]reading.Speed{900, 300})
	listed, _ := b.List(96, reading.ByDistance)
	b.AddUnsorted([]reading.Speed{0, 500, 700})
	for _, plain := range []Pane{{}, listed, b.PaneByDistance(0)} {
		p := plain.With(some, nil)
		read, rest, err := ReadPane(append(p.Append(nil), 9))
		if read != p || len(rest) != 1 || err != nil || p.Totals() != plain.Totals() || p.Count() != plain.Count() {
			t.Errorf("%q is read as %q, %v", p, read, err)
		}
		for size := 1; size < p.Size(); size++ {
			if _, _, err := ReadPane(p.bytes()[:size]); err == nil {
				t.Errorf("%d bytes of %q pass for a pane", size, p)
			}
		}
		for _, sum := range []Pane{Join(0, p, Pane{}.With(some, nil)), Merge(0, p, Pane{}.With(some, nil))} {
			if sum.Unjudged().Less(some) != some || sum.Totals() != plain.Totals() {
				t.Errorf("the sum with %q is %q", p, sum)
			}
		}
		var w Window
		w.Add(listed)
		w.Add(p)
		w.Add(Pane{}.With(some, nil))
		w.Subtract(p)
		if w.prefixes.Unjudged != some || w.Totals() != listed.Totals() || w.Quantile(0.3).Speed != 900 {
			t.Errorf("after %q the window is %+v", p, w)
		}
	}
}

func TestCohortsGoWhereverTheirPaneDoes(t *testing.T) {
	b := NewBuilder()
	paneOf := func(cohort reading.Cohort, speeds ...reading.Speed) (Pane, reading.Cohorts) {
		var cohorts reading.Cohorts
		for _, speed := range speeds {
			cohorts.Note(cohort, speed)
		}
		b.AddUnsorted(speeds)
		return b.Pane(0).With(reading.Unjudged{Class: 1}, &cohorts), cohorts
	}
	one, ofOne := paneOf(1, 0, 700, reading.MaxSpeed)
	other, both := paneOf(reading.NumCohorts, 301, 5)
	both.Add(&ofOne)
	for _, sum := range []Pane{Join(0, one, other), Merge(0.2, Pane{}, one, other)} {
		var got reading.Cohorts
		read, _, err := ReadPane(sum.Append(nil))
		if !got.AddEncoded(read.Cohorts()) || got != both || read.Count() != 5 || err != nil {
			t.Errorf("the sum has %v, %v", got, err)
		}
		for size := 1; size < sum.Size(); size++ {
			if _, _, err := ReadPane(sum.bytes()[:size]); err == nil {
				t.Errorf("%d bytes of %q pass for a pane", size, sum)
			}
		}
	}
	var w Window
	w.Add(other)
	w.Add(one)
	w.Subtract(other)
	if w.prefixes.Cohorts != ofOne {
		t.Errorf("the window is left with %v", w.prefixes.Cohorts)
	}
}

func TestAPaneOfOnlyUnjudgedReadingsIsNotInTheExtentOfASeries(t *testing.T) {
	b, blank := NewBuilder(), Pane{}.With(reading.Unjudged{Heading: 1}, nil)
	b.AddStopped(1)
	one := b.Pane(0)
	var r Series
	for s := range reading.Second(200) {
		r.Set(s, blank, true)
	}
	r.Set(40, one, true)
	r.Set(90, one, true)
	for to, want := range map[reading.Second]reading.Second{41: 40, 90: 40, 91: 90, 500: 90} {
		if first, last, found := r.Extent(3, to); !found || first != 40 || last != want {
			t.Errorf("before %d it is %d to %d, %v", to, first, last, found)
		}
	}
	if _, _, found := r.Extent(91, 500); found {
		t.Error("it has found readings")
	}
}
