package alert

import (
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
)

// afterWindows returns a gateway's view of one road after some windows. X is one that it missed while it was cut off.
func afterWindows(format, windows string) *receiver {
	rule := anyJam
	rule.WebhookFormat = format
	r := newReceiver(rule, 10)
	r.goOn(windows)
	r.heard = nil
	return r
}

func windowOrCut(kind rune, end int) *api.Answer {
	if kind != 'X' {
		return window(kind, end)
	}
	a := window('G', end)
	a.Reason = string(LeftToOthers)
	return a
}

func (r *receiver) goOn(windows string) {
	q := roadWithLimit("q", 12.5)
	q.Refresh = 5
	for _, kind := range windows {
		a := windowOrCut(kind, int(r.matches.ThroughMS()/5000)+1)
		r.step(q, a)
		r.matches.Advance(a.EndMS)
	}
}

func (r *receiver) readRecordOf(other *receiver) (done bool) {
	shard := shardIndex("q")
	events, done := r.matches.Adopt(shard, other.matches.Record(shard, nil)())
	r.hear(events)
	return done
}

func TestAnAdoptedAlertIsCountedAsFiring(t *testing.T) {
	r := afterWindows(api.PlainFormat, "XXXB")
	if r.readRecordOf(afterWindows(api.PlainFormat, "BBB")); r.matches.Counts() != (api.Matches{Firing: 1}) {
		t.Errorf("in the jam: %+v", r.matches.Counts())
	}
	if r.goOn("C"); r.matches.Counts() != (api.Matches{Normal: 1}) {
		t.Errorf("after it: %+v", r.matches.Counts())
	}
}

func TestAGatewayThatMissedTheEndOfAJamTakesAnothersWordForIt(t *testing.T) {
	for name, c := range map[string]struct {
		own, other, next string
		ends             bool
	}{
		"the other saw it end":   {"BBBXXE", "BBBCE", "EEE", true},
		"the other saw silence":  {"BBBXXE", "BBBEE", "EEE", false},
		"its record is older":    {"CBBBXE", "CB", "EEE", false},
		"the other missed it":    {"BBBE", "XXXE", "EEE", false},
		"the jam has come again": {"BBBXXE", "BBBCE", "BEEE", false},
	} {
		for _, format := range []string{api.PlainFormat, api.AlertmanagerFormat} {
			t.Run(name+", "+format, func(t *testing.T) {
				r := afterWindows(format, c.own)
				r.readRecordOf(afterWindows(format, c.other))
				if r.goOn(c.next); c.ends {
					r.expect(t, "Speed 5 resolved")
				} else if firing := r.matches.Firing(); len(firing) != 2 {
					t.Errorf("these fire: %+v", firing)
				}

				rule, q := r.rule, roadWithLimit("q", 12.5)
				rule.Selector, rule.Query, q.Refresh = "", "q", 5
				judge := func(s State, windows string) State {
					for _, kind := range windows {
						s = rule.Judge(s, q, windowOrCut(kind, int(s.EndMS/5000)+1), answer.Flow{})
					}
					return s
				}
				s, _ := rule.Adopt(judge(State{}, c.own), judge(State{}, c.other))
				if s = judge(s, c.next); s.Speed.Firing == c.ends || s.Data.Firing == c.ends {
					t.Errorf("a rule for the one query has %+v", s)
				}
			})
		}
	}
}

func TestARecordThatComesBeforeTheGapIsReadAgain(t *testing.T) {
	if afterWindows(api.PlainFormat, "BBB").readRecordOf(afterWindows(api.PlainFormat, "BBBC")) {
		t.Error("the gateway is done with a record that lacks its jam")
	}
}

func TestAGatewayThatMissedAJamDoesNotTakeItsSilenceForAnEmptyRoad(t *testing.T) {
	for format, want := range map[string]string{api.PlainFormat: "Speed 5 firing, NoData 20 firing", api.AlertmanagerFormat: "Speed 5 firing"} {
		r := afterWindows(format, "XXXXXXE")
		r.readRecordOf(afterWindows(format, "BBBEEE"))
		r.goOn("E")
		if r.expect(t, want); r.matches.Counts() != (api.Matches{NoData: 1}) {
			t.Errorf("%s: %+v", format, r.matches.Counts())
		}
	}
}

func TestWordOfOneJamsEndDoesNotEndTheNext(t *testing.T) {
	r := afterWindows(api.PlainFormat, "BBBXXXXX")
	r.readRecordOf(afterWindows(api.PlainFormat, "BBBC"))
	r.readRecordOf(afterWindows(api.PlainFormat, "BBBCBBB"))
	r.goOn("E")
	r.expect(t, "Speed 25 firing")
}
