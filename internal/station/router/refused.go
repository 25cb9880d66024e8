package router

import (
	"cmp"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/outbox"
)

// This file counts the readings that are refused for their time, so that frames can say how much traffic they lack. Every status
// reaches its sender through a router, wherever it was decided. So the router counts a reading each time that its sender is told
// late, early or expired. It counts in the present second, for the group that has its slot now.

// A refusalKey is what refused readings are counted by.
type refusalKey struct {
	second reading.Second
	cell   grid.Cell
	class  reading.Class
}

func (k refusalKey) compare(other refusalKey) int {
	return cmp.Or(cmp.Compare(k.second, other.second), cmp.Compare(k.cell, other.cell), cmp.Compare(k.class, other.class))
}

func isMistimed(s reading.Status) bool {
	return s == reading.Late || s == reading.Early || s == reading.Expired
}

func (r *Router) refuse(now node.Now, in *reading.Reading) {
	cell, _, _ := r.View.City.Grid.Locate(in.Position)
	r.countAge(r.Schedule.Clock(now) - in.Time)
	r.countRefused(now, cell, in.Vehicle, in.Attributes)
}

// countAge counts a refused reading for the cluster's status.
func (r *Router) countAge(ageMS int64) {
	if ageMS < 0 || ageMS > schedule.MaxDelay.Millis() {
		r.Counts.Misdated++
		return
	}
	r.Counts.Late++
	r.Counts.Note(reading.Late, ageMS)
}

func (r *Router) countRefused(now node.Now, cell grid.Cell, vehicle uint64, a reading.Attributes) {
	second := r.Schedule.Second(now)
	q := r.queueFor(r.routes.owner(cell, vehicle, second))
	if q.refused == nil {
		q.refused = map[refusalKey]uint32{}
	}
	q.refused[refusalKey{second, cell, a.Class()}]++
}

// sendRefusedCounts puts the counts in the leader's message. They are sent once, so counts on their way to a
// leader that dies are lost. Without a leader they are kept for as long as readings would be.
func (r *Router) sendRefusedCounts(now node.Now, q *sendQueue, out *outbox.Outbox[wire.Forward]) {
	if len(q.refused) == 0 {
		return
	}
	if len(q.batches) == 0 { // Nothing else would show that the leader has died.
		r.askForLeader(now, q, out)
	}
	if q.leader == "" {
		oldest := reading.SecondOf(r.Schedule.Clock(now) - limits.RoutingTimeout.Milliseconds())
		maps.DeleteFunc(q.refused, func(k refusalKey, _ uint32) bool { return k.second < oldest })
		return
	}
	f := out.For(q.leader)
	for _, k := range slices.SortedFunc(maps.Keys(q.refused), refusalKey.compare) {
		if n := len(f.RefusedCounts); n == 0 || f.RefusedCounts[n-1].Group != q.group || f.RefusedCounts[n-1].Second != k.second {
			f.RefusedCounts = append(f.RefusedCounts, wire.RefusedCount{Group: q.group, Second: k.second})
		}
		count := &f.RefusedCounts[len(f.RefusedCounts)-1]
		count.Cells = append(count.Cells, frame.Refusal{Cell: k.cell, Class: k.class, Readings: q.refused[k]})
	}
	q.refused = nil
}
