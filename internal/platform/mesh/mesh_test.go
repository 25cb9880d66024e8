package mesh

import (
	"errors"
	"log/slog"
	"net"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/platform/wire"
)

type testNode struct {
	*Mesh
	address  string
	messages chan wire.Message
	lost     chan string
}

func (n *testNode) Receive(_, _ string, messages []wire.Message) {
	for _, m := range messages {
		n.messages <- m
	}
}

func (n *testNode) Lost(peer string) { n.lost <- peer }

func start(t *testing.T, name string, uplink float64) *testNode {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	n := &testNode{address: l.Addr().String(), messages: make(chan wire.Message, 100), lost: make(chan string, 100)}
	n.Mesh = New(name, l, uplink, n, slog.New(slog.DiscardHandler))
	go n.Accept()
	t.Cleanup(n.Close)
	return n
}

func TestMessagesOfAnySizeArriveInOrderAndCanBeAnswered(t *testing.T) {
	a, b := start(t, "a", 0), start(t, "b", 0)
	sizes := []int{0, 1, 2048, 5 << 20, 3, 70_000, 9}
	for _, size := range sizes {
		a.Send("b", b.address, &wire.Delivery{Frame: make([]byte, size)})
	}
	for _, size := range sizes {
		if got := len((<-b.messages).(*wire.Delivery).Frame); got != size {
			t.Fatalf("got %d bytes, want %d", got, size)
		}
	}
	b.Send("a", "", &wire.SubscribeAnswers{})
	<-a.messages
}

func TestAWriteThatIsBegunInlineIsFinishedInOrder(t *testing.T) {
	a, b := start(t, "a", 0), start(t, "b", 0)
	a.writeInline = true
	a.Send("b", b.address, &wire.SubscribeAnswers{})
	<-b.messages
	sizes := []int{1, 12 << 20, 2, 70_000} // the second is more than a socket takes
	for _, size := range sizes {
		a.Send("b", b.address, &wire.Delivery{Frame: make([]byte, size)})
	}
	for _, size := range sizes {
		if got := len((<-b.messages).(*wire.Delivery).Frame); got != size {
			t.Fatalf("got %d bytes, want %d", got, size)
		}
	}
}

func TestAPeerThatStopsIsReportedLost(t *testing.T) {
	a, b := start(t, "a", 0), start(t, "b", 0)
	a.Send("b", b.address, &wire.SubscribeAnswers{})
	<-b.messages
	b.Close()
	if peer := <-a.lost; peer != "b" {
		t.Fatalf("lost %s", peer)
	}
}

func TestANodeAtAnotherNodesAddressGetsNothing(t *testing.T) {
	a, b := start(t, "a", 0), start(t, "b", 0)
	a.Send("c", b.address, &wire.SubscribeAnswers{})
	if peer := <-a.lost; peer != "c" || len(b.messages) > 0 {
		t.Fatalf("lost %s, and b has %d messages", peer, len(b.messages))
	}
}

func TestASupersededProcessCannotTakeItsSuccessorsMessages(t *testing.T) {
	a, old, successor := start(t, "a", 0), start(t, "b", 0), start(t, "b", 0)
	old.SetIncarnation("b", 1)
	successor.SetIncarnation("b", 2)
	old.Send("a", a.address, &wire.SubscribeAnswers{})
	<-a.messages
	a.SetIncarnation("b", 2)
	<-a.lost
	<-old.lost
	successor.Send("a", a.address, &wire.SubscribeAnswers{})
	<-a.messages

	old.Send("a", a.address, &wire.SubscribeAnswers{})
	<-old.lost
	a.Send("b", "", &wire.SubscribeAnswers{})
	if <-successor.messages; len(a.messages)+len(old.messages) > 0 {
		t.Fatal("the superseded process still talks")
	}
}

func TestNodesOfTwoClustersDoNotTalk(t *testing.T) {
	// Each case says which of the two know their clusters when they connect.
	for _, known := range [][2]bool{{true, true}, {true, false}, {false, true}, {false, false}} {
		a, b := start(t, "a", 0), start(t, "b", 0)
		if known[0] {
			a.SetCluster("former")
		}
		if known[1] {
			b.SetCluster("present")
		}
		if !known[0] || !known[1] {
			a.Send("b", b.address, &wire.SubscribeAnswers{})
			<-b.messages
		}
		a.SetCluster("former")
		b.SetCluster("present")
		a.Send("b", b.address, &wire.SubscribeAnswers{})
		select {
		case <-a.lost:
		case <-b.messages:
			t.Errorf("with %v, a message has arrived", known)
		}
	}
}

func TestTheQueueForASlowPeerIsBounded(t *testing.T) {
	a, b := start(t, "a", 1000), start(t, "b", 0)
	for range 40 {
		a.Send("b", b.address, &wire.Delivery{Frame: make([]byte, 1<<20)})
	}
	if queued := a.Queued("b"); queued > limits.PeerQueueBytes+2<<20 || a.Dropped.Load() == 0 {
		t.Fatalf("%d bytes are queued", queued)
	}
}

func TestTheGreetingOfVersion8IsReadAndThatOfAnyOtherRefused(t *testing.T) {
	const rest = "\x02\x07\x00\x00\x00\x00\x00\x00\x00me\x05\x00\x00\x00\x00\x00\x00\x00\x04city"
	if g, err := readGreeting(strings.NewReader("gridline\x08" + rest)); err != nil || g != (greeting{"me", 7, 5, "city"}) {
		t.Errorf("got %+v, %v", g, err)
	}
	for _, version := range []string{"\x07", "\x09"} {
		if _, err := readGreeting(strings.NewReader("gridline" + version + rest)); !errors.Is(err, errVersion) {
			t.Errorf("version %q: got %v", version, err)
		}
	}
}

func FuzzSplit(f *testing.F) {
	f.Add([]byte{2, 0, 0, 0, 100, 0xa0, 9})
	f.Fuzz(func(t *testing.T, b []byte) { split(nil, b) })
}
