package ruler

import (
	"encoding/json"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// expectNamed checks that a notice names the windows that ended in some time.
func (w *world) expectNamed(n alert.Notification, afterMS, untilMS int64) {
	w.Helper()
	from, _ := strconv.ParseInt(n.Annotations["from_ms"], 10, 64)
	until, _ := strconv.ParseInt(n.Annotations["until_ms"], 10, 64)
	if from > afterMS+1000 || from < afterMS-1000 || until < untilMS-1000 || until > untilMS+1000 {
		w.Errorf("the windows from %d to %d were not judged, and the notice names %d to %d", afterMS, untilMS, from, until)
	}
}

func TestWindowsWithoutAnswersThatAreTooFewForAnAlertAreNamed(t *testing.T) {
	forBothKindsOfRule(t, func(t *testing.T, w *world, rule api.Rule) {
		w.startOwner()
		rule.HoldS = 60
		w.addRule("jam", rule)
		w.drive(jam, 50*s)
		from := w.Millis()
		w.drive(unanswered, 20*s)
		until := w.Millis()
		w.drive(jam, 50*s)
		w.drive(free, time.Minute)
		w.expectNamed(w.expect("Missed notice")[0], from, until)
	})
}

func TestWindowsThatAreMissedAgainAndAgainGetANoticeEachMinute(t *testing.T) {
	for _, every := range []time.Duration{2 * s, 10 * s} {
		w := newWorld(t, "q")
		w.startOwner()
		w.addRule("jam", api.Rule{Query: "q"})
		for range 5 * time.Minute / every {
			w.drive(unanswered, s)
			w.drive(free, every-s)
		}
		if n := len(w.notices()); n < 4 || n > 5 {
			t.Errorf("with a window missed every %v, five minutes had %d notices", every, n)
		}
	}
}

// changeAfterSilence has the merger answer nothing for a while, as if windows waited, and then changes the query so that they are a gap.
func (w *world) changeAfterSilence(d time.Duration) (fromMS, untilMS int64) {
	q := *w.view.Queries["q"]
	w.waiting, fromMS = true, w.Millis()
	w.Run(d)
	q.Changed = q.ChangeAt(w.Second() - 1)
	q.Key, q.FirstEnd, q.Created, w.waiting = q.Key+1000, w.Second(), w.Millis(), false
	w.commit(&view.Update{Queries: view.Changes[string, *view.Query]{Put: map[string]*view.Query{"q": &q}}})
	return fromMS, w.Millis()
}

func TestTheWindowsThatAChangeOfAQueryLosesAreNamed(t *testing.T) {
	forBothKindsOfRule(t, func(t *testing.T, w *world, rule api.Rule) {
		w.startOwner()
		w.addRule("jam", rule)
		w.Run(5 * s)
		from, until := w.changeAfterSilence(6 * s)
		w.Run(time.Minute)
		w.expectNamed(w.expect("Missed notice")[0], from, until)
	})
}

func TestARestoredRuleSaysOnceThatItsEarlierAlertsGetNoResolution(t *testing.T) {
	w := newWorld(t, "q")
	owner := w.startOwner()
	backupMS := w.Millis() - 3600_000
	record, _ := json.Marshal(alert.Rule{ID: "jam", CreatedMS: w.Millis(), BackupMS: backupMS, Rule: api.Rule{Query: "q", Quantile: 0.5, BelowMPS: new(4.0), Webhook: "http://receiver/"}})
	w.put(control.RulePrefix+"jam", record)
	restoredMS := w.Millis()
	w.Run(10 * s)
	owner.Kill()
	w.startOwner()
	w.Run(2 * time.Minute)
	notice := w.expect("Missed notice")[0]
	w.expectNamed(notice, backupMS, restoredMS)
	if !strings.Contains(notice.Annotations["summary"], "restored") {
		t.Errorf("got %+v", notice)
	}
}

func TestAPlaceThatLostItsDataBeforeTheAlertThatItSharesHasThoseWindowsNamed(t *testing.T) {
	w := newWorld(t, "first", "second")
	owner := w.startOwner()
	w.addRule("jam", api.Rule{})
	w.Run(5 * s)
	owner.Do(func(now node.Now) { // Gaps come when each query's patience ends, so not in the order of their windows.
		rule := owner.ruler.standing("jam")
		lose := func(id string, fromMS, untilMS int64) {
			shard, x := rule.matchOf(id)
			gap := &api.Answer{Status: api.Gap, FirstEndMS: w.Millis() + fromMS, EndMS: w.Millis() + untilMS}
			rule.move(now, shard, x, rule.Step(x.State, gap, false), x.Subject)
		}
		lose("first", 8000, 20_000)
		lose("second", 1000, 20_000)
	})
	lostMS := w.Millis()
	w.Run(time.Minute)
	w.expectNamed(w.expect("NoData firing", "Missed notice", "NoData resolved")[1], lostMS, lostMS+8000)
}

func TestANewOwnerNamesNoWindowsThatWereJudgedBeforeAChangeOfTheirQuery(t *testing.T) {
	known.Bug(t, "a-new-owner-names-judged-windows-as-missed")
	w := newWorld(t, "q")
	w.startOwner()
	w.addRule("jam", api.Rule{Query: "q"})
	w.Run(7 * s)
	w.changeAfterSilence(0)
	w.Run(s)
	w.hosts[0].Kill()
	w.startOwner()
	w.Run(time.Minute)
	w.expect()
}
