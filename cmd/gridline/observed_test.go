package main

import (
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/harness"
)

func TestAnOutageAndTheTimeBeforeTheClusterAreNotObserved(t *testing.T) {
	t.Parallel()
	b := harness.Start(t, harness.City(3), nil) // so every group has the same members
	box := b.Target.City.File.BBox
	observed := func(fromMS, endMS int64) float64 {
		t.Helper()
		a, err := b.Gateways.Ask(t.Context(), api.Question{
			Area: api.Box(box[0], box[1], box[2], box[3]), Quantiles: []float64{0.5},
			WindowS: int(endMS-fromMS) / 1000, EndMS: endMS, PatienceS: new(harness.Timeout.Seconds()),
		})
		check(t, err)
		if a.Status != api.Empty {
			t.Fatalf("got %+v", a)
		}
		return a.Observed
	}
	nextSecond := func() int64 { return time.Now().UnixMilli()/1000*1000 + 1000 }
	// A machine that is busy enough can stall the stations, so not every second need be observed.
	awaitObserved := func() (fromMS int64) {
		b.Await("a second that is observed", func() bool {
			fromMS = nextSecond()
			time.Sleep(time.Until(time.UnixMilli(fromMS))) // a gateway's time may lag a little, and it refuses an end that is over 2 s ahead
			return observed(fromMS, fromMS+1000) == 1
		})
		return fromMS
	}

	firstMS := b.AwaitStatus("the bootstrap", func(api.Status) bool { return true }).FirstMS
	if got := observed(firstMS-60_000, firstMS); got != 0 {
		t.Errorf("of the minute before the cluster began, %v is observed", got)
	}
	normalMS := awaitObserved()

	down := []string{"station-1", "station-2"}
	for _, name := range down {
		b.Kill(name)
	}
	fromMS := nextSecond()
	untilMS := fromMS + 4000
	time.Sleep(time.Until(time.UnixMilli(untilMS)))
	for _, name := range down {
		check(t, b.Restart(name))
	}
	if got := observed(fromMS, untilMS); got != 0 {
		t.Errorf("of the seconds in which two of three were down, %v is observed", got)
	}
	seconds := float64(untilMS-normalMS) / 1000
	if got := observed(normalMS, untilMS) * seconds; got < 0.999 || got > seconds-3.999 {
		t.Errorf("of %v s, of which the first was normal and the last 4 an outage, %v are observed", seconds, got)
	}
	awaitObserved()
}
