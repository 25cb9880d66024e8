package station

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// succeed stops a group's log and starts a successor without its third member. It returns the successor's first second.
func (w *testCluster) succeed(id city.StationID) reading.Second {
	return w.succeedWithout(id, w.view.Groups[id].Members[2])
}

func (w *testCluster) succeedWithout(id, absent city.StationID) reading.Second {
	old := w.view.Groups[id]
	old.Stopping = true
	w.regroup(id, old)
	w.Run(2 * time.Second)
	old.Stopping = false
	old.End = w.Second() + 4
	old.Handover = old.End
	w.regroup(id, view.Group{
		Members: old.Members, InitialMembers: old.Members, Absent: []city.StationID{absent}, Destinations: old.Destinations,
		Epoch: old.Epoch + 1, First: old.End, Predecessors: []view.Group{old},
	})
	return old.End
}

// handOver sets the handover of a group's oldest predecessor.
func (w *testCluster) handOver(id city.StationID, at reading.Second) {
	row := w.view.Groups[id]
	row.Predecessors = slices.Clone(row.Predecessors)
	row.Predecessors[0].Handover = at
	w.regroup(id, row)
}

func (w *testCluster) mustNotHaveObserved(home city.StationID, from, until reading.Second) {
	w.t.Helper()
	unobserved := w.unobservedOf(home)
	for second := from; second < until; second++ {
		if !slices.Contains(unobserved, second) {
			w.t.Fatalf("nothing could be saved from %d until %d, and only %v are unobserved", from, until, unobserved)
		}
	}
}

func TestAReadingOfASecondInDoubtIsLateOnceThatIsSettledAsUnobserved(t *testing.T) {
	w := newTestCluster(t, 1)
	w.nodes[2].kill()
	w.nodes[1].kill()
	w.nodes[1].start()
	w.Run(2 * time.Second)
	end := w.succeed(0)
	w.Run(2 * time.Second)
	onTime := w.reading(0, w.Millis())
	got := w.nodes[3].offer(onTime)
	w.Run(5 * time.Second)
	expect(t, got, reading.Unknown)

	w.nodes[2].start()
	w.Run(5 * time.Second)
	got = w.nodes[3].offer(onTime)
	w.Run(time.Second)
	expect(t, got, reading.Late)
	w.fetch()
	w.mustNotHaveObserved(0, onTime.Second(), end)
}

// settleInDoubt has group 0 settle its seconds in doubt after two restarts, while a grantor is dead. It returns a reading of those seconds.
func (w *testCluster) settleInDoubt() reading.Reading {
	w.nodes[4].grantor = true
	w.nodes[4].kill()
	w.change(view.Update{})
	w.nodes[2].kill()
	w.nodes[1].kill()
	w.nodes[1].start()
	w.Run(2 * time.Second)
	r := w.reading(0, w.Millis())
	w.succeed(0)
	w.Run(20 * time.Second)
	w.nodes[2].start()
	w.Run(5 * time.Second)
	return r
}

func TestAPredecessorWaitsForADeadGrantorAsLongAsAnyLog(t *testing.T) {
	w := newTestCluster(t, 1)
	r := w.settleInDoubt()
	got := w.nodes[3].offer(r)
	w.Run(grantorWaitS * time.Second)
	expect(t, got, reading.Unknown)

	got = w.nodes[3].offer(r)
	w.Run(time.Second)
	expect(t, got, reading.Late)
}

func TestAPredecessorThatSettledBeforeAnOutageDoesNotWaitForADeadGrantorAgain(t *testing.T) {
	w := newTestCluster(t, 1)
	r := w.settleInDoubt()
	for _, s := range w.nodes[:3] {
		s.kill()
	}
	w.Run(15 * time.Second)
	for _, s := range w.nodes[:3] {
		s.start()
	}
	w.Run(5 * time.Second)
	got := w.nodes[3].offer(r)
	w.Run(3 * time.Second)
	expect(t, got, reading.Late)
}

