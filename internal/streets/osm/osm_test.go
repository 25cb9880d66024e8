package osm

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/roads"
	"github.com/gridline/gridline/internal/streets"
)

// extract writes ways as "tags: nodes". A node such as 2/3 is 200 m east and 300 m north of where the equator meets the prime meridian.
func extract(ways ...string) *strings.Reader {
	var nodes, body strings.Builder
	for i, way := range ways {
		tags, points, _ := strings.Cut(way, ": ")
		fmt.Fprintf(&body, `<way id="%d">`, i+1)
		for point := range strings.FieldsSeq(points) {
			var x, y float64
			fmt.Sscanf(point, "%g/%g", &x, &y)
			id := 1 + int(x*10)*1000 + int(y*10)
			fmt.Fprintf(&nodes, `<node id="%d" lon="%.7f" lat="%.7f"/>`, id, x*100/grid.MetresPerDegree, y*100/grid.MetresPerDegree)
			fmt.Fprintf(&body, `<nd ref="%d"/>`, id)
		}
		for tag := range strings.SplitSeq(tags, ",") {
			key, value, _ := strings.Cut(tag, "=")
			fmt.Fprintf(&body, `<tag k=%q v=%q/>`, key, value)
		}
		body.WriteString("</way>")
	}
	return strings.NewReader("<osm>" + nodes.String() + body.String() + "</osm>")
}

func TestWaysBecomeStretchesInEachDirection(t *testing.T) {
	for name, c := range map[string]struct{ ways, want []string }{
		"pieces are joined, whichever way they were drawn, and cut at junctions": {
			[]string{"highway=primary,name=High,maxspeed=36: 0/0 0/0.5", "highway=primary,name=High,maxspeed=36: 0/4 0/2 0/0.5", "highway=residential,name=Low,oneway=yes: 0/2 1/2"},
			[]string{"High northbound, from Low 200 10", "High northbound, to Low 200 10", "High southbound, from Low 200 10", "High southbound, to Low 200 10", "Low eastbound, from High 100 0"},
		},
		"junctions that are close together do not cut": {
			[]string{"highway=trunk,ref=A1,oneway=yes: 0/0 0.4/0 1.5/0", "highway=residential,oneway=-1: 0.4/0 0.4/1"},
			[]string{"A1 eastbound 150 0", "Unnamed road southbound, to A1 100 0"},
		},
		"a new limit cuts, and each direction has its own": {
			[]string{"highway=tertiary,name=B,maxspeed=30 mph: 0/0 0/1", "highway=tertiary,name=B,maxspeed:forward=72,maxspeed:backward=DE:zone36: 0/2 0/1"},
			[]string{"B northbound 100 10", "B northbound 100 13.4112", "B southbound 100 13.4112", "B southbound 100 20"},
		},
		"a limit that holds for a few metres does not": {
			[]string{"highway=primary,oneway=yes,maxspeed=72: 0/0 0/0.1", "highway=primary,oneway=yes,maxspeed=36: 0/0.1 0/1", "highway=primary,oneway=yes: 0/1 0/1.2"},
			[]string{"Unnamed road northbound 120 10"},
		},
		"a zone in a country that signs in mph is not taken for km/h": {
			[]string{"highway=residential,oneway=yes,maxspeed=GB:zone20: 0/0 0/1"},
			[]string{"Unnamed road northbound 100 0"},
		},
		"a long motorway is one-way, and is divided": {
			[]string{"highway=motorway,ref=M,maxspeed=none: 9/0 0/0"},
			[]string{"M westbound 450 0", "M westbound 450 0"},
		},
		"a road without a name goes by its numbers": {
			[]string{"highway=motorway,ref=7;15: 0/0 1/0"},
			[]string{"Road 7/15 eastbound 100 0"},
		},
		"a ring is halved": {
			[]string{"highway=secondary,name=O,junction=roundabout: 0/0 0.4/0 0.4/0.2 0/0.2 0/0"},
			[]string{"O eastbound 60 0", "O westbound 60 0"},
		},
		"a tag for a class of vehicle overrides the general one": {
			[]string{"highway=road,name=A,oneway=yes,motor_vehicle=private: 0/0 0/1", "highway=road,name=B,oneway=yes,access=no,motor_vehicle=yes: 1/0 1/1",
				"highway=road,name=C,oneway=yes,access=yes,motorcar=no: 2/0 2/1", "highway=road,name=D,oneway=yes,vehicle=no,psv=yes: 3/0 3/1",
				"highway=road,name=E,oneway=yes,vehicle=no,psv=yes,bus=no: 4/0 4/1", "highway=road,name=F,oneway:motor_vehicle=yes: 5/0 5/1"},
			[]string{"B northbound 100 0", "D northbound 100 0", "F northbound 100 0"},
		},
		"buses may go against a one-way street, but bicycles do not make it two-way": {
			[]string{"highway=road,name=A,oneway=yes,oneway:bus=no: 0/0 0/1", "highway=road,name=B,oneway=-1,busway:left=opposite_lane: 1/0 1/1",
				"highway=road,name=C,oneway=yes,lanes:psv:backward=1: 2/0 2/1", "highway=road,name=D,oneway=yes,oneway:bicycle=no: 3/0 3/1"},
			[]string{"A northbound 100 0", "A southbound 100 0", "B northbound 100 0", "B southbound 100 0", "C northbound 100 0", "C southbound 100 0", "D northbound 100 0"},
		},
		"only public roads are taken, and once": {
			[]string{"highway=footway: 0/0 0/1", "highway=service: 1/0 1/1", "highway=residential,access=private: 2/0 2/1",
				"highway=residential,access=no,bus=yes,oneway=yes: 3/0 3/1", "highway=residential,access=no,bus=yes,oneway=yes: 3/0 3/1"},
			[]string{"Unnamed road northbound 100 0"},
		},
	} {
		found, err := Read(t.Context(), extract(c.ways...), nil)
		var got []string
		for _, s := range streets.Stretches(found.Features) {
			got = append(got, fmt.Sprintf("%s %.0f %v", s.Name, s.Line.Length(), s.LimitMPS))
		}
		slices.Sort(got)
		if err != nil || !slices.Equal(got, c.want) {
			t.Errorf("%s: got %q, %v", name, got, err)
		}
	}
}

