package coordinator

import (
	"errors"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/coordinator/catalog"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestPuttingAQueryAgainIsHarmlessUnderAnyLeader(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	first := w.put(testQuery("a"))[0]
	w.kill("coordinator-0")
	w.elect("coordinator-1")
	w.Run(2 * time.Second)

	other := testQuery("a")
	other.Request = []byte("another body")
	puts := w.put(testQuery("a"), other, testQuery("b"), testQuery("b"))
	first.IsNew = false
	if puts[0] != first {
		t.Errorf("first %+v, then %+v", first, puts[0])
	}
	if !errors.Is(puts[1].Failure, control.ErrConflict) {
		t.Errorf("another body got %+v", puts[1])
	}
	if !puts[2].IsNew || puts[3].IsNew || puts[2].Key != puts[3].Key || puts[2].Key <= first.Key {
		t.Errorf("twice in one batch: %+v", puts[2:])
	}
}

func TestARepeatedDeleteSparesANewerQuery(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	remove := control.Request{DeleteQueries: []control.QueryRef{{ID: "a", Key: w.put(testQuery("a"))[0].Key}}}
	w.expect(nil, remove)
	w.expect(control.ErrNotFound, control.Request{GetQuery: new("a")})
	w.put(testQuery("a"))
	w.expect(nil, remove)
	w.expect(nil, control.Request{GetQuery: new("a")})
}

func TestTheFirstWindowIsTheFirstThatIsNotSealed(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	for _, q := range testQueries("q", 20) {
		w.Run(130 * time.Millisecond)
		put := w.put(q)[0]
		if untilSeal := put.FirstEnd.Millis() + int64(w.city.GraceMS) - put.Created; untilSeal <= 0 || untilSeal > 1000 {
			t.Errorf("the first window is sealed %d ms after the query was made", untilSeal)
		}
	}
}

func TestAChangedQueryTakesOverTheWindowsThatWaitForItsGrace(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	q := testQuery("a")
	q.Delay = 30
	first := w.put(q)[0]
	for i, wait := range []time.Duration{10 * time.Second, 50 * time.Second} {
		old := w.put(q)[0]
		w.Run(wait)
		q.Request, q.Changed = fmt.Append(nil, "renamed ", i), &view.Change{Replaces: old.Key, FirstKey: first.Key}
		put := w.put(q)[0]
		if want := max(first.FirstEnd, w.city.Schedule.Open(put.Created)+1-q.Delay); put.FirstEnd != want {
			t.Errorf("its first window ends at %d, and not at %d", put.FirstEnd, want)
		}
	}
}

func TestEachWindowOfAChangedQueryIsInOneGeneration(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	q := testQuery("a")
	q.Delay = 30
	w.put(q)
	w.Run(time.Minute)
	for i, refresh := range []int{60, 60, 1, 2, 3, 6, 1, 1, 7, 1} {
		old := w.query("a")
		w.Run(time.Duration(i*i) * time.Second)
		q.Request, q.Refresh, q.Changed = fmt.Append(nil, "change ", i), refresh, old.ChangeAt(0)
		w.put(q)
		next := w.query("a")
		earlier := next.Earlier()
		until := earlier[len(earlier)-1].Until
		for end := old.FirstEnd; end <= w.city.Schedule.Open(next.Created); end += reading.Second(old.Refresh) {
			if end > until && (end < next.FirstEnd || end%reading.Second(refresh) != 0) {
				t.Fatalf("change %d leaves the window that ends at %d without an answer or a gap", i, end)
			}
		}
		for _, g := range earlier {
			if next.FirstEnd <= g.Until {
				t.Fatalf("after change %d the first window ends at %d, in a gap until %d", i, next.FirstEnd, g.Until)
			}
		}
	}
}

func TestNoKeyIsGivenOutAgainAfterASnapshotOfTheWholeCluster(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	w.put(testQuery("kept"))
	snapshot := maps.Clone(w.store.Rows)
	given := w.put(testQuery("lost"))[0].Key
	for range 2 {
		w.Run(time.Second)
		for name := range w.hosts {
			w.kill(name)
		}
		w.store.Rows = maps.Clone(snapshot)
		for _, name := range coordinatorNames {
			w.startCoordinator(name, w.city)
		}
		w.elect(coordinatorNames[0])
		w.startAll()
		w.Run(15 * time.Second)
		key := w.put(testQuery("new"))[0].Key
		if key <= given || key >= 1<<53 {
			t.Fatalf("key %d follows %d", key, given)
		}
		given = key
	}
}

