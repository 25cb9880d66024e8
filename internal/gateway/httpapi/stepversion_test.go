package httpapi

import (
	"testing"

	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/view"
)

func TestAStepStatesNoVersionThatWasNotYetInForce(t *testing.T) {
	e := &gateway.Event{Query: &gateway.Query{Query: view.Query{Created: 100_000}}, Step: &gateway.Step{Start: 300}}
	e.Answer.End = 600
	older, newer := view.NetworkVersion{Version: "a", CreatedMS: 90_000, Since: 92}, view.NetworkVersion{Version: "b", CreatedMS: 900_000, Since: 902}
	for want, known := range map[string][]view.NetworkVersion{"a": {older, newer}, "": {newer}} {
		if got := versionOfStep(e, view.Network{Versions: known}, []string{"a", "b"}); got != want {
			t.Errorf("with the versions %+v it states %q", known, got)
		}
	}
}
