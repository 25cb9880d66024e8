package roads

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/search"
	"github.com/gridline/gridline/internal/streets"
)

func namedStreets() []api.Street {
	a, b, c := northward("quay", "minor", 8.33, 0), northward("Åsa", "motorway", 27.78, 100), northward("b", "primary", 0, 200)
	a.Properties.Name, a.Properties.From, a.Properties.To, a.Properties.LimitBackMPS = "Töölö Quay", "First", "Second", 13.89
	a.Properties.OSMWayIDs = []int64{4, 1 << 40}
	b.Properties.Name = "A 4"
	b.Properties.OneWay, b.Properties.LimitTruckMPS, b.Properties.LimitBusMPS = true, 22.22, 25
	return []api.Street{a, b, c}
}

func TestAMapsFileGivesTheSameNetworkAndTheSameSegments(t *testing.T) {
	made, network, err := NewMap(namedStreets(), Options{AccuracyM: 8.004, LeftHand: true, Credit: "the city"})
	if err != nil {
		t.Fatal(err)
	}
	file, _ := made.Encode()
	m, err := DecodeMap(file)
	if err != nil {
		t.Fatal(err)
	}
	if again, err := m.Matcher(nil); err != nil || !reflect.DeepEqual(again, network) || m.Version() != network.Version() {
		t.Errorf("the file gives another network: %v", err)
	}
	for _, classes := range [][]string{nil, {"truck"}, {"bus"}, {"bus", "truck"}, {"bus", "car"}} {
		var set reading.Classes
		for _, name := range classes {
			class, _ := reading.ParseClass(name)
			set = set.With(class)
		}
		stretches := streets.Stretches(namedStreets(), classes...)
		if len(stretches) != m.Segments() {
			t.Fatalf("%d segments for %d stretches", m.Segments(), len(stretches))
		}
		for _, want := range stretches {
			s, found := m.Find(want.ID)
			folded, nameAt := m.AppendFolded(nil, s)
			switch {
			case !found || string(m.AppendID(nil, s)) != want.ID || string(m.AppendName(nil, s)) != want.Name:
				t.Errorf("%s, %s is %s, %s", want.ID, want.Name, m.AppendID(nil, s), m.AppendName(nil, s))
			case string(folded) != search.Fold(want.ID+" "+want.Name) || string(folded[nameAt:]) != search.Fold(want.Name):
				t.Errorf("%s is searched as %q", want.ID, folded)
			case m.Limit(s, set).MPS() != want.LimitMPS || streets.Kinds[m.Kind(s)] != want.Kind || m.Bounds(s) != want.Line.Bounds():
				t.Errorf("%s has another limit (%v for %v), kind or box", want.ID, m.Limit(s, set), classes)
			case slices.Collect(m.Line(s))[0] != pointOf(want.Line[0]):
				t.Errorf("%s runs the other way", want.ID)
			}
		}
	}
}

func TestADamagedMapIsRefused(t *testing.T) {
	m, _, _ := NewMap(namedStreets(), Options{AccuracyM: 8})
	file, _ := m.Encode()
	for i := range file {
		damaged := append([]byte(nil), file...)
		damaged[i] ^= 0x10
		for _, bad := range [][]byte{damaged, file[:i]} {
			got, err := DecodeMap(bad)
			if err == nil && !reflect.DeepEqual(got.file, m.file) || err != nil && !strings.Contains(err.Error(), "damaged") {
				t.Fatalf("byte %d: %v", i, err)
			}
		}
	}
}

func TestSegmentsWithTheSameNameAreNumberedAsTheirTrafficGoes(t *testing.T) {
	north, south := northward("a", "minor", 0, 0), northward("b", "minor", 0, 0)
	for i := range north.Geometry.Coordinates {
		north.Geometry.Coordinates[i][1] += 0.1
	}
	m, _, _ := NewMap([]api.Street{north, south}, Options{AccuracyM: 8})
	for s, want := range []string{"northbound (2 of 2)", "southbound (1 of 2)", "northbound (1 of 2)", "southbound (2 of 2)"} {
		if got := string(m.AppendName(nil, Segment(s))); got != "Unnamed road "+want {
			t.Errorf("segment %d is %s", s, got)
		}
	}
}
