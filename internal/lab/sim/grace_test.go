package sim_test

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/form"
)

// lastOfGrace is how much of the end of the grace a change of writer may cost, with the differences between clocks.
const lastOfGrace = 50*ms + 10*ms

// graces is what the observer needs in order to tell whether a reading is rightly called late.
type graces struct {
	bootstrappedAt reading.Second
	graceLeft      map[forwarding]time.Duration
}

func newGraces() graces {
	return graces{graceLeft: map[forwarding]time.Duration{}}
}

// A forwarding is a batch that one station has forwarded to another.
type forwarding struct {
	router, writer string
	batchID        uint64
}

// observeBatches notes how much of its grace each batch has left, whether it comes from its router or is passed on as a lookup.
// Of several copies the last counts, since the ack may be for that.
func (c *cluster) observeBatches(router, to string, batches ...wire.ForwardedBatch) {
	for _, p := range batches {
		second := packed.Batch(p.Batch).Second()
		seal := (second + 1).Millis() + int64(c.city.GraceMS)
		left := time.Duration(seal-c.Millis()) * ms
		if second < max(c.bootstrappedAt, c.first[p.Group]) {
			left = 0
		}
		c.graceLeft[forwarding{router, to, p.ID}] = left
	}
}

// observeAcks checks that a writer calls no reading late that reached it inside the grace.
func (c *cluster) observeAcks(from, to string, m *wire.Acks) {
	for _, v := range m.Others {
		if left := c.graceLeft[forwarding{to, from, v.ID}]; left > lastOfGrace && slices.Contains(v.Statuses, reading.Late) {
			c.violation("%s calls a reading late that reached it %v before the end of its grace", from, left)
		}
	}
}

// lostAfterSpeculation strikes a writer between a speculative frame and its seal, while more readings of that second are coming.
func lostAfterSpeculation(c *cluster, _ *machine) func() {
	c.announce("a writer is about to be lost after a speculative frame")
	c.triggers = append(c.triggers, func(from, _ string, m wire.Message) bool {
		speculative, is := m.(*wire.SpeculativeFrame)
		if !is || c.machine(from).self.Role != view.Station {
			return false
		}
		f, err := form.Unpack(c.city, speculative.Frame)
		must(err)
		f.ListEmpty()
		if len(f.Shares) == 0 {
			return false
		}
		cell := pick(c, f.Shares...).Cell
		left := time.Duration((f.Second+1).Millis()+int64(c.city.GraceMS)-c.Millis()) * ms
		left = max(left, 0)
		strike := pick(c, c.Between(0, left), max(0, left-c.Between(0, lastOfGrace)))
		c.later(strike, func() {
			c.tally["writers lost after a speculative frame"]++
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
