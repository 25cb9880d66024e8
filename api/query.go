package api

import (
	"bytes"
	"encoding/json"
	"math"
	"strings"
)

// A Geometry is a GeoJSON Polygon, MultiPolygon, LineString or MultiLineString, or a GeometryCollection of polygons or of lines.
type Geometry struct {
	_           struct{}        `additionalProperties:"true"` // GeoJSON allows foreign members
	Type        string          `json:"type" enum:"Polygon,MultiPolygon,LineString,MultiLineString,GeometryCollection"`
	Coordinates json.RawMessage `json:"coordinates,omitempty" doc:"As in GeoJSON. Vertices are rounded to 1e-7 degrees, and a point on an edge is inside."`
	Geometries  []Member        `json:"geometries,omitempty" doc:"Of a GeometryCollection, in place of coordinates. It is registered as one MultiPolygon or MultiLineString."`
}

// A Member is one geometry of a GeometryCollection.
type Member struct {
	_           struct{}        `additionalProperties:"true"`
	Type        string          `json:"type" enum:"Polygon,MultiPolygon,LineString,MultiLineString"`
	Coordinates json.RawMessage `json:"coordinates"`
}

// Polygon makes a geometry of an outline and its holes. A ring is pairs of longitude and latitude, and ends where it began.
func Polygon(rings ...[][2]float64) Geometry { return geometry("Polygon", rings) }

// MultiPolygon makes a geometry of several polygons, each given as its rings.
func MultiPolygon(parts ...[][][2]float64) Geometry { return geometry("MultiPolygon", parts) }

// LineString makes the centre line of a corridor.
func LineString(line [][2]float64) Geometry { return geometry("LineString", line) }

// MultiLineString makes the centre lines of a corridor that has branches or gaps.
func MultiLineString(lines ...[][2]float64) Geometry { return geometry("MultiLineString", lines) }

// IsLine reports whether the geometry is the centre of a corridor, and so needs a width.
func (g Geometry) IsLine() bool { return g.Type == "LineString" || g.Type == "MultiLineString" }

// Box makes a rectangle.
func Box(west, south, east, north float64) Geometry {
	return Polygon([][2]float64{{west, south}, {east, south}, {east, north}, {west, north}, {west, south}})
}

func geometry(kind string, coordinates any) Geometry {
	text, _ := json.Marshal(coordinates) // a NaN leaves them null, which a gateway rejects with an error that names the field
	return Geometry{Type: kind, Coordinates: text}
}

