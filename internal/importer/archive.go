package importer

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/model/reading"
)

// An Archive takes imports, as client.Batches does for the archive.
type Archive interface {
	Cluster
	WriteArchive(ctx context.Context, hourMS int64) error
}

// IntoArchive says, before Cover and any Add, that the readings also go into an archive that keeps them for some days.
func (im *Importer) IntoArchive(to Archive, days int) {
	im.archive, im.oldestArchivedMS = to, oldestOf(time.Now(), days, im.binMS)
	im.oldestMS = min(im.oldestMS, im.oldestArchivedMS)
	if len(im.queries) == 0 {
		im.oldestMS = im.oldestArchivedMS
	}
}

func (im *Importer) archiveTarget() (*target, error) {
	most := archive.MaxImportedRows
	if im.hasTags {
		most = archive.MaxTaggedRows
	}
	for start, h := range im.bins {
		if start < im.oldestArchivedMS {
			im.result.TooOldToArchive += h.rows()
		} else if h.rows() > most {
			return nil, fmt.Errorf("a bin has %d rows, and the archive takes at most %d: give --no-archive", h.rows(), most)
		}
	}
	return &target{
		Importer: im, cluster: im.archive, oldestMS: im.oldestArchivedMS, names: []api.BatchQuery{{ID: archive.ImportsQuery.ID}}, rows: im.rowsOf, finish: im.archive.WriteArchive,
		count: func(b *bin) []history.Bin {
			n := len(b.readings)
			all := history.Bin{Count: uint64(n), Observed: b.observed * shareOf(n, n+len(b.unreadable))}
			if all.Observed == 0 {
				all.Lack(uint64(b.unreadableRows()))
			}
			return []history.Bin{all}
		},
		note: func(updates []update, recorded map[string][]int64) {
			im.result.addArchived(updates, recorded[archive.ImportsQuery.ID])
		},
	}, nil
}

// rowsOf leaves out a field that no row really has.
func (im *Importer) rowsOf(b *bin) []byte {
	readings := slices.Clone(b.readings)
	for i := range readings {
		heading, class := readings[i].Attributes.Heading(), readings[i].Attributes.Class()
		if !im.hasClasses {
			class = unknownClass
		}
		readings[i].Attributes = reading.AttributesOf(heading, class).With(readings[i].Attributes.Cohort())
	}
	return archive.AppendRows(make([]byte, 0, archive.ImportedRowBytes*len(readings)), readings, reading.SecondOf(b.start))
}

// finishHours has the files made of each hour of some bins.
func (t *target) finishHours(ctx context.Context, starts []int64, progress func(share float64)) error {
	const hourMS = 3600_000
	hours := slices.CompactFunc(slices.Clone(starts), func(a, b int64) bool { return a/hourMS == b/hourMS })
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(requestsAtOnce)
	var done atomic.Int64
	for _, ms := range hours {
		all.Go(func() error {
			defer func() { progress(float64(done.Add(1)) / float64(len(hours))) }()
			return t.finish(ctx, ms)
		})
	}
	return all.Wait()
}
