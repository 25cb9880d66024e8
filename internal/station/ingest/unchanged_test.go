package ingest

import (
	"strings"
	"testing"

	old "github.com/eclipse/paho.mqtt.golang/packets"

	"github.com/gridline/gridline/internal/model/reading"
)

func TestAStationSavesEachHeadingAsItWasSent(t *testing.T) {
	s := newStation()
	s.request(strings.NewReader(body(with("13.88", `3, "heading_deg": 90`), with("13.88", "0"), with("13.88", `0, "heading_deg": 0`), with("13.88", `0, "heading_deg": 90`))))
	for i, degrees := range []float64{90, -1, 0, 90} {
		if want, _ := reading.HeadingOf(degrees); s.offered[i].Attributes.Heading() != want {
			t.Errorf("reading %d has the attributes %v", i, s.offered[i].Attributes)
		}
	}
}

func TestALateMessageOfMQTT3IsNeverAcknowledgedAndBlocksNoneOnceItIsDropped(t *testing.T) {
	s := newStation()
	for range 3 {
		d := s.connect3(t)
		d.publish3(1, with("90817", "1"))
		d.expectHangUp()
	}
	d := s.connect3(t)
	d.publish3(2, goodJSON)
	if ack := expect3[*old.PubackPacket](d); ack.MessageID != 2 {
		t.Errorf("message %d is acknowledged", ack.MessageID)
	}
}
