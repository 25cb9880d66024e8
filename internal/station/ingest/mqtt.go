package ingest

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/gridline/gridline/internal/platform/access"
)

// A station speaks MQTT, but is no broker: it passes no message on and remembers no session. It needs
// no session even for QoS 2, because a reading that is sent twice counts once anyway.
const (
	// ReadingsTopic, and every topic below it, takes readings.
	ReadingsTopic = "gridline/readings"
	// RefusalsTopic is the one topic that can be subscribed to. It carries a connection's own refusals.
	RefusalsTopic = "gridline/refusals"

	maxPacketBytes   = 256 << 10
	maxConnectBytes  = 8 << 10
	maxUnacked       = 256  // the most messages of one connection that wait for acks; it is not read beyond that
	maxBridgeUnacked = 8192 // a bridge carries a whole fleet
	// A message's ack may overtake that of an earlier message which has waited for maxHoldUp, as one does whose clock is fast or
	// whose group is down. Up to maxOvertaken overtaken messages do not count towards maxUnacked.
	maxHoldUp    = 400 * time.Millisecond
	maxOvertaken = 8192

	// A connection is not read while maxUnread bytes of replies wait for its sender to read them.
	maxUnread = 64 << 10

	connectTimeout = 10 * time.Second
)

// ServeMQTT takes readings from MQTT clients until ctx ends. It closes the listener.
// A client gives its token as the password.
func (s *Server) ServeMQTT(ctx context.Context, listener net.Listener, keyring *access.Keyring) {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	defer s.closeMQTT()
	var unauthenticated access.Unauthenticated
	for {
		from, err := listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			s.acceptLog.Do(func() {
				s.Log.Error("cannot take more MQTT connections: each needs an open file, so check ulimit -Hn", "error", err)
			})
			time.Sleep(100 * time.Millisecond)
		case !s.reserve():
			access.SocketOf(from).Close()
		default:
			go func() {
				socket := access.SocketOf(from)
				defer socket.Close()
				defer unauthenticated.Add(socket)()
				if c := s.newMQTTClient(); c.connect(ctx, from, keyring) == nil {
					s.adopt(&c.conn)
				} else {
					s.open.Add(-1)
				}
			}()
			runtime.Gosched() // When a whole fleet connects, its handshakes then wait in the system's queue, and not ahead of the station's rounds.
		}
	}
}

func (s *Server) closeMQTT() {
	s.serving.Lock()
	defer s.serving.Unlock()
	for c := range s.timed {
		if _, ok := c.protocol.(*mqttClient); ok {
			s.drop(c)
		}
	}
}

// An mqttClient is one connection. It has a goroutine only until its CONNECT is answered.
type mqttClient struct {
	conn
	acks

	// Fixed by the CONNECT.
	address       netip.AddrPort
	version       byte
	bridge        bool // it is a broker that forwards its own clients' messages
	wantsReasons  bool
	maxPacketSize int // the largest that the client accepts

	skipping   int       // bytes of an oversized message that are still to come
	subscribed bool      // to RefusalsTopic
	violation  violation // if not 0, the client is told of it after its last ack
}

func (s *Server) newMQTTClient() *mqttClient {
	c := new(mqttClient)
	c.server, c.protocol, c.partTimeout, c.leave = s, c, senderTimeout, func() {}
	return c
}

// A violation ends a connection. It is the reason code of the DISCONNECT.
type violation byte

func (violation) Error() string { return "the client broke the protocol" }

// connect waits for the CONNECT, answers it, and detaches the connection. If the client is refused, the connection is left ended,
// with the reply that says so waiting to be written. After an error there is nothing to adopt.
func (c *mqttClient) connect(ctx context.Context, from net.Conn, keyring *access.Keyring) error {
	_ = from.SetDeadline(time.Now().Add(connectTimeout))
	var b, packet []byte
	for packet == nil {
		b = slices.Grow(b, 256)
		n, err := from.Read(b[len(b):cap(b)])
		b = b[:len(b)+n]
		if n > 0 {
			packet, _, err = cutPacket(b, maxConnectBytes)
		}
		if err != nil {
			return err
		}
	}
	c.in = append(c.in, b[len(packet):]...)
	c.address, _ = netip.ParseAddrPort(from.RemoteAddr().String())
	hello, err := c.decodeConnect(packet)
	if err == nil {
		c.principal, err = keyring.Find(ctx, string(hello.Password))
	}
	if err == nil {
		err = c.principal.Admit(access.Send)
	}
	if err := c.detach(from); err != nil {
		return err
	}
	if err == nil {
		err = c.accept(hello)
	}
	if refusal, refused := errors.AsType[*access.Refusal](err); refused {
		c.send(&packets.Connack{ReasonCode: connectRefusal(refusal.Status, c.version), Properties: &packets.Properties{ReasonString: refusal.Detail}})
	}
	c.ended = err != nil
	return nil
}

