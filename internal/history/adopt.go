package history

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"

	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// ErrOtherBins is the refusal of a history whose bins are of another length.
var ErrOtherBins = errors.New("the other cluster had another history_bin_s")

// Days returns the start of each day that has a folder.
func (h *History) Days(ctx context.Context) ([]reading.Second, error) {
	return h.days(ctx, everything.from, everything.to)
}

// Adopt copies a day of another history in the same store, and returns the number of bins. Heirs are the queries that get
// them, by the other's generations. It leaves out masked bins, and those that an heir records itself.
func (h *History) Adopt(ctx context.Context, other *History, midnight, length reading.Second, heirs map[uint64][]*view.Query) (adopted int, err error) {
	const mostHeld = 8 << 20 // entries
	if len(heirs) == 0 {
		return 0, nil
	}
	masked, err := other.StoredMasks(ctx)
	if err == nil && other.Cluster != h.Cluster {
		err = h.copyNotes(ctx, other, midnight)
	}
	if err != nil {
		return 0, err
	}
	files, err := other.files(ctx, midnight)
	if err != nil {
		return 0, err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var bins []Bin
	held := 0
	want := selection{to: everything.to, generations: slices.Sorted(maps.Keys(heirs))}
	err = other.read(ctx, midnight, files, &want, masked.leaveOut(func(b *Bin) {
		if b.Seconds != int64(length) {
			fail(fmt.Errorf("%w: %d", ErrOtherBins, b.Seconds))
		}
		for _, q := range heirs[b.Generation] {
			if b.Start() >= q.FirstBin(length) || ctx.Err() != nil {
				continue
			}
			copied := b.clone()
			copied.Query, copied.Generation = q.ID, q.FirstKey()
			if bins, held = append(bins, *copied), held+entriesPerRow+len(b.Speeds); b.DueMS == 0 {
				adopted++
			}
		}
		if held >= mostHeld {
			if err := h.Write(ctx, bins); err != nil {
				fail(err)
			}
			bins, held = bins[:0], 0
		}
	}))
	if ctx.Err() != nil {
		return 0, context.Cause(ctx)
	} else if err != nil {
		return 0, err
	}
	return adopted, h.Write(ctx, bins)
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

// The store has a file for each masked span, since the masks must outlive the coordinators if the history does.
const (
	masksFolder = "_masked"
	maskName    = "s%d-%d"
)

// StoredMasks returns those of the store.
func (h *History) StoredMasks(ctx context.Context) (masked Masked, _ error) {
	entries, err := h.Store.List(ctx, path.Join(h.Cluster, masksFolder))
	for _, e := range entries {
		var s view.Span
		if _, malformed := fmt.Sscanf(e.Name, maskName, &s.From, &s.Through); malformed == nil {
			masked = append(masked, s)
		}
	}
	return masked, err
}

// StoreMasks makes the store's masks those of the history.
func (h *History) StoreMasks(ctx context.Context) error {
	pathOf := func(s view.Span) string {
		return path.Join(h.Cluster, masksFolder, fmt.Sprintf(maskName, s.From, s.Through))
	}
	stored, err := h.StoredMasks(ctx)
	for _, s := range h.Masked {
		if err == nil && !slices.Contains(stored, s) {
			err = h.Store.Write(ctx, pathOf(s), nil)
		}
	}
	for _, s := range stored {
		if err == nil && !slices.Contains(h.Masked, s) {
			err = h.Store.Remove(ctx, pathOf(s))
		}
	}
	return err
}
