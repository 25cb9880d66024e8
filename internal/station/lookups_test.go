package station

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestOldResendsAreLookedUpOnDiskByAnyWriterWhileLiveWorkGoesOn(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	var resends []reading.Reading
	var want []reading.Status
	for range 30 {
		saved, neverSent := c.newVehicle(0, c.Millis()), c.newVehicle(0, c.Millis())
		c.nodes[3].offer(saved)
		resends = append(resends, saved, neverSent)
		want = append(want, reading.Saved, reading.Late)
		c.Run(sec)
	}
	c.Run(2 * sec)
	for writer := range 2 {
		if g := c.nodes[writer].findGroup(0); g.newestWriter() == nil || !g.isOnlyInLog(resends[0].Second()) {
			t.Fatalf("station %d does not write, or has an old second in memory", writer)
		}
		got := c.nodes[3].offer(resends...)
		live := c.nodes[3].offer(c.newVehicle(0, c.Millis()))
		c.Run(400 * ms)
		expect(t, live, reading.Saved)
		c.Run(sec)
		expect(t, got, want...)
		c.nodes[writer].kill()
		c.Run(2 * sec)
	}
}

func TestNoResendExpiresBeforeItsGraceAndTheHorizonHavePassed(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1, func(f *city.File) { f.ResendHorizonS = 10 })
	r := c.newVehicle(0, c.Millis())
	c.nodes[3].want([]reading.Reading{r}, reading.Saved)
	c.Run(time.Duration(r.Time+10_450-c.Millis()) * ms)
	c.nodes[3].want([]reading.Reading{r}, reading.Saved)
	c.Run(sec)
	c.nodes[3].want([]reading.Reading{r}, reading.Expired)
}

func TestABusyGroupWithRoomLooksUpResendsFromItsWholeHorizonAtTheFirstTry(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	var resends []reading.Reading
	for range 50 {
		readings := make([]reading.Reading, 4000)
		for i := range readings {
			readings[i] = c.newVehicle(0, c.Millis())
		}
		c.nodes[0].offer(readings...)
		resends = append(resends, readings[0])
		c.Run(sec)
	}
	got := c.nodes[3].offer(resends...)
	c.Run(3 * sec)
	expect(t, got, slices.Repeat([]reading.Status{reading.Saved}, len(resends))...)
}

// A search decodes seconds of the log. If each resend needed one, the searches of a machine's stations would fill its cores.
func TestASteadyTrickleOfOldResendsIsAnsweredFromMemory(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	var sent []reading.Reading
	for second := range 60 {
		sent = append(sent, c.newVehicle(0, c.Millis()))
		c.nodes[3].offer(sent[second])
		if second < 25 {
			c.Run(sec)
			continue
		}
		resends := []reading.Reading{sent[second-25], sent[second-5-second*7%20]}
		for _, r := range resends {
			if second > 35 && c.nodes[0].findGroup(0).isOnlyInLog(r.Second()) {
				t.Fatalf("after %d s of resends, one of %d s ago needs a search", second-25, c.Second()-r.Second())
			}
		}
		got := c.nodes[3].offer(resends...)
		c.Run(sec)
		if second > 35 {
			expect(t, got, reading.Saved, reading.Saved)
		}
	}
}

func TestASecondThatIsAskedAboutStaysInMemoryThroughASendersLongestPause(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	r := c.newVehicle(0, c.Millis())
	c.nodes[3].offer(r)
	c.Run(20 * sec)
	for range 4 {
		got := c.nodes[3].offer(r)
		c.Run(8 * sec)
		expect(t, got, reading.Saved)
		if c.nodes[0].findGroup(0).isOnlyInLog(r.Second()) {
			t.Fatal("the next resend needs another search")
		}
	}
}

