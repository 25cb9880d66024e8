package history

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/version"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// BeforeAllImports is the ImportedMS of a bin that replaces no other.
const BeforeAllImports = 1

// Backfilled is the ImportedMS of a bin that was made from what the archive has from before the cluster.
const Backfilled = BeforeAllImports + 1

// Imported makes a bin of the given length from exact counts, weighing and thinning them as the query asks.
func Imported(q *view.Query, counts *api.ImportedBin, seconds int, importedMS int64) (Bin, error) {
	b := Bin{Query: q.ID, Generation: q.HistoryKey(), StartMS: counts.StartMS, Seconds: int64(seconds), ImportedMS: importedMS, Observed: 1}
	if len(counts.SpeedsCMPS) != len(counts.Counts) {
		return b, errors.New("speeds_cmps and counts differ in length")
	}
	if counts.Observed != nil {
		b.Observed = *counts.Observed
		if !(b.Observed >= 0 && b.Observed <= 1) {
			return b, errors.New("observed must be from 0 to 1")
		}
	}
	var totals sketch.Totals
	entries := make([]sketch.Entry, 0, len(counts.Counts))
	for i, speed := range counts.SpeedsCMPS {
		if speed > uint16(reading.MaxSpeed) || i > 0 && speed <= counts.SpeedsCMPS[i-1] {
			return b, errors.New("speeds_cmps must ascend, from 0 to 16380")
		}
		count := uint64(counts.Counts[i])
		weight := count
		if q.Weight == reading.ByDistance {
			weight *= uint64(speed)
		}
		if speed == 0 {
			totals.Standing = count
		}
		totals.Add(sketch.Totals{Count: count, Weight: weight, Sum: weight * uint64(speed)})
		if weight > 0 {
			entries = append(entries, sketch.Entry{Speed: reading.Speed(speed), Weight: weight})
		}
	}
	if totals.Count > math.MaxUint32 {
		return b, errors.New("a bin holds fewer than 2^32 readings")
	}
	exact, err := sketch.PaneOf(entries, 0, totals)
	b.Fill(sketch.Merge(q.Epsilon, exact))
	b.forgetUnjudged() // The caller has done the filtering.
	return b, err
}

// A Destination is the queries that an import is for, and what else the gateway knows of it.
type Destination struct {
	Queries    []*view.Query
	Bin        reading.Second
	Retained   reading.Second // the cluster can still record the bins from this second on
	ImportedMS int64
	Version    version.Cluster
	Token      string // empty for the root, which may make any number of files
}

// Import stores imported bins, except where the cluster has recorded the bin itself or still can. It returns the bins that it has left
// out for that reason, and the bytes that it has stored.
func (h *History) Import(ctx context.Context, bins []Bin, to *Destination) (recorded []Bin, bytes int, err error) {
	if bins, recorded, err = h.unrecorded(ctx, bins, to, true); err != nil {
		return nil, 0, err
	}
	w, err := h.writeImport(ctx, bins, to.Token, nil)
	return recorded, w.bytes, err
}

// ImportResult lists the bins that were not taken.
func ImportResult(recorded []Bin) api.ImportResult {
	result := api.ImportResult{Recorded: map[string][]int64{}}
	for _, b := range recorded {
		result.Recorded[b.Query] = append(result.Recorded[b.Query], b.StartMS)
	}
	return result
}

// unrecorded divides imported bins into those to store and those that must give way to the cluster's own. wanted reuses the slice of
// bins.
//
// whole says that the import has all the readings of its bins. Only then may it replace a recorded bin that has lost an addition,
// since nothing shows whether a lesser import has the same vehicles as that bin.
func (h *History) unrecorded(ctx context.Context, bins []Bin, d *Destination, whole bool) (wanted, recorded []Bin, err error) {
	firstBins, inStore := map[uint64]reading.Second{}, map[key]*recordedBin{}
	mayReplace := map[uint64]bool{}
	for _, q := range d.Queries {
		firstBins[q.HistoryKey()] = q.FirstBin(d.Bin)
		mayReplace[q.HistoryKey()] = q.Network == "" || d.Version >= version.Second // An earlier compactor drops segments that replace recorded ones.
	}
	from, to := reading.Second(math.MaxInt64), reading.Second(0)
	for i := range bins {
		if b := &bins[i]; b.Start() < max(firstBins[b.Generation], d.Retained) { // Backfilled bins, and an earlier cluster's, are from before the first.
			inStore[b.key()], from, to = nil, min(from, b.Start()), max(to, b.Start()+1)
		}
	}
	note := func(b *Bin) {
		bin := key{b.Generation, b.StartMS, 0}
		if r, asked := inStore[bin]; asked {
			inStore[bin] = r.with(b)
		}
	}
	err = h.Recorded(ctx, from, to, note)
	for _, q := range d.Queries {
		if err == nil && q.Network != "" && from < to {
			err = h.recordedSegments(ctx, q, from, to, whole, note)
		}
	}
	wanted = bins[:0]
	for _, b := range bins {
		r := inStore[b.key()]
		begun := r != nil && r.has(0)
		free := !begun || r.replaced || whole && mayReplace[b.Generation] && r.yieldsTo(&b, d.Retained)
		if !free || b.Start() >= max(firstBins[b.Generation], d.Retained) {
			recorded = append(recorded, b)
			continue
		} else if begun {
			b.Replaces = 1
		}
		wanted = append(wanted, b)
	}
	return wanted, recorded, err
}

