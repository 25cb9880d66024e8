package ingest

import (
	"sync"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// An offer's weight measures its memory: the number of its readings that still wait for a status, plus batchWeight. A
	// reading that has its status takes only two bytes, so settledPerWeight such readings count as one.
	batchWeight, settledPerWeight = 16, 16
	// New offers are shed while the waiting offers together weigh maxWaiting.
	maxWaiting = 1 << 21
	// A token whose rate limit has held its readings back until they are too old has them shed, and is not charged for them, so
	// that it can catch up. That is free up to freeStaleBytes a second for all tokens together, where a byte of JSON counts as
	// jsonCost bytes. Beyond that allowance, the token is charged the readings' bytes divided by staleDiscount.
	freeStaleBytes, jsonCost = 32 << 20, 4
	staleDiscount            = 4
)

// An offer is a stream's batch or an MQTT message, from when it is decoded until it is acknowledged. It belongs to the
// station's state machine from start to complete. Offers are reused, so that a connection makes no garbage.
type offer struct {
	server    *Server
	principal *access.Principal
	conn      *conn   // nil if no reply is wanted
	stream    *stream // nil for a message
	number    uint32  // the batch's number in its stream
	message
	outcome

	size, bytes      int
	weight, inWindow int  // its weight in the server's total, and in its stream's window
	noRoom           bool // shed its readings, even if the station has room

	// Method values, bound once so that each use does not allocate.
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

// start offers the readings to the station, or sheds them. bytes is the size in which they were received.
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
		// A token's rate is limited by not reading from its connections. If its backlog were worked
		// off at that rate, the fresh readings behind the backlog would be late too.
		o.principal.ChargeInput(o.staleCharge(now, bytes) - bytes)
		o.complete(s.station.Shed(now, readings))
	case o.noRoom || !s.waiting.take(o.principal, weight):
		o.complete(s.station.Shed(now, readings))
	default:
		o.weight = weight
		s.station.OfferWithProgress(now, readings, o.progress, o.done)
	}
}

// staleCharge returns how many bytes a token is charged for a batch of the given size that is shed as too old.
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

// lighten lowers the offer's weight as its readings get their statuses. Otherwise a few readings that wait
// for long, such as readings from a fast clock, would hold the room of their whole batch.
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
	s.waiting.give(o.principal, o.weight)
	if o.conn == nil {
		o.free()
		return
	}
	s.noteAges(statuses)
	o.statuses, o.times = append(o.statuses, statuses...), s.schedule()
	s.settle(o)
}
