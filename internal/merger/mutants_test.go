package merger

import (
	"bytes"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/mutants"
)

// A plantedBug in the counting of delayed readings must make a test fail.
type plantedBug struct {
	mutants.Bug
	test string // a pattern
}

func plant(name, test, pkg, after, code string) plantedBug {
	return plantedBug{mutants.Bug{Name: name, Edits: []mutants.Edit{{Package: "internal/" + pkg, After: after, Code: code}}}, test}
}

const (
	anyLate   = "RandomFaultsWithLateReadings"
	longLate  = "RandomFaultsWithLongWindows"
	stepsLate = "RandomFaultsWithLongRefreshes"
)

var plantedBugs = []plantedBug{
	plant("a-repeated-frame-counts-again", anyLate, "merger/coverage", "var shedIn []grid.Cell", "clear(c.hasDelayed)"),
	plant("filing-ignores-the-cut-off", anyLate, "merger/query", "from, to = floorTo(from, q.step), min(floorTo(to+q.step-1, q.step), q.cutoff())", "to += q.step"),
	plant("a-waiting-second-is-never-filed", anyLate, "merger/query", "p.delayed.dropArrived(0, oldest)", "filedTo = q.cutoff()"),
	plant("a-discarded-second-keeps-its-readings", "ADiscardedSecond", "merger/query", "func (q *State) Discard(p *Part, from, to reading.Second) {", "kept := slices.Clone(p.ArrivedIn(from, to)); defer func() { for _, a := range kept { q.AddArrived(p, a) } }()"),
	plant("a-wrong-speculation-stays-filed", anyLate, "merger/query", "func (q *State) unfileAhead() {", "if d := q.Local().delayed; d != nil { d.ahead = Arrived{} }"),
	plant("half-a-step-is-filed", stepsLate, "merger/query", "first, end := q.WholeSteps(run.From, run.To) // One second of a span may be complete while the span is not.", "first, end = run.From, run.To"),
	plant("shed-readings-are-not-told", anyLate, "merger/coverage", "func (c *Coverage) noteShed(f *frame.Frame, cells []grid.Cell) {", "cells = nil"),
	plant("territories-send-no-delayed-readings", anyLate, "merger/exchange", "encoded, arrived := r.Panes, r.Arrived", "arrived = nil"),
	plant("a-copy-answers-earlier-windows", longLate, "merger/query", "settled := make([]sketch.Pane, len(c.Settled))", "c.End = 0"),
	plant("a-copy-takes-open-seconds-for-filed", longLate, "merger/query", "settled := make([]sketch.Pane, len(c.Settled))", "c.OpenTo = 0"),
	plant("a-second-is-settled-before-its-open-readings", longLate, "merger/query", "func (q *State) hasOpen(s reading.Second) bool {", "return false"),
	plant("a-second-is-settled-too-soon", longLate, "merger/query", "reach := pane.SettleAge + q.step", "reach -= 3"),
	plant("a-wrong-guess-stays", anyLate, "merger/arrivals", "func (s *Store) Misguessed(arrival reading.Second, patches []pane.Patch) bool {", "return false"),
	plant("unconfirmed-last-readings-count", anyLate, "merger/speculative", "func (frames Frames) Expected(c *wire.ConfirmFrame) (final *form.Frame, more []*form.Frame) {", "if f := frames[c.Group]; f.last != nil { c.More = f.last.encoded }"),
	plant("a-missing-frame-is-taken-for-empty", anyLate, "merger/arrivals", "func (s *Store) Has(arrival reading.Second, f coverage.Footprint) bool {", "if a := s.at(arrival); a != nil && a.opened { return true }"),
	plant("the-oldest-age-never-leaves", longLate, "merger/query", "step.Leaving = o.region(o.oldest, oldest, 0, o.cutoff, arrivals.Final)", "step.Leaving = o.region(o.oldest, oldest, 0, o.cutoff-1, arrivals.Final)"),
	plant("a-waiting-second-does-not-enter", anyLate, "merger/query", "step.Newest[0] = o.region(max(oldest, end), end+1, 0, o.cutoff, arrivals.Final)", "step.Newest[0] = arrivals.Region{}"),
	plant("open-readings-have-no-cohorts", "AWindowHasItsCohorts", "merger/query", "func (q *State) describeFleet(sum *sketch.Window, a *answer.Answer) {", "return"),
	plant("a-settled-second-has-no-cohorts", longLate, "merger/query", "func (q *State) settleOpen(s reading.Second, c *pane.Counter, cohorts *reading.Cohorts) {", "cohorts = nil"),
	plant("open-readings-reach-bins-without-cohorts", longLate, "merger/build", "cohorts = new(c.Cohorts(&b.pile, q.Compiled, box))", "cohorts = nil"),
	plant("a-block-is-read-to-its-end", longLate, "merger/arrivals", "last = min(b.last(), r.ArrivedTo-1)", "last = b.last()"),
	plant("a-bin-does-not-wait-for-open-readings", anyLate, "merger/query", "func (q *State) isBinned(b *Bin) bool {", "return true"),
	plant("old-readings-miss-their-bins", longLate, "merger/build", "j.old = b.Store.Old(j.OldFrom, j.OldTo, j.patches)", "j.old = b.Store.Old(0, 0, nil)"),
}

func bugsOf(planted []plantedBug) (bugs []mutants.Bug) {
	for _, b := range planted {
		bugs = append(bugs, b.Bug)
	}
	return bugs
}

func TestEachPlantedBugHasItsPlace(t *testing.T) {
	t.Parallel()
	if err := mutants.Check(t.Context(), bugsOf(plantedBugs)...); err != nil {
		t.Error(err)
	}
}

func TestTheAuditFindsPlantedBugs(t *testing.T) {
	t.Parallel()
	long.Only(t, "it builds and runs mutants")
	dir := t.TempDir()
	if err := mutants.BuildTests(t.Context(), dir, "internal/merger", bugsOf(plantedBugs)...); err != nil {
		t.Fatal(err)
	}
	for _, b := range plantedBugs {
		t.Run(b.Name, func(t *testing.T) {
			t.Parallel()
			for seed := range 24 {
				output, _ := exec.CommandContext(t.Context(), filepath.Join(dir, b.Name), "-seeds=24", fmt.Sprintf("-test.run=%s/^%d(_|$)", b.test, seed)).CombinedOutput()
				if bytes.Contains(output, []byte(" said {")) || bytes.Contains(output, []byte(", the history of {")) {
					t.Logf("seed %d found it", seed)
					return
				}
			}
			t.Error("no answer was found to be wrong")
		})
	}
}
