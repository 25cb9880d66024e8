package httpapi

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/table"
	"github.com/gridline/gridline/internal/platform/node"
)

func TestATravelTimeIsGivenOnlyWhereOneCanBeHad(t *testing.T) {
	r := newHarness(t, 1)
	n := r.addNetwork(6) // Each segment is 100 m long. Segments 4 and 5 have no limit, and the others 10 m/s.
	speeds := map[int]reading.Speed{0: 500, 1: 1000, 4: 1000, 6: 100}
	path := func(route ...int) string {
		var ids []string
		for _, s := range route {
			ids = append(ids, segmentID(s))
		}
		return "/v1/queries/roads/travel-time?segments=" + strings.Join(ids, ",")
	}
	expect := func(want string, route ...int) {
		t.Helper()
		var got api.TravelTime
		r.getJSON(path(route...), &got)
		outcome := strings.TrimSpace(got.Reason + " " + got.Segment)
		if got.EstimateS != nil {
			outcome += fmt.Sprintf("%.0f s", *got.EstimateS)
		}
		if text := fmt.Sprintf("%s, %.0f s free, %.0f m, %v", outcome, got.FreeFlowS, got.LengthM, got.LengthWithReadings); text != want {
			t.Errorf("%v: got %s, want %s", route, text, want)
		}
	}
	expect("no_data "+segmentID(0)+", 10 s free, 100 m, 0", 0)
	r.sendPieces(r.tableOf(n, 1, func(s int) reading.Speed { return speeds[s] }))
	expect("30 s, 20 s free, 200 m, 1", 1, 0)
	expect("40 s, 30 s free, 301 m, 0.67", 0, 1, 2)
	expect("10 s, 18 s free, 100 m, 1", 4)
	expect("few_readings, 30 s free, 301 m, 0.33", 1, 2, 3)
	expect("110 s, 20 s free, 200 m, 1", 6, 1)
	expect("blocked "+segmentID(7)+", 30 s free, 301 m, 0.67", 1, 6, 7) // nothing gets past the jam
	for bad, status := range map[string]int{
		path(): 422, path(0, 0): 422, path(99): 404, path(0) + "&step_s=300": 422, path(0) + "&from_ms=1800000000000": 422,
		"/v1/queries/none/travel-time?segments=a": http.StatusNotFound,
	} {
		if response := r.request("GET", bad, ""); response.StatusCode != status {
			t.Errorf("%s gives %d: %s", bad, response.StatusCode, r.text(response))
		}
	}
}

// addMotorway registers the query "roads" on six segments of 500 m in a row, which have the limit 25 m/s.
func (r *harness) addMotorway() api.Network {
	m := api.NetworkMap{Streets: api.Streets{Type: "FeatureCollection"}}
	for i := range 6 {
		line := [][2]float64{{0.001, 0.0044915 * float64(i)}, {0.001, 0.0044915 * float64(i+1)}}
		m.Streets.Features = append(m.Streets.Features, api.Street{
			Type: "Feature", ID: fmt.Sprint("m", i), Geometry: api.StreetLine{Type: "LineString", Coordinates: line}, Properties: api.StreetProperties{Kind: "motorway", OneWay: true, LimitMPS: 25},
		})
	}
	return r.addNetworkOf(m)
}

// sendMotorway sends the windows up to an end, with the same mean and newest speed on each segment in all. A negative mean is an incomplete row.
func (r *harness) sendMotorway(n api.Network, from, to int, means, newest [6]float64) {
	for end := from; end <= to; end++ {
		pieces := r.tableOf(n, end, func(int) reading.Speed { return 0 })
		var p table.Piece
		p.Reset(pieces[0].Part.Header, nil, 1, 1)
		for s, mps := range means {
			a := answer.Answer{Status: answer.Incomplete, Covered: 0.9}
			if mps >= 0 {
				a = answer.Answer{Observed: 1, Count: 1000, Mean: answer.Mean(1000 * mps), Flow: answer.Flow{Newest: answer.Mean(1000 * newest[s])}}
			}
			p.Append(s, &table.Row{Answer: a})
		}
		p.Finish(new(table.Row))
		pieces[0].Part.Packed = p.Pack()
		r.sendPieces(pieces)
	}
}

