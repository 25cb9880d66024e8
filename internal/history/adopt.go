package history

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"strings"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// ErrOtherBins is the refusal of a history whose bins are of another length.
var ErrOtherBins = errors.New("the other cluster had another history_bin_s")

// Days returns the start of each day that has a folder.
func (h *History) Days(ctx context.Context) ([]reading.Second, error) {
	return h.days(ctx, everything.from, everything.to)
}

// End returns that of a day's last bin, or 0.
func (h *History) End(ctx context.Context, midnight reading.Second) (end reading.Second, _ error) {
	files, err := h.files(ctx, midnight)
	for _, f := range files {
		end = max(end, f.to)
	}
	return end, err
}

// Moved is in place of the manifest of a recorded row from before its query began, if that has its history from another of the same cluster.
// The other may be deleted while some of its bins are open, or await additions. So mergers take a query's bins to begin with any such row.
const Moved = "moved"

// MadeLater is in place of the manifest of a row that was backfilled from the cluster's own time. It never becomes Moved, since the archive may have had
// readings of that time which the stations lack.
const MadeLater = "backfilled"

// Adopt copies a day of another history in the same store. Heirs are the queries that get the bins, by the other's generations.
// It leaves out those that an heir records itself, and those that only the other's masks hide.
func (h *History) Adopt(ctx context.Context, other *History, midnight, length reading.Second, heirs map[uint64][]*view.Query) (api.Adopted, error) {
	return h.AdoptOverlapping(ctx, other, midnight, length, heirs, Overlap{})
}

// AdoptOverlapping is Adopt, but takes an overlap's bins only from its idle parts, and in place of the empty ones that an heir has recorded.
func (h *History) AdoptOverlapping(ctx context.Context, other *History, midnight, length reading.Second, heirs map[uint64][]*view.Query, overlap Overlap) (total api.Adopted, _ error) {
	const generationsAtOnce = 2048 // since the totals of the bins that their heirs have are kept in memory
	if len(heirs) > 0 && other.Cluster != h.Cluster {
		if err := h.copyNotes(ctx, other, midnight); err != nil {
			return total, err
		}
	}
	for generations := range slices.Chunk(slices.Sorted(maps.Keys(heirs)), generationsAtOnce) {
		some := map[uint64][]*view.Query{}
		for _, generation := range generations {
			some[generation] = heirs[generation]
		}
		done, err := h.adoptSome(ctx, other, midnight, length, some, overlap)
		if err != nil {
			return total, err
		}
		total.Bins += done.Bins
		for _, o := range done.LeftOut {
			total.LeftOut.Add(o)
		}
	}
	return total, nil
}

