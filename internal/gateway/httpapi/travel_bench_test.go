package httpapi

import (
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
)

// lattice is 500 avenues that cross 500 streets, 111 m apart. That makes a million segments, and any can be reached from any other.
func lattice() api.NetworkMap {
	const side = 500
	m, random := api.NetworkMap{Streets: api.Streets{Type: "FeatureCollection"}}, rand.New(rand.NewPCG(1, 1))
	for i := range 2 * side * (side - 1) {
		road, block := i/2/(side-1), i/2%(side-1)
		line, name := [][2]float64{{0.001 * float64(road), 0.001 * float64(block)}, {0.001 * float64(road), 0.001 * float64(block+1)}}, "Avenue"
		if i%2 == 1 {
			line, name = [][2]float64{{line[0][1], line[0][0]}, {line[1][1], line[1][0]}}, "Street"
		}
		limit := float64(8 + road%4*2)
		m.Streets.Features = append(m.Streets.Features, api.Street{
			Type: "Feature", ID: fmt.Sprintf("%06x-%d", random.IntN(1<<24), i), Geometry: api.StreetLine{Type: "LineString", Coordinates: line},
			Properties: api.StreetProperties{Name: fmt.Sprint(name, " ", road), Kind: "minor", LimitMPS: limit, LimitBackMPS: limit},
		})
	}
	return m
}

// BenchmarkTravelOnAMillionSegments times the first request after each window, in which every segment has readings and a fiftieth are slow.
func BenchmarkTravelOnAMillionSegments(b *testing.B) {
	r, end := newHarness(b, 1), 0
	n := r.addNetworkOf(lattice(), func(q *api.Query) { q.WindowS, q.RefreshS = 300, 10 })
	next := func() {
		end += 10
		r.sendPieces(r.tableOf(n, end, func(s int) reading.Speed {
			if s%50 == 0 {
				return 5
			}
			return reading.Speed(700 + rand.IntN(500))
		}))
	}
	for range 30 {
		next()
	}
	const near, far = "origin=0.25,0.25&destination=0.27,0.27", "origin=0,0&destination=0.499,0.499"
	for _, c := range [][2]string{
		{"first route", "route?" + near}, {"route of 4 km", "route?" + near}, {"route of 111 km", "route?" + far},
		{"route by names", "route?origin=Avenue+250+%26+Street+250&destination=Avenue+270+%26+Street+270"},
		{"time of 4 km", "travel-time?" + near}, {"time of 111 km", "travel-time?" + far},
		{"bottlenecks", "bottlenecks"}, {"bottlenecks in view", "bottlenecks?bbox=0.2,0.2,0.25,0.25"},
	} {
		b.Run(c[0], func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				next()
				b.StartTimer()
				response := r.request("GET", "/v1/queries/roads/"+c[1], "")
				if _, err := io.Copy(io.Discard, response.Body); err != nil || response.StatusCode != 200 {
					b.Fatal(response.Status, err)
				}
			}
		})
	}
	r.send(answer.Answer{End: testStart + reading.Second(end) + 1}) // so that the rule begins here
	_, err := r.client(0).PutRule(b.Context(), "queues", api.Rule{Query: "roads", Bottleneck: true})
	r.must(err)
	b.Run("rule", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			next()
			b.StartTimer()
			time.Sleep(20 * time.Millisecond) // by when the ruler has begun, and holds its lock
			_, err := r.client(0).Alerts(b.Context())
			r.must(err)
		}
	})
}