func TestAFewOldResendsAreSettledOnAMachineThatStaysBusy(t *testing.T) {
	t.Parallel()
	l := newSharedLoad(t, 1)
	l.Run(6 * sec)
	old := l.newVehicle(0, l.Millis())
	l.nodes[0].offer(old)
	l.Run(sec)
	l.Every(100*ms, func() {
		for _, s := range l.nodes {
			s.admission.NoteWait(50 * ms)
		}
	})
	l.Run(8 * sec)
	if l.nodes[0].admission.HasRoomForThePast() {
		t.Fatal("the writer has room")
	}
	var got []reading.Status
	for pause := 250 * ms; pause <= 8*sec && !slices.Contains(got, reading.Saved); pause *= 2 {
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
	c := newRing(t, 1)
	old := c.newVehicle(0, c.Millis())
	c.nodes[0].offer(old)
	c.Every(100*ms, func() {
		for _, s := range c.nodes {
			s.admission.NoteWait(50 * ms)
			s.admission.NoteOffered(1000, 500)
		}
	})
	c.Run(10 * sec)
	got := c.nodes[3].offer(old)
	c.Run(15 * sec)
	expect(t, got, reading.Shed)

	got = c.nodes[3].offer(slices.Repeat([]reading.Reading{old}, 4000)...)
	c.Run(limits.RoutingTimeout)
	expect(t, got, slices.Repeat([]reading.Status{reading.Saved}, 4000)...)

	// A backlog leaves a debt.
	c.nodes[3].offer(slices.Repeat([]reading.Reading{old}, 16_000)...)
	c.Run(sec)
	got = c.nodes[3].offer(old)
	c.Run(sec)
	expect(t, got, reading.Shed)
}

func TestAResendThatNearsItsHorizonIsSettledThoughLiveReadingsAreShed(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	old := c.newVehicle(0, c.Millis())
	c.nodes[0].offer(old)
	c.Every(100*ms, func() { c.nodes[3].admission.NoteOffered(100, 0) })
	c.Run(25 * sec)
	got, s := new([]reading.Status), c.nodes[3]
	s.Do(func(now node.Now) {
		s.router.Offer(now, []reading.Reading{old}, wire.Shedding{Vehicles: 1, Old: true}, func(statuses []reading.Status) { *got = statuses })
	})
	c.Run(limits.RoutingTimeout)
	expect(t, got, reading.Saved)
}

// Shedding them for a moment makes a lull. That must not delay the next search so much that they are shed again.
func TestResendsThatKeepComingAreLookedUpOnAHalfIdleMachine(t *testing.T) {
	long.Only(t, "it simulates minutes of load")
	t.Parallel()
	for seed := range uint64(8) {
		c := newRing(t, seed)
		c.nodes[0].admission.IdleTime = func() time.Duration { return c.Elapsed() / 2 }
		var resends []reading.Reading
		refused := 0
		for tick := range 320 {
			r := c.newVehicle(0, c.Millis())
			c.nodes[0].offer(r)
			resends = append(resends, r)
			if tick >= 200 {
				c.nodes[3].Do(func(now node.Now) {
					c.nodes[3].Offer(now, resends[tick-200:], func(statuses []reading.Status) {
						refused += len(slices.DeleteFunc(slices.Clone(statuses), func(s reading.Status) bool { return s == reading.Saved }))
					})
				})
			}
			c.Run(250 * ms)
		}
		if refused > 0 {
			t.Errorf("seed %d: %d resends were refused", seed, refused)
		}
	}
}

func TestAStationWithAnIdleUplinkAnswersLookupsWhileItsOnlyPartnerHasASlowLink(t *testing.T) {
	t.Parallel()
	checkLookupsBesideASlowPartner(t, 20_000)
}

func TestAStationWithAThirdOfItsUplinkFreeAnswersLookupsWhileItsOnlyPartnerHasASlowLink(t *testing.T) {
	t.Parallel()
	checkLookupsBesideASlowPartner(t, 7000)
}

// Only station 1 knows a second of group 0's fenced epoch. It also writes group 1, whose only other member has a slow link.
// It sends about 4,500 bytes a second.
func checkLookupsBesideASlowPartner(t *testing.T, uplink int) {
	c := newRing(t, 1)
	c.nodes[1].stateUplink(uplink)
	saved := c.newVehicle(0, c.Millis())
	c.nodes[5].offer(saved)
	c.Run(5 * sec)

	c.nodes[2].kill()
	c.nodes[0].kill()
	c.nodes[0].disk.Wipe()
	c.nodes[0].start()
	c.Run(14 * sec)
	c.Impair(sim.Across(c.nodes[1].Name, c.nodes[3].Name), sim.Conditions{PerByte: sec / 2000})
	var resends []*[]reading.Status
	for range 100 {
		for range 20 {
			c.nodes[1].offer(c.newVehicle(c.city.CellsOf(1)[0], c.Millis()))
		}
		resends = append(resends, c.nodes[5].offer(saved))
		c.Run(100 * ms)
	}
	c.Run(3 * sec)
	unsettled := slices.DeleteFunc(resends, func(got *[]reading.Status) bool { return slices.Equal(*got, []reading.Status{reading.Saved}) })
	if len(unsettled) > 0 {
		t.Errorf("%d of 100 resends are not settled, the first being %v", len(unsettled), *unsettled[0])
	}
}

func TestAResendIsAnsweredByWhicheverMemberOfAFencedEpochKnowsItsSecond(t *testing.T) {
	t.Parallel()
	for emptied := range 2 {
		c := newRing(t, 1)
		c.Run(sec)
		saved, neverSent := c.newVehicle(0, c.Millis()), c.newVehicle(0, c.Millis())
		c.nodes[3].offer(saved)
		c.Run(5 * sec)
		c.nodes[2].kill()
		c.nodes[emptied].kill()
		c.nodes[emptied].disk.Wipe()
		c.nodes[emptied].start()
		inDoubt := c.newVehicle(0, c.Millis()+2000)
		c.Run(time.Duration(c.awaitEpoch(0, 2)+3-c.Second()) * sec)
		got := c.nodes[3].offer(c.newVehicle(0, c.Millis()), saved, neverSent)
		c.Run(sec)
		expect(t, got, reading.Saved, reading.Saved, reading.Late)
		got = c.nodes[3].offer(c.newVehicle(0, c.Millis()), saved, neverSent, inDoubt)
		c.Run(sec)
		expect(t, got, reading.Saved, reading.Saved, reading.Late, reading.Unknown)
	}
}

// A paused station keeps its connections, and so takes a question without ever answering it.
func TestAResendWaitsForAnAbsentMemberOnlyIfNoOtherLogHasItsSecond(t *testing.T) {
	t.Parallel()
	for seed := range long.Choose[uint64](3, 60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := newRing(t, seed)
			away, restarted, sender := c.nodes[seed%3], c.nodes[(seed+1+seed/3%2)%3], c.nodes[3]
			isEmptied := seed/6%2 == 1
			c.drive(sender)
			c.Run(sec)
			var all, known []reading.Reading
			for group := range city.StationID(citySize) {
				all = append(all, c.newVehicle(3*grid.Cell(group)+1, c.Millis()))
				if pair := c.members(group)[:2]; !isEmptied || !slices.Contains(pair, away) || !slices.Contains(pair, restarted) {
					known = append(known, all[group])
				}
			}
			saved := slices.Repeat([]reading.Status{reading.Saved}, len(all))
			sender.want(all, saved...)
			c.Run(3 * sec)
			away.Pause()
			c.Run(c.Between(0, 15*sec))
			restarted.kill()
			if isEmptied {
				restarted.disk.Wipe()
			}
			restarted.start()
			c.Run(16 * sec)
			sender.want(known, saved[:len(known)]...) // The first may wait for a search of the log.
			for range 6 {
				got := sender.offer(known...)
				c.Run(sec)
				expect(t, got, saved[:len(known)]...)
			}
			away.Resume()
			c.Run(3 * sec)
			sender.want(all, saved...)
		})
	}
}

