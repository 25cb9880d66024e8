package station

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestOldResendsAreLookedUpOnDiskByAnyLeaderWhileLiveWorkGoesOn(t *testing.T) {
	w := newTestCluster(t, 1)
	var resends []reading.Reading
	var want []reading.Status
	for range 30 {
		saved, neverSent := w.reading(0, w.Millis()), w.reading(0, w.Millis())
		w.nodes[3].offer(saved)
		resends = append(resends, saved, neverSent)
		want = append(want, reading.Saved, reading.Late)
		w.Run(time.Second)
	}
	w.Run(2 * time.Second)
	for leader := range 2 {
		if l := w.nodes[leader].station.leaderOf(0); l == nil || !l.ledger.Evicted(resends[0].Second()) {
			t.Fatalf("station %d does not lead, or has an old second in memory", leader)
		}
		got := w.nodes[3].offer(resends...)
		live := w.nodes[3].offer(w.reading(0, w.Millis()))
		w.Run(400 * ms)
		expect(t, live, reading.Saved)
		w.Run(time.Second)
		expect(t, got, want...)
		w.nodes[leader].kill()
		w.Run(2 * time.Second)
	}
}

func TestABusyGroupWithRoomLooksUpResendsFromItsWholeHorizonAtTheFirstTry(t *testing.T) {
	w := newTestCluster(t, 1)
	var resends []reading.Reading
	for range 50 {
		readings := make([]reading.Reading, 4000)
		for i := range readings {
			readings[i] = w.reading(0, w.Millis())
		}
		w.nodes[0].offer(readings...)
		resends = append(resends, readings[0])
		w.Run(time.Second)
	}
	got := w.nodes[3].offer(resends...)
	w.Run(3 * time.Second)
	expect(t, got, slices.Repeat([]reading.Status{reading.Saved}, len(resends))...)
}

func TestAResendIsAnsweredByWhicheverMemberOfAStoppedLogKnowsItsSecond(t *testing.T) {
	for emptied := range 2 {
		w := newTestCluster(t, 1)
		w.Run(time.Second)
		saved, neverSent := w.reading(0, w.Millis()), w.reading(0, w.Millis())
		w.nodes[3].offer(saved)
		w.Run(5 * time.Second)

		w.nodes[2].kill()
		w.nodes[emptied].kill()
		w.nodes[emptied].disk = memdisk.New(1)
		w.nodes[emptied].start()
		old := w.view.Groups[0]
		old.Stopping = true
		w.regroup(0, old)
		w.Run(2 * time.Second)
		inDoubt := w.reading(0, w.Millis())
		old.Stopping = false
		old.End = w.Second() + 4
		w.regroup(0, view.Group{
			Members: old.Members, InitialMembers: old.Members, Absent: old.Members[2:], Epoch: 1, First: old.End, Predecessors: []view.Group{old},
		})
		w.Run(7 * time.Second)

		got := w.nodes[3].offer(w.reading(0, w.Millis()), saved, neverSent, inDoubt)
		w.Run(time.Second)
		expect(t, got, reading.Saved, reading.Saved, reading.Late, reading.Unknown)
	}
}

// A search decodes seconds of the log. If each resend needed one, the searches of a machine's stations would fill its cores.
func TestASteadyTrickleOfOldResendsIsAnsweredFromMemory(t *testing.T) {
	t.Parallel()
	w := newTestCluster(t, 1)
	var sent []reading.Reading
	for second := range 60 {
		sent = append(sent, w.reading(0, w.Millis()))
		w.nodes[3].offer(sent[second])
		if second < 25 {
			w.Run(time.Second)
			continue
		}
		resends := []reading.Reading{sent[second-25], sent[second-5-second*7%20]}
		for _, r := range resends {
			if second > 35 && w.nodes[0].station.leaderOf(0).ledger.Evicted(r.Second()) {
				t.Fatalf("after %d s of resends, one of %d s ago needs a search", second-25, w.Second()-r.Second())
			}
		}
		got := w.nodes[3].offer(resends...)
		if w.Run(time.Second); second > 35 {
			expect(t, got, reading.Saved, reading.Saved)
		}
	}
}

func TestASecondThatIsAskedAboutStaysInMemoryThroughASendersLongestPause(t *testing.T) {
	t.Parallel()
	w := newTestCluster(t, 1)
	r := w.reading(0, w.Millis())
	w.nodes[3].offer(r)
	w.Run(20 * time.Second)
	for range 4 {
		got := w.nodes[3].offer(r)
		w.Run(8 * time.Second)
		if expect(t, got, reading.Saved); w.nodes[0].station.leaderOf(0).ledger.Evicted(r.Second()) {
			t.Fatal("the next resend needs another search")
		}
	}
}

func TestAFewOldResendsAreSettledOnAMachineThatStaysBusy(t *testing.T) {
	t.Parallel()
	l := newSharedLoad(t, 1)
	l.Run(6 * time.Second)
	old := l.reading(0, l.Millis())
	l.nodes[0].offer(old)
	l.Run(time.Second)
	l.Every(100*ms, func() {
		for _, s := range l.nodes {
			s.station.admission.NoteWait(50 * ms)
		}
	})
	l.Run(8 * time.Second)
	if l.nodes[0].station.admission.HasRoomForThePast() {
		t.Fatal("the leader has room")
	}
	var got []reading.Status
	for pause := 250 * ms; pause <= 8*time.Second && !slices.Contains(got, reading.Saved); pause *= 2 {
		result := l.nodes[3].offer(old)
		l.Run(max(pause, limits.RoutingTimeout))
		got = append(got, *result...)
	}
	if !slices.Contains(got, reading.Saved) {
		t.Errorf("the resends were %v", got)
	}
}

