// Package delivery sends a station's frames to the mergers that subscribe to them.
//
// A group's writer hands it each frame twice: as a speculative frame, and when the frame is final. A merger that has the first is
// sent only a confirmation of the second.
//
// Mergers acknowledge frames, and a group has only a send window of them on its way to each (window.go). While that is full,
// speculative frames are skipped and final ones wait here, for a while. A merger fetches those that it never gets. A window has
// run out if a frame in it has waited too long for its acknowledgement. A merger is told when that keeps happening, and then
// subscribes to a smaller form.
//
// Plain frames go to each merger. Packed ones cross the link once, to one merger of a pair, which relays them (subscribers.go).
package delivery

import (
	"bytes"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/trace"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/form"
)

const (
	// maxWait is how long a frame waits for room in a window. After that the merger must fetch it.
	maxWait = 20 * time.Second
	// relayedWithin is how long after it was sent a frame may still be on its way through a merger.
	relayedWithin = 500 * time.Millisecond
)

// Config is what a Sender needs.
type Config struct {
	Env     node.Env
	City    *city.City
	Log     *slog.Logger
	CPUTime func() time.Duration // optional; it lets packing be given up when it takes too long

	Delivered, Undelivered prometheus.Counter // count the bytes of frames that were sent, and the frames that were dropped unsent
}

// A Sender delivers the frames of all the groups that one station leads.
type Sender struct {
	config      Config
	packer      *form.Packer
	subscribers []subscriber // in order of name
	groups      map[city.StationID]*group
}

// A group is what has been sent of one group's frames, and what is still to be.
type group struct {
	id      city.StationID
	number  uint64             // the number of the last frame that was sent
	windows map[string]*window // by merger
	relay   string             // the merger that relays the group's packed frames, once its link has proved the quicker

	speculative []byte
	packed      packings            // the packed forms of the speculative frame
	copies      map[string]sentCopy // what each subscriber was sent of the speculative frame
	added       *difference         // the readings added since the speculative frame

	stamp  epoch.Stamp // for the next frame
	finals []*final    // oldest first: the frames that may yet have to be sent, and the newest frame
}

// A final is a frame that can no longer change.
type final struct {
	plain   []byte
	holdup  *trace.Holdup
	stamp   epoch.Stamp
	readyAt time.Duration
	owed    []string // the mergers that are still to get it
	sent    []sending
}

// A sending is one time that a final frame was sent.
type sending struct {
	route
	number uint64 // the frame's number, whose acknowledgement shows that it has arrived
	at     time.Duration
}

// unacknowledged reports whether a frame may not have reached the merger that it was sent to.
func (g *group) unacknowledged(s sending) bool {
	return slices.ContainsFunc(g.window(s.to).unacknowledged, func(u sent) bool { return u.number == s.number })
}

func (g *group) window(merger string) *window {
	if g.windows[merger] == nil {
		g.windows[merger] = &window{}
	}
	return g.windows[merger]
}

// A sentCopy is a speculative frame as it was sent to one subscriber.
type sentCopy struct {
	number  uint64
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
	case *wire.FrameAck:
		if g := s.groups[m.Group]; g != nil {
			s.acknowledge(now, g, from, m.Number)
			s.flush(now, g)
		}
	default:
		return false
	}
	return true
}

func (s *Sender) group(id city.StationID) *group {
	if s.groups[id] == nil {
		s.groups[id] = &group{id: id, windows: map[string]*window{}}
	}
	return s.groups[id]
}

// Speculate sends what a group's next frame will be, unless more is saved before its seal. It sends nothing for nil.
func (s *Sender) Speculate(now node.Now, id city.StationID, plain []byte) {
	if plain == nil {
		return
	}
	g := s.group(id)
	s.reportBlocked(now, g)
	s.flush(now, g)
	g.speculative = plain
	g.copies, g.added = map[string]sentCopy{}, nil
	g.packed = packings{}
	for _, r := range s.routes(now, g) {
		if !g.window(r.to).hasRoom(now) {
			continue
		}
		m := (*wire.SpeculativeFrame)(g.delivery(now, r, g.packed.of(s.packer, plain, r)))
		m.Stamp = g.stamp
		if s.send(r, m, m.Frame) {
			g.copies[r.to] = sentCopy{m.Number, m.Sum(), r.Form, len(m.Frame), m.Relay}
		}
	}
}

