package sim_test

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/form"
)

// lastOfGrace is how much of the end of the grace a change of leader may cost: how early a seal intent is pinned (see package
// replica), plus the differences between clocks.
const lastOfGrace = 50*ms + 10*ms

// earliestIntentMS is the most by which a seal intent precedes its seal (package rounds), in a city of this size.
const earliestIntentMS = 260

// graces is what the observer needs in order to tell whether a reading is rightly called late.
type graces struct {
	bootstrappedAt reading.Second
	graceLeft      map[forwarding]time.Duration
	recovering     map[replicaID]bool
	pinsLostAt     map[city.StationID]int64
}

func newGraces() graces {
	return graces{graceLeft: map[forwarding]time.Duration{}, recovering: map[replicaID]bool{}, pinsLostAt: map[city.StationID]int64{}}
}

// A forwarding is a batch that one station has forwarded to another.
type forwarding struct {
	router, leader string
	batchID        uint64
}

// observeBatches notes how much of its grace each batch has left, whether it comes from its router or is passed on as a lookup.
// Of several copies the last counts, since the ack may be for that.
func (c *cluster) observeBatches(router, to string, batches ...wire.ForwardedBatch) {
	for _, p := range batches {
		second := packed.Batch(p.Batch).Second()
		seal := (second + 1).Millis() + int64(c.city.GraceMS)
		left := time.Duration(seal-c.Millis()) * ms
		beforeTheLog := second < max(c.bootstrappedAt, c.replacedAt) || pairs() && second < c.first[p.Group]
		if beforeTheLog || c.pinsLostAt[p.Group] >= seal-min(int64(c.city.CommitMS), earliestIntentMS) {
			left = 0
		}
		c.graceLeft[forwarding{router, to, p.ID}] = left
	}
}

// observeRaft notes when a group loses track of its pins, after which a seal intent binds whether it was pinned or not.
// That is when its membership changes, or a member recovers from the log status of another that has just started too.
func (c *cluster) observeRaft(from, to string, m *wire.Raft) {
	for _, message := range m.Messages {
		if slices.ContainsFunc(message.Entries, func(e wire.Entry) bool { return e.Change }) {
			c.pinsLostAt[message.Group] = c.Millis()
		}
	}
	for _, status := range m.Statuses {
		recovering := status.Pin == nil
		c.recovering[replicaID{from, status.Group}] = recovering
		if recovering && c.recovering[replicaID{to, status.Group}] {
			c.pinsLostAt[status.Group] = c.Millis()
		}
	}
}

// A replicaID names one station's copy of one group's log.
type replicaID struct {
	station string
	group   city.StationID
}

// observeAcks checks that a leader calls no reading late that reached it inside the grace.
func (c *cluster) observeAcks(from, to string, m *wire.Acks) {
	for _, v := range m.Others {
		if left := c.graceLeft[forwarding{to, from, v.ID}]; left > lastOfGrace && slices.Contains(v.Statuses, reading.Late) {
			c.violation("%s calls a reading late that reached it %v before the end of its grace", from, left)
		}
	}
}

// lostAfterSpeculation strikes a leader between a speculative frame and its seal, while more readings of that second are coming.
func lostAfterSpeculation(c *cluster, _ *machine) func() {
	c.announce("a leader is about to be lost after a speculative frame")
	c.triggers = append(c.triggers, func(from, _ string, m wire.Message) bool {
		speculative, is := m.(*wire.SpeculativeFrame)
		if !is || c.machine(from).self.Role != view.Station {
			return false
		}
		f, err := form.Unpack(c.city, speculative.Frame)
		must(err)
		if len(f.Shares) == 0 {
			return false
		}
		cell := pick(c, f.Shares...).Cell
		left := time.Duration((f.Second+1).Millis()+int64(c.city.GraceMS)-c.Millis()) * ms
		left = max(left, 0)
		strike := pick(c, c.Between(0, left), max(0, left-c.Between(0, lastOfGrace)))
		c.later(strike, func() {
			c.tally["leaders lost after a speculative frame"]++
			c.inject(pick(c, crash, cutFromPeers, cutFromPeers), c.machine(from), c.Between(0, 3*s))
		})
		for range 6 {
			c.later(c.Between(strike, left), func() {
				r := reading.Reading{Vehicle: c.Random.Uint64N(5000), Time: f.Second.Millis() + 999, Position: c.pointIn(cell)}
				c.record.Ack(r, reading.Unknown)
				c.send(pick(c, c.all(view.Station)...), []reading.Reading{r}, false)
			})
		}
		return true
	})
	return func() {}
}