// A recordedBin is what the store has of a bin that is being imported.
type recordedBin struct {
	rows     []recordedRow // each once
	replaced bool          // by an earlier import
}

type recordedRow struct {
	arrivalMS, nextArrivalMS int64
	count                    uint64
}

func (r *recordedBin) with(b *Bin) *recordedBin {
	if r == nil {
		r = &recordedBin{}
	}
	r.replaced = r.replaced || b.Replaces != 0 && b.ImportedMS != 0
	if !r.has(b.ArrivalMS) {
		r.rows = append(r.rows, recordedRow{b.ArrivalMS, b.NextArrivalMS, b.Count})
	}
	return r
}

func (r *recordedBin) has(arrivalMS int64) bool {
	return slices.ContainsFunc(r.rows, func(row recordedRow) bool { return row.arrivalMS == arrivalMS })
}

// yieldsTo reports whether an imported bin may replace the recorded one. The recorded bin must lack an addition that the cluster can
// no longer make, and the imported one must be whole, with no fewer readings than were recorded.
func (r *recordedBin) yieldsTo(imported *Bin, retained reading.Second) bool {
	var count uint64
	lost := false
	for _, row := range r.rows {
		count += row.count
		lost = lost || row.nextArrivalMS != 0 && row.nextArrivalMS < retained.Millis() && !r.has(row.nextArrivalMS)
	}
	return lost && imported.Count >= count && imported.ImportedMS != BeforeAllImports && !imported.fragment()
}

// Whoever records or reads a day's bins has to list all its files, and each import makes one. So imports stop at these numbers.
const MaxFilesOfDay, MaxFilesOfToken = 2000, 500

// SureFilesOfToken is how many a token may make even on a day that is full, so that others cannot shut it out.
const SureFilesOfToken = 32

// LeastFileBytes is what a file is taken to need, however small it is.
const LeastFileBytes = 4 << 10

// ErrTooManyFiles is the refusal of an import.
var ErrTooManyFiles = errors.New("one of these days has too many files")

const mostDates = 20

// writeImport is writeDated that also limits the files that one token may make, and retries with a later date if the rows depend on no
// others.
//
// The hashes in the names of a token's files all begin alike, so every gateway can count those that have not been compacted yet.
func (h *History) writeImport(ctx context.Context, bins []Bin, token string, unchanged func() error) (*writer, error) {
	w := &writer{History: h}
	if token != "" {
		w.mark = xxhash.Sum64String(token)>>markShift | 1
	}
	listed := map[reading.Second]bool{}
	for i := 0; i < len(bins) && token != ""; i++ {
		if midnight := bins[i].Start() / day * day; !listed[midnight] {
			listed[midnight] = true
			entries, err := h.Store.List(ctx, h.folderOf(midnight))
			if err != nil {
				return w, err
			}
			own := slices.DeleteFunc(h.parse(midnight, entries), func(f file) bool { return f.hash>>markShift != w.mark })
			if len(entries) >= MaxFilesOfDay && len(own) >= SureFilesOfToken || len(own) >= MaxFilesOfToken {
				return w, ErrTooManyFiles
			}
		}
	}
	err := w.writeDated(ctx, bins, unchanged)
	for tries := 1; errors.Is(err, ErrChanged) && unchanged == nil; tries++ { // These rows depend on no others, and only need a later date.
		if tries == mostDates {
			return w, errors.New("other imports keep changing these bins")
		}
		err = w.writeDated(ctx, bins, nil)
	}
	return w, err
}
