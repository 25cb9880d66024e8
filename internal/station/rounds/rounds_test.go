package rounds

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	ms        = time.Millisecond
	someStart = 1_798_761_600_000
	stations  = 400
)

// road returns a city whose stations lie from west to east in the order of their ids.
func road(t *testing.T) *view.View {
	file := city.File{BBox: []float64{0, 0, 1, 0.01}}
	for id := range city.StationID(stations) {
		file.Stations = append(file.Stations, city.Station{ID: id, Lon: float64(id) / (stations - 1)})
	}
	c, err := city.New(file)
	if err != nil {
		t.Fatal(err)
	}
	return &view.View{City: c, Groups: map[city.StationID]view.Group{}}
}

// commits returns a station's commits in one second.
func commits(v *view.View, id city.StationID, busy bool) (at []time.Duration) {
	s := New(node.Now{Wall: someStart}, v, id)
	for s.Next(node.Now{}, someStart, busy); s.CommitAt < time.Second; {
		at = append(at, s.CommitAt)
		s.Next(node.Now{Mono: s.CommitAt}, someStart+s.CommitAt.Milliseconds(), busy)
	}
	return at
}

func TestTwoRoundsASecondCrossTheCity(t *testing.T) {
	v := road(t)
	for id, want := range map[city.StationID][]time.Duration{0: {211 * ms, 711 * ms}, stations - 1: {341 * ms, 841 * ms}} {
		if got := commits(v, id, false); !slices.Equal(got, want) {
			t.Errorf("station %d commits at %v, want %v", id, got, want)
		}
	}
}

func TestABusyStationHasARoundBetweenEachTwo(t *testing.T) {
	if got, want := commits(road(t), 0, true), []time.Duration{211 * ms, 461 * ms, 711 * ms, 961 * ms}; !slices.Equal(got, want) {
		t.Errorf("commits at %v, want %v", got, want)
	}
}

func TestAStationForwardsInTimeForAGroupThatCommitsEarlier(t *testing.T) {
	s := New(node.Now{Wall: someStart}, road(t), stations-1)
	if s.ForwardInTimeFor(0); s.ForwardAt != 211*ms-ForwardMargin {
		t.Errorf("it forwards at %v", s.ForwardAt)
	}
}
