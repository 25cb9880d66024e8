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
	bend   area.Bend
}

// Matching a reading's attributes takes about as long as testing it against this many edges.
const stepsPerMatch = 8

// add picks from a share whose cell is wholly in the area.
func (p *picker) add(k pick) {
	start := len(p.speeds)
	p.speeds = slices.Grow(p.speeds, len(k.share.Speeds))
	if !p.selection.Box.Spend(stepsPerMatch * len(k.share.Speeds)) {
		return
	}
	if k.bend.Straight() {
		p.speeds = appendMatches(p.speeds, k.share, k.filter)
	} else {
		for i, speed := range k.share.Speeds {
			if k.filter.Matches(k.share.AttributesAt(i)) && p.onCourse(&k, i) {
				p.speeds = append(p.speeds, speed)
			}
		}
	}
	p.endList(start, k.filter.MinSpeed)
}

// onCourse reports whether a share's ith reading heads the right way, in a bend that is not straight.
func (p *picker) onCourse(k *pick, i int) bool {
	return p.selection.Box.Spend(k.bend.Steps()) && k.bend.Keeps(k.share.X[i], k.share.Y[i], k.share.AttributesAt(i).Heading())
}

// addClipped picks from a share of a border cell.
func (p *picker) addClipped(k pick, clip area.Clip) {
	for s := k.share; k.first < len(s.Speeds); k.first += len(area.Ordinals) {
		n := min(len(s.Speeds)-k.first, len(area.Ordinals))
		p.selection.Add(clip, area.Ordinals[:n], s.X[k.first:], s.Y[k.first:])
		p.clipped = append(p.clipped, k)
	}
}

// endList ends the list that begins at an index of speeds. It takes out the readings that are too slow, or stopped.
func (p *picker) endList(start int, minSpeed reading.Speed) {
	slow := below(p.speeds[start:], max(minSpeed, 1))
	if minSpeed == 0 {
		p.stopped += slow
	}
	if slow > 0 {
		p.speeds = append(p.speeds[:start], p.speeds[start+slow:]...)
	}
	p.ends = append(p.ends, len(p.speeds))
}

// moveTo gives a builder all that was picked, and empties the picker. It must not be used again before the builder's next pane.
func (p *picker) moveTo(b *sketch.Builder) {
	next := 0
	p.selection.Select(func(inside []reading.Speed) {
		k, start := &p.clipped[next], len(p.speeds)
		next++
		s := k.share
		for _, ordinal := range inside {
			i := k.first + int(ordinal) - 1
			if k.filter.Matches(s.AttributesAt(i)) && (k.bend.Straight() || p.onCourse(k, i)) {
				p.speeds = append(p.speeds, s.Speeds[i])
			}
		}
		p.endList(start, k.filter.MinSpeed)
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
