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
		if key := fmt.Sprint("rule/", i); k.takesRecord(&control.RecordWrite{Key: key, Value: body}) {
			state.Put(&u.Records, key, body)
		}
		k.applyView(&u)
		accepted += len(u.Records.Put) * len(body)
	}
	if accepted > limits.MessageBytes/4*3 {
		t.Errorf("it has accepted %d MB", accepted>>20)
	}
	if !k.takesRecord(&control.RecordWrite{Key: access.RecordPrefix + "new", Value: body}) {
		t.Error("there is no room for a token")
	}
	for _, prefix := range []string{access.SessionPrefix, access.RenewalPrefix} {
		if !k.takesRecord(&control.RecordWrite{Key: prefix + "new", Value: body}) {
			t.Error("there is no room for", prefix)
		}
	}
}

func TestQueriesThatDoNotCompressFitInEtcdsQuotaThreeTimes(t *testing.T) {
	const quota = 8 << 30
	k := roomKeeper{Cluster: nodes.Cluster{Registry: &nodes.Registry{}}}
	stored, _ := state.Load(nil)
	b, body := stored.NewBatch(), make([]byte, 1<<20)
	for i := range quota / len(body) {
		if q := (&view.Query{ID: fmt.Sprint(i), Request: body}); k.refusalBySize(node.Now{}, b, q) == nil {
			b.Queries.Put(q)
		}
	}
	if accepted := b.Queries.Usage.Queries * len(body); accepted > quota/3 || accepted < 1<<30 {
		t.Errorf("it has accepted %d MB", accepted>>20)
	}
}

func TestQueriesFitTheCoordinatorWithLeastMemory(t *testing.T) {
	const memory = 1 << 30
	large, small := &nodes.Member{CoordinatorMemory: 64 * memory}, &nodes.Member{CoordinatorMemory: memory}
	large.Role, small.Role = view.Coordinator, view.Coordinator
	k := roomKeeper{Cluster: nodes.Cluster{Registry: &nodes.Registry{Central: []*nodes.Member{large, small}}}}
	stored, _ := state.Load(nil)
	b, body := stored.NewBatch(), make([]byte, 1<<20)
	for i := range memory / len(body) {
		if q := (&view.Query{ID: fmt.Sprint(i), Request: body}); k.refusalBySize(node.Now{}, b, q) == nil {
			b.Queries.Put(q)
		}
	}
	if accepted := b.Queries.Usage.Queries * len(body); accepted > memory/4 || accepted < memory/8 {
		t.Errorf("it has accepted %d MB", accepted>>20)
	}
}
