package alert

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/answer"
)

// A receiver notes what a rule with a selector tells it.
type receiver struct {
	rule  Rule
	state State
	heard []string
}

func newReceiver(rule Rule, holdS int) *receiver {
	r := &receiver{rule: rule}
	r.rule.HoldS = holdS
	return r
}

func (r *receiver) step(q *gateway.Query, answers ...*api.Answer) {
	for _, a := range answers {
		from := r.state
		r.state = r.rule.Judge(from, gateway.Place{Query: q}, a, answer.Flow{})
		r.hear(r.rule.Changes(from, r.state))
	}
}

// counts returns the state as that of a selector's only match.
func (r *receiver) counts() (counts api.Matches) {
	name, _ := r.state.Name()
	_ = json.Unmarshal(fmt.Appendf(nil, `{%q: 1}`, name), &counts)
	return counts
}

func (r *receiver) hear(list []*Notification) {
	for _, n := range list {
		text := fmt.Sprint(strings.TrimPrefix(n.Labels["alertname"], "Gridline"), " ", n.StartsAt.Unix(), " ", n.Status)
		if n.Annotations["reason"] != "" {
			text += " for a reason"
		}
		r.heard = append(r.heard, text)
	}
}

func (r *receiver) expect(t *testing.T, want string) {
	t.Helper()
	if got := strings.Join(r.heard, ", "); got != want {
		t.Errorf("heard %q, want %q", got, want)
	}
	r.heard = nil
}

func TestSilenceAfterAJamIsMissingData(t *testing.T) {
	for _, silence := range []api.Answer{{Status: api.Empty, Final: true}, {Status: api.Empty}, {Status: api.Withheld, Final: true}} {
		r, q := newReceiver(anyJam, 0), roadWithLimit("q", 20)
		r.step(q, medianAt(1, 1))
		for silence.EndMS, silence.Observed = 2000, 1; silence.EndMS < 20_000; silence.EndMS += 1000 {
			r.step(q, &silence)
		}
		r.expect(t, "Speed 1 firing, NoData 2 firing")
		r.step(q, medianAt(20, 19))
		r.expect(t, "Speed 1 resolved, NoData 2 resolved")
	}
}

func TestAnEmptyWindowThatMayGrowIsNoEmptyRoadAndNoOutage(t *testing.T) {
	r, q := newReceiver(anyJam, 0), roadWithLimit("q", 20)
	for end := int64(1000); end < 20_000; end += 1000 {
		r.step(q, &api.Answer{Status: api.Empty, Observed: 1, EndMS: end})
	}
	r.expect(t, "")
	if r.counts() != (api.Matches{NoVerdict: 1}) {
		t.Errorf("%+v", r.counts())
	}
}

func TestARoadHasNoTrafficOnceNoLateReadingHasComeForItsEmptyWindows(t *testing.T) {
	const settling, lateAt = 20, 30
	rule, q, s := anyJam, roadWithLimit("q", 20), State{}
	for end := int64(1); end < 80; end++ {
		s = rule.Judge(s, gateway.Place{Query: q}, &api.Answer{Status: api.Empty, Observed: 1, EndMS: 1000 * end}, answer.Flow{Settling: settling, Lagging: end == lateAt})
		want := api.NoVerdict
		if settling < end && end < lateAt || end > lateAt+settling {
			want = api.NoTraffic
		}
		if name, _ := s.Name(); name != want || s.HasEpisode() {
			t.Fatalf("at %d s it has %s: %+v", end, name, s)
		}
	}
}

