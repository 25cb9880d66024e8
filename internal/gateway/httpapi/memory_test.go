package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
)

// labelledCollection is a short body, each of whose queries has about 10 kB of labels.
func labelledCollection(queries int) string {
	var features, labels []string
	for i := range queries {
		features = append(features, fmt.Sprintf(`{"type": "Feature", "id": %d, "geometry": %s}`, i, triangle))
	}
	for i := range 16 {
		labels = append(labels, fmt.Sprintf(`"l%d": %q`, i, strings.Repeat("&", 100)))
	}
	return fmt.Sprintf(`{"areas": {"type": "FeatureCollection", "features": [%s]}, "labels": {%s}, "quantiles": [0.5], "window_s": 5, "refresh_s": 5, "epsilon": 0.1}`,
		strings.Join(features, ","), strings.Join(labels, ","))
}

func TestWhatIsMadeOfAShortBodyCountsAgainstTheGatewaysMemory(t *testing.T) {
	t.Parallel()
	status, _, goOn := withFullShare(t, false)
	defer goOn()
	for path, body := range map[string]string{
		"/v1/queries":                labelledCollection(5),
		"/v1/history/import/batches": `{"bins": [{}` + strings.Repeat(",{}", 3000) + `]}`,
	} {
		if got := status("POST", path, body); got != http.StatusTooManyRequests {
			t.Errorf("%s gives %d while the token's share is full", path, got)
		}
	}
}

func TestACollectionWhoseQueriesCouldNeverFitIsRefused(t *testing.T) {
	t.Parallel()
	r := newHarnessWithTokens(t)
	r.gateways[0].Do(func(node.Now) { r.gateways[0].Memory = 1 << 20 })
	r.expect("root", "POST /v1/queries", labelledCollection(50), http.StatusRequestEntityTooLarge, "send fewer")
}

func TestTheRootHasAShareOfItsOwnAndWaitsForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const share = 10 << 20
		pool := &requestMemory{queries: new(4 * share), used: 2 * share, byToken: map[*access.Principal]int{}}
		root, _ := access.NewKeyring("").Find(t.Context(), "")
		grow := func(r *reservation, want time.Duration) {
			t.Helper()
			began := time.Now()
			if err := reserve(context.WithValue(t.Context(), reservationKey{}, r), share/2); err != nil || time.Since(began).Round(time.Second) != want {
				t.Errorf("after %v: %v", time.Since(began), err)
			}
		}
		first, second := &reservation{pool: pool, principal: root}, &reservation{pool: pool, principal: root}
		grow(first, 0)
		grow(second, 0)
		grow(first, 0)
		time.AfterFunc(time.Second, first.release)
		grow(second, time.Second)
	})
}

func TestNoBinsAreMadeOfMillionsOfOtherValues(t *testing.T) {
	t.Parallel()
	var decoded api.Import
	if err := unmarshal([]byte(`{"queries": [{"BINS": [0, 0, 0]}]}`), &decoded); err == nil || decoded.Queries != nil {
		t.Errorf("zeros give %+v, %v", decoded, err)
	}
	status, _, goOn := withFullShare(t, false)
	defer goOn()
	if got := status("POST", "/v1/history/import", `{"queries": [{"bins": [`+strings.Repeat("null,", 5000)+`null]}]}`); got != http.StatusRequestEntityTooLarge {
		t.Errorf("nulls give %d", got)
	}
}

// A pausedReader takes nothing of a reply.
type pausedReader struct {
	http.ResponseWriter
	cut chan struct{}
}

func (w pausedReader) Write([]byte) (int, error) { <-w.cut; return 0, os.ErrDeadlineExceeded }

func (w pausedReader) SetWriteDeadline(time.Time) error { w.cut <- struct{}{}; return nil }

func TestAPausedClientWithTheRootTokenKeepsNoOtherOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const share = 10 << 20
		rs, router := newRoutes(new(4*share)), access.NewRouter(access.NewKeyring(""))
		router.HandleFunc("/", Read, rs.serve)
		rs.mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
			if err := reserve(r.Context(), share); err != nil {
				t.Error(err)
			}
			fmt.Fprint(w, "a long list")
		})
		paused := pausedReader{httptest.NewRecorder(), make(chan struct{})}
		defer close(paused.cut)
		go router.ServeHTTP(paused, httptest.NewRequest("GET", "/", nil))
		synctest.Wait()
		router.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest("GET", "/", nil))
	})
}

func TestASmallJobDoesNotKeepOutTheRootsLargestRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const share = 10 << 20
		root, _ := access.NewKeyring("").Find(t.Context(), "")
		pool := &requestMemory{queries: new(4 * share), used: share / 10, byToken: map[*access.Principal]int{root: share / 10}}
		if err := reserve(context.WithValue(t.Context(), reservationKey{}, &reservation{pool: pool, principal: root}), share); err != nil {
			t.Error(err)
		}
	})
}
