package httpapi

import (
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/labels"
	"github.com/gridline/gridline/internal/model/mistake"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/area"
)

const (
	maxIDLength      = 200
	maxNameLength    = 300
	defaultPatienceS = 5.0

	// These limits bound the time that an area takes to compile, and its memory at a merger: about 8 MB, without its indexes.
	maxCrossings   = 250_000
	maxEdgesInCell = 20_000
)

func checkID(field, id string) error {
	if n := utf8.RuneCountInString(id); n == 0 || n > maxIDLength || !utf8.ValidString(id) || strings.ContainsFunc(id, unicode.IsControl) {
		return invalid(field, "an id is 1 to %d characters of UTF-8, with no control characters", maxIDLength)
	}
	if id == "/" {
		return invalid(field, `an id cannot be "/" alone, which many routers and proxies take for the end of a path`)
	}
	return nil
}

// Compile puts a query in the form that is saved, for a program that counts readings by itself.
func Compile(id string, q api.Query, c *city.City) (view.Query, error) {
	return compile(id, q, "area", c)
}

// compile checks what a query's schema cannot, and puts it in the form that is saved. The area is at areaField of the request.
func compile(id string, q api.Query, areaField string, c *city.City) (view.Query, error) {
	if err := checkQuantiles("body.quantiles", q.Quantiles); err != nil {
		return view.Query{}, err
	}
	q.Labels = labels.Merge(nil, q.Labels)
	if err := labels.Check(q.Labels); err != nil {
		return view.Query{}, invalid("body.labels", "%v", err)
	}
	if q.WindowS > c.RetentionS {
		return view.Query{}, invalid("body.window_s", "%d is longer than this cluster's retention_s of %d", q.WindowS, c.RetentionS)
	}
	delay, err := delayOf(q.GraceMS, c.Schedule)
	if err != nil {
		return view.Query{}, err
	}
	var shape area.Area
	var lines area.Lines
	if q.Network != "" {
		shape, err = cityArea(q, c)
	} else if q.Area.Type == "" {
		err = invalid(areaField, "give an area, or a network")
	} else if q.Area, err = joined(q.Area, areaField); err == nil {
		shape, lines, err = areaOf(q, areaField)
	}
	if err != nil {
		return view.Query{}, err
	}
	if err := checkInCity(shape, areaField, c.Grid.Box); err != nil {
		return view.Query{}, err
	}
	crossings := area.Cost(&c.Grid, shape)
	if crossings > maxCrossings {
		return view.Query{}, invalid(areaField, "its edges pass through %d cells in all, and the limit is %d; simplify or divide it", crossings, maxCrossings)
	}
	cover := area.NewCover(&c.Grid, shape)
	if edges := cover.MostEdges(); edges > maxEdgesInCell {
		return view.Query{}, invalid(areaField, "%d of its edges pass through one cell, and the limit is %d; simplify it", edges, maxEdgesInCell)
	}
	if q.PatienceS == nil {
		q.PatienceS = new(defaultPatienceS)
	}
	if delay == 0 {
		q.GraceMS = 0
	}
	if q.Weight == api.ByTime {
		q.Weight = ""
	}
	if q.History != nil && *q.History {
		q.History = nil
	}
	request, err := canonical(q)
	if err != nil {
		return view.Query{}, err
	}
	compiled := view.Query{
		ID: id, Name: q.Name, Request: request,
		Spec: view.Spec{
			Area: shape, Network: q.Network, Quantiles: q.Quantiles, Window: q.WindowS, Refresh: q.RefreshS, Epsilon: q.Epsilon, Delay: delay, NoHistory: q.History != nil,
			Patience: int64(math.Round(*q.PatienceS * 1000)), Filter: reading.Filter{MinSpeed: minSpeedOf(q.MinSpeedMPS)}, MinCount: q.MinCount,
		},
	}
	if err := compileMeasures(&compiled, q.Measures, lines, cover); err != nil {
		return view.Query{}, err
	}
	compiled.BackfillFrom = reading.SecondOf(q.BackfillFromMS) / reading.Second(c.HistoryBinS) * reading.Second(c.HistoryBinS)
	compiled.Kept = gateway.MemoryFor(&compiled, c.Schedule)
	compiled.Cost = costOf(&compiled, crossings)
	compiled.Memory = memoryOf(&compiled, cover, c)
	return compiled, nil
}

