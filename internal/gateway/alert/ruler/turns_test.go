package ruler

import (
	"encoding/json"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/platform/node"
)

// watchAll makes a token's rule on every segment of the motorway.
func (m *motorway) watchAll(id, owner string) {
	rule := api.Rule{Selector: "road=motorway", Quantile: 0.5, BelowMPS: new(4.0), Webhook: "http://receiver/"}
	record, _ := json.Marshal(alert.Rule{ID: id, Owner: owner, CreatedMS: m.Millis() - 1, Rule: rule})
	m.put(control.RulePrefix+id, record)
}

func TestRulesThatComeToMatchTooManySegmentsSaySoUntilThereIsRoom(t *testing.T) {
	m := newMotorway(t)
	owner := m.start()
	owner.ruler.MatchesOf = func(token string) int { return map[string]int{"planner": motorwaySegments}[token] }
	m.giveAlertsTo(owner)
	m.watchAll("first", "planner")
	m.watchAll("second", "planner")
	m.watchAll("third", "")
	m.drive("", time.Minute)
	if n := m.expect("NoData firing")[0]; n.Labels["rule"] != "second" || !strings.Contains(n.Annotations["summary"], "judges no segments") {
		t.Errorf("got %+v", n)
	}
	m.put(control.RulePrefix+"first", nil)
	m.Run(time.Minute)
	m.expect("NoData resolved")
}

func TestALargeTableEndsARulesTurnAndOwnersTakeTurns(t *testing.T) {
	m := newMotorwayOf(t, 2*eventsPerRead)
	h := m.start()
	for i := range 10 {
		m.watchAll(fmt.Sprint("greedy-", i), "planner")
	}
	m.watchAll("modest", "")
	m.Run(time.Minute)
	judged := func(id string) int { return h.ruler.standing(id).networks["roads"].tables }
	before := judged("modest")
	h.ruler.settlesAt = never // so that 12 tables wait for each rule
	m.Run(2 * time.Minute)
	h.Do(func(now node.Now) {
		for range 24 {
			h.ruler.read(now)
		}
		h.ruler.measureLag()
		if modest, greedy := judged("modest")-before, judged("greedy-0")-before; modest != 12 || greedy > 2 || h.ruler.Lag() < time.Minute {
			t.Errorf("one owner's rule has judged %d tables, and one of the other's %d; the lag is %v", modest, greedy, h.ruler.Lag())
		}
		h.ruler.settlesAt = 0
	})
	m.Run(5 * s)
	if h.ruler.Lag() != 0 {
		t.Errorf("the lag stays %v", h.ruler.Lag())
	}
}

func TestALargeTableIsJudgedAlikeOnOneCoreAndOnMany(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	results := map[string]bool{}
	for _, cores := range []int{1, 4} {
		runtime.GOMAXPROCS(cores)
		m := newMotorwayOf(t, 3*segmentsPerSift)
		h := m.start()
		m.giveAlertsTo(h)
		m.watchAll("jam", "")
		m.drive(strings.Repeat("#_?"+strings.Repeat(".", 997), 4), 30*s)
		a, _ := h.ruler.Alert("jam")
		m.drive("", 30*s)
		if a.Matches.Firing != 12 || a.Matches.NoData != 12 || a.Matches.Normal != 3*segmentsPerSift-36 {
			t.Errorf("on %d cores: %+v", cores, a.Matches)
		}
		results[fmt.Sprint(m.heard)] = true
	}
	if len(results) != 1 {
		t.Errorf("the receiver hears %v", slices.Collect(maps.Keys(results)))
	}
}

func TestRulesThatComeToMatchTooManyQueriesKeepStatesOnlyForThoseThatFit(t *testing.T) {
	w := newWorld(t, numbered(50)...)
	owner := w.startOwner()
	owner.ruler.MatchesOf = func(string) int { return 60 }
	w.addRule("first", api.Rule{})
	w.addRule("second", api.Rule{})
	w.Run(time.Minute)
	second, _ := owner.ruler.Alert("second")
	if n := w.expect("NoData firing")[0]; n.Labels["rule"] != "second" || *second.Matches != (api.Matches{Normal: 10, NoData: 1}) {
		t.Errorf("got %+v, with %+v", n, second.Matches)
	}
	w.put(control.RulePrefix+"first", nil)
	w.Run(time.Minute)
	w.expect("NoData resolved")
}

// BenchmarkALargeTable judges a table of 40,000 segments for each of 20 rules. Run it with -cpu 1,4.
func BenchmarkALargeTable(b *testing.B) {
	m := newMotorwayOf(b, 10*segmentsPerSift)
	m.drive(strings.Repeat(".", segmentsPerSift), 0)
	m.start()
	for i := range 20 {
		m.watchAll(fmt.Sprint("jam-", i), "")
	}
	m.Run(time.Minute)
	for b.Loop() {
		m.Run(refreshS * s)
	}
}

func TestANewOwnerJudgesAsManyQueriesOfALargeRuleAsFit(t *testing.T) {
	w := newWorld(t, numbered(8)...)
	w.startOwner()
	w.addRule("jam", api.Rule{})
	w.Run(5 * s)
	w.hosts[0].Kill()
	w.matchesOf = func(string) int { return 5 }
	w.startOwner()
	w.Run(10 * s)
	w.flap(1)
	w.Run(5 * s)
	if n := w.episodes(); n != 5 {
		t.Errorf("%d of 8 queries had their alerts, with room for 5", n)
	}
}
