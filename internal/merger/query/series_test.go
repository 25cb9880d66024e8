package query

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

func TestASeriesReturnsTheLastPaneSetForEachSecond(t *testing.T) {
	builder := sketch.NewBuilder()
	rapid.Check(t, func(t *rapid.T) {
		r := series{first: 95}
		start := reading.Second(100)
		want := map[reading.Second]sketch.Pane{}
		t.Repeat(map[string]func(*rapid.T){
			"set": func(t *rapid.T) {
				s := start + reading.Second(rapid.IntRange(0, 70).Draw(t, "second"))
				builder.AddStopped(rapid.IntRange(0, 300).Draw(t, "count"))
				want[s] = builder.Pane(0)
				r.set(s, want[s], rapid.Bool().Draw(t, "bundling"))
			},
			"forget": func(t *rapid.T) {
				start += reading.Second(rapid.IntRange(0, 100).Draw(t, "seconds"))
				r.forget(start)
			},
			"": func(t *rapid.T) {
				for s := start; s < start+100; s++ {
					if r.at(s) != want[s] {
						t.Fatalf("second %d has %d readings, not %d", s, r.at(s).Count(), want[s].Count())
					}
				}
			},
		})
		if r.forget(start + 1000); r.open != 0 || r.panes != 0 || r.bytes != 0 {
			t.Fatalf("an empty series has the totals %+v", r)
		}
	})
}

func TestAnHourOfOneReadingASecondTakesFewBytesForEach(t *testing.T) {
	builder := sketch.NewBuilder()
	var r series
	for s := range reading.Second(3600) {
		builder.AddSpeeds([]reading.Speed{1388})
		r.set(s, builder.Pane(0), true)
	}
	if lists, bytes, panes := r.size(); panes != 3600 || lists+bytes > 24*3600 {
		t.Errorf("%d panes take %d bytes, and their lists %d", panes, bytes, lists)
	}
}