func TestTheFirstWindowIgnoresTheLeadersWrongClock(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		w := newSimCluster(t, 6)
		w.hosts["coordinator-0"].Skew, w.hosts["coordinator-1"].Skew = skew, skew
		w.startAll()
		w.Run(3 * time.Second)
		if first := w.view().Cluster.First.Millis(); first < sim.StartTime.Millis() || first > sim.StartTime.Millis()+3000 {
			t.Errorf("the cluster began %d ms after its nodes", first-sim.StartTime.Millis())
		}
		w.kill("coordinator-0")
		w.elect("coordinator-1")
		for _, refresh := range []int{1, 7, 3600} {
			q := testQuery(string(rune('a' + refresh)))
			q.Refresh = refresh
			end := w.put(q)[0].FirstEnd
			if ahead := end.Millis() - w.Millis(); int(end)%refresh != 0 || ahead <= -600 || ahead > int64(refresh)*1000-400 {
				t.Errorf("refresh %d: the first window ends %d ms after the acknowledgement", refresh, ahead)
			}
		}
	}
}

// putCentreAhead sets the clocks of all nodes but the stations an hour ahead.
func (w *simCluster) putCentreAhead() {
	for _, h := range w.hosts {
		if h.role == nil || h.role.self.Role != view.Station {
			h.Skew = time.Hour
		}
	}
	w.Run(5 * time.Second)
}

func TestAQueryIsDatedByTheStationsHoweverFewAreLeft(t *testing.T) {
	for _, c := range []struct {
		dead     int
		failover bool
	}{{0, true}, {1, false}, {1, true}, {3, false}} {
		w := bootstrappedCluster(t, 3)
		w.putCentreAhead()
		for id := range c.dead {
			w.kill(w.city.Stations[id].ID.Name())
		}
		w.Run(5 * time.Second)
		if c.failover {
			w.kill("coordinator-0")
			w.elect("coordinator-1")
		}
		if ahead := w.put(testQuery("a"))[0].Created - w.Millis(); max(ahead, -ahead) > 100 {
			t.Errorf("%+v: the query is dated %d ms ahead", c, ahead)
		}
	}
}

// heardOnce makes the leader read one heartbeat of each of some stations, with a time that is off.
func (w *simCluster) heardOnce(stations int, off time.Duration) {
	w.leader.Do(func(now node.Now) {
		registry := w.leader.coordinator.leader.registry
		for _, s := range w.city.Stations[:stations] {
			registry.MarkAlive(now, registry.ByID[s.ID], w.Millis()+off.Milliseconds())
		}
	})
}

func TestHeartbeatsThatWaitedInACutDateNoQuery(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	for _, s := range w.city.Stations {
		w.kill(s.ID.Name())
	}
	w.Run(5 * time.Second)
	w.elect("coordinator-1")
	w.heardOnce(6, -5*time.Second)
	w.expect(control.ErrUnavailable, control.Request{PutQueries: testQueries("a", 1)})
}

func TestTwoWrongStationsThatANewLeaderHearsFirstDateNoQuery(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	for _, s := range w.city.Stations[:2] {
		w.hosts[s.ID.Name()].Skew = time.Hour
	}
	var heal []func()
	for _, s := range w.city.Stations[2:] {
		heal = append(heal, w.cut(sim.From(s.ID.Name())))
	}
	w.After(1500*time.Millisecond, func() {
		for _, h := range heal {
			h()
		}
	})
	w.elect("coordinator-1")
	if ahead := w.put(testQuery("a"))[0].Created - w.Millis(); max(ahead, -ahead) > 100 {
		t.Errorf("the query is dated %d ms ahead", ahead)
	}
}

