package history

import (
	"context"
	"slices"

	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// shared is in place of the manifest of a row that takes the place of a cluster's own, since another cluster had some of the bin's readings.
// The two cannot be added, as senders may have fed both. It keeps the own readings, but awaits an addition that never comes.
const shared = "shared"

// An ownBin is the totals of one that an heir has recorded, and that has readings.
type ownBin struct {
	start      reading.Second
	count, sum uint64
	whole      bool
}

// ownBins are in order of start, by generation.
type ownBins map[uint64][]ownBin

// add takes a cluster's rows in order.
func (o ownBins) add(b *Bin) {
	if b.ImportedMS != 0 || b.Replaces != 0 {
		return
	}
	bins := o[b.Generation]
	if n := len(bins); n == 0 || bins[n-1].start != b.Start() {
		if b.Count == 0 {
			return
		}
		bins = append(bins, ownBin{start: b.Start()})
	}
	last := &bins[len(bins)-1]
	last.count, last.sum, last.whole = last.count+b.Count, last.sum+b.Sum, b.NextDueMS == 0
	o[b.Generation] = bins
}

func (o ownBins) find(generation uint64, start reading.Second) (ownBin, bool) {
	i, found := slices.BinarySearchFunc(o[generation], start, func(b ownBin, start reading.Second) int { return int(b.start - start) })
	if !found {
		return ownBin{}, false
	}
	return o[generation][i], true
}

// A sharedBin is one that an heir has recorded, or will, and that lacks some of the other cluster's readings.
type sharedBin struct {
	heir  *view.Query
	start reading.Second
}

func (s sharedBin) key() key { return key{s.heir.FirstKey(), s.start.Millis(), 0} }

// isShared reports whether an heir's bin lacks readings of the last one, which is left out. If the senders have fed both clusters throughout, it does not.
func (a *adoption) isShared(q *view.Query, start reading.Second) bool {
	own, found := a.ownBins.find(q.FirstKey(), start)
	if r, contested := a.rivalOf(q, start); contested && r.count > 0 {
		own, found = r.ownBin, true
	}
	switch {
	case !found:
		return false
	case a.onlyOthersTo[q] == start, len(past.Common([]past.Extent{{From: start, To: start + a.length}}, a.overlap.Idle)) > 0:
		return true // The senders came or left during the bin.
	case !own.whole || own.count == a.count && own.sum == a.sum:
		return false
	}
	return own.count < a.count || a.overlap.OnlyOthers != nil && a.overlap.OnlyOthers(q, start)
}

// noteShared looks at an heir's bin of the last one's time, and at that of an earlier time if the other has no row of it.
func (a *adoption) noteShared(q *view.Query, start reading.Second) {
	if end := a.onlyOthersTo[q]; end != 0 && end < start {
		a.noteUnfinished(q)
	}
	overlaps := a.overlaps(q, start)
	if a.hasReadings && overlaps && a.isNewTo[q] && !a.isMasked && a.isShared(q, start) {
		a.shared = append(a.shared, sharedBin{q, start})
	}
	_, contested := a.rivalOf(q, start)
	if delete(a.onlyOthersTo, q); a.hasReadings && !overlaps && (contested || start+a.length > a.overlap.From && a.overlap.From < a.overlap.To) {
		a.onlyOthersTo[q] = start + a.length
	}
}

// noteUnfinished is for a query whose senders were with the other cluster alone, up to a bin that this did not record. It may have stopped during that.
func (a *adoption) noteUnfinished(q *view.Query) {
	if start := a.onlyOthersTo[q]; a.holds(q, start) && !a.doubted[sharedBin{q, start}.key()] {
		a.shared = append(a.shared, sharedBin{q, start})
	}
}

// markShared makes the shared bins incomplete, once all the other's rows of a day have been taken.
func (h *History) markShared(ctx context.Context, midnight reading.Second, a *adoption) error {
	later, err := a.other.End(ctx, midnight+day)
	for q, end := range a.onlyOthersTo {
		if end < midnight+day || later == 0 {
			a.noteUnfinished(q)
		}
	}
	slices.SortFunc(a.shared, func(p, q sharedBin) int { return p.key().compare(q.key()) })
	for some := range slices.Chunk(a.shared, 1<<14) {
		if err == nil {
			err = h.replaceShared(ctx, midnight, a, some)
		}
	}
	return err
}

func (h *History) replaceShared(ctx context.Context, midnight reading.Second, a *adoption, bins []sharedBin) error {
	rows, want := make([]Bin, len(bins)), selection{from: everything.to, noDoubts: true}
	for i, s := range bins {
		rows[i] = Row{Start: s.start, Due: s.start}.Bin(s.heir.ID, s.heir.FirstKey(), a.length, 0)
		rows[i].Manifest = unfinishedIn + a.other.Cluster // unless the heir has recorded it
		want.from, want.to, want.generations = min(want.from, s.start), max(want.to, s.start+a.length), append(want.generations, s.heir.FirstKey())
	}
	want.generations = slices.Compact(want.generations)
	for ; midnight < want.to; midnight += day {
		files, err := h.files(ctx, midnight)
		if err == nil {
			err = h.read(ctx, midnight, files, &want, func(b *Bin) {
				if i, found := slices.BinarySearchFunc(bins, b.key(), func(s sharedBin, k key) int { return s.key().compare(k) }); found {
					rows[i] = *b.clone()
				}
			})
		}
		if err != nil {
			return err
		}
	}
	rows = slices.DeleteFunc(rows, func(b Bin) bool {
		return b.ImportedMS != 0 || b.awaitsForever() || b.Manifest == adoptedFrom+a.other.Cluster
	})
	for i := range rows {
		b := &rows[i]
		_, empty := a.empty.find(b.Generation, b.Start())
		if r, contested := a.rivals[b.key()]; contested {
			empty = r.whole && r.count == 0
		}
		b.Replaces, b.NextDueMS = b.Replaces+1, (b.Start() + 1).Millis()
		if empty { // The other's may yet be adopted.
			b.Manifest = elsewhere
		} else if !b.isDoubt() {
			b.Manifest = shared
		}
	}
	return h.Write(ctx, rows)
}
