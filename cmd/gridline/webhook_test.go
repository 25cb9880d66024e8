package main

import (
	"encoding/json"
	"maps"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/mockserver"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/view"
)

func TestAPlainWebhookIsCalledOnceAndOutlastsTheGatewayThatCallsIt(t *testing.T) {
	long.Only(t, "it waits for repeats that must not come")
	t.Parallel()
	var mu sync.Mutex
	taken := map[string]int{}
	refused, down := 0, false
	hook := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var list []alert.Notification
		json.NewDecoder(r.Body).Decode(&list)
		mu.Lock()
		defer mu.Unlock()
		if down {
			refused++
			w.WriteHeader(http.StatusServiceUnavailable)
		} else if list[0].Labels["alertname"] == alert.NoLeaderAlert {
			taken["no leader"]++
		} else if list[0].Labels["alertname"] == alert.SpeedAlert {
			taken[list[0].Labels["rule"]+" "+list[0].Status]++
		}
	}))
	defer hook.Close()
	locked := func(f func() bool) func() bool {
		return func() bool { mu.Lock(); defer mu.Unlock(); return f() }
	}

	file := harness.SmallCity()
	c := harness.Start(t, file, func(n cluster.Node) []string {
		return map[view.Role][]string{view.Gateway: {"--webhook-allow", hook.URL}}[n.Role]
	})
	c.AddQuery("q", api.Query{Area: api.Box(file.BBox[0], file.BBox[1], file.BBox[2], file.BBox[3]), Quantiles: []float64{0.5}, WindowS: 600})
	c.Send(load.Synthetic(traffic.New(c.Target.City, 100, 1), new(load.Stadium).Surge))
	addRule := func(id string) {
		_, err := c.Gateways.PutRule(t.Context(), id, api.Rule{Query: "q", Quantile: 0.5, BelowMPS: new(160.0), Webhook: hook.URL})
		check(t, err)
	}

	addRule("calm")
	c.Await("the alert", locked(func() bool { return taken["calm firing"] > 0 }))
	time.Sleep(time.Minute + 5*time.Second)
	check(t, c.Gateways.DeleteRule(t.Context(), "calm"))
	c.Await("its resolution", locked(func() bool { return taken["calm resolved"] > 0 }))
	time.Sleep(20 * time.Second)
	if !locked(func() bool { return maps.Equal(taken, map[string]int{"calm firing": 1, "calm resolved": 1}) })() {
		t.Errorf("the webhook got %v", taken)
	}

	// The owner commits an alert that it cannot deliver. Then it dies, and so do the coordinators.
	c.Kill("gateway-1")
	locked(func() bool { down = true; return true })()
	addRule("troubled")
	c.Await("a try", locked(func() bool { return refused > 0 }))
	check(t, c.Restart("gateway-1"))
	check(t, c.AwaitHealthy(t.Context(), "gateway-1"))
	coordinators := []string{"coordinator-0", "coordinator-1", "coordinator-2"}
	for _, name := range append(coordinators, "gateway-0") {
		c.Kill(name)
	}
	locked(func() bool { down = false; return true })()
	for _, name := range coordinators {
		check(t, c.Restart(name))
	}
	c.Await("the alert from the other gateway", locked(func() bool { return taken["troubled firing"] > 0 }))

	for _, name := range coordinators {
		c.Kill(name)
	}
	c.Await("the notice that alerts wait", locked(func() bool { return taken["no leader"] > 0 }))
}
