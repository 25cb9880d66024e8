package gtfs

import (
	"archive/zip"
	"bytes"
	"cmp"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/streets"
)

// Bus 7 goes up a dead end and comes back by the same road, and then round a corner. Its stop "Out" is nearer to the way back.
var sampleSchedule = map[string]string{
	"routes.txt": "\ufeffroute_id,route_short_name,route_type\nb,7,3\nt,4,900\nf,Ferry,4\n",
	"stops.txt":  "stop_id,stop_name,stop_lat,stop_lon\nA,Depot,0,0\nO,Out,0.001,0.0001\nT,Top,0.002,0\nE,\"End, East\",0,0.002\nhall,,,\n",
	"trips.txt":  "route_id,trip_id,shape_id\nb,long,s\nb,short,s\nt,tram,\nf,ferry,\n",
	"stop_times.txt": "trip_id,stop_id,stop_sequence\nlong,E,10\nlong,A,1\nlong,O,2\nlong,T,3\nshort,A,1\nshort,O,2\n" +
		"tram,E,1\ntram,T,2\nferry,A,1\nferry,E,2\n",
	"shapes.txt": "shape_id,shape_pt_lat,shape_pt_lon,shape_pt_sequence\ns,0,0,1\ns,0.002,0,2\ns,0.002,0.0001,3\ns,0,0.0001,4\ns,0,0.002,5\n",
}

func folderOf(files map[string]string) fstest.MapFS {
	feed := fstest.MapFS{}
	for name, text := range files {
		feed["zipped-folder/"+name] = &fstest.MapFile{Data: []byte(text)}
	}
	return feed
}

func TestStretchesFollowTheShapeFromStopToStop(t *testing.T) {
	routes, _, err := ReadRoutes(folderOf(sampleSchedule), nil)
	var got []string
	for _, route := range routes {
		for _, s := range route.Stretches {
			got = append(got, fmt.Sprintf("%v, %d straight: %s, %.0f m", route.Class, len(route.Straight), s.Name, s.Line.Length()))
		}
	}
	want := []string{
		"bus, 0 straight: Route 7, all buses, stop 1: Depot to Out, 111 m",
		"bus, 0 straight: Route 7, all buses, stop 2: Out to Top, 111 m",
		"bus, 0 straight: Route 7, all buses, stop 3: Top to End, East, 445 m",
		"tram, 1 straight: Route 4, all trams, stop 1: End, East to Top, 315 m",
	}
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q, %v", got, err)
	}
	if routes, _, err := ReadRoutes(folderOf(sampleSchedule), []string{"4"}); err != nil || len(routes) != 1 || routes[0].Name != "4" {
		t.Errorf("asked for one route, and got %v, %v", routes, err)
	}
	if _, _, err := ReadRoutes(folderOf(sampleSchedule), []string{"Ferry"}); err == nil || !strings.Contains(err.Error(), `"Ferry"`) {
		t.Errorf("asked for a ferry, and got %v", err)
	}
}

func TestAnUnusableScheduleIsExplained(t *testing.T) {
	for _, c := range [][3]string{
		{"stops.txt", "absent", "stops.txt is missing"},
		{"trips.txt", "", "trips.txt is missing or empty"},
		{"stops.txt", "stop_id,lat,lon\n", "stops.txt has no column stop_lon"},
		{"stops.txt", "stop_id;stop_lat;stop_lon\n", "with commas between"},
		{"stop_times.txt", "trip_id,stop_id,stop_sequence\n", "no bus or tram trips"},
	} {
		files := maps.Clone(sampleSchedule)
		files[c[0]] = c[1]
		if c[1] == "absent" {
			delete(files, c[0])
		}
		if _, _, err := ReadRoutes(folderOf(files), nil); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("got %v, want %q", err, c[2])
		}
	}
}