func TestTheNewestWindowsShowABlockageItsAgeAndItsEnd(t *testing.T) {
	r := newHarness(t, 1)
	n, trip := r.addMotorway(), client.Trip{Query: "roads", Origin: "m0-northbound", Destination: "m3-northbound"}
	expect := func(want string) {
		t.Helper()
		estimate, err := r.client(0).TravelTime(t.Context(), trip)
		r.must(err)
		list, err := r.client(0).Bottlenecks(t.Context(), "roads", client.Search{}, nil)
		r.must(err)
		got := estimate.Reason
		if estimate.EstimateS != nil {
			got += fmt.Sprintf("%.0f s", *estimate.EstimateS)
		}
		got += fmt.Sprint(", ", list.Covered)
		for _, b := range list.Bottlenecks {
			got += fmt.Sprintf(", %s %.0f m for %d s %v", b.Head, b.LengthM, b.DurationS, b.AtLeast)
		}
		if got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	expect("no_data, 0")
	r.send(answer.Answer{End: testStart + 1})
	free, queue := [6]float64{25, 25, 25, 25, 25, 25}, [6]float64{25, 5, 5, 25, 25, 25}
	r.sendMotorway(n, 1, 140, free, free)
	expect("80 s, 1")
	r.sendMotorway(n, 141, 200, [6]float64{25, 25, 20, 25, 25, 25}, queue)
	expect("changing, 1")
	r.sendMotorway(n, 201, 270, queue, queue)
	expect("240 s, 1, m2-northbound 1000 m for 60 s false")
	r.sendMotorway(n, 271, 370, queue, [6]float64{25, 5, 0, 25, 25, 25})
	expect("blocked, 1, m2-northbound 1000 m for 150 s false")
	r.sendMotorway(n, 371, 520, queue, free)
	expect("changing, 1, m2-northbound 1000 m for 300 s true")
	r.sendMotorway(n, 521, 521, [6]float64{25, 25, -1, 25, 25, 25}, free)
	// An incomplete window is shown once the other merger has had its time.
	for i := 0; i < 100 && !strings.Contains(r.text(r.request("GET", "/v1/queries/roads/latest", "")), api.Incomplete); i++ {
		r.send(answer.Answer{End: testStart + 521 + reading.Second(i/5)}) // which tells the time
		r.gateways[0].Do(func(now node.Now) { r.gateways[0].later += 200 * time.Millisecond; r.gateways[0].Advance(now) })
	}
	expect("no_data, 0.8333")
}

func TestRequestsAndRulesThatMakeNoSenseOnANetworkAreRefused(t *testing.T) {
	r := newHarness(t, 1)
	r.addMotorway()
	r.add("area")
	for path, status := range map[string]int{
		"roads/route?origin=m0-northbound": 422, "roads/route?origin=a&destination=b": 404, "roads/route?segments=m0-northbound&via=a": 422, "area/bottlenecks": 422,
		"roads/bottlenecks?days=mon": 422, "roads/bottlenecks?from_ms=1&to_ms=2": 422, "roads/reliability?segments=m0-northbound&from_ms=1&to_ms=1800000000000": 422,
	} {
		if response := r.request("GET", "/v1/queries/"+path, ""); response.StatusCode != status {
			t.Errorf("%s gives %d: %s", path, response.StatusCode, r.text(response))
		}
	}
	for rule, status := range map[string]int{
		`"query": "roads", "bottleneck": true`: 201, `"query": "area", "bottleneck": true`: 422, `"selector": "a=b", "bottleneck": true`: 422,
		`"query": "roads", "bottleneck": true, "below_mps": 3`: 422, `"query": "area", "mean": true, "below_mps": 3, "below_share_of_usual": 0.5`: 422,
	} {
		if response := r.request("PUT", "/v1/alerts/rule", "{"+rule+"}"); response.StatusCode != status {
			t.Errorf("%s gives %d: %s", rule, response.StatusCode, r.text(response))
		}
	}
}
