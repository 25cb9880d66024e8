package coordinator

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestEvenTheRootsQueriesAreRefusedWhenTheMergersHaveNoRoom(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	try := func(id string, memory int, once bool) string {
		q := testQuery(id)
		q.Memory = memory
		q.Once = once
		failure := w.put(q)[0].Failure
		if failure == nil {
			return ""
		} else if !errors.Is(failure, control.ErrOverLimit) {
			t.Fatal(failure)
		}
		return failure.Detail
	}
	report := func(room wire.MergerRoom) {
		w.mergerRoom = &room
		w.Run(2 * time.Second)
	}
	w.Run(5 * time.Second)
	report(wire.MergerRoom{Memory: 100_000})
	if try("a", 40_000, false) != "" || !strings.Contains(try("b", 40_000, false), "short of memory") {
		t.Error("a query that no merger has counted yet took no room")
	}
	report(wire.MergerRoom{Memory: 100_000, MemoryUsed: 35_000, Counted: w.query("a").Key})
	if try("b", 40_000, false) != "" || try("c", 1000, false) == "" || try("small", 100, false) != "" {
		t.Error("the mergers' count did not replace the estimate, or large queries left no room for a small one")
	}
	report(wire.MergerRoom{Memory: 1 << 30, ShortOfCPU: true})
	if !strings.Contains(try("d", 100, false), "short of CPU") || try("a", 40_000, false) != "" || try("question", 100, true) != "" {
		t.Error("a shortage of CPU must stop new standing queries, and nothing else")
	}
}

func TestQueriesAreRefusedWhenAGatewayCouldNotKeepTheirAnswers(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	w.gatewayMemory = 1_000_000
	w.Run(5 * time.Second)
	accepted := func(kept int, ids ...string) (n int) {
		var queries []view.Query
		for _, id := range ids {
			q := testQuery(id)
			q.Kept = kept
			queries = append(queries, q)
		}
		for _, put := range w.put(queries...) {
			if put.Failure == nil {
				n++
			} else if !errors.Is(put.Failure, control.ErrOverLimit) || !strings.Contains(put.Failure.Detail, "gateways") {
				t.Fatal(put.Failure)
			}
		}
		return n
	}
	if accepted(300_000, "a", "b", "c") != 2 || accepted(300_000, "d") != 0 || accepted(1000, "small") != 1 {
		t.Error("large queries must fill three quarters of the memory, and leave room for a small one")
	}
	w.elect("coordinator-1")
	w.Run(3 * time.Second)
	if accepted(300_000, "d") != 0 {
		t.Error("a new leader forgot what the queries take")
	}
}

func TestALeaderGoesByItsOwnMemoryToo(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	w.leader.coordinator.config.Memory = 1000
	w.Run(time.Second)
	if put := w.put(testQuery("a"))[0]; put.Failure == nil || !strings.Contains(put.Failure.Detail, "coordinators are short") {
		t.Error(put.Failure)
	}
}

func TestQueriesAreAdmittedByTheSmallerMergerOfAPairEvenWhileItIsAway(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	w.Run(5 * time.Second)
	w.mergerRoom = &wire.MergerRoom{Memory: 100_000}
	w.Run(2 * time.Second)
	w.kill("merger-0")
	w.mergerRoom = &wire.MergerRoom{Memory: 1 << 30, MemoryUsed: 50_000, Counted: math.MaxUint64}
	for i := range 3 { // It counts as alive at first.
		w.Run(2 * time.Second)
		large, small := testQuery(fmt.Sprint("large", i)), testQuery(fmt.Sprint("small", i))
		large.Memory, small.Memory = 80_000, 1000
		if puts := w.put(large, small); puts[0].Failure == nil || puts[1].Failure != nil {
			t.Errorf("after %d s: %v, %v", 2+2*i, puts[0].Failure, puts[1].Failure)
		}
	}
}

func TestACoordinatorThatCouldNotHoldTheQueriesIsRefusedAtItsStart(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	w.put(testQueries("q", 100)...)
	l := w.leader.coordinator.leader
	for memory, refused := range map[int]bool{0: false, 10_000: true, 1 << 20: false} {
		starting := &wire.Heartbeat{Run: 12345, CoordinatorMemory: memory}
		if why := l.memoryRefusal("coordinator-1", starting); strings.Contains(why, "MB of memory") != refused {
			t.Errorf("with %d bytes: %q", memory, why)
		}
	}
	if why := l.memoryRefusal("coordinator-1", &wire.Heartbeat{Run: w.view().Nodes["coordinator-1"].Run, CoordinatorMemory: 10_000}); why != "" {
		t.Errorf("one that runs is stopped: %s", why)
	}
}
