package history

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/model/reading"
)

// adoptedFrom and a cluster's id are in place of the manifest of a row that this other cluster has recorded.
const adoptedFrom = "adopted from "

// originOf says which cluster has recorded one of the history's rows. It is empty for an imported one.
func (h *History) originOf(b *Bin) string {
	switch {
	case b.ImportedMS != 0:
		return ""
	case strings.HasPrefix(b.Manifest, adoptedFrom):
		return b.Manifest
	}
	return adoptedFrom + h.Cluster
}

// heldRows are the sorted digests of a cluster's rows. Another cluster may have adopted them, and bring them back.
type heldRows []uint64

func digestOf(generation uint64, origin string, b *Bin) uint64 {
	return xxhash.Sum64(fmt.Appendln(nil, generation, origin, b.StartMS, b.DueMS, b.ImportedMS, b.Count, b.Weight, b.Sum))
}

// has reports whether another cluster's row is a copy of a generation's. One of another origin is not, however alike.
func (h heldRows) has(generation uint64, origin string, b *Bin) bool {
	if len(h) == 0 {
		return false
	}
	_, found := slices.BinarySearch(h, digestOf(generation, origin, b))
	return found
}

// findHeld returns the rows with readings that an adoption's heirs have in a day's overlap, and adds them up in its ownBins.
func (h *History) findHeld(ctx context.Context, midnight reading.Second, a *adoption) (heldRows, error) {
	if a.overlap.From >= a.overlap.To {
		return nil, nil
	}
	files, err := h.files(ctx, midnight)
	if err != nil {
		return nil, err
	}
	var held heldRows
	want := selection{from: a.overlap.From / a.length * a.length, to: a.overlap.To, generations: a.heirsBefore(everything.to), noDoubts: true}
	err = h.read(ctx, midnight, files, &want, func(b *Bin) {
		if a.ownBins.add(b); b.Count > 0 {
			held = append(held, digestOf(b.Generation, h.originOf(b), b))
		}
	})
	slices.Sort(held)
	return held, err
}
