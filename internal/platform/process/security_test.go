package process

import (
	"net/http/httptest"
	"regexp"
	"testing"

	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestAMergerMayReplyAsAWitness(t *testing.T) {
	if !maySend(view.Merger, &wire.CommitReply{}) {
		t.Error("with TLS, no member hears what a merger remembers")
	}
}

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

func TestATokenForMetricsNeedNotReadAnswers(t *testing.T) {
	p, err := Open(Options{Dir: t.TempDir(), Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0"}, view.Node{Name: "station-0"})
	if err != nil {
		t.Fatal(err)
	}
	routes := httptest.NewRecorder()
	p.Mux.ServeHTTP(routes, httptest.NewRequest("GET", access.RoutesPath, nil))
	if found := regexp.MustCompile(`"GET /metrics","needs":[^}]*"read"`).FindString(routes.Body.String()); found != "" {
		t.Error(found)
	}
}