// A Query is a standing question about the speeds in an area.
type Query struct {
	Name     string  `json:"name,omitempty" maxLength:"300" pattern:"^[^\\x00-\\x1f\\x7f-\\x9f]*$" patternDescription:"free of control characters" doc:"What people call it. It need not be unique."`
	LimitMPS float64 `json:"limit_mps,omitempty" minimum:"0" maximum:"163.8" doc:"The posted speed limit, for maps and charts. It changes no answer."`

	MixedWith string `json:"mixed_with,omitempty" maxLength:"300" pattern:"^[^\\x00-\\x1f\\x7f-\\x9f]*$" patternDescription:"free of control characters" doc:"The name of a road that is too close for its readings, with their position errors, to be kept out of the area. The answers are of both roads' traffic, so they get no colour, rank or verdict."`

	Labels map[string]string `json:"labels,omitempty" maxProperties:"16" doc:"What selectors choose it by. A name is up to 63 of a-z, A-Z, 0-9 and _, and begins with no digit. A value is up to 100 characters, and an empty one is no label."`

	Network string `json:"network,omitempty" maxLength:"200" doc:"In place of area: the name of a road network. The query then has an answer for each of its segments."`

	Area      Geometry  `json:"area,omitzero" required:"false" doc:"A polygon, taken exactly with its edges, or a line with width_m. It may reach beyond the city, but not lie wholly outside. It may have 100,000 vertices, of which a corridor has 11 for each segment. Its edges may enter cells 250,000 times, and 20,000 may cross one cell."`
	WidthM    float64   `json:"width_m,omitempty" exclusiveMinimum:"0" doc:"The corridor's whole width, when the area is a LineString or a MultiLineString."`
	Quantiles []float64 `json:"quantiles" nullable:"false" minItems:"1" maxItems:"128" doc:"Each from 0 to 1: 0.85 is the 85th percentile."`
	WindowS   int       `json:"window_s" minimum:"1" maximum:"3600" doc:"Each answer covers so many seconds, from its end less this, up to but not including its end. It is at most the city's retention_s."`
	RefreshS  int       `json:"refresh_s" minimum:"1" maximum:"3600" doc:"Windows end at multiples of this."`
	Epsilon   float64   `json:"epsilon" minimum:"0" maximum:"0.5" doc:"The rank error allowed. 0 is exact."`

	GraceMS     int      `json:"grace_ms,omitempty" minimum:"1" doc:"The city's grace_ms, which is the default, plus any whole seconds up to its late_s. Each window is answered so long after its end, which is its cut-off."`
	PatienceS   *float64 `json:"patience_s,omitempty" minimum:"0" maximum:"3600" doc:"How long after a window's end missing data is waited for. By default 5. With a late_s it counts from the cut-off. Otherwise a long grace_ms does not use it up: after the seal, the patience less 500 ms is left, up to 3 s. If no merger answers, a gap comes 3 to 8 s after it."`
	MinSpeedMPS float64  `json:"min_speed_mps,omitempty" minimum:"0" maximum:"163.8" doc:"Slower readings are left out. They are left out of count too. Speeds are saved in hundredths, so give it in hundredths: 8.33 for 30 km/h."`
	MinCount    uint64   `json:"min_count,omitempty" exclusiveMaximum:"9223372036854775808" doc:"An answer over fewer readings is withheld. It counts readings, of which one vehicle can send 60 in a minute."`
	Measures

	History        *bool `json:"history,omitempty" doc:"Whether its readings are summed in bins and kept. By default true."`
	BackfillFromMS int64 `json:"backfill_from_ms,omitempty" minimum:"0" maximum:"7258118400000" doc:"Its history is made from the archive, back to the bin that has this time."`
}

// Measures are the parts of a query that choose vehicles by their heading, class and tag, weigh their readings, and ask for shares.
type Measures struct {
	HeadingDeg    []int     `json:"heading_deg,omitzero" minItems:"2" maxItems:"2" doc:"Two whole degrees from 0 to 359. Only readings whose heading runs clockwise from the first to the second, both included, are counted: [315, 45] is northbound."`
	Direction     string    `json:"direction,omitempty" enum:"along,against" doc:"For a corridor, in place of heading_deg: only readings whose heading is within 45 degrees of the nearest segment's bearing, or of its reverse, are counted. Of two segments that are equally near, the earlier counts. The corridor's segments times its cells may be at most 4 million."`
	Classes       []string  `json:"classes,omitzero" minItems:"1" maxItems:"32" enum:"other,car,truck,bus,tram,motorcycle,bicycle" doc:"Only readings of these classes are counted."`
	Tags          []string  `json:"tags,omitzero" minItems:"1" maxItems:"256" doc:"Only readings with one of these tags are counted. A tag is 1 to 12 characters of a-z, 0-9, '-', '_', '.' and ':', and capitals stand for small letters."`
	Weight        string    `json:"weight,omitempty" enum:"time,distance" doc:"By time, the default, each reading weighs 1. By distance it weighs its speed, which estimates what a roadside survey sees, if all vehicles report equally often."`
	ThresholdsMPS []float64 `json:"thresholds_mps,omitempty" maxItems:"128" doc:"Speeds from 0 to 163.8. Each answer gives the share above each."`
}

// The values of Measures.Direction and Measures.Weight.
const (
	Along   = "along"
	Against = "against"

	ByTime     = "time"
	ByDistance = "distance"
)

