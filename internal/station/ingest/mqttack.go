package ingest

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/access"
)

// A message is the part of an offer that only a PUBLISH has.
type message struct {
	id          uint16
	qos         byte
	subscribed  bool // the client was subscribed to RefusalsTopic when it sent this
	bridgeState bool
	settled     bool
	topic       string       // only if it was subscribed
	memory      *reservation // nil unless it holds a topic, or what is wrong with its readings
	arrived     time.Duration
	err         error // why nothing was offered
}

// acks holds one connection's messages that wait for their acknowledgements.
type acks struct {
	queue     []*offer // in the order of their arrival
	ready     int      // how many messages in queue are settled
	overtaken int      // messages that have left the queue, and are acknowledged as soon as they are settled
	hungUp    bool     // the client has been hung up on, and gets no more acks
}

var (
	errTopic     = errors.New("publish to " + ReadingsTopic + ", or to a topic below it")
	errOversized = fmt.Errorf("the message is larger than %d KiB", maxPacketBytes>>10)
)

func (c *mqttClient) publish(p publish, h *harvest) error {
	if c.cannotBeRefused(p) {
		c.logRefusedBridge(p.qos)
		return violation(packets.DisconnectQoSNotSupported)
	}
	o := c.newOffer(batchBytes + len(p.payload))
	o.message = message{id: p.id, qos: p.qos, subscribed: c.subscribed, bridgeState: c.isBridgeState(p.topic), arrived: h.now}
	if c.subscribed && (len(p.topic) <= batchBytes || o.hold(len(p.topic))) {
		o.topic = string(p.topic)
	}
	if p.qos > 0 || c.subscribed { // Otherwise no reply is due, so the message is not queued, and holds up no other.
		o.conn, c.queue = &c.conn, append(c.queue, o)
	}
	// What is wrong with it is also logged, since most devices are not told, or do not listen.
	if o.err = c.decode(p, o, h); o.err != nil && o.err != errOverloaded && !o.bridgeState {
		c.logInvalid(o.err.Error())
	} else if len(o.invalid) > 0 {
		c.logInvalid(o.invalid[0].detail)
	}
	h.offers = append(h.offers, o)
	return nil
}

// decode adds a message's readings to the harvest.
func (c *mqttClient) decode(p publish, o *offer, h *harvest) error {
	station, guessed := c.server.station, mostReadings(len(p.payload))
	switch {
	case o.bridgeState:
		return errTopic
	case !takesReadings(p.topic):
		station.Invalid(1)
		return errTopic
	case c.skipping > 0:
		station.Invalid(1)
		return errOversized
	case !station.MayDecode(guessed):
		if h.refused == nil {
			h.refused = map[access.Digest]int{}
		}
		h.refused[o.principal.Digest()] += guessed
		return errOverloaded
	}
	h.readings = slices.Grow(h.readings, guessed)
	sent, err := decodeMessage(p.payload, h.readings[len(h.readings):])
	if err != nil {
		station.Invalid(1)
		return err
	}
	c.server.noteDecoded(guessed, len(sent.readings))
	h.readings, o.size, o.hints = append(h.readings, sent.readings...), len(sent.readings), timeUnitHints(sent.readings)
	if charge := invalidReadingBytes * len(sent.invalid); charge > 0 {
		station.Invalid(len(sent.invalid))
		c.principal.ChargeInput(charge)
		o.noRoom = !o.hold(charge)
		if o.noRoom {
			return errOverloaded
		}
	}
	o.invalid = sent.invalid
	return nil
}

// hold reserves memory until the offer is freed. It reports false if there is none.
func (o *offer) hold(bytes int) bool {
	if o.memory == nil {
		o.memory = &reservation{server: o.server, principal: o.principal, hasty: true}
	}
	return o.memory.take(bytes) == nil
}

// logInvalid logs what is wrong with a message, at most once a minute. It leaves out the topic, which often has the vehicle's id.
func (c *mqttClient) logInvalid(detail string) {
	c.server.invalidLog.Do(func() {
		c.server.Log.Warn("an MQTT message is invalid", "detail", detail, "address", c.address, "token", c.principal.Name)
	})
}

// A refusal is what is published on RefusalsTopic about a message that was not wholly saved.
type refusal struct {
	PacketID uint16 `json:"packet_id,omitempty"`
	Topic    string `json:"topic"`
	Error    string `json:"error,omitempty"` // if no reading could be decoded
	result
}

func (c *mqttClient) hasMostUnacked() bool {
	return len(c.queue) >= maxBridgeUnacked || len(c.queue) >= maxUnacked && !c.bridge
}

func (c *mqttClient) owed() bool { return !c.hungUp && len(c.queue)+c.overtaken > 0 }

func (c *mqttClient) settle(o *offer) {
	o.settled = true
	if o.arrived == overtaken {
		c.overtaken--
		c.finish(o)
	} else {
		c.ready++
		if c.closed {
			c.reply(0)
		}
	}
}

// overtaken takes the place of a message's time of arrival once it has left the queue.
const overtaken = -1

