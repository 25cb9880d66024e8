package merger

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/mutants"
)

// A networkBug is planted after some text of a package. The tests whose names match must find it.
type networkBug struct{ name, pkg, after, code, tests string }

var networkBugs = []networkBug{
	{"a-block-forgets-its-slack", "quantile/keyed", "slack, unit, least, greatest := r.next(), r.next(), uint32(r.next()), uint32(r.next())", "slack = 0", "ALongWindowOfANetwork"},
	{"each-rounding-spends-the-whole-bound", "quantile/keyed", "spare := max(sketch.Budget(s.Weight, r.Epsilon), s.Slack) - s.Slack", "spare = sketch.Budget(s.Weight, r.Epsilon)", "ALongWindowOfANetwork"},
	{"a-block-loses-its-close-calls", "quantile/keyed", "func (s *Sum) appendRecord(b []byte, r Rounding) []byte {", "s.CloseCalls = 0", "ALongWindowOfANetwork"},
	{"a-block-loses-a-cohort", "quantile/keyed", "var room [reading.MaxCohortsSize]byte", "s.Cohorts[3] = reading.Moments{}", "ALongWindowOfANetwork"},
	{"a-summed-window-takes-no-more", "merger/network", "c.loose = append(c.loose, l)", "if s.sum != nil { continue }", "ALongWindowOfANetwork"},
	{"a-window-counts-beyond-its-cut-off", "merger/network", "end := ceilTo(max(start+q.step, arrival+1-q.Delay), refresh)", "end = ceilTo(max(start+q.step, arrival-q.Delay), refresh)", "AWindowThatIsAnsweredLate"},
	{"a-late-reading-is-filed-under-its-arrival", "roads/tally", "func (c *Counter) filingOf(f *filings, age uint32) *openFiling {", "age = 0", "ALateReadingCountsForItsSegment"},
	{"a-bin-lacks-its-additions", "merger/network", "f.Step, f.Arrival = floorTo(second, binLength), floorTo(arrival, binLength)", "if f.Step != f.Arrival { f.Key = tally.Key{} }", "ALateReadingCountsForItsSegment"},
	{"a-territory-reads-only-its-own-cells", "roads/tally", "own := r.owns(b.Home)", "if !own { return }", "TerritoriesShareANetworksSegments"},
	{"unmatched-readings-count-on-both-sides", "roads/tally", "hour := past.HourOf(e.From)", "own = true", "TerritoriesShareANetworksSegments"},
	{"only-a-segments-first-cell-can-be-missing", "roads/tally", "cells := a.reach.Cells(s)\n\tif len(cells) == 0 {\n\t\treturn sum\n\t}", "cells = cells[:1]", "OnlyTheSegmentsNearAMissingStation"},
	{"a-second-read-counts-everything-again", "merger/network", "func (r *read) takes(gaps []secondGaps) tally.Takes {", "return nil", "RandomFaultsCostANetwork"},
	{"masked-readings-count", "merger/network", "func (a *arrival) count(c *city.City, masks map[city.StationID]view.Masks, counters map[*series]*tally.Counter, timed func(*tally.Region, func() int)) []*read {", "masks = nil", "AMaskMakesItsSegments"},
	{"a-new-version-answers-at-once", "merger/network", "s := q.seriesOf(version.Version)", "if s != nil { s = q.series[len(q.series)-1] }", "NoWindowMixesTwoVersions"},
	{"a-bin-lacks-no-segment", "history", "covers, missing := batch.region.Covers(piece), batch.missing()", "missing = new(tally.Conditions)", "AStationThatIsAwayCostsOnlyTheBins"},
	{"a-lost-piece-is-not-sent-again", "merger/network", "func (s *subscriber) noteOverdue(now node.Now) {", "return", "EveryPieceOfATable"},
}

func plantedInNetworks() (bugs []mutants.Bug) {
	for _, b := range networkBugs {
		bugs = append(bugs, mutants.Bug{Name: b.name, Edits: []mutants.Edit{{Package: "internal/" + b.pkg, After: b.after, Code: b.code}}})
	}
	return bugs
}

func TestEachBugOfNetworksHasItsPlace(t *testing.T) {
	if err := mutants.Check(t.Context(), plantedInNetworks()...); err != nil {
		t.Error(err)
	}
}

func TestTheAuditOfTablesFindsPlantedBugs(t *testing.T) {
	long.Only(t, "it builds and runs mutants")
	dir := t.TempDir()
	if err := mutants.BuildTests(t.Context(), dir, "internal/merger", plantedInNetworks()...); err != nil {
		t.Fatal(err)
	}
	for _, b := range networkBugs {
		t.Run(b.name, func(t *testing.T) {
			t.Parallel()
			output, _ := exec.CommandContext(t.Context(), filepath.Join(dir, b.name), "-test.failfast", "-test.run="+b.tests).CombinedOutput()
			if !bytes.Contains(output, []byte("--- FAIL")) || bytes.Contains(output, []byte("panic:")) {
				t.Errorf("no check found it:\n%.600s", output)
			}
		})
	}
}
