// Package delivery sends a station's frames to the mergers that subscribe to them.
//
// A group's leader hands it each frame twice: as a speculative frame, and when the frame is final. A merger that
// has the first is sent only a confirmation of the second. A merger that misses a frame fetches it from the archive.
package delivery

import (
	"bytes"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/trace"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/form"
)

// Config is what a Sender needs.
type Config struct {
	Env     node.Env
	City    *city.City
	Log     *slog.Logger
	CPUTime func() time.Duration // optional; it lets packing be given up when it takes too long

	Delivered, Undelivered prometheus.Counter // bytes of frames, and frames
}

// A Sender delivers the frames of all the groups that one station leads.
type Sender struct {
	config      Config
	packer      *form.Packer
	subscribers []*subscriber // in order of name
	groups      map[city.StationID]*group
}

// A group is what was last sent of one group's frames.
type group struct {
	id city.StationID

	speculative []byte
	copies      map[string]sentCopy // what each subscriber was sent of it

	final  []byte
	at     time.Duration
	routes []route
	holdup *trace.Holdup
}

// A sentCopy is a speculative frame as it was sent to one subscriber.
type sentCopy struct {
	sum     uint64
	form    view.Form
	size    int
	relayed bool // the subscriber was to pass it on
}

// New returns a Sender without subscribers.
func New(c Config) *Sender {
	s := &Sender{config: c, packer: form.NewPacker(c.City), groups: map[city.StationID]*group{}}
	s.packer.Clock = c.CPUTime
	return s
}

// Receive handles a message from a merger, and reports whether it was one for the Sender.
func (s *Sender) Receive(now node.Now, from string, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Orders:
		if err := s.packer.Apply(m.Orders); err != nil {
			s.config.Log.Warn("ignoring an order for the packing of frames", "merger", from, "error", err)
		}
	case *wire.SubscribeFrames:
		s.subscribe(now, from, m)
	default:
		return false
	}
	return true
}

func (s *Sender) group(id city.StationID) *group {
	if s.groups[id] == nil {
		s.groups[id] = &group{id: id}
	}
	return s.groups[id]
}

// Speculate sends what a group's next frame will be, unless more is saved before its seal. It sends nothing for nil.
func (s *Sender) Speculate(now node.Now, id city.StationID, plain []byte) {
	if plain == nil {
		return
	}
	g := s.group(id)
	g.speculative = plain
	g.copies = map[string]sentCopy{}
	for _, r := range s.routes(now, id) {
		m := &wire.SpeculativeFrame{Group: id, Frame: s.packer.Pack(plain, r.Form, r.ErrorBudget), Relay: r.relayTo != ""}
		if !s.config.Env.Send(r.to, m) {
			continue
		}
		s.config.Delivered.Add(float64(len(m.Frame)))
		g.copies[r.to] = sentCopy{m.Sum(), r.Form, len(m.Frame), m.Relay}
		// If the partner claims the group before the seal, it probably has the frame. Only a narrow link is worth that bet.
		if m.Relay && r.Form != view.Plain {
			g.copies[r.relayTo] = sentCopy{m.Sum(), r.Form, len(m.Frame), false}
		}
	}
}

// Deliver sends a group's final frame, with the reason why it is late, if it is.
func (s *Sender) Deliver(now node.Now, id city.StationID, plain []byte, holdup *trace.Holdup) {
	g := s.group(id)
	g.final, g.at, g.routes, g.holdup = plain, now.Mono, s.routes(now, id), holdup
	for _, r := range g.routes {
		sent := s.send(g, r)
		if !sent && r.relayTo != "" {
			r.to, r.relayTo = r.relayTo, r.to
			sent = s.send(g, r)
		}
		if !sent {
			s.config.Undelivered.Inc()
		}
	}
}

// relayedWithin is how long after its delivery a frame may still be on its way through a merger.
const relayedWithin = 500 * time.Millisecond

// Lost ends a merger's subscription. It makes up for whatever that merger may not have relayed, so that its partner need not wait and fetch.
func (s *Sender) Lost(now node.Now, peer string) {
	lost := s.subscriber(peer)
	if lost == nil {
		return
	}
	s.subscribers = slices.DeleteFunc(s.subscribers, func(sub *subscriber) bool { return sub == lost })
	for _, id := range slices.Sorted(maps.Keys(s.groups)) {
		g := s.groups[id]
		if g.copies[peer].relayed {
			delete(g.copies, lost.partner)
		}
		delete(g.copies, peer)
		i := slices.IndexFunc(g.routes, func(r route) bool { return r.to == peer && r.relayTo != "" })
		if i >= 0 && now.Mono-g.at < relayedWithin {
			s.send(g, route{to: g.routes[i].relayTo, GroupSubscription: g.routes[i].GroupSubscription})
		}
	}
}

func (s *Sender) send(g *group, r route) bool {
	var m wire.Message
	var readings []byte
	if confirm := s.confirmation(g, r); confirm != nil {
		m = confirm
		readings = confirm.More
	} else {
		readings = s.packer.Pack(g.final, r.Form, r.ErrorBudget)
		m = &wire.Delivery{Group: g.id, Frame: readings, Relay: r.relayTo != "", Holdup: g.holdup}
	}
	if !s.config.Env.Send(r.to, m) {
		return false
	}
	s.config.Delivered.Add(float64(len(readings)))
	return true
}

// confirmation returns the message that can replace a final frame on a route, or nil if the frame itself is needed.
func (s *Sender) confirmation(g *group, r route) *wire.ConfirmFrame {
	sent, has := g.copies[r.to]
	if !has {
		return nil
	}
	_, second, _ := frame.Peek(g.final)
	m := &wire.ConfirmFrame{Group: g.id, Second: second, Sum: sent.sum, Relay: r.relayTo != "", Holdup: g.holdup}
	if bytes.Equal(g.final, g.speculative) {
		return m
	}
	more, ok := form.Difference(g.speculative, g.final)
	if !ok {
		return nil
	}
	m.More = s.packer.Pack(more, min(sent.form, view.Compact), 0)
	// Panes are as small for all the readings as for a few of them.
	if sent.form == view.Panes && len(m.More) > sent.size {
		return nil
	}
	return m
}
