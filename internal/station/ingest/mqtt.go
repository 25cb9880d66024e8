package ingest

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"golang.org/x/sync/semaphore"

	"github.com/gridline/gridline/internal/platform/access"
)

// A station speaks MQTT, but is no broker: it passes no message on and remembers no session.
// It needs none even for QoS 2, because a reading that is sent twice counts once anyway.
const (
	// ReadingsTopic, and every topic below it, takes readings.
	ReadingsTopic = "gridline/readings"
	// RefusalsTopic is the one topic that can be subscribed to. It carries a connection's own refusals.
	RefusalsTopic = "gridline/refusals"

	maxMQTTClients   = 1 << 14
	maxPacketBytes   = 256 << 10
	maxConnectBytes  = 8 << 10
	maxUnacked       = 256  // messages on one connection; it is not read beyond that
	maxBridgeUnacked = 8192 // a bridge carries a whole fleet
	// An ack may overtake that of a message which has waited this long, as one does whose clock is fast or whose group is down.
	// Up to maxOvertaken such messages do not count as unacked.
	maxHoldUp    = 400 * time.Millisecond
	maxOvertaken = 8192

	connectTimeout = 10 * time.Second
)

// ServeMQTT takes readings from MQTT clients until ctx ends. It closes the listener.
// A client gives its token as the password.
func (s *Server) ServeMQTT(ctx context.Context, listener net.Listener, keyring *access.Keyring) {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	// Tokens must meet their own limit first, which is fair. At this one nobody is heard.
	clients := semaphore.NewWeighted(int64(max(maxMQTTClients, keyring.MostConnections()+maxMQTTClients/4)))
	var unauthenticated access.Unauthenticated
	for clients.Acquire(ctx, 1) == nil {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // such as too many open files
			clients.Release(1)
			time.Sleep(100 * time.Millisecond)
			continue
		}
		go func() {
			defer clients.Release(1)
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			defer conn.Close()
			c := &mqttClient{server: s, conn: conn, in: bufio.NewReaderSize(conn, 1024), out: bufio.NewWriterSize(conn, 256)}
			c.leave = unauthenticated.Add(access.SocketOf(conn))
			defer func() { c.leave() }()
			if c.connect(ctx, keyring) == nil {
				c.run()
			}
		}()
	}
}

// An mqttClient is one connection. One goroutine reads it, and another acknowledges its messages.
type mqttClient struct {
	server *Server
	conn   net.Conn
	in     *bufio.Reader
	leave  func() // releases its place among the unauthenticated connections, or later in its token's quota

	// Fixed by the CONNECT.
	principal     *access.Principal
	client        *access.Conn
	version       byte
	bridge        bool          // it is a broker that forwards its own clients' messages
	idleTimeout   time.Duration // after which the client counts as gone; 0 for never
	maxPacketSize int           // the largest that the client accepts
	wantsReasons  bool

	subscribed bool // to RefusalsTopic; only the reading goroutine uses it

	changed chan struct{} // tells sendAcks that a message has arrived, or that one which was overtaken is finished

	mu  sync.Mutex
	out *bufio.Writer
}

func (c *mqttClient) run() {
	limit := maxUnacked
	if c.bridge {
		limit = maxBridgeUnacked
	}
	messages := make(chan *message, limit)
	c.changed = make(chan struct{}, 1)
	var acking sync.WaitGroup
	acking.Go(func() { c.sendAcks(messages) })
	var err error
	for err == nil {
		err = c.next(messages)
	}
	close(messages)
	acking.Wait()
	if reason, ok := errors.AsType[violation](err); ok {
		c.sendNow(&packets.Disconnect{ReasonCode: byte(reason)})
	}
}

// A violation ends a connection. It is the reason code of the DISCONNECT.
type violation byte

func (violation) Error() string { return "the client broke the protocol" }

func (c *mqttClient) connect(ctx context.Context, keyring *access.Keyring) error {
	_ = c.conn.SetDeadline(time.Now().Add(connectTimeout))
	b, _, err := readPacket(c.in, c.in, maxConnectBytes) // an unauthenticated client gets none of the memory budget
	if err != nil {
		return err
	}
	version := versionOf(b)
	c.bridge = version&bridgeFlag != 0
	if c.version = version &^ bridgeFlag; c.version < mqtt31 || c.version > mqtt5 {
		c.sendNow(&packets.Connack{ReasonCode: unacceptableVersion})
		return violation(packets.DisconnectProtocolError)
	}
	p, err := decodePacket(b, c.version)
	hello, ok := p.(*packets.Connect)
	if err != nil || !ok {
		return violation(packets.DisconnectProtocolError)
	}
	if refusal, refused := errors.AsType[*access.Refusal](c.admit(ctx, keyring, string(hello.Password))); refused {
		c.sendNow(&packets.Connack{ReasonCode: connectRefusal(refusal.Status, c.version), Properties: &packets.Properties{ReasonString: refusal.Detail}})
		return refusal
	}
	c.idleTimeout = time.Duration(hello.KeepAlive) * 1500 * time.Millisecond
	c.maxPacketSize = 1 << 28
	c.wantsReasons = true
	if size := hello.Properties.MaximumPacketSize; size != nil {
		c.maxPacketSize = int(*size)
	}
	if wanted := hello.Properties.RequestProblemInfo; wanted != nil {
		c.wantsReasons = *wanted != 0
	}
	properties := &packets.Properties{
		ReceiveMaximum: new(uint16(maxUnacked)), MaximumPacketSize: new(uint32(maxPacketBytes)), SessionExpiryInterval: new(uint32(0)),
		WildcardSubAvailable: new(byte(0)), SubIDAvailable: new(byte(0)), SharedSubAvailable: new(byte(0)),
	}
	if hello.ClientID == "" {
		properties.AssignedClientID = rand.Text()
	}
	c.sendNow(&packets.Connack{Properties: properties})
	return nil
}

