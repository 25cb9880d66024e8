// Package audit checks what a cluster said against what its senders were told.
//
// It knows only the public API. It has its own geometry, index and ranks, and uses nothing
// of the grid, the clipping or the sketch, so that a mistake in those cannot hide itself here.
//
// There are three checks, which can be used apart:
//
//   - An acks.Set gathers the statuses of one reading, and says whether it counts.
//   - A StreamChecker takes a query's answers as a subscriber got them, and checks all that needs no
//     readings: order, presence, and that each answer is well formed and about what was asked.
//   - Verify counts the saved readings in the window and area of each answer that count from its cut-off or sooner, and checks its
//     count, its rank errors, its bands, its mean, its shares, and its counts of the readings that its filter cannot judge.
//
// A Record does all three for a run that is small enough to be written down reading by reading. For an even feed it can also check
// what an answer says that it has not observed.
package audit

import (
	"errors"
	"fmt"
)

// A Kind is a way to break a promise.
type Kind string

// The kinds of violation.
const (
	Contradiction Kind = "contradiction" // one reading was called both saved and never counted, or saved at two ages
	Hidden        Kind = "hidden"        // a reading counts too long after its acknowledgement, or after late_s
	Missing       Kind = "missing"       // a window had neither an answer nor a gap
	Disorder      Kind = "disorder"      // a window came twice, out of order, or is not one of the query's
	Malformed     Kind = "malformed"     // an answer misstates its query, or has what its status forbids
	WrongCount    Kind = "count"         // an answer's count or status does not match the saved readings
	WrongRank     Kind = "rank"          // a value is further from its quantile than the answer or the query allows
	WrongBand     Kind = "band"          // the exact percentile is outside the band
	WrongMean     Kind = "mean"          // the mean is not the exact one to the nearest 0.001
	WrongShare    Kind = "share"         // the exact share above a speed is outside its band, the band is too wide, or the share that stands is wrong
	Unmarked      Kind = "unmarked"      // an answer lacks readings that were offered in time, and its observed and its doubt do not show that
)

// A Violation is one breach of a promise.
type Violation struct {
	Kind   Kind   `json:"kind"`
	Query  string `json:"query,omitempty"`
	EndMS  int64  `json:"end_ms,omitempty"`
	Detail string `json:"detail"`
}

func (f Violation) String() string {
	if f.Query == "" {
		return fmt.Sprintf("%s: %s", f.Kind, f.Detail)
	}
	return fmt.Sprintf("%s: query %s, window ending %d: %s", f.Kind, f.Query, f.EndMS, f.Detail)
}

// examples is how many violations of each kind a Result spells out.
const examples = 5

// A Result is the outcome of some checks. The zero Result is that of none.
type Result struct {
	Checked   int `json:"checked"`   // answers compared with the exact readings
	Undecided int `json:"undecided"` // answers that could be checked only loosely, because they count readings that were not known to be saved in time for them

	// WorstErrorOverBound is the greatest true rank error, as a part of its query's epsilon.
	WorstErrorOverBound float64 `json:"worst_error_over_bound"`

	Wrong    int          `json:"wrong"` // violations of all kinds; an answer has at most one from each check
	Kinds    map[Kind]int `json:"wrong_by_kind,omitempty"`
	Examples []Violation  `json:"faults,omitempty"`
}

// Add records a violation, unless it is nil.
func (r *Result) Add(f *Violation) {
	if f != nil {
		r.Merge(Result{Wrong: 1, Kinds: map[Kind]int{f.Kind: 1}, Examples: []Violation{*f}})
	}
}

// Merge adds the outcome of other checks.
func (r *Result) Merge(other Result) {
	r.Checked += other.Checked
	r.Undecided += other.Undecided
	r.Wrong += other.Wrong
	r.WorstErrorOverBound = max(r.WorstErrorOverBound, other.WorstErrorOverBound)
	for kind, n := range other.Kinds {
		if r.Kinds == nil {
			r.Kinds = map[Kind]int{}
		}
		r.Kinds[kind] += n
	}
	for _, f := range other.Examples {
		if r.examplesOf(f.Kind) < examples {
			r.Examples = append(r.Examples, f)
		}
	}
}

func (r *Result) examplesOf(kind Kind) (n int) {
	for _, f := range r.Examples {
		if f.Kind == kind {
			n++
		}
	}
	return n
}

// Err describes the violations, or is nil if there are none.
func (r *Result) Err() error {
	if r.Wrong == 0 {
		return nil
	}
	text := fmt.Sprintf("%d wrong, such as:", r.Wrong)
	for _, f := range r.Examples {
		text += "\n  " + f.String()
	}
	return errors.New(text)
}
