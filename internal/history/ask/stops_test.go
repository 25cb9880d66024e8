package ask

import (
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/memfiles"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
)

func TestOneVehicleIsThinOnlyWhereOneStopCanHoldItsReadings(t *testing.T) {
	w := newWorld(t)
	w.saved, w.Archive.Store = nil, &memfiles.Store{}
	report := func(second reading.Second) {
		attributes := reading.AttributesOf(reading.NoHeading, reading.Car).With(reading.CohortOf(7))
		w.saved = append(w.saved, saved{reading.Reading{Time: second.Millis(), Position: grid.Point{X: 20_000, Y: 50_000}, Speed: 1000, Attributes: attributes}, second})
	}
	for s := range past.Hour { // Once a second for an hour, and then ten times a second for a minute.
		report(monday + s)
	}
	for s := range reading.Second(600) {
		report(monday + past.Hour + s/10)
	}
	for from := monday; from < monday+2*past.Hour; from += bin {
		for _, station := range stations {
			w.write(station.ID, from)
		}
	}
	answers := w.ask(Question{Query: western, Period: w.period(0, 2*past.Hour, api.HistoryRequest{StepS: 3600})})
	for step, wantThin := range []bool{false, true} {
		a := answers[step]
		if thin := a.EvidenceWithin(3600, a.MostInStop).Thin; a.MostInStop == 0 || thin != wantThin {
			t.Errorf("step %d has %d readings, of which a stop can have %d; thin: %v", step, a.Count, a.MostInStop, thin)
		}
	}
}
