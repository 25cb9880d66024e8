package httpapi

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

const somePlace = `"area": {"type": "Polygon", "coordinates": [[[0, 0], [0.01, 0], [0.01, 0.01], [0, 0.01], [0, 0]]]}, "quantiles": [0.5], "epsilon": 0`

var dayAgo = testStart - 24*past.Hour

// archiveThreeReadings turns the archive on, and gives it an hour of a day ago.
func (r *harness) archiveThreeReadings() {
	r.mu.Lock()
	cluster := r.view.Cluster
	cluster.Archive = view.Archive{Days: 7, MinCount: 5, Before: testStart}
	r.commit(&view.Update{Cluster: &cluster})
	r.mu.Unlock()
	r.must(r.gateways[0].catchUp(r.t.Context()))
	a := archive.Archive{Store: &r.files, Cluster: cluster.ID, City: r.view.City}
	readings := slices.Repeat([]reading.Reading{{Time: dayAgo.Millis(), Position: grid.Point{X: 50, Y: 50}, Speed: 1000}}, 3)
	for _, b := range past.Blocks(a.City, dayAgo, dayAgo+past.Hour, readings) {
		r.must(a.Write(r.t.Context(), b))
	}
}

func (r *harness) expect(token, route, body string, status int, want string) *http.Response {
	r.t.Helper()
	method, path, _ := strings.Cut(route, " ")
	response := r.request(method, path, body, "Authorization", "Bearer "+token, "Content-Type", "application/json")
	if text := r.text(response); response.StatusCode != status || !strings.Contains(text, want) {
		r.t.Errorf("%s %s gives %d %s, and should give %d with %s", route, body, response.StatusCode, text, status, want)
	}
	return response
}

func aboutThatHour(more string) string {
	return fmt.Sprintf(`{%s, "from_ms": %d, "to_ms": %d%s}`, somePlace, dayAgo.Millis(), (dayAgo + past.Hour).Millis(), more)
}

var backfilledQuery = fmt.Sprintf(`{%s, "window_s": 5, "refresh_s": 1, "backfill_from_ms": %d}`, somePlace, dayAgo.Millis())

func TestBadQuestionsAboutAPeriodNameTheirField(t *testing.T) {
	r := newHarness(t, 1)
	r.expect("", "POST /v1/ask", aboutThatHour(""), http.StatusUnprocessableEntity, "archive_days")
	r.expect("", "PUT /v1/queries/q", backfilledQuery, http.StatusUnprocessableEntity, "archive_days")
	r.archiveThreeReadings()
	for range 5 { // more in all than may be under way
		for field, value := range map[string]string{"step_s": "7", "window_s": "5", "days": `"x"`, "hours": `"7"`, "tz": `"x"`} {
			r.expect("", "POST /v1/ask", aboutThatHour(fmt.Sprintf(`, %q: %s`, field, value)), http.StatusUnprocessableEntity, field)
		}
	}
	r.expect("", "POST /v1/ask", "{"+somePlace+"}", http.StatusUnprocessableEntity, "window_s")
	r.expect("", "POST /v1/ask", fmt.Sprintf(`{%s, "to_ms": %d}`, somePlace, dayAgo.Millis()), http.StatusUnprocessableEntity, "from_ms")
	r.files.SetBefore(func(string, string) error { return errors.New("no such disk") })
	r.expect("", "POST /v1/ask", aboutThatHour(""), http.StatusServiceUnavailable, "no such disk")
}

func TestOnlyAnAdministratorIsToldOfFewerReadingsThanTheArchivesFloor(t *testing.T) {
	r := newHarnessWithTokens(t)
	analyst, err := r.as("root").CreateToken(t.Context(), "analyst", api.Grant{Rights: []string{api.RightRead, api.RightManage}})
	r.must(err)
	r.archiveThreeReadings()
	r.expect("root", "PUT /v1/queries/roots", backfilledQuery, http.StatusCreated, "")
	r.expect(analyst.Secret, "PUT /v1/queries/own", backfilledQuery, http.StatusCreated, `"min_count":5`)
	r.expect(analyst.Secret, "PUT /v1/queries/own", backfilledQuery, http.StatusOK, `"min_count":5`)
	history := api.HistoryRequest{Queries: []string{"roots"}, FromMS: dayAgo.Millis(), ToMS: (dayAgo + past.Hour).Millis()}
	await(func() bool {
		answers, err := r.as("root").History(t.Context(), history)
		return err != nil || answers[0].Status != api.Incomplete
	})
	for token, want := range map[string]string{"root": `"count":3`, analyst.Secret: `"status":"withheld"`} {
		r.expect(token, "POST /v1/ask", aboutThatHour(""), http.StatusOK, want)
		r.expect(token, "POST /v1/ask", fmt.Sprintf(`{%s, "window_s": 1, "end_ms": %d}`, somePlace, (dayAgo+1).Millis()), http.StatusOK, want)
		r.expect(token, fmt.Sprintf("GET /v1/queries/roots/history?from_ms=%d&to_ms=%d", history.FromMS, history.ToMS), "", http.StatusOK, want)
	}
}

func TestASlowQuestionBecomesAJobOfItsOwnToken(t *testing.T) {
	t.Parallel()
	r := newHarnessWithTokens(t)
	other, err := r.as("root").CreateToken(t.Context(), "other", api.Grant{Rights: []string{api.RightRead, api.RightManage}})
	r.must(err)
	r.archiveThreeReadings()
	goOn := make(chan struct{})
	r.files.SetBefore(func(string, string) error { <-goOn; return nil })
	job := r.expect("root", "POST /v1/ask", aboutThatHour(""), http.StatusAccepted, `"progress":0`).Header.Get("Location")
	r.expect(other.Secret, "GET "+job, "", http.StatusNotFound, "")
	r.expect(other.Secret, "DELETE "+job, "", http.StatusNotFound, "")
	close(goOn)
	await(func() bool {
		return r.request("GET", job, "", "Authorization", "Bearer root").StatusCode != http.StatusAccepted
	})
	r.expect("root", "GET "+job, "", http.StatusOK, `"count":3`)
	r.expect("root", "DELETE "+job, "", http.StatusNoContent, "")
	r.expect("root", "GET "+job, "", http.StatusNotFound, "")
}
