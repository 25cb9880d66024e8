package network

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/roads/tally"
)

// versionsOf returns the versions of the network that a query's windows and bins still need, oldest first.
func (t *Territory) versionsOf(q *query) []view.MapUse {
	firstWindow, firstBin := view.Never, view.Never
	if q.remake == nil {
		firstWindow = q.start()
	}
	if q.bin != 0 {
		firstBin = t.View.City.Schedule.OldestBinTaken(q.bin, t.binLength())
	}
	uses := t.View.Networks[q.Network].InUse(q.Query, firstWindow, firstBin, t.binLength())
	return slices.DeleteFunc(uses, func(u view.MapUse) bool { return u.From >= q.until() })
}

// mapBytes returns the memory of the maps that are needed besides some that are loaded, and the versions that are then loaded.
func mapBytes(needed []view.MapUse, loaded []string) (bytes int, _ []string) {
	loaded = slices.Clip(loaded)
	for _, u := range needed {
		if !slices.Contains(loaded, u.Version) {
			bytes, loaded = bytes+u.MatcherBytes, append(loaded, u.Version)
		}
	}
	return bytes, loaded
}

// followVersions gives each query that is served a series for each version that it needs. The first such query to need a map is
// charged for it before it is loaded, and is suspended if there is no room.
func (t *Territory) followVersions(now node.Now) {
	var standing, remakes []*series
	var loaded []string
	ended := false
	for _, q := range t.queries {
		needed := t.versionsOf(q)
		bytes, withThose := mapBytes(needed, loaded)
		if !q.account.NeedIndexes(bytes) {
			t.Budget.Evict(&q.account)
		}
		if q.suspended() {
			ended = q.endSeries(everySeries) || ended
			continue
		}
		loaded = withThose
		ended = q.endSeries(func(s *series) bool { return !s.narrow(usesOf(needed, s.region.Version), t.newest) }) || ended
		if q.remake == nil {
			standing = append(standing, t.beginSeries(now, q, needed)...)
		} else {
			remakes = append(remakes, t.beginSeries(now, q, needed)...)
		}
	}
	for _, version := range t.loaded {
		if !slices.Contains(loaded, version) {
			t.Maps.release(now, version)
		}
	}
	t.loaded = loaded
	maps.DeleteFunc(t.regions, func(version string, r *tally.Region) bool { return r != nil && !slices.Contains(loaded, version) })
	if ended {
		t.unsubscribe()
	}
	t.subscribe(standing)
	t.subscribe(remakes)
}

func usesOf(uses []view.MapUse, version string) (own []view.MapUse) {
	for _, u := range uses {
		if u.Version == version {
			own = append(own, u)
		}
	}
	return own
}

// beginSeries adds the series that a query lacks, as far as their maps are loaded. Maps are loaded in the order in which they are asked
// for, so those of windows come first.
func (t *Territory) beginSeries(now node.Now, q *query, needed []view.MapUse) (begun []*series) {
	for _, forWindows := range [...]bool{true, false} {
		for _, u := range needed {
			if u.Windows != forWindows {
				continue
			}
			region := t.regionOf(now, q, u.Version)
			if region == nil || q.seriesOf(u.Version) != nil {
				continue
			}
			s := &series{query: q, region: region, uses: usesOf(needed, u.Version), binLength: t.binLength(), until: q.until(), beganAt: t.Clock.Millis(now)}
			s.from = max(q.from(), ceilTo(s.uses[0].From, q.step))
			s.began, q.series, q.filling, begun = s.from, append(q.series, s), true, append(begun, s)
		}
	}
	return begun
}

// regionOf returns a query's part of a version, or nil until that is known.
func (t *Territory) regionOf(now node.Now, q *query, version string) *tally.Region {
	atlas := t.Maps.Atlas(now, t.View.City, version)
	if atlas == nil {
		return nil
	}
	whole := t.workOut(t.regions, version, func() *tally.Region { return atlas.Region(t.Shards, t.Place.Territory == 0) })
	if m := q.remake; whole != nil && m != nil && m.near != nil {
		return t.workOut(m.regions, version, func() *tally.Region { return whole.Near(m.near) })
	}
	return whole
}

// workOut returns the region of a version from regions, and starts to make it if needed. The region is nil while it is being made in the background.
func (t *Territory) workOut(regions map[string]*tally.Region, version string, work func() *tally.Region) *tally.Region {
	region, begun := regions[version]
	if !begun {
		var made *tally.Region
		regions[version] = nil
		t.Env.Background(func() { made = work() }, func(node.Now) { regions[version] = made })
	}
	return region
}
