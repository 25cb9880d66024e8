package importer

import (
	"context"
	"fmt"
	"sync"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/keyed"
	"github.com/gridline/gridline/internal/roads"
)

// Networks take imports into network queries, as client.Batches does.
type Networks interface {
	// FirstMap returns the map that a query's imports into empty bins are matched with.
	FirstMap(ctx context.Context, network, query string) (api.NetworkMap, error)
	Map(ctx context.Context, network, version string) (api.NetworkMap, error)
	WriteSegments(ctx context.Context, q api.BatchQuery, hourMS int64) error
}

// matchers loads a network query's maps as they are needed. It is safe for concurrent use.
type matchers struct {
	from  Networks
	query *view.Query

	mu     sync.Mutex
	loaded map[string]*roads.Network
}

// of returns the matcher of a version, or for "" that of the query's first map.
func (m *matchers) of(ctx context.Context, version string) (_ *roads.Network, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.loaded[version] != nil {
		return m.loaded[version], nil
	}
	var source api.NetworkMap
	if version == "" {
		source, err = m.from.FirstMap(ctx, m.query.Network, m.query.ID)
	} else {
		source, err = m.from.Map(ctx, m.query.Network, version)
	}
	var matcher *roads.Network
	if err == nil {
		matcher, err = roads.New(source.Streets.Features, roads.Options{AccuracyM: source.AccuracyM, LeftHand: source.LeftHand, Credit: source.Streets.Credit})
	}
	if err != nil {
		return nil, fmt.Errorf("the map of query %q: %w", m.query.ID, err)
	}
	m.loaded[version], m.loaded[matcher.Version()] = matcher, matcher
	return matcher, nil
}

// matcherFor returns the matcher for a new part, given a manifest of its bin and the parts of it that stay. A bin has one map, so the new
// part takes that of the others. It returns nil for a target that is on no network.
func (t *target) matcherFor(ctx context.Context, m *api.Manifest, keep []int) (_ *roads.Network, err error) {
	if t.maps == nil {
		return nil, nil
	}
	version := ""
	if len(keep) > 0 {
		if version, err = history.MapOfRows(ctx, t.cluster, &m.Parts[keep[0]], reading.SecondOf(m.StartMS)); err != nil {
			return nil, err
		}
	}
	return t.maps.of(ctx, version)
}

// networkTarget returns the target of one network query. Its parts keep their readings with the segments that they match, and without positions.
func (im *Importer) networkTarget(ctx context.Context, to Cluster, q *view.Query) (*target, error) {
	networks, takesThem := to.(Networks)
	if !takesThem {
		return nil, fmt.Errorf("query %q is on a network", q.ID)
	}
	maps := &matchers{from: networks, query: q, loaded: map[string]*roads.Network{}}
	if _, err := maps.of(ctx, ""); err != nil {
		return nil, err
	}
	name := api.BatchQuery{ID: q.ID, FirstGeneration: q.Key}
	t := &target{Importer: im, cluster: to, oldestMS: im.oldestMS, names: []api.BatchQuery{name}, maps: maps}
	t.finish = func(ctx context.Context, hourMS int64) error { return networks.WriteSegments(ctx, name, hourMS) }
	t.note = func(updates []update, recorded map[string][]int64) {
		updates = im.withoutStrays(updates)
		if !t.repeatsTotals {
			im.result.addTotals(updates)
		}
		im.result.add(t.names, updates, recorded)
		for _, u := range updates {
			if len(u.merges) == 0 && u.own.fragment || len(u.merges) > 0 && u.merges[0].fragment {
				im.result.Fragments[q.ID]++
			}
			if u.own.unmatched > 0 {
				im.result.Unmatched[q.ID] += u.own.unmatched
			}
		}
	}
	t.onNetwork = func(b *bin, matcher *roads.Network) (rows []byte, all history.Bin, unmatched int) {
		rows = history.BeginSegmentRows(matcher.Version(), len(b.readings))
		for i := range b.readings {
			r := &b.readings[i]
			class, match := r.Attributes.Class(), matcher.Match(r.Position, r.Speed, r.Attributes.Heading())
			if class == unknownClass {
				class = reading.Other
			}
			verdict := q.Judge(class, r.Tag)
			switch segment, matched := match.Segment(); {
			case !matched:
				unmatched++
			case r.Speed < q.MinSpeed:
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
		return rows, all, unmatched
	}
	return t, nil
}
