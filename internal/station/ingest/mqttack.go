package ingest

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// A message is a PUBLISH that waits for its ack.
type message struct {
	id         uint16
	qos        byte
	topic      string
	subscribed bool // the client was subscribed to RefusalsTopic when it sent this
	memory     *reservation
	arrived    time.Time

	pending *pendingRequest // nil if nothing was offered
	err     error           // why nothing was offered
}

var errTopic = errors.New("publish to " + ReadingsTopic + ", or to a topic below it")

func (c *mqttClient) take(p *packets.Publish, memory *reservation) *message {
	m := &message{id: p.PacketID, qos: p.QoS, topic: p.Topic, subscribed: c.subscribed, memory: memory, arrived: time.Now()}
	var sent submission
	if sent, m.err = c.decode(p, memory); m.err == nil {
		m.pending = c.server.submit(sent)
	}
	return m
}

// takeWithoutReply offers a message of which nothing need be kept, so it holds up no other.
func (c *mqttClient) takeWithoutReply(p *packets.Publish, memory *reservation) {
	defer memory.release()
	if sent, err := c.decode(p, memory); err == nil {
		c.server.do(func(now node.Now) {
			c.server.newOffer(c.principal).start(now, sent.readings, batchBytes+len(p.Payload))
		})
	}
}

// decode returns a message's readings. What is wrong with it is also logged, since most devices are not told, or do not listen.
func (c *mqttClient) decode(p *packets.Publish, memory *reservation) (sent submission, err error) {
	switch {
	case c.isBridgeState(p.Topic):
		return sent, errTopic
	case takesReadings(p.Topic):
		sent, err = memory.decode(p.Payload, decodeMessage)
	default:
		c.server.station.Invalid(1)
		err = errTopic
	}
	if err != nil && err != errOverloaded {
		c.logInvalid(p, err.Error())
	} else if len(sent.invalid) > 0 {
		c.logInvalid(p, sent.invalid[0].detail)
	}
	return sent, err
}

func (c *mqttClient) logInvalid(p *packets.Publish, detail string) {
	c.server.invalidLog.Do(func() {
		c.server.Log.Warn("an MQTT message is invalid", "detail", detail, "address", c.conn.RemoteAddr(), "token", c.principal.Name, "topic", fmt.Sprintf("%.80s", p.Topic))
	})
}

// A refusal is what is published on RefusalsTopic about a message that was not wholly saved.
type refusal struct {
	PacketID uint16 `json:"packet_id,omitempty"`
	Topic    string `json:"topic"`
	Error    string `json:"error,omitempty"` // if no reading could be decoded
	result
}

// sendAcks acknowledges messages in the order of their arrival, except those that take long. It writes only when it would otherwise wait.
func (c *mqttClient) sendAcks(messages <-chan *message) {
	var overtaken errgroup.Group
	overtaken.SetLimit(maxOvertaken)
	defer overtaken.Wait()
	var outstanding atomic.Int32 // of those
	for m := range messages {
		// The newest message overtakes none, since some clients take its ack for that of all, and leave.
		for outstanding.Load() > 0 && len(messages) == 0 {
			c.flush()
			<-c.changed
		}
		if m.pending == nil || m.pending.isDone() || c.await(m) {
			c.finish(m)
		} else {
			outstanding.Add(1)
			overtaken.Go(func() error {
				c.finish(m)
				c.flush()
				outstanding.Add(-1)
				c.wakeAcks()
				return nil
			})
		}
		if len(messages) == 0 {
			c.flush()
		}
	}
}

func (c *mqttClient) wakeAcks() {
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

// await reports whether a message got its statuses before it had held up the others for too long.
func (c *mqttClient) await(m *message) bool {
	c.flush()
	select {
	case <-m.pending.done:
		return true
	case <-time.After(c.server.maxHoldUp - time.Since(m.arrived)):
		return false
	}
}

func (c *mqttClient) finish(m *message) {
	if !c.acknowledge(m) {
		c.flush()
		c.conn.Close()
	}
	m.memory.release()
}

// acknowledge reports false if the only way to tell the client of a failure is to disconnect.
//
// Before version 5 an acknowledgement has no room for a reason. So a message that was not saved gets none, even if the
// client has been told why on RefusalsTopic: its library would report success, perhaps before it hands over the refusal.
func (c *mqttClient) acknowledge(m *message) bool {
	r := refusal{PacketID: m.id, Topic: m.topic, result: result{Others: []unsavedReading{}}}
	if m.pending != nil {
		r.result = m.pending.result()
	} else {
		r.Error = m.err.Error()
	}
	code, reason := r.reason(m.err)
	if code != packets.PubackSuccess && m.subscribed {
		payload, _ := json.Marshal(r)
		c.send(&packets.Publish{Topic: RefusalsTopic, Payload: payload})
	}
	if m.qos == 0 {
		return true
	}
	if c.version < mqtt5 && !c.isBridgeState(m.topic) && code != packets.PubackSuccess {
		return false
	}
	if !c.wantsReasons || !c.send(acknowledgement(m, code, reason)) {
		c.send(acknowledgement(m, code, ""))
	}
	return true
}

// cannotBeRefused reports whether a message asks for an ack, and its sender has no way to take no for an answer. That is
// so of a bridge before version 5: it cannot drop a message, so it would offer a late one for ever, and hold back all
// behind it. It is turned away at its first message, where its operator will notice, and not at its first late one.
func (c *mqttClient) cannotBeRefused(p *packets.Publish) bool {
	return c.bridge && c.version < mqtt5 && p.QoS > 0 && !c.isBridgeState(p.Topic)
}

// isBridgeState reports whether a topic is one on which a bridge says that it is connected. Such a message holds no reading.
func (c *mqttClient) isBridgeState(topic string) bool {
	return c.bridge && strings.HasPrefix(topic, "$SYS/")
}

func (c *mqttClient) logRefusedBridge(p *packets.Publish) {
	c.server.bridgeLog.Do(func() {
		c.server.Log.Error("refusing an MQTT bridge that asks for acknowledgements, since before version 5 it cannot be told that a reading was not saved: "+
			"set the QoS in its topic line to 0, or add bridge_protocol_version mqttv50",
			"address", c.conn.RemoteAddr(), "token", c.principal.Name, "topic", fmt.Sprintf("%.80s", p.Topic), "qos", p.QoS)
	})
}

func acknowledgement(m *message, code byte, reason string) packets.Packet {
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
