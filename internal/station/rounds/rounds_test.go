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
	side      = 20
)

// A round reaches station 0 first, and this one last.
const last = side / 2

// square returns a city whose stations lie in rows from west to east, in the order of their ids.
func square(t *testing.T) *view.View {
	file := city.File{BBox: []float64{0, 0, 0.11, 0.1}}
	for id := range city.StationID(side * side) {
		file.Stations = append(file.Stations, city.Station{ID: id, Lon: float64(id%side) / side / 10, Lat: float64(id/side) / side / 10})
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
	v := square(t)
	for id, want := range map[city.StationID][]time.Duration{0: {211 * ms, 711 * ms}, last: {335 * ms, 835 * ms}} {
		if got := commits(v, id, false); !slices.Equal(got, want) {
			t.Errorf("station %d commits at %v, want %v", id, got, want)
		}
	}
}

func TestABusyStationHasARoundBetweenEachTwo(t *testing.T) {
	if got, want := commits(square(t), 0, true), []time.Duration{211 * ms, 461 * ms, 711 * ms, 961 * ms}; !slices.Equal(got, want) {
		t.Errorf("commits at %v, want %v", got, want)
	}
}

func TestABusyStationsFurtherRoundKeepsClearOfTheSeal(t *testing.T) {
	v := square(t)
	for id := range city.StationID(side * side) {
		if got := commits(v, id, true); len(got) != 4 || slices.ContainsFunc(got, func(at time.Duration) bool { return at >= 475*ms && at < 575*ms }) {
			t.Fatalf("station %d commits at %v", id, got)
		}
	}
}

func TestAStationForwardsInTimeForAGroupThatCommitsEarlier(t *testing.T) {
	s := New(node.Now{Wall: someStart}, square(t), last)
	s.ForwardInTimeFor(0)
	if s.ForwardAt != 211*ms-ForwardMargin {
		t.Errorf("it forwards at %v", s.ForwardAt)
	}
}
