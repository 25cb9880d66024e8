package router

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/outbox"
)

// A delayed reading that is shed counts against its own second, in a frame of its cell's home. Most such readings are soon sent
// again and saved. So the router reports them in lots, each of which names a few readings, and the writer cancels a lot once
// those are saved (station/sheddelayed.go). If even that would cost too much, the writer is told to write the second off: it then
// counts as not observed at all.

const (
	// The first lot of a second in each round has firstLot readings, and each further lot twice as many as the last.
	firstLot = 64
	// A group is told of the lots of lotSecondsPerRound seconds in a round, newest first. The
	// other seconds' lots go on growing, so a backlog of hours costs little to shed.
	lotSecondsPerRound = 32
	// Lots may take the fraction lotsPart of a stated uplink, and can save that up for lotsSavedUp.
	lotsPart, lotsSavedUp = 0.1, 2 * time.Second
	// A lot takes about lotBytes of a message, and rowBytes more for each cell and class.
	lotBytes, rowBytes = 90, 7
	// Delayed readings lie in so many seconds and cells that nearly each needs a row of its own, which takes more CPU than to
	// save it. So while the cores are full, each round adds room in lots for only one in lotsDivisor of a second's intake, and
	// for at least leastInLots readings. Unused room adds up for lotRounds rounds.
	lotsDivisor, leastInLots, lotRounds = 40, 100, 8
)

// A LotBudget is a token bucket that keeps lots from filling the uplink whose shortage has caused them. The zero value is full.
type LotBudget struct{ spentUntil time.Duration }

// Take reports whether an uplink has room for the given number of copies of a lot. width is in bytes a second, and 0 if it is not stated.
func (b *LotBudget) Take(now node.Now, width float64, lot *packed.ShedLot, copies int) bool {
	if width == 0 {
		return true
	}
	if b.spentUntil > now.Mono+lotsSavedUp {
		return false
	}
	bytes := copies * (lotBytes + rowBytes*len(lot.Cells))
	b.spentUntil = max(b.spentUntil, now.Mono) + time.Duration(float64(bytes)/(lotsPart*width)*float64(time.Second))
	return true
}

// A shedLot is a lot of shed delayed readings that may still grow.
type shedLot struct {
	packed.ShedLot
	cells frame.ShedCells
}

func (r *Router) addRoomInLots(intake int) {
	room := max(intake/lotsDivisor, leastInLots)
	r.roomInLots = min(r.roomInLots+room, lotRounds*room)
}

// countShedDelayed adds a shed reading to a lot of its second, unless it is punctual or too old to be saved. If the lots have no
// room for it, the writer is told to write that second off.
func (r *Router) countShedDelayed(ages ages, second reading.Second, block packed.Block, record packed.Record) {
	if second > ages.live || second <= ages.delayed {
		return
	}
	cell := record.Cell(&r.View.City.Grid, block)
	q := r.queueFor(r.homeOf(cell))
	if q.shedLots == nil {
		q.shedLots = map[reading.Second][]shedLot{}
	}
	lots, begun := q.shedLots[second]
	if begun && lots == nil || r.roomInLots == 0 && r.shedLive.crowded {
		q.shedLots[second] = nil
		return
	}
	r.roomInLots = max(r.roomInLots-1, 0)
	if n := len(lots); n == 0 || uint64(lots[n-1].Readings) >= firstLot<<(n-1) {
		lots = append(lots, shedLot{})
		q.shedLots[second] = lots
	}
	lots[len(lots)-1].Add(block, record)
	lots[len(lots)-1].cells.Add(cell, record.Attributes, 1)
}

// sendShedLots puts some lots of shed delayed readings in the leader's message. They are
// sent once. Without a leader they are kept until their readings would be late.
func (r *Router) sendShedLots(now node.Now, q *sendQueue, out *outbox.Outbox[wire.Forward]) {
	if len(q.shedLots) == 0 {
		return
	}
	if len(q.batches) == 0 { // Nothing else would show that the leader has died.
		r.askForLeader(now, q, out)
	}
	over := r.ages(now).delayed
	maps.DeleteFunc(q.shedLots, func(second reading.Second, _ []shedLot) bool { return second < over })
	if q.leader == "" {
		return
	}
	seconds := slices.Sorted(maps.Keys(q.shedLots))
	for _, second := range seconds[max(0, len(seconds)-lotSecondsPerRound):] {
		f := out.For(q.leader)
		shed := wire.DelayedShed{Group: q.group, Second: second}
		for _, lot := range q.shedLots[second] {
			lot.Cells = lot.cells.Rows()
			if !r.lotBudget.Take(now, r.Uplink(), &lot.ShedLot, 1) {
				shed.Lots = nil
				break
			}
			shed.Lots = append(shed.Lots, lot.ShedLot)
		}
		f.DelayedSheds = append(f.DelayedSheds, shed)
		delete(q.shedLots, second)
	}
}
