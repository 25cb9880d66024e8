package ingest

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
	old "github.com/eclipse/paho.mqtt.golang/packets"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// A device is the client's end of an MQTT connection, packet by packet.
type device struct {
	*testing.T
	net.Conn
}

func (s *fakeStation) connectDevice(t *testing.T) device {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go s.ServeMQTT(t.Context(), listener, s.mux.Keyring())
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(time.Minute))
	return device{t, conn}
}

func (s *fakeStation) connect5(t *testing.T) device {
	d := s.connectDevice(t)
	(&packets.Connect{ProtocolName: "MQTT", ProtocolVersion: 5, CleanStart: true, Properties: &packets.Properties{}}).WriteTo(d)
	if p := expect5[*packets.Connack](d); p.ReasonCode != 0 || p.Properties.AssignedClientID == "" {
		t.Fatal(p)
	}
	return d
}

func (s *fakeStation) connect3(t *testing.T) device {
	d := s.connectDevice(t)
	(&old.ConnectPacket{FixedHeader: old.FixedHeader{MessageType: old.Connect}, ProtocolName: "MQTT", ProtocolVersion: 4, CleanSession: true}).Write(d)
	if p := expect3[*old.ConnackPacket](d); p.ReturnCode != 0 {
		t.Fatal(p)
	}
	return d
}

func expect5[P packets.Packet](d device) P {
	d.Helper()
	packet, err := packets.ReadPacket(d)
	if err != nil {
		d.Fatal(err)
	}
	return packet.Content.(P)
}

func expect3[P old.ControlPacket](d device) P {
	d.Helper()
	packet, err := old.ReadPacket(d)
	if err != nil {
		d.Fatal(err)
	}
	return packet.(P)
}

func (d device) publish3(id uint16, payload string) {
	(&old.PublishPacket{FixedHeader: old.FixedHeader{MessageType: old.Publish, Qos: 1}, TopicName: ReadingsTopic, MessageID: id, Payload: []byte(payload)}).Write(d)
}

func (d device) expectHangUp() {
	d.Helper()
	if rest, _ := io.ReadAll(d); len(rest) > 0 {
		d.Errorf("got % x before the end", rest)
	}
}

func TestMQTT5AcknowledgesInOrderWithTheReason(t *testing.T) {
	cases := []struct {
		topic, payload string
		code           byte
		reason         string
	}{
		{ReadingsTopic, goodJSON, 0x00, ""},
		{ReadingsTopic + "/bus/7", body(goodJSON, goodJSON), 0x00, ""},
		{ReadingsTopic, with("90817", "1"), 0x83, "late"},
		{ReadingsTopic, with("13.88", "200"), 0x99, "invalid: speed_mps"},
		{ReadingsTopic, body(with("90817", "1"), with("90817", "4"), goodJSON), 0x97, "unknown (index 1; 1 of 3 saved)"},
		{ReadingsTopic, body(with("90817", "1"), with("90817", "6"), goodJSON), 0x97, "shed (index 1; 1 of 3 saved)"},
		{ReadingsTopic, "{", 0x99, "malformed JSON"},
		{"gridline/readingsx", goodJSON, 0x90, "publish to"},
	}
	s := newStation()
	s.hold()
	d := s.connect5(t)
	for i, c := range cases {
		(&packets.Publish{PacketID: uint16(i + 1), QoS: 1, Topic: c.topic, Payload: []byte(c.payload)}).WriteTo(d)
	}
	s.awaitOffered(t, 7)
	(&packets.Pingreq{}).WriteTo(d)
	expect5[*packets.Pingresp](d) // and no acknowledgement before it, since nothing is saved yet
	s.release()
	for i, c := range cases {
		if p := expect5[*packets.Puback](d); int(p.PacketID) != i+1 || p.ReasonCode != c.code || !strings.HasPrefix(p.Properties.ReasonString, c.reason) {
			t.Errorf("%s: %v", c.payload, p)
		}
	}
}

