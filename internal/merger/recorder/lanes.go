package recorder

import (
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// A lane runs one remake at a time. The slow lane is for queries that the merger has had no room for, so that no other bins wait behind theirs. It takes
// one core, and keeps one cell's index of each query. The backlog waits for the slow lane while the stations' disks have room to spare, or
// the lane works faster than time passes.
type lane struct {
	isSlow bool

	remake     *remake        // nil unless a remake is running
	remade     []history.Bin  // by the last remake, until they are written
	remadeOf   []*view.Query  // the queries of those rows
	toRemake   *remake        // the queries of the current span that have not fitted into a remake yet, or nil
	remadeTo   reading.Second // the end of the last remake's span
	remakesEnd reading.Second // where this round of remakes ends; without an end, new rows would keep the lane from returning to old ones

	behind int  // by how many seconds its remakes have taken longer than they span
	lagged bool // it has been overrun while the disks had room to spare, and has not been idle since
}

// slowShare limits the slow lane to an eighth of RemakeBytes.
const slowShare = 8

func (r *Recorder) lanes() [2]*lane { return [...]*lane{&r.usual, &r.slow} }

// find returns the query with a key, or nil, and the lane in which its bins are made again.
func (r *Recorder) find(key uint64) (*query.State, *lane) {
	q, d := r.Queries.Find(key), r.departed[key]
	slow := q != nil && q.Suspended()
	if q == nil {
		q, slow = d.State, d.costly
	}
	if slow {
		return q, &r.slow
	}
	return q, &r.usual
}

// begin gives the lane its next span to remake, which has no queries if no row is wanted. The span's length is credited against
// behind.
func (l *lane) begin(m *remake) {
	l.toRemake = m
	if len(m.queries) == 0 {
		l.behind, l.lagged = 0, false
	} else {
		l.behind = max(l.behind, 0) - int(m.to-m.from)
	}
}

// tick adds a second to behind while a remake runs. The cap lets a lane that has become fast again catch up soon.
func (l *lane) tick(patience int) {
	if l.remake != nil && l.behind <= 2*patience {
		l.behind++
	}
}

// isOverrun reports whether a query's bins take too long to make. Holding frames for such bins would in the end fill the stations' disks.
func (r *Recorder) isOverrun(key uint64) bool {
	if r.slow.behind <= r.backlogPatience() {
		return false
	}
	_, l := r.find(key)
	return l.isSlow
}

// mustLetGo reports whether a query's expired bins are to be given up, because they take too long and a station's disk is short of room.
// What has been held while there was room goes at once, since the lane may not count as overrun again for a long time.
func (r *Recorder) mustLetGo(key uint64) bool {
	overrun := r.isOverrun(key)
	if r.SpareRoom() {
		r.slow.lagged = r.slow.lagged || overrun
		return false
	}
	return overrun || r.slow.lagged
}
