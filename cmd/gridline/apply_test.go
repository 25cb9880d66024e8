package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/lab/harness"
)

func TestApplyChangesInPlaceAndEndsNoHistoryUnasked(t *testing.T) {
	t.Parallel()
	r := harness.Up(t, "")
	apiClient, folder := r.Connect(t), t.TempDir()
	const body = `"area": {"type": "Polygon", "coordinates": [[[-179,-80], [179,-80], [179,80], [-179,80], [-179,-80]]]}, "window_s": 5, "refresh_s": 1, "epsilon": 0.010`
	text := fmt.Sprintf(`{"queries": {"a": {%s, "quantiles": [0.5], "classes": ["car", "bus"], "weight": "time", "labels": {"team": "roads", "old": "x"}}},
		"rules": {"jam": {"query": "a", "quantile": 0.5, "below_mps": 3}}}`, body)
	edit := func(oldNew ...string) {
		text = strings.NewReplacer(oldNew...).Replace(text)
		check(t, os.WriteFile(filepath.Join(folder, "roads.json"), []byte(text), 0o600))
	}
	apply := "apply -f " + folder + " --dir " + r.Dir
	says := func(command, want string) {
		t.Helper()
		if got := harness.Launch(t, command).MustSucceed(t); !strings.Contains(string(got), want) {
			t.Fatalf("%s printed no %q:\n%s", command, want, got)
		}
	}
	history := func() uint64 {
		q, err := apiClient.Query(t.Context(), "a")
		check(t, err)
		return q.FirstGeneration
	}
	says("query add theirs --label team=buses --dir "+r.Dir, "Registered")
	says("query add ours --label team=roads --dir "+r.Dir, "Registered")

	edit()
	says(apply+" --dry-run", "add     query a\nadd     rule jam\n")
	says(apply, "2 to add")
	first := history()
	edit(`"car", "bus"`, `"bus", "car"`)
	says(apply, "0 to delete, 2 unchanged.\nThe cluster has 2 more")

	edit(`, "old": "x"}`, `}, "name": "Ring"`, "0.5", "0.85") // the rule's percentile too
	says(apply, "change  query a: labels, name, quantiles\nreplace rule jam: quantile\n")
	says(apply, "2 unchanged")

	edit(`"weight"`, `"limit_mps": 10, "thresholds_mps": [10], "weight"`)
	says(apply, "change  query a: limit_mps, thresholds_mps\n")
	edit(`"limit_mps": 10`, `"limit_mps": 5`)
	mustRefuse(t, apply, `query "a": limit_mps goes from 10 to 5, but thresholds_mps has only the old limit`)
	edit("[10]", "[10, 5]")
	says(apply, "change  query a: limit_mps, thresholds_mps\n")

	edit(`"time"`, `"distance"`)
	mustRefuse(t, apply, "This ends the history of 1 query")
	mustRefuse(t, apply+" --prune", "This ends the history of 3 queries")
	edit("[179,80]", "[179,800]")
	mustRefuse(t, apply+" --prune --yes", `roads.json: query "a": `)
	if history() != first {
		t.Error("its history has ended")
	}
	edit("[179,800]", "[179,80]")
	says(apply+" --prune -l team=roads --yes", "delete  query ours (its history ends)\nreplace query a: classes, weight (its history ends)\n0 to add")
	if history() == first {
		t.Error("it goes on with the history of another weight")
	}

	dumped := t.TempDir()
	says("dump "+dumped+" --dir "+r.Dir, "2 queries and 1 rule")
	says("apply --prune -f "+dumped+" --dir "+r.Dir, "0 to delete, 3 unchanged")
	mustRefuse(t, "dump "+dumped+" --dir "+r.Dir, "exists already")
	says("query rm -l team=buses --dir "+r.Dir, "Deleted theirs")

	edit(`"below_mps"`, `"webhook": "http://127.0.0.1:1/", "below_mps"`, "Ring", "Quay")
	mustRefuse(t, apply, `rule "jam": webhook: the operator has not allowed`)
	says("query list -l team=roads --dir "+r.Dir, "Quay")
}
