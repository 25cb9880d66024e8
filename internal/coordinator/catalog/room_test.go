package catalog

import (
	"fmt"
	"testing"

	"github.com/gridline/gridline/internal/coordinator/nodes"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
)

func TestNoMoreIsAcceptedThanFitsInTheMessageWithAWholeView(t *testing.T) {
	k := roomKeeper{Cluster: nodes.Cluster{Registry: &nodes.Registry{}}}
	body := make([]byte, 1<<20) // all rows share it
	accepted := 0
	for i := range limits.MessageBytes / len(body) {
		var u view.Update
		if q := (view.Query{ID: fmt.Sprint(i), Request: body}); k.refusalBySize(node.Now{}, &state.Batch{}, &q) == nil {
			state.Put(&u.Queries, q.ID, q)
		}
		if key := fmt.Sprint("rule/", i); k.takesRecord(&control.RecordWrite{Key: key, Value: body}) {
			state.Put(&u.Records, key, body)
		}
		k.applyView(&u)
		accepted += (len(u.Queries.Put) + len(u.Records.Put)) * len(body)
	}
	if accepted > limits.MessageBytes/4*3 {
		t.Errorf("it has accepted %d MB", accepted>>20)
	}
	if !k.takesRecord(&control.RecordWrite{Key: access.RecordPrefix + "new", Value: body}) {
		t.Error("there is no room for a token")
	}
}
