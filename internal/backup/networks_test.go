package backup

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/gateway/httpapi"
)

func TestAMapIsUnchangedIfItDiffersOnlyByIDsThatAPutKeeps(t *testing.T) {
	mapOf := func(id string, limit int) string {
		return fmt.Sprintf(`{"streets": {"type": "FeatureCollection", "features": [{"type": "Feature", "id": %q,
			"geometry": {"type": "LineString", "coordinates": [[0, 0], [0, 0.001]]}, "properties": {"kind": "minor", "limit_mps": %d}}]}}`, id, limit)
	}
	present := `{"accuracy_m": 8, ` + mapOf("quay-0123456789", 10)[1:]
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, present) }))
	defer gateway.Close()
	apiClient, err := client.New(client.Options{API: []string{gateway.URL}})
	if err != nil {
		t.Fatal(err)
	}
	_, version, _ := httpapi.ReadMap(strings.NewReader(present))
	for limit, steps := range map[int]int{10: 0, 12: 1} {
		wanted, err := readFiles(t, map[string]string{"all.json": `{"networks": {"town": ` + mapOf("quay-abcdef0123", limit) + `}}`})
		if err != nil {
			t.Fatal(err)
		}
		p := &Plan{wanted: wanted, present: &Folder{versions: map[string]string{"town": version}}}
		if err := p.keepIDs(t.Context(), apiClient); err != nil || len(p.networkSteps(new(Folder))) != steps {
			t.Errorf("with a limit of %d the steps are %v (%v)", limit, p.networkSteps(new(Folder)), err)
		}
	}
}
