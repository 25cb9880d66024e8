package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/lab/faults"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/mutants"
)

func injectFaults(t *testing.T, flags string) (report faults.Report, succeeded bool) {
	t.Helper()
	if err := faults.Possible(); err != nil {
		t.Skip(err)
	}
	run := harness.Launch(t, "faults --json --seed 1 --stations 6 --rate 600 --dir "+t.TempDir()+" "+flags)
	run.LastLine(t, &report)
	return report, run.ProcessState.Success()
}

func TestPromisesAreKeptThroughFaults(t *testing.T) {
	long.Only(t, "a cluster is broken for a minute")
	// The second blackout strikes files that were made in recovering from the first.
	report, succeeded := injectFaults(t, "--faults 9 --together 5 --only "+
		"blackout,blackout,lose-two,empty-disk-station,mute-station,clock-station,pause-leader,kill-merger,power-gateway")
	if !succeeded || report.Faults != 9 || report.Checked == 0 || report.Outcomes.Saved == 0 || report.HistorySeconds == 0 {
		t.Errorf("%d faults, %d readings saved, %d answers checked: %v", report.Faults, report.Outcomes.Saved, report.Checked, report.Err())
	}
}

func TestPromisesAreKeptThroughFaultsWithFiveCoordinators(t *testing.T) {
	long.Only(t, "a cluster is broken for some minutes")
	report, succeeded := injectFaults(t, "--coordinators 5 --faults 9 --together 3 --only "+
		"blackout,blackout-one-coordinator-lost,dark-third,lose-two,empty-disk-station,mute-station,clock-station,pause-leader,kill-merger")
	if !succeeded || report.Faults != 9 || report.Checked == 0 || report.Outcomes.Saved == 0 || report.HistorySeconds == 0 {
		t.Errorf("%d faults, %d readings saved, %d answers checked: %v", report.Faults, report.Outcomes.Saved, report.Checked, report.Err())
	}
}

func TestHistoryIsKeptThroughFaultsOfItsStore(t *testing.T) {
	long.Only(t, "a cluster is broken for a minute")
	t.Parallel()
	report, succeeded := injectFaults(t, "--faults 5 --together 1 --only full-store,slow-store,lost-store,no-mergers,lose-two")
	if !succeeded || report.Faults != 5 || report.Bins == 0 {
		t.Errorf("%d faults, %d bins checked: %v", report.Faults, report.Bins, report.Err())
	}
}

func TestTheArchiveIsKeptThroughFaults(t *testing.T) {
	long.Only(t, "a cluster is broken for a minute")
	t.Parallel()
	report, succeeded := injectFaults(t, "--archive --faults 6 --together 2 --only blackout,lose-two,empty-disk-station,no-mergers,full-store,pause-leader")
	if !succeeded || report.Faults != 6 || report.ArchivedBins == 0 {
		t.Errorf("%d faults, %d answers of the archive checked: %v", report.Faults, report.ArchivedBins, report.Err())
	}
}

func TestADistrictThatIsCutOffLosesNoReadingWithLateS(t *testing.T) {
	long.Only(t, "it waits for a late_s of a minute")
	t.Parallel()
	report, succeeded := injectFaults(t, "--faults 1 --only cut-backhaul --late-s 60 --calm")
	if !succeeded || report.HandedOn == 0 {
		t.Errorf("%d readings were handed on: %v", report.HandedOn, report.Err())
	}
}

// The surges are more than the uplinks can carry, so a backlog may outlast late_s.
func TestADistrictThatIsCutOffUnderSurgesLosesOnlyReadingsThatItCalledUnknown(t *testing.T) {
	long.Only(t, "it waits for a late_s of a minute")
	t.Parallel()
	report, _ := injectFaults(t, "--faults 1 --only cut-backhaul --late-s 60")
	if report.Wrong > report.Kinds[faults.DroppedReading] || report.HandedOn <= report.Wrong || report.Checked == 0 {
		t.Errorf("%d readings were handed on, and %d answers checked: %v", report.HandedOn, report.Checked, report.Err())
	}
}

