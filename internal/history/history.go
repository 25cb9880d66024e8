// Package history keeps every standing query's readings for months, summed in bins, and answers for any choice of bins.
//
// A bin is a sketch, so bins add up as the seconds of a window do, with the same bound. Mergers write bins, gateways read
// and compact them, and all share one store. They agree on nothing else, because of three rules:
//
//   - Only a complete bin is written, so any copy of it is as good as any other.
//   - A reader takes each bin of each query once, however many files have it.
//   - A file never changes, and is removed only after all its bins have been written to a newer one.
//
// With late_s, a bin has additions: a further row for each later bin in which its readings can arrive. Each row names the next, and one
// without readings is written too. So the rules hold for every row, and a reader can tell from the rows alone whether a bin is whole up to a cut-off.
//
// A query on a road network has a bin for each segment, in files of their own (segment*.go). An imported bin is made of parts,
// one for each import that has added to it, and its manifest lists them (batch.go).
//
// Answers for long steps come from sums of hours, days and months, which are a cache of the bins (see Sum).
//
// A file of bins is Parquet with one row for each bin or addition, in order of query and time. docs/reference/formats.md describes the layout.
//
// The package uses these words:
//
//   - A generation here is nearly always a query's first, under which its bins stay through all its changes.
//   - A row is a bin or one of its additions. Its bin of arrival is the bin in which its readings arrived. (In definitions.go and
//     release.go, a query's row is its entry in the coordinators' view.)
//   - A recorded bin was made by the cluster from its own readings. An imported one was made from a user's files, or backfilled from
//     the archive.
//   - A step is the bins that one answer covers, such as an hour of a week (period.go). It is not a standing query's step.
//   - A term is one thing that an answer adds up: a row, or a stored sum (term.go).
//   - A note is a file that an import stores beside its bins (notes.go), and a tombstone marks a history that a user is removing
//     (removal.go).
//   - A time called settled is a little before now. Maintenance leaves newer files alone, since they may still be in use.
package history

