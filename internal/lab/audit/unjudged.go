package audit

import (
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
)

// The two kinds of reading that a filter cannot judge.
const (
	withoutHeading = iota
	withoutClass   // or without a tag
	unjudgedKinds
)

var unjudgedNames = [unjudgedKinds]string{"without_heading", "without_class or without_tag"}

// unjudged returns the test for each kind, which is nil if the query can judge all readings by that field.
func (q *Query) unjudged() (tests [unjudgedKinds]func(client.Position, Stated) bool) {
	m := q.Asked.Measures
	headless := func(a Stated) bool {
		_, known := a.Heading().Degrees()
		return !known
	}
	if m.HeadingDeg != nil || m.Direction != "" {
		tests[withoutHeading] = func(_ client.Position, a Stated) bool {
			return headless(a) && a.hasClass(&m) && a.hasTag(&m)
		}
	}
	if m.Tags != nil || m.Classes != nil && !slices.Contains(m.Classes, "other") {
		byHeading := *q
		byHeading.Asked.Classes, byHeading.Asked.Tags = nil, nil
		passes := byHeading.Filter()
		tests[withoutClass] = func(at client.Position, a Stated) bool {
			mayPass := (a.hasClass(&m) || a.Class().String() == "other") && (a.hasTag(&m) || a.Tag.String() == "")
			return mayPass && !(a.hasClass(&m) && a.hasTag(&m)) && (passes == nil || headless(a) || passes(at, a))
		}
	}
	return tests
}

// verifyUnjudged checks those counts, and that none is told which the query's least count is to hide.
func (t *tally) verifyUnjudged(q *Query) *Violation {
	a, least := t.answer, q.Asked.MinCount
	unstated, misplaced := a.WithoutClass, a.WithoutTag
	if q.Asked.Tags != nil {
		unstated, misplaced = misplaced, unstated
	}
	if misplaced != 0 {
		return q.violation(WrongCount, a.EndMS, "has without_class %d and without_tag %d", a.WithoutClass, a.WithoutTag)
	}
	for kind, said := range [...]int64{a.WithoutHeading, unstated} {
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
