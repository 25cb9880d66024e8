package importer

import (
	"context"
	"fmt"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/keyed"
	"github.com/gridline/gridline/internal/roads"
)

// Networks take imports into network queries, as client.Batches does.
type Networks interface {
	// FirstMap returns the map that a query's imports are matched with.
	FirstMap(ctx context.Context, network, query string) (api.NetworkMap, error)
	WriteSegments(ctx context.Context, q api.BatchQuery, hourMS int64) error
}

// networkTarget returns the target of one network query. Its parts keep their readings with the segments that they match, and without positions.
func (im *Importer) networkTarget(ctx context.Context, to Cluster, q *view.Query) (*target, error) {
	networks, takesThem := to.(Networks)
	if !takesThem {
		return nil, fmt.Errorf("query %q is on a network", q.ID)
	}
	source, err := networks.FirstMap(ctx, q.Network, q.ID)
	if err != nil {
		return nil, fmt.Errorf("the map of query %q: %w", q.ID, err)
	}
	matcher, err := roads.New(source.Streets.Features, roads.Options{AccuracyM: source.AccuracyM, LeftHand: source.LeftHand, Credit: source.Streets.Credit})
	if err != nil {
		return nil, fmt.Errorf("the map of query %q: %w", q.ID, err)
	}
	name := api.BatchQuery{ID: q.ID, FirstGeneration: q.Key}
	t := &target{Importer: im, cluster: to, oldestMS: im.oldestMS, names: []api.BatchQuery{name}}
	t.finish = func(ctx context.Context, hourMS int64) error { return networks.WriteSegments(ctx, name, hourMS) }
	t.note = func(updates []update, recorded map[string][]int64) {
		updates = im.withoutStrays(updates)
		if !t.repeatsTotals {
			im.result.addTotals(updates)
		}
		im.result.add(t.names, updates, recorded)
	}
	t.onNetwork = func(b *bin) (rows []byte, all history.Bin) {
		rows = history.BeginSegmentRows(matcher.Version(), len(b.readings))
		for i := range b.readings {
			r, heading := &b.readings[i], reading.NoHeading
			if im.hasHeadings {
				heading = r.Attributes.Heading()
			}
			class, match := r.Attributes.Class(), matcher.Match(r.Position, r.Speed, heading)
			if class == unknownClass {
				class = reading.Other
			}
			verdict := q.Judge(class, r.Tag)
			switch segment, matched := match.Segment(); {
			case !matched || r.Speed < q.MinSpeed:
			case verdict == reading.Passes:
				rows = history.AppendSegmentRow(rows, uint32(segment), r.Speed, r.Attributes.Cohort(), keyed.MarkOf(match.CloseCall()))
				all.Count++
			case verdict == reading.Unstated:
				rows = history.AppendSegmentRow(rows, uint32(segment), 0, reading.NoCohort, keyed.Classless)
			}
		}
		// A row that cannot be read may have been on any segment.
		all.Observed = b.observed * shareOf(len(b.readings), len(b.readings)+len(b.unreadable))
		if all.Observed == 0 {
			all.Lack(uint64(b.unreadableRows()))
		}
		return rows, all
	}
	return t, nil
}
