package alert

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"unicode"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/reading"
)

func (r *Rule) step(s State, a *api.Answer) State { return r.Step(s, a, false) }

// Changes returns the notifications that take a receiver from one state to a later one.
func (r *Rule) Changes(from, to State) (all []*Notification) {
	subject := Subject{Query: cmp.Or(r.Query, "q")}
	for alert, e := range [][2]Episode{{from.Speed, to.Speed}, {from.Data, to.Data}} {
		name := []string{SpeedAlert, NoDataAlert}[alert]
		if e[0].Firing && e[0] != e[1] {
			all = append(all, r.Notification(new(from.Raising(name, subject).ResolvedBy(&to))))
		}
		if e[1].Firing && e[0] != e[1] {
			all = append(all, r.Notification(new(to.Raising(name, subject))))
		}
	}
	return all
}

func (r *Rule) Firing(s State) []*Notification { return r.Changes(State{}, s) }

// window is an answer for a rule of "below 5": Breach, Uncertain, Clear, Empty, a Standstill by distance, Incomplete, or a Gap of one window.
// N is clear but Nearly all stand, and R and Q are empty with Refused readings or a Quiet station.
// A small letter is the same in a window that was hardly observed.
func window(kind rune, end int) *api.Answer {
	a := &api.Answer{Status: api.OK, EndMS: int64(end) * 5000, Observed: 1, Final: true}
	if unicode.IsLower(kind) {
		a.Observed = 0.1
	}
	switch unicode.ToUpper(kind) {
	case 'B':
		a.Values = []api.Value{{Quantile: 0.5, LowMPS: 3, SpeedMPS: 4, HighMPS: 4.99}}
	case 'U':
		a.Values = []api.Value{{Quantile: 0.5, LowMPS: 3, SpeedMPS: 4, HighMPS: 5}}
	case 'C':
		a.Values = []api.Value{{Quantile: 0.5, LowMPS: 5, SpeedMPS: 6, HighMPS: 7}}
	case 'E':
		a.Status = api.Empty
	case 'S':
		a.Status, a.Count = api.Empty, 5
	case 'N':
		a.Count, a.Standing, a.Values = 100, new(0.9), []api.Value{{Quantile: 0.5, LowMPS: 14, SpeedMPS: 14, HighMPS: 14}}
	case 'R':
		a.Status, a.Refused = api.Empty, 1
	case 'Q':
		a.Status, a.SilentStations = api.Empty, 1
	case 'I':
		a.Status = api.Incomplete
	case 'G':
		a.Status = api.Gap
		a.FirstEndMS = a.EndMS
	}
	return withDoubt(a)
}

// withDoubt gives an answer the doubt that a gateway would.
func withDoubt(a *api.Answer) *api.Answer {
	a.Doubt = a.FindDoubt(api.WholeWindow)
	return a
}

func TestRulesFireOnlyOnWhatIsCertain(t *testing.T) {
	rule := Rule{ID: "jam", Rule: api.Rule{Query: "q", Quantile: 0.5, BelowMPS: new(5.0), HoldS: 10}}
	for _, c := range []struct{ name, windows, state, notifications string }{
		{"a breach must last", "BB", api.Pending, ""},
		{"then it fires once", "CBBBB", api.Firing, "4 Speed firing"},
		{"a value under the threshold is not enough", "UUUUU", api.Normal, ""},
		{"an uncertain band starts the hold again", "BBUBB", api.Pending, ""},
		{"so does missing data", "BBIBB", api.Pending, ""},
		{"an uncertain band resolves nothing", "BBBUUB", api.Firing, "3 Speed firing"},
		{"a clear band resolves", "BBBC", api.Normal, "3 Speed firing, 4 Speed resolved"},
		{"an empty road is no jam", "BBEEEE", api.NoTraffic, ""},
		{"but silence does not end one", "BBBE", api.NoData, "3 Speed firing"},
		{"until traffic has moved", "BBBECE", api.NoTraffic, "3 Speed firing, 5 Speed resolved"},
		{"a standstill is no empty road", "BBBS", api.Firing, "3 Speed firing"},
		{"it is a jam", "CSSS", api.Firing, "4 Speed firing"},
		{"also when a few vehicles get through", "CNNNSNB", api.Firing, "4 Speed firing"},
		{"a refused feed is no empty road", "BBBRRRR", api.NoData, "3 Speed firing, 6 NoData firing"},
		{"nor is that of a silent station", "BBBQQQCE", api.NoTraffic, "3 Speed firing, 6 NoData firing, 7 Speed resolved, 7 NoData resolved"},
		{"an outage is no empty road", "Ce", api.NoData, ""},
		{"a barely observed clear road resolves nothing", "BBBcB", api.Firing, "3 Speed firing"},
		{"a long outage is missing data", "BBBeucC", api.Normal, "3 Speed firing, 6 NoData firing, 7 Speed resolved, 7 NoData resolved"},
		{"a jam that is barely observed is a jam", "bbb", api.Firing, "3 Speed firing"},
		{"missing data is its own alert", "CIGIC", api.Normal, "4 NoData firing, 5 NoData resolved"},
		{"and does not end a jam", "BBBGGG", api.NoData, "3 Speed firing, 6 NoData firing"},
	} {
		state := rule.Start()
		var notifications []string
		for i, kind := range c.windows {
			next := rule.step(state, window(kind, i+1))
			for _, n := range rule.Changes(state, next) {
				notifications = append(notifications, fmt.Sprint(i+1, " ", strings.TrimPrefix(n.Labels["alertname"], "Gridline"), " ", n.Status))
			}
			state = next
		}
		if name, _ := state.Name(); name != c.state || strings.Join(notifications, ", ") != c.notifications {
			t.Errorf("%s: %s gave %s and %q", c.name, c.windows, name, notifications)
		}
	}
}

