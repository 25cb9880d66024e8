package gateway

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/table"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/roads"
)

// A query on a network has a ring like any other, whose entries say only which windows are settled. The answers are in a table for
// each window, which the mergers send in pieces. A window is complete once each segment has a complete row, and is held once each has any.

const (
	// Windows are not given up while overdue pieces keep coming with no longer a pause than this, or while their map is being loaded.
	piecePause = 2 * time.Second
	// longestCatchUp is the most by which that waiting delays a gap.
	longestCatchUp = 30 * time.Second

	mapRetry = 2 * time.Second
	// heardFor is for how many seconds of windows a merger's word on the map counts, since coordinators that are restored may take a map back.
	heardFor = 60
)

// tables holds the tables of one ring's windows.
type tables struct {
	byEnd     map[reading.Second]*collected
	bytes     int
	busyUntil time.Duration // overdue windows may be filled until then
	awaitsMap bool

	// The latest map that a merger has named, and the ends of the first and the last window that it has named it for.
	heard              view.NetworkVersion
	heardFrom, heardTo reading.Second
}

func (t *tables) busy(mono time.Duration) bool { return t.awaitsMap || mono < t.busyUntil }

// collected is the parts of one window's table that have arrived.
type collected struct {
	*table.Table
	on    *Map   // nil until it is loaded
	shown *Table // once it has been read
}

// A loadedMap is a version's map, or the state of loading it.
type loadedMap struct {
	*Map
	loading bool
	retryAt time.Duration
	failure error
	usedBy  []uint64 // the keys of the queries that needed it last
}

func (g *Gateway) subscribeTables(s *source) {
	g.env.Send(s.name, &wire.SubscribeTables{Run: g.run, NewestQuery: g.maxKey})
}

// isOnItsMap reports whether a piece has its window's map, as far as anybody knows. A node that is cut off from the coordinators goes on
// with an older one, so the latest that the view or any merger has named for the window counts.
func (g *Gateway) isOnItsMap(r *windowRing, m *wire.TablePiece) bool {
	t, end := r.tables, m.Part.End
	var named view.NetworkVersion
	if versions := g.view.Networks[r.Network].From(&r.Query.Query, end-reading.Second(r.Window)); len(versions) > 0 {
		named = versions[0]
	}
	isCurrent := end <= t.heardTo+reading.Second(r.Refresh)+heardFor
	switch {
	case m.MapCreatedMS <= named.CreatedMS:
	case m.MapCreatedMS > t.heard.CreatedMS || !isCurrent:
		t.heard, t.heardFrom, t.heardTo = view.NetworkVersion{Version: m.Part.Version, CreatedMS: m.MapCreatedMS}, end, end
		return true
	case m.MapCreatedMS == t.heard.CreatedMS:
		t.heardFrom, t.heardTo = min(t.heardFrom, end), max(t.heardTo, end)
		return true
	default:
		named.Version = m.Part.Version
	}
	if isCurrent && t.heardFrom <= end && t.heard.CreatedMS > named.CreatedMS {
		named = t.heard
	}
	return m.Part.Version == named.Version
}

// receivePiece stores a piece of a table, and acknowledges it unless its query has yet to reach this gateway.
func (g *Gateway) receivePiece(now node.Now, s *source, m *wire.TablePiece) {
	p := &m.Part
	if p.Packed != nil && p.Query > g.maxKey {
		return
	}
	g.env.Send(s.name, &wire.TableAck{Run: m.Run, Number: m.Number})
	if p.Packed == nil || p.Segments < 0 || p.Segments > 2*roads.MaxStreets {
		g.counts.Malformed++
		return
	}
	r := *g.byKey.place(p.Query)
	knowsMasks := g.masks.hear(m.MaskChanges, m.Masked)
	if r == nil || r.tables == nil || !r.keeps(p.End) || !knowsMasks && g.mayBeMasked(&r.Query.Query, p.End) || !g.isOnItsMap(r, m) {
		return
	}
	r.makeRoom(p.End)
	c := r.tables.byEnd[p.End]
	if c == nil || c.Window != p.Window {
		if r.isComplete(p.End) { // It has been sent on another map, or dropped for lack of memory.
			return
		}
		if c != nil {
			r.tables.bytes -= c.Size()
		}
		c = &collected{Table: table.New(p.Window)}
		r.tables.byEnd[p.End], r.tables.bytes = c, r.tables.bytes+c.Size()
	}
	t := c.Table
	size, worth := t.Size(), worthOf(t)
	if t.Add(p) != nil {
		g.counts.Malformed++
	}
	r.tables.bytes, c.shown = r.tables.bytes+t.Size()-size, nil
	if worthOf(t) != worth && g.clock.Millis(now) >= r.deadline(p.End)+gapAfterSilence.Milliseconds() {
		r.tables.busyUntil = now.Mono + piecePause
	}
	g.settleTable(now, r, p.End)
	g.dropOldTables(r)
}

