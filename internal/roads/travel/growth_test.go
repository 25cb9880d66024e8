package travel

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/gridline/gridline/internal/lab/oddmaps"
	"github.com/gridline/gridline/internal/roads"
	"github.com/gridline/gridline/internal/streets"
)

// forOddMaps calls check with each degenerate map, and the number of its segments' vertices.
func forOddMaps(t *testing.T, n int, check func(t *testing.T, r Roads, vertices int)) {
	for name, draw := range oddmaps.Shapes {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				m, _, err := roads.NewMap(draw(rand.New(rand.NewPCG(seed, 0)), n), roads.Options{AccuracyM: 10})
				if err != nil {
					t.Fatal(err)
				}
				vertices := 0
				for s := range roads.Segment(m.Segments()) {
					vertices += m.Vertices(s)
				}
				m.LengthM(0) // which finds the junctions, once for each map
				check(t, Roads{Map: m}, vertices)
			})
		}
	}
}

// allocated returns the bytes that f allocates, whether or not it keeps them.
func allocated(f func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func (r Roads) everyNthSlow(n int) (slow []Slow) {
	jam := dense(1)
	for s := 0; s < r.Segments(); s += n {
		slow = append(slow, Slow{roads.Segment(s), jam})
	}
	return slow
}

func TestFindingQueuesTakesWorkAndMemoryInProportionToTheMap(t *testing.T) {
	forOddMaps(t, 1000, func(t *testing.T, r Roads, vertices int) {
		for _, slow := range [][]Slow{r.everyNthSlow(1), r.everyNthSlow(3)} {
			l := newLinker(r, slow)
			for _, s := range slow {
				l.linkOf(s.Segment)
			}
			if took := allocated(func() { r.Queues(slow) }); l.looked > 8*vertices || took > 2000*vertices {
				t.Errorf("for %d vertices it looked at %d exits, and took %d bytes", vertices, l.looked, took)
			}
		}
	})
}

func TestAQueueGoesOnByTheExitThatTurnsLeast(t *testing.T) {
	forOddMaps(t, 60, func(t *testing.T, r Roads, _ int) {
		l := newLinker(r, nil)
		for s := range roads.Segment(r.Segments()) {
			line := r.Points(s)
			before, _ := line.At(max(r.LengthM(s)-bearingM, 0))
			bearing, out := streets.Bearing(before, line.End()), l.exitsOf(r.End(s)).all
			want, least := roads.Segment(-1), 135.0
			for _, e := range out {
				if turn := streets.Turn(bearing, e.bearing); !r.SameStreet(s, e.segment) && (turn < least || turn == least && e.segment < want) {
					want, least = e.segment, turn
				}
			}
			if got := l.leastTurn(s, bearing, out, 135).segment; got != want {
				t.Errorf("segment %d goes on to %d, want %d", s, got, want)
			}
		}
	})
}

func TestARouteTakesMemoryInProportionToTheMapAndAsksForIt(t *testing.T) {
	forOddMaps(t, 1000, func(t *testing.T, r Roads, vertices int) {
		last := r.ID(roads.Segment(r.Segments() - 1))
		for _, texts := range [][]string{{"Main Street", "Main Street & Bus Lane"}, {at(0, 0), "Bus Lane", "Main Street", last}, {r.ID(0), at(0, 0), last}} {
			asked := 0
			took := allocated(func() {
				route, _ := r.within(func(bytes int) error { asked += bytes; return nil }, texts...)
				for _, leg := range route {
					leg.Line()
				}
			})
			// What was allocated includes what was garbage at once.
			if asked > 400*len(texts)*vertices || took > 1000*len(texts)*vertices+16<<10 || took > 6*asked+200*vertices+16<<10 {
				t.Errorf("%q on %d vertices asked for %d bytes, and took %d", texts, vertices, asked, took)
			}
		}
	})
}

func TestASearchEndsWhenItsMeterSaysSo(t *testing.T) {
	m, _, err := roads.NewMap(oddmaps.Shapes["a comb"](rand.New(rand.NewPCG(1, 0)), 2000), roads.Options{AccuracyM: 10})
	if err != nil {
		t.Fatal(err)
	}
	cancelled, calls := errors.New("cancelled"), 0
	_, err = Roads{Map: m}.within(func(int) error {
		calls++
		if calls == 3 {
			return cancelled
		}
		return nil
	}, m.ID(0), m.ID(roads.Segment(m.Segments()-1)))
	if err != cancelled || calls != 3 {
		t.Errorf("after %d calls it gave %v", calls, err)
	}
}
