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
		p := plain.With(some)
		read, rest, err := ReadPane(append(p.Append(nil), 9))
		if read != p || len(rest) != 1 || err != nil || p.Totals() != plain.Totals() || p.Count() != plain.Count() {
			t.Errorf("%q is read as %q, %v", p, read, err)
		}
		for size := 1; size < p.Size(); size++ {
			if _, _, err := ReadPane(p.bytes()[:size]); err == nil {
				t.Errorf("%d bytes of %q pass for a pane", size, p)
			}
		}
		for _, sum := range []Pane{Join(0, p, Pane{}.With(some)), Merge(0, p, Pane{}.With(some))} {
			if sum.Unjudged().Less(some) != some || sum.Totals() != plain.Totals() {
				t.Errorf("the sum with %q is %q", p, sum)
			}
		}
		var w Window
		w.Add(listed)
		w.Add(p)
		w.Add(Pane{}.With(some))
		if w.Subtract(p); w.unjudged != some || w.Totals() != listed.Totals() || w.Quantile(0.3).Speed != 900 {
			t.Errorf("after %q the window is %+v", p, w)
		}
	}
}

func TestAPaneOfOnlyUnjudgedReadingsIsNotInTheExtentOfASeries(t *testing.T) {
	b, blank := NewBuilder(), Pane{}.With(reading.Unjudged{Heading: 1})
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