func TestAResendThatNearsItsHorizonIsSettledAmongManyThatAreShed(t *testing.T) {
	t.Parallel()
	w := newTestCluster(t, 1)
	old := w.reading(0, w.Millis())
	w.nodes[0].offer(old)
	w.Every(100*ms, func() {
		for _, s := range w.nodes {
			s.station.admission.NoteWait(50 * ms)
			s.station.admission.NoteOffered(1000, 500)
		}
	})
	w.Run(10 * time.Second)
	got := w.nodes[3].offer(old)
	w.Run(15 * time.Second)
	expect(t, got, reading.Shed)

	got = w.nodes[3].offer(slices.Repeat([]reading.Reading{old}, 4000)...)
	w.Run(limits.RoutingTimeout)
	expect(t, got, slices.Repeat([]reading.Status{reading.Saved}, 4000)...)

	// A backlog leaves a debt.
	w.nodes[3].offer(slices.Repeat([]reading.Reading{old}, 16_000)...)
	w.Run(time.Second)
	got = w.nodes[3].offer(old)
	w.Run(time.Second)
	expect(t, got, reading.Shed)
}

func TestAResendThatNearsItsHorizonIsShedBesideLiveReadings(t *testing.T) {
	t.Parallel()
	w := newTestCluster(t, 1)
	old := w.reading(0, w.Millis())
	w.nodes[0].offer(old)
	w.Run(25 * time.Second)
	got, s := new([]reading.Status), w.nodes[3]
	s.Do(func(now node.Now) {
		s.station.router.UrgentAllowance = 1000
		s.station.router.Offer(now, []reading.Reading{old}, wire.Shedding{Vehicles: 1, Old: true}, func(statuses []reading.Status) { *got = statuses })
	})
	w.Run(limits.RoutingTimeout)
	expect(t, got, reading.Shed)
}

// Shedding them for a moment makes a lull. That must not delay the next search so much that they are shed again.
func TestResendsThatKeepComingAreLookedUpOnAHalfIdleMachine(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		w := newTestCluster(t, seed)
		w.nodes[0].station.admission.IdleTime = func() time.Duration { return w.Elapsed() / 2 }
		var resends []reading.Reading
		refused := 0
		for tick := range 320 {
			r := w.reading(0, w.Millis())
			w.nodes[0].offer(r)
			if resends = append(resends, r); tick >= 200 {
				w.nodes[3].Do(func(now node.Now) {
					w.nodes[3].station.Offer(now, resends[tick-200:], func(statuses []reading.Status) {
						refused += len(slices.DeleteFunc(slices.Clone(statuses), func(s reading.Status) bool { return s == reading.Saved }))
					})
				})
			}
			w.Run(250 * ms)
		}
		if refused > 0 {
			t.Errorf("seed %d: %d resends were refused", seed, refused)
		}
	}
}

func TestAStationWithAnIdleUplinkAnswersLookupsWhileASuccessorsOtherVoterHasASlowLink(t *testing.T) {
	checkLookupsBesideASlowVoter(t, 20_000)
}

func TestAStationWithAThirdOfItsUplinkFreeAnswersLookupsWhileASuccessorsOtherVoterHasASlowLink(t *testing.T) {
	checkLookupsBesideASlowVoter(t, 7000)
}

// Only station 1 knows a second of group 0's stopped log. It also leads group 1's successor, whose other voter has a slow link.
// It sends about 4,500 bytes a second.
func checkLookupsBesideASlowVoter(t *testing.T, uplink int) {
	w := newTestCluster(t, 1)
	w.nodes[1].stateUplink(uplink)
	saved := w.reading(0, w.Millis())
	w.nodes[5].offer(saved)
	w.Run(5 * time.Second)

	w.nodes[2].kill()
	w.nodes[0].kill()
	w.nodes[0].disk = memdisk.New(1)
	w.nodes[0].start()
	w.succeed(0)
	w.succeedWithout(1, 2)
	w.Run(10 * time.Second)
	w.Impair(sim.Across(w.nodes[1].Name, w.nodes[3].Name), sim.Conditions{PerByte: time.Second / 2000})
	var resends []*[]reading.Status
	for range 100 {
		for range 20 {
			w.nodes[1].offer(w.reading(w.view.City.CellsOf(1)[0], w.Millis()))
		}
		resends = append(resends, w.nodes[5].offer(saved))
		w.Run(100 * ms)
	}
	w.Run(3 * time.Second)
	unsettled := slices.DeleteFunc(resends, func(got *[]reading.Status) bool { return slices.Equal(*got, []reading.Status{reading.Saved}) })
	if len(unsettled) > 0 {
		t.Errorf("%d of 100 resends are not settled, the first being %v", len(unsettled), *unsettled[0])
	}
}
