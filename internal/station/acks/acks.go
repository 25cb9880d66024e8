// Package acks gathers a station's replies to routers, so that each router gets one message for all its batches.
package acks

import (
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/outbox"
)

// An Origin says where a batch came from, and so where its ack goes.
type Origin struct {
	Router string
	ID     uint64
	// Lent and Through mark a batch that is another group's question about some readings. See wire.ForwardedBatch.
	Lent    bool
	Through reading.Second
}

// Replies are the acks that have not been sent yet.
type Replies struct{ out outbox.Outbox[wire.Acks] }

// Saved says that all of a batch's readings were saved.
func (r *Replies) Saved(to Origin) {
	reply := r.out.For(to.Router)
	reply.Saved = append(reply.Saved, to.ID)
}

// Statuses replies with each reading's status, and with the slot transfers that explain any reading which the group does not own.
func (r *Replies) Statuses(to Origin, statuses []reading.Status, transfers []ownership.Transfer) {
	r.Others(to, wire.Ack{Statuses: statuses, Transfers: transfers})
}

// Unknown says that the status of a batch's readings is unknown.
func (r *Replies) Unknown(to Origin) { r.Others(to, wire.Ack{}) }

// Others gives any reply but Saved. It fills in the id.
func (r *Replies) Others(to Origin, ack wire.Ack) {
	reply := r.out.For(to.Router)
	ack.ID = to.ID
	reply.Others = append(reply.Others, ack)
}

// Return sends a batch back: it tells the router to find the group's writer, and to send the batch there.
func (r *Replies) Return(to Origin) {
	reply := r.out.For(to.Router)
	reply.Returned = append(reply.Returned, to.ID)
}

// NotLed tells a router that this station is not a group's writer, so that the router looks for it.
func (r *Replies) NotLed(router string, group city.StationID) {
	reply := r.out.For(router)
	reply.NotLed = append(reply.NotLed, group)
}

// Announce tells a router which station writes a group.
func (r *Replies) Announce(router string, leader wire.Leader) {
	reply := r.out.For(router)
	reply.Leaders = append(reply.Leaders, leader)
}

// Empty has a message sent to a router even if there is nothing to acknowledge.
func (r *Replies) Empty(router string) { r.out.For(router) }

// Take removes and returns the replies, except the replies that may wait.
func (r *Replies) Take(mayWait func(router string, m *wire.Acks) bool) []outbox.Item[wire.Acks] {
	return r.out.Take(mayWait)
}

// Waiting reports whether any replies have yet to be taken.
func (r *Replies) Waiting() bool { return len(r.out.Items) > 0 }
