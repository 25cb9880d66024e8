package demo

import (
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/load"
)

// killed is the names of the nodes that are not running.
type killed map[string]bool

func (k killed) Running(name string) bool  { return !k[name] }
func (k killed) Kill(name string)          { k[name] = true }
func (k killed) Restart(name string) error { delete(k, name); return nil }

func TestTheTownKeepsReadingsLongEnoughToMakeABinAgain(t *testing.T) {
	town, err := NewTown(t.Context())
	check(t, err)
	if town.City.RetentionS < 2*town.City.HistoryBinS {
		t.Errorf("it keeps %d s, and a bin has %d", town.City.RetentionS, town.City.HistoryBinS)
	}
}

func TestEveryDistrictHasMadeUpTraffic(t *testing.T) {
	town, err := NewTown(t.Context())
	check(t, err)
	start := time.Date(2027, 3, 1, 8, 0, 0, 0, time.UTC)
	bins := past{Town: town, random: rand.New(rand.NewPCG(seed, 0))}.bins(start, start.Add(time.Second))
	for _, id := range []string{"whole-town", "downtown", "stadium", "all-buses"} {
		if len(bins[id]) != 1 || len(bins[id][0].Counts) == 0 {
			t.Errorf("%s has %+v", id, bins[id])
		}
	}
}

func TestOnlyThisSiteCanKillAndOnlyStations(t *testing.T) {
	town, err := NewTown(t.Context())
	check(t, err)
	socket, err := net.Listen("unix", filepath.Join(t.TempDir(), "s"))
	check(t, err)
	defer socket.Close()
	nodes := killed{}
	go http.Serve(socket, Controls(town, &load.Stadium{}, nodes, "http://127.0.0.1:8411"))
	gateway := Relay(socket.Addr().String())

	for _, c := range []struct {
		who, method, host, node string
		header                  http.Header
		want                    int
	}{
		{"another site", "PUT", "127.0.0.1:8410", "station-1", http.Header{"Sec-Fetch-Site": {"cross-site"}}, 403},
		{"another port", "PUT", "localhost:8410", "station-1", http.Header{"Sec-Fetch-Site": {"same-site"}}, 403},
		{"an old browser", "PUT", "127.0.0.1:8410", "station-1", http.Header{"Origin": {"http://example.org"}}, 403},
		{"a name pointed here", "PUT", "example.org:8410", "station-1", http.Header{"Sec-Fetch-Site": {"same-origin"}}, 403},
		{"an image", "GET", "127.0.0.1:8410", "station-1", http.Header{}, 405},
		{"a preflight", "OPTIONS", "127.0.0.1:8410", "station-1", http.Header{"Origin": {"http://example.org"}}, 405},
		{"the page, of a merger", "PUT", "127.0.0.1:8410", "merger-0", http.Header{"Sec-Fetch-Site": {"same-origin"}}, 404},
		{"a page beside the gateways", "PUT", "127.0.0.1:8410", "station-1", http.Header{"Sec-Fetch-Site": {"same-site"}, "Origin": {"http://127.0.0.1:8412"}}, 403},
		{"the other gateway's page", "PUT", "127.0.0.1:8410", "station-2", http.Header{"Sec-Fetch-Site": {"same-site"}, "Origin": {"http://127.0.0.1:8411"}}, 200},
		{"the page", "PUT", "127.0.0.1:8410", "station-2", http.Header{"Sec-Fetch-Site": {"same-origin"}}, 200},
	} {
		request, response := httptest.NewRequest(c.method, "http://"+c.host+Path+"stopped/"+c.node, nil), httptest.NewRecorder()
		request.Header = c.header
		gateway.ServeHTTP(response, request)
		if response.Code != c.want {
			t.Errorf("%s got %d, want %d", c.who, response.Code, c.want)
		}
	}
	if len(nodes) != 1 || !nodes["station-2"] {
		t.Errorf("killed %v", nodes)
	}
}

func TestAFolderOfSomebodyElsesIsLeftAlone(t *testing.T) {
	for _, name := range []string{"city.json", markerFile} {
		dir := filepath.Join(t.TempDir(), "data")
		check(t, os.Mkdir(dir, 0o700))
		check(t, os.WriteFile(filepath.Join(dir, name), []byte("precious"), 0o600))
		f, err := ClaimFolder(dir)
		check(t, err)
		check(t, f.Remove())
		if text, _ := os.ReadFile(filepath.Join(dir, name)); string(text) != "precious" || f.Path != dir+"-2" {
			t.Errorf("took %s, and left %q in %s", f.Path, text, name)
		}
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
