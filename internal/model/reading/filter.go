package reading

// A Filter says which of the readings in a query's area and window are counted, and what each weighs.
// The zero Filter keeps them all, and gives each a weight of 1.
type Filter struct {
	MinSpeed Speed    // slower readings are left out
	Headings Headings `cbor:",omitzero"`
	Classes  Classes  `cbor:",omitempty"`
	Weight   Weight   `cbor:",omitempty"`
	Tags     Tags     `cbor:",omitzero"`
}

// KeepsAll reports whether the filter leaves no reading out, and counts each once.
func (f Filter) KeepsAll() bool { return f == Filter{} }

// OfAttributes returns the part of the filter that looks at headings, classes and tags.
func (f Filter) OfAttributes() Filter {
	return Filter{Headings: f.Headings, Classes: f.Classes, Tags: f.Tags}
}

// ReadsAttributes reports whether the filter depends on a reading's heading, class or tag.
func (f Filter) ReadsAttributes() bool {
	return f.Classes != 0 || f.Headings.First != NoHeading || f.NeedsTag()
}

// A Verdict is what a filter makes of a reading's class and tag.
type Verdict uint8

const (
	RuledOut Verdict = iota // by a class or a tag that it states
	Unstated                // it is left out only because it states no class or tag
	Passes
)

// Judge returns the verdict on a reading.
func (f *Filter) Judge(c Class, t Tag) Verdict {
	hasClass, hasTag := f.Classes.Has(c), f.Tags.Has(t)
	switch {
	case hasClass && hasTag:
		return Passes
	case (hasClass || c == Other) && (hasTag || t == NoTag):
		return Unstated
	}
	return RuledOut
}

// Unjudged counts the readings of an area that a filter leaves out only for what they do not state. None is in both counts.
type Unjudged struct {
	Heading uint64 // they pass its least speed, classes and tags, and have no heading
	Class   uint64 // they lack a class or a tag, so that their verdict is Unstated, pass its least speed, and have no heading that it rules out
}

// Add counts others too.
func (u *Unjudged) Add(other Unjudged) {
	u.Heading, u.Class = u.Heading+other.Heading, u.Class+other.Class
}

// Less returns the counts without some that were added.
func (u Unjudged) Less(other Unjudged) Unjudged {
	return Unjudged{u.Heading - other.Heading, u.Class - other.Class}
}

// Headings is the range of headings that runs clockwise from First to Last, both included. The zero value has all headings, and NoHeading too.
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
func (s Classes) Has(c Class) bool { return s == 0 || s&(1<<c) != 0 }

// A Weight says what a reading counts for.
type Weight uint8

const (
	ByTime     Weight = iota // each reading weighs 1
	ByDistance               // each weighs its Speed
)

// NeedsHeading reports whether the filter passes no reading that lacks one.
func (f *Filter) NeedsHeading() bool { return !f.Headings.Has(NoHeading) }

// NeedsClass reports whether the filter passes no reading that lacks one.
func (f *Filter) NeedsClass() bool { return f.Classes != 0 && f.Classes.With(Other) != f.Classes }

// NeedsTag reports whether the filter passes no reading that lacks one.
func (f *Filter) NeedsTag() bool { return !f.Tags.IsZero() }
