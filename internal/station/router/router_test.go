package router

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/rounds"
)

// newSpareRouter returns the router of a station that owns no cells, and whose estimate of the cluster's time is now.
func newSpareRouter(t testing.TB, now node.Now) (*Router, *city.City) {
	file := city.File{BBox: []float64{0, 0, 0.018, 0.001}, CellM: 112}
	for id := range city.StationID(6) {
		file.Stations = append(file.Stations, city.Station{ID: id, Lon: 0.0015 + 0.003*float64(id)})
	}
	c, err := city.New(file)
	if err != nil {
		t.Fatal(err)
	}
	v := &view.View{City: c}
	return New(Config{
		Self:      "station-6",
		View:      v,
		Schedule:  rounds.New(now, v, 6),
		KnowsTime: func(node.Now) bool { return true },
		Answered:  func([]reading.Status, time.Duration) {},
	}), c
}

func TestAReadingIsEarlyOnlyIfTheStationsOwnClockAgrees(t *testing.T) {
	now := node.Now{Wall: 1_800_000_000_000}
	r, _ := newSpareRouter(t, node.Now{Wall: now.Wall - 8000}) // as if its peers' messages took 8 s
	var got []reading.Status
	r.Offer(now, []reading.Reading{{Time: now.Wall}, {Time: now.Wall + 5001}}, wire.Shedding{}, func(s []reading.Status) { got = s })
	if want := []reading.Status{reading.Unknown, reading.Early}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// seekCounts is how often each peer has been asked for a leader.
type seekCounts struct {
	node.Env
	of map[string]int
}

func (c seekCounts) Send(to string, m wire.Message) bool {
	c.of[to] += len(m.(*wire.Forward).Seeking)
	return true
}

func TestAQuestionForTheLeaderThatIsLostWithItsConnectionIsSoonRepeated(t *testing.T) {
	now := node.Now{Mono: time.Second, Wall: 1_800_000_000_000}
	r, c := newSpareRouter(t, now)
	asked := seekCounts{of: map[string]int{}}
	r.Env = asked
	r.View.Groups = map[city.StationID]view.Group{0: {Members: []city.StationID{0, 1, 2}}}
	r.SetLeader(now, 0, "")
	r.Offer(now, []reading.Reading{{Time: now.Wall, Position: c.Grid.Bounds(c.CellsOf(0)[0]).Min}}, wire.Shedding{}, func([]reading.Status) {})
	r.Advance(now)
	r.Lost(now, "station-1")
	now.Mono += askAgainAfter
	r.Advance(now)
	if asked.of["station-1"] != 2 {
		t.Errorf("it asked %v", asked.of)
	}
}

// forwarded keeps the batches that are sent.
type forwarded struct {
	node.Env
	batches []wire.ForwardedBatch
}

func (f *forwarded) Queued(string) int { return 0 }

func (f *forwarded) Send(_ string, m wire.Message) bool {
	f.batches = append(f.batches, m.(*wire.Forward).Batches...)
	return true
}

func TestAReadingThatIsRedirectedAfterItsLastRoundIsSentOnAtOnce(t *testing.T) {
	now := node.Now{Mono: time.Second, Wall: 1_800_000_001_300}
	r, c := newSpareRouter(t, now)
	sent := &forwarded{}
	r.Env, r.QueueLimit = sent, func() int { return 1 << 20 }
	r.SetLeader(now, 0, "station-0")
	r.SetLeader(now, 1, "station-1")
	cell := c.CellsOf(0)[0]
	r.Offer(now, []reading.Reading{{Time: now.Wall - 400, Position: c.Grid.Bounds(cell).Min}}, wire.Shedding{}, func([]reading.Status) {})
	r.Schedule.Next(now, now.Wall, false)
	r.Schedule.NextSeal(now)
	r.Dispatch(now, FlushRemote)

	moved := ownership.Transfer{Cell: cell, Slots: math.MaxUint64, To: 1, Until: ownership.Forever}
	refusal := wire.Ack{ID: sent.batches[0].ID, Statuses: []reading.Status{ownership.NotOwner}, Transfers: []ownership.Transfer{moved}}
	r.ReceiveAcks(now, "station-0", &wire.Acks{Others: []wire.Ack{refusal}})
	r.Advance(now)
	if len(sent.batches) != 2 || sent.batches[1].Group != 1 {
		t.Errorf("it sent %v", sent.batches)
	}
}

func TestOnlyAGroupsOwnStationsCanLeadItOrSayThatAReadingIsSaved(t *testing.T) {
	now := node.Now{Mono: time.Second, Wall: 1_800_000_001_300}
	r, c := newSpareRouter(t, now)
	sent := &forwarded{}
	r.Env, r.QueueLimit = sent, func() int { return 1 << 20 }
	r.View.Groups = map[city.StationID]view.Group{0: {Members: []city.StationID{0, 1, 2}}}
	var got []reading.Status
	r.Offer(now, []reading.Reading{{Time: now.Wall - 400, Position: c.Grid.Bounds(c.CellsOf(0)[0]).Min}}, wire.Shedding{}, func(s []reading.Status) { got = s })
	r.Schedule.Next(now, now.Wall, false)
	r.Schedule.NextSeal(now)
	r.Dispatch(now, FlushRemote)

	claim := &wire.Acks{Saved: []uint64{sent.batches[0].ID}, Leaders: []wire.Leader{{Group: 0, Station: 5}}}
	for range 2 {
		r.ReceiveAcks(now, "station-5", claim)
		if got != nil || r.queueFor(0).leader == "station-5" {
			t.Fatalf("on a stranger's word the reading is %v, and %s leads", got, r.queueFor(0).leader)
		}
	}
	r.ReceiveAcks(now, "station-1", &wire.Acks{Leaders: claim.Leaders})
	r.ReceiveAcks(now, "station-5", claim)
	if len(got) != 1 || r.queueFor(0).leader != "station-5" {
		t.Errorf("once a member has named it the reading is %v, and %s leads", got, r.queueFor(0).leader)
	}
}

func TestAFirstMemberThatHasLeftCannotDrawAGroupsReadings(t *testing.T) {
	now := node.Now{Mono: time.Second, Wall: 1_800_000_001_300}
	r, _ := newSpareRouter(t, now)
	r.Env = &forwarded{}
	r.View.Groups = map[city.StationID]view.Group{0: {Members: []city.StationID{0, 1, 2}, InitialMembers: []city.StationID{0, 1, 5}}}
	q := r.queueFor(0)
	r.ReceiveAcks(now, "station-5", &wire.Acks{Leaders: []wire.Leader{{Group: 0, Station: 5}}})
	if q.leader == "station-5" {
		t.Error("it is sent the group's readings, and can say that they are saved")
	}
}

func TestALeaderThatHasLeftItsGroupIsNoLongerFollowed(t *testing.T) {
	now := node.Now{Mono: time.Second, Wall: 1_800_000_001_300}
	r, _ := newSpareRouter(t, now)
	r.Env = &forwarded{}
	row := view.Group{Members: []city.StationID{0, 1, 2}, Leaving: []city.StationID{5}}
	claim := &wire.Acks{Leaders: []wire.Leader{{Group: 0, Station: 5}}}
	r.View.Groups = map[city.StationID]view.Group{0: row}
	r.ReceiveAcks(now, "station-1", claim)
	r.ReceiveAcks(now, "station-5", claim)
	r.ApplyGroups(now, r.View.Groups)
	if r.queueFor(0).leader != "station-5" {
		t.Fatal("it is not followed while it still has a vote")
	}
	row.Leaving = nil
	r.View.Groups[0] = row
	r.ApplyGroups(now, r.View.Groups)
	r.ReceiveAcks(now, "station-5", claim)
	if r.queueFor(0).leader == "station-5" {
		t.Error("it is still sent the group's readings")
	}
}

// directory is a merger that keeps the groups which it is asked about.
type directory struct {
	forwarded
	asked []city.StationID
}

func (d *directory) Send(_ string, m wire.Message) bool {
	if request, ok := m.(*wire.DirectoryRequest); ok {
		d.asked = append(d.asked, request.Groups...)
	}
	return true
}

func TestALeaderThatHasLeftADistantGroupIsNotFollowedForGood(t *testing.T) {
	now := node.Now{Mono: 2 * directoryLasts, Wall: 1_800_000_001_300}
	r, c := newSpareRouter(t, now)
	merger := &directory{}
	r.Env, r.QueueLimit = merger, func() int { return 1 << 20 }
	r.View.Cluster.Neighbourhood = 1
	r.View.Nodes = map[string]view.Node{"merger-0": {Role: view.Merger}}
	r.SetLeader(now, 0, "station-5")
	r.Offer(now, []reading.Reading{{Time: now.Wall - 400, Position: c.Grid.Bounds(c.CellsOf(0)[0]).Min}}, wire.Shedding{}, func([]reading.Status) {})
	r.Schedule.Next(now, now.Wall, false)
	r.Schedule.NextSeal(now)
	r.Dispatch(now, FlushRemote)
	if !slices.Contains(merger.asked, 0) {
		t.Fatal("the group's members are not looked up again")
	}
	reply := &wire.DirectoryReply{}
	reply.Members = map[city.StationID][]city.StationID{0: {0, 1, 2}}
	r.ReceiveDirectory(now, reply)
	if r.queueFor(0).leader == "station-5" {
		t.Error("it is still sent the group's readings")
	}
}

func TestAStationThatWasSentOneBatchCannotAcknowledgeTheNext(t *testing.T) {
	now := node.Now{Mono: time.Second, Wall: 1_800_000_001_300}
	r, c := newSpareRouter(t, now)
	sent := &forwarded{}
	r.Env, r.QueueLimit = sent, func() int { return 1 << 20 }
	r.View.Cluster.Neighbourhood = 1 // so that both groups are distant
	answered := map[city.StationID]bool{}
	for _, group := range []city.StationID{5, 0} {
		r.SetLeader(now, group, group.Name())
		readings := []reading.Reading{{Time: now.Wall - 400, Position: c.Grid.Bounds(c.CellsOf(group)[1]).Min}}
		r.Offer(now, readings, wire.Shedding{}, func([]reading.Status) { answered[group] = true })
	}
	r.Schedule.Next(now, now.Wall, false)
	r.Schedule.NextSeal(now)
	r.Dispatch(now, FlushRemote)

	own := sent.batches[slices.IndexFunc(sent.batches, func(b wire.ForwardedBatch) bool { return b.Group == 5 })].ID
	r.ReceiveAcks(now, "station-5", &wire.Acks{Saved: []uint64{own - 1, own, own + 1}})
	if !answered[5] || answered[0] {
		t.Errorf("the groups whose readings are called saved: %v", answered)
	}
}

func TestOnlyWhatTheUplinkCannotCarryWithinARoundIsSentAhead(t *testing.T) {
	for _, c := range []struct {
		mbit     float64
		readings int
		ahead    bool
	}{{1, 8000, false}, {1, 9000, true}, {100, 27_000, false}, {100, 28_000, true}, {0, 54_000, false}, {0, 55_000, true}} {
		now := node.Now{Mono: time.Second, Wall: 1_800_000_001_300}
		r, place := newSpareRouter(t, now)
		sent := &forwarded{}
		r.Env, r.QueueLimit, r.Uplink = sent, func() int { return 1 << 30 }, func() float64 { return c.mbit * 1e6 / 8 }
		r.SetLeader(now, 0, "station-0")
		one := reading.Reading{Time: now.Wall, Position: place.Grid.Bounds(place.CellsOf(0)[0]).Min}
		r.Offer(now, slices.Repeat([]reading.Reading{one}, c.readings), wire.Shedding{}, func([]reading.Status) {})
		r.Advance(now)
		if lastWent := len(sent.batches) > c.readings/fullBatch; lastWent != c.ahead {
			t.Errorf("%+v: %d batches were sent", c, len(sent.batches))
		}
	}
}