func TestANewLeaderFollowsAMinorityOfStationsOnlyIfTheCentreAgrees(t *testing.T) {
	for _, c := range []struct {
		wrong []string
		want  *control.Failure
	}{
		{[]string{"station-0", "station-1"}, control.ErrUnavailable},
		{[]string{"coordinator-1"}, nil},
	} {
		w := bootstrappedCluster(t, 6)
		for _, name := range c.wrong {
			w.hosts[name].Skew = time.Hour
		}
		for _, s := range w.city.Stations[2:] {
			w.cut(sim.From(s.ID.Name()))
		}
		w.elect("coordinator-1")
		w.Run(10 * time.Second)
		for _, put := range w.expect(c.want, control.Request{PutQueries: testQueries("a", 1)}).Puts {
			if ahead := put.Created - w.Millis(); max(ahead, -ahead) > 100 {
				t.Errorf("with %v wrong, the query is dated %d ms ahead", c.wrong, ahead)
			}
		}
	}
}

func TestALeaderThatSharesTheWrongClockOfTheOnlyStationsThatItHearsDatesNoQuery(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	for _, name := range []string{"station-0", "station-1", "coordinator-1"} {
		w.hosts[name].Skew = time.Hour
	}
	for _, s := range w.city.Stations[2:] {
		w.cut(sim.From(s.ID.Name()))
	}
	w.elect("coordinator-1")
	w.Run(10 * time.Second)
	w.expect(control.ErrUnavailable, control.Request{PutQueries: testQueries("a", 1)})
}

func TestAQueryThatWasDatedAheadIsDatedAgain(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	w.put(testQuery("a"))
	q := w.query("a")
	q.Created, q.FirstEnd = q.Created+3600_000, q.FirstEnd+3600
	q.Confirmed = false
	w.overwrite(q)
	w.Run(time.Minute)
	if ahead := w.query("a").FirstEnd.Millis() - w.Millis(); ahead > 0 {
		t.Errorf("its first window is still %d ms away", ahead)
	}
}

// putDatedAhead registers a query as version 0.3.0 did when the centre's clocks were an hour ahead.
func (w *simCluster) putDatedAhead(id string) view.Query {
	w.put(testQuery(id))
	q := w.query(id)
	q.Created, q.FirstEnd, q.Confirmed = q.Created+3600_000, q.FirstEnd+3600, false
	w.overwrite(q)
	return q
}

func TestTheHistoryOfAQueryThatIsDatedAgainBeginsAtItsNewDate(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	old := w.putDatedAhead("a")
	w.Run(time.Minute)
	if q := w.query("a"); q.FirstKey() != old.Key || q.FirstCreated() > w.Millis() {
		t.Errorf("it continues %+v", q.Changed)
	}
}

func TestAQueryIsNotDatedAgainBeforeWindowsThatAChangeHasMadeAGap(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	q := w.putDatedAhead("a")
	q.Changed = &view.Change{Replaces: 1, FirstKey: 1, FirstCreated: w.Millis()}
	w.overwrite(q)
	w.Run(time.Minute)
	if gap, first := q.Earlier()[0], w.query("a").FirstEnd; first <= gap.Until {
		t.Errorf("its subscribers get a gap until %d, and then windows from %d", gap.Until, first)
	}
}

func TestNoQueryIsDatedAgainWhileNoSealShowsHowFarTheTimeHadCome(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	for _, s := range w.city.Stations {
		w.hosts[s.ID.Name()].role.editLoad = func(load *wire.GroupLoad) { load.Sealed = 0 }
	}
	w.Run(5 * time.Second)
	q := w.putDatedAhead("a") // or rightly, before the stations booted with clocks that are behind
	w.Run(time.Minute)
	if w.query("a").Key != q.Key {
		t.Error("it was dated again")
	}
}

func TestAQueryThatWasMadeBeforeTheClocksWereSetBackKeepsItsDate(t *testing.T) {
	for _, byEarlierVersion := range []bool{false, true} {
		w := bootstrappedCluster(t, 6)
		w.put(testQuery("a"))
		q := w.query("a")
		q.Created, q.FirstEnd, q.Confirmed = q.Created+3600_000, q.FirstEnd+3600, q.Confirmed && !byEarlierVersion
		w.overwrite(q)
		if byEarlierVersion { // only a seal then shows that its time had come
			w.kill("station-5")
			w.Run(time.Second)
			w.leader.coordinator.leader.registry.ByID[5].Load = &wire.StationLoad{Groups: []wire.GroupLoad{{Group: 5, Sealed: q.FirstEnd}}}
		}
		w.Run(time.Minute)
		if w.query("a").Key != q.Key {
			t.Errorf("it was dated again; made by an earlier version: %v", byEarlierVersion)
		}
	}
}

