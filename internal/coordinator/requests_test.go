package coordinator

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/ended"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
)

func makeToken(name string, digest access.Digest) control.Request {
	record, _ := json.Marshal(access.Record{Digest: digest})
	return control.Request{WriteRecord: &control.RecordWrite{Key: access.RecordPrefix + name, Value: record, Swap: true}}
}

func revokeToken(name string) control.Request {
	return control.Request{WriteRecord: &control.RecordWrite{Key: access.RecordPrefix + name}}
}

func TestATryThatArrivesAfterItsEffectWasUndoneChangesNothing(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	for name, c := range map[string]struct {
		do     control.Request
		undo   func()
		stands func() bool
	}{
		"query": {
			control.Request{PutQueries: testQueries("q", 1)},
			func() { w.remove("q0") },
			func() bool { return len(w.queries()) > 0 },
		},
		"token": {
			makeToken("t", "secret"),
			func() { w.expect(nil, revokeToken("t")) },
			func() bool { return w.view().Records[access.RecordPrefix+"t"] != nil },
		},
		"drain": {
			control.Request{Drain: new("station-1")},
			func() { w.expect(nil, control.Request{Undrain: new("station-1")}) },
			func() bool { return w.view().Nodes["station-1"].Draining },
		},
	} {
		c.do.Origin.Seen = w.view().Revision
		w.expect(nil, c.do)
		c.undo()
		late := w.expect(nil, c.do)
		if !late.Stale || c.stands() {
			t.Errorf("%s: the late try took effect", name)
		}
		c.do.Origin.Seen = late.Revision
		w.expect(nil, c.do)
		if !c.stands() {
			t.Errorf("%s: a caller that still waits cannot do it again", name)
		}
	}
}

func TestARevokedTokenWritesNothingThroughAGatewayThatHasNotHeard(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	w.expect(nil, makeToken("admin", "old"))
	as := func(digest string, r control.Request) control.Request {
		r.Origin.Token = control.Token{Name: "admin", Digest: digest}
		return r
	}
	w.expect(nil, as("old", revokeToken("admin")))
	w.expect(control.ErrRevoked, as("old", makeToken("mine", "lasting")))
	w.expect(nil, as("old", control.Request{})) // the gateway still catches up, and so learns of it

	w.expect(nil, makeToken("admin", "new"))
	w.expect(control.ErrRevoked, as("old", control.Request{PutQueries: testQueries("q", 1)}))
	w.expect(nil, as("new", control.Request{PutQueries: testQueries("q", 1)}))
}

func TestAGatewayOfAnotherClusterIsNotServed(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	w.expect(control.ErrUnavailable, control.Request{Origin: control.Origin{Cluster: "former"}, PutQueries: testQueries("q", 1)})
	w.expect(nil, control.Request{Origin: control.Origin{Cluster: w.view().Cluster.ID}, PutQueries: testQueries("q", 1)})
}

func TestADeletionRemovesAQueryThatWasChangedSinceItWasRead(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	read := w.put(testQuery("a"))[0]
	changed := testQuery("a")
	changed.Request, changed.Changed = []byte("renamed"), &view.Change{Replaces: read.Key, FirstKey: read.Key}
	if !w.put(changed)[0].IsNew {
		t.Fatal("the change was refused")
	}
	deletion := control.Request{DeleteQueries: []control.QueryRef{{ID: "a", Key: read.Key}}}
	w.expect(nil, deletion)
	if len(w.queries()) != 0 {
		t.Fatal("the query outlived its deletion")
	}
	w.put(testQuery("a"))
	w.expect(nil, deletion)
	if len(w.queries()) != 1 {
		t.Error("the repeated deletion removed a newer query")
	}
}

func TestALateRequestLeavesAloneWhatWasMadeSince(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	before := control.Origin{Seen: w.view().Revision}
	key := w.put(testQuery("a"))[0].Key
	changed := testQuery("a")
	changed.Request, changed.Changed = []byte("renamed"), &view.Change{Replaces: key, FirstKey: key}
	late := map[string]control.Request{
		"a deletion": {DeleteQueries: []control.QueryRef{{ID: "a", Key: key}}},
		"a change":   {PutQueries: []view.Query{changed}},
	}
	for _, key := range []string{control.RulePrefix + "jam", access.RecordPrefix + "t"} {
		w.expect(nil, control.Request{WriteRecord: &control.RecordWrite{Key: key, Value: []byte("{}")}})
		late["the removal of "+key] = control.Request{WriteRecord: &control.RecordWrite{Key: key, Swap: true, Old: []byte("{}")}}
	}
	for name, r := range late {
		r.Origin = before
		if !w.expect(nil, r).Stale {
			t.Errorf("%s took effect", name)
		}
	}
}

func TestOnlyOneOfARuleAndAChangeThatTakesItsQuantileAwayPasses(t *testing.T) {
	for _, ruleFirst := range []bool{true, false} {
		for _, between := range []string{"nothing", "a commit", "a failover"} {
			w := bootstrappedCluster(t, 6)
			key := w.put(testQuery("a"))[0].Key
			changed := testQuery("a")
			changed.Request, changed.Quantiles, changed.Changed = []byte("moved"), []float64{0.85}, &view.Change{Replaces: key, FirstKey: key}
			first := control.Request{PutQueries: []view.Query{changed}}
			second := control.Request{WriteRecord: &control.RecordWrite{Key: control.RulePrefix + "jam", Value: []byte(`{"query":"a","quantile":0.5}`), NeedsQuery: true}}
			if ruleFirst {
				first, second = second, first
			}
			ask := w.leader.ask
			if between == "nothing" {
				b := w.leader.coordinator.leader.state.NewBatch()
				ask = func(r control.Request) (reply *control.Reply) {
					w.leader.Do(func(now node.Now) { reply = w.leader.coordinator.leader.serve(now, b, &r) })
					return reply
				}
			}
			passed := func(reply *control.Reply) bool {
				return reply.Failure == nil && (reply.Puts == nil || reply.Puts[0].IsNew)
			}
			firstPassed := passed(ask(first))
			if between == "a failover" {
				w.elect("coordinator-1")
				ask = w.leader.ask
			}
			if secondPassed := passed(ask(second)); !firstPassed || secondPassed {
				t.Errorf("rule first: %v, with %s between: they passed %v and %v", ruleFirst, between, firstPassed, secondPassed)
			}
		}
	}
}

func TestTheLeaderRecordsEachQueryThatLeavesAStream(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	put := func(request string, changes bool) {
		r := control.Request{PutQueries: testQueries("q", 1)}
		q, old := &r.PutQueries[0], w.queries()["q0"]
		q.Request = []byte(request)
		if changes {
			q.Changed = &view.Change{Replaces: old.Key}
		} else if old != nil {
			r.Ends = map[string]uint64{"q0": old.Key}
		}
		w.expect(nil, r)
	}
	put(`{"labels":{"team":"a"}}`, false)
	put(`{"labels":{"team":"a"},"name":"Quay"}`, true)
	put(`{"labels":{"team":"b"}}`, true)
	put(`{"labels":{"team":"c"}}`, false)
	w.remove("q0")
	var got []string
	for _, key := range ended.KeysOf(w.view().Records) {
		for _, e := range ended.Decode(w.view().Records[key]) {
			got = append(got, fmt.Sprint(e.Labels["team"], " goes on: ", e.Relabelled))
		}
	}
	if want := []string{"a goes on: true", "b goes on: false", "c goes on: false"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
