package track

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

const (
	none                     = -1
	believeZeros, doubtZeros = true, false
	noonMS                   = 1767268800_000
)

// A step is a reading near the equator, as second, metres east and north, speed, stated heading, and the heading that it should end up with.
type step [6]float64

func (s step) reading() reading.Reading {
	position, _ := grid.PointAt(s[1]/grid.MetresPerDegree, s[2]/grid.MetresPerDegree)
	speed, _ := reading.SpeedOf(s[3])
	stated, _ := reading.HeadingOf(s[4])
	return reading.Reading{Vehicle: 7, Time: noonMS + int64(1000*s[0]), Position: position, Speed: speed, Attributes: reading.AttributesOf(stated, reading.Bus)}
}

func follow(t *testing.T, zeroIsNorth bool, steps ...step) {
	t.Helper()
	f := Filler{ZeroIsNorth: zeroIsNorth}
	for i, s := range steps {
		want, _ := reading.HeadingOf(s[5])
		one := []reading.Reading{s.reading()}
		if filled := f.Fill(one, noonMS+1000_000); one[0].Attributes != reading.AttributesOf(want, reading.Bus) || filled > 0 != (s[4] != s[5] && s[5] != none) {
			t.Errorf("step %d, %v: got the heading %d", i, s, int(one[0].Attributes.Heading())-1)
		}
	}
}

// Python's sender is tested with the same file.
func TestHeadingsAreThoseOfTheVectors(t *testing.T) {
	var vectors map[string][]step
	text, err := os.ReadFile("testdata/headings.json")
	if err != nil || json.Unmarshal(text, &vectors) != nil || len(vectors) == 0 {
		t.Fatal("the vectors cannot be read: ", err)
	}
	for name, steps := range vectors {
		t.Run(name, func(t *testing.T) { follow(t, believeZeros, steps...) })
	}
}

func TestAVehicleThatAlwaysGivesZeroDoesNotFaceNorthInItsFirstMetres(t *testing.T) {
	follow(t, doubtZeros, step{0, 0, 0, 0, 0, none}, step{1, 0, 0, 0, 0, none}, step{2, 10, 0, 10, 0, none}, step{3, 21, 0, 10, 0, 90}, step{4, 25, 0, 0, 0, 90})
}

func TestAVehicleThatAlwaysGivesZeroDoesNotFaceNorthHoweverSeldomItReports(t *testing.T) {
	follow(t, doubtZeros, step{0, 0, 0, 10, 0, none}, step{60, 600, 0, 10, 0, 90}, step{360, 3000, 0, 10, 0, none})
}

func TestAZeroStandsIfTheWayBearsItOut(t *testing.T) {
	follow(t, doubtZeros, step{0, 0, 0, 10, 0, none}, step{3, 5, 30, 10, 0, 0}, step{6, 5, 40, 0, 0, 0}, step{60, 0, 45, 0, 0, 0})
	follow(t, doubtZeros, step{0, 0, 0, 9, 350, 350}, step{1, 0, 4, 0, 0, 0})
}

func TestTheZeroOfAMovingVehicleThatStatesOtherHeadingsIsNeverReplaced(t *testing.T) {
	follow(t, doubtZeros, step{0, 0, 0, 10, 90, 90}, step{30, 300, 0, 10, 0, 0}, step{31, 300, 5, 0, 0, 0})
}

func TestTheZeroOfAVehicleThatStatesHeadingsAtRestIsNeverReplaced(t *testing.T) {
	follow(t, doubtZeros, step{0, 0, 0, 0, 90, 90}, step{30, 200, 0, 0, 0, 0}, step{60, 200, 0, 0, 0, 0})
}

func TestAStandingZeroIsReplacedOnlyIfTheVehicleIsKnownToWriteItForNone(t *testing.T) {
	follow(t, doubtZeros,
		step{0, 0, 0, 10, 90, 90}, step{30, 200, 0, 0, 0, none}, step{60, 200, 0, 0, 0, none}, // It may have turned north as it stopped.
		step{90, 400, 0, 5, 80, 80}, step{120, 410, 0, 0, 0, 80}, // Here it cannot have.
		step{150, 600, 0, 10, 80, 80}, step{180, 800, 0, 0, 0, 90})
}

func TestEverNewIDsTakeBoundedMemory(t *testing.T) {
	const most = 10_000
	var m memory[byte]
	for id := range uint64(2*most + 1) {
		*m.of(id, most) = 1
	}
	if held := len(m.recent.entries) + len(m.older.entries); held != most+1 || *m.of(2*most-1, most) != 1 || *m.of(0, most) != 0 {
		t.Errorf("%d vehicles are held", held)
	}
}

// BenchmarkFill has two million vehicles that drive north and state no heading.
func BenchmarkFill(b *testing.B) {
	var f Filler
	fleet := make([]reading.Reading, 2_000_000)
	for i := range fleet {
		fleet[i] = reading.Reading{Vehicle: uint64(i) * 0x9e3779b97f4a7c15, Time: noonMS, Speed: 1000}
	}
	f.Fill(fleet, noonMS)
	rand.Shuffle(len(fleet), func(i, j int) { fleet[i], fleet[j] = fleet[j], fleet[i] })
	for b.Loop() {
		for some := range slices.Chunk(fleet, 4096) {
			for i := range some {
				some[i].Time, some[i].Position.Y, some[i].Attributes = some[i].Time+1000, some[i].Position.Y+900, 0
			}
			f.Fill(some, some[0].Time)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(fleet)), "ns/reading")
}
