package coordinator

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

func putTown(owner, version string, segments int) control.Request {
	v := view.NetworkVersion{Version: version, Segments: segments, MapBytes: 100 * segments, MatcherBytes: 100 * segments}
	return control.Request{PutNetwork: &control.NetworkPut{Name: "town", Owner: owner, Version: v}}
}

func deleteTown(owner string) control.Request {
	return control.Request{DeleteNetwork: &control.NetworkPut{Name: "town", Owner: owner}}
}

func (w *simCluster) putOnTown(id string) *control.Failure {
	q := testQuery(id)
	q.Network = "town"
	return w.put(q)[0].Failure
}

func TestANetworkIsItsOwnersAndOutlivesItsLeaderAndItsQueries(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	w.Run(5 * time.Second)
	if failure := w.putOnTown("roads"); failure == nil || !errors.Is(failure, control.ErrInvalid) {
		t.Errorf("a query without its network gives %v", failure)
	}
	if !w.expect(nil, putTown("a", "first", 10)).NetworkIsNew || w.putOnTown("roads") != nil || w.expect(nil, putTown("a", "first", 10)).NetworkIsNew {
		t.Fatal("the network or its query was not made once")
	}
	w.expect(control.ErrForbidden, putTown("b", "second", 10))
	w.expect(control.ErrForbidden, deleteTown("b"))
	w.expect(control.ErrConflict, deleteTown("a"))
	second := w.expect(nil, putTown("a", "second", 10)).Network.Newest()

	w.elect("coordinator-1")
	w.Run(5 * time.Second)
	w.putOnTown("newer")
	n, roads, newer := w.view().Networks["town"], w.query("roads"), w.query("newer")
	if second.Since <= reading.SecondOf(second.CreatedMS) || n.At(&roads, second.Since-1).Version != "first" || n.At(&roads, second.Since) != second || n.At(&newer, 0) != second {
		t.Errorf("the new leader has %+v", n)
	}
	w.remove("roads")
	w.remove("newer")
	w.expect(nil, deleteTown("a"))
	w.expect(nil, deleteTown("a"))
	if w.putOnTown("later") == nil || !w.expect(nil, putTown("b", "second", 10)).NetworkIsNew {
		t.Error("the deleted network took a query, or kept its name")
	}
}

func TestAMapOrAQueryThatANodeCouldNotHoldIsRefusedAndTheRunningOneStays(t *testing.T) {
	for short, limit := range map[string]func(*simCluster){
		"gateways are short of memory": func(w *simCluster) { w.gatewayMemory = 50 << 20 },
		"mergers are short of memory":  func(w *simCluster) { w.mergerRoom = &wire.MergerRoom{Memory: 50 << 20} },
	} {
		w := bootstrappedCluster(t, 6)
		limit(w)
		w.Run(5 * time.Second)
		w.expect(nil, putTown("", "small", 100))
		if failure := w.putOnTown("roads"); failure != nil {
			t.Fatal(failure)
		}
		refusal := w.expect(control.ErrOverLimit, putTown("", "huge", 1_000_000)).Failure
		if n := w.view().Networks["town"]; !strings.Contains(refusal.Detail, short) || len(n.Versions) != 1 {
			t.Errorf("%s: %v, and the network is %+v", short, refusal, n)
		}
		w.remove("roads")
		w.expect(nil, putTown("", "huge", 1_000_000))
		if failure := w.putOnTown("again"); !strings.Contains(fmt.Sprint(failure), short) {
			t.Errorf("%s: a query on the huge map gives %v", short, failure)
		}
	}
}

func TestAnEditIsRefusedWhileTheMergersHaveNoRoomBesideTheMapsBeforeIt(t *testing.T) {
	for name, c := range map[string]struct{ mapBytes, windowBytes int }{"large maps": {20e6, 1e3}, "heavy traffic": {1e3, 20e6}} {
		w := bootstrappedCluster(t, 6)
		w.mergerRoom = &wire.MergerRoom{Memory: 100e6}
		w.Run(5 * time.Second)
		edit := func(n int) control.Request {
			r := putTown("", fmt.Sprint(n), 10)
			r.PutNetwork.Version.MatcherBytes = c.mapBytes
			return r
		}
		w.expect(nil, edit(0))
		q := testQuery("roads")
		q.Network, q.Window, q.Refresh, q.NoHistory = "town", 30, 1, true
		w.put(q)
		used, key := c.mapBytes+c.windowBytes, w.query("roads").Key
		w.mergerRoom = &wire.MergerRoom{Memory: 100e6, MemoryUsed: used, Counted: key, OnNetworks: map[uint64]wire.NetworkRoom{key: {Used: used, Window: c.windowBytes}}}
		for n := 1; n <= 2; n++ {
			w.Run(2 * time.Second)
			w.expect(nil, edit(n))
		}
		w.Run(2 * time.Second)
		if refusal := w.expect(control.ErrOverLimit, edit(3)).Failure; !strings.Contains(fmt.Sprint(refusal), "mergers are short of memory") {
			t.Errorf("%s: a fourth map gives %v", name, refusal)
		}
		w.Run(time.Minute)
		w.expect(nil, edit(3))
	}
}

func TestANetworkForgetsNoMapWhileHistoryHoldsTheFramesOfItsBins(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	w.Run(5 * time.Second)
	w.expect(nil, putTown("", "first", 10))
	w.putOnTown("roads")
	for edit := 1; edit < 64; edit++ {
		w.expect(nil, putTown("", fmt.Sprint(edit), 10))
	}
	w.Run(time.Duration(w.view().City.Schedule.Retention()+60) * time.Second) // No merger reports a bin.
	w.expect(control.ErrOverLimit, putTown("", "one more", 10))

	present := w.Second()
	for _, merger := range []string{"merger-0", "merger-1"} {
		w.hosts[merger].role.written = wire.Written{Recorded: present, OthersRecorded: present, Counted: w.query("roads").Key}
	}
	w.Run(time.Minute)
	w.expect(nil, putTown("", "one more", 10))
}

func TestATokenHasNoMoreNetworksOrQueriesOnThemThanItLeavesFree(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	w.Run(5 * time.Second)
	w.expect(nil, putTown("", "first", 10))
	for _, c := range []struct {
		owner             string
		networks, queries int
	}{{"user:ann", 31, 32}, {"user:bob", 16, 16}, {"", 16, 16}} {
		networks, queries := 0, 0
		for i := range 40 {
			put, q := putTown(c.owner, "first", 10), testQuery(fmt.Sprint("q", c.owner, i))
			put.PutNetwork.Name, q.Network, q.Owner = q.ID, "town", c.owner
			if w.leader.ask(put).Failure == nil {
				networks++
			}
			if w.put(q)[0].Failure == nil {
				queries++
			}
		}
		if networks != c.networks || queries != c.queries {
			t.Errorf("%q got %d networks and %d queries, want %d and %d", c.owner, networks, queries, c.networks, c.queries)
		}
	}
}

func TestAMapThatNoMergerCouldReadIsRefused(t *testing.T) {
	known.Bug(t, "a-map-that-is-larger-than-a-merger-kills-it")
	w := bootstrappedCluster(t, 6)
	w.mergerRoom = &wire.MergerRoom{Memory: 100 << 20}
	w.Run(5 * time.Second)
	put := putTown("", "small index", 300)
	put.PutNetwork.Version.MapBytes = 480 << 20
	if w.leader.ask(put).Failure == nil && w.putOnTown("roads") == nil {
		t.Error("mergers with 100 MB for queries must read a map of 480 MB")
	}
}
