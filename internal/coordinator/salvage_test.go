package coordinator

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
)

func TestQueriesThatAnOrderHasLostAreTakenBackFromAGateway(t *testing.T) {
	w := bootstrappedCluster(t, 3)
	w.put(testQuery("old"))
	backup := maps.Clone(w.store.Rows)
	lost := w.put(testQuery("lost"), testQuery("made again"), testQuery("deleted"))[0]
	w.Run(time.Second)

	heal := w.cut(sim.Around("gateway-0"))
	w.store.Rows = backup
	w.elect("coordinator-1")
	again := w.put(testQuery("made again"), testQuery("deleted"))[0]
	w.remove("deleted")
	w.remove("old")
	heal()
	w.Run(10 * time.Second)

	got := w.view().Queries
	if ids := slices.Sorted(maps.Keys(got)); !slices.Equal(ids, []string{"lost", "made again"}) || got["lost"].Key != lost.Key || got["made again"].Key != again.Key {
		t.Errorf("the queries are %v", got)
	}
	w.expectViewsInSync()
}

// losesCommits puts back the store's rows, and has another coordinator lead.
func (w *simCluster) losesCommits(backup map[string][]byte) {
	w.store.Rows = maps.Clone(backup)
	w.elect("coordinator-1")
}

func (w *simCluster) setRecord(key, value string) {
	w.expect(nil, control.Request{WriteRecord: &control.RecordWrite{Key: key, Value: []byte(value)}})
}

func (w *simCluster) expectQueries(want ...string) {
	w.Helper()
	if got := slices.Sorted(maps.Keys(w.view().Queries)); !slices.Equal(got, want) {
		w.Errorf("the queries are %v, and not %v", got, want)
	}
}

func TestLostDeletionsRevocationsAndRulesAreTakenBackFromAGateway(t *testing.T) {
	for lostTerms := range 3 {
		w := bootstrappedCluster(t, 3)
		w.put(testQuery("kept"), testQuery("deleted"))
		for _, key := range []string{"token/kept", "token/revoked", "token/renewed", "rule/deleted", "rule/changed twice"} {
			w.setRecord(key, "1")
		}
		backup := maps.Clone(w.store.Rows)
		for range lostTerms {
			w.elect("coordinator-2")
			w.Run(3 * time.Second)
		}
		w.remove("deleted")
		w.put(testQuery("new"))
		for _, change := range [][2]string{{"token/revoked", ""}, {"token/renewed", "2"}, {"rule/deleted", ""}, {"rule/new", "2"}, {"rule/changed twice", "2"}} {
			w.setRecord(change[0], change[1])
		}
		w.Run(time.Second)

		heal := w.cut(sim.Around("gateway-0"))
		w.losesCommits(backup)
		w.setRecord("rule/changed twice", "3")
		w.put(testQuery("since"))
		w.elect("coordinator-0") // The gateway is first heard by a later leader.
		heal()
		w.expectViewsInSync()

		w.expectQueries("kept", "new", "since")
		for key, want := range map[string]string{
			"token/kept": "1", "token/revoked": "", "token/renewed": "", "rule/deleted": "", "rule/new": "2", "rule/changed twice": "3",
		} {
			if got := string(w.view().Records[key]); got != want {
				t.Errorf("with %d terms lost, %s is %q, and not %q", lostTerms, key, got, want)
			}
		}
	}
}

func TestAGatewayThatLagsBringsBackNoDeletedQuery(t *testing.T) {
	for _, order := range [][]string{{"gateway-0", "gateway-1"}, {"gateway-1", "gateway-0"}} {
		w := bootstrappedCluster(t, 3)
		w.start(view.Node{Name: "gateway-1", Role: view.Gateway}, "")
		w.Run(3 * time.Second)
		backup := maps.Clone(w.store.Rows)
		w.put(testQuery("kept"), testQuery("deleted"))
		w.Run(time.Second)
		heal := map[string]func(){"gateway-1": w.cut(sim.Around("gateway-1"))}
		w.remove("deleted")
		w.Run(time.Second)
		heal["gateway-0"] = w.cut(sim.Around("gateway-0"))

		w.losesCommits(backup)
		for _, name := range order {
			heal[name]()
			w.Run(10 * time.Second)
		}
		w.expectQueries("kept")
	}
}