func TestSpeedingEndsWithAnEmptyWindowUnlessItIsInDoubt(t *testing.T) {
	for _, status := range []string{api.Empty, api.Withheld} {
		// With a late_s, only windows that wait for all of it are final.
		for final, ended := range map[bool]api.Matches{true: {NoTraffic: 1}, false: {NoVerdict: 1}} {
			t.Run(fmt.Sprint(status, ", final ", final), func(t *testing.T) {
				r, q := newReceiver(Rule{Rule: api.Rule{Selector: "a=b", Quantile: 0.5, AboveMPS: new(20.0)}}, 0), roadWithLimit("q", 20)
				step := func(a *api.Answer, heard string, want api.Matches) {
					t.Helper()
					r.step(q, a)
					r.expect(t, heard)
					if r.counts() != want {
						t.Errorf("at %d ms: %+v, want %+v", a.EndMS, r.counts(), want)
					}
				}
				step(medianAt(1, 30), "Speed 1 firing", api.Matches{Firing: 1})
				step(withDoubt(&api.Answer{Status: status, Observed: 1, EndMS: 2000, Final: final, Refused: 1}), "", api.Matches{NoData: 1})
				step(&api.Answer{Status: status, Observed: 1, EndMS: 3000, Final: final}, "Speed 1 resolved for a reason", ended)
				for end := int64(4000); end < 20_000; end += 1000 {
					step(&api.Answer{Status: status, Observed: 1, EndMS: end, Final: final}, "", ended)
				}
			})
		}
	}
}

func TestAChangeOfAQueryThatEndsAnAlertSaysSo(t *testing.T) {
	for name, change := range map[string]func(*gateway.Query){
		"another percentile": func(q *gateway.Query) { q.Quantiles = []float64{0.85} },
		"no limit":           func(q *gateway.Query) { q.LimitMPS = 0 },
		"a lower limit":      func(q *gateway.Query) { q.LimitMPS = 8 },
		"mixed":              func(q *gateway.Query) { q.Mixed = true },
	} {
		t.Run(name, func(t *testing.T) {
			r, q := newReceiver(anyJam, 0), roadWithLimit("q", 20)
			r.step(q, medianAt(1, 5))
			change(q)
			r.step(q, medianAt(2, 5))
			r.expect(t, "Speed 1 firing, Speed 1 resolved for a reason")
		})
	}
}

func TestAQueryThatIsMadeAgainInheritsNoAlertAndNoHoldTime(t *testing.T) {
	r, old, again := newReceiver(anyJam, 2), roadWithLimit("q", 20), roadWithLimit("q", 20)
	old.Key, again.Key = 1, 2
	r.step(old, medianAt(1, 1), medianAt(2, 1), medianAt(3, 1))
	r.step(again, medianAt(4, 1), medianAt(5, 1))
	r.expect(t, "Speed 1 firing, Speed 1 resolved for a reason")
	r.step(again, medianAt(6, 1))
	r.expect(t, "Speed 4 firing")
}

func TestTheWindowThatAChangeLosesOnlyPausesAHoldTime(t *testing.T) {
	r, q := newReceiver(anyJam, 3), roadWithLimit("q", 20)
	r.step(q, medianAt(1, 1), medianAt(2, 1), &api.Answer{Status: api.Gap, Reason: string(gateway.Changed), FirstEndMS: 3000, EndMS: 3000}, medianAt(4, 1))
	r.expect(t, "")
	r.step(q, medianAt(5, 1))
	r.expect(t, "Speed 1 firing")
}

func TestAnEmptyRoadWasNearlyAllObservedAndLacksNoTraffic(t *testing.T) {
	for _, status := range []string{api.Empty, api.Withheld} {
		for a, want := range map[*api.Answer]Outcome{
			{Observed: 0.9}: NoTraffic, {Observed: 0.89}: Missing, {Observed: 1, Refused: 1}: Missing, {Observed: 1, SilentStations: 1}: Missing,
		} {
			a.Status, a.Final = status, true
			if got, _ := anyJam.Evaluate(withDoubt(a)); got != want {
				t.Errorf("%+v: %v", a, got)
			}
		}
	}
}

