package importer

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/track"
)

// A Result is what has been imported so far.
type Result struct {
	Bins    int            `json:"bins"` // for each query, not counting the bins under Recorded
	FromMS  int64          `json:"from_ms"`
	ToMS    int64          `json:"to_ms"`
	Counted map[string]int `json:"counted"` // readings by query; only queries that got some bin are listed

	Repeats        int `json:"-"`
	Conflicts      int `json:"-"`                         // repeats with another speed, which are not among the Repeats
	KeptHeadings   int `json:"kept_headings,omitempty"`   // readings that got a heading from the vehicle's earlier readings
	ImportedBefore int `json:"imported_before,omitempty"` // readings that an earlier import had too
	Corrected      int `json:"corrected,omitempty"`       // readings that an earlier import had with another speed or position
	Strays         int `json:"strays,omitempty"`          // rows outside the time that the files cover; they and their bins are not among the above

	WrongUnit      int             `json:"-"` // rows that were left out because their speeds are in another unit
	FirstWrongUnit reading.Reading `json:"-"`

	Thinned int            `json:"-"` // rows
	Unequal *track.Unequal `json:"unequal,omitempty"`

	CountedArchived bool `json:"counted_archived,omitempty"` // Counted includes readings of other imports, from the archive

	Archive         *Archived `json:"archive,omitempty"`
	TooOldToArchive int       `json:"too_old_to_archive,omitempty"` // rows

	// By query.
	Unmatched map[string]int     `json:"unmatched,omitempty"` // readings that are on no road of the map that it began with
	Observed  map[string]float64 `json:"observed,omitempty"`  // the mean over its bins, if that is below 1
	Recorded  map[string]Unused  `json:"recorded,omitempty"`  // what was not imported, because the cluster has recorded those bins itself

	Fragments map[string]int `json:"fragments,omitempty"` // bins that stay incomplete, since the query lacks another import of their time

	// The queries that got nothing, because they filter by a field that no row has.
	LackHeadings []string `json:"lack_headings,omitempty"`
	LackClasses  []string `json:"lack_classes,omitempty"`
	LackTags     []string `json:"lack_tags,omitempty"`

	unobserved map[string]float64 // by query, in bins
}

// Archived is what has become of the readings in the archive.
type Archived struct {
	Bins           int    `json:"bins"`
	Readings       int    `json:"readings"`
	ImportedBefore int    `json:"imported_before,omitempty"` // how many of Readings an earlier import had too
	Recorded       Unused `json:"recorded,omitzero"`         // what was not imported, because the cluster has archived that time itself
}

// Unused is some bins of a query, and the readings in them.
type Unused struct {
	Bins     int `json:"bins"`
	Readings int `json:"readings"`
}

func newResult() Result {
	return Result{Counted: map[string]int{}, Unmatched: map[string]int{}, Fragments: map[string]int{}, Observed: map[string]float64{}, Recorded: map[string]Unused{}, unobserved: map[string]float64{}}
}

// add notes what became of a batch. The starts of the bins that were recorded already are in order.
func (r *Result) addTotals(updates []update) {
	for _, u := range updates {
		r.CountedArchived = r.CountedArchived || u.fromArchive
		r.ImportedBefore, r.Corrected = r.ImportedBefore+u.same, r.Corrected+u.corrected
		r.Bins, r.FromMS, r.ToMS = r.Bins+1, min(cmp.Or(r.FromMS, u.start), u.start), max(r.ToMS, u.start)
	}
}

func (r *Result) add(queries []api.BatchQuery, updates []update, recorded map[string][]int64) {
	for i, q := range queries {
		refused, unused, counted, taken := recorded[q.ID], r.Recorded[q.ID], 0, false
		for _, u := range updates {
			b := &u.own.counts[i]
			if _, found := slices.BinarySearch(refused, u.start); found {
				unused = Unused{unused.Bins + 1, unused.Readings + int(b.Count)}
			} else {
				counted, taken = counted+int(b.Count), true
				if b.Observed < 1 {
					r.unobserved[q.ID] += 1 - b.Observed
				}
			}
		}
		if unused.Bins > 0 {
			r.Recorded[q.ID] = unused
		}
		if taken {
			r.Counted[q.ID] += counted
		}
	}
}

func (r *Result) addArchived(updates []update, recorded []int64) {
	r.Archive = cmp.Or(r.Archive, new(Archived))
	a := r.Archive
	for _, u := range updates {
		if _, found := slices.BinarySearch(recorded, u.start); found {
			a.Recorded = Unused{a.Recorded.Bins + 1, a.Recorded.Readings + len(u.readings)}
		} else {
			a.Bins, a.Readings, a.ImportedBefore = a.Bins+1, a.Readings+len(u.readings), a.ImportedBefore+u.same+u.corrected
		}
	}
}

func (r *Result) finish(binMS int64) {
	if r.Bins > 0 {
		r.ToMS += binMS
	}
	for id, unobserved := range r.unobserved {
		r.Observed[id] = 1 - unobserved/float64(r.Bins-r.Recorded[id].Bins)
	}
}
