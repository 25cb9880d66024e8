package sim_test

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// lastOfGrace is the end of the grace that a change of leader may cost: the pin's lead, and the clocks' differences.
const lastOfGrace = 50*ms + 10*ms

// graces is what a witness needs in order to tell whether a reading is rightly called late.
type graces struct {
	foundedAt  reading.Second
	graceLeft  map[handing]time.Duration
	recovering map[seat]bool
	pinsLostAt map[city.StationID]int64
}

func newGraces() graces {
	return graces{graceLeft: map[handing]time.Duration{}, recovering: map[seat]bool{}, pinsLostAt: map[city.StationID]int64{}}
}

// A handing is a parcel that one station has forwarded to another.
type handing struct {
	hearer, leader string
	parcel         uint64
}

// overhearForward notes how much of its grace each parcel has left. Of several copies the last counts, since the verdict may be for that.
func (c *cluster) overhearForward(from, to string, m *wire.Forward) {
	for _, p := range m.Batches {
		second := packed.Batch(p.Batch).Second()
		seal := (second + 1).Millis() + int64(c.city.GraceMS)
		left := time.Duration(seal-c.Millis()) * ms
		beforeTheLog := second < max(c.foundedAt, c.replacedAt)
		if beforeTheLog || c.pinsLostAt[p.Group] >= seal-int64(c.city.CommitMS) {
			left = 0
		}
		c.graceLeft[handing{from, to, p.ID}] = left
	}
}

// overhearRaft notes when a group loses track of its pins, after which a notice binds whether it was pinned or not.
// That is when its roster changes, or a member recovers on the word of another that has just started too.
func (c *cluster) overhearRaft(from, to string, m *wire.Raft) {
	for _, step := range m.Messages {
		if slices.ContainsFunc(step.Entries, func(e wire.Entry) bool { return e.Change }) {
			c.pinsLostAt[step.Group] = c.Millis()
		}
	}
	for _, standing := range m.Statuses {
		recovering := standing.Pin == nil
		c.recovering[seat{from, standing.Group}] = recovering
		if recovering && c.recovering[seat{to, standing.Group}] {
			c.pinsLostAt[standing.Group] = c.Millis()
		}
	}
}

// A seat is one station's place in one group.
type seat struct {
	station string
	group   city.StationID
}

// overhearVerdicts checks that a leader calls no reading late that reached it inside the grace.
func (c *cluster) overhearVerdicts(from, to string, m *wire.Acks) {
	for _, v := range m.Others {
		if left := c.graceLeft[handing{to, from, v.ID}]; left > lastOfGrace && slices.Contains(v.Statuses, reading.Late) {
			c.breach("%s calls a reading late that reached it %v before the end of its grace", from, left)
		}
	}
}

// lostAfterDraft strikes a leader between a draft and its seal, while more readings of that second are coming.
func lostAfterDraft(c *cluster, _ *machine) func() {
	c.announce("a leader is about to be lost after a draft")
	c.ambushes = append(c.ambushes, func(from, _ string, m wire.Message) bool {
		draft, is := m.(*wire.SpeculativeFrame)
		if !is {
			return false
		}
		f, err := frame.Decode(draft.Frame)
		must(err)
		if len(f.Shares) == 0 {
			return false
		}
		cell := pick(c, f.Shares...).Cell
		left := time.Duration((f.Second+1).Millis()+int64(c.city.GraceMS)-c.Millis()) * ms
		left = max(left, 0)
		strike := pick(c, c.Between(0, left), max(0, left-c.Between(0, lastOfGrace)))
		c.later(strike, func() {
			c.tally["leaders lost after a draft"]++
			c.inflict(pick(c, crash, snubbed, snubbed), c.machine(from), c.Between(0, 3*s))
		})
		for range 6 {
			c.later(c.Between(strike, left), func() {
				r := reading.Reading{Vehicle: c.Random.Uint64N(5000), Time: f.Second.Millis() + 999, Position: c.pointIn(cell)}
				c.record.Verdict(r, reading.Unknown)
				c.send(pick(c, c.all(view.Station)...), []reading.Reading{r}, false)
			})
		}
		return true
	})
	return func() {}
}
