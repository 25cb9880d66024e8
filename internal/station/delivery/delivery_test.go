package delivery

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/form"
)

// A harness is a station that leads group 0. It writes down each message as its receiver and second,
// after "?" if it is speculative or "=" if it confirms, and before ">" if it is to be relayed. A persistent shortage is "!".
type harness struct {
	node.Env
	*Sender
	t       *testing.T
	now     node.Now
	second  reading.Second
	sent    []string
	numbers map[string]uint64
}

func newHarness(t *testing.T) *harness {
	place, err := city.New(city.File{BBox: []float64{0, 0, 1, 1}, Stations: []city.Station{{ID: 0}, {ID: 1, Lon: 1}, {ID: 2, Lat: 1}}})
	if err != nil {
		t.Fatal(err)
	}
	h := &harness{t: t, numbers: map[string]uint64{}}
	counter := prometheus.NewCounter(prometheus.CounterOpts{Name: "unused"})
	h.Sender = New(Config{Env: h, City: place, Delivered: counter, Undelivered: counter})
	return h
}

func (h *harness) Send(to string, message wire.Message) bool {
	mark := func(set bool, text string) string { return map[bool]string{true: text}[set] }
	describe := func(kind string, m *wire.Delivery) {
		f, _ := form.Unpack(h.config.City, m.Frame)
		h.numbers[to] = m.Number
		h.sent = append(h.sent, fmt.Sprint(to, kind, int(f.Second), mark(m.Relay, ">")))
	}
	switch m := message.(type) {
	case *wire.Delivery:
		describe("", m)
	case *wire.SpeculativeFrame:
		describe("?", (*wire.Delivery)(m))
	case *wire.Blocked:
		h.numbers[to] = m.Number
		if m.Persistent {
			h.sent = append(h.sent, to+"!")
		}
	case *wire.ConfirmFrame:
		h.sent = append(h.sent, fmt.Sprint(to, "=", int(m.Second), mark(m.Relay, ">")))
	}
	return true
}

func (h *harness) subscribe(merger, partner string, f view.Form) {
	h.Receive(h.now, merger, &wire.SubscribeFrames{Partner: partner, Groups: []wire.GroupSubscription{{Form: f}}})
}

func (h *harness) ack(mergers ...string) {
	for _, merger := range mergers {
		h.Receive(h.now, merger, &wire.FrameAck{Number: h.numbers[merger]})
	}
}

// run delivers some seconds, of which the named mergers acknowledge each frame.
func (h *harness) run(seconds int, prompt ...string) {
	for range seconds {
		h.second++
		plain := (&frame.Frame{Second: h.second}).Encode()
		h.now.Mono += 701 * time.Millisecond
		h.Speculate(h.now, 0, plain)
		h.ack(prompt...)
		h.now.Mono += 300 * time.Millisecond
		h.Deliver(h.now, 0, plain, nil)
		h.ack(prompt...)
	}
}

func (h *harness) want(why, sent string) {
	h.t.Helper()
	if got := strings.Join(h.sent, " "); got != sent {
		h.t.Errorf("%s: got %q, want %q", why, got, sent)
	}
	h.sent = nil
}

func TestOnlyPackedFramesAreRelayedAndOnlyBetweenPartners(t *testing.T) {
	h := newHarness(t)
	h.subscribe("a", "b", view.Plain)
	h.subscribe("b", "a", view.Plain)
	h.run(1, "a", "b")
	h.want("the link is wide", "a?1 b?1 a=1 b=1")
	h.subscribe("b", "a", view.Compact)
	h.run(1, "a", "b")
	h.want("only b's link is narrow", "a?2 b?2 a=2 b=2")
	h.subscribe("a", "", view.Compact)
	h.run(1, "a", "b")
	h.want("a does not rely on b", "a?3 b?3 a=3 b=3")
	h.subscribe("a", "b", view.Compact)
	h.run(1, "a", "b")
	h.want("both are behind a narrow link", "a?4> a=4>")
	h.Lost(h.now, "a")
	h.want("a may have died before it relayed", "b4")
}

func TestAGroupChangesToTheQuickerPartnerAndStaysThere(t *testing.T) {
	h := newHarness(t)
	h.subscribe("a", "b", view.Compact)
	h.subscribe("b", "a", view.Compact)
	h.run(2, "b")
	h.run(1, "a", "b")
	h.want("a is slow", "a?1> a=1> b2> b?3> b=3>")
}

func TestFramesWaitForRoomInOrderAndSayWhenThatKeepsHappening(t *testing.T) {
	h := newHarness(t)
	h.subscribe("a", "", view.Plain)
	h.run(2)
	h.ack("a")
	h.want("one frame waits for over a second", "a?1 a=1 a! a2")
	h.run(3, "a")
	h.sent = nil
	h.run(4)
	h.want("nothing is acknowledged", "a?6 a=6 a! a! a! a! a!")
	h.ack("a")
	h.want("there is room for two", "a7 a8")
	h.ack("a")
	h.run(2, "a")
	h.sent = nil
	h.run(1, "a")
	h.want("all is well again", "a?12 a=12")
}

func TestAWindowThatRunsOutNowAndThenIsNoPersistentShortage(t *testing.T) {
	h := newHarness(t)
	h.subscribe("a", "", view.Plain)
	for range 3 {
		h.run(1)
		h.now.Mono += time.Second
		h.Speculate(h.now, 0, (&frame.Frame{Second: h.second + 1}).Encode())
		h.ack("a")
		h.run(2, "a")
	}
	h.want("one frame in three finds no room", "a?1 a=1 a?2 a=2 a?3 a=3 a?4 a=4 a?5 a=5 a?6 a=6 a?7 a=7 a?8 a=8 a?9 a=9")
}

func TestLittleIsKeptForAMergerThatAcknowledgesNothing(t *testing.T) {
	h := newHarness(t)
	h.subscribe("a", "", view.Plain)
	h.run(29)
	if len(h.groups[0].finals) > 21 {
		t.Errorf("%d frames wait, after %v", len(h.groups[0].finals), h.sent)
	}
}