// reply acknowledges messages in the order of their arrival, except that later messages may overtake a message that takes long.
func (c *mqttClient) reply(now time.Duration) (waiting bool) {
	done := 0
	for ; done < len(c.queue); done++ {
		// The newest message overtakes no other, since some clients take its ack as the ack of all their messages, and leave.
		o, newest := c.queue[done], done == len(c.queue)-1 && !c.closed
		if o.settled && (!newest || c.overtaken == 0) {
			c.ready--
			c.finish(o)
		} else if !o.settled && (c.closed || !newest && now-o.arrived >= c.server.maxHoldUp && c.overtaken < maxOvertaken) {
			o.arrived = overtaken
			c.overtaken++
		} else {
			break
		}
	}
	c.queue = slices.Delete(c.queue, 0, done)
	if c.violation != 0 && !c.owed() {
		c.send(&packets.Disconnect{ReasonCode: byte(c.violation)})
		c.violation = 0
	}
	return len(c.queue) > 1 && c.ready > 0
}

func (c *mqttClient) finish(o *offer) {
	if !c.hungUp && !c.closed && !c.acknowledge(o) {
		c.hungUp, c.ended = true, true
	}
	o.free()
}

// acknowledge adds the replies for a settled message: its ack, and any refusal. It reports false if the only way to tell the
// client of a failure is to disconnect.
//
// Before version 5 an acknowledgement has no room for a reason. So a message that was not saved gets none, even if the client has
// been told why on RefusalsTopic: its library would report success, perhaps before it hands over the refusal.
func (c *mqttClient) acknowledge(m *offer) bool {
	if m.err == nil && len(m.invalid) == 0 && !slices.ContainsFunc(m.statuses, func(s reading.Status) bool { return s.Plain() != reading.Saved }) {
		if m.qos > 0 {
			c.replies = appendSuccess(c.replies, m.qos, m.id)
		}
		return true
	}
	r := refusal{PacketID: m.id, Topic: m.topic, result: result{Others: []unsavedReading{}}}
	if m.err == nil {
		r.result = m.result()
	} else {
		r.Error = m.err.Error()
	}
	if m.err == errOverloaded {
		r.Others = []unsavedReading{{Status: reading.Shed.String(), Detail: "and so are all the others"}} // The readings were never decoded, so their number is unknown.
	}
	code, reason := r.reason(m.err)
	if m.subscribed {
		payload, _ := json.Marshal(r)
		c.send(&packets.Publish{Topic: RefusalsTopic, Payload: payload})
	}
	if m.qos == 0 {
		return true
	}
	if c.version < mqtt5 && !m.bridgeState {
		return false
	}
	if !c.wantsReasons || !c.send(acknowledgement(m, code, reason)) {
		c.send(acknowledgement(m, code, ""))
	}
	return true
}

// cannotBeRefused reports whether a message asks for an ack, and its sender has no way to take no for an answer. A bridge before version
// 5 is such a sender: it cannot drop a message, so it would offer a late message for ever, and hold back all messages behind it. It is
// turned away at its first message, where its operator will notice, and not at its first late message.
func (c *mqttClient) cannotBeRefused(p publish) bool {
	return c.bridge && c.version < mqtt5 && p.qos > 0 && !c.isBridgeState(p.topic)
}

// isBridgeState reports whether a topic is one on which a bridge says that it is connected. Such a message holds no reading.
func (c *mqttClient) isBridgeState(topic []byte) bool {
	return c.bridge && bytes.HasPrefix(topic, []byte("$SYS/"))
}

func (c *mqttClient) logRefusedBridge(qos byte) {
	c.server.bridgeLog.Do(func() {
		c.server.Log.Error("refusing an MQTT bridge that asks for acknowledgements, since before version 5 it cannot be told that a reading was not saved: "+
			"set the QoS in its topic line to 0, or add bridge_protocol_version mqttv50",
			"address", c.address, "token", c.principal.Name, "qos", qos)
	})
}

func acknowledgement(m *offer, code byte, reason string) packets.Packet {
	properties := &packets.Properties{ReasonString: reason}
	if m.qos == 1 {
		return &packets.Puback{PacketID: m.id, ReasonCode: code, Properties: properties}
	}
	return &packets.Pubrec{PacketID: m.id, ReasonCode: code, Properties: properties}
}

// sendAgain is the reason code for unknown and shed.
const sendAgain = packets.PubackQuotaExceeded

// reason gives one MQTT reason code for a whole message. An unknown or shed reading takes precedence, because only
// sending it again can help.
func (r *refusal) reason(err error) (code byte, text string) {
	switch {
	case err == errTopic:
		return packets.PubackTopicNameInvalid, r.Error
	case err == errOverloaded:
		return sendAgain, r.Error
	case err != nil:
		return packets.PubackPayloadFormatInvalid, r.Error
	case len(r.Others) == 0:
		return packets.PubackSuccess, ""
	}
	worst := r.Others[max(0, slices.IndexFunc(r.Others, unsavedReading.worthResending))]
	text = worst.Status
	if worst.Detail != "" {
		text += ": " + worst.Detail
	}
	if all := r.Saved + len(r.Others); all > 1 {
		text += fmt.Sprintf(" (index %d; %d of %d saved)", worst.Index, r.Saved, all)
	}
	switch {
	case worst.worthResending():
		return sendAgain, text
	case worst.Status == reading.Invalid.String():
		return packets.PubackPayloadFormatInvalid, text
	}
	return packets.PubackImplementationSpecificError, text
}

func (r unsavedReading) worthResending() bool {
	return r.Status == reading.Unknown.String() || r.Status == reading.Shed.String()
}
