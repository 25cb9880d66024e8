package mesh

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log/slog"
	"net"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/platform/poll"
	"github.com/gridline/gridline/internal/platform/trust"
	"github.com/gridline/gridline/internal/platform/wire"
)

type testNode struct {
	*Mesh
	address  string
	messages chan wire.Message
	lost     chan string
}

func (n *testNode) Receive(arrivals []Arrival) {
	for _, in := range arrivals {
		n.messages <- in.Message
	}
}

func (n *testNode) Lost(peer string) { n.lost <- peer }

func start(t *testing.T, name string, uplink float64, prepare ...func(*Mesh)) *testNode {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	n := &testNode{address: l.Addr().String(), messages: make(chan wire.Message, 100), lost: make(chan string, 100)}
	if n.Mesh, err = New(name, l, uplink, n, slog.New(slog.DiscardHandler)); err != nil {
		t.Fatal(err)
	}
	for _, f := range prepare {
		f(n.Mesh)
	}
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
	<-successor.messages
	if len(a.messages)+len(old.messages) > 0 {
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

func TestTheGreetingOfVersion10IsReadAndThatOfAnyOtherRefused(t *testing.T) {
	const rest = "\x02\x07\x00\x00\x00\x00\x00\x00\x00me\x05\x00\x00\x00\x00\x00\x00\x00\x04city"
	if g, err := readGreeting(strings.NewReader("gridline\x0a" + rest)); err != nil || g != (greeting{"me", 7, 5, "city"}) {
		t.Errorf("got %+v, %v", g, err)
	}
	for _, version := range []string{"\x09", "\x0b"} {
		if _, err := readGreeting(strings.NewReader("gridline" + version + rest)); !errors.Is(err, errVersion) {
			t.Errorf("version %q: got %v", version, err)
		}
	}
}

// pieces is a stream that gives at most so many bytes at a time, and is drained after each.
type pieces struct {
	bytes.Buffer
	size int
}

func (p *pieces) Read(b []byte) (int, error) {
	n, _ := p.Buffer.Read(b[:min(len(b), p.size)])
	return n, errDrained
}

func FuzzTheSameMessagesArriveHoweverTheBytesAreCut(f *testing.F) {
	f.Add([]byte{2, 0, 0, 0, 100, 0xa0, 9}, uint8(0))
	var stream []byte
	for _, size := range []int{0, 1, 40, 300, 2} {
		m := wire.EncodeOnce(&wire.Pair{Data: bytes.Repeat([]byte{byte(size)}, size)})
		stream = append(binary.LittleEndian.AppendUint32(stream, uint32(len(m))), m...)
	}
	for size := range uint8(70) {
		f.Add(stream, size)
	}
	sockets, err := poll.NewSet[*conn]()
	if err != nil {
		f.Fatal(err)
	}
	defer sockets.Close()
	read := func(b []byte, size, buffer int) ([]Arrival, bool) {
		r := reader{mesh: &Mesh{log: slog.New(slog.DiscardHandler)}, sockets: sockets, buf: make([]byte, buffer)}
		p := &pieces{*bytes.NewBuffer(b), size}
		for c := (&conn{stream: p, transport: transport{socket: new(poll.Socket)}}); p.Len() > 0; {
			if r.read(c) != nil {
				return r.arrivals, false
			}
		}
		return r.arrivals, true
	}
	f.Fuzz(func(t *testing.T, b []byte, size uint8) {
		want, good := read(b, len(b), len(b))
		if got, ok := read(b, int(size)+1, 64); ok != good || !reflect.DeepEqual(got, want) || bytes.Equal(b, stream) && len(got) != 5 {
			t.Errorf("got %v, want %v", got, want)
		}
	})
}

func TestAStationsMessagesArriveInOrderWithAndWithoutTLS(t *testing.T) {
	secrets, names := trust.Secrets(t.TempDir()), []string{"station-0", "station-1", "merger-0"}
	if err := errors.Join(secrets.MakeRootToken(), secrets.MakeAuthority(), secrets.Issue(secrets, names, nil, time.Hour)); err != nil {
		t.Fatal(err)
	}
	sizes := []int{0, 1, 16 << 10, 12 << 20, 3, 70_000, 900_000, 900_000, 9}
	for _, secure := range []bool{false, true} {
		var nodes []*testNode
		for i, name := range names {
			nodes = append(nodes, start(t, name, 0, func(m *Mesh) {
				if id, err := trust.Load(secrets.Of(name)); err != nil {
					t.Fatal(err)
				} else {
					m.writeInline = i == 0
					if secure {
						m.TLS = id.PeerConfig()
					}
				}
			}))
		}
		for i, size := range sizes {
			for _, n := range nodes[:2] {
				n.Send(names[2], nodes[2].address, &wire.Pair{Data: bytes.Repeat([]byte{byte(i)}, size)})
			}
		}
		arrived := make([]int, len(sizes))
		for range 2 * len(sizes) {
			data, next := (<-nodes[2].messages).(*wire.Pair).Data, -1
			for i, size := range sizes {
				if bytes.Equal(data, bytes.Repeat([]byte{byte(i)}, size)) {
					next = i
				}
			}
			arrived[next]++
			if arrived[next] > 2 || next > 0 && arrived[next] > arrived[next-1] {
				t.Fatalf("with TLS %v, these have arrived: %v", secure, arrived)
			}
		}
	}
}
