// Package demo is a small town to try Gridline on: the real streets of central Helsinki, made-up traffic and
// history, some queries, and the controls by which the web page empties the stadium or kills a station.
//
// The cluster is a real one, of real processes. Only the controls are special. They live in the
// process that started the nodes, behind a socket that only its user can open, and a gateway
// passes requests there only when it is given that socket. No other cluster has any.
package demo

import (
	"bytes"
	"context"
	"embed"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/gtfs"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/load/driving"
	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/streets"
	"github.com/gridline/gridline/internal/streets/osm"
)

const (
	// Cars is how many drive about when there is no surge.
	Cars = 150 * stations
	// UplinkMbit is each station's uplink. It is ample without a surge, and less than
	// the stadium's stations would need to deal with the crowd alone.
	UplinkMbit = 2.5

	// TimeZone is the town's time zone.
	TimeZone = "Europe/Helsinki"

	stations      = 24
	busesPerRoute = 20
	seed          = 6

	// The buses report through their agency, up to busDelay late.
	busDelay   = 20 * time.Second
	busGraceMS = 30_500
)

var (
	stadium  = streets.Point{24.9465, 60.1745} // the field in Kaisaniemi park
	downtown = streets.Point{24.9425, 60.1672}
)

// Trip is the ends of a route that passes the roadworks.
var Trip = []string{"Unioninkatu & Aleksanterinkatu", "Lönnrotinkatu & Annankatu"}

// withRoadworks returns the stretches as they have been driven for some days: one street crawls, so that there is a bottleneck to find.
func (t Town) withRoadworks() []streets.Stretch {
	const crawlMPS = 2
	stretches := slices.Clone(t.stretches)
	for i, s := range stretches {
		if strings.HasPrefix(s.Name, "Pohjoisesplanadi westbound") && strings.Contains(s.Name, "Korkeavuorenkatu") {
			stretches[i].LimitMPS = crawlMPS
		}
	}
	return stretches
}

var (
	//go:embed helsinki/helsinki.osm.pbf
	extract []byte
	//go:embed helsinki/buses
	schedule embed.FS
)

// A Town is the demo's city. It is the same every time.
type Town struct {
	City    *city.City
	Streets api.Streets

	stretches []streets.Stretch
	routes    []gtfs.Route
}

// NewTown makes the town as "gridline init" would.
func NewTown(ctx context.Context) (t Town, err error) {
	roads, err := osm.Read(ctx, bytes.NewReader(extract), nil)
	if err != nil {
		return t, err
	}
	t.Streets = roads.Streets
	t.stretches = streets.Stretches(t.Streets.Features)
	feed, _ := fs.Sub(schedule, "helsinki/buses")
	if t.routes, _, err = gtfs.ReadRoutes(feed, nil); err != nil {
		return t, err
	}
	file := streets.City(t.Streets.Features)
	file.Stations = streets.ProposeStations(t.Streets.Features, stations)
	file.TimeZone = TimeZone
	file.CellM = 25 // so that the map shows single streets
	file.LateS = city.UsualLateS
	file.ArchiveDays = HistoryDays + 1
	file.HistoryBinS = 15 * 60
	file.RetentionS = 2 * file.HistoryBinS // a bin that an outage has spoilt is made again from the stations, after it has ended
	t.City, err = city.New(file)
	return t, err
}

// Traffic returns the town's vehicles.
func (t Town) Traffic(crowd *load.Stadium) load.Source {
	vehicles := driving.New(t.City, seed)
	vehicles.AddCars(driving.NewRoads(t.withRoadworks()), Cars)
	for _, route := range t.routes {
		vehicles.AddBuses(driving.NewRoads(route.Stretches), busesPerRoute)
	}
	vehicles.AddCrowd(t.stretches, stadium, traffic.SurgeFactor*Cars/stations, crowd)
	return load.Delayed(vehicles.Fill, busDelay, func(r reading.Reading) bool { return r.Attributes.Class() == reading.Bus })
}

// Ask registers the town's queries, an alert that the stadium's crowd sets off, and one for bottlenecks.
func (t Town) Ask(ctx context.Context, apiClient *client.Client) error {
	for id, q := range t.districts() {
		q.RefreshS = 1
		if _, err := apiClient.PutQuery(ctx, id, q); err != nil {
			return fmt.Errorf("query %s: %w", id, err)
		}
	}
	if err := t.askStreets(ctx, apiClient); err != nil {
		return fmt.Errorf("the streets' query: %w", err)
	}
	template := api.Collection{Quantiles: []float64{0.5, 0.85}, WindowS: 300, RefreshS: 2, Epsilon: 0.01}
	template.Weight, template.Classes = api.ByTime, []string{"bus"}
	for _, route := range t.routes {
		template.Labels = route.Labels()
		if _, err := apiClient.PutCollection(ctx, streets.Collection(template, route.Stretches)); err != nil {
			return fmt.Errorf("the queries of bus %s: %w", route.Name, err)
		}
	}
	if _, err := apiClient.PutRule(ctx, "bottlenecks", api.Rule{Query: streets.QueryID, Bottleneck: true}); err != nil {
		return err
	}
	crawl := 10 / 3.6
	_, err := apiClient.PutRule(ctx, "stadium-jam", api.Rule{Query: "stadium", Quantile: 0.85, BelowMPS: &crawl, HoldS: 5})
	return err
}

func (t Town) askStreets(ctx context.Context, apiClient *client.Client) error {
	const network = "city"
	if _, err := apiClient.PutNetwork(ctx, network, api.NetworkMap{Streets: t.Streets}); err != nil {
		return err
	}
	_, err := apiClient.PutQuery(ctx, streets.QueryID, api.Query{
		Name: "Streets", Network: network, Quantiles: []float64{0.5, 0.85}, WindowS: 60, RefreshS: 2, Epsilon: 0.01,
		Measures: api.Measures{Weight: api.ByDistance}, Labels: streets.Labels(),
	})
	return err
}

const districtRadius = 260 // metres

func (t Town) districts() map[string]api.Query {
	box := t.City.BBox
	return map[string]api.Query{
		"whole-town": {Name: "Whole town", Area: api.Box(box[0], box[1], box[2], box[3]), Quantiles: []float64{0.5, 0.85, 0.99}, WindowS: 60, Epsilon: 0.005},
		"all-buses": {
			Name: "All buses, with the late ones", Area: api.Box(box[0], box[1], box[2], box[3]), Quantiles: []float64{0.5, 0.85}, WindowS: 15, Epsilon: 0.01,
			GraceMS: busGraceMS, Measures: api.Measures{Classes: []string{"bus"}},
		},
		"downtown": {Name: "Downtown", Area: t.district(downtown), Quantiles: []float64{0.15, 0.5, 0.85}, WindowS: 15, Epsilon: 0.02},
		"stadium":  {Name: "Around the stadium", Area: t.district(stadium), Quantiles: []float64{0.5, 0.85}, WindowS: 5, Epsilon: 0.05},
	}
}

// district is an uneven heptagon round a place.
func (t Town) district(middle streets.Point) api.Geometry {
	radii := []float64{1, 0.85, 1.05, 0.9, 1.1, 0.8, 0.95}
	const north = float64(districtRadius) / grid.MetresPerDegree
	var ring streets.Line
	for i, radius := range radii {
		sin, cos := math.Sincos(2 * math.Pi * float64(i) / float64(len(radii)))
		ring = append(ring, streets.Between(middle, streets.Point{middle[0] + cos*north/t.City.Grid.Box.LonScale(), middle[1] + sin*north}, radius))
	}
	return api.Polygon(append(ring, ring[0]))
}
