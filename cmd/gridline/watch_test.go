package main

import (
	"testing"

	"github.com/gridline/gridline/client"
)

func TestAnAnswerSaysSoWhenPartOfItsWindowWasNotObserved(t *testing.T) {
	for want, a := range map[string]client.Answer{
		"no readings":                                {Status: client.Empty, Observed: 1},
		"no readings, 0.0% observed":                 {Status: client.Empty},
		"withheld: too few readings, 50.0% observed": {Status: client.Withheld, Observed: 0.5},
		"7 readings, 99.9% observed":                 {Status: client.OK, Count: 7, Observed: 0.99999},
	} {
		if got := (unitFlag{"kmh"}).describe(&a); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
