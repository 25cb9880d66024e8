package process

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

func TestAStationWithTLSConnectsToEveryMemberOfTheGroupsNearItEvenIfTheyJoinLateOrRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Stations stand in a row, and a group's other members are 20 and 40 places on.
		v := &view.View{Nodes: map[string]view.Node{}, Groups: map[city.StationID]view.Group{}}
		f := city.File{BBox: []float64{-0.01, -0.01, 0.6, 0.01}}
		for id := range city.StationID(60) {
			f.Stations = append(f.Stations, city.Station{ID: id, Lon: float64(id) / 100})
			v.Groups[id] = view.Group{Members: []city.StationID{id, (id + 20) % 60, (id + 40) % 60}}
		}
		var err error
		if v.City, err = city.New(f); err != nil {
			t.Fatal(err)
		}
		n, dials := newNeighbours(0), make(chan string, 100)
		connected := make(chan map[string]bool, 1)
		connected <- map[string]bool{}
		go n.keepConnected(t.Context(), func(name, _ string) bool {
			known := <-connected
			defer func() { known[name] = true; connected <- known }()
			if !known[name] {
				dials <- name
			}
			return !known[name]
		})
		expect := func(within time.Duration, firsts ...city.StationID) {
			t.Helper()
			time.Sleep(within)
			var got, want []string
			for len(dials) > 0 {
				got = append(got, <-dials)
			}
			for _, first := range firsts {
				for i := range city.StationID(nearestStations) {
					want = append(want, (first + i).Name())
				}
			}
			if !slices.Equal(got, want) {
				t.Fatalf("dialled %v, want %v", got, want)
			}
		}
		join := func(from, until city.StationID) {
			for id := from; id < until; id++ {
				v.Nodes[id.Name()] = view.Node{Name: id.Name()}
			}
			n.applyView(v)
		}
		join(0, 40)
		expect(5*time.Second, 1, 21)
		join(40, 60)
		expect(5*time.Second, 41)
		<-connected
		connected <- map[string]bool{}
		expect(reconnectEvery+5*time.Second, 1, 21, 41)
	})
}
