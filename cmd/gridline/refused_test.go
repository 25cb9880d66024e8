package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/change"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
)

// A street is a small area beside a cluster's first station, on which fleets report once a second.
type street struct {
	*harness.Cluster
	t        *testing.T
	lon, lat float64

	mu     sync.Mutex
	fleets []fleet
	late   int            // readings that were called so
	saved  map[int64]bool // the seconds of which some were
}

type fleet struct {
	class    string
	vehicles int
	speedMPS float64
	age      time.Duration
}

func newStreet(t *testing.T) *street {
	file := harness.City(3)
	file.HistoryBinS = 5
	s := &street{Cluster: harness.Start(t, file, nil), t: t, lon: file.Stations[0].Lon, lat: file.Stations[0].Lat, saved: map[int64]bool{}}
	sender := must(client.NewSender([]string{s.Node("station-1").HTTP}, client.SendOptions{Token: s.ClientOptions().Token}))
	ctx, stop := context.WithCancel(t.Context())
	var sending sync.WaitGroup
	t.Cleanup(func() { stop(); sending.Wait(); sender.Close() })
	sending.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1100 * time.Millisecond))) {
			readings := s.readings()
			sender.Submit(readings, func(statuses []client.ReadingStatus) { s.count(readings, statuses) })
		}
	})
	return s
}

func (s *street) set(fleets ...fleet) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.fleets = fleets
}

func (s *street) readings() (all []client.Reading) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now() // once, so that no fleet is split between two seconds
	for _, f := range s.fleets {
		for range f.vehicles {
			r := must(client.NewReading(fmt.Sprint(len(all)), now.Add(-f.age), s.lon, s.lat, f.speedMPS))
			r.Attributes = must(client.NewAttributes(90, f.class))
			all = append(all, r)
		}
	}
	return all
}

func (s *street) count(readings []client.Reading, statuses []client.ReadingStatus) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, status := range statuses {
		switch status {
		case client.Late, client.Expired:
			s.late++
		case client.Saved:
			s.saved[readings[i].Time/1000] = true
		}
	}
}

// wasEmpty reports whether no reading of a window was saved, as when a busy machine has stalled the sender.
func (s *street) wasEmpty(endMS int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.saved[endMS/1000-1] && !s.saved[endMS/1000-2]
}

// watch adds a query with a rule for jams, and returns where its history begins.
func (s *street) watch(id string, measures api.Measures) (firstBinMS int64) {
	const half = 1e-4
	must(s.Gateways.PutQuery(s.t.Context(), id, api.Query{
		Area: api.Box(s.lon-half, s.lat-half, s.lon+half, s.lat+half), Quantiles: []float64{0.5}, WindowS: 2, RefreshS: 1, Measures: measures,
	}))
	must(s.Gateways.PutRule(s.t.Context(), id, api.Rule{Query: id, Quantile: 0.5, BelowMPS: new(4.0)}))
	return nextBin()
}

// nextBin returns the start of the first bin that is at least a second away.
func nextBin() int64 { return (time.Now().UnixMilli() + 6000) / 5000 * 5000 }

func (s *street) awaitLatest(id, what string, holds func(a *api.Answer) bool) {
	s.t.Helper()
	s.Await(id+" "+what, func() bool {
		a, err := s.Gateways.Latest(s.t.Context(), id)
		return err == nil && holds(&a)
	})
}

func (s *street) awaitState(id string, states ...string) {
	s.t.Helper()
	s.Await(fmt.Sprint("rule ", id, " is in ", states), func() bool { return slices.Contains(states, must(s.Gateways.Alert(s.t.Context(), id)).State) })
}

// awaitEndOfJam checks that a road without readings counts as empty only after traffic has moved on it.
func (s *street) awaitEndOfJam(id string) {
	s.t.Helper()
	s.awaitLatest(id, "is empty and lacks nothing", func(a *api.Answer) bool { return a.Status == api.Empty && a.Observed == 1 && !a.InDoubt() })
	s.awaitState(id, api.NoData)
	s.set(fleet{"bus", 30, 14, 0})
	s.awaitState(id, api.Normal)
	s.set()
	s.awaitState(id, api.NoTraffic)
}

// logAnswers shows the windows from which a rule's state followed.
func (s *street) logAnswers(id string, afterMS, throughMS int64) {
	answers := must(s.Gateways.Watch(s.t.Context(), client.WatchOptions{Queries: []string{id}, AfterMS: afterMS}))
	defer answers.Close()
	for a := (api.Answer{}); a.EndMS < throughMS; {
		a = must(answers.Next())
		s.t.Logf("%d: %s, count %d, observed %v, refused %d", a.EndMS, a.Status, a.Count, a.Observed, a.Refused)
	}
}

func (s *street) history(id string, fromMS, toMS int64) (a api.Answer) {
	s.t.Helper()
	s.Await("the history of "+id, func() bool {
		answers, err := s.Gateways.History(s.t.Context(), api.HistoryRequest{Queries: []string{id}, FromMS: fromMS, ToMS: toMS})
		if err == nil {
			a = answers[0]
		}
		return err == nil && a.Status != api.Incomplete
	})
	return a
}

