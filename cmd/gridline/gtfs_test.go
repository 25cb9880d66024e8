package main

import (
	"context"
	"maps"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	realtime "github.com/MobilityData/gtfs-realtime-bindings/golang/gtfs"
	"github.com/alecthomas/kong"
	"google.golang.org/protobuf/proto"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
	"github.com/gridline/gridline/internal/gtfs"
	"github.com/gridline/gridline/internal/lab/mockserver"
)

func TestTheGTFSBridgePresentsItsTokenToANamedStationAndStopsIfItIsRefused(t *testing.T) {
	feed, err := proto.MarshalOptions{AllowPartial: true}.Marshal(&realtime.FeedMessage{
		Header: &realtime.FeedHeader{Timestamp: new(uint64(time.Now().Unix()))},
		Entity: []*realtime.FeedEntity{{Vehicle: &realtime.VehiclePosition{
			Vehicle:  &realtime.VehicleDescriptor{Id: new("bus")},
			Position: &realtime.Position{Longitude: new(float32(5)), Latitude: new(float32(52)), Speed: new(float32(9))},
		}}},
	})
	check(t, err)
	agency := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(feed) }))
	defer agency.Close()
	station := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if got := r.Header.Get("Authorization"); got != "Bearer revoked" {
			t.Errorf("the station was given %q", got)
		}
		w.WriteHeader(http.StatusUnauthorized)
	}))
	defer station.Close()

	command := gtfsCommand{Every: time.Second, SpeedUnit: "mps", FeedTime: true, Station: []string{station.URL}, Cluster: flags.Cluster{Token: "revoked", Dir: t.TempDir()}}
	command.Feed, err = url.Parse(agency.URL)
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := command.Run(ctx); !client.RefusesToken(err) {
		t.Errorf("the bridge ended with %v", err)
	}
}

func TestAHeaderForTheFeedMayHoldASemicolon(t *testing.T) {
	var command gtfsCommand
	_, err := kong.Must(&command).Parse([]string{"http://agency.example", "--header", "Cookie=a=1; b=2", "--header", `x-key=k\;`})
	if want := (map[string]string{"Cookie": "a=1; b=2", "x-key": `k\;`}); err != nil || !maps.Equal(command.Header, want) {
		t.Errorf("got %q, %v", command.Header, err)
	}
}

func TestFeedsThatDifferOnlyInTheirQueryHaveALeaseEach(t *testing.T) {
	name := func(query string) string {
		return (&gtfsCommand{Feed: &url.URL{Host: "agency.example", Path: "/positions", RawQuery: query}}).sourceName()
	}
	if buses, trams := name("key=SECRET&agency=A"), name("key=SECRET&agency=B"); strings.Contains(buses, "SECRET") || buses == trams {
		t.Errorf("the names are %s and %s", buses, trams)
	}
}

func TestTheNameOfAFeedsLeaseDoesNotShowItsPath(t *testing.T) {
	name := func(path string) string {
		return (&gtfsCommand{Feed: &url.URL{Host: "agency.example", Path: path}}).sourceName()
	}
	if buses, trams := name("/SECRET/buses"), name("/SECRET/trams"); strings.Contains(buses, "SECRET") || buses == trams {
		t.Errorf("the names are %s and %s", buses, trams)
	}
}

func TestTheGTFSBridgeWithoutAUnitFailsAndNeedsNoCluster(t *testing.T) {
	feed := must(proto.Marshal(&realtime.FeedMessage{Header: &realtime.FeedHeader{GtfsRealtimeVersion: new("2.0")}}))
	agency := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(feed) }))
	defer agency.Close()
	command := gtfsCommand{Feed: must(url.Parse(agency.URL)), Polls: 1, Cluster: flags.Cluster{Dir: t.TempDir()}}
	if err := command.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "--speed-unit") {
		t.Errorf("the bridge ended with %v", err)
	}
}

func TestAUnitIsSuggestedOnlyIfTheMeasurementFitsIt(t *testing.T) {
	for ratio, want := range map[float64]string{0.95: "mps", 1.25: "mps", 1.6: "UNIT", 2.3: "mph", 3.6: "kmh", 4.4: "kmh", 0.3: "UNIT", 9: "UNIT"} {
		if _, got := adviceOn(gtfs.Measurement{Steps: 100, Ratio: ratio}); got != "--speed-unit "+want {
			t.Errorf("%v times the pace suggests %s", ratio, got)
		}
	}
	if _, got := adviceOn(gtfs.Measurement{Steps: 3, Ratio: 1}); got != "--speed-unit UNIT" {
		t.Errorf("three steps suggest %s", got)
	}
}
