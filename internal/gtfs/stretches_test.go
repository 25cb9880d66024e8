package gtfs

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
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
	routes, err := ReadRoutes(folderOf(sampleSchedule), nil)
	var got []string
	for _, route := range routes {
		for _, s := range route.Stretches {
			got = append(got, fmt.Sprintf("%v, %d straight: %s, %.0f m", route.Class, route.Straight, s.Name, s.Line.Length()))
		}
	}
	want := []string{
		"bus, 0 straight: Bus 7, stop 1: Depot to Out, 111 m",
		"bus, 0 straight: Bus 7, stop 2: Out to Top, 111 m",
		"bus, 0 straight: Bus 7, stop 3: Top to End, East, 445 m",
		"tram, 1 straight: Tram 4, stop 1: End, East to Top, 315 m",
	}
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q, %v", got, err)
	}
	if routes, err := ReadRoutes(folderOf(sampleSchedule), []string{"4"}); err != nil || len(routes) != 1 || routes[0].Name != "4" {
		t.Errorf("asked for one route, and got %v, %v", routes, err)
	}
	if _, err := ReadRoutes(folderOf(sampleSchedule), []string{"Ferry"}); err == nil || !strings.Contains(err.Error(), `"Ferry"`) {
		t.Errorf("asked for a ferry, and got %v", err)
	}
}

func TestAFaultyScheduleIsExplained(t *testing.T) {
	for _, c := range [][3]string{
		{"stops.txt", "absent", "it has no stops.txt"},
		{"trips.txt", "", "trips.txt is empty"},
		{"stops.txt", "stop_id,lat,lon\n", "stops.txt has no column stop_lon"},
		{"stops.txt", "stop_id,stop_lat,stop_lon\nA,0,0\nO,north,0\n", `stops.txt, line 3: stop_lat is "north"`},
		{"stops.txt", "stop_id,stop_lat,stop_lon\nA,0,0\n", `calls at stop "O"`},
		{"stop_times.txt", "trip_id,stop_id,stop_sequence\n", "no bus or tram trips"},
	} {
		files := maps.Clone(sampleSchedule)
		if files[c[0]] = c[1]; c[1] == "absent" {
			delete(files, c[0])
		}
		if _, err := ReadRoutes(folderOf(files), nil); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("got %v, want %q", err, c[2])
		}
	}
}
