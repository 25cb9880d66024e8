package history

import (
	"context"
	"strings"

	"github.com/gridline/gridline/internal/model/reading"
)

// unfinishedIn and another cluster's id are in place of the manifest of a doubt: an empty row for a bin that neither cluster had recorded at an adoption.
// The other may have died with some of its readings, so the bin is incomplete. But the other may also be running.
// So a doubt only hides the row that this cluster records: compactions keep that, and later adoptions go by it.
const unfinishedIn = "unfinished in "

func (b *Bin) isDoubt() bool { return b.ImportedMS == 0 && strings.HasPrefix(b.Manifest, unfinishedIn) }

// removeDoubts removes those about another cluster from some bins of a day.
func (h *History) removeDoubts(ctx context.Context, midnight reading.Second, cluster string, bins map[key]bool) error {
	settled := func(b *Bin) bool { return b.Manifest == unfinishedIn+cluster && bins[b.key()] }
	want := selection{from: everything.to, behindDoubts: true}
	for k := range bins {
		start := reading.SecondOf(k.startMS)
		want.from, want.to = min(want.from, start), max(want.to, start+1)
	}
	return h.eachFile(ctx, midnight, func(f file) error {
		found := false
		if err := h.scan(ctx, f, &want, func(b *Bin) { found = found || settled(b) }); err != nil || !found {
			return err
		}
		return h.replace(ctx, []file{f}, settled)
	})
}
