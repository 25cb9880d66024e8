package travel

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/roads"
)

// A window has the traffic of some eastbound segments.
type window map[string]Traffic

func (r Roads) slowIn(w window) (slow []Slow) {
	for street, t := range w {
		if s := r.eastbound(street); t.IsSlow(r.SlowMPS(s)) {
			slow = append(slow, Slow{s, t})
		}
	}
	SortSlow(slow)
	return slow
}

func TestNeighbouringSlowSegmentsAreOneBottleneckUnlessOneVehicleOrOneRedExplainsThem(t *testing.T) {
	town := newTown(t)
	for name, c := range map[string]struct {
		window
		want string
	}{
		"a queue and another":                {window{"m0": dense(5), "m1": dense(10), "m2": dense(29), "m3": dense(20)}, "m1 m0: 1000 m, 117 s; m3: 500 m, 8 s"},
		"two slow vehicles of a thin feed":   {window{"m1": trafficOf(300, 4, 3, 4, 28)}, "m1: 500 m, 26 s"},
		"one on the hard shoulder":           {window{"m1": trafficOf(300, 50, 0, 26, 26)}, ""},
		"one alone":                          {window{"m1": trafficOf(300, 50, 0)}, ""},
		"signals":                            {window{"a": dense(3), "c": dense(9)}, ""},
		"a queue with a hole in it":          {window{"a": dense(2), "c": dense(2)}, "c a: 600 m, 164 s"},
		"two cars at a red":                  {window{"a": trafficOf(300, 60, 0, 0)}, ""},
		"a closed street":                    {window{"a": dense(0)}, "a: 200 m, blocked"},
		"a red that fills a short window":    {window{"a": trafficOf(60, 60, 0, 0, 0, 0, 0, 0, 0, 0, 8)}, ""},
		"a crawl that fills a short window":  {window{"a": trafficOf(60, 60, 1, 1, 1, 1)}, "a: 200 m, 180 s"},
		"a queue that a street only crosses": {window{"a": dense(1), "quay": dense(3)}, "a: 200 m, 180 s; quay: 700 m, 163 s"},
	} {
		var got []string
		for _, q := range town.Queues(town.slowIn(c.window)) {
			b, cost := town.Describe(&q), "blocked"
			if !b.Blocked {
				cost = fmt.Sprintf("%.0f s", *b.DelayS)
			}
			if q.Sure {
				got = append(got, fmt.Sprintf("%s: %.0f m, %s", short(b.Segments...), b.LengthM, cost))
			}
		}
		if strings.Join(got, "; ") != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestAGridlockRoundABlockHasOneHead(t *testing.T) {
	town := newTown(t)
	var slow []Slow
	for _, id := range []string{"a-westbound", "b-westbound", "c-westbound", "hill-southbound", "quay-eastbound", "a-eastbound"} {
		s, _ := town.Find(id)
		slow = append(slow, Slow{s, dense(0.1)})
	}
	SortSlow(slow)
	members := 0
	for _, q := range town.Queues(slow) {
		members += len(q.Segments)
	}
	if members != len(slow) {
		t.Errorf("the queues have %d of the %d segments", members, len(slow))
	}

	square := [][2]float64{{0, 0}, {0.001, 0}, {0.001, 0.001}, {0, 0.001}, {0, 0}}
	var sides []api.Street
	slow = nil
	for i := range 4 {
		sides = append(sides, api.Street{ID: fmt.Sprint(i), Geometry: api.StreetLine{Type: "LineString", Coordinates: square[i : i+2]}, Properties: api.StreetProperties{Kind: "minor", OneWay: true}})
		slow = append(slow, Slow{roads.Segment(i), dense(0.5)})
	}
	m, _, err := roads.NewMap(sides, roads.Options{AccuracyM: 8})
	if err != nil {
		t.Fatal(err)
	}
	if queues := (Roads{Map: m}).Queues(slow); len(queues) != 1 || len(queues[0].Segments) != 4 {
		t.Errorf("got %+v", queues)
	}
}

func TestAPeriodsEventsAreAddedUpByTheHeadBehindWhichMostWasLost(t *testing.T) {
	town, jam := newTown(t), dense(3)
	ranking := Ranking{Roads: town}
	for step, w := range []window{
		{"m2": jam}, {"m2": jam, "m1": jam}, {"m2": jam, "m1": jam, "m0": jam}, {"m1": jam, "m0": jam}, {"m0": jam}, // It grows, and clears from the front.
		{}, {"m2": jam, "a": dense(1)}, {"a": dense(2.2)}, {"a": dense(3)}, {"a": dense(2.2)}, // The street's lasts, and does not begin again.
	} {
		ranking.Add(town.slowIn(w), 300_000*int64(step), 300_000*int64(step+1))
	}
	worst, total := ranking.Worst(5)
	var got []string
	for _, b := range worst {
		got = append(got, fmt.Sprintf("%s %d times, %d s, from %d, %.0f m", short(b.Head), b.Events, b.DurationS, b.StartMS, b.LengthM))
	}
	// Each of the motorway's ten slow steps has 500 readings besides its slowest vehicle's, which lose nine tenths of their second.
	if want := "m2 2 times, 1800 s, from 0, 1500 m; a 1 times, 600 s, from 1800000, 200 m"; total != 2 || strings.Join(got, "; ") != want || math.Abs(worst[0].LostHours-10*500*0.9/3600) > 1e-9 {
		t.Errorf("got %q and %v hours, want %q", got, worst[0].LostHours, want)
	}
}
