package sketch

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/gridline/gridline/internal/model/reading"
)

func TestASeriesReturnsTheLastPaneSetForEachSecond(t *testing.T) {
	builder := NewBuilder()
	rapid.Check(t, func(t *rapid.T) {
		r := Series{}
		start := reading.Second(100)
		want := map[reading.Second]Pane{}
		t.Repeat(map[string]func(*rapid.T){
			"set": func(t *rapid.T) {
				s := start + reading.Second(rapid.IntRange(0, 290).Draw(t, "second"))
				builder.AddStopped(rapid.IntRange(0, 300).Draw(t, "count"))
				builder.AddSpeeds(drawRun(t))
				want[s] = builder.Pane(0)
				r.Set(s, want[s], rapid.Bool().Draw(t, "packing"))
			},
			"forget": func(t *rapid.T) {
				start += reading.Second(rapid.IntRange(0, 100).Draw(t, "seconds"))
				r.Forget(start)
			},
			"": func(t *rapid.T) {
				for s := start; s < start+300; s++ {
					if r.At(s) != want[s] {
						t.Fatalf("second %d has %d readings, not %d", s, r.At(s).Count(), want[s].Count())
					}
				}
			},
		})
		r.Forget(start + 1000)
		if len(r.chunks) != 0 || r.panes != 0 || r.bytes != 0 {
			t.Fatalf("an empty series has the totals %+v", r)
		}
	})
}

func TestAnHourOfOneReadingASecondTakesFewBytesForEach(t *testing.T) {
	builder := NewBuilder()
	var r Series
	for s := range reading.Second(3600) {
		builder.AddSpeeds([]reading.Speed{1388})
		r.Set(s, builder.Pane(0), true)
	}
	if lists, bytes := r.Size(); r.Len() != 3600 || lists+bytes > 24*3600 {
		t.Errorf("%d panes take %d bytes, and their lists %d", r.Len(), bytes, lists)
	}
}

func TestThePastIsPackedInWhicheverOrderItIsFilled(t *testing.T) {
	builder.AddSpeeds([]reading.Speed{1388})
	p, _ := builder.List(1, reading.ByTime)
	for _, direction := range []reading.Second{1, -1} {
		var r Series
		r.Set(5000, p, true)
		for i := range reading.Second(1999) {
			r.Set(4000+direction*(i-999), p, true)
		}
		if list, bytes := r.Size(); r.Len() != 2000 || list+bytes > 12*2000 {
			t.Errorf("going by %d, %d panes take %d bytes, and their list %d", direction, r.Len(), bytes, list)
		}
	}
}