// worthOf is greater for a table with more complete rows, and then for one with more rows.
func worthOf(t *table.Table) int64 {
	rows, lacking := t.Rows()
	return int64(rows-lacking)<<32 | int64(rows)
}

// settleTable brings a window's entry up to its table.
func (g *Gateway) settleTable(now node.Now, r *windowRing, end reading.Second) {
	c := r.tables.byEnd[end]
	if m := g.needMap(now, c.Version); m != nil && m.Segments() == c.Segments {
		c.on = m
	}
	switch was := r.entry(end).state(); {
	case c.on == nil || was == complete:
		return
	case c.Complete():
		r.settle(&answer.Packed{End: end})
		g.scheduleCheck(r)
		g.counts.Complete++
		g.counts.Delays.observe(now, end+r.delay, r.created)
	case c.Whole():
		// Parts of it may be any merger's, so none confirms it.
		r.hold(now, 0, &answer.Answer{End: end})
		g.clock.WindowEnded(now, end+r.delay)
	}
	r.wakeCursors()
}

// hasRows reports whether some segments of a window can be shown.
func (r *windowRing) hasRows(end reading.Second) bool {
	return r.tables != nil && r.tables.byEnd[end] != nil && r.tables.byEnd[end].on != nil
}

// readTable gives an event the table of its window, which is settled with some rows.
func (r *windowRing) readTable(e *Event) {
	end := e.Answer.End
	if !r.hasRows(end) {
		e.Gap, e.GapFrom = Expired, end
		return
	}
	c := r.tables.byEnd[end]
	if c.shown == nil {
		c.shown = &Table{Map: c.on, pieces: slices.Clone(c.Pieces())}
		if n, known := c.Unmatched(); known && (n >= r.MinCount || n == 0 && !r.Floored) {
			c.shown.unmatched = &n
		}
	}
	e.Table = c.shown
}

// spreadGap gives a gap of a query on a network a Table, so that it is sent as one gap for each segment. Without a loaded map, it stays one
// gap of the whole query.
func (g *Gateway) spreadGap(e *Event) {
	if e.Table != nil || e.Query == nil || e.Query.Network == "" {
		return
	}
	if m := g.mapAt(e.Query, e.Start()); m != nil {
		e.Table = &Table{Map: m}
	}
}

// mapAt returns the map of a query's window that starts at some second, or else a later one that is loaded, or nil.
func (g *Gateway) mapAt(q *Query, start reading.Second) *Map {
	for _, v := range g.view.Networks[q.Network].From(&q.Query, start) {
		if m := g.Map(v.Version); m != nil {
			return m
		}
	}
	return nil
}

// Map returns a version's map, if that is loaded.
func (g *Gateway) Map(version string) *Map {
	if m := g.maps[version]; m != nil {
		return m.Map
	}
	return nil
}

// dropOldTables frees the tables that have left a ring. While the gateway is short of memory, which the coordinators
// should have prevented, it frees more of the oldest. Their windows are then gaps.
func (g *Gateway) dropOldTables(r *windowRing) {
	const fewest = 2
	used := g.ringBytes
	for _, other := range g.networkRings {
		used += other.tables.bytes
	}
	for len(r.tables.byEnd) > 0 {
		oldest := r.firstUnallocated()
		for end := range r.tables.byEnd {
			oldest = min(oldest, end)
		}
		if oldest >= r.oldest && (g.Memory == 0 || used <= g.Memory || len(r.tables.byEnd) <= fewest) {
			return
		}
		size := r.tables.byEnd[oldest].Size()
		r.tables.bytes, used = r.tables.bytes-size, used-size
		delete(r.tables.byEnd, oldest)
	}
}

