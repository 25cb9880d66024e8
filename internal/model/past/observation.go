package past

import (
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/observation"
	"github.com/gridline/gridline/internal/model/reading"
)

// Observation returns what the fact says of some seconds of its cell, to a query that has some classes, and may need a heading or a class.
func (f *Fact) Observation(shard city.ShardID, classes reading.Classes, needsHeading, needsClass bool, seconds uint64) (facts observation.Facts) {
	switch {
	case f.Kind == Unobserved, f.Kind == Headless && needsHeading, f.Kind == Unclassed && needsClass:
		facts.Unobserved = f.Part * float64(seconds)
	case f.Kind == Silent:
		facts.Silent = []city.StationID{shard}
	case f.Kind == FeederSilent:
		facts.Silent = []city.StationID{f.Group}
	case f.Kind == Refused:
		facts.Count(frame.Refusal{Class: f.Class, Readings: f.Readings, Saved: f.Saved}, classes, seconds)
	}
	return facts
}