import (
	"cmp"
	"log/slog"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/observation"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// A History is the bins of one cluster. It is safe for concurrent use.
type History struct {
	Store   store.Store
	Cluster string // names its folder, since another cluster numbers its queries afresh
	Log     *slog.Logger

	MaxBytes int             // that one call of Answer or ImportBatch may take; 0 for no limit
	Standing map[uint64]bool // the first generations of the queries that exist, whose bins go only when they expire
	Floor    uint64          // an answer over fewer readings is withheld, whatever its query says
	Masked   Masked          // rows that arrived in these seconds are left out of answers, but stay in the store, since a mask can be lifted
	Moved    Masked          // bins of these seconds are left out too, since two clusters may have shared their readings

	Networks map[string]view.Network // as in the view. They decide between copies of a bin of segments that have different maps.

	// Upgrade, if set, brings each row that is read up to date. It may change no key.
	Upgrade func(*Bin)

	GrowsFor reading.Second // how long after its end a bin can get additions
	TendFrom reading.Second // Compact and Sum pass over the days that end by then

	// FirstUnreleased, unless 0, is the earliest end of the deleted queries that the coordinators still list. Nodes may yet write bins of
	// those queries, so no tombstone that was written after it may expire.
	FirstUnreleased reading.Second

	segments *segmentReader // if set, answers are made of its rows
}

// A Bin is one query's readings of some seconds, and a row of a file.
type Bin struct {
	Generation uint64 `parquet:"generation,delta"` // with which the query was first registered
	StartMS    int64  `parquet:"start,timestamp(millisecond),delta"`
	ImportedMS int64  `parquet:"imported_ms,delta"` // when it was imported; 0 if the cluster recorded it

	Query    string  `parquet:"query,dict"`
	Seconds  int64   `parquet:"seconds,delta"`
	Observed float64 `parquet:"observed"`
	Count    uint64  `parquet:"count,delta"`
	Weight   uint64  `parquet:"weight,delta"`
	Sum      uint64  `parquet:"weighted_sum_cmps,delta"`
	Slack    uint64  `parquet:"slack,delta"`
	Speeds   []int32 `parquet:"speeds_cmps,list" parquet-element:",delta"`
	Weights  []int64 `parquet:"weights,list"`

	// The oldest files end here. A new column goes last, and a reader gives it a default in a file that lacks it.

	Standing       int64   `parquet:"standing,delta"` // or unknownStanding
	Refused        uint64  `parquet:"refused,delta"`
	SavedInCells   uint64  `parquet:"saved_in_cells,delta"` // as observation.Refusals.Saved
	SilentStations []int32 `parquet:"silent_stations,list"`

	ArrivalMS     int64 `parquet:"due_ms,delta"`      // of an addition: the start of the later bin in which its readings arrived; otherwise 0
	NextArrivalMS int64 `parquet:"next_due_ms,delta"` // the ArrivalMS of the bin's next addition, or 0 if it can have no more

	Manifest string `parquet:"manifest,dict"` // of an imported bin: the note that lists its parts, if there is one
	Parts    []byte `parquet:"parts"`         // the parts, packed, if there are several, or if the only part lacks several readings

	Replaces int64 `parquet:"replaces,delta"` // not 0 if it takes the place of a recorded bin, such as one that had lost an addition

	WithoutHeading int64 `parquet:"without_heading,delta"` // as reading.Unjudged; or both are api.NotKnown
	WithoutClass   int64 `parquet:"without_class,delta"`

	Shed    uint64 `parquet:"shed,delta"` // as observation.Refusals.Shed
	Cohorts []byte `parquet:"cohorts"`    // as reading.Cohorts encodes them

	lacking    uint64 // see Lack
	closeCalls uint64 // of a segment's bin, whose file has them
}

// clone returns a copy that shares no memory with a cursor.
func (b *Bin) clone() *Bin {
	c := *b
	c.Speeds, c.Weights, c.SilentStations = slices.Clone(b.Speeds), slices.Clone(b.Weights), slices.Clone(b.SilentStations)
	c.Cohorts = slices.Clone(b.Cohorts)
	return &c
}

// unknownStanding marks a bin that was recorded before standing readings were counted.
const unknownStanding = -1

// Observe sets the bin's observed share, refusals and silent stations from the facts about its seconds. The bin's Seconds must be set.
// The facts are in seconds of the whole area.
func (b *Bin) Observe(f observation.Facts) {
	b.Observed, b.Refused, b.SavedInCells, b.Shed = f.Observed(float64(b.Seconds)), f.Refused, f.Saved, f.Shed
	for _, id := range f.Silent {
		b.SilentStations = append(b.SilentStations, int32(id))
	}
}

// facts is the inverse of Observe, but its unit is the bin.
func (b *Bin) facts() observation.Facts {
	f := observation.Facts{Unobserved: 1 - b.Observed, Refusals: observation.Refusals{Refused: b.Refused, Saved: b.SavedInCells, Shed: b.Shed}}
	for _, id := range b.SilentStations {
		f.Silent = append(f.Silent, city.StationID(id))
	}
	return f
}

// standing returns how many of the bin's readings have speed 0. An old bin tells that only if all have.
func (b *Bin) standing() (n uint64, known bool) {
	if b.Sum == 0 {
		return b.Count, true
	}
	return uint64(max(b.Standing, 0)), b.Standing != unknownStanding
}

// unjudged returns the counts of the readings that its query's filter could not judge. An old bin does not know them.
func (b *Bin) unjudged() (_ reading.Unjudged, known bool) {
	if b.WithoutHeading < 0 || b.WithoutClass < 0 {
		return reading.Unjudged{}, false
	}
	return reading.Unjudged{Heading: uint64(b.WithoutHeading), Class: uint64(b.WithoutClass)}, true
}

// loweredForUnjudged returns how much of Observed an import has taken off for the rows that it also counts as unjudged.
// A backfill's bin is left out, since its lack may be an earlier cluster's outage.
func (b *Bin) loweredForUnjudged() float64 {
	u, _ := b.unjudged()
	rows := float64(u.Heading + u.Class)
	if rows == 0 || b.ImportedMS == 0 || b.ImportedMS == Backfilled {
		return 0
	}
	return min(1-b.Observed, rows/(rows+float64(b.Count)))
}

func (b *Bin) forgetUnjudged() { b.WithoutHeading, b.WithoutClass = api.NotKnown, api.NotKnown }

// Start is the bin's first second.
func (b *Bin) Start() reading.Second { return reading.SecondOf(b.StartMS) }

// Arrival is the first second of the bin in which the row's readings arrived.
func (b *Bin) Arrival() reading.Second { return reading.SecondOf(cmp.Or(b.ArrivalMS, b.StartMS)) }

// Row names the row within its query.
func (b *Bin) Row() Row { return Row{b.Start(), b.Arrival()} }

// Fill gives the bin the readings of a pane.
func (b *Bin) Fill(p sketch.Pane) {
	totals, entries := p.Totals(), p.Entries()
	b.Count, b.Standing, b.Weight, b.Sum, b.Slack = totals.Count, int64(totals.Standing), totals.Weight, totals.Sum, p.Slack()
	b.WithoutHeading, b.WithoutClass = int64(p.Unjudged().Heading), int64(p.Unjudged().Class)
	b.Cohorts = append([]byte(nil), p.Cohorts()...)
	b.Speeds, b.Weights = make([]int32, len(entries)), make([]int64, len(entries))
	for i, e := range entries {
		b.Speeds[i], b.Weights[i] = int32(e.Speed), int64(e.Weight)
	}
}

// consistent reports whether the bin's entries agree with its totals.
func (b *Bin) consistent() bool {
	var total uint64
	previous := int32(-1)
	for i, speed := range b.Speeds {
		if speed <= previous || speed > int32(reading.MaxSpeed) || i >= len(b.Weights) || b.Weights[i] < 0 {
			return false
		}
		previous = speed
		total += uint64(b.Weights[i])
	}
	return len(b.Speeds) == len(b.Weights) && total == b.Weight && b.Sum/uint64(reading.MaxSpeed) <= b.Weight && b.Standing <= int64(b.Count)
}

// A key names a row, of which there may be several copies.
type key struct {
	generation uint64
	startMS    int64
	arrivalMS  int64
}

func (b *Bin) key() key { return key{b.Generation, b.StartMS, b.ArrivalMS} }

func (k key) compare(other key) int {
	if k.generation != other.generation {
		return cmp.Compare(k.generation, other.generation)
	}
	return cmp.Or(cmp.Compare(k.startMS, other.startMS), cmp.Compare(k.arrivalMS, other.arrivalMS))
}

// compareBins orders rows by key, and among copies of one row puts the one that counts first. In order of preference, that is the
// latest import that replaces a recorded row, then the recorded row, and then the latest other import.
func compareBins(a, b *Bin) int {
	if order := a.key().compare(b.key()); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(b.Replaces, a.Replaces), cmp.Compare(uint64(-a.ImportedMS), uint64(-b.ImportedMS)), cmp.Compare(b.fullness(), a.fullness()),
		cmp.Compare(a.Manifest, b.Manifest), cmp.Compare(b.reach(), a.reach()))
}

// reach ranks recorded copies of a row. The copy whose next addition is latest wins, since a Checklist does not expect the rows that it skips.
func (b *Bin) reach() int64 {
	if b.ImportedMS != 0 {
		return 0
	}
	return b.NextArrivalMS
}

// fullness ranks recorded copies of a row that differ, which 0.9.0 could store: the copy with more readings wins. A copy whose next
// addition is due one second after its start can never be whole, and ranks last.
func (b *Bin) fullness() uint64 {
	if b.ImportedMS != 0 || b.NextArrivalMS == (b.Start()+1).Millis() {
		return 0
	}
	return 1 + b.Count
}
