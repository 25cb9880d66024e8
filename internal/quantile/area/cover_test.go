package area

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// bruteForce tests a point against every edge, with a ray to the north and numbers that cannot overflow.
func bruteForce(a Area, p grid.Point) bool {
	product := func(a, b, c, d int32) *big.Int {
		return new(big.Int).Mul(big.NewInt(int64(a)-int64(b)), big.NewInt(int64(c)-int64(d)))
	}
	for _, part := range a {
		odd := false
		for _, ring := range part {
			for i, u := range ring {
				v := ring[(i+1)%len(ring)]
				if u.X > v.X {
					u, v = v, u
				}
				if p.X < u.X || p.X > v.X {
					continue
				}
				above := product(v.Y, u.Y, p.X, u.X).Cmp(product(p.Y, u.Y, v.X, u.X))
				if above == 0 && min(u.Y, v.Y) <= p.Y && p.Y <= max(u.Y, v.Y) {
					return true
				}
				odd = odd != (above > 0 && p.X < v.X)
			}
		}
		if odd {
			return true
		}
	}
	return false
}

// A scene is a small grid and any rings at all: a cover does not need them to be valid.
type scene struct {
	*rand.Rand
	grid grid.Grid
	area Area
}

func newScene(seed uint64) *scene {
	s := &scene{Rand: rand.New(rand.NewPCG(seed, 1))}
	sides := []int32{1, 2, 3, 5, 8, 9000, 15000, grid.MaxSide}
	g := &s.grid
	kind := s.IntN(len(sides) - 1)
	g.Width, g.Height, g.Cols, g.Rows = sides[kind+s.IntN(2)], sides[kind+s.IntN(2)], 1+s.IntN(6), 1+s.IntN(6)
	g.Box.Min = []grid.Point{{}, {X: -1_800_000_000, Y: -900_000_000}, {X: 1_799_000_000, Y: 899_000_000}, {X: -7, Y: -9}}[s.IntN(4)]
	g.Box.Max = grid.Point{X: g.Box.Min.X + int32(g.Cols)*g.Width - 1 - s.Int32N(g.Width), Y: g.Box.Min.Y + int32(g.Rows)*g.Height - 1 - s.Int32N(g.Height)}
	s.area = make(Area, 1+s.IntN(3))
	for p := range s.area {
		s.area[p] = make([][]grid.Point, 1+s.IntN(2))
		for r := range s.area[p] {
			s.area[p][r] = s.ring()
		}
	}
	return s
}

func (s *scene) ring() []grid.Point {
	g := &s.grid
	ring := make([]grid.Point, 3+s.IntN(5))
	for i := range ring {
		ring[i] = grid.Point{X: s.ordinate(g.Box.Min.X, g.Width, 1_800_000_000), Y: s.ordinate(g.Box.Min.Y, g.Height, 900_000_000)}
		if i > 0 && s.IntN(4) == 0 {
			ring[i].X = ring[i-1].X
		} else if i > 0 && s.IntN(3) == 0 {
			ring[i].Y = ring[i-1].Y
		}
	}
	return ring
}

// ordinate favours the lines between cells, and the ends of the globe.
func (s *scene) ordinate(origin, side int32, limit int64) int32 {
	v := int64(origin) + int64(side)*(s.Int64N(9)-1)
	switch s.IntN(10) {
	case 0:
		v = limit * (s.Int64N(3) - 1)
	case 1:
		v = s.Int64N(2*limit) - limit
	case 2, 3, 4:
		v += s.Int64N(3) - 1
	default:
		v += s.Int64N(int64(side))
	}
	return int32(max(-limit, min(v, limit)))
}

// probes returns points of a cell: its corners, some anywhere, and many on and next to edges.
func (s *scene) probes(cell grid.Box) []grid.Point {
	points := []grid.Point{cell.Min, cell.Max, {X: cell.Min.X, Y: cell.Max.Y}, {X: cell.Max.X, Y: cell.Min.Y}}
	anywhere := func() grid.Point {
		return grid.Point{X: cell.Min.X + s.Int32N(cell.Max.X-cell.Min.X+1), Y: cell.Min.Y + s.Int32N(cell.Max.Y-cell.Min.Y+1)}
	}
	for range s.IntN(40) {
		points = append(points, anywhere())
	}
	for _, ring := range slices.Concat(s.area...) {
		for i, u := range ring {
			v := ring[(i+1)%len(ring)]
			dx, dy := float64(v.X)-float64(u.X), float64(v.Y)-float64(u.Y)
			points = append(points, u, grid.Point{X: anywhere().X, Y: u.Y}, grid.Point{X: u.X, Y: anywhere().Y})
			for range 4 {
				p, off := anywhere(), float64(s.IntN(2)*(s.IntN(15)-7))
				if math.Abs(dx) > math.Abs(dy) {
					p.Y = int32(math.Round(float64(u.Y) + (float64(p.X)-float64(u.X))*dy/dx + off))
				} else if dy != 0 {
					p.X = int32(math.Round(float64(u.X) + (float64(p.Y)-float64(u.Y))*dx/dy + off))
				}
				points = append(points, p)
			}
		}
	}
	return slices.DeleteFunc(points, func(p grid.Point) bool { return !cell.Contains(p) })
}

