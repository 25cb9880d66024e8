package httpapi

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/compactor"
	"github.com/gridline/gridline/internal/history/networkfiles"
	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/quantile/keyed"
	"github.com/gridline/gridline/internal/roads"
	"github.com/gridline/gridline/internal/roads/tally"
)

// motorwayOf has a segment with some limit between each two distances north.
func motorwayOf(limitMPS float64, metres ...float64) api.NetworkMap {
	m := api.NetworkMap{Streets: api.Streets{Type: "FeatureCollection"}}
	for i, to := range metres[1:] {
		line := [][2]float64{{0.001, 0.0044915 * metres[i] / 500}, {0.001, 0.0044915 * to / 500}}
		m.Streets.Features = append(m.Streets.Features, api.Street{
			Type: "Feature", ID: fmt.Sprint("m", metres[i], "to", to), Geometry: api.StreetLine{Type: "LineString", Coordinates: line},
			Properties: api.StreetProperties{Kind: "motorway", OneWay: true, LimitMPS: limitMPS},
		})
	}
	return m
}

// storeTraffic stores the nth five minutes from an hour ago, in which all segments of a version have one speed. It returns them as a part of a URL.
func (r *harness) storeTraffic(n api.Network, nth int, speed reading.Speed) (period string) {
	r.mu.Lock()
	c, q, kept := r.view.City, r.view.Queries["roads"], &history.History{Store: &r.files, Cluster: r.view.Cluster.ID}
	r.mu.Unlock()
	from := reading.SecondOf(hourAgo)/300*300 + reading.Second(300*nth)
	for bin := from; bin < from+300; bin += reading.Second(c.HistoryBinS) {
		var readings keyed.Stager
		for i := range 1000 * n.Segments {
			readings.Add(uint32(i%n.Segments), speed, reading.Cohort(1+i/n.Segments%15), keyed.Counted)
		}
		binner := history.NewSegmentBinner(c, q, bin, 1, []history.CountedSpan{{
			VersionSpan: history.VersionSpan{Version: n.Version, Oldest: bin, Newest: bin}, Region: tally.Unmapped(n.Version, n.Segments),
			Lots: []*tally.Lot{{Source: keyed.Source{Step: bin, Run: readings.Run()}}}, Missing: func() *tally.Conditions { return new(tally.Conditions) },
		}})
		binner.MakeAll()
		file, err := binner.File(history.Everywhere, history.AllSegments)
		r.must(err)
		r.must(kept.WriteSegments(r.t.Context(), file))
	}
	return fmt.Sprintf("from_ms=%d&to_ms=%d", from.Millis(), (from + 300).Millis())
}

