package audit

import (
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
)

func TestAnAnswerCountsWhatWasDueByItsCutoff(t *testing.T) {
	// Windows 3 and 4 hold this reading. Its graces end at their cut-offs, 13,500 and 14,500, and then at 18,500.
	extra := client.Reading{Vehicle: 1 << 40, Time: 12_200, Speed: 700, Position: client.Position{X: 5, Y: 5}}
	for name, c := range map[string]struct {
		sentMS    int64
		gracesMS  []int64
		countedIn []int
		wrong     int
	}{
		"counted once it is due":                     {13_600, []int64{1500}, []int{4}, 0},
		"left out though it is due":                  {13_600, []int64{1500}, nil, 1},
		"counted before it was sent":                 {13_600, []int64{1500}, []int{3, 4}, 1},
		"not due in any window":                      {14_600, []int64{5500}, nil, 0},
		"counted before it is due":                   {14_600, []int64{5500}, []int{4}, 1},
		"the earliest copy stands":                   {13_600, []int64{5500, 1500, 5500}, nil, 1},
		"a copy with no reply may have been in time": {13_400, []int64{5500}, []int{3, 4}, 0},
		"or it may not":                              {13_400, []int64{5500}, nil, 0},
	} {
		s := newFixture()
		s.Graces = GracesOf(500, []int{1500, 5500})
		s.Sending(extra, c.sentMS)
		for _, ms := range c.gracesMS {
			s.SavedIn(extra, ms)
		}
		s.readings = append(s.readings, extra)
		for _, i := range c.countedIn {
			s.answers[i] = s.sorted(s.answers[i].EndMS)
		}
		if r := s.check(t); r.Wrong != c.wrong || r.Kinds[WrongCount] != c.wrong {
			t.Errorf("%s: want %d wrong counts, got %v", name, c.wrong, r.Err())
		}
	}
}

func TestAFalseCutoffOrFinalIsCaught(t *testing.T) {
	graces := Graces{{MS: 500}, {MS: 5500}, {MS: 30_500, FromMS: 20_000}}
	for _, c := range []struct {
		graceMS         int
		past            bool
		endMS, cutoffMS int64
		final, right    bool
	}{
		{0, false, 10_000, 10_500, false, true},
		{0, false, 10_000, 10_500, true, false},
		{0, false, 10_000, 11_500, false, false},
		{5500, false, 20_000, 25_500, true, true},
		{5500, false, 20_000, 25_500, false, false},
		{5500, false, 21_000, 26_500, true, false},
		{5500, true, 21_000, 22_500, false, true},
		{0, true, 21_000, 21_000, false, false},
		{0, true, 21_000, 60_500, true, true},
	} {
		q := &Query{Asked: api.Query{GraceMS: c.graceMS}, past: c.past}
		if v := graces.CheckCutoff(q, &api.Answer{Status: api.Empty, EndMS: c.endMS, CutoffMS: c.cutoffMS, Final: c.final}); (v == nil) != c.right {
			t.Errorf("%+v: %v", c, v)
		}
	}
}
