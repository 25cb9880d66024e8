package alert

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
)

// alertmanagerThat returns a webhook that has taken an alert. Before it reads each later post it calls a function, and afterwards passes on the body.
func alertmanagerThat(t *testing.T, before func()) (*webhook, chan string) {
	read, first := make(chan string, 100), make(chan bool, 1)
	first <- true
	close(first)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if !<-first {
			before()
		}
		body, _ := io.ReadAll(r.Body)
		read <- string(body)
	}))
	t.Cleanup(server.Close)
	allowed, _ := Allow([]string{server.URL})
	hook := &webhook{url: server.URL, format: api.AlertmanagerFormat, allowed: allowed}
	if err := hook.post(t.Context(), nil, []*Notification{{Status: "firing"}}); err != nil {
		t.Fatal(err)
	}
	<-read
	return hook, read
}

func TestAPausedAlertmanagerFindsNoOldResolutionWhenItGoesOn(t *testing.T) {
	t.Parallel()
	for name, pause := range map[string]time.Duration{"briefly": 2 * askedWithin, "beyond the timeout": postTimeout + time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hook, read := alertmanagerThat(t, func() { time.Sleep(pause) })
			if err := hook.post(t.Context(), nil, []*Notification{{Status: resolved}}); err == nil || hook.handshake.vain != 1 {
				t.Errorf("got %v after %d tries in vain", err, hook.handshake.vain)
			}
			if body := <-read; body != "" {
				t.Errorf("it reads %s", body)
			}
		})
	}
}

func TestAnAlertmanagerThatIsAlwaysSlowGetsItsResolution(t *testing.T) {
	t.Parallel()
	hook, read := alertmanagerThat(t, func() { time.Sleep(askedWithin + askedWithin/10) })
	for body := ""; !strings.Contains(body, resolved); body = <-read {
		if err := hook.post(t.Context(), nil, []*Notification{{Status: resolved}}); err != nil && !errors.Is(err, errPutOff) {
			t.Fatal(err)
		}
	}
}

func TestAnAlertmanagerBehindAProxyThatRefusesTheHeaderGetsItsAlerts(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Expect") != "" {
			w.WriteHeader(http.StatusExpectationFailed)
		}
	}))
	defer server.Close()
	allowed, _ := Allow([]string{server.URL})
	hook, alert := &webhook{url: server.URL, format: api.AlertmanagerFormat, allowed: allowed}, []*Notification{{Status: "firing"}}
	if first, second := hook.post(t.Context(), nil, alert), hook.post(t.Context(), nil, alert); second != nil {
		t.Errorf("got %v, and then %v", first, second)
	}
}
