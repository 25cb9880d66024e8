package main

import (
	"testing"

	"github.com/gridline/gridline/api"
)

func TestAnAnswerSaysSoWhenPartOfItsWindowWasNotObserved(t *testing.T) {
	for want, a := range map[string]api.Answer{
		"no readings":                                {Status: api.Empty, Observed: 1},
		"no readings, 0.0% observed":                 {Status: api.Empty},
		"withheld: too few readings, 50.0% observed": {Status: api.Withheld, Observed: 0.5},
		"no readings, 0.0% observed, 600 readings refused as late or early": {Status: api.Empty, Refused: 600},
		"no readings, 1 station or feed silent":                             {Status: api.Empty, Observed: 1, SilentStations: 1},
		"mean 36.0 km/h  8 readings, 25.0% standing":                        {Status: api.OK, Count: 8, MeanMPS: 10, Observed: 1, Standing: new(0.25)},
		"standstill  mean 36.0 km/h  20 readings, 95.0% standing":           {Status: api.OK, Count: 20, MeanMPS: 10, Observed: 1, Standing: new(0.95)},
		"standstill: all 3 readings are of standing vehicles":               {Status: api.Empty, Count: 3, Observed: 1},
		"mean 36.0 km/h  7 readings, 99.9% observed":                        {Status: api.OK, Count: 7, MeanMPS: 10, Observed: 0.99999},
	} {
		if got := (unitFlag{"kmh"}).describe(&a); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
