package main

import (
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/lab/bench"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/mutants"
)

// smallCity is the flags for the same city as harness.SmallCity.
const smallCity = " --stations 4 --grace-ms 1500 "

const (
	briefRun  = " --queries 30 --seconds 5 --seed 1 "
	briefLoad = " --rate 4000" + briefRun
)

// checkReport checks all of a report that does not depend on the machine's speed.
func checkReport(t *testing.T, r *bench.Report) {
	t.Helper()
	died := slices.ContainsFunc(r.VoidBecause, func(why string) bool { return strings.Contains(why, "died") })
	if r.Wrong > 0 || r.Checked == 0 || r.Outcomes.Saved == 0 || died {
		t.Errorf("checked %d, saved %d, void because %q: %v", r.Checked, r.Outcomes.Saved, r.VoidBecause, r.Result.Err())
	}
	if runtime.GOOS == "linux" && (r.Cores.Total == 0 || r.MemoryMB.Stations == 0 || r.StoredBytesPerReading == 0) {
		t.Errorf("costs are missing: %+v, %+v", r.Cores, r.MemoryMB)
	}
}

func TestBenchFindsEveryAnswerOfATownRight(t *testing.T) {
	t.Parallel()
	var report bench.Report
	run := harness.Launch(t, "bench --json --dir "+t.TempDir()+smallCity+briefLoad)
	run.LastLine(t, &report)
	checkReport(t, &report)
	if report.Outcomes.Readings != 20_000 || report.Void == run.ProcessState.Success() {
		t.Errorf("%d readings; void is %v, with %v", report.Outcomes.Readings, report.Void, run.ProcessState)
	}
}

func TestBenchChecksTheRoadsOfACountryWhileSomeAreReplaced(t *testing.T) {
	long.Waits(t, "it runs a second benchmark")
	t.Parallel()
	var report bench.Report
	harness.Launch(t, "bench --json --profile country --refresh 2s --window 1m --replace-at 2 --dir "+t.TempDir()+smallCity+briefLoad).LastLine(t, &report)
	checkReport(t, &report)
	if report.RoadLatency.Count < 2*27 || report.RegisterS == 0 || report.ReplaceS == 0 {
		t.Errorf("roads had %+v, and took %+v", report.RoadLatency, report.Bulk)
	}
}

func TestPartsOfARunCombineIntoOneReport(t *testing.T) {
	long.Waits(t, "the parts begin together at a later time")
	t.Parallel()
	tc := harness.Up(t, "")
	records := t.TempDir()
	part := "bench part --profile stadium --checks 0 --rate 400" + briefRun
	var parts []*harness.Program
	for i := range 2 {
		parts = append(parts, harness.Launch(t, fmt.Sprintf("%s --part %d/2 --api %s --token=%s --out %s/%d", part, i, strings.Join(tc.API, ","), tc.Token, records, i)))
	}
	for _, p := range append(parts, harness.Launch(t, fmt.Sprintf("%s --dir %s --out %s/nodes", part, tc.Dir, records))) {
		p.MustSucceed(t)
	}
	var report bench.Report
	harness.Launch(t, fmt.Sprintf("bench combine --json --city %s %s/0 %[2]s/1 %[2]s/nodes", tc.CityFile, records)).LastLine(t, &report)
	checkReport(t, &report)
	if report.Parts != 2 || report.Outcomes.Readings <= 2000 {
		t.Errorf("%d parts sent %d readings, with a surge", report.Parts, report.Outcomes.Readings)
	}
	short := harness.Launch(t, fmt.Sprintf("bench combine --json --city %s %s/0", tc.CityFile, records))
	<-short.Ended
	if !strings.Contains(short.Errors.String(), "1 of 2 records are missing") || !strings.Contains(short.Errors.String(), " 0 wrong") {
		t.Errorf("without one part's record:\n%s", short.Errors.String())
	}
}

// oneFrameInFour changes the shares of every fourth frame of one station.
func oneFrameInFour(change string) []mutants.Edit {
	return []mutants.Edit{{Package: "internal/model/frame", After: "func (f *Frame) Encode() []byte {", Code: `
		if f.Group == 1 && f.Second%4 == 0 {
			changed := *f
			f, changed.Shares = &changed, append([]Share(nil), f.Shares...)
			for i, was := range f.Shares {
				f.Shares[i] = Share{Cell: was.Cell, Slots: was.Slots}
				` + change + `
			}
		}`}}
}

var tooMuchThinning = mutants.Edit{Package: "internal/quantile/sketch", After: "func Budget(weight uint64, epsilon float64) uint64 {", Code: "epsilon *= 4"}

var mutantBugs = map[audit.Kind][]mutants.Bug{
	audit.WrongCount: {
		{Name: "dropped-frame", Edits: oneFrameInFour("")},
		{Name: "doubled-frame", Edits: oneFrameInFour(`
			for j, s := 0, &f.Shares[i]; j < 2*len(was.Speeds); j++ {
				s.Speeds, s.X, s.Y = append(s.Speeds, was.Speeds[j/2]), append(s.X, was.X[j/2]), append(s.Y, was.Y[j/2])
			}`)},
		{Name: "snapped-area", Edits: []mutants.Edit{{Package: "internal/quantile/area", After: "func NewCover(g *grid.Grid, a Area) *Cover {", Code: `
			exact := a
			a = make(Area, len(exact))
			for i, part := range exact {
				for _, ring := range part {
					var snapped []grid.Point
					for _, p := range ring {
						p.X, p.Y = p.X-(p.X-g.Box.Min.X)%g.Width, p.Y-(p.Y-g.Box.Min.Y)%g.Height
						snapped = append(snapped, p)
					}
					a[i] = append(a[i], snapped)
				}
			}`}}},
	},
	audit.WrongRank: {
		{Name: "too-much-thinning", Edits: []mutants.Edit{tooMuchThinning}},
		{Name: "hidden-thinning", Edits: []mutants.Edit{tooMuchThinning,
			{Package: "internal/quantile/sketch", After: "func (w *Window) Error() float64 {", Code: "return float64(w.slack) / float64(max(1, w.totals.Weight)) / 4.001"}}},
	},
}

func TestEveryBugForTheBenchStillHasItsPlace(t *testing.T) {
	for _, bugs := range mutantBugs {
		check(t, mutants.Check(t.Context(), bugs...))
	}
}

func TestBenchCatchesMutants(t *testing.T) {
	long.Only(t, "the program is built again, and run five times")
	programs := t.TempDir()
	check(t, mutants.Build(t.Context(), programs, slices.Concat(mutantBugs[audit.WrongCount], mutantBugs[audit.WrongRank])...))
	for kind, bugs := range mutantBugs {
		for _, bug := range bugs {
			t.Run(bug.Name, func(t *testing.T) {
				t.Parallel()
				var report bench.Report
				run := harness.Launch(t, "bench --json --dir "+t.TempDir()+" --node-binary "+filepath.Join(programs, bug.Name)+smallCity+briefLoad)
				run.LastLine(t, &report)
				if report.Kinds[kind] == 0 || !report.Void || run.ProcessState.Success() {
					t.Fatalf("no violation of kind %s made the run void: %v, %v", kind, report.Kinds, run.ProcessState)
				}
				t.Logf("%d violations in %d answers, such as %v", report.Wrong, report.Checked, report.Examples[0])
			})
		}
	}
}
