//go:build linux

package faults

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/load"
)

// The ways to break a promise that only a run with faults can show.
const (
	LostReadings    audit.Kind = "lost readings"    // the stations no longer have the data of some past second
	DroppedReading  audit.Kind = "dropped reading"  // a running station heard one well within late_s and called it unknown, and it was not saved
	ForgottenStatus audit.Kind = "forgotten status" // a reading was called expired within the resend horizon
	LostQuery       audit.Kind = "lost query"       // an acknowledged creation or deletion was undone, or a good one refused
	Coverage        audit.Kind = "coverage"         // an answer is incomplete without need, or misstates how much it covers
	Slow            audit.Kind = "slow"             // a fault that should cost no time did
	Stuck           audit.Kind = "stuck"            // the cluster did not recover when the faults were removed
	Crash           audit.Kind = "crash"            // a node stopped, though its disk worked
)

// A Promise is one of docs/guarantees.md, and how often it was broken.
type Promise struct {
	Text   string `json:"promise"`
	Broken int    `json:"broken"`
	kinds  []audit.Kind
}

var promises = []Promise{
	{Text: "An acknowledged reading is counted exactly once", kinds: []audit.Kind{audit.Contradiction, audit.WrongCount, LostReadings, ForgottenStatus}},
	{Text: "An answer is within its bound, or says how much is missing", kinds: []audit.Kind{audit.WrongRank, audit.WrongBand, audit.WrongMean, audit.WrongShare, audit.Malformed, Coverage}},
	{Text: "Answers come in order, and normally on time", kinds: []audit.Kind{audit.Disorder, Slow}},
	{Text: "An acknowledged query lasts, and no window is skipped", kinds: []audit.Kind{audit.Missing, LostQuery}},
	{Text: "The cluster recovers once the faults are removed", kinds: []audit.Kind{Stuck, Crash, DroppedReading}},
}

// A Report is the outcome of a run.
type Report struct {
	Seed     uint64    `json:"seed"`
	Faults   int       `json:"injected"`
	Seconds  int       `json:"seconds"`
	Promises []Promise `json:"promises"`
	audit.Result

	Outcomes        load.Outcomes `json:"outcomes"`
	HandedOn        int           `json:"handed_on"` // readings that were sent once, called unknown, and saved all the same
	Queries         int           `json:"queries"`
	CoverageChecked int           `json:"coverage_checked"`
	HistorySeconds  int           `json:"history_seconds"` // that were asked for again after the faults
	Bins            int           `json:"bins"`            // of history, that were checked
	ArchivedBins    int           `json:"archived_bins"`   // of answers from the archive, that were checked
	MedianMS        int64         `json:"median_ms"`       // the median time from a window's end to its answer
	Episodes        []Episode     `json:"episodes"`
	Logs            string        `json:"logs,omitempty"`
}

// An Episode is some faults that struck together, and what they cost two subscribers to every standing query.
type Episode struct {
	Faults     []string  `json:"faults"`
	Began      time.Time `json:"began"`
	Transfers  bool      `json:"transfers"` // some slots were transferred meanwhile
	Answers    int       `json:"answers"`
	Incomplete int       `json:"incomplete"`
	Missing    []int     `json:"missing,omitempty"` // the stations that incomplete answers named
	Gaps       int       `json:"gaps"`
	SlowestMS  int64     `json:"slowest_ms"`
	RecoveryMS int64     `json:"recovery_ms"` // from the removal of the last fault until the cluster was seen to have recovered
}

// Print writes the report for people.
func (r *Report) Print(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer table.Flush()
	r.printCosts(table)
	withTransfers := len(slices.DeleteFunc(slices.Clone(r.Episodes), func(e Episode) bool { return !e.Transfers }))
	fmt.Fprintf(table, "\nSeed %d: %d faults in %d episodes and %d s, %d of the episodes with slot transfers.\n", r.Seed, r.Faults, len(r.Episodes), r.Seconds, withTransfers)
	fmt.Fprintf(table, "%d readings: %d saved, %d late. %d queries. The median answer took %d ms.\n", r.Outcomes.Readings, r.Outcomes.Saved, r.Outcomes.Late, r.Queries, r.MedianMS)
	if r.HandedOn > 0 {
		fmt.Fprintf(table, "Stations kept %d readings that were sent only once, and saved them later.\n", r.HandedOn)
	}
	fmt.Fprintf(table, "%d answers were checked exactly, %d only loosely, and %d for their coverage. %d s of readings and %d bins of history were read back.\n\n",
		r.Checked, r.Undecided, r.CoverageChecked, r.HistorySeconds, r.Bins)
	if r.ArchivedBins > 0 {
		fmt.Fprintf(table, "%d answers came from the archive.\n\n", r.ArchivedBins)
	}
	for _, p := range r.Promises {
		outcome := "kept"
		if p.Broken > 0 {
			outcome = fmt.Sprintf("BROKEN %d times", p.Broken)
		}
		fmt.Fprintf(table, "%s\t%s\n", p.Text, outcome)
	}
	for _, f := range r.Examples {
		fmt.Fprintf(table, "  %v\n", f)
	}
	if r.Logs != "" {
		fmt.Fprintf(table, "\nThe nodes' logs are kept in %s.\n", r.Logs)
	}
}

// printCosts sums up the episodes that had one fault, since only there is it clear what is to blame.
func (r *Report) printCosts(w io.Writer) {
	byName := map[string][]Episode{}
	for _, e := range r.Episodes {
		if len(e.Faults) == 1 {
			byName[e.Faults[0]] = append(byName[e.Faults[0]], e)
		}
	}
	fmt.Fprintln(w, "\nfault, when alone\ttimes\tincomplete\tgaps\tslowest answer\tslowest recovery")
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		var worst Episode
		for _, e := range byName[name] {
			worst.Incomplete = worst.Incomplete + e.Incomplete
			worst.Gaps = worst.Gaps + e.Gaps
			worst.SlowestMS = max(worst.SlowestMS, e.SlowestMS)
			worst.RecoveryMS = max(worst.RecoveryMS, e.RecoveryMS)
		}
		fmt.Fprintf(w, "%s\t%d\t%d\t%d\t%d ms\t%d ms\n", name, len(byName[name]), worst.Incomplete, worst.Gaps, worst.SlowestMS, worst.RecoveryMS)
	}
}

// checkRecord checks the record, once every client has stopped.
func (r *run) checkRecord(ctx context.Context) {
	report := &r.report
	report.Merge(r.record.Check(ctx))
	report.Seconds = int(time.Since(r.began).Seconds())
	report.MedianMS = r.medianMS()
	report.Outcomes = r.vehicles.sender.Totals().Outcomes
	report.Queries = len(r.standing) + r.shortStarted
	for _, p := range promises {
		for _, kind := range p.kinds {
			p.Broken += report.Kinds[kind]
		}
		report.Promises = append(report.Promises, p)
	}
}
