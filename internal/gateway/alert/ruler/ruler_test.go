package ruler

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

func forBothKindsOfRule(t *testing.T, test func(*testing.T, *world, api.Rule)) {
	for name, rule := range map[string]api.Rule{"one query": {Query: "q"}, "selector": {}} {
		t.Run(name, func(t *testing.T) { test(t, newWorld(t, "q"), rule) })
	}
}

func TestWithoutALeaderAlertsWaitAndTheReceiverIsToldOnce(t *testing.T) {
	w := newWorld(t, "q")
	w.startOwner()
	w.start()
	w.addRule("one", api.Rule{Query: "q"})
	w.addRule("many", api.Rule{})
	w.Run(5 * s)
	w.leaderAway = true
	w.flap(600) // far longer than answers are kept
	w.expect("NoLeader notice")
	w.leaderAway = false
	w.Run(time.Minute)
	if n := w.episodes(); n != 1200 || len(w.notices()) > 0 {
		t.Errorf("%d episodes came, and %v", n, w.notices())
	}
}

func TestANewOwnerJudgesTheWindowsSinceTheLastCommit(t *testing.T) {
	forBothKindsOfRule(t, func(t *testing.T, w *world, rule api.Rule) {
		first := w.startOwner()
		w.addRule("jam", rule)
		w.flap(10)
		w.Run(s / 4)
		first.Kill()
		w.flap(100)
		w.startOwner()
		w.Run(20 * s)
		if n := w.episodes(); n != 110 || len(w.heard) != 220 {
			t.Errorf("%d episodes came in %d notifications", n, len(w.heard))
		}
	})
}

func TestANewOwnerNamesTheWindowsThatItComesTooLateFor(t *testing.T) {
	forBothKindsOfRule(t, func(t *testing.T, w *world, rule api.Rule) {
		first := w.startOwner()
		w.addRule("jam", rule)
		w.drive(jam, time.Minute)
		fired := w.expect("Speed firing")[0]
		first.Kill()
		diedMS := w.Millis()
		w.drive(free, 10*time.Minute)
		w.startOwner()
		keptFromMS := w.Millis() - 300_000
		w.Run(20 * s)
		heard := w.expect("Speed resolved", "Missed notice")
		from, _ := strconv.ParseInt(heard[1].Annotations["from_ms"], 10, 64)
		until, _ := strconv.ParseInt(heard[1].Annotations["until_ms"], 10, 64)
		if heard[0].ID != fired.ID || from > diedMS || from < diedMS-10_000 || until < keptFromMS-1000 || until > keptFromMS+1000 {
			t.Errorf("the owner died at %d, and answers were kept from %d: %+v", diedMS, keptFromMS, heard)
		}
	})
}

func TestAnOwnerThatLosesTheMergersLeavesItsGapsToTheNext(t *testing.T) {
	forBothKindsOfRule(t, func(t *testing.T, w *world, rule api.Rule) {
		first, second := w.startOwner(), w.start()
		w.addRule("jam", rule)
		w.Run(10 * s)
		w.flap(1)
		w.Run(longestUnsaved - 8*s) // so that its state is saved during the cut
		first.cut = true
		w.flap(5)
		w.giveAlertsTo(second)
		w.Run(10 * s)
		if n := w.episodes(); n != 6 {
			t.Errorf("%d episodes came", n)
		}
	})
}

func TestALongHoldTimeOutlastsItsOwners(t *testing.T) {
	forBothKindsOfRule(t, func(t *testing.T, w *world, rule api.Rule) {
		owner := w.startOwner()
		rule.HoldS = 1200
		w.addRule("jam", rule)
		w.drive(jam, 0)
		for range 3 {
			w.Run(397 * s)
			owner.Kill()
			owner = w.startOwner()
		}
		w.expect()
		w.Run(12 * s)
		w.expect("Speed firing")
	})
}

