package mesh

import (
	"testing"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestAMessageThatItsSendersRoleMayNotSendIsNotEvenDecoded(t *testing.T) {
	station, merger := start(t, "station-1", 0), start(t, "merger-0", 0, func(m *Mesh) {
		m.MaySend = func(from view.Role, message wire.Message) bool {
			_, isUpdate := message.(*wire.ViewUpdate)
			return isUpdate == (from == view.Coordinator)
		}
	})
	station.Send("merger-0", merger.address, &wire.ViewUpdate{Compressed: []byte("which would fail to decompress")})
	station.Send("merger-0", merger.address, &wire.Ping{})
	select {
	case m := <-merger.messages:
		if _, ok := m.(*wire.Ping); !ok {
			t.Errorf("a %T has arrived", m)
		}
	case <-merger.lost:
		t.Error("the update was decoded")
	}
}
