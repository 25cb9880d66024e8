package process

import (
	"testing"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestAStationCannotSendTheMessagesOfOtherRoles(t *testing.T) {
	for _, m := range []wire.Message{&wire.ViewUpdate{}, &wire.Answers{}, &wire.Panes{}, &wire.SubscribeAnswers{}, &wire.ReplayRequest{}, &wire.SubscribeFrames{}, &wire.FetchRequest{}} {
		if maySend(view.Station, m) {
			t.Errorf("a station may send %T", m)
		}
	}
	for _, role := range []view.Role{view.Merger, view.Gateway, view.Coordinator, ""} {
		if maySend(role, &wire.Raft{}) || maySend(role, &wire.Forward{}) {
			t.Errorf("a %q may write to a station's log", role)
		}
	}
}