func TestAnOwnerThatWasPausedPostsNothingOld(t *testing.T) {
	forBothKindsOfRule(t, func(t *testing.T, w *world, rule api.Rule) {
		first, second := w.startOwner(), w.start()
		w.addRule("jam", rule)
		w.hookDown = true
		w.flap(2)
		first.Pause()
		w.hookDown = false
		w.Run(4 * s)
		w.giveAlertsTo(second)
		w.flap(20)
		first.Resume()
		w.Run(time.Minute)
		if n := w.episodes(); n != 22 || len(w.heard) != 44 {
			t.Errorf("%d episodes came in %d notifications", n, len(w.heard))
		}
	})
}

func TestALongOutboxSpillsToTheStoreAndOutlastsItsOwners(t *testing.T) {
	w := newWorld(t, numbered(40)...)
	owner := w.startOwner()
	w.addRule("jam", api.Rule{})
	w.hookDown = true
	for range 4 {
		w.flap(50)
		owner.Kill()
		owner = w.startOwner()
	}
	largest := slices.MaxFunc(slices.Collect(maps.Values(w.view.Records)), func(a, b []byte) int { return len(a) - len(b) })
	if len(w.files.Files()) == 0 || len(largest) > 2000 {
		t.Errorf("the store has %d pages, and a record %d bytes", len(w.files.Files()), len(largest))
	}
	w.hookDown, w.storeAway = false, true
	w.Run(time.Minute)
	if a, _ := owner.ruler.Alert("jam"); !strings.Contains(a.DeliveryError, "the store is away") {
		t.Errorf("got %+v", a)
	}
	w.storeAway = false
	for range 5 {
		w.Run(3 * s)
		owner.Kill()
		owner = w.startOwner()
	}
	w.put(control.RulePrefix+"jam", nil)
	w.Run(2 * time.Minute)
	if n := w.episodes(); n != 40*200 || len(w.notices()) > 0 || len(w.leftBehind()) > 16 { // A killed owner may leave pages that nothing names.
		t.Errorf("%d episodes came, with %v, and these are left: %v", n, w.notices(), w.leftBehind())
	}
}

func TestNothingIsDroppedWhileTheStoreIsOnlySlow(t *testing.T) {
	w := newWorld(t, numbered(200)...)
	owner := w.startOwner()
	owner.gateway.Memory, owner.WorkTime = 1000*10*entryBytes, 4*s
	w.addRule("jam", api.Rule{})
	w.hookDown = true
	w.flap(30)
	w.hookDown, owner.WorkTime = false, time.Millisecond
	w.Run(2 * time.Minute)
	if n := w.episodes(); n != 200*30 || len(w.notices()) > 0 {
		t.Errorf("%d episodes came, and %v", n, w.notices())
	}
}

// No room outlasts an endless outage of both.
func TestWithoutWebhookAndStoreOneNoticeCountsWhatIsDropped(t *testing.T) {
	w := newWorld(t, numbered(3)...)
	w.longest = 8
	owner := w.startOwner()
	w.addRule("jam", api.Rule{})
	w.drive(jam, 2*s)
	w.hookDown, w.storeAway = true, true
	began := w.Millis()
	w.flap(150)
	owner.Kill()
	w.startOwner()
	w.flap(150)
	w.Run(5 * s)
	w.hookDown = false
	w.Run(time.Minute)
	notices := w.notices()
	if len(notices) != 1 {
		t.Fatalf("got %v", notices)
	}
	dropped, _ := strconv.Atoi(notices[0].Annotations["dropped"])
	if n := w.episodes(); dropped == 0 || n+dropped != 3*300 || notices[0].StartsAt.UnixMilli() < began {
		t.Errorf("%d episodes came, and %+v", n, notices[0])
	}
}

func TestAPageThatTheStoreHasLostIsToldOfAndHoldsUpNothing(t *testing.T) {
	w := newWorld(t, "q")
	w.startOwner()
	w.addRule("jam", api.Rule{Query: "q"})
	w.hookDown = true
	w.flap(100)
	w.files.Lose()
	w.hookDown = false
	w.Run(time.Minute)
	if notices := w.notices(); len(notices) != 1 || !strings.Contains(notices[0].Annotations["summary"], "has lost") {
		t.Fatalf("got %v", notices)
	}
	w.heard = nil
	w.flap(1)
	w.Run(s)
	w.expect("Speed firing", "Speed resolved")
}

