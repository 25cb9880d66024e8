package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/mockserver"
	"github.com/gridline/gridline/internal/model/view"
)

func TestARuleWithASelectorOutlastsEachGatewayAndTheLeader(t *testing.T) {
	long.Only(t, "it waits for a gateway to take over")
	t.Parallel()
	var mu sync.Mutex
	ids := map[string]map[string]bool{"firing": {}, "resolved": {}}
	queries := map[string]string{} // the last status of each
	hook := mockserver.Start(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var list []alert.Notification
		json.NewDecoder(r.Body).Decode(&list)
		mu.Lock()
		defer mu.Unlock()
		for _, n := range list {
			if n.Labels["alertname"] == alert.SpeedAlert {
				ids[n.Status][n.ID], queries[n.Labels["query"]] = true, n.Status
			}
		}
	}))
	defer hook.Close()
	c := harness.Start(t, harness.City(3), func(n cluster.Node) []string {
		return map[view.Role][]string{view.Gateway: {"--webhook-allow", hook.URL}}[n.Role]
	})
	hears := func(want string) {
		c.Await(want, func() bool { mu.Lock(); defer mu.Unlock(); return fmt.Sprint(queries) == want })
	}
	home := c.Target.City.Stations[0]
	add := func(id, road string, limit float64) {
		_, err := c.Gateways.PutQuery(t.Context(), id, api.Query{
			Area: api.Box(home.Lon-0.001, home.Lat-0.001, home.Lon+0.001, home.Lat+0.001), Quantiles: []float64{0.5}, WindowS: 2, RefreshS: 1,
			LimitMPS: limit, Labels: map[string]string{"road": road},
		})
		check(t, err)
	}
	keepSending(t, c.Node("station-0").HTTP, c.ClientOptions().Token, func(report reportFunc) { report("car", 0, home.Lon, home.Lat, 6) })
	c.Command("alert add jam -l road=primary --below-share-of-limit 40 --hold 1s --webhook " + hook.URL).MustSucceed(t)
	add("fast", "primary", 20)
	add("slow", "primary", 10)
	add("minor", "minor", 20)
	hears("map[fast:firing]")

	c.Kill("gateway-0")
	c.Kill(c.AwaitStatus("a leader", func(s api.Status) bool { return s.Leader != "" }).Leader)
	add("later", "primary", 30)
	hears("map[fast:firing later:firing]")
	check(t, c.Restart("gateway-0"))
	check(t, c.AwaitHealthy(t.Context(), "gateway-0"))
	c.Await("the gateway's jams", func() bool {
		shown := c.Command("alert show jam --api " + c.Node("gateway-0").HTTP + " --token " + c.ClientOptions().Token).MustSucceed(t)
		return strings.Contains(string(shown), "2 firing, 1 normal")
	})
	c.Kill("gateway-1")
	c.Command("query change fast --limit 30").MustSucceed(t)
	c.Command("query rm later").MustSucceed(t)
	hears("map[fast:resolved later:resolved]")
	mu.Lock()
	defer mu.Unlock()
	if len(ids["firing"]) != 2 || fmt.Sprint(ids["firing"]) != fmt.Sprint(ids["resolved"]) {
		t.Errorf("two jams have the ids %v", ids)
	}
}
