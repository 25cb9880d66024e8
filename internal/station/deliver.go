package station

import (
	"bytes"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/trace"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/form"
)

// After an outage or a slow slot transfer, frames of this many seconds are delivered. Mergers fetch older ones at their own pace.
const deliveredBack = 10

func (s *Station) receiveOrders(from string, m *wire.Orders) {
	if err := s.packer.Apply(m.Orders); err != nil {
		s.Log.Warn("ignoring an order for the packing of frames", "merger", from, "error", err)
	}
}

func stamp(now node.Now) wire.Stamp { return wire.Stamp{Mono: now.Mono.Milliseconds(), Wall: now.Wall} }

func (s *Station) sendProbe(now node.Now, merger string, m *wire.ProbeRequest) {
	s.Env.Send(merger, &wire.Probe{Round: m.Round, Sent: stamp(now), Padding: make([]byte, min(max(m.Bytes, 0), limits.ProbeBytes))})
}

// A sentCopy is a speculative frame as it was sent to one subscriber.
type sentCopy struct {
	sum     uint64
	form    view.Form
	size    int
	relayed bool // the subscriber was to pass it on
}

func (l *leader) sendSpeculativeFrame(now node.Now) {
	s := l.station
	plain := l.ledger.SpeculativeFrame()
	if plain == nil {
		return
	}
	sp := &l.speculation
	sp.sent = plain
	sp.copies = map[string]sentCopy{}
	for _, r := range s.routes(now, l.log.ID) {
		m := &wire.SpeculativeFrame{Group: l.log.ID, Frame: s.packer.Pack(plain, r.Form, r.ErrorBudget), Sent: stamp(now), Relay: r.relayTo != ""}
		if !s.Env.Send(r.to, m) {
			continue
		}
		s.metrics.delivered.Add(float64(len(m.Frame)))
		sp.copies[r.to] = sentCopy{m.Sum(), r.Form, len(m.Frame), m.Relay}
		// If the partner claims the group before the seal, it probably has the frame. Only a narrow link is worth that bet.
		if m.Relay && r.Form != view.Plain {
			sp.copies[r.relayTo] = sentCopy{m.Sum(), r.Form, len(m.Frame), false}
		}
	}
}

// A delivery is a frame that was sent.
type delivery struct {
	plain  []byte
	at     time.Duration
	routes []route
	holdup *trace.Holdup
}

// relayedWithin is how long after its delivery a frame may still be on its way through a merger.
const relayedWithin = 500 * time.Millisecond

// loseSubscriber makes up for whatever a merger that has gone may not have relayed, so that its partner need not wait and fetch.
func (l *leader) loseSubscriber(now node.Now, lost *subscriber) {
	copies := l.speculation.copies
	if sent, has := copies[lost.name]; has && sent.relayed {
		delete(copies, lost.partner)
	}
	delete(copies, lost.name)
	i := slices.IndexFunc(l.last.routes, func(r route) bool { return r.to == lost.name && r.relayTo != "" })
	if i >= 0 && now.Mono-l.last.at < relayedWithin {
		r := l.last.routes[i]
		l.send(now, route{to: r.relayTo, GroupSubscription: r.GroupSubscription}, l.last.plain)
	}
}

// deliver sends a frame to the group's subscribers. A merger that does not get it will fetch it.
func (l *leader) deliver(now node.Now, plain []byte) {
	_, second, _ := frame.Peek(plain)
	l.last = delivery{plain, now.Mono, l.station.routes(now, l.log.ID), l.holdup(now, second)}
	l.reportLateness(now, l.last.holdup)
	for _, r := range l.last.routes {
		sent := l.send(now, r, plain)
		if !sent && r.relayTo != "" {
			r.to, r.relayTo = r.relayTo, r.to
			sent = l.send(now, r, plain)
		}
		if !sent {
			l.station.metrics.undelivered.Inc()
		}
	}
}

func (l *leader) send(now node.Now, r route, plain []byte) bool {
	s := l.station
	var m wire.Message
	var readings []byte
	if confirm := l.confirmation(r, plain); confirm != nil {
		confirm.Sent = stamp(now)
		m = confirm
		readings = confirm.More
	} else {
		readings = s.packer.Pack(plain, r.Form, r.ErrorBudget)
		m = &wire.Delivery{Group: l.log.ID, Frame: readings, Sent: stamp(now), Relay: r.relayTo != "", Holdup: l.last.holdup}
	}
	if !s.Env.Send(r.to, m) {
		return false
	}
	s.metrics.delivered.Add(float64(len(readings)))
	return true
}

// confirmation returns the message that can replace a frame on a route, or nil if the frame itself is needed.
func (l *leader) confirmation(r route, plain []byte) *wire.ConfirmFrame {
	sp := &l.speculation
	sent, has := sp.copies[r.to]
	if !has {
		return nil
	}
	_, second, _ := frame.Peek(plain)
	m := &wire.ConfirmFrame{Group: l.log.ID, Second: second, Sum: sent.sum, Relay: r.relayTo != "", Holdup: l.last.holdup}
	if bytes.Equal(plain, sp.sent) {
		return m
	}
	more, ok := form.Difference(sp.sent, plain)
	if !ok {
		return nil
	}
	m.More = l.station.packer.Pack(more, min(sent.form, view.Compact), 0)
	// Panes are as small for all the readings as for a few of them.
	if sent.form == view.Panes && len(m.More) > sent.size {
		return nil
	}
	return m
}
