package audit

import (
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
)

// The two kinds of reading that a filter cannot judge.
const (
	withoutHeading = iota
	withoutClass
	unjudgedKinds
)

var unjudgedNames = [unjudgedKinds]string{"without_heading", "without_class"}

// unjudged returns the test for each kind, which is nil if the query can judge all readings by that field.
func (q *Query) unjudged() (tests [unjudgedKinds]func(client.Position, client.Attributes) bool) {
	m := q.Asked.Measures
	headless := func(a client.Attributes) bool {
		_, known := a.Heading().Degrees()
		return !known
	}
	if m.HeadingDeg != nil || m.Direction != "" {
		tests[withoutHeading] = func(_ client.Position, a client.Attributes) bool {
			return headless(a) && (m.Classes == nil || slices.Contains(m.Classes, a.Class().String()))
		}
	}
	if m.Classes != nil && !slices.Contains(m.Classes, "other") {
		others := *q
		others.Asked.Classes = []string{"other"}
		passes := others.Filter()
		tests[withoutClass] = func(at client.Position, a client.Attributes) bool {
			return a.Class().String() == "other" && (headless(a) || passes(at, a))
		}
	}
	return tests
}

// verifyUnjudged checks those counts, and that none is told which the query's least count is to hide.
func (t *tally) verifyUnjudged(q *Query) *Violation {
	a, least := t.answer, q.Asked.MinCount
	for kind, said := range [...]int64{a.WithoutHeading, a.WithoutClass} {
		certain, most := t.unjudged[kind], t.unjudged[kind]+t.perhapsUnjudged[kind]
		var right bool
		switch withheld := a.Status == api.Withheld; {
		case said == api.NotKnown:
			right = withheld || certain < least
		case said != 0 && (withheld || uint64(said) < least):
		default:
			right = certain <= uint64(said) && uint64(said) <= most
		}
		if !right {
			return q.violation(WrongCount, a.EndMS, "is %s with %s %d, and there were %d to %d such readings", a.Status, unjudgedNames[kind], said, certain, most)
		}
	}
	return nil
}
