package importer

import (
	"slices"

	"github.com/gridline/gridline/api"
)

// A Result is what has been imported so far.
type Result struct {
	Bins    int            `json:"bins"` // of each query, but for those that are Recorded
	FromMS  int64          `json:"from_ms"`
	ToMS    int64          `json:"to_ms"`
	Counted map[string]int `json:"counted"` // readings, by query; only those that got some bin are there

	Repeats        int `json:"-"`
	KeptHeadings   int `json:"kept_headings,omitempty"`   // readings of standing vehicles that got one from the vehicle's earlier readings
	ImportedBefore int `json:"imported_before,omitempty"` // readings that an earlier import had too
	Corrected      int `json:"corrected,omitempty"`       // and those that it had with another speed or position

	// By query.
	Observed map[string]float64 `json:"observed,omitempty"` // the mean over its bins, if that is below 1
	Recorded map[string]Unused  `json:"recorded,omitempty"` // what was not imported, because the cluster has recorded those bins itself

	// The queries that got nothing, because they filter by a field that no row has.
	LackHeadings []string `json:"lack_headings,omitempty"`
	LackClasses  []string `json:"lack_classes,omitempty"`

	unobserved map[string]float64 // by query, in bins
}

// Unused is some bins of a query, and the readings in them.
type Unused struct {
	Bins     int `json:"bins"`
	Readings int `json:"readings"`
}

func newResult() Result {
	return Result{Counted: map[string]int{}, Observed: map[string]float64{}, Recorded: map[string]Unused{}, unobserved: map[string]float64{}}
}

// add notes what became of a batch. The starts of the bins that were recorded already are in order.
func (r *Result) add(queries []api.BatchQuery, updates []update, recorded map[string][]int64) {
	for _, u := range updates {
		r.ImportedBefore, r.Corrected = r.ImportedBefore+u.same, r.Corrected+u.corrected
	}
	for i, q := range queries {
		refused, unused, counted := recorded[q.ID], r.Recorded[q.ID], 0
		for _, u := range updates {
			b := &u.own.counts[i]
			if _, found := slices.BinarySearch(refused, u.start); found {
				unused = Unused{unused.Bins + 1, unused.Readings + int(b.Count)}
			} else if counted += int(b.Count); b.Observed < 1 {
				r.unobserved[q.ID] += 1 - b.Observed
			}
		}
		if len(refused) > 0 {
			r.Recorded[q.ID] = unused
		}
		if len(refused) < len(updates) {
			r.Counted[q.ID] += counted
		}
	}
}

func (r *Result) finish(fromMS, toMS int64) {
	r.FromMS, r.ToMS = fromMS, toMS
	for id, unobserved := range r.unobserved {
		r.Observed[id] = 1 - unobserved/float64(r.Bins-r.Recorded[id].Bins)
	}
}