// Each bug that only faults expose, how often which fault is injected, and the violations that it may cause.
var bugsUnderFaults = []struct {
	mutants.Bug
	times int
	fault string
	shows []audit.Kind
}{
	{
		mutants.Bug{Name: "skipped-sync", Edits: []mutants.Edit{ // the log's, and only for half of each second
			{Package: "internal/station/pair/wal", After: "if _, err = l.file.WriteAt(l.buf, s.used); err == nil {", Code: `
				if s.used > 0 && mutantNow().UnixMilli()%1000 < 500 {
					l.apply(l.buf[start+prefixSize:end], s, s.used+int64(end))
					s.used += int64(len(l.buf))
					return nil
				}`}}},
		// It shows only if both of a pair have just skipped a sync. They go by one clock, so that is so in most blackouts.
		30, "blackout", []audit.Kind{audit.Contradiction, audit.WrongCount},
	},
	{
		mutants.Bug{Name: "no-repeat-check", Edits: []mutants.Edit{
			{Package: "internal/station/saved", After: "r := b.batch.At(i)", Code: "if *set.find(r) != 0 { set.records = append(set.records, r) }"}}},
		1, "kill-station", []audit.Kind{audit.WrongCount},
	},
	{
		mutants.Bug{Name: "acknowledgement-after-the-seal", Edits: []mutants.Edit{
			{Package: "internal/station/ledger", After: "status == reading.Saved && !isSaved(r) {", Code: "continue"}}},
		1, "pause-station", []audit.Kind{audit.WrongCount},
	},
	{
		mutants.Bug{Name: "a-remade-bin-lacks-a-second", Edits: []mutants.Edit{
			{Package: "internal/merger/recorder", After: "tallies[i] = m.binner.Tally()", Code: "results[i].From++"}}},
		2, "lost-store", []audit.Kind{audit.WrongCount},
	},
	{
		mutants.Bug{Name: "unfenced-leader", Edits: []mutants.Edit{
			{Package: "internal/coordinator/etcd", After: "t.ctx, t.cancel = context.WithCancelCause(ctx)", Code: "t.cancel = func(error) {}"},
			{Package: "internal/coordinator/etcd", After: "func (t *Term) fenced(ops ...clientv3.Op) (*clientv3.TxnResponse, error) {",
				Code: "return t.client.Txn(t.ctx).Then(ops...).Commit()"}}},
		8, "pause-leader", []audit.Kind{faults.LostQuery, audit.Missing, faults.Stuck, faults.Crash},
	},
	{
		mutants.Bug{Name: "headings-lost-from-the-log", Edits: []mutants.Edit{ // on the way in; the simulation has that of the way out
			{Package: "internal/model/packed", After: "second reading.Second) (grid.Cell, Block, Record) {",
				Code: "if r.Vehicle%2 == 0 { r = new(*r); r.Attributes = reading.AttributesOf(reading.NoHeading, r.Attributes.Class()) }"}}},
		1, "kill-station", []audit.Kind{audit.WrongCount},
	},
	{
		mutants.Bug{Name: "weighed-by-time", Edits: []mutants.Edit{
			{Package: "internal/gateway/httpapi", After: "if m.Weight == api.ByDistance {\n\t\tq.Weight = reading.ByDistance", Code: "q.Weight = reading.ByTime"}}},
		1, "kill-merger", []audit.Kind{audit.WrongRank},
	},
	{
		mutants.Bug{Name: "mean-of-the-sample", Edits: []mutants.Edit{
			{Package: "internal/quantile/sketch", After: "sampled.slack = b.sample(int(float64(budget)*samplingShare), roots)", Code: `
				if sampled.slack > 0 {
					sampled.Sum, sum.Sum = 0, 0
					for speed, n := range b.counts { sampled.Sum += uint64(speed) * uint64(n) }
				}`}}},
		1, "kill-merger", []audit.Kind{audit.WrongMean},
	},
	{
		mutants.Bug{Name: "share-without-a-band", Edits: []mutants.Edit{
			{Package: "internal/model/answer", After: "func (a *Answer) Band(share float64) (low, high float64) {", Code: "return share, share"}}},
		1, "kill-gateway", []audit.Kind{audit.WrongShare},
	},
}

func TestEveryBugUnderFaultsStillHasItsPlace(t *testing.T) {
	for _, b := range bugsUnderFaults {
		check(t, mutants.Check(t.Context(), b.Bug))
	}
}

func TestFaultsExposeMutants(t *testing.T) {
	long.Only(t, "the program is built again, and broken for some minutes")
	var bugs []mutants.Bug
	for _, b := range bugsUnderFaults {
		bugs = append(bugs, b.Bug)
	}
	programs := t.TempDir()
	check(t, mutants.Build(t.Context(), programs, bugs...))
	for _, b := range bugsUnderFaults {
		t.Run(b.Name, func(t *testing.T) {
			t.Parallel()
			// A bug may show only in the audit at the end of a run, or end one before it has shown. So runs are short,
			// and the faults that are left strike a new cluster.
			for left := b.times; left > 0; {
				report, succeeded := injectFaults(t, fmt.Sprintf("--faults %d --only %s --node-binary %s", min(left, 8), b.fault, filepath.Join(programs, b.Name)))
				t.Logf("after %d faults: %v, such as %v", report.Faults, report.Kinds, report.Examples[:min(1, len(report.Examples))])
				if !succeeded && slices.ContainsFunc(b.shows, func(kind audit.Kind) bool { return report.Kinds[kind] > 0 }) {
					return
				}
				left -= max(1, report.Faults)
			}
			t.Fatalf("it did not show as any of %v", b.shows)
		})
	}
}
