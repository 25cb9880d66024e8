package history

import (
	"errors"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history/store"
)

func TestTheRowsOfAnImportedBinKeepTheLimitOnMemory(t *testing.T) {
	h, first, rows := &History{Store: store.Folder(t.TempDir()), Cluster: "test"}, BeginSegmentRows("00", 0), make([]byte, 1000*SegmentRowBytes)
	name, err := h.WriteNote(t.Context(), api.Note{Data: slices.Concat(first, rows)})
	if err != nil {
		t.Fatal(err)
	}
	h.MaxBytes = 100 * len(rows)
	for times, want := range map[int]error{10: nil, 100: ErrTooLarge} {
		part := api.Part{
			Rows:         append([]api.Extent{{Note: name, Size: len(first)}}, slices.Repeat([]api.Extent{{Note: name, Offset: len(first), Size: len(rows)}}, times)...),
			RowsChecksum: xxhash.Sum64(slices.Concat(first, slices.Repeat(rows, times))),
		}
		if _, err := h.stageParts(t.Context(), []api.Part{part}, "00", 1, 0); !errors.Is(err, want) {
			t.Errorf("a note that is named %d times gives %v, want %v", times, err, want)
		}
	}
}