// waitAsSuccessor has group 0 go through a log that never owns its cells, and returns a reading of that time.
func (w *testCluster) waitAsSuccessor() reading.Reading {
	w.nodes[1].kill()
	w.nodes[2].kill()
	w.Run(time.Second)
	old := w.view.Groups[0]
	old.Stopping = true
	w.regroup(0, old)
	w.Run(time.Second)
	old.Stopping, old.End = false, w.Second()+3
	waiting := view.Group{Members: old.Members, InitialMembers: old.Members, Destinations: []city.StationID{3}, Epoch: 1, First: old.End}
	stopping := waiting
	stopping.Stopping, stopping.Predecessors = true, []view.Group{old}
	w.regroup(0, stopping)
	w.Run(4 * time.Second)
	r := w.reading(0, w.Millis())

	w.nodes[1].start()
	w.Run(2 * time.Second)
	waiting.End = w.Second() + 4
	old.Handover, waiting.Handover = waiting.End, waiting.End
	w.regroup(0, view.Group{
		Members: old.Members, InitialMembers: old.Members, Absent: old.Members[2:], Destinations: waiting.Destinations,
		Epoch: 2, First: waiting.End, Predecessors: []view.Group{old, waiting},
	})
	w.Run(5 * time.Second)
	w.nodes[2].start()
	w.Run(8 * time.Second)
	return r
}

func TestAReadingOfASecondInWhichASuccessorWaitedIsLate(t *testing.T) {
	w := newTestCluster(t, 1)
	got := w.nodes[3].offer(w.waitAsSuccessor())
	w.Run(4 * time.Second)
	expect(t, got, reading.Late)
}

func TestAReadingOfADisputedSecondInWhichASuccessorWaitedIsNotLate(t *testing.T) {
	w := newTestCluster(t, 1)
	r := w.waitAsSuccessor()
	row := w.view.Groups[0]
	row.Vouched = []view.VouchedLog{{End: r.Second(), RanThrough: r.Second()}}
	w.regroup(0, row)
	w.Run(time.Second)
	got := w.nodes[3].offer(r)
	w.Run(4 * time.Second)
	expect(t, got, reading.Unknown)
}

// Group 0's successor adopts half of another group's cell, and saves readings in it, before it owns any cell of its own.
func TestReadingsThatWereSavedWhileASuccessorWaitedAreNotLate(t *testing.T) {
	w := newTestCluster(t, 1)
	const half = reading.Slots(0xffff_ffff)
	foreign := w.view.City.CellsOf(3)[0]
	w.plan(0, view.Transfer{To: 3, Slots: half})
	w.plan(foreign, view.Transfer{To: 0, Slots: half})
	w.Run(3 * time.Second)
	row := w.view.Groups[0]
	row.Destinations = []city.StationID{3, 4}
	w.regroup(0, row)
	// Group 4 has no log that could answer the successor, until it gets a new one.
	silent := w.view.Groups[4]
	silent.Stopping = true
	w.regroup(4, silent)
	w.succeed(0)
	w.handOver(0, 0)
	w.Run(10 * time.Second)

	var readings []reading.Reading
	for range 16 {
		readings = append(readings, w.reading(0, w.Millis()), w.reading(foreign, w.Millis()))
	}
	first := w.nodes[3].offer(readings...)
	w.Run(5 * time.Second)
	w.regroup(4, view.Group{Members: silent.Members, InitialMembers: silent.Members, Epoch: 1, First: w.Second() + 3})
	w.Run(6 * time.Second)
	w.handOver(0, w.nodes[0].station.memberOf(0).ledger.Beginning())
	w.Run(4 * time.Second)

	again := w.nodes[5].offer(readings...)
	w.Run(4 * time.Second)
	var unsaved []reading.Reading
	for i, r := range readings {
		if saved := (*first)[i] == reading.Saved; saved != ((*again)[i] == reading.Saved) {
			t.Fatalf("the statuses were %v, and are now %v", *first, *again)
		} else if !saved {
			unsaved = append(unsaved, r)
		}
	}
	last := w.nodes[5].offer(unsaved...)
	w.Run(4 * time.Second)
	expect(t, last, slices.Repeat([]reading.Status{reading.Late}, len(unsaved))...)
}

func TestAReadingThatADestinationSavedWhileASuccessorWaitedIsFoundThere(t *testing.T) {
	w := newTestCluster(t, 1)
	outsider := w.nodes[citySize]
	outsider.kill() // so that its router knows nothing of the transfer, and asks the home
	w.plan(0, view.Transfer{To: 3, Slots: reading.AllSlots})
	row := w.view.Groups[0]
	row.Destinations = []city.StationID{3}
	w.regroup(0, row)
	w.Run(3 * time.Second)
	cut := true
	beyond := func(name string) bool { return w.node(name).id >= 3 }
	w.Impair(func(from, to string) bool { return cut && from != merger && to != merger && beyond(from) != beyond(to) }, sim.Conditions{Loses: 1})
	for _, s := range w.nodes[3:] {
		s.stale = true
	}
	w.succeed(0)
	w.handOver(0, 0)
	w.Run(8 * time.Second)
	r := w.reading(0, w.Millis())
	got := w.nodes[3].offer(r)
	w.Run(2 * time.Second)
	expect(t, got, reading.Saved)

	cut = false
	for _, s := range w.nodes[3:] {
		s.stale = false
		s.updateView()
	}
	w.Run(5 * time.Second)
	w.handOver(0, w.nodes[0].station.memberOf(0).ledger.Beginning())
	w.Run(4 * time.Second)
	w.plan(0)
	w.Run(3 * time.Second)
	outsider.start()
	w.Run(3 * time.Second)
	got = outsider.offer(r)
	w.Run(4 * time.Second)
	expect(t, got, reading.Saved)
}