func TestEachStepOfThePastIsJudgedByTheLimitOfItsTime(t *testing.T) {
	r := newHarness(t, 1)
	r.storeTraffic(r.addNetworkOf(motorwayOf(30, 0, 500)), 0, 2500)
	r.storeTraffic(r.editTown(motorwayOf(20, 0, 500)), 1, 2500)
	r.editTown(motorwayOf(10, 0, 500))
	both := fmt.Sprintf("from_ms=%d&to_ms=%d", hourAgo/300_000*300_000, hourAgo/300_000*300_000+600_000)
	for steps, want := range map[string][]string{"&step_s=300": {"0 above 30 false", "1 above 20 false"}, "": {"1 above 20 true"}} {
		var past struct{ Answers []api.Answer }
		r.getJSON("/v1/queries/roads/history?"+both+steps, &past)
		var got []string
		for _, a := range past.Answers {
			got = append(got, fmt.Sprint(a.Above[0].Share, " above ", a.Above[0].SpeedMPS, " ", slices.Contains(a.Doubt, "limit_changed")))
		}
		if !slices.Equal(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	var times []api.TravelTime
	r.getJSON("/v1/queries/roads/travel-time?segments=m0to500-northbound&step_s=300&"+both, &times)
	if len(times) != 2 || times[0].FreeFlowS != 16.7 || times[1].FreeFlowS != 25 {
		t.Errorf("got %+v", times)
	}
}

func TestASplitLeavesThePastOfRoutesAndBottlenecksAsItWas(t *testing.T) {
	r := newHarness(t, 1)
	period := r.storeTraffic(r.addNetworkOf(motorwayOf(25, 0, 500, 1000)), 0, 500)
	r.editTown(motorwayOf(25, 0, 500, 750, 1000))
	var times []api.TravelTime
	r.getJSON("/v1/queries/roads/travel-time?origin=0.001,0&destination=0.001,0.008983&"+period, &times)
	if len(times) != 1 || times[0].EstimateS == nil || *times[0].EstimateS != 200 {
		t.Errorf("got %+v", times)
	}
	var list api.Bottlenecks
	r.getJSON("/v1/queries/roads/bottlenecks?"+period, &list)
	if len(list.Bottlenecks) != 1 || list.Bottlenecks[0].Head != "m500to1000-northbound" || list.Bottlenecks[0].LengthM != 1000 {
		t.Errorf("got %+v", list)
	}
}

func TestAllSegmentsOfAPeriodAreThoseOfItsMap(t *testing.T) {
	known.Bug(t, "past-lists-have-todays-segments")
	r := newHarness(t, 1)
	period := r.storeTraffic(r.addNetworkOf(motorwayOf(25, 0, 500, 1000)), 0, 500)
	r.editTown(motorwayOf(25, 0, 500, 750, 1000))
	var past struct{ Answers []api.Answer }
	r.getJSON("/v1/queries/roads/history?"+period, &past)
	if !slices.ContainsFunc(past.Answers, func(a api.Answer) bool { return a.Segment == "m500to1000-northbound" }) {
		t.Errorf("got %+v", past.Answers)
	}
}

func TestALaterNetworkOfTheSameNameHidesNoDeletedQuerysHistory(t *testing.T) {
	r := newHarness(t, 1)
	period := r.storeTraffic(r.addNetworkOf(motorwayOf(25, 0, 500)), 0, 500)
	q, err := r.client(0).Query(t.Context(), "roads")
	r.must(err)
	r.must(r.client(0).DeleteQuery(t.Context(), "roads"))
	r.must(r.client(0).DeleteNetwork(t.Context(), "town"))
	r.must(errorOf(r.client(0).PutNetwork(t.Context(), "town", motorwayOf(25, 600, 900))))
	r.mu.Lock()
	n := r.view.Networks["town"]
	n.Versions = slices.Clone(n.Versions)
	n.Versions[1].CreatedMS = (testStart + 60).Millis() // The stand-in leader dates no version.
	r.swap(&control.RecordWrite{Key: view.NetworkPrefix + "town", Value: n.Encode()})
	r.mu.Unlock()
	r.must(r.gateways[0].catchUp(t.Context()))
	var past struct{ Answers []api.Answer }
	r.getJSON(fmt.Sprint("/v1/queries/roads/history?", period, "&generation=", q.Generation), &past)
	if len(past.Answers) != 1 || past.Answers[0].Segment != "m0to500-northbound" || past.Answers[0].Status != "ok" {
		t.Errorf("got %+v", past.Answers)
	}
}

func TestAPastRouteHasTodaysEndsWhateverTheirNamesMeantThen(t *testing.T) {
	side := func(name string, metres float64) api.Street {
		north := 0.0044915 * metres / 500
		return api.Street{
			Type: "Feature", ID: fmt.Sprint("side", metres), Geometry: api.StreetLine{Type: "LineString", Coordinates: [][2]float64{{0.001, north}, {0.003, north}}},
			Properties: api.StreetProperties{Kind: "minor", Name: name, LimitMPS: 10},
		}
	}
	r, then, today := newHarness(t, 1), motorwayOf(25, 0, 250, 500, 1000), motorwayOf(25, 0, 250, 500, 750, 1000)
	then.Streets.Features = append(then.Streets.Features, side("Quay", 0), side("Parker Road", 250), side("Old Name", 500))
	today.Streets.Features = append(today.Streets.Features, side("Quay", 0), side("Parker Road", 250), side("New Name", 500), side("Park Road", 750))
	period := r.storeTraffic(r.addNetworkOf(then), 0, 1000)
	r.editTown(today)
	for ends, want := range map[string]float64{
		"origin=Quay&destination=Park+Road":              75,
		"origin=New+Name&destination=Park+Road":          25,
		"origin=Quay&via=New+Name&destination=Park+Road": 75,
		"origin=Quay&destination=m750to1000-northbound":  100,
	} {
		var times []api.TravelTime
		r.getJSON("/v1/queries/roads/travel-time?"+ends+"&"+period, &times)
		if len(times) != 1 || times[0].EstimateS == nil || *times[0].EstimateS != want {
			t.Errorf("%s: want %v s, got %+v", ends, want, times)
		}
	}
}

// damageMap spoils every copy of a version's map.
func (r *harness) damageMap(version string) {
	file := networkfiles.Folder + "/" + version + "/map.cbor.zst"
	r.must(r.files.Write(r.t.Context(), file, []byte("damaged")))
	r.must(r.gateways[0].ownMaps.Write(r.t.Context(), file, []byte("damaged")))
}

func TestADamagedMapCostsRoutesAndBottlenecksOnlyItsOwnSteps(t *testing.T) {
	r := newHarness(t, 1)
	first := r.addNetworkOf(motorwayOf(30, 0, 500))
	second := r.editTown(motorwayOf(25, 0, 500))
	r.storeTraffic(first, 0, 500)
	r.storeTraffic(second, 1, 500)
	r.setVersions(view.NetworkVersion{Version: second.Version, Segments: second.Segments})
	r.damageMap(first.Version)
	both := fmt.Sprintf("from_ms=%d&to_ms=%d", hourAgo/300_000*300_000, hourAgo/300_000*300_000+600_000)
	var times []api.TravelTime
	r.getJSON("/v1/queries/roads/travel-time?segments=m0to500-northbound&step_s=300&"+both, &times)
	if len(times) != 2 || times[0].Reason != api.TravelNoData || times[1].EstimateS == nil {
		t.Errorf("got %+v", times)
	}
	var list api.Bottlenecks
	r.getJSON("/v1/queries/roads/bottlenecks?"+both, &list)
	if len(list.Bottlenecks) != 1 || list.Covered != 0.5 {
		t.Errorf("got %+v", list)
	}
}

func TestAPutMendsAMapWhoseCopiesAreAllDamaged(t *testing.T) {
	r, m := newHarness(t, 1), motorwayOf(30, 0, 500)
	m.Streets.Features[0].ID = "quay-0123456789"
	n, err := r.client(0).PutNetwork(t.Context(), "town", m)
	r.must(err)
	r.damageMap(n.Version)
	_, err = r.client(0).PutNetwork(t.Context(), "town", m)
	r.must(err)
	_, err = networkfiles.Read(t.Context(), &r.files, n.Version)
	r.must(err)
}

func TestARequestForThePastLetsGoOfEachMapAfterItsTime(t *testing.T) {
	const edits = 6
	r := newHarness(t, 1)
	n := r.addNetworkOf(motorwayOf(30, 0, 500))
	for edit := range edits {
		r.storeTraffic(n, edit, 500)
		n = r.editTown(motorwayOf(float64(20+edit), 0, 500))
	}
	r.setVersions(view.NetworkVersion{Version: n.Version, Segments: n.Segments})
	b, from := r.gateways[0].backend, hourAgo/300_000*300_000
	h := newHistoryHandlers(t.Context(), b, &compactor.Handle{Store: &r.files, Gateway: b.Gateway, Env: storeEnv{backend: b}})
	h.maps.Shared = &r.files
	network, _, err := b.network(t.Context(), "roads")
	r.must(err)
	var visited []weak.Pointer[roads.Map]
	visit := func(_ api.HistoryRequest, m *gateway.Map) error {
		runtime.GC()
		if i := slices.IndexFunc(visited, func(earlier weak.Pointer[roads.Map]) bool { return earlier.Value() != nil }); i >= 0 {
			t.Errorf("map %d is still held at map %d", i, len(visited))
		}
		visited = append(visited, weak.Make(m.Map))
		return nil
	}
	router := access.NewRouter(r.gateways[0].tokens.keyring)
	router.HandleFunc("/", Read, func(_ http.ResponseWriter, request *http.Request) {
		r.must(h.eachMap(request.Context(), network.Query, api.HistoryRequest{FromMS: from, ToMS: from + edits*300_000, StepS: 300}, network.Map, visit))
	})
	router.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil))
	if len(visited) != edits {
		t.Errorf("it visited %d maps", len(visited))
	}
}