func TestMQTTCompletesQoS2(t *testing.T) {
	d := newStation().connect5(t)
	(&packets.Publish{PacketID: 9, QoS: 2, Topic: ReadingsTopic, Payload: []byte(goodJSON)}).WriteTo(d)
	received := expect5[*packets.Pubrec](d)
	(&packets.Pubrel{PacketID: 9}).WriteTo(d)
	if completed := expect5[*packets.Pubcomp](d); received.ReasonCode != 0 || completed.PacketID != 9 {
		t.Error(received, completed)
	}
}

func TestMQTT3HangsUpRatherThanAcknowledgeWhatIsNotSaved(t *testing.T) {
	s := newStation()
	s.hold()
	d := s.connect3(t)
	d.publish3(1, goodJSON)
	d.publish3(2, with("90817", "1"))
	d.publish3(3, goodJSON)
	s.awaitOffered(t, 3)
	s.release()
	if p := expect3[*old.PubackPacket](d); p.MessageID != 1 {
		t.Error(p)
	}
	d.expectHangUp()
	s.await(t, "all memory was released", func() bool { return s.bodies.TryAcquire(maxBodiesBytes) })
}

func TestMQTT3TellsASubscriberOfARefusalAndDoesNotAcknowledgeIt(t *testing.T) {
	for vehicle, status := range map[string]string{"1": "late", "4": "unknown"} {
		d := newStation().connect3(t)
		(&old.SubscribePacket{FixedHeader: old.FixedHeader{MessageType: old.Subscribe, Qos: 1}, MessageID: 1, Topics: []string{"#", RefusalsTopic}, Qoss: []byte{0, 1}}).Write(d)
		if p := expect3[*old.SubackPacket](d); !bytes.Equal(p.ReturnCodes, []byte{0x80, 0}) {
			t.Error(p)
		}
		d.publishTo(ReadingsTopic, 0, with("90817", vehicle))
		expect3[*old.PublishPacket](d) // and with QoS 0 the connection goes on

		d.publish3(2, with("90817", vehicle))
		want := `{"packet_id":2,"topic":"gridline/readings","saved":0,"others":[{"index":0,"status":"` + status + `"}]}`
		if p := expect3[*old.PublishPacket](d); string(p.Payload) != want {
			t.Errorf("got %s", p.Payload)
		}
		if p, err := old.ReadPacket(d); err != io.EOF {
			t.Errorf("after the refusal of a reading that is %s came %v, %v", status, p, err)
		}
	}
}

func TestAMessageThatThereIsNoTimeToDecodeIsRefusedAsShed(t *testing.T) {
	s := newStation()
	s.noTime.Store(true)
	d := s.connect3(t)
	(&old.SubscribePacket{FixedHeader: old.FixedHeader{MessageType: old.Subscribe, Qos: 1}, MessageID: 1, Topics: []string{RefusalsTopic}, Qoss: []byte{0}}).Write(d)
	expect3[*old.SubackPacket](d)
	d.publish3(2, goodJSON)
	if p := expect3[*old.PublishPacket](d); !bytes.Contains(p.Payload, []byte(`"saved":0,"others":[{"index":0,"status":"shed"`)) {
		t.Errorf("got %s", p.Payload)
	}
}

func TestNoTopicIsLoggedSinceItMayNameAVehicle(t *testing.T) {
	for _, connect := range []func(*fakeStation, *testing.T) device{(*fakeStation).connect3, (*fakeStation).connectBridge} {
		s, log := newStation(), make(logLines, 1)
		s.Log = slog.New(slog.NewTextHandler(log, nil))
		connect(s, t).publishTo(ReadingsTopic+"/van-7", 1, with("13.88", "null"))
		if line := <-log; strings.Contains(line, "van-7") {
			t.Error(line)
		}
	}
}

func (s *fakeStation) connectBridge(t *testing.T) device {
	d := s.connectDevice(t)
	(&old.ConnectPacket{FixedHeader: old.FixedHeader{MessageType: old.Connect}, ProtocolName: "MQTT", ProtocolVersion: 4 | bridgeFlag}).Write(d)
	if p := expect3[*old.ConnackPacket](d); p.ReturnCode != 0 {
		t.Fatal(p)
	}
	return d
}