func TestAStretchHasTheWaysThatItIsPartOf(t *testing.T) {
	found, err := Read(t.Context(), extract("highway=motorway: 0/0 2/0", "highway=motorway: 7/0 9/0", "highway=motorway: 2/0 7/0"), nil)
	var got [][]int64
	for _, s := range found.Features {
		got = append(got, s.Properties.OSMWayIDs)
	}
	if err != nil || !reflect.DeepEqual(got, [][]int64{{1, 3}, {3, 2}}) {
		t.Errorf("got %v, %v", got, err)
	}
}

func helsinki(t *testing.T) []byte {
	text, err := os.ReadFile("../../demo/helsinki/helsinki.osm.pbf")
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func TestARealExtractKeepsAllItsRoadAndABoxCropsIt(t *testing.T) {
	read := func(box *grid.Box) (found Extract, km float64) {
		found, err := Read(t.Context(), bytes.NewReader(helsinki(t)), box)
		if err != nil {
			t.Fatal(err)
		}
		for _, s := range found.Features {
			line := streets.Line(s.Geometry.Coordinates)
			km += line.Length() / 1000
			if line.Length() > longest+1 || box != nil && box.Union(line.Bounds()) != *box {
				t.Errorf("%s is %.0f m long, within %v", s.ID, line.Length(), line.Bounds().Degrees())
			}
		}
		return found, km
	}
	const taggedKM = 21.23 // the ways' lengths, added up by another program
	whole, km := read(nil)
	if math.Abs(km-taggedKM) > 0.1 {
		t.Errorf("found %.2f km", km)
	}
	south, southKM := read(&grid.Box{Max: grid.Point{X: 25e7, Y: 60.17e7}})
	if southKM < km/4 || southKM > km*3/4 {
		t.Errorf("the south has %.2f km", southKM)
	}
	kept := slices.DeleteFunc(slices.Clone(south.Features), func(s api.Street) bool {
		return !slices.ContainsFunc(whole.Features, func(w api.Street) bool { return w.ID == s.ID })
	})
	if len(kept) < south.Total*3/4 {
		t.Errorf("only %d of %d stretches have the same id in both", len(kept), south.Total)
	}
}

func TestAnUnusableFileIsExplained(t *testing.T) {
	good := string(helsinki(t))
	files := map[string]string{
		"":                                      "is empty",
		"PK\x03\x04":                            "not an OpenStreetMap extract",
		"<osmChange/>":                          "file of changes",
		"<osm><remark>timed out</remark></osm>": "did not finish",
		`<osm><way id="1"><nd ref="1"/><nd ref="2"/><tag k="highway" v="road"/></way></osm>`: "lacks 2 of the 2 nodes",
		"<!doctype html><h1>404</h1>":     "not an OpenStreetMap extract",
		`<osm version="0.6"></osm>`:       "no roads",
		`<osm><node id="1" lat="1" lon="`: "damaged or cut short",
		good[:20]:                         "damaged or cut short",
		good[:len(good)/2]:                "damaged or cut short",
		good[:len(good)-1]:                "damaged or cut short",
	}
	for at := 1000; at < len(good); at += 10_000 {
		files[good[:at]+"????"+good[at+4:]] = "damaged or cut short"
	}
	for file, want := range files {
		if _, err := Read(t.Context(), strings.NewReader(file), nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.30q of %d bytes: got %v, want %q", file, len(file), err, want)
		}
	}
}

func TestTrucksAndBusesKeepTheirOwnLimits(t *testing.T) {
	found, err := Read(t.Context(), extract("highway=motorway,maxspeed=108,maxspeed:hgv=72,maxspeed:bus=90: 0/0 0/1"), nil)
	if err != nil {
		t.Fatal(err)
	} else if p := found.Features[0].Properties; p.LimitMPS != 30 || p.LimitTruckMPS != 20 || p.LimitBusMPS != 25 {
		t.Errorf("got %+v", p)
	}
}

func TestEveryFormOfAnExtractGivesTheSameStreets(t *testing.T) {
	read := func(name string) api.Streets {
		file, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		found, err := Read(t.Context(), bytes.NewReader(file), nil)
		if err != nil || found.Broken > 0 {
			t.Errorf("%s: %d broken ways, %v", name, found.Broken, err)
		}
		return found.Streets
	}
	want := read("testdata/town.osm")
	forms, _ := filepath.Glob("testdata/town-*")
	if want.Total != 2 || len(forms) < 9 {
		t.Fatalf("there are %d streets and %d forms", want.Total, len(forms))
	}
	for _, name := range forms {
		if got := read(name); !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func FuzzRead(f *testing.F) {
	for _, form := range []string{"raw", "plain-nodes", "locations-on-ways"} {
		file, _ := os.ReadFile("testdata/town-" + form + ".osm.pbf")
		f.Add(file)
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		if found, err := Read(t.Context(), bytes.NewReader(file), &grid.Box{Min: grid.Point{X: 5e7, Y: 52e7}, Max: grid.Point{X: 6e7, Y: 53e7}}); err == nil && found.Total == 0 {
			t.Error("no streets, and no error")
		}
	})
}

func TestAStreetSaysWhoMayNotDriveItAndKeepsItsID(t *testing.T) {
	plain, _ := Read(t.Context(), extract("highway=primary: 0/0 0/1 0/2"), nil)
	for tags, want := range map[string]string{
		"oneway=yes,oneway:bus=no":             "car,truck back 100.0-200.0",
		"oneway=-1,busway:left=opposite_lane":  "car,truck along 100.0-200.0",
		"motor_vehicle=no,bus=designated":      "car,truck both 100.0-200.0",
		"hgv=no,motor_vehicle:backward=permit": "truck both 100.0-200.0; car,bus back 100.0-200.0",
		"access=permissive":                    "",
	} {
		found, err := Read(t.Context(), extract("highway=primary: 0/0 0/1", "highway=primary,"+tags+": 0/1 0/2"), nil)
		if err != nil || len(found.Features) != 1 || found.Features[0].ID != plain.Features[0].ID || found.Features[0].Properties.Closed != want {
			t.Errorf("%s: got %+v, %v", tags, found.Features, err)
		}
	}
}

func TestABarrierClosesItsRoad(t *testing.T) {
	for tags, want := range map[string]string{
		`<tag k="barrier" v="bollard"/>`:                           "car,truck,bus both 99.0-101.0",
		`<tag k="barrier" v="bollard"/><tag k="psv" v="yes"/>`:     "car,truck both 99.0-101.0",
		`<tag k="barrier" v="gate"/>`:                              "",
		`<tag k="barrier" v="gate"/><tag k="access" v="private"/>`: "car,truck,bus both 99.0-101.0",
	} {
		text, _ := io.ReadAll(extract("highway=primary: 0/0 0/1 0/2"))
		found, err := Read(t.Context(), strings.NewReader(strings.Replace(string(text), `/><node id="21"`, ">"+tags+`</node><node id="21"`, 1)), nil)
		if err != nil || found.Features[0].Properties.Closed != want {
			t.Errorf("%s: got %+v, %v", tags, found.Features, err)
		}
	}
}

func TestALinkIsARampAndANameIsOneLine(t *testing.T) {
	text, _ := io.ReadAll(extract("highway=motorway_link,name=Mill_Lane: 0/0 0/1"))
	found, err := Read(t.Context(), strings.NewReader(strings.Replace(string(text), "Mill_", "Mill&#9;", 1)), nil)
	if err != nil || !found.Features[0].Properties.Ramp || found.Features[0].Properties.Name != "Mill Lane" {
		t.Errorf("got %+v, %v", found.Features, err)
	}
}

// idsAfter returns the ids of the streets of one extract, and those of a second once it has replaced the first.
func idsAfter(t *testing.T, before, after io.ReadSeeker) (old, kept []string) {
	first, _ := Read(t.Context(), before, nil)
	second, _ := Read(t.Context(), after, nil)
	m, _, err := roads.NewMap(first.Features, roads.Options{AccuracyM: 8})
	if err != nil {
		t.Fatal(err)
	}
	m.KeepIDs(second.Features)
	for _, s := range first.Features {
		old = append(old, s.ID)
	}
	for _, s := range second.Features {
		kept = append(kept, s.ID)
	}
	return slices.Sorted(slices.Values(old)), slices.Sorted(slices.Values(kept))
}

func TestAReversedWayKeepsItsIDs(t *testing.T) {
	if old, kept := idsAfter(t, extract("highway=primary: 0/0 6/1 12/0"), extract("highway=primary: 12/0 6/1 0/0")); !slices.Equal(old, kept) {
		t.Errorf("%q have become %q", old, kept)
	}
}

func TestAReversedWayIsCutAtTheSameJunctions(t *testing.T) {
	known.Bug(t, "reversed-way-is-cut-elsewhere")
	sides := []string{"highway=road: 1.2/0 1.2/1", "highway=road: 1.8/0 1.8/1"}
	if old, kept := idsAfter(t, extract(append(sides, "highway=primary: 0/0 1.2/0 1.8/0 3/0")...), extract(append(sides, "highway=primary: 3/0 1.8/0 1.2/0 0/0")...)); !slices.Equal(old, kept) {
		t.Errorf("%q have become %q", old, kept)
	}
}

func TestAStreetForAccessOnlyIsMarked(t *testing.T) {
	known.Bug(t, "through-route-on-a-street-for-access-only")
	open, _ := Read(t.Context(), extract("highway=residential: 0/0 0/1"), nil)
	local, _ := Read(t.Context(), extract("highway=residential,motor_vehicle=destination: 0/0 0/1"), nil)
	if reflect.DeepEqual(open.Features, local.Features) {
		t.Error("nothing tells a route not to pass through")
	}
}

func TestTheBarriersOfDenseNodesAreRead(t *testing.T) {
	packed := func(message []byte, number protowire.Number, values ...byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(message, number, protowire.BytesType), values)
	}
	b := block{strings: bytes.Split([]byte(",barrier,bollard,bus,yes"), []byte(","))}
	b.decodeNodes(packed(packed(nil, 1, 2, 2, 2, 2), 10, 0, 3, 4, 1, 2, 0, 3, 4, 0, 1, 2, 0))
	b.decodeNodes(packed(packed(packed(nil, 1, 10), 2, 1), 3, 2))
	var got []streets.Vehicles
	for _, n := range b.nodes {
		got = append(got, n.barred)
	}
	if all := streets.Cars | streets.Trucks | streets.Buses; b.err != nil || !slices.Equal(got, []streets.Vehicles{0, all &^ streets.Buses, 0, all, all}) {
		t.Errorf("got %v, %v", got, b.err)
	}
}