func (c *mqttClient) admit(ctx context.Context, keyring *access.Keyring, token string) (err error) {
	if c.principal, err = keyring.Find(ctx, token); err != nil {
		return err
	}
	if err := c.principal.Admit(access.Send); err != nil {
		return err
	}
	c.client = access.NewConn(access.SocketOf(c.conn))
	leave, err := c.principal.Connect(c.client)
	if err == nil {
		c.leave()
		c.leave = leave
	}
	return err
}

// next handles one packet. An error ends the connection.
func (c *mqttClient) next(messages chan<- *message) error {
	var deadline time.Time
	if c.idleTimeout > 0 {
		deadline = time.Now().Add(c.idleTimeout)
	}
	_ = c.conn.SetReadDeadline(deadline)
	if _, err := c.in.Peek(1); err != nil {
		return err
	}
	c.principal.ThrottleInput(c.client, 0) // before the packet takes any memory
	_ = c.conn.SetReadDeadline(time.Now().Add(senderTimeout))
	memory := &reservation{server: c.server, principal: c.principal}
	p, err := c.read(memory)
	if publish, ok := p.(*packets.Publish); ok {
		if c.cannotBeRefused(publish) {
			memory.release()
			c.logRefusedBridge(publish)
			return violation(packets.DisconnectQoSNotSupported)
		}
		if publish.QoS == 0 && !c.subscribed {
			c.takeWithoutReply(publish, memory)
		} else {
			messages <- c.take(publish, memory)
			c.wakeAcks()
		}
		return nil
	}
	memory.release()
	switch p := p.(type) {
	case nil:
		return err
	case *packets.Pingreq:
		c.sendNow(&packets.Pingresp{})
	case *packets.Pubrel:
		c.sendNow(&packets.Pubcomp{PacketID: p.PacketID})
	case *packets.Subscribe:
		c.subscribe(p)
	case *packets.Unsubscribe:
		c.subscribed = c.subscribed && !slices.Contains(p.Topics, RefusalsTopic)
		c.sendNow(&packets.Unsuback{PacketID: p.PacketID, Reasons: make([]byte, len(p.Topics))})
	case *packets.Disconnect:
		return net.ErrClosed
	default:
		return violation(packets.DisconnectProtocolError)
	}
	return nil
}

func (c *mqttClient) read(memory *reservation) (packets.Packet, error) {
	b, length, err := readPacket(c.in, reservingReader{memory, c.in}, maxPacketBytes)
	if err == errOverloaded {
		c.principal.ChargeInput(int(length))
		memory.noteUnread(err, int64(length))
		return nil, violation(packets.DisconnectServerBusy)
	}
	if err != nil {
		return nil, err
	}
	c.principal.ChargeInput(batchBytes + len(b))
	return decodePacket(b, c.version)
}

func (c *mqttClient) subscribe(p *packets.Subscribe) {
	reply := &packets.Suback{PacketID: p.PacketID}
	for _, s := range p.Subscriptions {
		if s.Topic == RefusalsTopic {
			c.subscribed = true
			reply.Reasons = append(reply.Reasons, packets.SubackGrantedQoS0)
		} else {
			reply.Reasons = append(reply.Reasons, packets.SubackUnspecifiederror)
		}
	}
	c.sendNow(reply)
}

func takesReadings(topic string) bool {
	return topic == ReadingsTopic || strings.HasPrefix(topic, ReadingsTopic+"/")
}

// send buffers a packet. It reports false if that is larger than the client takes.
func (c *mqttClient) send(p packets.Packet) bool {
	b := encodePacket(p, c.version)
	if c.maxPacketSize > 0 && len(b) > c.maxPacketSize {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(b) > c.out.Available() {
		_ = c.conn.SetWriteDeadline(time.Now().Add(senderTimeout))
	}
	c.out.Write(b) // an error is kept for Flush
	return true
}

func (c *mqttClient) flush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	_ = c.conn.SetWriteDeadline(time.Now().Add(senderTimeout))
	if c.out.Flush() != nil {
		c.conn.Close()
	}
}

func (c *mqttClient) sendNow(p packets.Packet) {
	c.send(p)
	c.flush()
}
