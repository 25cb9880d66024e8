package httpapi

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/platform/node"
)

func TestAJobHoldsTheMemoryOfItsAnswersAndEndsWithItsToken(t *testing.T) {
	t.Parallel()
	r := newHarnessWithTokens(t)
	r.gateways[0].Do(func(node.Now) { r.gateways[0].Memory = 1 << 20 })
	analyst, err := r.as("root").CreateToken(t.Context(), "analyst", api.Grant{Rights: []string{api.RightRead, api.RightManage}})
	r.must(err)
	r.archiveThreeReadings()
	goOn := make(chan struct{})
	defer close(goOn)
	r.files.Before = func(string, string) error { <-goOn; return nil }
	long := fmt.Sprintf(`{%s, "from_ms": %d, "to_ms": %d, "step_s": 300}`, somePlace, (dayAgo - 96*past.Hour).Millis(), dayAgo.Millis())
	job := r.expect(analyst.Secret, "POST /v1/ask", long, http.StatusAccepted, "").Header.Get("Location")
	r.expect(analyst.Secret, "POST /v1/ask", long, http.StatusTooManyRequests, "memory")

	r.expect("root", "DELETE /v1/tokens/analyst", "", http.StatusNoContent, "")
	for range 20 { // Each waits a second for the job.
		if r.request("GET", job, "", "Authorization", "Bearer root").StatusCode != http.StatusAccepted {
			break
		}
	}
	r.expect("root", "GET "+job, "", http.StatusNotFound, "")
}
