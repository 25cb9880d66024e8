package alert

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
)

func TestANotedJamEndsOnlyWhenTrafficIsSeenToMoveAfterIt(t *testing.T) {
	rule := Rule{Rule: api.Rule{Query: "q", Quantile: 0.5, BelowMPS: new(5.0)}}
	notes := []Note{{Query: "q", Alert: SpeedAlert, SinceMS: 1000, State: State{EndMS: 5000}}}
	for name, c := range map[string]struct {
		answer *api.Answer
		over   bool
	}{
		"an earlier window": {medianAt(4, 19), false},
		"a jam":             {medianAt(6, 1), false},
		"a gap":             {&api.Answer{Status: api.Gap, FirstEndMS: 6000, EndMS: 6000}, false},
		"an empty road":     {&api.Answer{Status: api.Empty, Observed: 1, Final: true, EndMS: 6000}, false},
		"moving traffic":    {medianAt(6, 19), true},
	} {
		left, resolutions := rule.SettleNotes(notes, rule.Step(State{}, c.answer, false), c.answer)
		if len(left)+len(resolutions) != 1 || (len(left) == 0) != c.over {
			t.Errorf("%s leaves %v, and sends %v", name, left, resolutions)
		}
	}
}

// A notedPage is a Notebook that keeps the notes as a disk would.
type notedPage struct {
	source *Notifier
	text   []byte
}

func (p *notedPage) Write() { p.text, _ = json.Marshal(p.source.Notes()) }

func TestAnAlarmForBeingCutOffOutlastsARestartOnlyIfItHadReachedTheWebhook(t *testing.T) {
	for _, reachable := range []bool{false, true} {
		hook := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }))
		defer hook.Close()
		var allowed Allowlist
		if reachable {
			allowed, _ = Allow([]string{hook.URL})
		}
		rule := Rule{Rule: api.Rule{Query: "q", Quantile: 0.5, BelowMPS: new(5.0), Webhook: hook.URL}}
		c := NewNotifier(&rule, allowed, nil)
		page := &notedPage{source: c, text: []byte("[]")}
		c.Keeper, c.Notebook = cutSince(time.Now()), page
		blind := rule.Step(State{}, &api.Answer{Status: api.Gap, FirstEndMS: 1000, EndMS: 20_000}, false)
		blind.unanswered = true
		if c.Send(rule.Changes(State{}, blind)); c.deliver(t.Context()) == nil {
			t.Fatal("no post has failed")
		}

		var notes []Note
		if err := json.Unmarshal(page.text, &notes); err != nil {
			t.Fatal(err)
		}
		c = NewNotifier(&rule, allowed, nil)
		c.Inherit(&rule, notes)
		_, resolutions := rule.SettleNotes(notes, rule.Step(State{}, medianAt(30, 19), false), medianAt(30, 19))
		if fires, resolves := !c.Idle(), len(resolutions) > 0; fires != reachable || resolves != reachable {
			t.Errorf("it had reached the webhook: %v; after a restart it fires: %v, and is resolved: %v", reachable, fires, resolves)
		}
	}
}
