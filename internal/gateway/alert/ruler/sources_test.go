package ruler

import (
	"encoding/json"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/lease"
	"github.com/gridline/gridline/internal/model/view"
)

func TestEmptyWindowsEndNoAlertUntilADeadSourceWouldHaveBeenNoticed(t *testing.T) {
	for _, hasSource := range []bool{false, true} {
		w := newWorld(t, "q")
		w.startOwner()
		if cluster := w.view.Cluster; hasSource {
			cluster.Sources = []view.Source{{Name: "source-buses", ID: -1}}
			w.commit(&view.Update{Cluster: &cluster})
		}
		rule := api.Rule{Query: "q", Quantile: 0.5, AboveMPS: new(10.0), Webhook: "http://receiver/"}
		record, _ := json.Marshal(alert.Rule{ID: "speeding", CreatedMS: w.Millis() - 1, Rule: rule})
		w.put(control.RulePrefix+"speeding", record)
		w.drive(free, 10*s)
		w.expect("Speed firing")
		if hasSource {
			w.drive(deserted, (lease.NoticedWithinS-1)*s)
			w.expect()
		}
		w.drive(deserted, 3*s)
		w.expect("Speed resolved")
	}
}