func (c *mqttClient) decodeConnect(packet []byte) (*packets.Connect, error) {
	version := versionOf(packet)
	c.bridge = version&bridgeFlag != 0
	c.version = version &^ bridgeFlag
	if c.version < mqtt31 || c.version > mqtt5 {
		c.send(&packets.Connack{ReasonCode: unacceptableVersion})
		return nil, violation(packets.DisconnectProtocolError)
	}
	p, _ := decodePacket(packet, c.version)
	if hello, ok := p.(*packets.Connect); ok {
		return hello, nil
	}
	return nil, violation(packets.DisconnectProtocolError)
}

// accept takes a place in the token's quota, and answers the CONNECT.
func (c *mqttClient) accept(hello *packets.Connect) error {
	leave, err := c.principal.ConnectPolled(&c.conn)
	if err != nil {
		return err
	}
	c.leave = leave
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
	c.send(&packets.Connack{Properties: properties})
	return nil
}

func (c *mqttClient) take(b []byte, h *harvest) []byte {
	for {
		skipped := min(c.skipping, len(b))
		b, c.skipping = b[skipped:], c.skipping-skipped
		packet, body, missing, err := c.cut(b)
		if packet != nil {
			c.stalled = packet[0]>>4 == packets.PUBLISH && c.hasMostUnacked()
			if c.stalled {
				return b
			}
			c.principal.ChargeInput(batchBytes)
			c.skipping = missing
			err = c.handle(packet, body, h)
		}
		c.ended = err != nil
		if c.ended {
			c.violation, _ = err.(violation)
		}
		b = b[len(packet):]
		if packet == nil || c.ended {
			return b
		}
	}
}

// cut is cutPacket, except that for an oversized message with QoS 0 it returns the message's start, and how many bytes are still to come. Before version
// 5 a client cannot be told the limit, and hanging up on a bridge for one device's message would lose all the other devices' messages.
func (c *mqttClient) cut(b []byte) (packet, body []byte, missing int, err error) {
	packet, body, err = cutPacket(b, maxPacketBytes)
	if err != violation(packets.DisconnectPacketTooLarge) || c.version == mqtt5 || b[0]>>4 != packets.PUBLISH || b[0]>>1&3 != 0 {
		return packet, body, 0, err
	}
	const start = 65 << 10 // long enough for any topic
	if len(b) < start {
		return nil, nil, 0, nil
	}
	length, n := binary.Uvarint(b[1:])
	return b[:start], b[1+n : start], 1 + n + int(length) - start, nil
}

// handle acts on one packet. An error ends the connection.
func (c *mqttClient) handle(packet, body []byte, h *harvest) error {
	if p, ok := plainPublish(packet[0], body, c.version); ok {
		return c.publish(p, h)
	}
	p, err := decodePacket(packet, c.version)
	switch p := p.(type) {
	case nil:
		return err
	case *packets.Publish:
		return c.publish(publish{p.PacketID, p.QoS, []byte(p.Topic), p.Payload}, h)
	case *packets.Pingreq:
		c.send(&packets.Pingresp{})
	case *packets.Pubrel:
		c.send(&packets.Pubcomp{PacketID: p.PacketID})
	case *packets.Subscribe:
		c.subscribe(p)
	case *packets.Unsubscribe:
		c.subscribed = c.subscribed && !slices.Contains(p.Topics, RefusalsTopic)
		c.send(&packets.Unsuback{PacketID: p.PacketID, Reasons: make([]byte, len(p.Topics))})
	case *packets.Disconnect:
		return net.ErrClosed
	default:
		return violation(packets.DisconnectProtocolError)
	}
	return nil
}

func (c *mqttClient) full() bool {
	return c.stalled && c.hasMostUnacked() || len(c.out)+c.writing > maxUnread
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
	c.send(reply)
}

func takesReadings(topic []byte) bool {
	rest, ok := bytes.CutPrefix(topic, []byte(ReadingsTopic))
	return ok && (len(rest) == 0 || rest[0] == '/')
}

// send adds a packet to the replies. It reports false if that is larger than the client takes.
func (c *mqttClient) send(p packets.Packet) bool {
	b := encodePacket(p, c.version)
	if c.maxPacketSize > 0 && len(b) > c.maxPacketSize {
		return false
	}
	c.replies = append(c.replies, b...)
	return true
}
