package audit

import (
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/model/reading"
)

func TestAnAnswerCountsWhatArrivedByItsCutoff(t *testing.T) {
	// Windows 3 and 4 hold this reading. Their cut-offs are 13,500, which is also its seal, and 14,500.
	extra := client.Reading{Vehicle: 1 << 40, Time: 12_200, Speed: 700, Position: client.Position{X: 5, Y: 5}}
	for name, c := range map[string]struct {
		sentMS, ackedMS int64
		ages            []reading.Second // none if the ack states none
		countedIn       []int
		wrong           Kind
	}{
		"counted on arrival":                     {13_600, 13_900, []reading.Second{1}, []int{4}, ""},
		"left out after its arrival":             {13_600, 13_900, []reading.Second{1}, nil, WrongCount},
		"counted before its ack says":            {13_400, 13_900, []reading.Second{1}, []int{3, 4}, WrongCount},
		"too late for any window":                {14_600, 14_900, []reading.Second{2}, nil, ""},
		"counted though it was too late":         {14_600, 14_900, []reading.Second{2}, []int{4}, WrongCount},
		"a repeat has the same age":              {13_600, 13_900, []reading.Second{1, 1}, []int{4}, ""},
		"a repeat has another age":               {13_600, 13_900, []reading.Second{1, 2}, []int{4}, Contradiction},
		"hidden for 2 s":                         {14_400, 14_500, []reading.Second{3}, nil, ""},
		"hidden for longer":                      {14_400, 14_499, []reading.Second{3}, nil, Hidden},
		"saved after late_s":                     {18_600, 18_900, []reading.Second{6}, nil, Hidden},
		"without an age, it may have been early": {13_400, 13_900, nil, []int{3, 4}, ""},
		"or it may not":                          {13_400, 13_900, nil, nil, ""},
		"but it counts within 2 s":               {12_300, 12_600, nil, nil, WrongCount},
		"and not before it was sent":             {13_600, 13_900, nil, []int{3, 4}, WrongCount},
	} {
		s := newFixture()
		s.Times = TimesOf(500, 5)
		s.Sending(extra, c.sentMS)
		s.SavedBy(extra, c.ackedMS)
		for _, age := range c.ages {
			s.AckAt(extra, reading.SavedAfter(age), c.ackedMS)
		}
		s.readings = append(s.readings, extra)
		for _, i := range c.countedIn {
			s.answers[i] = s.sorted(s.answers[i].EndMS)
		}
		if r := s.check(t); r.Wrong != r.Kinds[c.wrong] || (r.Wrong == 1) != (c.wrong != "") {
			t.Errorf("%s: want %q, got %v", name, c.wrong, r.Err())
		}
	}
}

func TestAFalseCutoffOrFinalIsCaught(t *testing.T) {
	times := Times{GraceMS: 500, Raises: []Raise{{LateS: 5}, {LateS: 30, FromMS: 20_000}}}
	for _, c := range []struct {
		graceMS         int
		past            bool
		endMS, cutoffMS int64
		final, right    bool
	}{
		{0, false, 10_000, 10_500, false, true},
		{0, false, 10_000, 10_500, true, false},
		{0, false, 10_000, 11_500, false, false},
		{3000, false, 20_000, 23_500, false, true},
		{3000, false, 20_000, 25_500, true, false},
		{5500, false, 20_000, 25_500, true, true},
		{5500, false, 20_000, 25_500, false, false},
		{5500, false, 21_000, 26_500, true, false},
		{5500, true, 21_000, 22_500, false, true},
		{0, true, 21_000, 21_000, false, false},
		{0, true, 21_000, 60_500, true, true},
	} {
		q := &Query{Asked: api.Query{GraceMS: c.graceMS}, past: c.past}
		if v := times.CheckCutoff(q, &api.Answer{Status: api.Empty, EndMS: c.endMS, CutoffMS: c.cutoffMS, Final: c.final}); (v == nil) != c.right {
			t.Errorf("%+v: %v", c, v)
		}
	}
}