func (d device) publishTo(topic string, qos byte, payload string) {
	(&old.PublishPacket{FixedHeader: old.FixedHeader{MessageType: old.Publish, Qos: qos}, TopicName: topic, MessageID: 1, Payload: []byte(payload)}).Write(d)
}

type logLines chan string

func (l logLines) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}

func TestABridgeThatCannotBeToldOfARefusalGetsNoAcknowledgement(t *testing.T) {
	for _, topic := range []string{ReadingsTopic, "fleet/bus"} {
		for qos := byte(1); qos <= 2; qos++ {
			s := newStation()
			log := make(logLines, 1)
			s.Log = slog.New(slog.NewTextHandler(log, nil))
			d := s.connectBridge(t)
			d.publishTo(topic, qos, with("90817", "1"))
			if n, _ := d.Read(make([]byte, 1)); n > 0 {
				t.Fatalf("a late reading on %s was acknowledged with QoS %d", topic, qos)
			}
			if line := <-log; !strings.Contains(line, "bridge_protocol_version") {
				t.Errorf("the log does not name the setting: %q", line)
			}
		}
	}
}

func TestABridgeWithQoS0IsNeverHeldUpByAMessageThatIsNotSaved(t *testing.T) {
	s := newStation()
	d := s.connectBridge(t)
	for _, payload := range []string{with("90817", "1"), with("90817", "4"), "{", goodJSON} {
		d.publishTo(ReadingsTopic, 0, payload)
	}
	d.publishTo("$SYS/broker/connection/gridline/state", 1, "1")
	expect3[*old.PubackPacket](d)
	s.awaitOffered(t, 3)
}

func TestAnOversizedMessageWithQoS0CostsABridgeNoOther(t *testing.T) {
	s := newStation()
	d := s.connectBridge(t)
	for _, padding := range []int{maxPacketBytes, 3 << 20} {
		d.publishTo(ReadingsTopic, 0, goodJSON+strings.Repeat(" ", padding))
		d.publishTo(ReadingsTopic, 0, goodJSON)
	}
	d.publishTo("$SYS/broker/connection/gridline/state", 1, "1")
	expect3[*old.PubackPacket](d)
	s.do(func(node.Now) {
		if len(s.offered) != 2 || s.invalid.Load() != 2 {
			t.Errorf("%d readings were taken, and %d counted as invalid", len(s.offered), s.invalid.Load())
		}
	})
}

func TestMessagesWithQoS0DoNotWaitForEachOther(t *testing.T) {
	s := newStation()
	s.hold()
	d := s.connect3(t)
	for range 2 * maxUnacked {
		d.publishTo(ReadingsTopic, 0, goodJSON)
	}
	(&old.PingreqPacket{FixedHeader: old.FixedHeader{MessageType: old.Pingreq}}).Write(d)
	d.SetDeadline(time.Now().Add(limits.AckTimeout / 2)) // after which the first would be given up
	expect3[*old.PingrespPacket](d)
}

// Some clients take the acknowledgement of their last message for that of all, and leave.
func TestAMessageThatWaitsLongIsOvertakenButNotByTheNewest(t *testing.T) {
	s := newStation()
	s.maxHoldUp = time.Millisecond
	s.hold()
	d := s.connect3(t)
	d.publish3(1, goodJSON)
	s.awaitOffered(t, 1)
	s.do(func(node.Now) { s.holding = false })
	d.publish3(2, goodJSON)
	d.publish3(3, goodJSON)
	first := expect3[*old.PubackPacket](d)
	time.Sleep(50 * time.Millisecond) // in which the third would be acknowledged
	s.release()
	second, third := expect3[*old.PubackPacket](d), expect3[*old.PubackPacket](d)
	if first.MessageID != 2 || second.MessageID != 1 || third.MessageID != 3 {
		t.Error(first, second, third)
	}
}

