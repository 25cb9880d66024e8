package fetch

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// sendCounts is how many messages each peer has been sent.
type sendCounts struct {
	node.Env
	to map[string]int
}

func (c sendCounts) Send(to string, _ wire.Message) bool { c.to[to]++; return true }

func TestOnlyAMemberThatMayHaveRestartedIsRemindedOfItsSubscription(t *testing.T) {
	sent := sendCounts{to: map[string]int{}}
	f := New(sent, &view.View{Groups: map[city.StationID]view.Group{0: {Members: []city.StationID{0, 1, 2}}}})
	f.Need([]city.StationID{0})
	var now node.Now
	f.RenewSubscriptions(now)
	clear(sent.to)

	f.Lost(now, "station-1")
	var u view.Update
	u.Nodes.Put = map[string]view.Node{"station-2": {}}
	f.ApplyView(&u)
	for ; now.Mono < renewAfter; now.Mono += 100 * time.Millisecond {
		f.Delivered(now, 0, 0, 0, false)
		f.RenewSubscriptions(now)
	}
	if sent.to["station-0"] != 0 || sent.to["station-1"] != restartReminders || sent.to["station-2"] != restartReminders {
		t.Errorf("it sent %v", sent.to)
	}
}

// A leader that the view has replaced goes on leading until a wanted member has been in sync for some seconds.
func TestAFormerMemberStaysSubscribedToUntilItHasLeftTheLog(t *testing.T) {
	f := New(sendCounts{to: map[string]int{}}, &view.View{Groups: map[city.StationID]view.Group{0: {Members: []city.StationID{0, 1, 2}}}})
	f.Need([]city.StationID{0})
	for _, leaving := range [][]city.StationID{{0}, nil} {
		var u view.Update
		u.Groups.Put = map[city.StationID]view.Group{0: {Members: []city.StationID{1, 2, 3}, Leaving: leaving}}
		f.ApplyView(&u)
		f.RenewSubscriptions(node.Now{})
		if subscribed := f.byName["station-0"] != nil; subscribed != (leaving != nil) {
			t.Errorf("leaving: %v, subscribed: %v", leaving, subscribed)
		}
	}
}

func TestOnlyStationsWithAVoteAndMergersAreBelievedAboutAGroup(t *testing.T) {
	v := &view.View{Groups: map[city.StationID]view.Group{0: {Members: []city.StationID{0, 1, 2}}}}
	f := New(sendCounts{to: map[string]int{}}, v)
	f.Need([]city.StationID{0})
	v.Groups[0] = view.Group{
		Members: []city.StationID{0, 1, 3}, Leaving: []city.StationID{4, 5},
	}
	var u view.Update
	u.Groups.Put = v.Groups
	f.ApplyView(&u)
	for name, want := range map[string]bool{
		"station-3": true, "station-4": true, "station-5": true, "merger-1": true,
		"station-2": false, "station-99": false,
	} {
		if got := f.MayHave(name, 0); got != want {
			t.Errorf("%s is believed: %v", name, got)
		}
	}
}

func TestADestinationThatThePlanDropsStaysSubscribedToUntilItsLastSecondsAreSealed(t *testing.T) {
	const grace = 3 * time.Second
	v := &view.View{City: &city.City{}, Groups: map[city.StationID]view.Group{0: {Members: []city.StationID{0, 1, 2}}, 3: {Members: []city.StationID{3, 4, 5}}}}
	v.City.Schedule = schedule.New(int(grace.Milliseconds()), 60, 3600)
	f := New(sendCounts{to: map[string]int{}}, v)
	f.Need([]city.StationID{0, 3})
	f.RenewSubscriptions(node.Now{})
	f.FollowPlan(node.Now{}, []city.StationID{0})
	for now := (node.Now{}); now.Mono < 3*grace; now.Mono += 100 * time.Millisecond {
		f.RenewSubscriptions(now)
		if now.Mono < grace+2*time.Second && f.Subscriptions() != 2 {
			t.Fatalf("the subscription has ended after %v", now.Mono)
		}
	}
	if f.Subscriptions() != 1 {
		t.Error("the subscription does not end")
	}
}

// In a new cluster a merger may have its view before the stations, which ignore subscriptions until they have theirs.
func TestASubscriptionIsRepeatedWithinASecondUntilItsFirstFrameComes(t *testing.T) {
	sent := sendCounts{to: map[string]int{}}
	f := New(sent, &view.View{Groups: map[city.StationID]view.Group{0: {Members: []city.StationID{0, 1, 2}}}})
	f.Need([]city.StationID{0})
	var now node.Now
	repeatsWithin := func(span time.Duration) int {
		clear(sent.to)
		for end := now.Mono + span; now.Mono < end; now.Mono += 100 * time.Millisecond {
			f.RenewSubscriptions(now)
		}
		return sent.to["station-0"]
	}
	f.RenewSubscriptions(now)
	if repeatsWithin(500*time.Millisecond) == 0 {
		t.Error("it was not repeated")
	}
	f.Delivered(now, 0, 1, 0, false)
	if n := repeatsWithin(time.Second); n > 1 {
		t.Errorf("it was repeated %d times after a frame had come", n)
	}
}