// A Change gives new values to some fields of a Query. The others decide which readings are counted, or how they are kept.
type Change struct {
	Name     *string  `json:"name,omitempty" maxLength:"300" pattern:"^[^\\x00-\\x1f\\x7f-\\x9f]*$" patternDescription:"free of control characters"`
	LimitMPS *float64 `json:"limit_mps,omitempty" minimum:"0" maximum:"163.8" doc:"Unless thresholds_mps is given too, the threshold at the old limit moves with it, and a query that had none there gets one."`

	MixedWith *string `json:"mixed_with,omitempty" maxLength:"300" pattern:"^[^\\x00-\\x1f\\x7f-\\x9f]*$" patternDescription:"free of control characters"`

	Labels map[string]string `json:"labels,omitempty" maxProperties:"32" doc:"These are set, and the query's others stay. An empty value removes a label."`

	Quantiles     *[]float64 `json:"quantiles,omitempty" nullable:"false" minItems:"1" maxItems:"128"`
	ThresholdsMPS *[]float64 `json:"thresholds_mps,omitempty" maxItems:"128"`
	WindowS       *int       `json:"window_s,omitempty" minimum:"1" maximum:"3600"`
	RefreshS      *int       `json:"refresh_s,omitempty" minimum:"1" maximum:"3600"`
	PatienceS     *float64   `json:"patience_s,omitempty" minimum:"0" maximum:"3600"`
}

// A Registered query is one that the cluster has durably accepted.
type Registered struct {
	ID              string  `json:"id"`
	Segment         string  `json:"segment,omitempty" doc:"Only in a list with segments=true. The name, limit_mps, labels, area and thresholds_mps are then the segment's."`
	OSMWayIDs       []int64 `json:"osm_way_ids,omitempty" doc:"With segment: the ways of OpenStreetMap that its street is part of."`
	FirstEndMS      int64   `json:"first_end_ms" doc:"The end of the query's first window."`
	CreatedMS       int64   `json:"created_ms"`
	Generation      uint64  `json:"generation" doc:"As in each answer."`
	FirstGeneration uint64  `json:"first_generation" doc:"The generation before any change, or that of the query whose history it continues. Files of history have this one."`

	ContinuesHistory bool `json:"continues_history,omitempty" doc:"A restore has given it the history of another query."`

	Digest string `json:"digest" doc:"Of the area, as in each answer."`
	Stale  bool   `json:"stale,omitempty" doc:"The gateway could reach no leading coordinator, so the query may have been deleted since."`
	Owner  string `json:"owner,omitempty" doc:"The name of the token that made it, unless that is the root token."`
	Cost   int    `json:"cost" doc:"What it counts against that token's query_cost."`
	Usage  *Usage `json:"usage,omitempty" doc:"What it takes at the mergers. It is absent until one has counted it, and in the reply to a registration."`

	AskedMinCount *uint64 `json:"asked_min_count,omitempty" doc:"The min_count that it was registered with, if archive_min_count has raised that."`
	MayBeFloor    bool    `json:"may_be_floor,omitempty" doc:"Its min_count may have been given it by archive_min_count, under a version that did not keep what was asked for."`
	Query
}

// Usage is what a query takes at one merger of each pair, with the traffic of the last few seconds.
type Usage struct {
	Cores           float64 `json:"cores" doc:"Its measured work, in cores. For a suspended query, what it would take."`
	MemoryBytes     int     `json:"memory_bytes" doc:"The memory that it takes now, at one merger of each pair."`
	FullMemoryBytes int     `json:"full_memory_bytes" doc:"The memory that it takes once its window is full."`
	Service         string  `json:"service" enum:"prompt,deferred,suspended" doc:"A deferred query is answered after the others. A suspended one gets gaps until there is room for it. It is deferred if it takes over 10 ms a second, and always suspended if it takes over half a core. Mergers that are short suspend first the newest queries, then those that have just grown, and then the most expensive."`
	Reason          string  `json:"reason,omitempty" doc:"Why it is deferred or suspended."`
}

