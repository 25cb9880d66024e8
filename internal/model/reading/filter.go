package reading

import (
	"cmp"
	"math"
)

// A Filter says which of the readings in a query's area and window are counted, and what each weighs.
// The zero Filter keeps them all, and gives each a weight of 1.
type Filter struct {
	MinSpeed Speed    // slower readings are left out
	Headings Headings `cbor:",omitzero"`
	Classes  Classes  `cbor:",omitempty"`
	Weight   Weight   `cbor:",omitempty"`
}

// KeepsAll reports whether the filter leaves no reading out, and counts each once.
func (f Filter) KeepsAll() bool { return f == Filter{} }

// OfAttributes returns the part of the filter that looks at headings and classes.
func (f Filter) OfAttributes() Filter { return Filter{Headings: f.Headings, Classes: f.Classes} }

// ReadsAttributes reports whether the filter depends on a reading's heading or class.
func (f Filter) ReadsAttributes() bool { return f.Classes != 0 || f.Headings.First != NoHeading }

// Matches reports whether the filter keeps a reading with these attributes, if it is fast enough.
func (f Filter) Matches(a Attributes) bool {
	return f.Classes.Has(a.Class()) && f.Headings.Has(a.Heading())
}

// A Matcher is a filter's Matches without branches, which the headings of real traffic would make the processor mispredict.
type Matcher struct{ classes, first, span, least uint32 }

// Matcher returns the filter's matcher.
func (f Filter) Matcher() Matcher {
	m := Matcher{classes: uint32(cmp.Or(f.Classes, math.MaxUint8)), span: math.MaxUint16}
	if r := f.Headings; r.First != NoHeading {
		m.first, m.span, m.least = uint32(r.First), uint32(r.Last-r.First), 1
	}
	return m
}

// Count is 1 if the attributes match, and otherwise 0.
func (m Matcher) Count(a Attributes) int {
	h := uint32(a.Heading())
	outside := ((m.span - uint32(uint16(h-m.first))) | (h - m.least)) >> 31
	return int(m.classes >> a.Class() & 1 &^ outside)
}

// Headings are those that run clockwise from First to Last, both included. The zero value has all, and NoHeading too.
type Headings struct{ First, Last Heading }

// HeadingsOf returns the range between two whole degrees, which may lie outside 0 to 359.
func HeadingsOf(first, last int) Headings {
	heading := func(degrees int) Heading { return Heading((degrees%360+360)%360) + 1 }
	return Headings{heading(first), heading(last)}
}

// Has reports whether a heading is in the range.
func (r Headings) Has(h Heading) bool {
	// In 16 bits these differences keep their clockwise order, also in a range that passes north.
	return r.First == NoHeading || h != NoHeading && h-r.First <= r.Last-r.First
}

// Classes is a set of classes, with a bit for each. The zero value has all.
type Classes uint8

// With returns the set with one more class. From the zero value it makes a set of that class alone.
func (s Classes) With(c Class) Classes { return s | 1<<c }

// Has reports whether a class is in the set.
func (s Classes) Has(c Class) bool { return s == 0 || s>>c&1 != 0 }

// A Weight says what a reading counts for.
type Weight uint8

const (
	ByTime     Weight = iota // each reading weighs 1
	ByDistance               // each weighs its Speed
)