func TestAReadingFromBeforeASuccessorHasBegunIsNotExpiredThoughItsPredecessorIsDropped(t *testing.T) {
	w := newTestCluster(t, 1)
	w.plan(0, view.Transfer{To: 3, Slots: 0xffff_ffff})
	w.Run(3 * time.Second)
	for _, s := range w.nodes[3:] {
		s.kill()
	}
	w.succeed(0)
	successor := w.view.Groups[0]
	successor.Predecessors, successor.Destinations = nil, []city.StationID{3}
	w.regroup(0, successor)
	w.Run(6 * time.Second)
	r := w.reading(1, w.Millis())
	w.regroup(3, view.Group{Members: []city.StationID{3, 4, 5}, InitialMembers: []city.StationID{3, 4, 5}, Epoch: 1, First: w.Second() + 3})
	for _, s := range w.nodes[3:] {
		s.start()
	}
	w.Run(6 * time.Second)
	got := w.nodes[0].offer(r)
	w.Run(4 * time.Second)
	expect(t, got, reading.Unknown)
}

func TestALogThatFollowsALostOneAndIsStoppedBeforeItBeginsStillMakesItsFrames(t *testing.T) {
	w := newTestCluster(t, 1)
	first, end := w.stopBeforeBeginning()
	last := w.stop()
	w.fetch()
	w.audit(first, last)
	w.mustNotHaveObserved(0, first, end)
}

func TestALogThatIsStoppedBeforeItBeginsStillMakesItsFramesIfOnlyItsSuccessorHasDestinations(t *testing.T) {
	w := newTestCluster(t, 1)
	first, _ := w.succeedBeforeBeginning()
	g := w.view.Groups[0]
	g.Destinations, g.Predecessors = []city.StationID{3}, slices.Clone(g.Predecessors)
	g.Predecessors[0].NoDestinations = true
	w.regroup(0, g)
	w.nodes[2].start()
	w.Run(8 * time.Second)
	last := w.stop()
	w.fetch()
	w.audit(first, last)
}

func TestALogThatIsStoppedBeforeItBeginsClaimsNoSlotThatADestinationWasUsing(t *testing.T) {
	w := newTestCluster(t, 1)
	w.plan(0, view.Transfer{To: 3, Slots: 0xffff_ffff})
	w.Run(3 * time.Second)
	w.nodes[3].stale = true
	first, _ := w.stopBeforeBeginning(3)
	for _, m := range w.nodes[0].station.members {
		if m.log.ID == 0 && m.log.Epoch == 1 && m.ledger.Closed() && m.ledger.Owned(0, first) == 0 {
			return
		}
	}
	t.Fatal("the log is not closed, or owns slots without the destination's word")
}

// stopBeforeBeginning replaces group 0's log while a member is away, stops the new one, and lets it settle. It returns that log's seconds.
func (w *testCluster) stopBeforeBeginning(destinations ...city.StationID) (first, end reading.Second) {
	first, end = w.succeedBeforeBeginning(destinations...)
	w.nodes[2].start()
	w.Run(8 * time.Second)
	return first, end
}

func (w *testCluster) succeedBeforeBeginning(destinations ...city.StationID) (first, end reading.Second) {
	w.nodes[1].kill()
	w.nodes[2].kill()
	w.Run(time.Second)
	first = w.Second() + 3
	members := []city.StationID{0, 1, 2}
	w.regroup(0, view.Group{Members: members, InitialMembers: members, Destinations: destinations, Epoch: 1, First: first, Stopping: true})
	w.Run(time.Second)
	w.nodes[1].start()
	end = w.succeed(0)
	w.Run(5 * time.Second)
	return first, end
}

