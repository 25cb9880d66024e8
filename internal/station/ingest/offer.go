package ingest

import (
	"sync"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// An offer weighs as much as its readings that still wait, and batchWeight more. A reading that has its status
	// takes only two bytes, so settledPerWeight of those count as one.
	batchWeight, settledPerWeight = 16, 16
	// Offers are shed while all that wait weigh this much.
	maxWaiting = 1 << 21
	// Readings that are shed because they were held back for too long cost their token nothing, up to freeStaleBytes a second for
	// all tokens together. A byte of JSON counts as jsonCost of those. Any more count against the token's rate as a fraction of their bytes.
	freeStaleBytes, jsonCost = 32 << 20, 4
	staleDiscount            = 4
)

// An offer is a stream's batch or an MQTT message, from when it is decoded until it is acknowledged. It belongs to the station's
// logic from start to complete. Offers are reused, so that a connection makes no garbage.
type offer struct {
	server    *Server
	principal *access.Principal
	conn      *conn   // nil if no reply is wanted
	stream    *stream // nil for a message
	number    uint32  // of the batch
	message
	outcome

	size, bytes      int
	weight, inWindow int  // its part of what waits at the server, and of its stream's window
	noRoom           bool // its readings are shed, whatever the station has room for

	// These are methods, bound once.
	progress func(int)
	done     func([]reading.Status)
}

var offerPool sync.Pool

func (c *conn) newOffer(bytes int) *offer {
	o := c.server.newOffer(c.principal)
	o.bytes = bytes
	return o
}

func (s *Server) newOffer(p *access.Principal) *offer {
	o, _ := offerPool.Get().(*offer)
	if o == nil {
		o = new(offer)
		o.progress, o.done = o.lighten, o.complete
	}
	o.server, o.principal = s, p
	return o
}

func (o *offer) free() {
	if o.memory != nil {
		o.memory.release()
	}
	*o = offer{outcome: outcome{statuses: o.statuses[:0], seconds: o.seconds[:0]}, progress: o.progress, done: o.done}
	offerPool.Put(o)
}

// start gives the station some readings, which came in so many bytes.
func (o *offer) start(now node.Now, readings []reading.Reading, bytes int) {
	s := o.server
	if o.conn != nil && o.stream == nil {
		o.seconds = appendSeconds(o.seconds, readings)
	}
	if o.stream == nil {
		s.samples.add(o.principal, readings)
	}
	switch weight := len(readings) + batchWeight; {
	case len(readings) == 0:
		o.complete(nil)
	case o.principal.Limited() && mostlyBefore(readings, s.station.LiveFrom(now)) && o.principal.InputIsScarce():
		// A token is slowed down by not reading. If its backlog were worked off at its rate, all that is behind it would be late too.
		o.principal.ChargeInput(o.staleCharge(now, bytes) - bytes)
		o.complete(s.station.Shed(now, readings))
	case o.noRoom || !s.waiting.take(o.principal, weight):
		o.complete(s.station.Shed(now, readings))
	default:
		o.weight = weight
		s.station.OfferWithProgress(now, readings, o.progress, o.done)
	}
}

// staleCharge returns what a token pays for so many bytes that are shed as too old.
func (o *offer) staleCharge(now node.Now, bytes int) int {
	cost := time.Duration(bytes) * time.Second / freeStaleBytes
	if o.stream == nil {
		cost *= jsonCost
	}
	s := o.server
	if freeAt := max(s.staleFreeAt, now.Mono) + cost; freeAt <= now.Mono+time.Second {
		s.staleFreeAt = freeAt
		return 0
	}
	return bytes / staleDiscount
}

func mostlyBefore(readings []reading.Reading, millis int64) bool {
	before := 0
	for i := range readings {
		if readings[i].Time < millis {
			before++
		}
	}
	return before > len(readings)/2
}

// lighten keeps a few readings that wait for long, as those of a fast clock do, from taking the room of their whole batch.
func (o *offer) lighten(waiting int) {
	if less := o.weight - batchWeight - max(waiting, o.size/settledPerWeight); less > 0 {
		o.weight -= less
		o.server.waiting.give(o.principal, less)
		if o.stream != nil {
			o.inWindow -= less
			o.stream.window.Add(-int64(less))
		}
	}
}

func (o *offer) complete(statuses []reading.Status) {
	s := o.server
	if s.waiting.give(o.principal, o.weight); o.conn == nil {
		o.free()
		return
	}
	s.noteAges(statuses)
	o.statuses, o.times = append(o.statuses, statuses...), s.schedule()
	s.settle(o)
}