func TestADeletedRuleIsTriedForADay(t *testing.T) {
	w := newWorld(t)
	owner, other := w.startOwner(), w.start()
	w.hookDown = true
	w.addRule("jam", api.Rule{Query: "absent"})
	w.Run(time.Minute)
	w.put(control.RulePrefix+"jam", nil)
	w.Run(time.Minute)
	owner.Kill()
	w.giveAlertsTo(other)
	other.Pause()
	w.Run(keepRetired - 10*time.Minute)
	other.Resume()
	w.Run(time.Minute)
	if all, _ := other.ruler.Usage(""); all.Retired != 1 {
		t.Fatalf("got %+v", all)
	}
	w.Run(10 * time.Minute)
	if all, _ := other.ruler.Usage(""); all.Retired != 0 || len(w.leftBehind()) > 0 {
		t.Errorf("got %+v, and %v", all, w.leftBehind())
	}
}

func TestOneCauseRaisesOneAlertForMissingData(t *testing.T) {
	w := newWorld(t, numbered(373)...)
	owner := w.startOwner()
	w.addRule("jam", api.Rule{})
	w.Run(3 * s)
	w.drive(unanswered, 20*s)
	fired := w.expect("NoData firing")[0]
	if fired.Annotations["queries"] != "373" || fired.Labels["road"] != "" {
		t.Errorf("got %+v", fired)
	}
	owner.Kill()
	owner = w.startOwner()
	w.Run(time.Minute)
	owner.Kill()
	w.startOwner()

	// One road stays without data. It keeps the alert firing, and hides no later outage.
	onlyOne := func(query string) reading.Speed {
		return map[bool]reading.Speed{true: unanswered, false: free}[query == "road-7"]
	}
	w.speed = onlyOne
	w.Run(5 * time.Minute)
	w.expect()
	w.drive(unanswered, 20*s)
	second := w.expect("NoData firing")[0]
	w.speed = onlyOne
	w.Run(5 * s)
	if n := w.expect("NoData resolved")[0]; n.ID != second.ID || n.Annotations["queries"] != "372" {
		t.Errorf("got %+v", n)
	}
	w.drive(free, 5*s)
	if n := w.expect("NoData resolved")[0]; n.ID != fired.ID {
		t.Errorf("got %+v", n)
	}
}

// expectNoLapse checks that Alertmanager, which ends an alert at its endsAt, has kept one up to now.
func (w *world) expectNoLapse(first alert.Notification) {
	w.Helper()
	ends := first.EndsAt
	for i, n := range w.heard {
		if at := time.UnixMilli(w.Millis()).Add(w.heardAt[i] - w.Elapsed()); n.ID == first.ID && at.Before(ends) && maps.Equal(n.Labels, first.Labels) {
			ends = n.EndsAt
		}
	}
	if ends.UnixMilli() < w.Millis() {
		w.Fatalf("at %v the alert has lapsed, after %d posts", w.Elapsed(), len(w.heard))
	}
}

func TestAlertmanagerKeepsAnAlertWhileAnyGatewaySeesItFire(t *testing.T) {
	forBothKindsOfRule(t, func(t *testing.T, w *world, rule api.Rule) {
		owner := w.startOwner()
		w.start()
		rule.WebhookFormat = api.AlertmanagerFormat
		w.addRule("jam", rule)
		w.drive(jam, 5*s)
		fired := w.expect("Speed firing")[0]
		w.Run(10 * time.Minute)
		w.expectNoLapse(fired)
		if len(w.heard) > 10 {
			t.Errorf("%d posts in ten minutes", len(w.heard))
		}
		w.leaderAway = true
		w.Run(10 * time.Minute)
		w.expectNoLapse(fired)
		owner.Kill()
		w.Run(10 * time.Minute)
		w.expectNoLapse(fired)
		w.drive(free, 2*s)
		w.heard = nil
		w.drive(jam, 10*time.Minute)
		w.expect() // The first jam is over, and the second is not committed.
	})
}