// A router that believed it would leave the successor's leader.
func TestTheLeaderOfAPredecessorTellsNoRouterThatItLeads(t *testing.T) {
	w := newTestCluster(t, 1)
	old := w.view.Groups[0]
	old.Stopping = true
	w.regroup(0, old)
	w.Run(2 * time.Second)
	old.Stopping, old.End, old.Handover = false, w.Second()+2, w.Second()+2
	members := []city.StationID{3, 4, 5}
	w.regroup(0, view.Group{Members: members, InitialMembers: members, Epoch: 1, First: old.End, Predecessors: []view.Group{old}})
	w.Run(6 * time.Second)

	router := w.nodes[6]
	for range 10 {
		router.offer(w.lot(20, w.Millis())...)
		w.Run(200 * ms)
	}
	began := w.Second()
	misdirected := &wire.Forward{ShedCounts: []wire.ShedCount{{Group: 0, Second: began, Readings: 1}}}
	for _, s := range w.nodes[:3] {
		s.Do(func(now node.Now) { s.station.Receive(now, router.Name, misdirected) })
	}
	w.Tap = func(from, to string, m wire.Message) {
		if acks, ok := m.(*wire.Acks); ok && slices.ContainsFunc(acks.Leaders, func(l wire.Leader) bool { return l.Station < members[0] }) {
			t.Errorf("%s tells %s of the leaders %v", from, to, acks.Leaders)
		}
		w.tap(from, to, m)
	}
	w.Run(5 * time.Second)
	if got := w.unobservedOf(0); len(got) > 0 && got[len(got)-1] >= began {
		t.Errorf("all is well from %d, and %v are unobserved", began, got)
	}
}

// The coordinators, and all the nodes that reach them, have been put back to before the transfer.
func TestANewLogClaimsNoSlotsThatACutOffDestinationHasByAForgottenTransfer(t *testing.T) {
	w := newTestCluster(t, 1)
	w.plan(0, view.Transfer{To: 3, Slots: reading.AllSlots})
	w.Run(3 * time.Second)
	for _, s := range w.nodes[3:6] {
		s.stale = true
	}
	w.Impair(func(from, to string) bool {
		return from != merger && to != merger && w.node(from).stale != w.node(to).stale
	}, sim.Conditions{Loses: 1})
	w.plan(0)
	members := w.view.Groups[0].Members
	w.regroup(0, view.Group{Members: members, InitialMembers: members, Epoch: 1, First: w.Second() + 4})
	w.Run(10 * time.Second)
	owns := func(group city.StationID) bool {
		return w.nodes[group].station.leaderOf(group).ledger.Owned(0, w.Second()) != 0
	}
	if owns(0) && owns(3) {
		t.Error("the home's frames claim slots in which the destination saves readings")
	}
}

// stateUplink gives a station an uplink of some bytes a second, and tells it so.
func (s *testNode) stateUplink(width int) {
	s.SetUplink(width)
	s.station.meter.Usage = func(node.Now) node.Usage { return node.Usage{Uplink: s.Sending, UplinkLimit: float64(width)} }
}

// What waits for a voter that has lost power does not wait for the uplink, and no refusal can bring that voter back.
func TestAStationWithAnIdleUplinkServesOtherGroupsWhileASuccessorsOtherVoterIsOff(t *testing.T) {
	checkOtherGroupsAreServed(t, func(w *testCluster) { w.nodes[1].PowerOff() })
}

func TestAStationWithAnIdleUplinkServesOtherGroupsWhileASuccessorsOtherVoterHasASlowLink(t *testing.T) {
	checkOtherGroupsAreServed(t, func(w *testCluster) {
		w.Impair(sim.Across(w.nodes[0].Name, w.nodes[1].Name), sim.Conditions{PerByte: time.Second / 2000})
	})
}

func checkOtherGroupsAreServed(t *testing.T, troubleVoter func(*testCluster)) {
	w := newTestCluster(t, 1)
	home := w.nodes[0]
	home.stateUplink(20_000)
	w.nodes[2].kill()
	w.succeed(0)
	w.Run(10 * time.Second)
	troubleVoter(w)
	var ofHealthyGroup []*[]reading.Status
	for range 200 {
		for range 20 {
			home.offer(w.reading(w.view.City.CellsOf(1)[0], w.Millis()))
		}
		ofHealthyGroup = append(ofHealthyGroup, home.offer(w.reading(w.view.City.CellsOf(4)[0], w.Millis())))
		w.Run(100 * ms)
	}
	w.Run(2 * time.Second)
	unsaved := slices.DeleteFunc(ofHealthyGroup, func(got *[]reading.Status) bool { return slices.Equal(*got, []reading.Status{reading.Saved}) })
	if len(unsaved) > 0 {
		t.Errorf("%d of a healthy group's 200 readings are not saved, the first being %v", len(unsaved), *unsaved[0])
	}
}

