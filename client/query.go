package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strings"
)

// A Geometry is a GeoJSON Polygon, MultiPolygon or LineString.
type Geometry struct {
	Type        string          `json:"type"`
	Coordinates json.RawMessage `json:"coordinates"`
}

// Polygon makes a geometry of an outline and its holes. A ring is pairs of longitude and latitude, and ends where it began.
func Polygon(rings ...[][2]float64) Geometry { return geometry("Polygon", rings) }

// MultiPolygon makes a geometry of several polygons, each given as its rings.
func MultiPolygon(parts ...[][][2]float64) Geometry { return geometry("MultiPolygon", parts) }

// LineString makes the centre line of a corridor.
func LineString(line [][2]float64) Geometry { return geometry("LineString", line) }

// Box makes a rectangle.
func Box(west, south, east, north float64) Geometry {
	return Polygon([][2]float64{{west, south}, {east, south}, {east, north}, {west, north}, {west, south}})
}

func geometry(kind string, coordinates any) Geometry {
	text, _ := json.Marshal(coordinates) // a NaN leaves them null, which a gateway refuses by name
	return Geometry{Type: kind, Coordinates: text}
}

// A Query is a standing question about the speeds in an area.
type Query struct {
	Area      Geometry  `json:"area"`
	WidthM    float64   `json:"width_m,omitempty"` // of the corridor, when Area is a LineString
	Quantiles []float64 `json:"quantiles"`         // each from 0 to 1
	WindowS   int       `json:"window_s"`
	RefreshS  int       `json:"refresh_s"`
	Epsilon   float64   `json:"epsilon"` // the rank error allowed; 0 is exact

	PatienceS   *float64 `json:"patience_s,omitempty"`    // how long missing data is waited for; nil means 5
	MinSpeedMPS float64  `json:"min_speed_mps,omitempty"` // slower readings are left out
	MinCount    uint64   `json:"min_count,omitempty"`     // an answer over fewer readings is withheld
}

// A Registered query is one that the cluster has durably accepted.
type Registered struct {
	ID         string `json:"id"`
	FirstEndMS int64  `json:"first_end_ms"`
	CreatedMS  int64  `json:"created_ms"`
	Digest     string `json:"digest"` // of the area, as in each answer
	Query
}

// segment escapes an id for a path. Dots are escaped too, or "." and ".." would be taken for folders.
func segment(id string) string {
	if id == "." || id == ".." {
		return strings.Repeat("%2E", len(id))
	}
	return url.PathEscape(id)
}

// PutQuery registers a query. Doing so again is harmless; another query under the same id is a Problem with status 409.
func (c *Client) PutQuery(ctx context.Context, id string, q Query) (r Registered, err error) {
	err = c.call(ctx, http.MethodPut, "/v1/queries/"+segment(id), q, &r)
	return r, err
}

// Query returns one query.
func (c *Client) Query(ctx context.Context, id string) (r Registered, err error) {
	err = c.call(ctx, http.MethodGet, "/v1/queries/"+segment(id), nil, &r)
	return r, err
}

// Queries returns every query, in order of id.
func (c *Client) Queries(ctx context.Context) ([]Registered, error) {
	var list struct{ Queries []Registered }
	err := c.call(ctx, http.MethodGet, "/v1/queries", nil, &list)
	return list.Queries, err
}

// DeleteQuery ends a query. One that does not exist is a Problem with status 404.
func (c *Client) DeleteQuery(ctx context.Context, id string) error {
	return c.call(ctx, http.MethodDelete, "/v1/queries/"+segment(id), nil, nil)
}

// Latest returns a query's newest answer. Before its first, that is a Problem with status 404.
func (c *Client) Latest(ctx context.Context, id string) (a Answer, err error) {
	err = c.call(ctx, http.MethodGet, "/v1/queries/"+segment(id)+"/latest", nil, &a)
	return a, err
}
