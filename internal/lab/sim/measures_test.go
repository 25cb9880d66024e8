package sim_test

import (
	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/mutants"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/area"
)

// attributesOf makes up a heading and a class from the rest of a reading. In every third second there are none, since logs
// and frames then have another form. Half of the headings are multiples of 45 degrees, where the ranges of filters end.
func attributesOf(r *reading.Reading) reading.Attributes {
	if r.Second()%3 == 0 {
		return 0
	}
	hash := (r.Vehicle<<32 ^ uint64(r.Time) ^ uint64(r.Position.X)) * 0x9e3779b97f4a7c15 >> 24
	heading := reading.Heading(hash % 361)
	if hash>>20%2 == 0 {
		heading = 1 + heading%8*45
	}
	return reading.AttributesOf(heading, reading.Class(hash>>24%7))
}

// tagOf makes up a tag, or none. In every fourth second there are none, so that batches and shares of each form meet.
func tagOf(r *reading.Reading) reading.Tag {
	if r.Second()%4 == 0 {
		return reading.NoTag
	}
	tag, _ := reading.ParseTag([]string{"", "550", "550", "ACME", "::::::::::::"}[(r.Vehicle^uint64(r.Position.Y))%5])
	return tag
}

// withMeasures gives a query some filters, a weight and thresholds. It may also make it a corridor with a direction.
func (c *cluster) withMeasures(q api.Query) api.Query {
	q.Measures = api.Measures{
		HeadingDeg:    pick(c, nil, nil, []int{315, 135}, []int{45, 270}, []int{0, 359}),
		Classes:       pick(c, nil, nil, []string{"other", "bus", "bicycle"}, []string{"car", "truck", "tram", "motorcycle"}),
		Weight:        pick(c, api.ByTime, api.ByDistance),
		ThresholdsMPS: pick(c, []float64{13.889}, []float64{20, 0, 5}),
	}
	if q.HeadingDeg == nil && c.Chance(0.7) {
		line := make([][2]float64, pick(c, 2, 3, 6))
		for i := range line {
			line[i] = [2]float64{west + side*c.Random.Float64(), south + side*c.Random.Float64()}
		}
		q.Area = pick(c, api.LineString(line), api.MultiLineString(line[len(line)-2:], line))
		q.WidthM = side * 111_000 * pick(c, 0.3, 3)
		q.Direction = pick(c, api.Along, api.Against)
	}
	c.tally["queries weighed by "+q.Weight]++
	if n := c.tally["queries weighed by "+q.Weight]; n%2 == 0 { // without a draw, which would change what each seed does
		q.Tags = [][]string{{"550"}, {"Acme", "550", "unused", "::::::::::::"}}[n/2%2]
		c.tally["queries for tags"]++
	}
	if q.Direction != "" {
		c.tally["queries for a direction"]++
	}
	return q
}

// compileAreaAndMeasures does what a gateway would.
func compileAreaAndMeasures(row *view.Query, asked api.Query) {
	var lines area.Lines
	var err error
	if asked.Area.IsLine() {
		lines, err = area.LinesFromGeoJSON(asked.Area.Type, asked.Area.Coordinates)
		must(err)
		row.Area, err = area.Around(lines, asked.WidthM)
	} else {
		row.Area, err = area.FromGeoJSON(asked.Area.Type, asked.Area.Coordinates)
	}
	must(err)
	if asked.Direction != "" {
		row.Course, row.Against = lines, asked.Direction == api.Against
	}
	if asked.HeadingDeg != nil {
		row.Headings = reading.HeadingsOf(asked.HeadingDeg[0], asked.HeadingDeg[1])
	}
	for _, name := range asked.Classes {
		class, _ := reading.ParseClass(name)
		row.Classes = row.Classes.With(class)
	}
	row.Tags, err = reading.TagsOf(asked.Tags...)
	must(err)
	if asked.Weight == api.ByDistance {
		row.Weight = reading.ByDistance
	}
	for _, mps := range asked.ThresholdsMPS {
		speed, _ := reading.SpeedOf(mps)
		row.Thresholds = append(row.Thresholds, speed)
	}
}

// These show only in queries with filters, weights or thresholds, or in the mean. Most need a packed form of delivery too.
var measureBugs = []mutants.Bug{
	bug("no-heading-is-north", "quantile/area", "uint16(sure.First), uint16(sure.Last-sure.First)", "m.least = 0"),
	bug("a-difference-has-no-attributes", "model/frame", "func (s *Share) With(more *Share) Share {", "more = &Share{Speeds: more.Speeds, X: more.X, Y: more.Y}"),
	bug("a-reading-without-a-tag-passes", "model/reading", "hasClass, hasTag := f.Classes.Has(c), f.Tags.Has(t)", "hasTag = hasTag || t == NoTag"),
	bug("a-difference-has-no-tags", "model/frame", "func (s *Share) With(more *Share) Share {", "untagged := *more; untagged.Tags = nil; more = &untagged"),
	bug("a-compact-share-has-no-tags", "quantile/form", "func(q *query) bool { return q.filter.NeedsTag() })", "withTags = false"),
	bug("a-compact-share-ignores-bends", "quantile/form", "d.bends = b.bends(i, d.bends[:0])", "d.bends = nil"),
	bug("an-order-forgets-the-way-of-travel", "quantile/form", "shape: &shape{area: a, against: q.Against}}", "c.shape.against = false"),
	bug("a-station-weighs-by-time", "quantile/form", "finish := func(epsilon float64, weight reading.Weight) {", "weight = reading.ByTime"),
	bug("a-packed-pane-has-the-mean-of-its-entries", "quantile/form", "entries, slack, totals := p.Entries(), p.Slack(), p.Totals()", "totals.Sum = totalsOf(entries).Sum"),
	bug("a-packed-pane-judges-every-reading", "quantile/form", "unjudged.Class = d.upTo(&m.classless, maxReadings)", "unjudged.Heading = 0"),
	bug("a-share-includes-its-threshold", "quantile/sketch", "func (w *Window) upTo(speed reading.Speed) uint64 {", "speed = max(speed, 1) - 1"),
}
