package station

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// maxAhead is how far ahead a reading may be stamped, and still be held until its second begins.
	maxAhead = limits.MaxReadingAheadMS // ms
	// patience is how long a hearer tries to settle a reading. It outlasts an election.
	patience = limits.RoutingTimeout

	// A parcel of this many readings does not wait for a round.
	parcelSize = 1 << 12
	// Nor do this many in all: a round's worth at once would hold up a hot station's uplink past the commit.
	burstSize = 1 << 13
	// The most that a hearer holds. One group in trouble can take only a part of it.
	maxHeld            = 1 << 22
	maxHeldPerGroup    = 1 << 20
	maxParcels         = 1 << 16
	maxParcelsPerGroup = 1 << 13
	// maxSpare bounds the bytes of the settled parcels that are kept for their memory.
	maxSpare = 8 << 20
)

// A hearer holds readings from when a sender offers them until they are settled.
type hearer struct {
	station *Station
	routes  routes
	lanes   []*lane // in order of group
	wake    time.Duration
	doubtAt time.Duration // when a verdict is next overdue

	parcels map[uint64]*parcel  // all that are unsettled
	filling map[address]*parcel // those that can take more readings
	recent  [256]*parcel        // of those, the last to be found under each hash
	lastID  uint64
	held    int // readings

	spare      []*parcel
	spareBytes int
}

func newHearer(s *Station) hearer {
	// A verdict on a parcel of an earlier run may still be on its way, and must match none of this one's.
	return hearer{station: s, wake: never, doubtAt: never, lastID: s.Run, parcels: map[uint64]*parcel{}, filling: map[address]*parcel{}}
}

// A ticket is one batch from a sender.
type ticket struct {
	statuses []reading.Status
	waiting  int
	offered  time.Duration
	settled  func([]reading.Status)
}

// An address is what the readings of one parcel have in common.
type address struct {
	second reading.Second
	group  city.StationID
	block  packed.Block
}

func (a address) hash() uint8 {
	return uint8((uint64(a.second) + uint64(a.group)<<8 + uint64(a.block)<<32) * 0x9e3779b97f4a7c15 >> 56)
}

// A parcel is a ledger.Parcel on its way, and the way back to each of its readings' tickets.
// Once it has been sent it never changes, so a verdict on any copy settles it.
type parcel struct {
	address
	id        uint64
	lane      *lane
	contents  packed.Batch
	positions []int32 // of each reading in its ticket
	runs      []run

	stage    stage
	sentAt   time.Duration
	expected time.Duration // its verdict, at the latest
	resent   bool          // to the same leader
	deadline time.Duration
}

// A run is the readings of a parcel that are from one ticket: from start to the next run's.
type run struct {
	ticket *ticket
	start  int
}

type stage uint8

const (
	filling stage = iota
	ready         // to be sent as soon as its second has begun and its group has a leader
	sent
	settled
)

// Offer takes a batch of readings, and calls settled exactly once with the status of each.
// It does not keep the readings.
func (s *Station) Offer(now node.Now, readings []reading.Reading, settled func([]reading.Status)) {
	if s.view == nil {
		settled(slices.Repeat([]reading.Status{reading.Unknown}, len(readings)))
		return
	}
	t := &ticket{statuses: make([]reading.Status, len(readings)), offered: now.Mono, settled: settled}
	h, g, clock := &s.hearer, &s.view.City.Grid, s.clock(now)
	oldest, newest := max(0, clock-1000*int64(s.view.City.ResendHorizonS)), clock+maxAhead
	admitted := s.admitsFrom(now).Millis()
	for i := range readings {
		switch r := &readings[i]; {
		case !g.Box.Contains(r.Position) || r.Speed > reading.MaxSpeed:
			t.statuses[i] = reading.Invalid
		case (r.Time > newest || r.Time < oldest) && !s.knowsTheTime(now):
			t.statuses[i] = reading.Unknown
		case r.Time > newest:
			t.statuses[i] = reading.Early
		case r.Time < oldest:
			t.statuses[i] = reading.Expired
		case r.Time < admitted:
			t.statuses[i] = reading.Unknown
			s.load.unheard++
			h.turnAway(now, r)
		default:
			second := r.Second()
			cell, block, record := packed.Pack(g, r, second)
			h.pack(now, address{second, h.routes.owner(cell, r.Vehicle, second), block}, record, t, int32(i))
		}
	}
	s.load.heard += len(readings)
	if h.hasBurst() {
		h.wake = now.Mono
	}
	h.finish(now, t)
}

func (h *hearer) hasBurst() bool {
	fresh := 0
	for _, l := range h.lanes {
		if l.leader != h.station.name {
			fresh += l.fresh
		}
	}
	return fresh >= burstSize
}

