package history

import (
	"context"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/model/reading"
)

// adopted is in place of the manifest of a row that another cluster has recorded.
const adopted = "adopted"

// heldRows are the sorted digests of a cluster's rows. Another cluster may have adopted them, and bring them back.
type heldRows []uint64

func digestOf(generation uint64, b *Bin) uint64 {
	return xxhash.Sum64(fmt.Append(nil, generation, b.StartMS, b.DueMS, b.ImportedMS, b.Count, b.Weight, b.Sum))
}

// has reports whether another cluster's row is a copy of a generation's. One that it has recorded itself is not, however alike.
func (h heldRows) has(generation uint64, b *Bin) bool {
	if len(h) == 0 || b.Manifest != adopted && b.ImportedMS == 0 {
		return false
	}
	_, found := slices.BinarySearch(h, digestOf(generation, b))
	return found
}

// findHeld returns the rows with readings that an adoption's heirs have in a day's overlap.
func (h *History) findHeld(ctx context.Context, midnight reading.Second, a *adoption) (heldRows, error) {
	if a.overlap.From >= a.overlap.To {
		return nil, nil
	}
	files, err := h.files(ctx, midnight)
	if err != nil {
		return nil, err
	}
	var held heldRows
	want := selection{from: a.overlap.From / a.length * a.length, to: a.overlap.To, generations: a.heirsBefore(everything.to)}
	err = h.read(ctx, midnight, files, &want, func(b *Bin) {
		if b.Count > 0 {
			held = append(held, digestOf(b.Generation, b))
		}
	})
	slices.Sort(held)
	return held, err
}