// The values of Usage.Service.
const (
	ServicePrompt    = "prompt"
	ServiceDeferred  = "deferred"
	ServiceSuspended = "suspended"
)

// A Question is a one-off query about one window, anywhere within the cluster's retention. Its fields mean the same as in Query.
type Question struct {
	Network  string    `json:"network,omitempty" maxLength:"200" doc:"In place of area: a road network. The reply is then a list, with all steps of each segment in turn. It needs the archive."`
	Segments []string  `json:"segments,omitempty" maxItems:"10000" doc:"With network: only these segments."`
	Search   string    `json:"search,omitempty" maxLength:"300" doc:"With network: only the segments whose name or id contains these words."`
	BBox     []float64 `json:"bbox,omitempty" minItems:"4" maxItems:"4" doc:"With network: only the segments that reach into this box: west, south, east, north."`

	Area      Geometry  `json:"area,omitzero" required:"false" doc:"As in a query."`
	WidthM    float64   `json:"width_m,omitempty" exclusiveMinimum:"0"`
	Quantiles []float64 `json:"quantiles" nullable:"false" minItems:"1" maxItems:"128"`
	WindowS   int       `json:"window_s,omitempty" minimum:"1" maximum:"3600" doc:"Give this, or from_ms and to_ms."`
	EndMS     int64     `json:"end_ms,omitempty" minimum:"0" multipleOf:"1000" doc:"The window's end. By default the end of the newest sealed second."`
	Epsilon   float64   `json:"epsilon" minimum:"0" maximum:"0.5"`

	PatienceS   *float64 `json:"patience_s,omitempty" minimum:"0" maximum:"300" doc:"How long the saved readings are waited for. By default 30."`
	MinSpeedMPS float64  `json:"min_speed_mps,omitempty" minimum:"0" maximum:"163.8"`
	MinCount    uint64   `json:"min_count,omitempty"`
	Measures
	Period
}

// A Period is the time of a question to the archive, in place of a window. Its fields mean the same as in a HistoryRequest.
type Period struct {
	FromMS  int64  `json:"from_ms,omitempty" minimum:"0" maximum:"7258118400000" doc:"This, to_ms and step_s are multiples of the city's history_bin_s."`
	ToMS    int64  `json:"to_ms,omitempty" minimum:"0" maximum:"7258118400000" doc:"The period's end, which is not part of it. A period may reach the present, and be 400 days long, or archive_days."`
	StepS   int64  `json:"step_s,omitempty" minimum:"1" maximum:"7258118400" doc:"By default there is one answer for the whole span."`
	GroupBy string `json:"group_by,omitempty" enum:"hour,weekday_hour" doc:"In place of steps: an answer for each of the 24 hours of the day, or of the 168 of the week from Monday 0:00."`

	Days    string `json:"days,omitempty" maxLength:"100" doc:"Only the bins that start on these days, such as mon,tue or mon-fri."`
	Hours   string `json:"hours,omitempty" maxLength:"100" doc:"Only the bins that start in these hours: 7-10 is from 7:00 to before 10:00, and 20-6 wraps."`
	TZ      string `json:"tz,omitempty" maxLength:"100" doc:"The IANA name of the zone of the days and hours. By default the city's, or UTC if it has none."`
	Partial bool   `json:"partial,omitempty" doc:"Answer from what is there. What is missing then counts 0 in observed. A step that has nothing is still incomplete."`
}

// A Job is a question about a period that is still being answered. Only the gateway that was asked knows it.
type Job struct {
	ID       string  `json:"id"`
	Progress float64 `json:"progress" doc:"From 0 to 1."`
}