func TestALeaderThatHasHeardNoStationDatesNoQueryAndGivesGatewaysNoTime(t *testing.T) {
	w := bootstrappedCluster(t, 3)
	w.putCentreAhead()
	for _, s := range w.city.Stations {
		w.kill(s.ID.Name())
	}
	w.Run(time.Second)
	w.elect("coordinator-1")
	w.expect(control.ErrUnavailable, control.Request{PutQueries: testQueries("a", 1)})
	if millis := w.expect(nil, control.Request{Status: true}).StationTimeMS; millis != 0 {
		t.Errorf("it gives a time that is %d ms ahead", millis-w.Millis())
	}
	for _, s := range w.city.Stations {
		w.startStation(s.ID)
	}
	w.Run(8 * time.Second)
	if ahead := w.expect(nil, control.Request{Status: true}).StationTimeMS - w.Millis(); max(ahead, -ahead) > 100 {
		t.Errorf("with the stations back, its time is %d ms ahead", ahead)
	}
}

func TestALeaderThatWakesDoesNotTakeTheTimeFromBeforeItsSleep(t *testing.T) {
	for _, sleep := range []func(*sim.Host){(*sim.Host).Pause, (*sim.Host).Suspend} {
		for _, leadingFor := range []time.Duration{0, 2 * time.Second} {
			w := bootstrappedCluster(t, 6)
			w.elect("coordinator-0")
			w.Run(leadingFor)
			sleep(w.leader.Host)
			w.Run(2 * time.Second)
			heal := w.cut(sim.To("coordinator-0")) // so the heartbeats that wait for it are all old
			w.Run(7 * time.Second)
			heal()
			w.leader.Resume()
			if created := w.put(testQuery("a"))[0].Created; created < w.Millis()-100 {
				t.Errorf("after %v as leader, the query was created %d ms ago", leadingFor, w.Millis()-created)
			}
		}
	}
}

func TestADeposedLeaderAcknowledgesNothing(t *testing.T) {
	for _, request := range []control.Request{{PutQueries: testQueries("a", 1)}, {GetQuery: new("a")}} {
		w := bootstrappedCluster(t, 6)
		old := w.leader
		w.elect("coordinator-1", old.Name)
		if reply := old.ask(request); reply != nil || old.coordinator.leader != nil || w.store.Rows["query/a0"] != nil {
			t.Errorf("it replied %+v", reply)
		}
	}
}

func TestACommitThatIsCutShortLeavesNoKeyToBeUsedTwice(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	w.term.Tear(5)
	if reply := w.leader.ask(control.Request{PutQueries: testQueries("a", 10)}); reply != nil {
		t.Fatalf("acknowledged: %+v", reply)
	}
	w.elect("coordinator-1")
	keys := map[uint64]bool{}
	for _, p := range w.put(append(testQueries("b", 10), testQueries("a", 10)...)...) {
		keys[p.Key] = true
	}
	if len(keys) != 20 {
		t.Errorf("20 queries have %d keys", len(keys))
	}
	w.expectViewsInSync()
}

func TestRequestsThatArriveTogetherShareACommit(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	before, answered := w.store.Commits, 0
	for _, q := range testQueries("a", 1000) {
		w.leader.Do(func(node.Now) {
			w.leader.coordinator.Handle(&control.Request{PutQueries: []view.Query{q}}, func(*control.Reply) { answered++ })
		})
	}
	w.Run(time.Second)
	if answered != 1000 || w.store.Commits-before > 2 {
		t.Errorf("%d answered in %d commits", answered, w.store.Commits-before)
	}
}

func TestAOneOffQueryKeepsItsWindowAndIsRemoved(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	q := testQuery("once")
	q.Once, q.FirstEnd = true, w.view().Cluster.First+1
	if end := w.put(q, testQuery("standing"))[0].FirstEnd; end != q.FirstEnd {
		t.Errorf("its window moved from %d to %d", q.FirstEnd, end)
	}
	w.Run(catalog.KeepOnce - time.Second)
	w.elect("coordinator-1")
	w.expect(nil, control.Request{GetQuery: new("once")})
	w.Run(5 * time.Second)
	w.expect(control.ErrNotFound, control.Request{GetQuery: new("once")})
	w.expect(nil, control.Request{GetQuery: new("standing")})
}