// names lists the stretches of a schedule's bus, with their lengths.
func names(t *testing.T, feed fs.FS) (string, Flaws) {
	t.Helper()
	routes, flaws, err := ReadRoutes(feed, []string{"7"})
	if err != nil {
		t.Fatal(err)
	}
	return describe(routes), flaws
}

func describe(routes []Route) string {
	var all []string
	for _, s := range routes[0].Stretches {
		_, name, _ := strings.Cut(s.Name, ": ")
		all = append(all, fmt.Sprintf("%s %.0f", name, s.Line.Length()))
	}
	return strings.Join(all, "; ")
}

func TestAFlawCostsOnlyItsOwnRowAndIsQuoted(t *testing.T) {
	clean, _ := names(t, folderOf(sampleSchedule))
	withoutOut := "Depot to Top 223" + clean[strings.Index(clean, "; Top to"):]
	for _, c := range []struct{ file, old, new, want, flaw string }{
		{"stops.txt", "hall,,,\n", ",,,\n\n", clean, ""},
		{"routes.txt", "f,Ferry,4\n", ",,\n", clean, ""},
		{"routes.txt", "route_id,", "Route_ID , ", clean, ""},
		{"stops.txt", `E,"End`, `E, "End`, clean, ""},
		{"stops.txt", "Depot", `"Old" Depot`, `"Old" ` + clean, ""},
		{"stops.txt", "Depot", `"The "Old" Depot"`, `The "Old" ` + clean, ""},
		{"stops.txt", "Depot", `"Depot`, `"` + clean, ""},
		{"stops.txt", "hall,,,", "hall,\"two\nlines\",,", clean, ""},
		{"routes.txt", "Ferry,4", "Ferry,boat", clean, `routes.txt, line 4: route_type is "boat"`},
		{"stop_times.txt", "short,O,2", "short,X,2", clean, `stop_times.txt, line 7: stop "X" has no position`},
		{"stop_times.txt", "short,O,2", "short,O,", clean, `stop_sequence is ""`},
		{"stop_times.txt", "short,O,2", "short,O,NaN", clean, `stop_sequence is "NaN"`},
		{"shapes.txt", "s,0,0,1\n", "s,0,0,1\ns,,,1.5\n", clean, `shapes.txt, line 3`},
		{"stops.txt", "O,Out,0.001", "O,Out,north", withoutOut, `stops.txt, line 3: stop_lat is "north"`},
		{"stops.txt", "O,Out,0.001", "O,Out, North,0.001", withoutOut, `5 fields, for 4 columns`},
	} {
		files := maps.Clone(sampleSchedule)
		files[c.file] = strings.Replace(files[c.file], c.old, c.new, 1)
		got, flaws := names(t, folderOf(files))
		if got != c.want || (flaws.Count == 0) != (c.flaw == "") || !strings.Contains(strings.Join(flaws.First, "\n"), c.flaw) {
			t.Errorf("%s with %q: got %s and the flaws %q, want %s and %q", c.file, c.new, got, flaws.First, c.want, c.flaw)
		}
	}
}

