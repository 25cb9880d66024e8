package ingest

import (
	"strings"
	"testing"

	old "github.com/eclipse/paho.mqtt.golang/packets"

	"github.com/gridline/gridline/internal/lab/known"
)

func TestAVehicleThatSendsStraightToAStationKeepsItsHeadingWhileItStands(t *testing.T) {
	known.Bug(t, "a-station-carries-no-heading-over")
	s := newStation()
	s.request(strings.NewReader(body(with("13.88", `3, "heading_deg": 90`), with("13.88", "0"))))
	if moving, standing := s.offered[0].Attributes, s.offered[1].Attributes; standing != moving {
		t.Errorf("it has the attributes %v while it moves, and %v while it stands", moving, standing)
	}
}

func TestALateMessageOfMQTT3DoesNotBlockTheNext(t *testing.T) {
	known.Bug(t, "a-late-message-blocks-an-mqtt-3-session")
	d := newStation().connect3(t)
	d.publish3(1, with("90817", "1"))
	d.publish3(2, goodJSON)
	if ack := expect3[*old.PubackPacket](d); ack.MessageID != 2 {
		t.Errorf("message %d is acknowledged", ack.MessageID)
	}
}
