package past

import (
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/observation"
	"github.com/gridline/gridline/internal/model/reading"
)

// Observation returns what the fact says of one second of its cell, to a query that has some classes, and may need a heading or a class.
func (f *Fact) Observation(shard city.ShardID, classes reading.Classes, needsHeading, needsClass bool) (facts observation.Facts) {
	switch {
	case f.Kind == Unobserved, f.Kind == Headless && needsHeading, f.Kind == Unclassed && needsClass:
		facts.Unobserved = f.Part
	case f.Kind == Silent:
		facts.Silent = []city.StationID{shard}
	case f.Kind == FeederSilent:
		facts.Silent = []city.StationID{f.Group}
	case f.Kind == Refused && classes.Has(f.Class):
		facts.Refusals = observation.Refusals{Refused: uint64(f.Readings), Saved: uint64(f.Saved)}
	}
	return facts
}