func TestAScheduleIsFoundHoweverItWasZipped(t *testing.T) {
	clean, _ := names(t, folderOf(sampleSchedule))
	for _, folder := range []string{"", "a/b/", `a\b\`, "./", "[2027]/"} {
		var file bytes.Buffer
		w := zip.NewWriter(&file)
		for name, text := range sampleSchedule {
			table, _ := w.Create(folder + name)
			table.Write([]byte(text))
			w.Create("__MACOSX/" + folder + "._" + name)
		}
		w.Close()
		feed, err := zip.NewReader(bytes.NewReader(file.Bytes()), int64(file.Len()))
		if err != nil {
			t.Fatal(err)
		} else if routes, _, err := ReadRoutes(feed, nil); err != nil || describe(routes) != clean {
			t.Errorf("in %q: got %v, %v", folder, routes, err)
		}
	}
}

// between makes a schedule in which a trip takes each of some ways from Market to Harbour. A point such as 2/3 is 200 m east and 300 m north.
func between(ways ...string) fs.FS {
	files := map[string]string{
		"routes.txt": "route_id,route_type\n7,3\n", "stops.txt": "stop_id,stop_lon,stop_lat\nMarket,0,0\nHarbour,0.0071865,0\n",
		"trips.txt": "route_id,trip_id,shape_id\n", "stop_times.txt": "trip_id,stop_id,stop_sequence\n", "shapes.txt": "",
	}
	for i, way := range ways {
		files["trips.txt"] += fmt.Sprintf("7,%d,%s\n", i, way)
		files["stop_times.txt"] += fmt.Sprintf("%d,Market,1\n%[1]d,Harbour,2\n", i)
		for j, point := range strings.Fields(way) {
			var x, y float64
			fmt.Sscanf(point, "%g/%g", &x, &y)
			files["shapes.txt"] = cmp.Or(files["shapes.txt"], "shape_id,shape_pt_lon,shape_pt_lat,shape_pt_sequence\n") +
				fmt.Sprintf("%s,%v,%v,%d\n", way, x*100/grid.MetresPerDegree, y*100/grid.MetresPerDegree, j)
		}
	}
	return folderOf(files)
}

const direct, detour = "0/0 8/0", "0/0 0/3 8/3 8/0"

func TestEveryWayThatBusesTakeBetweenTwoStopsIsAStretch(t *testing.T) {
	for _, c := range []struct {
		ways []string
		want string
	}{
		{[]string{direct, detour, detour}, "Market to Harbour 1400; Market to Harbour, way 2 800"},
		{[]string{direct, "0/0 4/0.05 8/0"}, "Market to Harbour 800"},
		{[]string{"", detour}, "Market to Harbour 1400"},
		{[]string{""}, "Market to Harbour 800"},
		{[]string{"0/0 2/0 2/4 2/0 8/0"}, "Market to Harbour, part 1 of 2 600; Market to Harbour, part 2 of 2 1000"},
		{[]string{"0/0 2/0 2/4 3/4 3/5 2/5 2.05/4 2.05/0 8/0"}, "Market to Harbour, part 1 of 2 900; Market to Harbour, part 2 of 2 1095"},
		{[]string{"0/0 2/0 2/4 2/0 5/0 5/4 5/0 8/0"}, "Market to Harbour, part 1 of 3 600; Market to Harbour, part 2 of 3 1100; Market to Harbour, part 3 of 3 700"},
	} {
		if got, _ := names(t, between(c.ways...)); got != c.want {
			t.Errorf("%q: got %s", c.ways, got)
		}
	}
}

func TestANewScheduleAddsOnlyTheWaysThatHaveChanged(t *testing.T) {
	registered := map[string]streets.Line{}
	add := func(ways ...string) string {
		routes, _, err := ReadRoutes(between(ways...), nil)
		if err != nil {
			t.Fatal(err)
		}
		known, outdated := KeepNew(routes, registered)
		for _, s := range routes[0].Stretches {
			if registered[s.ID] != nil {
				t.Errorf("%s is taken", s.ID)
			}
			registered[s.ID] = s.Line
		}
		return fmt.Sprintf("%d known, %d outdated, new: %s", known, len(outdated), describe(routes))
	}
	for _, step := range []struct {
		ways []string
		want string
	}{
		{[]string{direct}, "0 known, 0 outdated, new: Market to Harbour 800"},
		{[]string{"0/0 4/0.05 8/0"}, "1 known, 0 outdated, new: "},
		{[]string{detour}, "0 known, 1 outdated, new: Market to Harbour, new way 1400"},
		{[]string{detour}, "1 known, 1 outdated, new: "},
		{[]string{""}, "1 known, 0 outdated, new: "},
		{[]string{detour, direct}, "2 known, 0 outdated, new: "},
	} {
		if got := add(step.ways...); got != step.want {
			t.Errorf("%q: got %s", step.ways, got)
		}
	}
}