// pack adds a reading to the parcel for its address, or calls it unknown if there is no room.
func (h *hearer) pack(now node.Now, to address, r packed.Record, t *ticket, position int32) {
	p := h.recent[to.hash()]
	if p == nil || p.address != to {
		p = h.parcelFor(now, to)
	}
	if p == nil || p.lane.held >= maxHeldPerGroup || h.held >= maxHeld {
		t.statuses[position] = reading.Unknown
		h.station.load.refused++
		h.noteRefusal(now, to.group, to.second)
		return
	}
	if len(p.runs) == 0 || p.runs[len(p.runs)-1].ticket != t {
		p.runs = append(p.runs, run{t, len(p.positions)})
	}
	p.contents, p.positions = p.contents.Append(r), append(p.positions, position)
	t.waiting++
	p.lane.held++
	p.lane.fresh++
	h.held++
	if len(p.positions) == parcelSize {
		h.close(p)
		h.wake = now.Mono
	}
}

// parcelFor returns the parcel that is being filled for an address, or nil if there can be none.
func (h *hearer) parcelFor(now node.Now, to address) *parcel {
	p := h.filling[to]
	if p == nil {
		s, lane := h.station, h.laneTo(to.group)
		untilBegun := millis(max(0, to.second.Millis()-s.clock(now)))
		if len(h.parcels) >= maxParcels || len(lane.parcels) >= maxParcelsPerGroup ||
			untilBegun > 0 && lane.held > maxHeldPerGroup/2 {
			return nil
		}
		h.lastID++
		p = h.blankParcel()
		*p = parcel{
			address: to, id: h.lastID, lane: lane, deadline: now.Mono + untilBegun + patience,
			contents: packed.NewBatch(p.contents, to.second, to.block), positions: p.positions[:0], runs: p.runs[:0],
		}
		h.parcels[p.id], h.filling[to], lane.parcels = p, p, append(lane.parcels, p)
		if r := &s.rounds; to.second <= r.closing && r.sealTime(to.second) > s.clock(now) {
			r.forwardAt = now.Mono
		}
	}
	h.recent[to.hash()] = p
	return p
}

// close stops a parcel from taking more readings.
func (h *hearer) close(p *parcel) {
	if p.stage == filling {
		p.stage = ready
		delete(h.filling, p.address)
		h.recent[p.hash()] = nil
	}
}

func (h *hearer) blankParcel() *parcel {
	if len(h.spare) == 0 {
		return new(parcel)
	}
	p := h.spare[len(h.spare)-1]
	h.spare, h.spareBytes = h.spare[:len(h.spare)-1], h.spareBytes-p.footprint()
	return p
}

// recycle keeps a settled parcel's memory, once nothing refers to it.
func (h *hearer) recycle(p *parcel) {
	if clear(p.runs); h.spareBytes+p.footprint() <= maxSpare {
		h.spare, h.spareBytes = append(h.spare, p), h.spareBytes+p.footprint()
	}
}

func (p *parcel) footprint() int { return 1024 + cap(p.contents) }

// settle ends a parcel with a status for each reading, or the same for all if statuses is nil.
// Readings that went to the wrong group are packed again.
func (h *hearer) settle(now node.Now, p *parcel, all reading.Status, statuses []reading.Status) {
	h.close(p)
	p.stage = settled
	delete(h.parcels, p.id)
	p.lane.held -= len(p.positions)
	h.held -= len(p.positions)

	for i, run := range p.runs {
		t, end := run.ticket, len(p.positions)
		if i+1 < len(p.runs) {
			end = p.runs[i+1].start
		}
		for j := run.start; j < end; j++ {
			switch position := p.positions[j]; {
			case statuses == nil:
				t.statuses[position] = all
			case statuses[j] == ownership.NotOwner:
				h.redirect(now, p, j, t)
			default:
				t.statuses[position] = statuses[j]
			}
		}
		t.waiting -= end - run.start
		h.finish(now, t)
	}
}

// redirect packs a parcel's i'th reading for whoever is now thought to own it.
func (h *hearer) redirect(now node.Now, p *parcel, i int, t *ticket) {
	s := h.station
	if now.Mono-t.offered > patience && s.clock(now)-p.second.Millis() > patience.Milliseconds() {
		t.statuses[p.positions[i]] = reading.Unknown
		return
	}
	s.load.redirected++
	record := p.contents.At(i)
	owner := h.routes.owner(record.Cell(&s.view.City.Grid, p.block), record.Vehicle, p.second)
	h.pack(now, address{p.second, owner, p.block}, record, t, p.positions[i])
}

// finish answers the sender, if the ticket waits for nothing more.
func (h *hearer) finish(now node.Now, t *ticket) {
	if t.waiting == 0 {
		h.station.metrics.answered(t.statuses, now.Mono-t.offered)
		t.settled(t.statuses)
	}
}
