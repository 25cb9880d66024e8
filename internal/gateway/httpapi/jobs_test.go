package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"strings"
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
	r.files.SetBefore(func(string, string) error { <-goOn; return nil })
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

// withFullShare starts a job that takes all the memory that a token may have. The job ends once goOn has been called.
func withFullShare(t *testing.T, ofRoot bool) (status func(method, path, body string) int, job string, goOn func()) {
	r, token := newHarnessWithTokens(t), "root"
	if !ofRoot {
		made, err := r.as("root").CreateToken(t.Context(), "analyst", api.Grant{Rights: []string{api.RightRead, api.RightManage}})
		r.must(err)
		token = made.Secret
	}
	r.gateways[0].Do(func(node.Now) { r.gateways[0].Memory = 1 << 20 })
	r.archiveThreeReadings()
	held, goOn := context.WithCancel(t.Context())
	r.files.SetBefore(func(string, string) error { <-held.Done(); return nil })
	days := fmt.Sprintf(`{%s, "from_ms": %d, "to_ms": %d, "step_s": 300}`, somePlace, (dayAgo - 96*past.Hour).Millis(), dayAgo.Millis())
	return func(method, path, body string) int {
		return r.request(method, path, body, "Authorization", "Bearer "+token).StatusCode
	}, r.expect(token, "POST /v1/ask", days, http.StatusAccepted, "").Header.Get("Location"), goOn
}

var largeBody = strings.Repeat(" ", 100<<10) + "{}"

func TestAResultThatHasBeenFetchedGivesWayToAnyRequest(t *testing.T) {
	t.Parallel()
	status, job, goOn := withFullShare(t, false)
	goOn()
	await(func() bool { return status("GET", job, "") != http.StatusAccepted })
	status("PUT", "/v1/queries/large", largeBody)
	if got := status("GET", job, ""); got != http.StatusNotFound {
		t.Errorf("the job gives %d, so it keeps large requests out", got)
	}
}

func TestTheRootsLargeRequestsCountAgainstTheGatewaysMemory(t *testing.T) {
	t.Parallel()
	status, _, goOn := withFullShare(t, true)
	defer goOn()
	if got := status("PUT", "/v1/queries/large", largeBody); got != http.StatusTooManyRequests {
		t.Errorf("a large body was read, and got %d, while the root's share was full", got)
	}
}
