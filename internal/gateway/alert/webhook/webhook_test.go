package webhook

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/lab/mockserver"
)

func TestWebhooksLieUnderAnAllowedPrefix(t *testing.T) {
	allowed, err := Allow([]string{"http://ops:9093/api/v2", "https://hooks.example.com"})
	if err != nil {
		t.Fatal(err)
	}
	for url, want := range map[string]bool{
		"http://ops:9093/api/v2/alerts": true, "http://OPS:9093/api/v2": true, "https://hooks.example.com/x?key=1": true,
		"http://ops:9093/api/v2/..%20/x": false, "http://ops:9093/api/v2/..%00/x": false, "http://ops:9093/api/v2/%EF%BC%8E%EF%BC%8E/x": false,
		"http://op\u017f:9093/api/v2": false, "http://ops:9093#@evil/api/v2": false, "http://evil?@ops:9093/api/v2": false, "http:ops:9093/api/v2": false,
		"http://ops:9093/api/v22": false, "http://ops:9094/api/v2": false, "https://ops:9093/api/v2": false,
		"http://ops:9093/api/v2/../../-/quit": false, "http://ops:9093/api/v2/%2e%2e/x": false, "http://ops:9093/api/v2/..;/x": false,
		"https://hooks.example.com.evil.test": false, "https://hooks.example.com@evil.test": false, "file:///etc/passwd": false,
		"http://ops:9093/api/v2/x?a= HTTP/1.0": false, "http://ops:9093/api/v2/..%3Fx": false, "http://ops:9093/api/v2/..%23x": false,
	} {
		if err := allowed.Check(url); (err == nil) != want {
			t.Errorf("%s: %v", url, err)
		}
	}
	if Allowlist(nil).Check("http://ops:9093/") == nil {
		t.Error("a webhook is allowed by default")
	}
}

func TestAPostFollowsNoRedirect(t *testing.T) {
	hook := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/elsewhere" {
			http.Redirect(w, r, "/elsewhere", http.StatusTemporaryRedirect)
		}
	}))
	defer hook.Close()
	allowed, _ := Allow([]string{hook.URL})
	if err := allowed.Post(t.Context(), hook.URL+"/alerts", nil); err == nil || !strings.Contains(err.Error(), "307") {
		t.Errorf("got %v", err)
	}
	if Allowlist(nil).Post(t.Context(), hook.URL+"/elsewhere", nil) == nil {
		t.Error("a URL that is not allowed was called")
	}
}

func TestSlackGetsOneShortMessageForManyAlerts(t *testing.T) {
	rule := alert.Rule{ID: "jam", Rule: api.Rule{Selector: "a=b", Quantile: 0.5, BelowMPS: new(4.0)}}
	var all []*alert.Notification
	for i := range 1000 {
		all = append(all, rule.Notification(&alert.Event{Subject: alert.Subject{Query: fmt.Sprint(i)}, Alert: alert.SpeedAlert}))
	}
	if text := Encode(api.SlackFormat, all, time.Time{}); len(text) > 4000 || !strings.Contains(string(text), "980 more are firing") {
		t.Errorf("%s", text)
	}
}
