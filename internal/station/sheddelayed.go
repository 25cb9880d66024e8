package station

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/ledger"
)

// This file records in frames the delayed readings that routers have shed, so that answers can say how much of the traffic they
// observed. But most such readings are sent again at once, and a frame can never take back what it has said. So the writer logs a
// router's lots in a second that is a little ahead, where any later writer has them too. Until that second's last round it looks
// up each lot's witnesses, and forgives, that is cancels, a lot whose witnesses have all been saved.
//
// To say in which cells readings lay can cost as much as to save them. So if the uplink or the cores have no room for a lot, the
// writer writes the lot's second off: a frame says that nothing of that second was observed in the group's cells, and further
// lots of it are ignored.

const (
	// maxHeldSheds bounds the reports that wait for room in the log, and the lots that a writer remembers. maxLots is more lots
	// than a router makes of one second.
	maxHeldSheds, maxLots = 1 << 14, 32
	// A lot is logged lotsAhead seconds after the next second of arrival, which gives its sender time to send the readings again.
	lotsAhead = 3
	// If the same lot is shed again meanwhile, its sender is draining a backlog, and the lot moves to a later second. It stops
	// moving once it has moved by 1/postponedDivisor of its first age.
	postponedDivisor = 4
	// lotCopies is about how many times a lot's bytes cross the uplink. They go to the backup, and then in a frame, where the
	// rows are over twice as long, to two mergers and the spare.
	lotCopies = 8
)

// heldLots is what a writer holds of the lots of shed delayed readings.
type heldLots struct {
	sheds  []wire.DelayedShed // yet to be logged
	logged map[lotID]loggedLot
	checks int // how many lookups of witnesses are under way

	writtenOff map[reading.Second]bool
}

// A lotID recognizes a lot: the same readings give the same id when they are shed again.
type lotID struct {
	second   reading.Second
	readings uint32
	least    [packed.Witnesses]packed.Witness
}

// A loggedLot says in which second a lot is logged and under which number, and in which second it was first logged.
type loggedLot struct {
	at, first reading.Second
	number    uint32
}

// noteDelayedShed takes a router's lots.
func (w *writer) noteDelayedShed(now node.Now, shed wire.DelayedShed) {
	if len(shed.Lots) <= maxLots && !w.writtenOff[shed.Second] && len(w.sheds) < maxHeldSheds && shed.Second <= w.station.schedule.Second(now) {
		w.sheds = append(w.sheds, shed)
	}
}

// logDelayedSheds is a round's work: it logs the lots that have come, and has the witnesses of open lots looked up. It drops the
// lots of seconds that are too old to take any more readings.
func (w *writer) logDelayedSheds(now node.Now) {
	arrival, g := w.arrival(true), w.group
	if g.past == nil || arrival > w.seat.Mark() || w.seat.Room() == 0 {
		return
	}
	if w.logged == nil || len(w.logged) > maxHeldSheds {
		w.logged = map[lotID]loggedLot{}
	}
	if w.writtenOff == nil || len(w.writtenOff) > int(schedule.MaxDelay) {
		w.writtenOff = map[reading.Second]bool{}
	}
	added, moved := map[reading.Second][]ledger.Lot{}, map[reading.Second][]uint32{}
	for _, shed := range w.sheds {
		late, _ := g.lateOf(shed.Second)
		at := min(max(arrival, shed.Second+1)+lotsAhead, w.seat.Mark(), shed.Second+late)
		if at < arrival || at <= shed.Second || w.second(at) == nil || w.writtenOff[shed.Second] {
			continue
		}
		unsaid := len(shed.Lots) == 0
		for _, lot := range shed.Lots {
			id := lotID{shed.Second, lot.Readings, lot.Least}
			before, again := w.logged[id]
			switch {
			case again && (before.at < arrival || before.at >= at || at-before.first > (before.first-shed.Second)/postponedDivisor):
				continue
			case !w.station.lotBudget.Take(now, w.station.meter.UplinkLimit(), &lot, lotCopies):
				unsaid = unsaid || !again
				continue
			case !again:
				before.first = at
			default:
				moved[before.at] = append(moved[before.at], before.number)
			}
			w.logged[id] = loggedLot{at, before.first, uint32(w.second(at).LotCount() + len(added[at]))}
			added[at] = append(added[at], ledger.Lot{Age: uint16(at - shed.Second), Shed: lot})
		}
		if unsaid {
			w.writtenOff[shed.Second], added[at] = true, append(added[at], ledger.Lot{Age: uint16(at - shed.Second)})
		}
	}
	for _, at := range slices.Sorted(maps.Keys(added)) {
		if !w.second(at).AddLots(added[at], w.append) {
			// The log has no room. All lots are tried again, and any that then count twice can only understate what was observed.
			w.logged, w.writtenOff = nil, nil
			return
		}
	}
	for _, at := range slices.Sorted(maps.Keys(moved)) {
		w.second(at).Forgive(moved[at], w.append)
	}
	w.sheds = nil
	if w.checks == 0 {
		for at := arrival + 1; at <= min(arrival+1+lotsAhead, w.seat.Mark()); at++ {
			if second := w.open[at]; second != nil {
				w.checkLots(now, second)
			}
		}
	}
}

// checkLots looks up the witnesses of a second's lots, and forgives each lot whose witnesses are all saved.
func (w *writer) checkLots(now node.Now, second *ledger.Second) {
	batches, lotsOf := map[packed.Block]packed.Batch{}, map[packed.Block][]uint32{}
	unsaved := map[uint32]int{} // by lot: how many of its witnesses are not known to be saved
	for number, lot := range second.Lots {
		for _, witness := range lot.Shed.Named() {
			b := batches[witness.Block]
			if b == nil {
				b = packed.NewDelayedBatch(nil, second.At, witness.Block)
			}
			batches[witness.Block] = b.AppendOf(second.At-reading.Second(lot.Age), witness.Record())
			lotsOf[witness.Block] = append(lotsOf[witness.Block], number)
			unsaved[number]++
		}
	}
	for _, block := range slices.Sorted(maps.Keys(batches)) {
		answer := func(statuses []reading.Status) {
			var forgiven []uint32
			for i, status := range statuses {
				if number := lotsOf[block][i]; status.Plain() == reading.Saved {
					unsaved[number]--
					if unsaved[number] == 0 {
						forgiven = append(forgiven, number)
					}
				}
			}
			w.checks--
			if len(forgiven) > 0 && w.seat.writer == w && second.At > max(w.closed, w.speculated) {
				second.Forgive(forgiven, w.append)
			}
		}
		if w.group.enqueueDelayed(now, &delayedBatch{Batch: batches[block], answer: answer}) {
			w.checks++
		}
	}
}