// TakeCompressed returns the compressed form of a frame, if the same frame was compressed in order to be sent as the speculative
// one, and otherwise nil. That saves compressing it again for the store. It frees the packed forms.
func (s *Sender) TakeCompressed(id city.StationID, plain []byte) (compressed []byte) {
	g := s.group(id)
	for subscription, packed := range g.packed {
		if subscription.Form == view.Plain && bytes.Equal(plain, g.speculative) {
			compressed = form.Compressed(packed)
		}
	}
	g.packed = nil
	return compressed
}

// Stamp says how far a pair's log is on both disks. The stamp goes with the frames that are delivered next. If the epoch is later
// closed from disks alone, a merger's stamp can show that a disk holds an old copy of the log.
func (s *Sender) Stamp(id city.StationID, stamp epoch.Stamp) { s.group(id).stamp = stamp }

// Deliver sends a group's final frame, with the reason why it is late, if it is.
func (s *Sender) Deliver(now node.Now, id city.StationID, plain []byte, holdup *trace.Holdup) {
	g := s.group(id)
	f := &final{plain: plain, holdup: holdup, stamp: g.stamp, readyAt: now.Mono, owed: s.subscribersOf(now, id)}
	g.finals = append(g.finals, f)
	s.reportBlocked(now, g)
	s.flush(now, g)
}

// reportBlocked tells the mergers whose windows have run out. Their replies also make up for any acknowledgement that was lost.
func (s *Sender) reportBlocked(now node.Now, g *group) {
	for _, r := range s.routes(now, g) {
		if !g.window(r.to).hasRunOut(now) {
			continue
		}
		for _, merger := range []string{r.to, r.relayTo} {
			if merger != "" {
				s.config.Env.Send(merger, &wire.Blocked{Group: g.id, Number: g.number, Persistent: g.window(merger).noteShortage(now)})
			}
		}
	}
}

// Lost ends a merger's subscription. It will be sent what it has not acknowledged, if it soon subscribes
// again. Its partner is sent the frames that it may not have relayed, and so need not wait and fetch.
func (s *Sender) Lost(now node.Now, peer string) {
	s.subscribers = slices.DeleteFunc(s.subscribers, func(sub subscriber) bool { return sub.name == peer })
	for _, id := range slices.Sorted(maps.Keys(s.groups)) {
		g := s.groups[id]
		if g.windows[peer] == nil {
			continue
		}
		for _, f := range g.finals {
			for _, sent := range f.sent {
				lost := sent.to == peer && g.unacknowledged(sent)
				if lost {
					f.owed = append(f.owed, peer)
				}
				if sent.to == peer && sent.relayTo != "" && (lost || now.Mono-sent.at < relayedWithin) {
					f.owed = append(f.owed, sent.relayTo)
				}
			}
		}
		g.windows[peer].unacknowledged = nil
		delete(g.copies, peer)
		s.flush(now, g)
	}
}

// flush sends the final frames that the send windows have room for, in order, and drops frames that have waited too long.
func (s *Sender) flush(now node.Now, g *group) {
	for _, f := range g.finals {
		if now.Mono-f.readyAt > maxWait {
			s.config.Undelivered.Add(float64(len(f.owed)))
			f.owed, f.sent = nil, nil
		}
		if len(f.owed) > 0 {
			s.sendFinal(now, g, f)
		}
	}
	for len(g.finals) > 1 && len(g.finals[0].owed) == 0 && !slices.ContainsFunc(g.finals[0].sent, g.unacknowledged) {
		g.finals = slices.Delete(g.finals, 0, 1)
	}
}

func (s *Sender) sendFinal(now node.Now, g *group, f *final) {
	packed := packings{}
	for _, r := range s.routes(now, g) {
		if !slices.ContainsFunc(f.owed, r.serves) {
			continue
		}
		sent, number := false, g.copies[r.to].number
		// A confirmation needs no room in the window: it is small, and the speculative frame has already been counted.
		if m := s.confirmation(g, f, r); m != nil {
			sent = s.send(r, m, m.More)
		} else if g.window(r.to).hasRoom(now) {
			m := g.delivery(now, r, packed.of(s.packer, f.plain, r))
			m.Holdup, m.Stamp = f.holdup, f.stamp
			sent, number = s.send(r, m, m.Frame), m.Number
		}
		if sent {
			f.owed = slices.DeleteFunc(f.owed, r.serves)
			f.sent = append(f.sent, sending{r, number, now.Mono})
		}
	}
}

