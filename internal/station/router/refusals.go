package router

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/outbox"
)

// noteRefusal remembers to tell a group's leader that readings were refused before they reached it.
// The leader marks their second as not observed, so that it is not mistaken for one with little traffic.
func (r *Router) noteRefusal(now node.Now, group city.StationID, second reading.Second) {
	if q := r.queueFor(group); r.Schedule.IsOpen(now, second) && !slices.Contains(q.refused, second) {
		q.refused = append(q.refused, second)
	}
}

// noteNotAdmitted calls noteRefusal for a reading whose group has not been looked up.
func (r *Router) noteNotAdmitted(now node.Now, in *reading.Reading) {
	if second := in.Second(); r.Schedule.IsOpen(now, second) {
		cell, _, _ := r.View.City.Grid.Locate(in.Position)
		r.noteRefusal(now, r.routes.owner(cell, in.Vehicle, second), second)
	}
}

// sendRefusals puts the refusals in the leader's message. While there is no leader, each is kept until its second's grace ends.
func (r *Router) sendRefusals(now node.Now, q *sendQueue, out *outbox.Outbox[wire.Forward]) {
	if q.leader == "" {
		q.refused = slices.DeleteFunc(q.refused, func(second reading.Second) bool { return !r.Schedule.IsOpen(now, second) })
		return
	}
	for _, second := range q.refused {
		f := out.For(q.leader)
		f.Refused = append(f.Refused, wire.Refusal{Group: q.group, Second: second})
	}
	q.refused = q.refused[:0]
}
