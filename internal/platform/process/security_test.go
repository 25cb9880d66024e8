package process

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/mockserver"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestAMergerMayRelayFrames(t *testing.T) {
	if !maySend(view.Merger, &wire.Delivery{}) {
		t.Error("with TLS, its partner never gets them")
	}
}

func TestAStationCannotSendTheMessagesOfOtherRoles(t *testing.T) {
	for _, m := range []wire.Message{&wire.ViewUpdate{}, &wire.Answers{}, &wire.Panes{}, &wire.SubscribeAnswers{}, &wire.ReplayRequest{}, &wire.SubscribeFrames{}, &wire.FetchRequest{}} {
		if maySend(view.Station, m) {
			t.Errorf("a station may send %T", m)
		}
	}
	for _, role := range []view.Role{view.Merger, view.Gateway, view.Coordinator, ""} {
		if maySend(role, &wire.Pair{}) || maySend(role, &wire.Forward{}) {
			t.Errorf("a %q may write to a station's log", role)
		}
	}
}

func TestANodeThatIsToldNoMemoryStillLimitsTheTokensConnections(t *testing.T) {
	options := Options{Dir: t.TempDir(), Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0"}
	options.Security.RootTokenFile = filepath.Join(t.TempDir(), "root-token")
	os.WriteFile(options.Security.RootTokenFile, []byte(access.NewSecret()), 0o600)
	p, err := Open(options, view.Node{Name: "station-0"})
	if err != nil {
		t.Fatal(err)
	}
	const tried = 70_000
	record, _ := json.Marshal(access.Record{Token: api.Token{Name: "fleet", Grant: api.Grant{Limits: api.Limits{Connections: tried}}}, Digest: access.DigestOf("fleet")})
	p.Mux.Keyring().ApplyView(map[string][]byte{access.RecordPrefix + "fleet": record})
	fleet, _ := p.Mux.Keyring().Find(t.Context(), "fleet")
	accepted := 0
	for range tried {
		if _, err := fleet.Connect(io.NopCloser(nil)); err == nil {
			accepted++
		}
	}
	if accepted < 5000 || accepted > 65_536 {
		t.Errorf("it takes %d", accepted)
	}
}

func TestAStationLeavesHalfOfItsMemoryToOtherThingsThanConnections(t *testing.T) {
	const available = 2 << 30
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	p := &Process{Mux: access.NewRouter(access.NewKeyring(access.DigestOf("root")))}
	p.fitMemory(available)
	if got := p.Mux.Keyring().MostConnections(); got != 10_485 {
		t.Errorf("it takes %d connections", got)
	}
	if limit := debug.SetMemoryLimit(-1); limit >= available {
		t.Errorf("its garbage may grow to %d bytes", limit)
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

func TestAGatewayReachesCoordinatorsThatStartedWithAnotherRootToken(t *testing.T) {
	for _, order := range [][]view.Role{{view.Gateway, view.Coordinator}, {view.Coordinator, view.Gateway}} {
		file := filepath.Join(t.TempDir(), "root-token")
		started := map[view.Role]*Process{}
		for _, role := range order {
			os.WriteFile(file, []byte(access.NewSecret()), 0o600)
			started[role] = &Process{Self: view.Node{Role: role}, options: Options{Security: Security{RootTokenFile: file}}}
			if err := started[role].loadSecrets(); err != nil {
				t.Fatal(err)
			}
		}
		started[view.Coordinator].Mux.Handle("POST "+control.Path, access.Administer, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Write([]byte{0xa0}) // an empty reply
		}))
		server := mockserver.Start(started[view.Coordinator].Mux)
		defer server.Close()
		client := control.NewClient(server.URL)
		client.SetCredentials(started[view.Gateway].CoordinatorCredentials())
		client.CurrentToken = started[view.Gateway].CurrentRootToken
		if _, err := client.Call(t.Context(), &control.Request{Status: true}); err != nil {
			t.Errorf("when the %s has the old token: %v", order[0], err)
		}
	}
}
