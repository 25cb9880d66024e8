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
		"all 3 readings are of standing vehicles":    {Status: api.Empty, Count: 3, Observed: 1},
		"mean 36.0 km/h  7 readings, 99.9% observed": {Status: api.OK, Count: 7, MeanMPS: 10, Observed: 0.99999},
	} {
		if got := (unitFlag{"kmh"}).describe(&a); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
