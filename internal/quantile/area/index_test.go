package area

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/timebox"
)

func TestAnIndexAgreesWithTheTerms(t *testing.T) {
	for seed := range uint64(1000) {
		s := newScene(seed)
		if seed%50 == 0 { // more parts than one tree holds
			for range 150 {
				corner := s.ring()[0]
				s.area = append(s.area, [][]grid.Point{{corner, {X: corner.X / 2, Y: corner.Y}, {X: corner.X / 2, Y: corner.Y / 2}}})
			}
		}
		cover := NewCover(&s.grid, s.area)
		for i, cell := range cover.Border() {
			clip := cover.Clip(i)
			var in index
			in.build(clip, nil)
			for _, p := range s.probes(s.grid.Bounds(cell)) {
				_, x, y := s.grid.Locate(p)
				want := clip.Contains(x, y)
				kept := in.filter(make([]reading.Speed, 1), []reading.Speed{1}, []uint16{x}, []uint16{y}, &Match{}, nil, nil)
				if (in.search(x, y) == inside) != want || (kept == 1) != want {
					t.Fatalf("seed %d: the index is wrong about %v, which is inside: %v", seed, p, want)
				}
			}
		}
	}
}

var oneCell = grid.Grid{Box: grid.Box{Max: grid.Point{X: 14_999, Y: 8_999}}, Width: 15_000, Height: 9_000, Cols: 1, Rows: 1}

// comb has slanting teeth of differing lengths, right across oneCell.
func comb(vertices int) Area {
	random := rand.New(rand.NewPCG(1, 1))
	ring := []grid.Point{{X: 12_000}, {}}
	for i := range vertices - 2 {
		y := 10 + int32(i%2)*(6000+random.Int32N(900)*3)
		ring = append(ring, grid.Point{X: int32(i*12_000/vertices) + y/3, Y: y})
	}
	return Area{{ring}}
}

// raggedCircle has short edges, like the outline of a district.
func raggedCircle(vertices int) Area {
	ring := make([]grid.Point, vertices)
	for i := range ring {
		angle := 2 * math.Pi * float64(i) / float64(vertices)
		radius := 3500 + 500*math.Sin(17*angle) + 100*math.Sin(101*angle)
		ring[i] = grid.Point{X: 7500 + int32(radius*math.Cos(angle)), Y: 4500 + int32(radius*math.Sin(angle))}
	}
	return Area{{ring}}
}

func readingsInOneCell(n int) (speeds []reading.Speed, x, y []uint16) {
	random := rand.New(rand.NewPCG(2, 2))
	for i := range n {
		speeds = append(speeds, reading.Speed(i))
		x = append(x, uint16(random.Int32N(oneCell.Width)))
		y = append(y, uint16(random.Int32N(oneCell.Height)))
	}
	return speeds, x, y
}

func TestASelectionIsTheSameBeforeAndAfterItsIndexIsBuilt(t *testing.T) {
	speeds, x, y := readingsInOneCell(pointsBeforeIndex / 3)
	for _, a := range []Area{comb(2000), raggedCircle(500)} {
		clip := NewCover(&oneCell, a).Clip(0)
		var results []string
		for range 5 {
			var s Selection
			s.Add(clip, speeds, x, y)
			var taken []reading.Speed
			stopped := s.Select(func(list []reading.Speed) { taken = append(taken, list...) })
			results = append(results, fmt.Sprint(stopped, taken))
		}
		if clip.indexFor(0, nil) == nil || results[0] != results[4] {
			t.Errorf("without the index %s, and with it %s", results[0], results[4])
		}
	}
}

func TestACoverCanKeepOneIndexAtATime(t *testing.T) {
	twoCells := oneCell
	twoCells.Height, twoCells.Rows = oneCell.Height/2, 2
	cover := NewCover(&twoCells, comb(2000))
	cover.KeepOneIndex()
	for i := range 2 {
		if cover.Clip(i).indexFor(pointsBeforeIndex, nil) == nil || cover.Clip(1-i).indexFor(0, nil) != nil {
			t.Errorf("cell %d is not the only one with an index", i)
		}
	}
}

func TestNoIndexIsBuiltFromSomeOfACellsParts(t *testing.T) {
	speeds, x, y := readingsInOneCell(pointsBeforeIndex)
	cover := NewCover(&oneCell, append(comb(500), [][]grid.Point{{{X: 100, Y: 8800}, {X: 5000, Y: 8800}, {X: 5000, Y: 8950}}}))
	narrowed, _, _ := cover.Within(0, grid.Box{Max: grid.Point{X: 5000, Y: 500}}, new(Clip))
	var s Selection
	s.Add(narrowed, speeds, x, y)
	s.SelectAll()
	s.Add(cover.Clip(0), speeds, x, y)
	moving, missed := s.SelectAll()
	missed = -missed - len(moving)
	for i := range x {
		if cover.Clip(0).Contains(x[i], y[i]) {
			missed++
		}
	}
	if missed != 0 || cover.Clip(0).indexFor(0, nil) == nil {
		t.Errorf("the whole clip misses %d points", missed)
	}
}

func TestASelectionStopsWhenItsTimeIsUpAndBuildsNoIndexIfItIsUrgent(t *testing.T) {
	speeds, x, y := readingsInOneCell(5 * pointsBeforeIndex)
	for _, urgent := range []bool{true, false} {
		clip := NewCover(&oneCell, comb(2000)).Clip(0)
		var looks time.Duration
		s := Selection{Box: new(timebox.New(func() time.Duration { looks++; return looks * 10 * time.Millisecond }, 0, 80*time.Millisecond, urgent))}
		s.Add(clip, speeds, x, y)
		lists, taken := 0, 0
		s.Select(func(list []reading.Speed) { lists, taken = lists+1, taken+len(list) })
		if !s.Box.Expired() || lists != 1 || taken > len(speeds)/10 || looks != 9 || clip.cover.crowded[0].index.Load() != nil {
			t.Errorf("urgent %v: it took %d points in %d lists, and looked at the clock %d times", urgent, taken, lists, looks)
		}
	}
}

func BenchmarkManyEdges(b *testing.B) {
	speeds, x, y := readingsInOneCell(5000)
	for _, shape := range []struct {
		name string
		make func(int) Area
	}{{"comb", comb}, {"circle", raggedCircle}} {
		for _, vertices := range []int{50, 100, 1000, 10_000} {
			indexed := NewCover(&oneCell, shape.make(vertices))
			plain := NewCover(&oneCell, shape.make(vertices))
			plain.crowded = nil
			for i, cover := range []*Cover{plain, indexed} {
				b.Run(fmt.Sprintf("%s-%d/%s", shape.name, vertices, []string{"terms", "index"}[i]), func(b *testing.B) {
					var s Selection
					for b.Loop() {
						s.Add(cover.Clip(0), speeds, x, y)
						s.Select(func([]reading.Speed) {})
					}
					b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(speeds)), "ns/point")
				})
			}
			b.Run(fmt.Sprintf("%s-%d/build", shape.name, vertices), func(b *testing.B) {
				for b.Loop() {
					new(index).build(indexed.Clip(0), nil)
				}
			})
		}
	}
}

func TestEdgesThatDoNotCrossNeedOneSearchAtEachLevelOfTheTree(t *testing.T) {
	var in index
	in.build(NewCover(&oneCell, comb(10_000)).Clip(0), nil)
	for n, lists := range in.trees[0].nodes {
		if len(lists) > 1 {
			t.Fatalf("node %d has %d lists", n, len(lists))
		}
	}
}
