package main

import (
	"encoding/json"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/city"
)

const rulesFile = "../../deploy/prometheus/rules.yml"

func readText(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	check(t, err)
	return string(text)
}

func matches(pattern, text string) (found []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	return found
}

func TestTheRunbookHasASectionForEachAlert(t *testing.T) {
	alerts := matches(`alert: (\w+)`, readText(t, rulesFile))
	sections := matches(`### (Gridline\w+)`, readText(t, "../../docs/runbook.md"))
	if !slices.Equal(alerts, sections) {
		t.Errorf("the alerts are\n%v\nand the sections\n%v", alerts, sections)
	}
}

// A prometheus is a real one, with the files in deploy and shorter times in them.
type prometheus struct {
	t   *testing.T
	url string
}

func startPrometheus(t *testing.T, r *harness.Launcher) prometheus {
	dir := t.TempDir()
	for name, text := range map[string]string{
		"token":         must(r.Connect(t).CreateToken(t.Context(), "prometheus", api.Grant{Rights: []string{api.RightMonitor}})).Secret,
		"answers-token": r.Token,
		"rules.yml":     regexp.MustCompile(`for: \w+`).ReplaceAllString(readText(t, rulesFile), "for: 1s"),
		"prometheus.yml": strings.NewReplacer("10s", "500ms", "127.0.0.1:8410", r.API[0][len("http://"):], "127.0.0.1:8411", r.API[1][len("http://"):]).
			Replace(readText(t, "../../deploy/prometheus/prometheus.yml")),
	} {
		check(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	address := harness.FreeAddress(t)
	server := exec.Command("prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address="+address)
	server.Dir = dir
	check(t, server.Start())
	t.Cleanup(func() { server.Process.Kill(); server.Wait() })
	return prometheus{t, "http://" + address}
}

// finds waits until an expression has a value that is a number.
func (p prometheus) finds(expression string) {
	p.t.Helper()
	harness.Await(p.t, "Prometheus finds "+expression, func() bool {
		response, err := http.PostForm(p.url+"/api/v1/query", url.Values{"query": {"(" + expression + ") >= 0"}})
		if err != nil {
			return false
		}
		defer response.Body.Close()
		var reply struct{ Data struct{ Result []any } }
		return json.NewDecoder(response.Body).Decode(&reply) == nil && len(reply.Data.Result) > 0
	})
}

// fills waits until every panel of a dashboard has something to show.
func (p prometheus) fills(file string) {
	p.t.Helper()
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	check(p.t, json.Unmarshal([]byte(readText(p.t, "../../deploy/grafana/"+file)), &dashboard))
	variables := strings.NewReplacer("$__rate_interval", "1m", "$query", ".+", "$segment", ".*", "$percentile", "85", "$unit", "3.6")
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			p.finds(variables.Replace(target.Expr))
		}
	}
}

func (p prometheus) fires(alerts ...string) {
	p.t.Helper()
	for _, name := range alerts {
		p.finds(`ALERTS{alertstate="firing", alertname="Gridline` + name + `"}`)
	}
}

func TestPrometheusFillsTheDashboardAndNoticesDeadNodes(t *testing.T) {
	long.Only(t, "it needs Prometheus")
	if _, err := exec.LookPath("prometheus"); err != nil {
		t.Skip("the dashboard and the alert rules are NOT tested: there is no prometheus on PATH")
	}
	dir := filepath.Join(t.TempDir(), "data")
	demo := startDemo(t, dir, dir)
	p := startPrometheus(t, demo)
	p.finds(`count(up{job="gridline"} == 1) == ` + strconv.Itoa(len(demo.Nodes)))
	p.finds(`gridline_answer_speed_meters_per_second{query="downtown", percentile="85"}`)
	p.fills("gridline.json")
	p.fills("traffic.json")
	for _, metric := range matches(`\b((?:gridline|process)_\w+)`, readText(t, rulesFile)) {
		if metric != "gridline_certificate_expiry_seconds" && metric != "gridline_kafka_readings_total" { // the demo has no certificates, and no Kafka
			p.finds(metric)
		}
	}

	long, err := demo.Connect(t).Query(t.Context(), "stadium")
	check(t, err)
	long.WindowS = 900 // which reaches back to before the cluster began
	_, err = demo.Connect(t).PutQuery(t.Context(), "long", long.Query)
	check(t, err)
	p.fires("RoadsUnobserved")

	kill := func(prefixes ...string) {
		for _, n := range demo.Nodes {
			if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(n.Name+".", prefix) }) {
				syscall.Kill(n.PID, syscall.SIGKILL)
			}
		}
	}
	status, err := demo.Connect(t).Status(t.Context())
	check(t, err)
	p.finds(`absent(ALERTS{alertname=~"Gridline(NodeDown|NoLeader|NoMerger|LogStopped|LogShortOfCopies|Unwatched)"})`)
	kill(city.StationID(status.Groups[0].Members[0]).Name() + ".")
	p.fires("NodeDown", "LogShortOfCopies")
	// Another station has joined the group by now, so it stops only if two more die together.
	kill(city.StationID(status.Groups[0].Members[1]).Name()+".", city.StationID(status.Groups[0].Members[2]).Name()+".")
	p.fires("LogStopped", "AnswersMissing", "ReadingsRefused")
	kill("merger", "coordinator")
	p.fires("NoLeader", "NoMerger")
	demo.Process.Signal(syscall.SIGINT)
	p.fires("Unwatched")
}

func TestPrometheusEndsAStandstillOnlyWhenTrafficMoves(t *testing.T) {
	long.Only(t, "it needs Prometheus")
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("the rules for a standstill are NOT tested: there is no promtool on PATH")
	}
	if output, err := exec.Command("promtool", "test", "rules", "../../deploy/prometheus/rules_test.yml").CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}
