package ask

import (
	"context"
	"sync"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
)

// importedSeconds are seconds that an import has replaced. The import has all their readings as
// punctual, so delayed readings of these seconds must not be counted again.
type importedSeconds []past.Extent

func (seconds importedSeconds) has(s reading.Second) bool {
	return past.Has(seconds, s)
}

// importedAround returns the imported seconds whose delayed readings may arrive within an extent.
func (s *Source) importedAround(ctx context.Context, l *archive.Listing, e past.Extent) (importedSeconds, error) {
	return l.Imported(ctx, e.Home, max(0, e.From-s.Archive.City.Schedule.Late()), e.To)
}

// importedBins collects the bins of imported seconds. It is safe for concurrent use.
type importedBins struct {
	length reading.Second
	starts sync.Map
}

// add notes the bins that lie wholly in imported seconds. It leaves out a bin in which an overlap that
// 0.9.0 copied begins or ends, since the rest of such a bin still has its delayed readings.
func (b *importedBins) add(seconds importedSeconds) {
	for _, e := range seconds {
		for start := (e.From + b.length - 1) / b.length * b.length; start+b.length <= e.To; start += b.length {
			b.starts.Store(start, true)
		}
	}
}

// withoutAdditions drops the additions of the imported bins, and marks those bins as having none. The store may also have rows that
// the cluster recorded for such a bin. If the bin awaited additions, the recorded ones would count readings twice. If empty additions
// were written, they would make the recorded first row pass for whole.
func (b *importedBins) withoutAdditions(rows []history.Bin) []history.Bin {
	kept := rows[:0]
	for _, row := range rows {
		if _, imported := b.starts.Load(row.Start()); imported && row.ArrivalMS != 0 {
			continue
		} else if imported {
			row.NextArrivalMS = 0
		}
		kept = append(kept, row)
	}
	return kept
}
