package httpapi

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/access"
)

const geoJSONType = "application/geo+json"

// Output is the part of a URL that asks for answers as the features of a map.
type Output struct {
	Format string `query:"format" enum:"json,geojson" doc:"With geojson, each answer is a feature with its query's geometry and flat properties."`

	Verdicts bool `query:"verdicts" doc:"Give each answer its verdict. Features always have it."`
}

func (f Output) wantsGeoJSON() bool { return f.Format == "geojson" }

// answerFeatures is the reply in that format.
type answerFeatures struct {
	Type     string        `json:"type" enum:"FeatureCollection"`
	Name     string        `json:"name" doc:"Of the layer."`
	LeftOut  *api.LeftOut  `json:"left_out,omitempty" doc:"In a ranking."`
	Features []api.Feature `json:"features" nullable:"false"`
	Total    int           `json:"total" doc:"How many match, which may be more than the limit."`
}

func featureCollection(total int) answerFeatures {
	return answerFeatures{Type: "FeatureCollection", Name: "gridline", Features: []api.Feature{}, Total: total}
}

// orGeoJSON describes the reply of an operation that takes an Output.
func orGeoJSON[T any](rs *routes) map[string]*huma.Response {
	reply := content[T](rs, "OK", "application/json")
	reply.Content[geoJSONType] = content[answerFeatures](rs, "", geoJSONType).Content[geoJSONType]
	return map[string]*huma.Response{"200": reply}
}

// asGeoJSON labels a list of features. A geometry that is repeated compresses to nothing, so the text counts against its token's rate as it is.
func asGeoJSON(list *huma.StreamResponse, err error) (*huma.StreamResponse, error) {
	return &huma.StreamResponse{Body: func(ctx huma.Context) { list.Body(geoJSONContext{ctx}) }}, err
}

type (
	requestContext = huma.Context
	geoJSONContext struct{ requestContext }
)

func (c geoJSONContext) BodyWriter() io.Writer {
	c.SetHeader("Content-Type", geoJSONType)
	return throttled{c.requestContext.BodyWriter(), access.PrincipalOf(c.Context()), access.ConnOf(c.Context())}
}

// A featureWriter writes answers as features. A GIS infers a layer's columns and their types from the features that it is given.
// So a query's properties are all there whatever the answer, if only as null, and a real number always has a point.
type featureWriter struct {
	gateway.Place
	text  []byte
	fixed int // the length of the part of the text that is the same for each of the query's answers
	names []string

	ofHistory bool
	groupBy   string // if set, each query's answers are the hours of a day or a week, in order
	written   int
}

func (w *featureWriter) write(out *listWriter, s shown) error {
	if s.Place != w.Place {
		if err := w.begin(s.Place); err != nil {
			return err
		}
	}
	w.text, w.names = w.text[:w.fixed], w.names[:0]
	a := cmp.Or(s.answer, &api.Answer{})
	ok, counted, complete := a.Status == api.OK, a.Status == api.OK || a.Status == api.Empty, a.CutoffMS != 0
	w.word("traffic", s.traffic)
	w.real("share_of_limit", "", s.shareOfLimit, s.ranked)
	w.real("delay", "", s.delay, s.ranked)
	w.real("mean_by_time", "_mps", s.meanMPS, s.shown)
	w.real("assumed_limit", "_mps", s.assumedLimit, s.assumedLimit > 0)
	w.key("jam", "", true)
	w.text = strconv.AppendBool(w.text, s.jam)
	w.word("status", a.Status)
	w.time("start_time", a.StartMS, s.answer != nil)
	w.time("end_time", a.EndMS, s.answer != nil)
	w.hour()
	w.whole("count", a.Count, counted)
	w.whole("vehicles", uint64(a.Vehicles), a.Vehicles > 0)
	if w.Map != nil {
		w.word("network_version", a.NetworkVersion)
		w.whole("close_calls", a.CloseCalls, counted)
	}
	w.real("standing", "", *cmp.Or(a.Standing, new(float64)), a.Standing != nil)
	w.real("mean", "_mps", a.MeanMPS, ok)
	w.percentiles(a)
	w.shares(a)
	w.real("error", "", a.Error, ok)
	w.real("observed", "", a.Observed, complete)
	w.whole("refused", a.Refused, complete)
	w.whole("silent_stations", uint64(a.SilentStations), complete)
	w.real("refused_share", "", a.RefusedShare, counted)
	w.real("silent_share", "", a.SilentShare, complete)
	w.signed("without_heading", a.WithoutHeading, complete)
	w.signed("without_class", a.WithoutClass, complete)
	w.signed("without_tag", a.WithoutTag, complete)
	w.word("doubt", strings.Join(a.Doubt, " "))
	if w.key("final", "", complete) {
		w.text = strconv.AppendBool(w.text, a.Final)
	}
	w.text = append(w.text, "}}"...)
	return out.add(w.text)
}