func TestOnlyAWindowThatWasNearlyAllObservedEndsAJam(t *testing.T) {
	rule := Rule{Rule: api.Rule{Quantile: 0.5, BelowMPS: new(5.0)}}
	jam := rule.step(rule.Start(), window('B', 1))
	for _, c := range []struct {
		status   string
		observed float64
		state    string
	}{
		{api.OK, 0.49, api.NoData}, {api.OK, 0.5, api.Firing}, {api.OK, 0.89, api.Firing}, {api.OK, 0.9, api.Normal},
		{api.Empty, 0.89, api.NoData}, {api.Empty, 1, api.NoData},
		{api.Withheld, 0.89, api.NoData}, {api.Withheld, 1, api.NoData},
	} {
		a := window('C', 2)
		a.Status = c.status
		a.Observed = c.observed
		next := rule.step(jam, withDoubt(a))
		if name, _ := next.Name(); name != c.state || next.Speed.Firing != (c.state != api.Normal) {
			t.Errorf("%s with %v observed: %s, %+v", c.status, c.observed, name, next)
		}
	}
}

func TestAJamEndsOnlyWhenTrafficMoves(t *testing.T) {
	rule := Rule{Rule: api.Rule{Quantile: 0.5, BelowMPS: new(5.0)}}
	state := rule.Start()
	for i, want := range []string{api.NoTraffic, api.Firing, api.NoData, api.Normal} {
		state = rule.Step(state, window(rune("EBEC"[i]), i+1), false)
		if name, _ := state.Name(); name != want || state.Speed.Firing != (i == 1 || i == 2) {
			t.Errorf("window %d: %s", i, name)
		}
	}
}

func TestAStandstillIsNamedAndHidesNoSpeeding(t *testing.T) {
	jam := Rule{Rule: api.Rule{Query: "q", Quantile: 0.5, BelowMPS: new(5.0)}}
	if n := jam.Firing(jam.step(jam.Start(), window('N', 1))); len(n) != 1 || !strings.HasPrefix(n[0].Annotations["summary"], "q is at a standstill") {
		t.Errorf("%+v", n)
	}
	speeding := Rule{Rule: api.Rule{Quantile: 0.5, AboveMPS: new(13.0)}}
	firing := speeding.step(speeding.Start(), window('N', 1))
	doubtful := window('S', 2)
	doubtful.SilentStations = 1
	if !firing.Speed.Firing || !speeding.step(firing, withDoubt(doubtful)).Speed.Firing || speeding.step(firing, window('S', 2)).Speed.Firing {
		t.Errorf("%+v", firing)
	}
}