func TestOnlyOneOfTwoWritersSwapsARecord(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	swap := func(old, value string) control.Request {
		return control.Request{WriteRecord: &control.RecordWrite{Key: "lease/a", Swap: true, Old: []byte(old), Value: []byte(value)}}
	}
	w.expect(nil, swap("", "mine"))
	w.expect(nil, swap("", "mine"))
	w.expect(control.ErrConflict, swap("", "theirs"))
	w.expect(nil, swap("mine", ""))
	w.expect(control.ErrNotFound, control.Request{GetRecord: new("lease/a")})
}

func TestALeaderThatIsElectedAsACutHealsTakesNoTimeFromTheHeartbeatsThatWaitedInIt(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	w.elect("coordinator-1")
	w.Run(2 * time.Second)
	w.leader.Do(func(now node.Now) {
		store, rows := w.store.Elect()
		stored, _ := state.Load(rows)
		w.leader.coordinator.Lead(now, store, stored)
		for _, n := range stored.View.Nodes {
			if n.Role == view.Station {
				w.leader.coordinator.Receive(now, n.Name, &wire.Heartbeat{Run: n.Run, Incarnation: n.Incarnation, Clock: now.Wall - 3000})
			}
		}
	})
	asked := w.Millis()
	if put := w.put(testQuery("a"))[0]; put.Created < asked-1000 {
		t.Errorf("the query is dated %d ms before it was asked for", asked-put.Created)
	}
}

func TestAQueryThatWasBothMadeAndChangedAheadKeepsItsDateUntilItIsMadeAgain(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	q := w.putDatedAhead("a")
	q.Changed = &view.Change{Replaces: 1, FirstKey: 1, FirstCreated: q.Created - 60_000}
	w.overwrite(q)
	w.Run(time.Minute)
	if kept := w.query("a"); kept.Key != q.Key || kept.FirstEnd != q.FirstEnd {
		t.Error("its subscribers get windows before a gap that they have had")
	}
	w.remove("a")
	if again := w.put(testQuery("a"))[0]; again.FirstEnd > w.Second()+2 {
		t.Errorf("made again, it begins in %d s", again.FirstEnd-w.Second())
	}
}

func TestGatewaysGetTheTimeForGapsWhileEveryStationIsDown(t *testing.T) {
	w := bootstrappedCluster(t, 3)
	for _, s := range w.city.Stations {
		w.kill(s.ID.Name())
	}
	w.Run(time.Second)
	w.elect("coordinator-1")
	w.Run(time.Minute)
	if w.expect(nil, control.Request{Status: true}).StationTimeMS == 0 {
		t.Error("the centre's clocks are right, and the leader gives no time")
	}
}

// returnWithoutStations has all lose power for ten minutes, and the centre run for one.
func returnWithoutStations(t *testing.T, meanwhile func(*simCluster)) *simCluster {
	w := bootstrappedCluster(t, 3)
	for _, s := range w.city.Stations {
		w.kill(s.ID.Name())
	}
	w.leader.Pause()
	w.Run(10 * time.Minute)
	meanwhile(w)
	w.elect("coordinator-1")
	w.Run(time.Minute)
	return w
}

func TestGatewaysGetATimeThatHasPassedHoweverLongTheOutageWas(t *testing.T) {
	for _, meanwhile := range []func(*simCluster){func(*simCluster) {}, (*simCluster).putCentreAhead} {
		w := returnWithoutStations(t, meanwhile)
		reply := w.expect(nil, control.Request{Status: true})
		if behind := time.Duration(w.Millis()-reply.PassedTimeMS) * time.Millisecond; behind < 10*time.Minute || behind > 10*time.Minute+10*time.Second {
			t.Errorf("the time is %v behind", behind)
		}
	}
}

func TestANewLeaderTakesQueriesWhileMostStationsAreAway(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	members := w.view().Groups[0].Members[:2]
	for _, s := range w.city.Stations {
		if s.ID != members[0] && s.ID != members[1] {
			w.hosts[s.ID.Name()].Pause()
		}
	}
	w.Run(5 * time.Second)
	w.elect("coordinator-1")
	w.Run(5 * time.Second)
	commits := w.store.Commits
	if put := w.put(testQuery("a"))[0]; put.Failure != nil || w.store.Commits != commits+1 {
		t.Errorf("a query takes %d commits: %v", w.store.Commits-commits, put.Failure)
	}
}
