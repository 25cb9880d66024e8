package main

import (
	"strings"
	"testing"
	"text/tabwriter"

	"github.com/gridline/gridline/api"
)

func TestASavedRuleSendsTheTerminalNoControlCodes(t *testing.T) {
	const erase = "\x1b[2K"
	var out strings.Builder
	w := tabwriter.NewWriter(&out, 0, 0, 1, ' ', 0)
	unitFlag{}.alertTable(w, api.Alert{ID: "jam", DeliveryError: erase, Rule: api.Rule{Query: "q" + erase, Segments: []string{erase}, BelowMPS: new(5.0)}})
	if err := w.Flush(); err != nil || strings.Contains(out.String(), erase) {
		t.Errorf("printed %q, %v", out.String(), err)
	}
}
