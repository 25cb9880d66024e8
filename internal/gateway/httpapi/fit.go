package httpapi

import (
	"context"
	"fmt"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/quantile/area"
	"github.com/gridline/gridline/internal/streets"
)

// maxFittedKM bounds a request's work to about a second.
const maxFittedKM = 1000

func (h *findHandlers) fitRoads(ctx context.Context, in *struct{ Body api.FitRequest }) (*reply[api.FittedRoads], error) {
	roads := make([][]streets.Line, len(in.Body.Roads))
	km := 0.0
	for i, road := range in.Body.Roads {
		field := fmt.Sprintf("body.roads[%d].area", i)
		var err error
		if road.Area, err = joined(road.Area, field); err != nil {
			return nil, err
		} else if !road.Area.IsLine() {
			return nil, invalid(field, "a road is a LineString or a MultiLineString")
		}
		lines, err := area.LinesFromGeoJSON(road.Area.Type, road.Area.Coordinates)
		if err != nil {
			return nil, invalid(field, "%v", err)
		}
		for _, points := range lines {
			line := make(streets.Line, len(points))
			for j, p := range points {
				line[j][0], line[j][1] = p.Degrees()
			}
			roads[i], km = append(roads[i], line), km+line.Length()/1000
		}
	}
	if km > maxFittedKM {
		return nil, invalid("body.roads", "they are %.0f km long in all, and the limit is %d; send fewer at a time", km, maxFittedKM)
	}
	const bytesPerKM = 50_000
	if err := reserve(ctx, int(km*bytesPerKM)); err != nil {
		return nil, err
	}
	fitted := make([]api.FittedRoad, len(roads))
	access.PrincipalOf(ctx).RunExpensive(func() {
		for i := 0; i < len(roads) && ctx.Err() == nil; i++ {
			road := in.Body.Roads[i]
			fitted[i] = api.FittedRoad{Area: road.Area, WidthM: road.WidthM}
			if c := h.streets.Network().FitDrawn(roads[i], road.WidthM, in.Body.Directed); c.Beside != "" {
				fitted[i] = api.FittedRoad{Area: c.Area(), WidthM: c.WidthM, MixedWith: c.MixedWith()}
			}
		}
	})
	return &reply[api.FittedRoads]{api.FittedRoads{Roads: fitted}}, ctx.Err()
}