func (w *featureWriter) begin(p gateway.Place) (err error) {
	var request struct {
		Area json.RawMessage `json:"area"`
	}
	w.text = append(w.text[:0], "\n"+`{"type":"Feature","geometry":`...)
	switch {
	case p.Map != nil:
		w.text = append(p.AppendVertices(append(w.text, `{"type":"LineString","coordinates":`...)), '}')
	case p.Query.Network != "":
		w.text = append(w.text, "null"...)
	default:
		err = jsonv2.Unmarshal(p.Query.Request, &request)
		w.text = append(w.text, request.Area...)
	}
	w.text, _ = jsontext.AppendQuote(append(w.text, `,"properties":{"query":`...), p.Query.ID)
	if p.Map != nil {
		w.word("segment", p.SegmentID())
		w.text = append(w.text, `,"osm_way_ids":[`...)
		for _, way := range p.Map.Ways(p.Segment) {
			w.text = append(strconv.AppendInt(w.text, way, 10), ',')
		}
		w.text = append(bytes.TrimSuffix(w.text, []byte(",")), ']')
	}
	w.word("name", p.Title())
	w.real("limit", "_mps", p.LimitMPS(), p.LimitMPS() > 0)
	for key, value := range p.Labels().All() {
		w.word("label_"+key, value)
	}
	w.Place, w.fixed = p, len(w.text)
	return err
}

// hour tells apart the answers of a request with group_by, which all have the times of the whole period.
func (w *featureWriter) hour() {
	if w.groupBy == api.ByWeekdayHour {
		w.word("weekday", [...]string{"mon", "tue", "wed", "thu", "fri", "sat", "sun"}[w.written/24%7])
	}
	if w.groupBy != "" {
		w.whole("hour", uint64(w.written%24), true)
	}
	w.written++
}

func (w *featureWriter) percentiles(a *api.Answer) {
	for i, quantile := range w.Query.Quantiles {
		var v api.Value
		known := i < len(a.Values)
		if known {
			v = a.Values[i]
		}
		w.band("p"+inName(100*quantile), [3]string{"_mps", "_low_mps", "_high_mps"}, [3]float64{v.SpeedMPS, v.LowMPS, v.HighMPS}, known)
	}
}

// shares gives the share above each query's own limit one name, so that it is one column.
func (w *featureWriter) shares(a *api.Answer) {
	var room [1]reading.Speed
	for i, threshold := range w.Thresholds(&room) {
		var s api.Share
		name, known := "above_limit", i < len(a.Above)
		if known {
			s = a.Above[i]
		}
		if w.LimitMPS() == 0 || math.Abs(threshold.MPS()-w.LimitMPS()) >= 0.01 {
			name = "above_" + inName(threshold.MPS()) + "_mps"
		} else if w.Query.Mixed || a.IsMixed() { // the other road may have another limit
			known = false
		}
		w.band(name, [3]string{"", "_low", "_high"}, [3]float64{s.Share, s.Low, s.High}, known)
	}
}

// inName spells a number for the name of a column: 99.9 as 99_9.
func inName(x float64) string {
	return strings.Replace(strconv.FormatFloat(x, 'g', 12, 64), ".", "_", 1)
}

// band writes a figure and its bounds. A query may ask for one twice, but an object may not have a key twice.
func (w *featureWriter) band(name string, suffixes [3]string, values [3]float64, known bool) {
	if !slices.Contains(w.names, name) {
		w.names = append(w.names, name)
		for i, suffix := range suffixes {
			w.real(name, suffix, values[i], known)
		}
	}
}

// key begins a property, and reports whether its value is still to be written.
func (w *featureWriter) key(name, suffix string, known bool) bool {
	w.text = append(append(append(append(w.text, `,"`...), name...), suffix...), `":`...)
	if !known {
		w.text = append(w.text, "null"...)
	}
	return known
}

func (w *featureWriter) word(name, value string) {
	if w.key(name, "", value != "") {
		w.text, _ = jsontext.AppendQuote(w.text, value)
	}
}

func (w *featureWriter) real(name, suffix string, value float64, known bool) {
	if w.key(name, suffix, known) {
		w.text = strconv.AppendFloat(w.text, value, 'f', -1, 64)
		if value == math.Trunc(value) {
			w.text = append(w.text, ".0"...)
		}
	}
}

func (w *featureWriter) whole(name string, value uint64, known bool) {
	if w.key(name, "", known) {
		w.text = strconv.AppendUint(w.text, value, 10)
	}
}

func (w *featureWriter) signed(name string, value int64, known bool) {
	if w.key(name, "", known) {
		w.text = strconv.AppendInt(w.text, value, 10)
	}
}

func (w *featureWriter) time(name string, ms int64, known bool) {
	if w.key(name, "", known) {
		w.text = append(time.UnixMilli(ms).UTC().AppendFormat(append(w.text, '"'), time.RFC3339), '"')
	}
}
