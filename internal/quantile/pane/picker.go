package pane

import (
	"slices"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/area"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// A picker picks readings by their heading and class.
//
// In a border cell it clips first, because vector instructions do that for many readings at once, and a street leaves few.
type picker struct {
	selection area.Selection
	clipped   []pick // one for each list in the selection

	speeds  []reading.Speed // of the moving readings that were picked
	ends    []int           // of each ascending list among them
	stopped int
}

// A pick is the readings of a share that are wanted, from some index on.
type pick struct {
	share  *frame.Share
	first  int
	filter reading.Filter
	course *area.Course // or nil
	bend   *area.Bend
}

// Matching a reading's attributes takes about as long as testing it against this many edges.
const stepsPerMatch = 8

// add picks from a share whose cell is wholly in the area.
func (p *picker) add(k pick) {
	for ; k.first < len(k.share.Speeds); k.first += len(area.Ordinals) {
		p.take(&k, k.ordinals())
	}
}

// addClipped picks from a share of a border cell.
func (p *picker) addClipped(k pick, clip area.Clip) {
	for s := k.share; k.first < len(s.Speeds); k.first += len(area.Ordinals) {
		p.selection.Add(clip, k.ordinals(), s.X[k.first:], s.Y[k.first:])
		p.clipped = append(p.clipped, k)
	}
}

// ordinals numbers as many of the pick's readings as it can.
func (k *pick) ordinals() []reading.Speed {
	return area.Ordinals[:min(len(k.share.Speeds)-k.first, len(area.Ordinals))]
}

// noAttributes stands for the column of a share that has none.
var noAttributes [len(area.Ordinals)]reading.Attributes

// take adds a list of those of some readings that pass the pick's filter and follow its course.
func (p *picker) take(k *pick, ordinals []reading.Speed) {
	if !p.selection.Box.Spend(stepsPerMatch * len(ordinals)) {
		return
	}
	s, attributes := k.share, noAttributes[:]
	if len(s.Attributes) > 0 {
		attributes = s.Attributes[k.first:]
	}
	maybe, start := k.filter.Matcher(), len(p.speeds)
	p.speeds = slices.Grow(p.speeds, len(ordinals))
	list, n := p.speeds[start:][:len(ordinals)], 0
	for _, ordinal := range ordinals {
		list[n] = ordinal
		n += maybe.Count(attributes[ordinal-1])
	}
	list = list[:n]
	if k.course != nil && !k.bend.Straight() {
		list = p.onCourse(k, list, attributes)
	}
	speeds := s.Speeds[k.first:]
	for i, ordinal := range list {
		list[i] = speeds[ordinal-1]
	}
	slow := below(list, max(k.filter.MinSpeed, 1))
	if k.filter.MinSpeed == 0 {
		p.stopped += slow
	}
	p.speeds = append(p.speeds, list[slow:]...)
	p.ends = append(p.ends, len(p.speeds))
}

// onCourse keeps the ordinals of the readings that head the way of their nearest segment. Most do so wherever they are.
func (p *picker) onCourse(k *pick, ordinals []reading.Speed, attributes []reading.Attributes) []reading.Speed {
	x, y, sure := k.share.X[k.first:], k.share.Y[k.first:], k.bend.Sure
	kept := ordinals[:0]
	for _, ordinal := range ordinals {
		h := attributes[ordinal-1].Heading()
		if sure != (reading.Headings{}) && sure.Has(h) ||
			p.selection.Box.Spend(k.bend.Steps()) && k.course.Headings(k.bend, x[ordinal-1], y[ordinal-1]).Has(h) {
			kept = append(kept, ordinal)
		}
	}
	return kept
}

// moveTo gives a builder all that was picked, and empties the picker. It must not be used again before the builder's next pane.
func (p *picker) moveTo(b *sketch.Builder) {
	next := 0
	p.selection.Select(func(inside []reading.Speed) {
		p.take(&p.clipped[next], inside)
		next++
	})
	start := 0
	for _, end := range p.ends {
		b.AddSpeeds(p.speeds[start:end])
		start = end
	}
	b.AddStopped(p.stopped)
	clear(p.clipped)
	p.clipped, p.speeds, p.ends, p.stopped = p.clipped[:0], p.speeds[:0], p.ends[:0], 0
}

// appendMatches appends the speeds of those of a share's readings whose attributes pass a filter. The list must have room for all.
func appendMatches(list []reading.Speed, s *frame.Share, f reading.Filter) []reading.Speed {
	if len(s.Attributes) == 0 {
		if f.Matches(0) {
			list = append(list, s.Speeds...)
		}
		return list
	}
	n, speeds := len(list), s.Speeds[:len(s.Attributes)]
	list = list[:n+len(speeds)]
	m := f.Matcher()
	for i, a := range s.Attributes {
		list[n] = speeds[i]
		n += m.Count(a)
	}
	return list[:n]
}