func TestAnAbsentQueryLacksDataFromWhenItsNextWindowWasDue(t *testing.T) {
	rule, q := Rule{Rule: api.Rule{Query: "q", Quantile: 0.5, BelowMPS: new(4.0), HoldS: 20}}, roadWithLimit("q", 20)
	q.Refresh = 30
	s := rule.Judge(rule.Start(), gateway.Place{Query: q}, medianAt(30, 9), answer.Flow{})
	for _, second := range []int64{52, 62, 79, 80} {
		s = rule.Absent(s, 1000*second)
		if name, _ := s.Name(); name != api.NoData || s.Data.Firing != (second == 80) {
			t.Errorf("at %d s: %+v", second, s)
		}
	}
}

func TestNoKindOfDoubtEndsAnAlertOrStopsOneFromFiring(t *testing.T) {
	for _, reason := range []string{api.DoubtUnobserved, api.DoubtRefused, api.DoubtSilent, api.DoubtWithoutHeading, api.DoubtWithoutClass} {
		r, q := newReceiver(anyJam, 0), roadWithLimit("q", 20)
		clear, jam, clearAgain := medianAt(1, 19), medianAt(2, 1), medianAt(3, 19)
		clear.Doubt, jam.Doubt, clearAgain.Doubt = []string{reason}, []string{reason}, []string{reason}
		r.step(q, clear)
		if r.counts() != (api.Matches{NoVerdict: 1}) {
			t.Errorf("%s: %+v", reason, r.counts())
		}
		r.step(q, jam, clearAgain)
		r.expect(t, "Speed 2 firing")
		r.step(q, medianAt(4, 19))
		r.expect(t, "Speed 2 resolved")
	}
}

func TestANewHoursUsualSpeedEndsNoJamWithoutSayingSo(t *testing.T) {
	rule := Rule{ID: "jam", Rule: api.Rule{Query: "q", Quantile: 0.5, BelowShareOfUsual: new(0.5)}}
	r, q := newReceiver(rule, 0), roadWithLimit("q", 0)
	drive := func(second int64, mps, usualMPS float64) {
		r.rule = *rule.WithUsual(usualMPS)
		r.step(q, medianAt(second, mps))
	}
	drive(1, 2, 12)
	drive(2, 2, 0)
	drive(3, 2, 0)
	r.expect(t, "Speed 1 firing")
	drive(4, 11, 0)
	r.expect(t, "Speed 1 resolved")
	drive(5, 2, 12)
	drive(6, 2, 3)
	r.expect(t, "Speed 5 firing, Speed 5 resolved for a reason")
	drive(7, 2, 12)
	drive(8, 11, 13)
	r.expect(t, "Speed 7 firing, Speed 7 resolved")
}

func TestTheAlertForARoadThatEmptiesAfterAJamBlamesNoOutage(t *testing.T) {
	for status, want := range map[string]string{api.Empty: "has had no readings since its jam", api.Incomplete: "has no complete answers"} {
		r, q := newReceiver(anyJam, 0), roadWithLimit("q", 20)
		r.step(q, medianAt(1, 1))
		for end := int64(2000); end < 20_000; end += 1000 {
			r.step(q, &api.Answer{Status: status, Final: true, Observed: 1, EndMS: end})
		}
		if summary := r.rule.Firing(r.state)[1].Annotations["summary"]; !strings.Contains(summary, want) {
			t.Errorf("%s: %s", status, summary)
		}
	}
}

func TestWindowsThatWereLittleObservedAreNamedOnlyIfTheyEndAHoldTime(t *testing.T) {
	for before, want := range map[float64]bool{1: true, 19: false} {
		r, q := newReceiver(anyJam, 60), roadWithLimit("q", 20)
		r.step(q, medianAt(1, before), &api.Answer{Status: api.Empty, EndMS: 2000, Doubt: []string{api.DoubtUnobserved}})
		missing := r.state
		r.step(q, medianAt(3, 1))
		if missing.Last != Missing || missing.EndsHiding(&r.state) != want {
			t.Errorf("after %v m/s: %+v", before, missing)
		}
	}
}
