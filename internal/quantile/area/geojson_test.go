package area

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/model/grid"
)

const square = `[[0,0],[9,0],[9,9],[0,9],[0,0]]`

var polygons = []struct{ name, rings, fault string }{
	{"a square", square, ""},
	{"clockwise, with heights and repeats", `[[0,0,5],[0,9,5],[0,9,5],[9,9,5],[0,0,5],[0,0,5]]`, ""},
	{"the globe", `[[-180,-90],[180,-90],[180,90],[-180,90],[-180,-90]]`, ""},
	{"a vertex in the middle of a side", `[[0,0],[4,0],[9,0],[9,9],[0,0]]`, ""},
	{"a hole", square + `,[[1,1],[2,1],[2,2],[1,1]]`, ""},
	{"a hole that touches a side", square + `,[[4,0],[5,1],[3,1],[4,0]]`, ""},
	{"a hole that touches a corner", square + `,[[0,0],[2,1],[1,2],[0,0]]`, ""},
	{"a hole along a side", square + `,[[3,0],[5,0],[4,1],[3,0]]`, ""},
	{"holes that touch", square + `,[[1,1],[2,1],[2,2],[1,1]],[[2,2],[3,2],[3,3],[2,2]]`, ""},
	{"an outline that touches itself", `[[0,0],[9,0],[9,9],[4,0],[0,9],[0,0]]`, ""},
	{"a spike", `[[0,0],[9,0],[12,0],[9,0],[9,9],[0,0]]`, ""},
	{"a hole that rounds to a line", square + `,[[1,1],[1.00000001,2],[1.00000002,1],[1,1]]`, ""},
	{"a hole that rounding takes across a side", `[[0,0],[9,1],[9,9],[0,0]],[[4.00000051,0.44444451],[5,2],[3,2],[4.00000051,0.44444451]]`, ""},
	{"a crack whose sides rounding crosses", `[[0,0],[9,1],[9,9],[4.00000051,0.44444451],[0,9],[0,0]]`, ""},

	{"a bow tie with many decimals", `[[0,0],[9.123456789,9],[9,0],[0,9],[0,0]]`, "self-crossing"},
	{"nothing", ``, "no ring"},
	{"a bow tie", `[[0,0],[9,9],[9,0],[0,9],[0,0]]`, "self-crossing"},
	{"a bow tie with a vertex at the knot", `[[0,0],[4,4],[8,8],[8,0],[0,8],[0,0]]`, "self-crossing"},
	{"a bow tie with two vertices at the knot", `[[0,0],[4,4],[8,9],[8,0],[4,4],[0,7],[0,0]]`, "self-crossing"},
	{"an open ring", `[[0,0],[9,0],[9,9],[0,9]]`, "not closed"},
	{"two vertices", `[[0,0],[9,0],[0,0]]`, "too few vertices"},
	{"a speck", `[[0,0],[1e-9,0],[0,1e-9],[0,0]]`, "too few vertices"},
	{"a line", `[[0,0],[1,1],[2,2],[0,0]]`, "encloses nothing"},
	{"latitude first", `[[0,100],[9,0],[9,9],[0,100]]`, "off the globe"},
	{"null", `[[0,0],[null,0],[9,9],[0,0]]`, "off the globe"},
	{"half a position", `[[0,0],[9],[9,9],[0,0]]`, "no longitude and latitude"},
	{"text", `[["0","0"]]`, "must be a list of rings"},
	{"a hole elsewhere", square + `,[[11,1],[12,1],[12,2],[11,1]]`, "hole 1 is outside"},
	{"a hole that sticks out", square + `,[[8,1],[12,1],[12,2],[8,1]]`, "hole 1 crosses the outline"},
	{"a hole in a hole", square + `,[[1,1],[8,1],[8,8],[1,1]],[[5,2],[6,2],[6,3],[5,2]]`, "hole 2 is inside hole 1"},
}

func TestAPolygonIsAcceptedOrTheErrorSaysWhatIsWrong(t *testing.T) {
	for _, p := range polygons {
		_, err := FromGeoJSON("Polygon", []byte("["+p.rings+"]"))
		if (err == nil) != (p.fault == "") || err != nil && !strings.Contains(err.Error(), p.fault) {
			t.Errorf("%s: got %v, want %q", p.name, err, p.fault)
		}
	}
}

func TestPartsMayOverlap(t *testing.T) {
	a, err := FromGeoJSON("MultiPolygon", []byte(`[[`+square+`],[[[5,5],[20,5],[20,20],[5,5]]]]`))
	if err != nil || Bounds(a).Degrees() != [4]float64{0, 0, 20, 20} || Digest(a) == Digest(a[:1]) {
		t.Fatal(a, err)
	}
}

func FuzzFromGeoJSON(f *testing.F) {
	for _, p := range polygons {
		f.Add([]byte("[[" + p.rings + "]]"))
	}
	g, _ := grid.New(grid.Box{Max: grid.Point{X: 500_000, Y: 500_000}}, 700)
	f.Fuzz(func(t *testing.T, coordinates []byte) {
		if a, err := FromGeoJSON("MultiPolygon", coordinates); err == nil {
			totalWeight(NewCover(&g, a))
		}
	})
}

func TestACorridorHoldsWhatIsNearItsLine(t *testing.T) {
	line := [][]float64{{10, 60}, {10.002, 60.001}, {10.002, 60.00101}, {10, 60.0012}, {10.002, 60}}
	lines, err := roundLines([][][]float64{line})
	if err != nil {
		t.Fatal(err)
	}
	a, err := Around(lines, 40)
	if err != nil {
		t.Fatal(err)
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		lon, lat := 9.999+0.004*random.Float64(), 59.9995+0.0025*random.Float64()
		metres := math.Inf(1)
		for i, to := range line[1:] {
			dx, dy, x, y := (to[0]-line[i][0])/2, to[1]-line[i][1], (lon-line[i][0])/2, lat-line[i][1]
			along := max(0, min((x*dx+y*dy)/(dx*dx+dy*dy), 1))
			metres = min(metres, grid.MetresPerDegree*math.Hypot(x-along*dx, y-along*dy))
		}
		p, _ := grid.PointAt(lon, lat)
		if inside := bruteForce(a, p); inside && metres > 20.05 || !inside && metres < 19.55 {
			t.Fatalf("a point %.2f m from the line is inside: %v", metres, inside)
		}
	}
}

func BenchmarkCheckingTenThousandVertices(b *testing.B) {
	ring := make([][]float64, 10_001)
	for i := range ring {
		sin, cos := math.Sincos(2 * math.Pi * float64(i%10_000) / 10_000)
		radius := 1 + 0.01*float64(i%10_000*7919%13)/13
		ring[i] = []float64{radius * cos, radius * sin}
	}
	for b.Loop() {
		if _, err := build([][][][]float64{{ring}}); err != nil {
			b.Fatal(err)
		}
	}
}