// delayOf returns how long a query waits for late readings.
func delayOf(graceMS int, times schedule.Schedule) (reading.Second, error) {
	wait, err := times.WaitOf(int64(graceMS))
	if err != nil {
		return 0, invalid("body.grace_ms", "%v", err)
	}
	return wait, nil
}

func checkQuantiles(field string, quantiles []float64) error {
	for i, quantile := range quantiles {
		if !(0 <= quantile && quantile <= 1) {
			return invalid(fmt.Sprintf("%s[%d]", field, i), "%v is not from 0 to 1 (the 85th percentile is 0.85)", quantile)
		}
	}
	return nil
}

// checkInCity refuses an area that no reading can be in, whose answers would be empty for ever.
func checkInCity(shape area.Area, field string, box grid.Box) error {
	if area.Near(shape, box) {
		return nil
	}
	advice := "positions are [longitude, latitude], in degrees"
	swapped := grid.Box{Min: grid.Point{X: box.Min.Y, Y: box.Min.X}, Max: grid.Point{X: box.Max.Y, Y: box.Max.X}}
	if area.Near(shape, swapped) {
		advice = "longitude and latitude are probably swapped: the longitude comes first"
	}
	return invalid(field, "it lies wholly outside the city, whose west, south, east and north are %v; %s", box.Degrees(), advice)
}

// checkMillis refuses a time that seems to be in another unit.
func checkMillis(field string, ms int64) error {
	if advice := mistake.TimeUnit(ms); advice != "" {
		return invalid(field, "%s", advice)
	}
	return nil
}

// minSpeedOf is the slowest speed that can be stored and is not slower than mps.
func minSpeedOf(mps float64) reading.Speed {
	speed, _ := reading.SpeedOf(mps)
	if speed.MPS() < mps {
		speed++
	}
	return speed
}

// cityArea returns the area of a query on a network. It refuses the fields that each segment has for itself.
func cityArea(q api.Query, c *city.City) (area.Area, error) {
	for _, field := range []struct {
		name  string
		given bool
	}{
		{"area", q.Area.Type != ""}, {"width_m", q.WidthM != 0}, {"limit_mps", q.LimitMPS != 0},
		{"direction", q.Direction != ""}, {"heading_deg", q.HeadingDeg != nil}, {"mixed_with", q.MixedWith != ""},
	} {
		if field.given {
			return nil, invalid("body."+field.name, "a query on a network has none, since each segment has its own line, direction and limit")
		}
	}
	box := c.Grid.Box.Degrees()
	whole := api.Box(box[0], box[1], box[2], box[3])
	return area.FromGeoJSON(whole.Type, whole.Coordinates)
}

// areaOf returns a query's area and, if that is a corridor, its centre lines.
func areaOf(q api.Query, field string) (shape area.Area, lines area.Lines, err error) {
	switch corridor := q.Area.IsLine(); {
	case corridor && q.WidthM == 0:
		return nil, nil, invalid("body.width_m", "%s is a %s, which needs a width", strings.TrimPrefix(field, "body."), q.Area.Type)
	case !corridor && q.WidthM != 0:
		return nil, nil, invalid("body.width_m", "only a LineString or a MultiLineString has a width")
	case !corridor:
		shape, err = area.FromGeoJSON(q.Area.Type, q.Area.Coordinates)
	default:
		if lines, err = area.LinesFromGeoJSON(q.Area.Type, q.Area.Coordinates); err == nil {
			shape, err = area.Around(lines, q.WidthM)
		}
	}
	if err != nil {
		return nil, nil, invalid(field, "%v", err)
	}
	return shape, lines, nil
}

// canonical writes a query so that two bodies that mean the same, however they are spaced or their numbers spelt, are equal.
func canonical(q api.Query) (text []byte, err error) {
	if q.Network != "" {
		return json.Marshal(q)
	}
	var coordinates any
	if err = json.Unmarshal(q.Area.Coordinates, &coordinates); err != nil {
		return nil, err
	}
	if q.Area.Coordinates, err = json.Marshal(coordinates); err != nil {
		return nil, err
	}
	return json.Marshal(q)
}
