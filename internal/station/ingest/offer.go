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
	// takes only a byte, so settledPerWeight of those count as one.
	batchWeight, settledPerWeight = 16, 16
	// Offers are shed while all that wait weigh this much.
	maxWaiting = 1 << 21
	// Readings that are shed because they were held back for too long cost their token nothing, up to freeStaleBytes a second for
	// all tokens together. A byte of JSON counts as jsonCost of those. Any more count against the token's rate as a fraction of their bytes.
	freeStaleBytes, jsonCost = 32 << 20, 4
	staleDiscount            = 4
)

// An offer is a stream's batch, or an MQTT message that wants no reply, while it waits for its statuses.
// Offers are reused, so that a stream makes no garbage. Only the station's logic uses them.
type offer struct {
	server    *Server
	principal *access.Principal
	stream    *stream // nil for a message
	number    uint32  // of the batch

	size, weight int

	// These are methods, bound once.
	progress func(int)
	done     func([]reading.Status)
}

var offerPool sync.Pool

func (s *Server) newOffer(p *access.Principal) *offer {
	o, _ := offerPool.Get().(*offer)
	if o == nil {
		o = new(offer)
		o.progress, o.done = o.lighten, o.complete
	}
	o.server, o.principal, o.weight = s, p, 0
	return o
}

// start gives the station some readings, which came in so many bytes.
func (o *offer) start(now node.Now, readings []reading.Reading, bytes int) {
	s := o.server
	o.size = len(readings)
	switch weight := o.size + batchWeight; {
	case o.size == 0:
		o.complete(nil)
	case o.principal.InputIsScarce() && mostlyBefore(readings, s.station.LiveFrom(now)):
		// A token is slowed down by not reading. If its backlog were worked off at its rate, all that is behind it would be late too.
		o.principal.ChargeInput(o.staleCharge(now, bytes) - bytes)
		o.complete(s.station.Shed(now, readings))
	case !s.waiting.take(o.principal, weight):
		o.complete(s.station.Shed(now, readings))
	default:
		o.weight = weight
		o.stream.addToWindow(weight)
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
		o.stream.addToWindow(-less)
	}
}

// complete queues a batch's ack for the writer, which runs when the logic has finished, and so sends all the acks of a round together.
func (o *offer) complete(statuses []reading.Status) {
	o.server.waiting.give(o.principal, o.weight)
	if st := o.stream; st != nil {
		// Until it is written, an ack weighs one for each run of statuses.
		st.mu.Lock()
		before := len(st.acks)
		st.acks = st.appendAck(st.acks, o.number, statuses)
		weight := batchWeight + (len(st.acks)-before)/ackRunBytes
		st.acked += weight
		st.window += weight - o.weight
		st.mu.Unlock()
		select {
		case st.wake <- struct{}{}:
		default:
		}
	}
	o.server, o.principal, o.stream = nil, nil, nil
	offerPool.Put(o)
}
