package traffic

import (
	"math"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

const someSecond reading.Second = 1_798_761_600

func model(t testing.TB, stations, rate int, seed uint64) *Model {
	c, err := city.New(NewCity(stations, seed))
	if err != nil {
		t.Fatal(err)
	}
	return New(c, rate, seed)
}

func within(t *testing.T, what string, got, low, high float64) {
	t.Helper()
	t.Logf("%s: %.4g", what, got)
	if got < low || got > high {
		t.Errorf("%s is %v, want %v to %v", what, got, low, high)
	}
}

func TestTheBusiestStationReceivesOverTenTimesTheMean(t *testing.T) {
	for _, stations := range []int{16, 40, 400} {
		for seed := range uint64(4000 / (stations + 100) / 4) {
			m, total, most := model(t, stations, 5000*stations, seed), 0, 0
			for i := range stations {
				total, most = total+m.Rate(i), max(most, m.Rate(i))
			}
			within(t, "rate", float64(total), float64(5000*stations), float64(5000*stations))
			within(t, "busiest over mean", float64(most)/5000, 10, 12)
			within(t, "cells a station", float64(m.City.Grid.Cells())/float64(stations), 49, 55)
		}
	}
}

func TestTrafficLooksLikeTraffic(t *testing.T) {
	m := model(t, 100, 50_000, 1)
	var all, stopped, twice, away float64
	speeds, cells := map[reading.Speed]bool{}, map[uint32]bool{}
	for second := someSecond; second < someSecond+300; second += 37 {
		vehicles := map[uint64]bool{}
		for station := range m.stations {
			for _, r := range m.Received(nil, station, second, 0) {
				if !m.City.Grid.Box.Contains(r.Position) || r.Second() != second || r.Delay > MaxDelay || vehicles[r.Vehicle] {
					t.Fatalf("%+v is out of the city or its second, or is its vehicle's second reading", r)
				}
				cell, _, _ := m.City.Grid.Locate(r.Position)
				vehicles[r.Vehicle], speeds[r.Speed], cells[uint32(cell)] = true, true, true
				all++
				stopped += count(r.Speed == 0)
				twice += count(r.Duplicate)
				away += count(m.City.Shard(cell) != city.StationID(station))
			}
		}
	}
	within(t, "stopped", stopped/all, 0.31, 0.36)
	within(t, "received twice", twice/all, 0.009, 0.011)
	within(t, "received away from home", away/all, 0.1, 0.35)
	within(t, "different speeds", float64(len(speeds)), 3000, 6000)
	within(t, "cells with traffic", float64(len(cells))/float64(m.City.Grid.Cells()), 0.7, 1)
}

func count(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

func TestASeedGivesTheSameReadingsAgain(t *testing.T) {
	a, b, other := model(t, 9, 5000, 7), model(t, 9, 5000, 7), model(t, 9, 5000, 8)
	if !slices.Equal(a.Readings(nil, someSecond, 0.4), b.Readings(nil, someSecond, 0.4)) || a.Fingerprint() != b.Fingerprint() {
		t.Error("one seed gave two kinds of traffic")
	}
	if a.Fingerprint() == other.Fingerprint() {
		t.Error("two seeds have one fingerprint")
	}
}

func TestASurgeBringsThreeStationsToFiftyTimesTheMean(t *testing.T) {
	m, surge := model(t, 64, 64*200, 3), Surge{someSecond, someSecond + 60}
	_, hot := m.Stadium()
	for station := range m.stations {
		want := m.Rate(station)
		if got := len(m.Received(nil, station, surge.End, surge.Crowd(surge.End))); got != want {
			t.Errorf("station %d receives %d after the surge, want %d", station, got, want)
		}
		if slices.Contains(hot, station) {
			want = SurgeFactor * 200
		}
		peak := surge.Start + SurgeRamp - 1
		if got := len(m.Received(nil, station, peak, surge.Crowd(peak))); got != want {
			t.Errorf("station %d receives %d at the peak, want %d", station, got, want)
		}
	}
}

func TestAnyCityGetsTrafficInsideItsBox(t *testing.T) {
	for _, box := range [][]float64{{0, 0, 0.001, 0.001}, {10, 40, 14, 40.01}, {-170, -80, 170, 80}} {
		c, err := city.New(city.File{BBox: box, Stations: []city.Station{{ID: 5}, {ID: 9, Lon: box[0], Lat: box[1]}, {ID: 2, Lon: box[2], Lat: box[3]}}, CellM: 5000})
		if err != nil {
			continue
		}
		readings := New(c, 1000, 1).Readings(nil, someSecond, 0)
		if len(readings) != 1000 || slices.ContainsFunc(readings, func(r reading.Reading) bool { return !c.Grid.Box.Contains(r.Position) }) {
			t.Errorf("box %v: %d readings, or some outside", box, len(readings))
		}
	}
}

func TestQueriesComeInTheStatedBlend(t *testing.T) {
	const n = 2000
	m := model(t, 400, 400_000, 5)
	var small, districts, whole, minute, everySecond, strict, holes, parts, detailed float64
	for i := range n {
		q := m.Query(i, Mix{})
		cells := 0.0
		for _, part := range q.Area {
			for _, ring := range part {
				for j := range ring {
					a, b := m.plane.placeOf(ring[j]), m.plane.placeOf(ring[(j+1)%len(ring)])
					cells += (a.x*b.y - b.x*a.y) / 2 / m.cellArea()
				}
			}
		}
		small += count(cells > 0 && cells < 30)
		districts += count(cells >= 50 && cells <= 1500)
		whole += count(cells > 20_000)
		minute += count(q.Window == 60)
		everySecond += count(q.Refresh == 1)
		strict += count(q.Epsilon == 0.001)
		holes += count(len(q.Area[0]) > 1)
		parts += count(len(q.Area) > 1)
		detailed += count(len(q.Area[0][0]) == 1000)
	}
	for what, share := range map[string][2]float64{
		"small": {small, 0.4}, "districts": {districts, 0.45}, "whole city": {whole, 0.02},
		"60 s": {minute, 0.5}, "every second": {everySecond, 0.9}, "strictest": {strict, 0.1},
	} {
		within(t, what, share[0]/n, share[1]-0.01, share[1]+0.01)
	}
	within(t, "rarest of holes, parts and 1,000 vertices", math.Min(holes, math.Min(parts, detailed))/n, 0.015, 0.1)
}

func BenchmarkReceived(b *testing.B) {
	m := model(b, 400, 2_000_000, 1)
	var receptions []Reception
	made := 0
	for i := 0; b.Loop(); i++ {
		receptions = m.Received(receptions[:0], i%400, someSecond+reading.Second(i/400), 0)
		made += len(receptions)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(made), "ns/reading")
}

func BenchmarkNewRegion(b *testing.B) {
	for b.Loop() {
		model(b, 4000, 20_000_000, 1)
	}
}

func TestCellularLinksDelayOneReadingInTwentyAndChangeNone(t *testing.T) {
	m := model(t, 16, 80_000, 1)
	prompt := m.Received(nil, 0, someSecond, 0)
	m.Cellular = true
	delayed := 0.0
	for i, r := range m.Received(nil, 0, someSecond, 0) {
		further := r.Delay - prompt[i].Delay
		if r.Reading != prompt[i].Reading || further != 0 && (further < 100 || further > 300) {
			t.Fatalf("%+v became %+v", prompt[i], r)
		}
		if further > 0 {
			delayed++
		}
	}
	within(t, "share delayed", delayed/float64(len(prompt)), 0.035, 0.065)
}