func TestTrafficAtExactlyARulesSpeedIsNotBeyondIt(t *testing.T) {
	for kmh := 5.0; kmh <= 130; kmh += 5 {
		saved, _ := reading.SpeedOf(kmh / 3.6)
		mps := saved.MPS()
		a := &api.Answer{Status: api.OK, Observed: 1, MeanMPS: mps, Values: []api.Value{{LowMPS: mps, SpeedMPS: mps, HighMPS: mps}}}
		for _, mean := range []bool{false, true} {
			breaches := func(rule api.Rule) bool {
				rule.Mean = mean
				outcome, _ := (&Rule{Rule: rule}).Evaluate(a)
				return outcome == Breach
			}
			if breaches(api.Rule{AboveMPS: new(kmh / 3.6)}) || breaches(api.Rule{BelowMPS: new(kmh / 3.6)}) {
				t.Errorf("traffic at %v km/h breaches a rule at that speed", kmh)
			}
			if !breaches(api.Rule{AboveMPS: new((kmh - 0.1) / 3.6)}) || !breaches(api.Rule{BelowMPS: new((kmh + 0.1) / 3.6)}) {
				t.Errorf("traffic at %v km/h does not breach a rule that is 0.1 km/h away", kmh)
			}
		}
	}
}

func TestEachEpisodeHasOneIDOfItsOwn(t *testing.T) {
	rule := Rule{ID: "jam", Rule: api.Rule{Quantile: 0.5, BelowMPS: new(5.0)}}
	first := rule.step(rule.Start(), window('B', 1))
	still := rule.step(first, window('B', 2))
	second := rule.step(rule.step(still, window('C', 3)), window('B', 4))
	if id := rule.Firing(first)[0].ID; id != rule.Firing(still)[0].ID || id == rule.Firing(second)[0].ID {
		t.Error(rule.Firing(first), rule.Firing(still), rule.Firing(second))
	}
}

func TestWindowsThatWereNotSeenDoNotCountTowardsAHold(t *testing.T) {
	rule := Rule{Rule: api.Rule{Quantile: 0.5, BelowMPS: new(5.0), HoldS: 60}}
	if s := rule.step(rule.step(rule.Start(), window('B', 1)).Skip(99*5000), window('B', 100)); s.Speed.Firing {
		t.Errorf("got %+v", s)
	}
}

func TestRulesOnTheMeanAndOnSharesGoByTheirBands(t *testing.T) {
	a := &api.Answer{Status: api.OK, EndMS: 1000, Observed: 1, MeanMPS: 10, Above: []api.Share{{SpeedMPS: 13.89, Share: 0.2, Low: 0.19, High: 0.21}}}
	for _, c := range []struct {
		api.Rule
		want    Outcome
		summary string
	}{
		{api.Rule{Mean: true, BelowMPS: new(10.006)}, Breach, "the mean of q is 36.0 km/h (22.4 mph), below 36.0 km/h (22.4 mph)"},
		{api.Rule{Mean: true, AboveMPS: new(9.9999)}, Uncertain, ""},
		{api.Rule{Mean: true, AboveMPS: new(11.0)}, Clear, ""},
		{api.Rule{ThresholdMPS: new(13.889), AboveShare: new(0.15)}, Breach, "the share of q over 50.0 km/h (31.1 mph) is 20.0%, above 15.0%"},
		{api.Rule{ThresholdMPS: new(13.889), AboveShare: new(0.195)}, Uncertain, ""},
		{api.Rule{ThresholdMPS: new(13.889), BelowShare: new(0.19)}, Clear, ""},
		{api.Rule{ThresholdMPS: new(9.0), BelowShare: new(0.19)}, Missing, ""},
	} {
		rule := Rule{Rule: c.Rule}
		rule.Query = "q"
		state, summary := rule.step(rule.Start(), a), ""
		for _, n := range rule.Firing(state) {
			summary = n.Annotations["summary"]
		}
		if state.Last != c.want || summary != c.summary {
			t.Errorf("got %v and %q, want %v and %q", state.Last, summary, c.want, c.summary)
		}
	}
}

func TestARoadThatIsMixedWithAnotherGetsNoVerdict(t *testing.T) {
	rule := Rule{ID: "jam", Rule: api.Rule{Query: "q", Quantile: 0.5, BelowMPS: new(5.0)}}
	state := rule.step(rule.Start(), window('B', 1))
	for i, kind := range "BCES" {
		state = rule.Step(state, window(kind, i+2), true)
		if name, _ := state.Name(); name != api.NoData || state.Speed.Firing {
			t.Errorf("after %c: %+v", kind, state)
		}
	}
	if n := rule.Firing(state); len(n) != 1 || n[0].Annotations["summary"] != "q cannot be told apart from another road, so rule jam cannot be evaluated" {
		t.Errorf("got %+v", n)
	}
	if name, _ := rule.step(state, window('B', 6)).Name(); name != api.Firing {
		t.Errorf("%s once the mark is gone", name)
	}
}