func TestALostDeletionDoesNotUndoALaterRepeatOfTheSameRequest(t *testing.T) {
	w := bootstrappedCluster(t, 3)
	w.put(testQuery("wanted again"))
	w.setRecord("rule/wanted again", "1")
	backup := maps.Clone(w.store.Rows)
	w.remove("wanted again")
	w.setRecord("rule/wanted again", "")
	w.Run(time.Second)

	heal := w.cut(sim.Around("gateway-0"))
	w.losesCommits(backup)
	w.put(testQuery("wanted again"))
	w.expect(control.ErrConflict, control.Request{WriteRecord: &control.RecordWrite{Key: "rule/wanted again", Value: []byte("2"), Swap: true}})
	heal()
	w.expectViewsInSync()
	if w.expectQueries("wanted again"); w.view().Records["rule/wanted again"] == nil {
		t.Error("the rule is gone")
	}
}

func TestWhatIsDeletedWhileItIsLostIsNotTakenBack(t *testing.T) {
	w := bootstrappedCluster(t, 3)
	backup := maps.Clone(w.store.Rows)
	w.put(testQuery("kept"), testQuery("deleted"))
	w.setRecord("rule/deleted", "1")
	w.Run(time.Second)

	heal := w.cut(sim.Around("gateway-0"))
	w.losesCommits(backup)
	w.put(testQuery("made meanwhile"))
	for _, absent := range []control.Absence{{Query: "deleted"}, {Record: "rule/deleted"}, {Query: "made meanwhile"}} {
		w.expect(nil, control.Request{Settle: &absent})
	}
	heal()
	w.expectViewsInSync()
	if w.expectQueries("kept", "made meanwhile"); w.view().Records["rule/deleted"] != nil {
		t.Error("the rule is back")
	}
}

func TestOnlyAViewThatShowsAStationsReturnTakesAwayItsTombstone(t *testing.T) {
	for _, story := range []string{"it came back", "it is forgotten again", "the gateway missed that it was forgotten"} {
		w := bootstrappedCluster(t, 3)
		forget := func() { w.expect(nil, control.Request{Forget: new("station-9")}) }
		join := func() {
			w.startStation(9)
			w.Run(time.Second)
			w.kill("station-9")
			w.Run(5 * time.Second)
		}
		if story == "the gateway missed that it was forgotten" {
			backup := maps.Clone(w.store.Rows)
			join()
			heal := w.cut(sim.Around("gateway-0"))
			w.losesCommits(backup)
			forget()
			heal()
		} else {
			forget()
			backup := maps.Clone(w.store.Rows)
			join()
			heal := w.cut(sim.Around("gateway-0"))
			if w.losesCommits(backup); story == "it is forgotten again" {
				forget()
			}
			heal()
		}
		w.expectViewsInSync()
		w.elect("coordinator-1")
		if forgotten := w.leader.coordinator.leader.state.Forgotten("station-9"); forgotten != (story != "it came back") {
			t.Errorf("%s, and whether it has a tombstone is %v", story, forgotten)
		}
	}
}

// The store forgets old terms, and then knows such a gateway's view no better than a lost one.
func TestAGatewayThatHasMissedManyTermsUndoesNothing(t *testing.T) {
	for _, terms := range [][2]int{{0, 1}, {0, 16}, {0, 17}, {2, 15}, {2, 16}, {2, 17}} {
		w := bootstrappedCluster(t, 3)
		failOver := func(times int) {
			for i := range times {
				w.elect(coordinatorNames[i%2])
				w.Run(3 * time.Second)
			}
		}
		failOver(terms[0])
		w.put(testQuery("deleted"))
		w.setRecord("token/revoked", "1")
		w.Run(time.Second)

		heal := w.cut(sim.Around("gateway-0"))
		w.remove("deleted")
		w.put(testQuery("new"))
		w.setRecord("token/revoked", "")
		w.setRecord("token/new", "1")
		failOver(terms[1])
		heal()
		w.expectViewsInSync()
		if w.expectQueries("new"); w.view().Records["token/new"] == nil || w.view().Records["token/revoked"] != nil {
			t.Errorf("after %d terms seen and %d missed, the records are %q", terms[0], terms[1], w.view().Records)
		}
	}
}