func checkScene(t *testing.T, seed uint64) {
	s := newScene(seed)
	cover := NewCover(&s.grid, s.area)
	if len(cover.border) > Cost(&s.grid, s.area) {
		t.Fatalf("seed %d: %d border cells exceed the cost", seed, len(cover.border))
	}
	for cell := range grid.Cell(s.grid.Cells()) {
		var all, want []reading.Speed
		var xs, ys []uint16
		clip, cut := cover.ClipOf(cell)
		inner := cover.Holds(cell)
		if cover.Touches(cell) != (cut || inner) || cut && inner || cover.Touches(cell) != (cover.Weight(cell) > 0) {
			t.Fatalf("seed %d: cell %d is cut %v, inner %v, of weight %v", seed, cell, cut, inner, cover.Weight(cell))
		}
		for i, p := range s.probes(s.grid.Bounds(cell)) {
			_, x, y := s.grid.Locate(p)
			inside := bruteForce(s.area, p)
			if got := inner || cut && clip.Contains(x, y); got != inside {
				t.Fatalf("seed %d: %v in %v is %v", seed, p, s.area, got)
			}
			all, xs, ys = append(all, reading.Speed(max(0, i-5))), append(xs, x), append(ys, y)
			if inside {
				want = append(want, all[i])
			}
		}
		if cut {
			checkSelect(t, seed, clip, all, xs, ys, want)
		}
	}
}

func checkSelect(t *testing.T, seed uint64, clip Clip, all []reading.Speed, xs, ys []uint16, want []reading.Speed) {
	for i, run := range implementations {
		var s Selection
		s.Add(clip, all, xs, ys)
		s.Add(clip, all, xs, ys)
		s.prepare()
		run(&s)
		once := slices.DeleteFunc(slices.Clone(want), func(s reading.Speed) bool { return s == 0 })
		if got := s.buffer[:s.moving]; !slices.Equal(got, slices.Concat(once, once)) || s.taken != 2*len(want) || s.jobs[0].end != len(once) {
			t.Fatalf("seed %d: implementation %d selected %d with %v, not twice %v", seed, i, s.taken, got, want)
		}
	}
}

func TestACoverAgreesWithBruteForce(t *testing.T) {
	scenes := long.Choose[uint64](300, 3000)
	for seed := range scenes {
		checkScene(t, seed)
	}
}

func FuzzCover(f *testing.F) {
	f.Add(uint64(0))
	f.Fuzz(checkScene)
}

func TestAClipWithinABoxAgreesWithBruteForce(t *testing.T) {
	var buffer Clip
	for seed := range long.Choose[uint64](300, 3000) {
		s := newScene(seed)
		cover := NewCover(&s.grid, s.area)
		for _, cell := range cover.border {
			probes := s.probes(s.grid.Bounds(cell))
			box := Bounds(Area{{{probes[s.IntN(len(probes))], probes[s.IntN(len(probes))]}}})
			clip, some, all := cover.Within(cell, box, &buffer)
			for _, p := range s.probes(box) {
				_, x, y := s.grid.Locate(p)
				if inside := bruteForce(s.area, p); inside != (some && clip.Contains(x, y)) || all && !inside {
					t.Fatalf("seed %d: %v in %v is %v, but %v has some %v and all %v", seed, p, s.area, inside, box, some, all)
				}
			}
		}
	}
}

func TestATrimmedAreaHoldsTheSamePointsOfItsBox(t *testing.T) {
	for seed := range uint64(300) {
		s := newScene(seed)
		box := s.grid.Bounds(grid.Cell(s.IntN(s.grid.Cells())))
		trimmed := Trim(s.area, box)
		for _, p := range s.probes(box) {
			if bruteForce(trimmed, p) != bruteForce(s.area, p) {
				t.Fatalf("seed %d: %v is in only one of %v and %v", seed, p, s.area, trimmed)
			}
		}
	}
}

func totalWeight(c *Cover) (total float64) {
	for _, span := range c.Spans() {
		for cell := span.First; cell <= span.Last; cell++ {
			total += c.Weight(cell)
		}
	}
	return total
}

func TestWeightsAddUpToTheArea(t *testing.T) {
	g := grid.Grid{Box: grid.Box{Max: grid.Point{X: 99_999, Y: 99_999}}, Width: 10_000, Height: 10_000, Cols: 10, Rows: 10}
	for _, side := range []int32{300, 9_000, 70_000} {
		triangle := Area{{{{X: 9_900, Y: 9_900}, {X: 9_900 + side, Y: 9_900}, {X: 9_900, Y: 9_900 + side}}}}
		want := float64(side) * float64(side) / 2 / 1e8
		if got := totalWeight(NewCover(&g, triangle)); math.Abs(got/want-1) > 0.02 {
			t.Errorf("a triangle of %v cells weighs %v", want, got)
		}
	}
}
