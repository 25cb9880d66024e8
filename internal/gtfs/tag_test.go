package gtfs

import (
	"maps"
	"strings"
	"testing"

	realtime "github.com/MobilityData/gtfs-realtime-bindings/golang/gtfs"
)

func TestAReportIsTaggedAsItsRoutesQueriesAre(t *testing.T) {
	for id, want := range map[string]string{"b": "a:b", "MTA NYCT_M15+": ":r87vrcsw6r4"} {
		files := maps.Clone(sampleSchedule)
		files["routes.txt"], files["trips.txt"] = "route_id,route_short_name,route_type\n"+id+",7,3\n", "route_id,trip_id,shape_id\n"+id+",long,s\n"
		routes, _, err := ReadRoutes(folderOf(files), nil)
		if err != nil || GiveTags(routes, "a:") != nil {
			t.Fatal(err)
		}
		r, onRoute := newHarness(t), bus("a", noon, 53.5, ten)
		r.TagPrefix, onRoute.Vehicle.Trip = "a:", &realtime.TripDescriptor{RouteId: &id}
		poll, _ := r.poll(feedOf(onRoute, bus("b", noon, 53.5, ten)))
		if tag := routes[0].Tag; r.saved[0].Tag != tag || tag.String() != want || r.saved[1].Tag != 0 || poll.WithoutRoute != 1 {
			t.Errorf("route %q has the tag %q, and its readings are %+v", id, tag, r.saved)
		}
	}
}

func TestARouteWhoseTagAnotherHasIsRefused(t *testing.T) {
	files := maps.Clone(sampleSchedule)
	files["routes.txt"] += "B,Underground,1\n"
	routes, _, _ := ReadRoutes(folderOf(files), nil)
	if err := GiveTags(routes, ""); err == nil || !strings.Contains(err.Error(), `["B" "b"]`) {
		t.Error(err)
	}
}