// A Collection defines one query for each feature of a GeoJSON FeatureCollection. Its other fields mean the same as in Query.
type Collection struct {
	Areas      FeatureCollection `json:"areas" doc:"A query is registered for each feature, with the other fields as in a single query. A line may have its own properties width_m and mixed_with."`
	IDProperty string            `json:"id_property,omitempty" doc:"The property that gives each query its id. By default a feature's id, or else its name. A long whole number keeps all its digits."`
	IDPrefix   string            `json:"id_prefix,omitempty" doc:"Goes before each id."`

	NameProperty  string `json:"name_property,omitempty" doc:"The property that gives each query its name."`
	LimitProperty string `json:"limit_property,omitempty" doc:"The property that gives each query its limit_mps. Without thresholds_mps, that is its threshold too. A number may come as text, and a null or a blank is no value."`

	Labels          map[string]string `json:"labels,omitempty" maxProperties:"16" doc:"For every query."`
	LabelProperties []string          `json:"label_properties,omitempty" maxItems:"16" doc:"The properties that give each query labels of the same names."`

	WidthM    float64   `json:"width_m,omitempty" exclusiveMinimum:"0" doc:"For each line that has no width_m property."`
	Quantiles []float64 `json:"quantiles" nullable:"false" minItems:"1" maxItems:"128"`
	WindowS   int       `json:"window_s" minimum:"1" maximum:"3600"`
	RefreshS  int       `json:"refresh_s" minimum:"1" maximum:"3600"`
	Epsilon   float64   `json:"epsilon" minimum:"0" maximum:"0.5"`

	GraceMS     int      `json:"grace_ms,omitempty" minimum:"1"`
	PatienceS   *float64 `json:"patience_s,omitempty" minimum:"0" maximum:"3600"`
	MinSpeedMPS float64  `json:"min_speed_mps,omitempty" minimum:"0" maximum:"163.8"`
	MinCount    uint64   `json:"min_count,omitempty"`
	Measures

	History        *bool `json:"history,omitempty"`
	BackfillFromMS int64 `json:"backfill_from_ms,omitempty" minimum:"0" maximum:"7258118400000"`

	GenerationOf map[string]uint64 `json:"generation_of,omitempty" maxProperties:"10000" doc:"By id, a generation of the query whose place a feature's takes. That query ends only if the new one is accepted."`
}

// A FeatureCollection is a GeoJSON list of features.
type FeatureCollection struct {
	_        struct{}  `additionalProperties:"true"`
	Type     string    `json:"type" enum:"FeatureCollection"`
	Features []Feature `json:"features" nullable:"false" minItems:"1" maxItems:"10000"`
}

// A Feature is a GeoJSON geometry with its id and properties.
type Feature struct {
	_          struct{}       `additionalProperties:"true"`
	ID         any            `json:"id,omitempty"`
	Geometry   Geometry       `json:"geometry,omitzero" doc:"A feature without one gets no query."`
	Properties map[string]any `json:"properties,omitempty" nullable:"true"`
}

// UnmarshalJSON keeps as a json.Number an id or a property that is a whole number with more digits than a float64 holds, such as an H3 cell.
func (f *Feature) UnmarshalJSON(text []byte) error {
	type plain Feature
	d := json.NewDecoder(bytes.NewReader(text))
	d.UseNumber()
	err := d.Decode((*plain)(f))
	f.ID = floatIfExact(f.ID)
	for key, value := range f.Properties {
		f.Properties[key] = floatIfExact(value)
	}
	return err
}

func floatIfExact(value any) any {
	if n, ok := value.(json.Number); ok {
		if x, err := n.Float64(); err == nil && (math.Abs(x) < 1<<53 || strings.ContainsAny(string(n), ".eE")) {
			return x
		}
	}
	return value
}

// A QueryList holds queries in the order asked for or, for a Collection, in the order of its features.
type QueryList struct {
	Queries []Registered `json:"queries"`
	Total   int          `json:"total" doc:"How many match, which may be more than the limit."`
	Stale   bool         `json:"stale,omitempty" doc:"No coordinator leads, so the newest changes may be missing."`

	Skipped []int `json:"skipped,omitempty" doc:"For a Collection: the indexes of the features that have no geometry, and so no query."`
}
