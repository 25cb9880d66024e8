package history

import (
	"context"
	"strings"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// A rival is a bin that an heir has already, and not from the cluster that is being adopted: it has backfilled it, or adopted it from a third.
// Rows of two origins are no copies of each other, so one must replace the other, or be left out.
type rival struct {
	ownBin
	origin string // empty if it is this cluster's own
}

// findRivals returns a day's. It leaves out the bins that the heirs have recorded as they ran, and notes the doubted ones in the adoption.
func (h *History) findRivals(ctx context.Context, midnight reading.Second, a *adoption) (map[key]rival, error) {
	files, err := h.files(ctx, midnight)
	if err != nil {
		return nil, err
	}
	firstBins := map[uint64]reading.Second{}
	for _, heirs := range a.heirs {
		for _, q := range heirs {
			firstBins[q.FirstKey()] = q.FirstBin(a.length)
		}
	}
	rivals, want := map[key]rival{}, selection{to: everything.to, generations: a.heirsBefore(everything.to)}
	var awaited key
	return rivals, h.read(ctx, midnight, files, &want, func(b *Bin) {
		first := key{b.Generation, b.StartMS, 0}
		if b.Manifest == unfinishedIn+a.other.Cluster {
			a.doubted[first] = true
		}
		if b.DueMS == 0 {
			r := rival{ownBin: ownBin{start: b.Start()}}
			if strings.HasPrefix(b.Manifest, adoptedFrom) || b.Manifest == shared && b.Count > 0 {
				r.origin = strings.Clone(b.Manifest)
			}
			if b.ImportedMS != 0 || r.origin == adoptedFrom+a.other.Cluster || r.origin == "" && b.Start() >= firstBins[b.Generation] {
				return
			}
			rivals[first], awaited = r, first
		}
		if r := rivals[first]; b.key() == awaited {
			r.count, r.sum, r.whole = r.count+b.Count, r.sum+b.Sum, b.NextDueMS == 0 || b.Manifest == elsewhere
			rivals[first], awaited.dueMS = r, b.NextDueMS
		}
	})
}

// rivalOf returns an heir's rival to one of the other's bins, which is the last or has no row.
func (a *adoption) rivalOf(heir *view.Query, start reading.Second) (rival, bool) {
	r, found := a.rivals[key{heir.FirstKey(), start.Millis(), 0}]
	return r, found && (r.origin != a.origin || start.Millis() != a.bin.startMS)
}

// holds reports whether an heir has a bin of its own or a third cluster's, or will record one.
func (a *adoption) holds(heir *view.Query, start reading.Second) bool {
	_, found := a.rivalOf(heir, start)
	return found || start >= heir.FirstBin(a.length)
}
