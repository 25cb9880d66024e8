package node

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/version"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// harness is both the role and the environment of an Attached.
type harness struct {
	Role
	Env
	*testing.T
	attached *Attached
	now      Now
	sentTo   string
	seen     []int64
	advances int
	failure  error
	holder   view.Node // of its name, in updates
}

func newHarness(t *testing.T, cluster string) *harness {
	r := &harness{T: t, holder: view.Node{Name: "merger-0", Run: 1, Incarnation: 3}}
	r.attached = Attach(r, r, view.Node{Name: "merger-0", Run: 1}, cluster, []string{"a", "b", "c"})
	r.runFor(0)
	return r
}

func (r *harness) Send(to string, _ wire.Message) bool           { r.sentTo = to; return true }
func (r *harness) Fail(err error)                                { r.failure = err }
func (r *harness) ApplyView(_ Now, _ *view.View, u *view.Update) { r.seen = append(r.seen, u.Revision) }
func (r *harness) Advance(Now) time.Duration                     { r.advances++; return time.Hour }
func (r *harness) FillHeartbeat(Now, *wire.Heartbeat)            {}

func (r *harness) runFor(d time.Duration) {
	end := r.now.Mono + d
	for r.now.Mono <= end {
		r.now.Mono += min(r.attached.Advance(r.now), 10*time.Millisecond)
	}
}

func (r *harness) update(from string, since, revision int64) {
	file := city.File{BBox: []float64{0, 0, 0.01, 0.01}, Stations: []city.Station{{ID: 0}, {ID: 1}, {ID: 2}}}
	u := &view.Update{Since: since, Revision: revision, Cluster: &view.Cluster{ID: "ours", City: file}}
	u.Nodes.Put = map[string]view.Node{"merger-0": r.holder}
	r.attached.Receive(r.now, from, &wire.ViewUpdate{Leading: true, Update: u})
}

func TestHeartbeatsFollowTheLeaderAndSkipASilentOne(t *testing.T) {
	r := newHarness(t, "")
	r.attached.Receive(r.now, "a", &wire.ViewUpdate{Leader: "c"})
	r.runFor(time.Second)
	if r.sentTo != "c" {
		t.Fatalf("sent a heartbeat to %s after being sent to c", r.sentTo)
	}
	r.runFor(limits.CoordinatorTimeout)
	if r.sentTo != "a" {
		t.Fatalf("sent a heartbeat to %s after c fell silent", r.sentTo)
	}
}

func TestAViewNeverGoesBackOrSkipsAnUpdate(t *testing.T) {
	r := newHarness(t, "")
	r.update("a", 0, 5)
	r.update("b", 0, 4)
	r.update("a", 6, 7)
	r.update("a", 5, 8)
	if len(r.seen) != 2 || r.seen[1] != 8 {
		t.Fatalf("the role saw revisions %v", r.seen)
	}
}

func TestARoleRunsOnlyWhileItsProcessHoldsTheName(t *testing.T) {
	r := newHarness(t, "")
	for revision, run := range []uint64{7, 1, 8} {
		r.holder.Run = run
		r.holder.Incarnation = int64(revision + 1)
		r.update("a", 0, r.holder.Incarnation)
	}
	if len(r.seen) != 1 || r.seen[0] != 2 || r.failure == nil {
		t.Fatalf("the role saw revisions %v, and the failure is %v", r.seen, r.failure)
	}
}

func TestANodeStopsRatherThanJoinAnotherCluster(t *testing.T) {
	r := newHarness(t, "theirs")
	r.update("a", 0, 5)
	if r.failure == nil || len(r.seen) > 0 {
		t.Fatalf("the role saw %v, and the failure is %v", r.seen, r.failure)
	}
}

func TestARoleStartsOnlyUnderALeaderAndThenGoesOnWithoutOne(t *testing.T) {
	r := newHarness(t, "ours")
	r.runFor(time.Hour)
	if r.attached.Started() || r.advances > 0 {
		t.Fatal("it has started")
	}
	r.update("a", 0, 5)
	r.runFor(time.Hour)
	before := r.advances
	r.runFor(time.Second)
	if r.advances == before || r.failure != nil {
		t.Fatalf("it has stopped: %v", r.failure)
	}
}

func TestANodeFollowsALeaderThatWasAddedAfterItsStart(t *testing.T) {
	r := newHarness(t, "")
	r.attached.Receive(r.now, "stranger", &wire.ViewUpdate{Leader: "x", Coordinators: map[string]string{"x": "x:1"}})
	r.attached.Receive(r.now, "a", &wire.ViewUpdate{Leader: "e", Coordinators: map[string]string{"a": "a:1", "d": "d:1", "e": "e:1"}})
	r.runFor(time.Second)
	if r.sentTo != "e" {
		t.Fatalf("sent a heartbeat to %s after being sent to e", r.sentTo)
	}
	r.update("x", 0, 4)
	r.update("e", 0, 5)
	if len(r.seen) != 1 || r.seen[0] != 5 {
		t.Fatalf("the role saw revisions %v", r.seen)
	}
}

func TestANodeStopsAsSoonAsThePiecesOfItsFirstViewOutgrowItsMemory(t *testing.T) {
	const megabyte = 1 << 20
	for name, c := range map[string]struct {
		started bool
		ids     []string
		stops   bool
	}{
		"they fit":            {ids: []string{"a", "b", "c"}},
		"they do not":         {ids: []string{"a", "b", "c", "d"}, stops: true},
		"some replace others": {ids: []string{"a", "b", "c", "a", "b"}},
		"it has started":      {ids: []string{"a", "b", "c", "d"}, started: true},
	} {
		r := newHarness(t, "")
		r.attached.Memory = 5 * megabyte
		if c.started {
			r.update("a", 0, 5)
		}
		for i, id := range c.ids {
			piece := &wire.QueryPiece{QueryTransfer: wire.QueryTransfer{Through: int64(i + 1)}, After: int64(i), AsOf: 9}
			piece.Changes.Queries = []*view.Query{{ID: id, Key: uint64(i + 1), Request: make([]byte, megabyte)}}
			r.attached.Receive(r.now, "a", &wire.ViewUpdate{Leading: true, Piece: piece})
		}
		if (r.failure != nil) != c.stops {
			t.Errorf("%s: its failure is %v", name, r.failure)
		}
	}
}

func TestAProgramStopsBeforeItsViewHasAVersionThatItDoesNotKnow(t *testing.T) {
	r := newHarness(t, "")
	r.update("a", 0, 1)
	cluster := r.attached.View().Cluster
	cluster.Version = version.First + 1
	r.attached.Receive(r.now, "a", &wire.ViewUpdate{Leading: true, Update: &view.Update{Since: 1, Revision: 2, Cluster: &cluster}})
	if r.failure == nil || len(r.seen) != 1 || r.attached.View().Cluster.Version != 0 {
		t.Errorf("it fails with %v, after the revisions %v", r.failure, r.seen)
	}
}
