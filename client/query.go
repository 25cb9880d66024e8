package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// A Geometry is a GeoJSON Polygon, MultiPolygon or LineString.
type Geometry struct {
	_           struct{}        `additionalProperties:"true"` // GeoJSON allows foreign members
	Type        string          `json:"type" enum:"Polygon,MultiPolygon,LineString"`
	Coordinates json.RawMessage `json:"coordinates" doc:"As in GeoJSON. Vertices are rounded to 1e-7 degrees, and a point on an edge is inside."`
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
	WidthM    float64   `json:"width_m,omitempty" exclusiveMinimum:"0" doc:"The corridor's whole width, when the area is a LineString."`
	Quantiles []float64 `json:"quantiles" nullable:"false" minItems:"1" maxItems:"128" doc:"Each from 0 to 1: 0.85 is the 85th percentile."`
	WindowS   int       `json:"window_s" minimum:"1" maximum:"3600"`
	RefreshS  int       `json:"refresh_s" minimum:"1" maximum:"3600" doc:"Windows end at multiples of this."`
	Epsilon   float64   `json:"epsilon" minimum:"0" maximum:"0.5" doc:"The rank error allowed. 0 is exact."`

	PatienceS   *float64 `json:"patience_s,omitempty" minimum:"0" maximum:"3600" doc:"How long after a window's end missing data is waited for. By default 5."`
	MinSpeedMPS float64  `json:"min_speed_mps,omitempty" minimum:"0" maximum:"163.8" doc:"Slower readings are left out."`
	MinCount    uint64   `json:"min_count,omitempty" doc:"An answer over fewer readings is withheld."`
}

// A Registered query is one that the cluster has durably accepted.
type Registered struct {
	ID         string `json:"id"`
	FirstEndMS int64  `json:"first_end_ms" doc:"The end of the query's first window."`
	CreatedMS  int64  `json:"created_ms"`
	Digest     string `json:"digest" doc:"Of the area, as in each answer."`
	Stale      bool   `json:"stale,omitempty" doc:"The gateway could reach no leading coordinator, so the query may have been deleted since."`
	Owner      string `json:"owner,omitempty" doc:"The name of the token that made it, unless that is the root token."`
	Cost       int    `json:"cost" doc:"What it counts against that token's query_cost."`
	Query
}

// A Question asks once about one window, which may be anywhere within the cluster's retention. Its fields are as a Query's.
type Question struct {
	Area      Geometry  `json:"area"`
	WidthM    float64   `json:"width_m,omitempty" exclusiveMinimum:"0"`
	Quantiles []float64 `json:"quantiles" nullable:"false" minItems:"1" maxItems:"128"`
	WindowS   int       `json:"window_s" minimum:"1" maximum:"3600"`
	EndMS     int64     `json:"end_ms,omitempty" minimum:"0" multipleOf:"1000" doc:"The window's end. By default the end of the newest sealed second."`
	Epsilon   float64   `json:"epsilon" minimum:"0" maximum:"0.5"`

	PatienceS   *float64 `json:"patience_s,omitempty" minimum:"0" maximum:"300" doc:"How long the saved readings are waited for. By default 30."`
	MinSpeedMPS float64  `json:"min_speed_mps,omitempty" minimum:"0" maximum:"163.8"`
	MinCount    uint64   `json:"min_count,omitempty"`
}

// A Collection asks the same of each feature of a GeoJSON FeatureCollection. Its other fields are as a Query's.
type Collection struct {
	Areas      FeatureCollection `json:"areas"`
	IDProperty string            `json:"id_property,omitempty" doc:"The property that names each query. By default a feature's id, or else its name."`
	IDPrefix   string            `json:"id_prefix,omitempty" doc:"Goes before each name."`

	WidthM    float64   `json:"width_m,omitempty" exclusiveMinimum:"0" doc:"For each LineString that has no width_m property."`
	Quantiles []float64 `json:"quantiles" nullable:"false" minItems:"1" maxItems:"128"`
	WindowS   int       `json:"window_s" minimum:"1" maximum:"3600"`
	RefreshS  int       `json:"refresh_s" minimum:"1" maximum:"3600"`
	Epsilon   float64   `json:"epsilon" minimum:"0" maximum:"0.5"`

	PatienceS   *float64 `json:"patience_s,omitempty" minimum:"0" maximum:"3600"`
	MinSpeedMPS float64  `json:"min_speed_mps,omitempty" minimum:"0" maximum:"163.8"`
	MinCount    uint64   `json:"min_count,omitempty"`
}

// A FeatureCollection is GeoJSON's.
type FeatureCollection struct {
	_        struct{}  `additionalProperties:"true"`
	Type     string    `json:"type" enum:"FeatureCollection"`
	Features []Feature `json:"features" nullable:"false" minItems:"1" maxItems:"10000"`
}

// A Feature is GeoJSON's.
type Feature struct {
	_          struct{}       `additionalProperties:"true"`
	ID         any            `json:"id,omitempty"`
	Geometry   Geometry       `json:"geometry"`
	Properties map[string]any `json:"properties,omitempty" nullable:"true"`
}

// A QueryList is some queries, in order of id or of their features.
type QueryList struct {
	Queries []Registered `json:"queries"`
	Stale   bool         `json:"stale,omitempty" doc:"No coordinator leads, so the newest changes may be missing."`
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

// PutCollection registers a query for each feature. If any is invalid or conflicts, none is registered.
func (c *Client) PutCollection(ctx context.Context, collection Collection) ([]Registered, error) {
	var list QueryList
	err := c.callWithin(ctx, c.options.Timeout+time.Minute, http.MethodPost, "/v1/queries", collection, &list)
	return list.Queries, err
}

// Ask answers a one-off question.
func (c *Client) Ask(ctx context.Context, q Question) (a Answer, err error) {
	patience := 30 * time.Second
	if q.PatienceS != nil {
		patience = time.Duration(*q.PatienceS * float64(time.Second))
	}
	err = c.callWithin(ctx, c.options.Timeout+patience+c.untilSealed(ctx, q.EndMS), http.MethodPost, "/v1/ask", q, &a)
	return a, err
}

// untilSealed is the most that a window can wait for its seal. The cluster is asked only about one that is recent enough.
func (c *Client) untilSealed(ctx context.Context, endMS int64) time.Duration {
	const longestGrace = 2 * time.Minute
	if time.Since(time.UnixMilli(endMS)) > longestGrace {
		return 0
	}
	city, err := c.City(ctx)
	if err != nil {
		return longestGrace
	}
	return time.Duration(city.GraceMS) * time.Millisecond
}

// Query returns one query.
func (c *Client) Query(ctx context.Context, id string) (r Registered, err error) {
	err = c.call(ctx, http.MethodGet, "/v1/queries/"+segment(id), nil, &r)
	return r, err
}

// Queries returns every query, in order of id.
func (c *Client) Queries(ctx context.Context) ([]Registered, error) {
	list, err := c.QueryList(ctx)
	return list.Queries, err
}

// QueryList is Queries, and also says whether the newest changes may be missing.
func (c *Client) QueryList(ctx context.Context) (list QueryList, err error) {
	err = c.call(ctx, http.MethodGet, "/v1/queries", nil, &list)
	return list, err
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
