package sim_test

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// replyTimeout is a little longer than a station tries to settle a reading that is stamped ahead.
const replyTimeout = 6 * s

// senders are the city's vehicles, and the record of what they were told.
type senders struct {
	record         audit.Record
	surges         []*surge
	sendingStopped bool // no more readings are made
	noAttributes   bool // readings have no headings, classes or tags
	noTags         bool
	onSaved        func()
	shed           []shedReading
	lateSenders
}

// A surge is many readings in one cell.
type surge struct {
	cell    grid.Cell
	perTick int
}

const trafficTick = 130 * ms

// drive makes some readings near each of a few points, and more wherever there is a surge.
func (c *cluster) drive() {
	if c.sendingStopped {
		return
	}
	for range 3 {
		c.emit(grid.Cell(c.Random.IntN(c.city.Grid.Cells())), 1+c.Random.IntN(4))
	}
	for _, surge := range c.surges {
		c.emit(surge.cell, surge.perTick)
	}
}

func (c *cluster) emit(cell grid.Cell, n int) {
	// Most batches are fresh. Some are stamped ahead, and some race their seal.
	age := pick(c, 0, 0, 0, 0, 0, 0, c.Between(-1500*ms, 0), c.Between(0, 2*s)) + c.drawLateness()
	batch := make([]reading.Reading, n)
	for i := range batch {
		batch[i] = reading.Reading{
			Vehicle: c.Random.Uint64N(5000), Time: c.Millis() - (age + c.Between(0, 50*ms)).Milliseconds(),
			Position: c.pointIn(cell), Speed: reading.Speed(pick(c, 0, 1389, c.Random.IntN(3000), c.Random.IntN(3000))),
		}
		if !c.noAttributes {
			batch[i].Attributes = attributesOf(&batch[i])
		}
		if !c.noAttributes && !c.noTags {
			batch[i].Tag = tagOf(&batch[i])
		}
		c.record.Ack(batch[i], reading.Unknown)
	}
	stations := c.all(view.Station)
	first := stations[c.city.Shard(cell)]
	if !first.Running() || c.Chance(0.2) {
		first = pick(c, stations...)
	}
	c.send(first, batch, age <= 0)
	c.followUp(batch)
	// Another station receives the batch too, or the sender asks again long after it knows.
	if c.Chance(0.2) {
		later := pick(c, 0, c.Between(0, 2*s), c.Between(0, time.Duration(c.city.ResendHorizonS+3)*s)) + c.drawLateness()
		c.After(later, func() { c.send(pick(c, stations...), batch, false) })
	}
}

// pointIn returns a point of a cell, now and then on its edge.
func (c *cluster) pointIn(cell grid.Cell) grid.Point {
	box := c.city.Grid.Bounds(cell)
	limit := c.city.Grid.Box.Max
	within := func(least, most int32) int32 {
		if c.Chance(0.05) {
			return pick(c, least, most)
		}
		return least + c.Random.Int32N(most-least+1)
	}
	return grid.Point{X: within(box.Min.X, min(box.Max.X, limit.X)), Y: within(box.Min.Y, min(box.Max.Y, limit.Y))}
}

// send offers a batch, and whatever that leaves unsettled to other stations, until it is beyond the horizon.
// A batch is fresh if it has a round to spare for a wrong guess at its owner. Only a fault can then stop it from being saved.
func (c *cluster) send(to *machine, batch []reading.Reading, fresh bool) {
	waiting := true
	answered := false
	resend := func(rest []reading.Reading) {
		if !waiting {
			return
		}
		waiting = false
		c.After(c.Between(0, 600*ms), func() {
			if len(rest) > 0 && c.Millis()-rest[0].Time < c.times().Horizon().Millis() {
				c.send(pick(c, c.all(view.Station)...), rest, false)
			}
		})
	}
	if !to.Running() {
		resend(batch)
		return
	}
	c.After(replyTimeout, func() {
		if waiting {
			c.symptom("%s does not answer a sender", to.Name)
		}
		resend(batch)
	})
	to.Do(func(now node.Now) {
		to := to.thisProcess()
		to.station.Offer(now, batch, func(statuses []reading.Status) {
			if answered {
				c.violation("%s answers a batch twice", to.Name)
			}
			answered = true
			resend(c.takeAcks(to, batch, statuses, fresh))
		})
	})
}

// takeAcks returns the readings that are still unsettled.
func (c *cluster) takeAcks(from *machine, batch []reading.Reading, statuses []reading.Status, fresh bool) (rest []reading.Reading) {
	for i, v := range statuses {
		r := batch[i]
		c.noteAck(from, r, v)
		v = v.Plain()
		c.tally["acks: "+v.String()]++
		if v == reading.Shed {
			c.noteShed(r)
		}
		if v == reading.Unknown || v == reading.Shed || v == reading.Early || v == reading.Expired && c.hasWrongClock(from) {
			rest = append(rest, r)
		}
		within := c.Millis()-r.Time < (c.horizonOf(r) - 1).Millis()
		switch {
		case v == reading.Expired && within && !c.hasWrongClock(from):
			c.violation("%s calls a reading of %.3f expired", from.Name, at(r.Time))
		case v == reading.Unknown && !fresh && c.beforeATakeover(r):
		case v == reading.Unknown || v == reading.Shed || fresh && statuses[i] != reading.Saved:
			c.symptom("%s calls a reading of %.3f %v", from.Name, at(r.Time), v)
		}
	}
	if saved := c.onSaved; saved != nil && slices.Contains(statuses, reading.Saved) {
		c.onSaved = nil
		c.After(0, saved)
	}
	return rest
}

// thisProcess returns the machine as it is now. A process that has been superseded still answers, by its own view.
func (m *machine) thisProcess() *machine { return new(*m) }

func (c *cluster) hasWrongClock(m *machine) bool {
	return c.wrongClock != nil && c.wrongClock.Name == m.Name
}
