package alert

import (
	"slices"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// byDistance returns a street's answer for a window with some speeds.
func byDistance(second int64, speeds []reading.Speed) *api.Answer {
	var w sketch.Window
	b := sketch.NewBuilder()
	b.AddUnsorted(speeds)
	w.Add(b.PaneByDistance(0))
	a, totals := medianAt(second, w.Quantile(0.5).Speed.MPS()), w.Totals()
	a.Count, a.Standing = totals.Count, new(float64(totals.Standing)/float64(totals.Count))
	return a
}

func TestACrawlBesideAFreeLaneRaisesAnAlert(t *testing.T) {
	known.Bug(t, "a-crawl-hides-behind-a-free-lane")
	const noise, crawl, free = 10, 50, 900
	for _, slow := range []reading.Speed{noise, crawl} {
		r := newReceiver(anyJam, 0)
		r.step(roadWithLimit("q", 8.33), byDistance(1, append(slices.Repeat([]reading.Speed{slow}, 18), free, free)))
		r.expect(t, "Speed 1 firing")
	}
}

func TestOneShortStopDoesNotOutlastAHoldTime(t *testing.T) {
	known.Bug(t, "one-stop-passes-for-a-jam")
	r := newReceiver(anyJam, 30)
	for second := 1; second <= 60; second++ { // The car is gone after 11 s, and the window is a minute.
		r.step(roadWithLimit("q", 8.33), byDistance(int64(second), slices.Repeat([]reading.Speed{1}, min(second, 11))))
	}
	r.expect(t, "")
}