// needMap returns a version's map, or starts to load it.
func (g *Gateway) needMap(now node.Now, version string) *Map {
	m := g.maps[version]
	if m == nil {
		m = new(loadedMap)
		g.maps[version] = m
	}
	if m.Map != nil || m.loading || now.Mono < m.retryAt || g.LoadMap == nil {
		return m.Map
	}
	var loaded *Map
	var failure error
	m.loading = true
	g.env.Background(func() {
		var read *roads.Map
		read, failure = g.LoadMap(version)
		if failure == nil {
			loaded = NewMap(read)
		}
	}, func(now node.Now) {
		m.Map, m.loading, m.retryAt, m.failure = loaded, false, now.Mono+mapRetry, failure
		for _, r := range g.networkRings {
			for _, end := range slices.Sorted(maps.Keys(r.tables.byEnd)) {
				if r.keeps(end) {
					g.settleTable(now, r, end)
				}
			}
		}
		g.tendMaps(now)
	})
	return nil
}

// tendMaps loads the maps that the rings' windows are on or will be, and frees the others.
func (g *Gateway) tendMaps(now node.Now) {
	needed := map[string][]uint64{}
	for _, r := range g.networkRings {
		g.dropOldTables(r)
		var versions []string
		kept := max(r.oldest, reading.SecondOf(g.clock.Millis(now))-r.delay-r.step()*reading.Second(r.capacity))
		for _, v := range g.view.Networks[r.Network].InUse(&r.Query.Query, kept-reading.Second(r.Window), view.Never, 0) {
			versions = append(versions, v.Version)
		}
		for _, c := range r.tables.byEnd {
			versions = append(versions, c.Version)
		}
		slices.Sort(versions)
		r.tables.awaitsMap = false
		for _, version := range slices.Compact(versions) {
			needed[version] = append(needed[version], r.key)
			if g.needMap(now, version) == nil && g.maps[version].loading && g.maps[version].failure == nil {
				r.tables.awaitsMap = true
			}
		}
	}
	isDeleted := func(key uint64) bool {
		return !slices.ContainsFunc(g.networkRings, func(r *windowRing) bool { return r.key == key })
	}
	for version, m := range g.maps {
		switch {
		case needed[version] != nil:
			m.usedBy = needed[version]
		case m.loading:
		case g.unread > 0 && slices.ContainsFunc(m.usedBy, isDeleted): // A subscriber may have yet to read its last gap, which names its segments.
		default:
			delete(g.maps, version)
		}
	}
}

// awaitsRows reports whether an overdue window of a query on a network is likely to be filled soon.
func (check *overdueCheck) awaitsRows(r *windowRing, end reading.Second) bool {
	return r.tables != nil && r.tables.busy(check.mono) &&
		(check.millis < r.deadline(end)+longestCatchUp.Milliseconds() || check.mono < check.warmedUp+longestCatchUp)
}

// catchingUpOnTables reports whether maps are being loaded, or old tables are coming.
func (g *Gateway) catchingUpOnTables(now node.Now) bool {
	return now.Mono < g.warmUpUntil+longestCatchUp && slices.ContainsFunc(g.networkRings, func(r *windowRing) bool { return r.tables.busy(now.Mono) })
}

// A Network is a query on a network as it stands: its newest window, and the map that this is on. It is immutable.
type Network struct {
	Query   *Query
	Map     *Map  // nil until it is loaded
	NextMap *Map  // of its network's newest version; nil until it is loaded
	Failure error // why a map is not loaded, if a try has failed
	Newest  Event // which has a Table on that map; or its Query is nil
}

// Networks returns the standing queries that are on networks, in the order in which they came.
func (g *Gateway) Networks() (networks []*Network) {
	for _, r := range g.networkRings {
		n := &Network{Query: &r.Query}
		if g.ReadLatest(r.ID, &n.Newest) && n.Newest.Table != nil {
			n.Map = n.Newest.Table.Map
		} else {
			n.Newest.Query, n.Map = nil, g.mapAt(n.Query, r.firstEnd-reading.Second(r.Window))
		}
		for _, v := range g.view.Networks[r.Network].Versions {
			n.NextMap = g.Map(v.Version)
			if m := g.maps[v.Version]; m != nil && m.failure != nil {
				n.Failure = m.failure
			}
		}
		networks = append(networks, n)
	}
	return networks
}