func TestEveryGatewayShowsTheOwnersAlertsAndItsFailures(t *testing.T) {
	forBothKindsOfRule(t, func(t *testing.T, w *world, rule api.Rule) {
		owner := w.startOwner()
		w.addRule("jam", rule)
		w.hookDown = true
		w.drive(jam, 10*time.Minute)
		late := w.start()
		shows := func(state string, failing bool) {
			t.Helper()
			w.Run(40 * s)
			for _, h := range []*host{owner, late} {
				a, _ := h.ruler.Alert("jam")
				want, _ := owner.ruler.Alert("jam")
				if a.State != state || (a.DeliveryError != "") != failing || a.SinceMS != want.SinceMS || !slices.Equal(h.ruler.Troubled("jam", 9), owner.ruler.Troubled("jam", 9)) {
					t.Errorf("%s shows %+v", h.Host.Name, a)
				}
			}
		}
		shows(api.Firing, true)
		w.hookDown = false
		w.drive(free, 0)
		shows(api.Normal, false)
	})
}

func TestAQueryThatLeavesHasItsAlertResolvedUnderTheLabelsThatItFiredWith(t *testing.T) {
	w := newWorld(t, "q")
	owner := w.startOwner()
	w.addRule("jam", api.Rule{})
	w.drive(jam, 5*s)
	fired := w.expect("Speed firing")[0]
	owner.Kill()
	w.commit(&view.Update{Queries: view.Changes[string, *view.Query]{Drop: []string{"q"}}})
	owner = w.startOwner()
	w.Run(5 * s)
	a, _ := owner.ruler.Alert("jam")
	if n := w.expect("Speed resolved")[0]; n.ID != fired.ID || !maps.Equal(n.Labels, fired.Labels) || n.Annotations["reason"] == "" || *a.Matches != (api.Matches{}) {
		t.Errorf("got %+v, and %+v", n, a.Matches)
	}
}

func TestARecordThatTheCoordinatorsRefuseHoldsUpNoOtherRule(t *testing.T) {
	w := newWorld(t, numbered(800)...)
	owner := w.startOwner()
	w.maxBytes = 600
	w.addRule("many", api.Rule{})
	w.addRule("one", api.Rule{Query: "road-1"})
	w.drive(jam, 10*s)
	w.expect("Speed firing")
	if a, _ := owner.ruler.Alert("many"); !strings.Contains(a.DeliveryError, "too large") {
		t.Errorf("got %+v", a)
	}
	w.maxBytes = 0
	w.drive(free, 10*s)
	if n := len(w.heard); n != 1601 {
		t.Errorf("%d notifications came", n)
	}
}

func TestAlertsOfVeryManyQueriesCostTheCoordinatorsABoundedAmount(t *testing.T) {
	const queries = 10_000
	w := newWorld(t, numbered(queries)...)
	w.startOwner()
	w.addRule("jam", api.Rule{})
	w.Run(5 * s)
	w.written, w.writes = 0, 0
	w.Run(10 * s)
	if w.writes > 3 || w.written > 1000 {
		t.Errorf("in 10 s without alerts: %d writes of %d bytes", w.writes, w.written)
	}
	w.flap(2)
	w.Run(6 * s)
	if n := w.episodes(); n != 2*queries || w.writes > int(10*s/writeEvery) || w.written > 10*bytesPerSecond {
		t.Errorf("%d episodes came in 10 s, with %d writes of %d bytes", n, w.writes, w.written)
	}
	t.Logf("%d writes of %d bytes", w.writes, w.written)
}

func TestLongLabelsMakeShortLists(t *testing.T) {
	w := newWorld(t, numbered(60)...)
	w.startOwner()
	w.addRule("jam", api.Rule{Labels: map[string]string{"note": strings.Repeat("<", 15_000)}, WebhookFormat: api.AlertmanagerFormat})
	w.drive(jam, repeatEvery+20*s)
	if len(w.heard) < 2*60 || w.largest > maxListBytes*11/10 {
		t.Errorf("%d notifications came, in posts of up to %d bytes", len(w.heard), w.largest)
	}
}
