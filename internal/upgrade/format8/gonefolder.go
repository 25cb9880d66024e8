package format8

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// This file is the fallback of sharedbins.go, for an old cluster whose folder is gone from the store. Nothing then shows exactly which bins
// lack the old cluster's readings. So every bin that may lack some is masked, going by the traces that 0.9.0 left in the new cluster's
// folder when it copied the history:
//
//   - If the clusters had archives, there is a file in the OverlapFolder for each hour in which both ran.
//   - If not, there is a row with the sharedManifest for each bin in which the old cluster had more readings than the new. Nothing says
//     when the senders stopped being split between the two, so the mask runs from the first such row to the end of the folder.
//
// A move in which the senders all switched at once leaves at most one such row, straight after the copied rows, and gets no mask.

// sharedManifest marks a row of this cluster's readings, in a bin in which 0.9.0 knew that another cluster had readings too.
const sharedManifest = "shared"

// A source is the hash by which the name of a file in the OverlapFolder identifies the other cluster.
type source uint64

func sourceOf(cluster string) source { return source(xxhash.Sum64String(cluster)>>34 + 1) }

// A seenBin is what a folder has of one bin, in all queries.
type seenBin struct {
	length  reading.Second
	sources []source // the clusters that recorded its rows with readings
	own     bool     // this cluster has itself recorded a row with readings
	copied  bool     // it has some other cluster's row
	shared  bool
}

// sharedWithGone returns the bins that may lack readings of a cluster whose folder cannot
// be compared. comparable has the days of the clusters whose folders can.
func sharedWithGone(ctx context.Context, h *history.History, comparable map[string][]reading.Second) (spans []view.SecondRange, _ error) {
	hours, err := hoursOfGone(ctx, h, comparable)
	if err != nil {
		return nil, err
	}
	bins, someGone, err := readMove(ctx, h, comparable, hours)
	if err != nil {
		return nil, err
	}
	for _, start := range slices.Sorted(maps.Keys(bins)) {
		b, before := bins[start], bins[start-bins[start].length]
		// The other's last bin may have begun in the hour before, and have been lost with it.
		beside := slices.Concat(hours[past.HourOf(start)], hours[past.HourOf(start-b.length)])
		if slices.ContainsFunc(b.sources, func(s source) bool { return slices.ContainsFunc(beside, func(other source) bool { return other != s }) }) {
			spans = append(spans, view.SecondRange{From: start, Through: start + b.length - 1})
		}
		if isSwitch := before != nil && before.copied && !before.own; someGone && len(hours) == 0 && b.shared && !isSwitch {
			end, err := lastEnd(ctx, h)
			return append(spans, view.SecondRange{From: start, Through: end - 1}), err
		}
	}
	return spans, nil
}

// hoursOfGone returns, by hour, the clusters that ran beside this one and cannot be compared.
func hoursOfGone(ctx context.Context, h *history.History, comparable map[string][]reading.Second) (map[reading.Second][]source, error) {
	days := map[source][]reading.Second{}
	for cluster, own := range comparable {
		days[sourceOf(cluster)] = own
	}
	hours := map[reading.Second][]source{}
	var walk func(folder string, depth int) error
	walk = func(folder string, depth int) error {
		entries, err := h.Store.List(ctx, folder)
		for i := 0; i < len(entries) && err == nil; i++ {
			var e past.Extent
			var rank uint64
			if depth > 0 {
				err = walk(path.Join(folder, entries[i].Name), depth-1)
			} else if _, malformed := fmt.Sscanf(entries[i].Name, "s%d-%d_h%d_i%d.parquet", &e.From, &e.To, &e.Home, &rank); malformed == nil {
				hour, other := past.HourOf(e.From), source(rank>>32)
				isTail := uint32(rank) == 0 // It is only about the bins after the other's last, and has another source.
				if !isTail && !slices.Contains(days[other], hour/day*day) && !slices.Contains(hours[hour], other) {
					hours[hour] = append(hours[hour], other)
				}
			}
		}
		return err
	}
	const daysAndHomes = 2
	return hours, walk(path.Join(h.Cluster, OverlapFolder), daysAndHomes)
}

// readMove returns what a folder has of each bin during the move, by the bin's start. It reads day by day, until a day has only the
// cluster's own rows and is later than all of hours. someGone says that a row was copied from a cluster whose folder no longer has that
// day.
func readMove(ctx context.Context, h *history.History, comparable map[string][]reading.Second, hours map[reading.Second][]source) (_ map[reading.Second]*seenBin, someGone bool, _ error) {
	midnights, err := h.Days(ctx)
	bins, lastHour := map[reading.Second]*seenBin{}, slices.Max(append(slices.Collect(maps.Keys(hours)), 0))
	for i := 0; i < len(midnights) && err == nil; i++ {
		var anyOwn, anyOther bool
		err = h.Recorded(ctx, midnights[i], midnights[i]+day, func(row *history.Bin) {
			if row.ImportedMS != 0 {
				return
			}
			if bins[row.Start()] == nil {
				bins[row.Start()] = &seenBin{length: reading.Second(row.Seconds)}
			}
			b, origin, copied := bins[row.Start()], originOf(h, row), strings.HasPrefix(row.Manifest, adoptedFrom)
			if row.Count > 0 && !slices.Contains(b.sources, sourceOf(origin)) {
				b.sources = append(b.sources, sourceOf(origin))
			}
			b.own, b.copied, b.shared = b.own || !copied && row.Count > 0, b.copied || copied, b.shared || row.Manifest == sharedManifest
			anyOwn, anyOther = anyOwn || !copied, anyOther || copied || b.shared
			someGone = someGone || copied && !slices.Contains(comparable[origin], midnights[i])
		})
		if anyOwn && !anyOther && midnights[i] > lastHour {
			break
		}
	}
	return bins, someGone, err
}

// lastEnd returns the end of a folder's last bin.
func lastEnd(ctx context.Context, h *history.History) (end reading.Second, _ error) {
	midnights, err := h.Days(ctx)
	for i := len(midnights) - 1; i >= 0 && end == 0 && err == nil; i-- {
		err = h.Recorded(ctx, midnights[i], midnights[i]+day, func(b *history.Bin) { end = max(end, b.Start()+reading.Second(b.Seconds)) })
	}
	return end, err
}