func TestAFormerMemberThatReturnsAnswersResendsThoughItsEpochIsStillInDoubt(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	readings := []reading.Reading{c.newVehicle(0, c.Millis()), c.newVehicle(0, c.Millis())}
	c.nodes[3].want(readings[:1], reading.Saved)
	c.Run(12 * sec)
	c.nodes[0].kill()
	c.nodes[1].kill()
	c.Run(time.Duration(c.awaitEpoch(0, 2)+3-c.Second()) * sec)
	clear(c.nodes[2].findGroup(0).thirdCopies) // as if the writer's uplink had had no room for them
	c.nodes[3].want(readings, reading.Unknown, reading.Unknown)
	c.nodes[0].start()
	c.Run(3 * sec)
	if epochs := c.row(0).Epochs; epochs[len(epochs)-2].Closed || slices.Contains(c.members(0), c.nodes[0]) {
		t.Fatal("the epoch is closed, or the station has a seat again")
	}
	c.nodes[3].want(readings, reading.Saved, reading.Late)
}

// Group 0 has no pair for a while, and its next epoch may lose its own before it begins. A station outside the group is dead throughout.
func TestAReadingFromAnOutageIsLateOnceThatIsSettledAsUnobserved(t *testing.T) {
	t.Parallel()
	restart := func(c *cluster, after time.Duration, nodes ...*testNode) {
		for _, n := range nodes {
			n.kill()
		}
		c.Run(after)
		for _, n := range nodes {
			n.start()
		}
	}
	for name, then := range map[string]func(*cluster){
		"at once":              func(*cluster) {},
		"after another outage": func(c *cluster) { c.Run(5 * sec); restart(c, 15*sec, c.nodes[:3]...) },
		"after an epoch that never began": func(c *cluster) {
			c.awaitEpoch(0, 2)
			restart(c, 4*sec, c.members(0)[1:]...)
			c.Run(8 * sec)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newRing(t, 1)
			c.nodes[4].kill()
			c.lend(1, view.Transfer{To: 3, Slots: half})
			c.Run(3 * sec)
			r := c.newVehicle(0, c.Millis()+1500)
			restart(c, 2*sec, c.nodes[1:3]...)
			then(c)
			c.Run(8 * sec)
			c.nodes[5].want([]reading.Reading{r}, reading.Late)
			c.fetch()
			c.mustNotHaveObserved(0, r.Second(), r.Second()+1)
		})
	}
}

func TestCopiesThatCameAfterTheirSealStayLateWhenManySecondsAreLookedUp(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	var resends []reading.Reading
	for range 20 {
		saved, late := c.newVehicle(0, c.Millis()), c.newVehicle(0, c.Millis())
		c.nodes[0].offer(saved)
		c.After(1600*ms, func() { c.nodes[0].offer(late) })
		resends = append(resends, saved, late)
		c.Run(sec)
	}
	c.Run(2 * sec)
	c.nodes[3].want(resends, slices.Repeat([]reading.Status{reading.Saved, reading.Late}, 20)...)
}
