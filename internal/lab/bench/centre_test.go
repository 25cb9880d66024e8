package bench

import (
	"cmp"
	"reflect"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

func TestTheCentreHasTheCitysLoadAndEachStationGetsSomeOfEveryHomes(t *testing.T) {
	var readings [2][]reading.Reading
	var queries [2]traffic.Query
	var m *world
	for i, name := range []string{"city", "centre"} {
		p, _ := Named(name)
		p.Seed, p.Rate = 1, 50_000
		c, err := city.New(traffic.NewCityOf(400, p.Stations, p.Seed))
		if err != nil {
			t.Fatal(err)
		}
		m = p.model(c)
		readings[i], queries[i] = m.Readings(nil, 1000, 0), p.query(m, 7)
		slices.SortFunc(readings[i], func(a, b reading.Reading) int { return cmp.Compare(a.Vehicle, b.Vehicle) })
	}
	if !slices.Equal(readings[0], readings[1]) || !reflect.DeepEqual(queries[0], queries[1]) {
		t.Error("the loads differ")
	}
	for station := range m.City.Stations {
		homes := map[city.StationID]bool{}
		for _, r := range m.Received(nil, station, 1000, 0) {
			cell, _, _ := m.City.Grid.Locate(r.Position)
			homes[m.City.Shard(cell)] = true
		}
		if len(homes) != 12 {
			t.Errorf("station %d gets readings of %d homes", station, len(homes))
		}
	}
}
