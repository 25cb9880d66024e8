package gateway

import (
	"slices"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
)

func eastbound(least uint64, floored bool) *Query {
	spec := view.Spec{Window: 60, MinCount: least, Floored: floored, Filter: reading.Filter{Headings: reading.HeadingsOf(45, 135)}}
	return new(newQuery(view.Query{ID: "east", Spec: spec}, schedule.Schedule{}))
}

func TestNoAnswerTellsApartNumbersOfReadingsThatAreBelowItsLeastCount(t *testing.T) {
	texts := func(q *Query, status answer.Status, headless ...uint64) (all []string) {
		for _, n := range headless {
			e := Event{Query: q, Answer: answer.Answer{Status: status, Observed: 1, Unjudged: reading.Unjudged{Heading: n}}}
			all = append(all, string(e.AppendJSON(nil)))
		}
		return slices.Compact(all)
	}
	for name, got := range map[string][]string{
		"empty":    texts(eastbound(5, false), answer.Empty, 1, 2, 4),
		"withheld": texts(eastbound(5, false), answer.Withheld, 1, 4, 5, 900),
		"floored":  texts(eastbound(5, true), answer.Withheld, 0, 1, 900),
	} {
		if len(got) != 1 {
			t.Errorf("%s: %q", name, got)
		}
	}
	if got := texts(eastbound(5, false), answer.Empty, 0, 4, 5, 6); len(got) != 4 {
		t.Errorf("it hides more than it must: %q", got)
	}
}

func TestAFloorHidesWhetherAnyReadingsLackTheTagOfAQueryThatIsWithheld(t *testing.T) {
	tags, _ := reading.TagsOf("550")
	q := newQuery(view.Query{Spec: view.Spec{Window: 60, MinCount: 30, Floored: true, Filter: reading.Filter{Tags: tags}}}, schedule.Schedule{})
	for _, untagged := range []uint64{0, 1, 900} {
		e := Event{Query: &q, Answer: answer.Answer{Status: answer.Withheld, Observed: 1, Unjudged: reading.Unjudged{Class: untagged}}}
		var a api.Answer
		e.DescribeLacks(&a)
		if a.WithoutTag != api.NotKnown || a.WithoutClass != 0 {
			t.Errorf("%d give %+v", untagged, a)
		}
	}
}

func TestBinsThatDoNotKnowHideNoDoubtAndMakeNoneWhereThereAreReadings(t *testing.T) {
	for _, c := range []struct {
		count, headless uint64
		doubt           bool
	}{{100, 0, false}, {100, 50, true}, {0, 0, true}} {
		e := Event{Query: eastbound(0, false), Step: &Step{UnjudgedUnknown: true}}
		e.Answer = answer.Answer{Observed: 1, Count: c.count, Unjudged: reading.Unjudged{Heading: c.headless}}
		var a api.Answer
		e.DescribeLacks(&a)
		if a.InDoubt() != c.doubt || a.WithoutHeading != api.NotKnown || a.WithoutClass != 0 {
			t.Errorf("%+v gives %+v", c, a)
		}
	}
}