func TestALateFeedShowsInItsOwnQueriesAndInNoOthers(t *testing.T) {
	long.Waits(t, "it watches a feed for half a minute")
	t.Parallel()
	s := newStreet(t)
	s.watch("cars", api.Measures{Classes: []string{"car"}})
	s.watch("buses", api.Measures{Classes: []string{"bus"}})
	s.set(fleet{"car", 30, 1, 0}, fleet{"bus", 100, 1, 0})
	s.awaitState("cars", api.Firing)
	s.awaitState("buses", api.Firing)

	s.set(fleet{"car", 30, 14, 0}, fleet{"bus", 100, 1, 20 * time.Second})
	fromMS := nextBin()
	s.awaitLatest("buses", "has only refused readings", func(a *api.Answer) bool { return a.Status == api.Empty && a.Observed == 0 && a.Refused == 200 })
	s.awaitLatest("cars", "lacks nothing", func(a *api.Answer) bool { return a.Count == 60 && a.Observed == 1 && a.Refused == 0 })
	s.awaitState("cars", api.Normal)
	s.awaitState("buses", api.NoData)
	if a := s.history("buses", fromMS, fromMS+5000); a.Status != api.Empty || a.Observed != 0 || a.Refused == 0 {
		t.Errorf("its history is %+v", a)
	}

	s.set()
	s.awaitEndOfJam("buses")
	endMS := time.Now().UnixMilli() / 1000 * 1000
	all := must(s.Gateways.Ask(t.Context(), api.Question{Area: api.Box(s.lon-1, s.lat-1, s.lon+1, s.lat+1), Quantiles: []float64{0.5}, WindowS: 600, EndMS: endMS}))
	s.mu.Lock()
	defer s.mu.Unlock()
	if int(all.Refused) != s.late {
		t.Errorf("%d readings were too late, and the answer is %+v", s.late, all)
	}
}

func TestGridlockIsTheWorstJamEvenByDistance(t *testing.T) {
	long.Waits(t, "it waits for a jam to begin and end")
	t.Parallel()
	s := newStreet(t)
	s.set(fleet{"car", 30, 14, 0})
	flowingMS := s.watch("street", api.Measures{Weight: api.ByDistance})
	s.history("street", flowingMS, flowingMS+5000)

	s.set(fleet{"car", 30, 0, 0})
	s.awaitLatest("street", "stands", func(a *api.Answer) bool { return a.Status == api.Empty && a.Count > 0 && *a.Standing == 1 })
	s.awaitState("street", api.Firing)
	since := must(s.Gateways.Alert(t.Context(), "street")).SinceMS

	s.set(fleet{"car", 19, 0, 0}, fleet{"motorcycle", 1, 14, 0})
	jamMS := nextBin()
	if a := s.history("street", jamMS, jamMS+5000); a.Values[0].SpeedMPS != 14 || *a.Standing != 0.95 || !a.Standstill() {
		t.Errorf("its history is %+v", a)
	}
	if alert := must(s.Gateways.Alert(t.Context(), "street")); alert.State != api.Firing || alert.SinceMS != since && !s.wasEmpty(alert.SinceMS-1000) {
		t.Errorf("it fired from %d, and is now %+v", since, alert)
		s.logAnswers("street", since, jamMS+5000)
	}
	time.Sleep(time.Until(time.UnixMilli(jamMS + 15_000))) // The command leaves out the last ten seconds.
	period := func(fromMS int64) string {
		return time.UnixMilli(fromMS).UTC().Format(time.RFC3339) + ".." + time.UnixMilli(fromMS+5000).UTC().Format(time.RFC3339)
	}
	from, to, _ := strings.Cut(period(jamMS), "..")
	if table := string(s.Command("history street --from " + from + " --to " + to).MustSucceed(t)); !strings.Contains(table, "standstill") || !strings.Contains(table, "STANDING %") {
		t.Error(table)
	}
	// A busy machine may have stalled the stations in either period.
	table := string(s.Command("history compare street --before " + period(flowingMS) + " --after " + period(jamMS)).MustSucceed(t))
	if !strings.Contains(table, "slower: standstill after") && !strings.Contains(table, change.DataMissing) {
		t.Error(table)
	}

	s.set(fleet{"car", 30, 14, 0})
	s.awaitState("street", api.Normal)
}

func TestTheRoadOfADeadStationDoesNotEndAJam(t *testing.T) {
	long.Waits(t, "it watches a jam for half a minute")
	t.Parallel()
	s := newStreet(t)
	s.watch("street", api.Measures{})
	s.set(fleet{"car", 30, 1, 0})
	s.awaitState("street", api.Firing)
	s.Kill("station-0")
	s.set()
	fromMS := nextBin()
	s.awaitLatest("street", "has a silent station", func(a *api.Answer) bool { return a.Status == api.Empty && a.SilentStations == 1 })
	s.awaitState("street", api.NoData)
	if a := s.history("street", fromMS, fromMS+10_000); a.Status != api.Empty || a.SilentStations != 1 {
		t.Errorf("its history is %+v", a)
	}
	check(t, s.Restart("station-0"))
	s.awaitEndOfJam("street")
}
