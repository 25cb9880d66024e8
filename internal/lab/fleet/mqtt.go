package fleet

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/limits"
)

// A device is a connection of MQTT 5, which publishes with QoS 1. It never connects again.
type device struct {
	net.Conn
	writing sync.Mutex

	mu         sync.Mutex
	id         uint16
	unanswered map[uint16]published // nil once the connection has broken
}

type published struct {
	readings int
	settled  func([]client.ReadingStatus)
}

func dialMQTT(ctx context.Context, f *Fleet, address string, number int) (*device, error) {
	dial := dialer(address, number).DialContext
	if f.TLS != nil {
		dial = (&tls.Dialer{NetDialer: dialer(address, number), Config: f.TLS}).DialContext
	}
	conn, err := dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	d, in := &device{Conn: conn, unanswered: map[uint16]published{}}, bufio.NewReaderSize(conn, 256)
	d.write(&packets.Connect{ProtocolName: "MQTT", ProtocolVersion: 5, ClientID: fmt.Sprint(number), KeepAlive: 600, PasswordFlag: true, Password: []byte(f.Token), Properties: &packets.Properties{}})
	reply, err := packets.ReadPacket(in)
	if err == nil {
		if ack, ok := reply.Content.(*packets.Connack); !ok || ack.ReasonCode != 0 {
			err = errors.New(reply.String())
		}
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("MQTT connection %d: %w", number, err)
	}
	if f.Vehicles == 0 { // An ack has only one status.
		d.write(&packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: "gridline/refusals"}}})
	}
	go d.readAcks(in)
	return d, nil
}

func (d *device) write(p packets.Packet) {
	var b bytes.Buffer
	_, _ = p.WriteTo(&b)
	d.writing.Lock()
	defer d.writing.Unlock()
	if _, err := d.Write(b.Bytes()); err != nil {
		d.Close()
	}
}

func (d *device) send(readings []client.Reading, settled func([]client.ReadingStatus)) {
	id, ok := d.number(published{len(readings), settled})
	p := &packets.Publish{PacketID: id, QoS: 1, Topic: "gridline/readings"}
	switch {
	case !ok:
		settled(all(client.Shed, len(readings)))
	case len(readings) == 1:
		p.Payload = appendReading(make([]byte, 0, 128), readings[0])
		d.write(p)
	default:
		go func() { // The write may have to wait.
			p.Payload = appendList(make([]byte, 0, 128*len(readings)), readings)
			d.write(p)
		}()
	}
}

func (d *device) number(p published) (id uint16, ok bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.unanswered == nil || len(d.unanswered) >= mostUnanswered {
		return 0, false
	}
	_ = d.SetReadDeadline(time.Now().Add(limits.AckTimeout))
	d.id = max(d.id+1, 1)
	d.unanswered[d.id] = p
	return d.id, true
}

func (d *device) readAcks(in *bufio.Reader) {
	var refusal []byte // of the message whose ack comes next
	for packet, err := packets.ReadPacket(in); err == nil; packet, err = packets.ReadPacket(in) {
		switch p := packet.Content.(type) {
		case *packets.Publish:
			refusal = p.Payload
		case *packets.Puback:
			d.mu.Lock()
			sent, ok := d.unanswered[p.PacketID]
			delete(d.unanswered, p.PacketID)
			if len(d.unanswered) == 0 {
				_ = d.SetReadDeadline(time.Time{})
			}
			d.mu.Unlock()
			if ok {
				sent.settled(statusesOfAck(p, refusal, sent.readings))
			}
			refusal = nil
		}
	}
	d.mu.Lock()
	lost := d.unanswered
	d.unanswered = nil
	d.mu.Unlock()
	for _, sent := range lost {
		sent.settled(all(client.Unknown, sent.readings))
	}
}

func statusesOfAck(ack *packets.Puback, refusal []byte, readings int) []client.ReadingStatus {
	if ack.ReasonCode == packets.PubackSuccess {
		return all(client.Saved, readings)
	}
	if statuses := statusesOf(refusal, readings); statuses != nil {
		return statuses
	}
	name, _, _ := strings.Cut(ack.Properties.ReasonString, ":")
	if strings.Contains(name, "took none of these readings") {
		return all(client.Shed, readings)
	}
	return all(statusNamed(name), readings)
}
