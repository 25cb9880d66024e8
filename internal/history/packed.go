package history

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// hasUnjudged is a bit of a packed bin's number of entries, which says that the counts of unjudged readings follow.
// hasCohorts says the same of the cohorts, which have their length before them.
const hasUnjudged, hasCohorts = 1 << 15, 1 << 16

// Pack appends what an import knows of a bin's readings, as varints. Files hold such bytes, so every form must stay readable.
func (b *Bin) Pack(to []byte) []byte {
	observed := b.Observed
	if b.lacking > 1 {
		observed = -float64(b.lacking)
	}
	entries := uint64(len(b.Speeds))
	unjudged, known := b.unjudged()
	if known {
		entries |= hasUnjudged
	}
	if len(b.Cohorts) > 0 {
		entries |= hasCohorts
	}
	for _, n := range [...]uint64{math.Float64bits(observed) ^ math.Float64bits(1), b.Count, uint64(b.Standing), b.Sum, b.Slack, entries} {
		to = binary.AppendUvarint(to, n)
	}
	if known {
		to = binary.AppendUvarint(binary.AppendUvarint(to, unjudged.Heading), unjudged.Class)
	}
	if len(b.Cohorts) > 0 {
		to = append(binary.AppendUvarint(to, uint64(len(b.Cohorts))), b.Cohorts...)
	}
	previous := int32(0)
	for i, speed := range b.Speeds {
		to, previous = binary.AppendUvarint(binary.AppendUvarint(to, uint64(speed-previous)), uint64(b.Weights[i])), speed
	}
	return to
}

// Lack records how many readings an imported bin is known to lack, for a bin that has none. Its observed share is then 0, which cannot
// tell the number. Pack stores the number in place of the share, negated.
func (b *Bin) Lack(readings uint64) { b.lacking = readings }

// ErrMalformed is the refusal of a batch that the command would not have made.
var ErrMalformed = errors.New("the batch is malformed")

// unpack is the inverse of Pack, and returns the bytes that follow.
func (b *Bin) unpack(from []byte) (rest []byte, err error) {
	next := func() uint64 {
		n, size := binary.Uvarint(from)
		if size <= 0 {
			err = ErrMalformed
			return 0
		}
		from = from[size:]
		return n
	}
	b.Observed, b.Count, b.Standing, b.Sum, b.Slack = math.Float64frombits(next()^math.Float64bits(1)), next(), int64(next()), next(), next()
	b.lacking = 0
	if b.Count == 0 && b.Observed < -1 && b.Observed >= -math.MaxUint32 {
		b.Observed, b.lacking = 0, uint64(-b.Observed)
	}
	entries := next()
	b.forgetUnjudged()
	if entries&hasUnjudged != 0 {
		b.WithoutHeading, b.WithoutClass = int64(min(next(), math.MaxUint32)), int64(min(next(), math.MaxUint32))
	}
	b.Cohorts = nil
	if entries&hasCohorts != 0 {
		size := next()
		size = min(size, uint64(len(from)))
		b.Cohorts, from = slices.Clone(from[:size]), from[size:]
	}
	if _, ok := b.cohorts(); !ok {
		err = ErrMalformed
	}
	entries = min(entries&^(hasUnjudged|hasCohorts), uint64(len(from)), uint64(reading.MaxSpeed)+2)
	b.Speeds, b.Weights, b.Weight = make([]int32, entries), make([]int64, entries), 0
	const mostWeight = math.MaxUint32 * uint64(reading.MaxSpeed)
	speed := int32(0)
	for i := range entries {
		speed += int32(next())
		weight := min(next(), mostWeight+1)
		b.Speeds[i], b.Weights[i], b.Weight = speed, int64(weight), b.Weight+weight
	}
	if !b.consistent() || !(b.Observed >= 0 && b.Observed <= 1) || b.Standing < 0 || b.Count > math.MaxUint32 || b.Weight > b.Count*uint64(reading.MaxSpeed) {
		err = ErrMalformed
	}
	return from, err
}

// pane is the inverse of Fill.
func (b *Bin) pane() (sketch.Pane, error) {
	entries := make([]sketch.Entry, len(b.Speeds))
	for i, speed := range b.Speeds {
		entries[i] = sketch.Entry{Speed: reading.Speed(speed), Weight: uint64(b.Weights[i])}
	}
	unjudged, _ := b.unjudged()
	p, err := sketch.PaneOf(entries, b.Slack, sketch.Totals{Count: b.Count, Standing: uint64(b.Standing), Weight: b.Weight, Sum: b.Sum})
	cohorts, _ := b.cohorts()
	return p.With(unjudged, &cohorts), err
}

// cohorts decodes the bin's cohorts, and reports whether they agree with its count.
func (b *Bin) cohorts() (c reading.Cohorts, ok bool) {
	ok = c.AddEncoded(b.Cohorts) && !slices.ContainsFunc(c[:], func(m reading.Moments) bool { return m.Count > b.Count })
	return c, ok && c.Total().Count <= b.Count
}

// parts returns what each import gave to the bin.
func (b *Bin) parts() (parts []Bin, err error) {
	if len(b.Parts) == 0 {
		return []Bin{*b}, nil
	}
	for rest := b.Parts; len(rest) > 0 && err == nil; {
		var part Bin
		rest, err = part.unpack(rest)
		parts = append(parts, part)
	}
	return parts, err
}

// join gives the bin the readings of several parts. Its observed share is the readings that the parts have, out of all that they have or lack.
func (b *Bin) join(parts []Bin, epsilon float64) (err error) {
	panes := make([]sketch.Pane, len(parts))
	lacking := 0.0
	for i, part := range parts {
		if panes[i], err = part.pane(); err != nil {
			return ErrMalformed
		}
		b.Parts = part.Pack(b.Parts)
		if part.Count == 0 {
			lacking += max(1-part.Observed, float64(part.lacking))
		} else {
			lacking += float64(part.Count) * (1/part.Observed - 1)
		}
		b.Observed = min(b.Observed, part.Observed)
	}
	b.Fill(sketch.Merge(epsilon, panes...))
	if b.Count > math.MaxUint32 {
		return ErrMalformed
	} else if b.Count > 0 {
		b.Observed = float64(b.Count) / (float64(b.Count) + lacking)
	}
	for i := range parts {
		if _, known := parts[i].unjudged(); !known {
			b.forgetUnjudged()
		}
	}
	return nil
}
