package history

import (
	"context"
	"slices"

	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// An Overlap is a time in which both clusters ran.
type Overlap struct {
	past.Extent
	Idle []past.Extent // the parts in which the adopting one has no reading, and can get none

	// Found, if set, is told the start of each bin of it in which the other had readings, and the adopting one had none for an heir.
	Found func(start reading.Second)
	// OnlyOthers, if set, reports whether the archives have a cell of a query and a second of a bin in which only the other had readings.
	OnlyOthers func(q *view.Query, start reading.Second) bool
}

// elsewhere is in place of the manifest of a row that stands for a bin whose readings another cluster had, and that could not be adopted.
// It awaits an addition that never comes, so the bin is incomplete. A whole one that is adopted later sorts before it.
const elsewhere = "elsewhere"

func (b *Bin) awaitsForever() bool { return b.NextDueMS == (b.Start() + 1).Millis() }

// emptyBins are those that a cluster has recorded whole and without a reading, with what was observed of each.
// A query's senders may have moved later than others, so the cluster need not have been idle.
type emptyBins map[uint64][]observedBin

type observedBin struct {
	start    reading.Second
	observed float64
}

func (e emptyBins) find(generation uint64, start reading.Second) (observed float64, found bool) {
	i, found := slices.BinarySearchFunc(e[generation], start, func(b observedBin, start reading.Second) int { return int(b.start - start) })
	if !found {
		return 1, false
	}
	return e[generation][i].observed, true
}

// findEmpty returns those of some generations in a span of one day. One that an earlier adoption has replaced is still among them.
func (h *History) findEmpty(ctx context.Context, midnight reading.Second, span past.Extent, generations []uint64) (emptyBins, error) {
	if span.From >= span.To || len(generations) == 0 {
		return nil, nil
	}
	files, err := h.files(ctx, midnight)
	if err != nil {
		return nil, err
	}
	var awaited key
	var bin observedBin
	empty, want := emptyBins{}, selection{from: span.From, to: span.To, generations: generations, noDoubts: true}
	return empty, h.read(ctx, midnight, files, &want, func(b *Bin) {
		if b.DueMS == 0 {
			awaited, bin = b.key(), observedBin{b.Start(), b.Observed}
		}
		if b.key() != awaited || b.ImportedMS != 0 || b.Manifest == shared || b.Count > 0 && b.Replaces == 0 {
			awaited = key{}
		} else if awaited.dueMS = b.NextDueMS; b.NextDueMS == 0 || b.Replaces != 0 {
			awaited, empty[b.Generation] = key{}, append(empty[b.Generation], bin)
		}
	})
}