// packings are the forms in which one frame has been packed, so that two mergers do not cost twice the work.
type packings map[wire.GroupSubscription][]byte

func (p packings) of(packer *form.Packer, plain []byte, r route) []byte {
	if p[r.GroupSubscription] == nil {
		p[r.GroupSubscription] = packer.Pack(plain, r.Form, r.ErrorBudget)
	}
	return p[r.GroupSubscription]
}

// delivery returns the message for a frame, and gives it a place in the route's window.
func (g *group) delivery(now node.Now, r route, encoded []byte) *wire.Delivery {
	w := g.window(r.to)
	g.number++
	w.unacknowledged = append(w.unacknowledged, sent{g.number, now.Mono})
	return &wire.Delivery{Group: g.id, Frame: encoded, Number: g.number, Relay: r.relayTo != ""}
}

func (s *Sender) send(r route, m wire.Message, frames ...[]byte) bool {
	if !s.config.Env.Send(r.to, m) {
		return false
	}
	for _, b := range frames {
		s.config.Delivered.Add(float64(len(b)))
	}
	return true
}

// confirmation returns the message that can replace a final frame on a route, or nil if the frame itself is needed.
func (s *Sender) confirmation(g *group, f *final, r route) *wire.ConfirmFrame {
	sent, has := g.copies[r.to]
	if !has || r.relayTo != "" && !sent.relayed {
		return nil
	}
	_, second, _ := frame.Peek(f.plain)
	if _, speculated, _ := frame.Peek(g.speculative); second != speculated {
		return nil
	}
	m := &wire.ConfirmFrame{Group: g.id, Second: second, Sum: sent.sum, Relay: r.relayTo != "", Holdup: f.holdup, Stamp: f.stamp}
	added := g.differenceOf(f.plain)
	if !added.ok {
		return nil
	}
	if added.plain != nil {
		m.More = added.packed.of(s.packer, added.plain, formOfMore(sent))
	}
	// The added readings may take more bytes than a whole frame of panes, whose size hardly depends on its readings.
	if sent.form == view.Panes && len(m.More) > sent.size {
		return nil
	}
	return m
}

// A difference is what a frame has beyond the speculative one.
type difference struct {
	of     *byte  // the first byte of the frame, whose address tells whether this difference is of it
	plain  []byte // the added readings, as a frame; nil if the two frames are the same
	ok     bool   // false if the frame cannot be described as an addition, and must be sent whole
	packed packings
}

func (g *group) differenceOf(plain []byte) *difference {
	if g.added == nil || g.added.of != &plain[0] {
		g.added = &difference{of: &plain[0], ok: true, packed: packings{}}
		if !bytes.Equal(plain, g.speculative) {
			g.added.plain, g.added.ok = form.Difference(g.speculative, plain)
		}
	}
	return g.added
}

// formOfMore returns the form in which added readings are sent: that of the speculative frame, but never panes.
func formOfMore(sent sentCopy) route {
	return route{GroupSubscription: wire.GroupSubscription{Form: min(sent.form, view.Compact)}}
}

// Prepare works out ahead how a frame differs from the last speculative one, which must be of the same second, so that Deliver is
// quick. With tell, the mergers that take plain frames are also sent the added readings at once.
func (s *Sender) Prepare(id city.StationID, plain []byte, tell bool) {
	g := s.group(id)
	_, second, _ := frame.Peek(plain)
	for _, merger := range slices.Sorted(maps.Keys(g.copies)) {
		sent, added := g.copies[merger], g.differenceOf(plain)
		m := &wire.LastReadings{Group: id, Second: second, Sum: sent.sum}
		if added.ok && added.plain != nil {
			m.More = added.packed.of(s.packer, added.plain, formOfMore(sent))
		}
		if tell && added.ok && sent.form == view.Plain && !sent.relayed {
			s.send(route{to: merger}, m, m.More)
		}
	}
}