func (h *History) adoptSome(ctx context.Context, other *History, midnight, length reading.Second, heirs map[uint64][]*view.Query, overlap Overlap) (none api.Adopted, err error) {
	const mostHeld = 8 << 20 // entries
	a := adoption{other: other, heirs: heirs, length: length, overlap: overlap, foreign: other.Cluster != h.Cluster, isNewTo: map[*view.Query]bool{}}
	a.ownBins, a.onlyOthersTo = ownBins{}, map[*view.Query]reading.Second{}
	a.doubted, a.undoubted = map[key]bool{}, map[key]bool{}
	a.wouldShow = func(b *Bin) bool { return other.Masked.has(b) && !h.Masked.has(b) }
	if a.foreign {
		andNext := overlap.Extent
		if overlap.From < overlap.To {
			andNext.To += length
		}
		if a.empty, err = h.findEmpty(ctx, midnight, andNext, a.heirsBefore(andNext.To)); err != nil {
			return none, err
		}
		if a.own, err = h.findHeld(ctx, midnight, &a); err != nil {
			return none, err
		}
		if a.rivals, err = h.findRivals(ctx, midnight, &a); err != nil {
			return none, err
		}
	}
	files, err := other.files(ctx, midnight)
	if err != nil {
		return none, err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	want := selection{to: everything.to, generations: slices.Sorted(maps.Keys(heirs)), skipped: func(f file) {
		a.LeftOut.Add(api.Omission{Reason: api.OmittedDamaged, Span: api.Span{FromMS: f.from.Millis(), ToMS: f.to.Millis()}, Files: 1})
	}}
	err = other.read(ctx, midnight, files, &want, func(b *Bin) {
		if b.Seconds != int64(length) {
			fail(fmt.Errorf("%w: %d", ErrOtherBins, b.Seconds))
		}
		if ctx.Err() != nil {
			return
		}
		if a.take(b); a.held >= mostHeld {
			if err := h.Write(ctx, a.rows); err != nil {
				fail(err)
			}
			a.rows, a.held = a.rows[:0], 0
		}
	})
	if ctx.Err() != nil {
		return none, context.Cause(ctx)
	} else if err != nil {
		return none, err
	}
	a.endBin()
	if err = h.Write(ctx, a.rows); err == nil && len(a.shared)+len(a.onlyOthersTo) > 0 {
		err = h.markShared(ctx, midnight, &a)
	}
	if err == nil && len(a.undoubted) > 0 {
		err = h.removeDoubts(ctx, midnight, other.Cluster, a.undoubted)
	}
	return a.Adopted, err
}

// An adoption takes the other history's rows in order.
type adoption struct {
	api.Adopted
	other     *History
	heirs     map[uint64][]*view.Query
	length    reading.Second
	overlap   Overlap
	empty     emptyBins // the heirs' own, in the overlap
	own       heldRows  // and those with readings
	ownBins   ownBins   // and the totals of those
	rivals    map[key]rival
	foreign   bool            // they are another cluster's
	wouldShow func(*Bin) bool // a row that the other masks, if it were copied

	rows []Bin // to be written
	held int   // their entries

	shared       []sharedBin
	onlyOthersTo map[*view.Query]reading.Second // the end of an heir's last bin so far, if only the other had readings in that
	doubted      map[key]bool                   // the heirs' bins that have a doubt about the other
	undoubted    map[key]bool                   // and those of them that the other has since recorded as empty

	// Of the bin whose rows are coming.
	bin                   key
	awaited               key // its dueMS is 0 unless an addition is
	hasFirstRow           bool
	isMasked, hasReadings bool
	count, sum            uint64
	origin                string               // of its first row
	isNewTo               map[*view.Query]bool // the heirs that lack some of its readings
	replacing             []Bin                // its rows for the heirs that have recorded it as empty
}

// heirsBefore returns, in order, the generations of the heirs that began to record before a second.
func (a *adoption) heirsBefore(second reading.Second) (generations []uint64) {
	for _, heirs := range a.heirs {
		for _, q := range heirs {
			if q.FirstBin(a.length) < second {
				generations = append(generations, q.FirstKey())
			}
		}
	}
	slices.Sort(generations)
	return generations
}

func (a *adoption) take(b *Bin) {
	if own := (key{b.Generation, b.StartMS, 0}); own != a.bin {
		a.endBin()
		clear(a.isNewTo)
		a.bin, a.awaited, a.isMasked, a.hasReadings = own, own, a.wouldShow(b), false
		a.count, a.sum, a.origin, a.hasFirstRow = 0, 0, strings.Clone(a.other.originOf(b)), b.DueMS == 0
	}
	a.count, a.sum = a.count+b.Count, a.sum+b.Sum
	if a.hasReadings = a.hasReadings || b.Count > 0; b.key() == a.awaited {
		a.awaited.dueMS = b.NextDueMS
	}
	origin := a.other.originOf(b)
	for _, q := range a.heirs[b.Generation] {
		if b.Count > 0 && !a.own.has(q.FirstKey(), origin, b) {
			a.isNewTo[q] = true
		}
		if a.wouldShow(b) || a.overlaps(q, b.Start()) {
			continue
		}
		copied := b.clone()
		copied.Query, copied.Generation = q.ID, q.FirstKey()
		switch {
		case b.isDoubt(): // The row that it hides stays behind.
			copied.Manifest = shared
		case b.ImportedMS != 0 || b.Manifest == elsewhere || b.Manifest == shared:
		case a.foreign:
			copied.Manifest = origin
		case b.Manifest != MadeLater && !strings.HasPrefix(b.Manifest, adoptedFrom): // This cluster's stations cannot finish another's bins.
			copied.Manifest = Moved
		}
		if !a.holds(q, b.Start()) {
			a.add(*copied)
		} else {
			if observed, _ := a.empty.find(q.FirstKey(), b.Start()); b.DueMS == 0 {
				copied.Observed = min(copied.Observed, observed)
			}
			copied.Replaces = 1
			a.replacing = append(a.replacing, *copied)
		}
	}
}

func (a *adoption) add(b Bin) {
	if a.rows, a.held = append(a.rows, b), a.held+entriesPerRow+len(b.Speeds); b.DueMS == 0 {
		a.Bins++
	}
}

// replace adds the last bin's replacing rows only if it is whole, since an heir's empty addition would pass for one that it lacks.
func (a *adoption) replace() (done bool) {
	done = len(a.replacing) > 0 && a.replacing[0].DueMS == 0 && a.awaited.dueMS == 0 && a.hasReadings
	for i := 0; done && i < len(a.replacing); i++ {
		a.add(a.replacing[i])
	}
	a.replacing = a.replacing[:0]
	return done
}

// overlaps reports whether an heir's own cluster may have readings of a bin, or a third one that it has the bin from.
func (a *adoption) overlaps(heir *view.Query, start reading.Second) bool {
	own := []past.Extent{{From: start, To: start + a.length}}
	r, contested := a.rivalOf(heir, start)
	if empty := r.whole && r.count == 0; contested && r.origin != "" && !empty {
		return true
	} else if contested && r.origin == "" && empty {
		return false
	} else if start < heir.FirstBin(a.length) {
		own = past.Common(own, []past.Extent{a.overlap.Extent})
	} else if _, empty := a.empty.find(heir.FirstKey(), start); empty {
		return false
	}
	return len(past.Without(own, a.overlap.Idle)) > 0
}

// endBin notes which heirs will not answer with the last bin's readings. Within a cluster, they get the rest from the mergers.
// An empty bin of their own must then not stand.
func (a *adoption) endBin() {
	replaced := a.replace()
	for _, q := range a.heirs[a.bin.generation] {
		o := api.Omission{Span: api.Span{FromMS: a.bin.startMS, ToMS: a.bin.startMS + a.length.Millis()}, Bins: 1}
		switch {
		case !a.foreign || !a.hasReadings:
		case !a.isNewTo[q] && a.overlaps(q, reading.SecondOf(a.bin.startMS)): // The heir's own have come back.
		case a.isMasked:
			o.Reason = api.OmittedMasked
		case a.overlaps(q, reading.SecondOf(a.bin.startMS)), !replaced && a.holds(q, reading.SecondOf(a.bin.startMS)):
			o.Reason = api.OmittedOverlap
		case a.awaited.dueMS != 0:
			o.Reason = api.OmittedUnfinished
		}
		if o.Reason != "" {
			a.LeftOut.Add(o)
		}
		start := reading.SecondOf(a.bin.startMS)
		a.noteShared(q, start)
		if own := (key{q.FirstKey(), a.bin.startMS, 0}); a.doubted[own] && a.hasFirstRow && a.awaited.dueMS == 0 && !a.hasReadings {
			a.undoubted[own] = true
		}
		if a.overlap.Found != nil && a.hasReadings && start+a.length > a.overlap.From && !a.overlaps(q, start) {
			a.overlap.Found(start)
		}
		if o.Reason != "" && a.holds(q, start) && !a.overlaps(q, start) {
			row := Row{Start: start, Due: start}.Bin(q.ID, q.FirstKey(), a.length, start+1)
			row.Observed, _ = a.empty.find(q.FirstKey(), start)
			row.Replaces, row.Manifest = 1, elsewhere
			a.rows, a.held = append(a.rows, row), a.held+entriesPerRow
		}
	}
}

func (h *History) copyNotes(ctx context.Context, other *History, midnight reading.Second) error {
	from, to := other.notesOf(midnight.Millis()), h.notesOf(midnight.Millis())
	notes, err := h.Store.List(ctx, from)
	for _, e := range notes {
		if err == nil && sizeOfNote(e.Name) > 0 {
			err = store.Copy(ctx, h.Store, path.Join(from, e.Name), path.Join(to, e.Name), e.Size)
		}
	}
	return err
}

// GenerationsAt returns the first generations of the queries that had some ids at a time, as far as they had bins by then.
func (h *History) GenerationsAt(ctx context.Context, ids []string, ms int64) (map[string]uint64, error) {
	deleted, err := h.ListDeleted(ctx, "", math.MaxInt, func(uint64, uint64) bool { return true })
	if err != nil {
		return nil, err
	}
	gone, wanted, found := map[uint64]bool{}, map[string]bool{}, map[string]uint64{}
	for _, d := range deleted {
		gone[d.FirstGeneration] = d.DeletedMS <= ms
	}
	for _, id := range ids {
		wanted[id] = true
	}
	before := selection{to: reading.SecondOf(ms)}
	midnights, err := h.days(ctx, before.from, before.to)
	for i := len(midnights) - 1; i >= 0 && err == nil && len(found) < len(wanted); i-- {
		err = h.eachFile(ctx, midnights[i], func(f file) error {
			return h.scan(ctx, f, &before, func(b *Bin) {
				if wanted[b.Query] && !gone[b.Generation] && b.ImportedMS <= ms {
					found[b.Query] = max(found[b.Query], b.Generation)
				}
			})
		})
	}
	return found, err
}
