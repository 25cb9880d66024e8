package ingest

import (
	"bytes"
	"encoding/binary"
	"net/http"

	"github.com/eclipse/paho.golang/packets"
	old "github.com/eclipse/paho.mqtt.golang/packets"
)

// The rest of the package knows the packets of version 5 only. Packets of older versions are translated here.
const (
	mqtt31 = 3
	mqtt5  = 5
	// bridgeFlag is set in the version by Mosquitto, and by brokers that follow it, when they connect as a bridge.
	bridgeFlag = 0x80

	unacceptableVersion = old.ErrRefusedBadProtocolVersion
)

// cutPacket returns the packet at the start of b, and the part of it after the fixed header, or nil if it is not complete.
// It checks the length first, since the codecs would allocate any length that is claimed.
func cutPacket(b []byte, limit uint64) (packet, body []byte, err error) {
	const longestHeader = 5
	if len(b) < 2 {
		return nil, nil, nil
	}
	length, n := binary.Uvarint(b[1:min(len(b), longestHeader)])
	switch end := 1 + n + int(length); {
	case n == 0 && len(b) >= longestHeader:
		return nil, nil, violation(packets.DisconnectMalformedPacket)
	case length > limit:
		return nil, nil, violation(packets.DisconnectPacketTooLarge)
	case n == 0 || len(b) < end:
		return nil, nil, nil
	default:
		return b[:end], b[1+n : end], nil
	}
}

// A publish is what a station needs of a PUBLISH. Its slices are good only until the next read.
type publish struct {
	id             uint16
	qos            byte
	topic, payload []byte
}

// plainPublish decodes a PUBLISH that has no properties, and reports false for anything else. The codecs allocate a dozen times for each.
func plainPublish(first byte, body []byte, version byte) (p publish, ok bool) {
	p.qos = first >> 1 & 3
	if first>>4 != packets.PUBLISH || p.qos == 3 || len(body) < 2 {
		return p, false
	}
	end := 2 + int(binary.BigEndian.Uint16(body))
	if len(body) < end+3 {
		return p, false
	}
	p.topic, p.payload = body[2:end], body[end:]
	if p.qos > 0 {
		p.id, p.payload = binary.BigEndian.Uint16(p.payload), p.payload[2:]
	}
	ok = true
	if version == mqtt5 {
		p.payload, ok = p.payload[1:], p.payload[0] == 0
	}
	return p, ok
}

// appendSuccess appends the PUBACK or PUBREC of a message that was saved, which is the same in all versions.
func appendSuccess(b []byte, qos byte, id uint16) []byte {
	return binary.BigEndian.AppendUint16(append(b, (packets.PUBACK+qos-1)<<4, 2), id)
}

// connectRefusal is the code of a CONNACK that says the same as an HTTP status.
func connectRefusal(status int, version byte) byte {
	code, oldCode := byte(packets.ConnackServerUnavailable), byte(old.ErrRefusedServerUnavailable)
	switch status {
	case http.StatusUnauthorized:
		code, oldCode = packets.ConnackBadUsernameOrPassword, old.ErrRefusedBadUsernameOrPassword
	case http.StatusForbidden:
		code, oldCode = packets.ConnackNotAuthorized, old.ErrRefusedNotAuthorised
	case http.StatusTooManyRequests:
		code = packets.ConnackQuotaExceeded
	}
	if version < mqtt5 {
		return oldCode
	}
	return code
}

// versionOf finds the version in a CONNECT, just after the protocol's name. It returns 0 for anything else.
func versionOf(packet []byte) byte {
	_, n := binary.Uvarint(packet[1:])
	for _, name := range []string{"\x00\x04MQTT", "\x00\x06MQIsdp"} {
		if rest, ok := bytes.CutPrefix(packet[1+n:], []byte(name)); ok && len(rest) > 0 && packet[0]>>4 == packets.CONNECT {
			return rest[0]
		}
	}
	return 0
}

func decodePacket(b []byte, version byte) (p packets.Packet, err error) {
	// The codecs were written for clients, which trust their server, and may panic on a malformed packet.
	defer func() {
		if recover() != nil || err != nil {
			p, err = nil, violation(packets.DisconnectMalformedPacket)
		}
	}()
	if b[0]>>4 == packets.PUBLISH && b[0]>>1&3 == 3 {
		return nil, violation(packets.DisconnectMalformedPacket) // there is no QoS 3
	}
	if version < mqtt5 {
		packet, err := old.ReadPacket(bytes.NewReader(b))
		return fromOld(packet), err
	}
	packet, err := packets.ReadPacket(bytes.NewReader(b))
	if err != nil {
		return nil, err
	}
	return packet.Content, nil
}

func fromOld(p old.ControlPacket) packets.Packet {
	switch p := p.(type) {
	case *old.ConnectPacket:
		return &packets.Connect{ClientID: p.ClientIdentifier, KeepAlive: p.Keepalive, Username: p.Username, Password: p.Password, Properties: &packets.Properties{}}
	case *old.PublishPacket:
		return &packets.Publish{PacketID: p.MessageID, QoS: p.Qos, Topic: p.TopicName, Payload: p.Payload}
	case *old.PubrelPacket:
		return &packets.Pubrel{PacketID: p.MessageID}
	case *old.SubscribePacket:
		subscribe := &packets.Subscribe{PacketID: p.MessageID}
		for _, topic := range p.Topics {
			subscribe.Subscriptions = append(subscribe.Subscriptions, packets.SubOptions{Topic: topic})
		}
		return subscribe
	case *old.UnsubscribePacket:
		return &packets.Unsubscribe{PacketID: p.MessageID, Topics: p.Topics}
	case *old.PingreqPacket:
		return &packets.Pingreq{}
	}
	return &packets.Disconnect{} // or a packet that no client may send, which comes to the same
}

// encodePacket returns nothing for a packet that the version does not have.
func encodePacket(p packets.Packet, version byte) []byte {
	var b bytes.Buffer
	if version == mqtt5 {
		_, _ = p.WriteTo(&b)
	} else if packet := toOld(p); packet != nil {
		_ = packet.Write(&b)
	}
	return b.Bytes()
}

func toOld(p packets.Packet) old.ControlPacket {
	header := func(kind byte) old.FixedHeader { return old.FixedHeader{MessageType: kind} }
	switch p := p.(type) {
	case *packets.Connack:
		return &old.ConnackPacket{FixedHeader: header(old.Connack), ReturnCode: p.ReasonCode}
	case *packets.Publish:
		return &old.PublishPacket{FixedHeader: header(old.Publish), TopicName: p.Topic, Payload: p.Payload}
	case *packets.Puback:
		return &old.PubackPacket{FixedHeader: header(old.Puback), MessageID: p.PacketID}
	case *packets.Pubrec:
		return &old.PubrecPacket{FixedHeader: header(old.Pubrec), MessageID: p.PacketID}
	case *packets.Pubcomp:
		return &old.PubcompPacket{FixedHeader: header(old.Pubcomp), MessageID: p.PacketID}
	case *packets.Suback:
		return &old.SubackPacket{FixedHeader: header(old.Suback), MessageID: p.PacketID, ReturnCodes: p.Reasons}
	case *packets.Unsuback:
		return &old.UnsubackPacket{FixedHeader: header(old.Unsuback), MessageID: p.PacketID}
	case *packets.Pingresp:
		return &old.PingrespPacket{FixedHeader: header(old.Pingresp)}
	}
	return nil
}