func TestAMessageIsOvertakenOnlyOnceItHasWaitedAsLongAsIsDocumented(t *testing.T) {
	s := newStation()
	s.maxHoldUp = New(s.do, s).maxHoldUp
	s.hold()
	defer s.release()
	d, sent := s.connect3(t), time.Now()
	d.publish3(1, goodJSON)
	s.awaitOffered(t, 1)
	s.do(func(node.Now) { s.holding = false })
	d.publish3(2, goodJSON)
	d.publish3(3, goodJSON)
	if ack := expect3[*old.PubackPacket](d); ack.MessageID != 2 || time.Since(sent) < 400*time.Millisecond {
		t.Errorf("message %d is acknowledged after %v", ack.MessageID, time.Since(sent))
	}
}

func TestMQTTRefusesAnOversizedPacketUnread(t *testing.T) {
	d := newStation().connect5(t)
	d.Write([]byte{0x32, 0xff, 0xff, 0xff, 0x7f})
	if p := expect5[*packets.Disconnect](d); p.ReasonCode != packets.DisconnectPacketTooLarge {
		t.Error(p)
	}
}

func FuzzAnyMQTTConversationEndsAndReleasesItsMemory(f *testing.F) {
	var b bytes.Buffer
	(&packets.Connect{ProtocolName: "MQTT", ProtocolVersion: 5, Properties: &packets.Properties{}}).WriteTo(&b)
	(&packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: RefusalsTopic}}}).WriteTo(&b)
	(&packets.Publish{PacketID: 2, QoS: 1, Topic: ReadingsTopic, Payload: []byte(with("90817", "1"))}).WriteTo(&b)
	f.Add(b.Bytes())
	f.Add([]byte("\x10\x0c\x00\x04MQTT\x04\x02\x00\x00\x00\x00" + "\x34\x17\x00\x11gridline/readings\x00\x01{}" + "\x62\x02\x00\x01\xc0\x00\xe0\x00"))
	f.Fuzz(func(t *testing.T, b []byte) {
		s := newStation()
		d := s.connectDevice(t)
		d.Write(b)
		d.Conn.(*net.TCPConn).CloseWrite()
		if _, err := io.Copy(io.Discard, d); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("it did not end")
		}
		s.await(t, "all memory was released", func() bool { return s.open.Load() == 0 && s.bodies.TryAcquire(maxBodiesBytes) })
	})
}

func TestWhatIsWrongWithMessagesThatGetNoReplyIsCountedAndLogged(t *testing.T) {
	s := newStation()
	var log bytes.Buffer
	s.Log = slog.New(slog.NewTextHandler(&log, nil))
	d := s.connect5(t)
	numbered, standing := with(`"90817"`, "90817"), with("13.88", `0, "heading_deg": -1`)
	for _, p := range []*packets.Publish{
		{Topic: ReadingsTopic, Payload: []byte(body(numbered, numbered))},
		{Topic: ReadingsTopic, Payload: []byte("52.1,5.1")},
		{Topic: "fleet/van-1", Payload: []byte(goodJSON)},
		{Topic: ReadingsTopic, Payload: []byte(standing), QoS: 1, PacketID: 1},
	} {
		p.Properties = &packets.Properties{}
		p.WriteTo(d)
	}
	if ack := expect5[*packets.Puback](d); ack.ReasonCode != packets.PubackSuccess {
		t.Errorf("a phone that stands, and so has no heading, got %v", ack)
	}
	s.do(func(node.Now) {
		if s.invalid.Load() != 4 || strings.Count(log.String(), "\n") != 1 || !strings.Contains(log.String(), "vehicle: must be a string") {
			t.Errorf("%d were counted as invalid, and the log has: %s", s.invalid.Load(), &log)
		}
	})
}

func TestAMessagesHeadingOfMinusOneIsNoneHoweverItIsWritten(t *testing.T) {
	for text, valid := range map[string]bool{"-1": true, "-1.00": true, "-1e0": true, "-10E-1": true, "-2": false, `"-1"`: false} {
		readings, _ := Decode([]byte(with("13.88", `0, "heading_deg": `+text)))
		if len(readings) == 1 != valid || valid && readings[0].Attributes.Heading() != reading.NoHeading {
			t.Errorf("%s gives %+v", text, readings)
		}
	}
}