// An election would have to cross the link that made the follower silent.
func TestASuccessorsLeaderOutlastsAShortSilenceOfItsOtherVoterAndReportsIt(t *testing.T) {
	w := newTestCluster(t, 1)
	home := w.nodes[0]
	w.nodes[2].kill()
	w.succeed(0)
	w.Run(10 * time.Second)
	w.nodes[1].Pause()
	w.Run(3 * time.Second)
	var h wire.Heartbeat
	home.Do(func(now node.Now) { home.station.FillHeartbeat(now, &h) })
	load := h.Station.Groups[slices.IndexFunc(h.Station.Groups, func(g wire.GroupLoad) bool { return g.Group == 0 && g.Epoch == 1 })]
	if !load.Leading || !slices.Equal(load.Awaited, []city.StationID{1}) {
		t.Errorf("it leads: %v, and waits for %v", load.Leading, load.Awaited)
	}
}

func TestALeaderTakesNoMoreOfABurstThanItsUplinkSoonCarries(t *testing.T) {
	const uplink = 10_000
	w := newTestCluster(t, 1)
	home := w.nodes[0]
	home.stateUplink(uplink)
	w.Run(3 * time.Second)
	before := home.Sent
	for _, router := range w.nodes[1:] {
		var burst []reading.Reading
		for range 300 {
			burst = append(burst, w.reading(w.view.City.CellsOf(0)[0], w.Millis()))
		}
		router.offer(burst...)
	}
	if w.Run(500 * ms); home.Sent-before > 3*uplink/2 {
		t.Errorf("it has queued %d bytes", home.Sent-before)
	}
}

// fillUplink keeps a station's stated uplink busy for some seconds, with messages to a peer that ignores them.
func (s *testNode) fillUplink(peer *testNode) {
	const width = 20_000
	s.stateUplink(width)
	filler := &wire.Lookup{Batch: wire.ForwardedBatch{Batch: make([]byte, 1000)}}
	s.Every(50*ms, func() {
		s.Do(func(node.Now) {
			for s.station.Env.Queued(peer.Name) < width && s.station.Env.Send(peer.Name, filler) {
			}
		})
	})
	s.Run(3 * time.Second)
}

// Each reply would keep that voter waiting for longer, and bring the batch back sooner.
func TestLookupsGetNoReplyWhileASuccessorsOtherVoterWaitsForAFullUplink(t *testing.T) {
	w := newTestCluster(t, 1)
	asked, router := w.nodes[1], w.nodes[5]
	var lookup *wire.Lookup
	replies := 0
	w.Tap = func(from, to string, m wire.Message) {
		w.tap(from, to, m)
		if f, ok := m.(*wire.Forward); ok && lookup == nil && len(f.Batches) > 0 {
			lookup = &wire.Lookup{Router: from, Batch: f.Batches[0]}
		}
		if _, ok := m.(*wire.Acks); ok && from == asked.Name && to == router.Name {
			replies++
		}
	}
	router.offer(w.reading(0, w.Millis()))
	w.Run(3 * time.Second)
	w.nodes[2].kill()
	w.succeed(0)
	w.Run(10 * time.Second)
	repliesToLookup := func() int {
		replies = 0
		asked.Do(func(now node.Now) { asked.station.Receive(now, w.nodes[0].Name, lookup) })
		w.Run(3 * time.Second)
		return replies
	}
	if repliesToLookup() == 0 {
		t.Fatal("there is no reply even with an idle uplink")
	}
	if asked.fillUplink(w.nodes[0]); repliesToLookup() > 0 {
		t.Error("it has replied")
	}
}

func TestAnUnansweredOfferIsRepeatedOnlyOnceASecondOnAFullUplink(t *testing.T) {
	w := newTestCluster(t, 1, func(f *city.File) { f.CommitMS = 150 })
	home := w.nodes[0]
	w.Impair(func(from, to string) bool {
		return to == home.Name && from != w.nodes[1].Name && from != w.nodes[2].Name
	}, sim.Conditions{Loses: 1})
	w.plan(0, view.Transfer{To: 3, Slots: 0xffff})
	w.Run(2 * time.Second)
	home.station.meter.Usage = func(now node.Now) node.Usage { return node.Usage{Uplink: now.Mono, UplinkLimit: 1 << 20} }
	w.Run(12 * time.Second)
	offers := 0
	w.Tap = func(from, to string, m wire.Message) {
		w.tap(from, to, m)
		if _, ok := m.(*wire.TransferRequest); ok && from == home.Name && to == w.nodes[3].Name {
			offers++
		}
	}
	if w.Run(10 * time.Second); offers < 5 || offers > 10 {
		t.Errorf("it has sent %d offers in 10 s", offers)
	}
}
