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

// A delayed reading that is shed is mostly sent again at once, and a frame can never take back what it has said. So the writer logs a router's lots
// in a second that is a little ahead, where any successor has them too. Until that second's last round, it forgives each lot whose witnesses are saved.
//
// To say where readings lay can cost as much as to save them. So where an uplink or the cores have no room for a lot, the writer writes its second off:
// a frame says that none of it was observed in the group's cells, and nothing more need be said of it.

const (
	// maxHeldSheds bounds those that wait for room in the log, and the lots that a writer remembers. maxLots is more than a router makes of one second.
	maxHeldSheds, maxLots = 1 << 14, 32
	// lotsAhead is by how many seconds a lot's follows the next second of arrival.
	lotsAhead = 3
	// A lot that is shed again meanwhile moves ahead again, by up to this part of its age in all. Its sender is draining a backlog.
	postponedDivisor = 4
	// A lot goes to the backup, and then in a frame, where its rows are over twice as long, to two mergers and the third copy.
	lotCopies = 8
)

// heldLots is what a writer holds of the lots of shed delayed readings.
type heldLots struct {
	sheds  []wire.DelayedShed // yet to be logged
	logged map[lotID]loggedLot
	checks int // that are under way

	writtenOff map[reading.Second]bool
}

// A lotID is the same for a request that is shed again.
type lotID struct {
	second   reading.Second
	readings uint32
	least    [packed.Witnesses]packed.Witness
}

// A loggedLot says where a lot is, and where it was first.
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

// logDelayedSheds is a round's work. It drops the lots of seconds that take no more readings.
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
			w.logged, w.writtenOff = nil, nil // All are tried again, and any that count twice make observed too low.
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

// checkLots looks up the witnesses of a second's lots.
func (w *writer) checkLots(now node.Now, second *ledger.Second) {
	batches, lotsOf := map[packed.Block]packed.Batch{}, map[packed.Block][]uint32{}
	unsaved := map[uint32]int{} // witnesses, by lot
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
