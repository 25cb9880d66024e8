package httpapi

import (
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/gridline/gridline/internal/model/answer"
)

func TestAnOutageShowsInTablesAndMetrics(t *testing.T) {
	r := newHarness(t, 1)
	r.add("q")
	r.request("GET", "/v1/queries/q", "")
	outage := r.ok("q", 2, 1000)
	outage = answer.Answer{Query: outage.Query, End: outage.End, Status: answer.Empty, Observed: 0.25, Refused: 600, SilentStations: 2, Count: 200, Standing: 200}
	r.send(r.ok("q", 1, 1000), outage)

	registry := prometheus.NewRegistry()
	registry.MustRegister(r.gateways[0].Collector())
	own := httptest.NewRecorder()
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(own, httptest.NewRequest("GET", "/metrics", nil))
	for want, got := range map[string]string{
		",1,600,2,": r.text(r.request("GET", "/v1/export", "")),
		`gridline_answer_refused_readings{query="q"} 600`: r.text(r.request("GET", "/v1/metrics", "")),
		`gridline_answer_silent_stations{query="q"} 2`:    r.text(r.request("GET", "/v1/metrics", "")),
		`gridline_answer_standing_ratio{query="q"} 1`:     r.text(r.request("GET", "/v1/metrics", "")),
		",0.25,": r.text(r.request("GET", "/v1/export", "")),
		`gridline_answer_observed_ratio{query="q"} 0.25`:     r.text(r.request("GET", "/v1/metrics", "")),
		"gridline_gateway_poorly_observed_windows_total 1\n": own.Body.String(),
	} {
		if !strings.Contains(got, want) {
			t.Errorf("there is no %q in\n%s", want, got)
		}
	}
}
