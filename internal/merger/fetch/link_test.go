package fetch

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const townGroups = 64

// A town is groups that a fetcher subscribes to. They reply to nothing.
type town struct {
	node.Env
	*Fetcher
	now                    node.Now
	fetches, subscriptions int
}

func newTown() *town {
	w := &town{}
	v := &view.View{City: &city.City{}, Groups: map[city.StationID]view.Group{}}
	var ids []city.StationID
	for id := range city.StationID(townGroups) {
		v.Groups[id] = view.Group{Members: []city.StationID{id}}
		ids = append(ids, id)
	}
	w.Fetcher = New(w, v)
	w.Need(ids)
	w.run(time.Second)
	return w
}

func (w *town) Send(_ string, m wire.Message) bool {
	if _, fetch := m.(*wire.FetchRequest); fetch {
		w.fetches++
	} else {
		w.subscriptions++
	}
	return true
}

func (w *town) run(d time.Duration) {
	w.now.Mono += d
	w.RenewSubscriptions(w.now)
	w.Fetch(w.now, true, true)
}

func (w *town) block(groups city.StationID) {
	for id := range groups {
		w.Blocked(w.now, &wire.Blocked{Group: id, Persistent: true})
	}
}

func (w *town) want(t *testing.T, why string, form view.Form, groups int) {
	t.Helper()
	smaller := w.Load(w.now).Smaller
	if len(smaller) != groups || groups > 0 && smaller[0].Form != form {
		t.Errorf("%s: want %d groups in the form %s, got %v", why, groups, form, smaller)
	}
}

func TestAGroupThatKeepsRunningOutOfWindowTakesTheNextFormAndManyTakeAllWithThem(t *testing.T) {
	w := newTown()
	w.block(1)
	w.block(1)
	w.want(t, "one group, whose queue has yet to drain", view.Compact, 1)
	w.block(townGroups / 8)
	w.want(t, "many groups", view.Compact, townGroups)
	w.run(settleTime)
	w.block(townGroups / 8)
	w.want(t, "that was not enough", view.Panes, townGroups)
}

func TestALargerFormIsTriedAfterMinutesOfCalmAndThenEverMoreRarely(t *testing.T) {
	w := newTown()
	for _, calm := range []time.Duration{minCalm, 2 * minCalm, 4 * minCalm} {
		w.block(townGroups)
		w.run(calm - time.Second)
		w.want(t, "too soon", view.Compact, townGroups)
		w.run(time.Second)
		w.want(t, "after the calm", view.Plain, 0)
	}
}

func TestAMergerThatIsShortOfCPUDoesNotBlameTheLink(t *testing.T) {
	w := newTown()
	w.Waited(w.now, time.Second)
	w.block(townGroups)
	w.want(t, "it read the frames late", view.Plain, 0)
}

func TestALateFrameIsFetchedOnceItsGroupIsSilentUnlessItsStationSaysThatItWaits(t *testing.T) {
	// If many are silent, their frames may be in one queue, so only one is asked for at a time.
	for late, fetches := range map[city.StationID]int{3: 2, townGroups / 2: 1, townGroups: 1} {
		w := newTown()
		for id := range city.StationID(townGroups) {
			w.Delivered(w.now, id, 9, 1, false)
		}
		w.subscriptions = 0
		w.run(time.Second)
		for id := range city.StationID(townGroups) {
			if id < late {
				w.Ask(w.now, id, Live, &need{second: 10})
			} else {
				w.Delivered(w.now, id, 10, 1, false)
			}
		}
		w.Blocked(w.now, &wire.Blocked{Group: 0})
		w.run(silence - time.Second)
		if w.fetches > 0 {
			t.Errorf("%d frames that are a little late caused %d fetches", late, w.fetches)
		}
		w.run(time.Millisecond)
		if w.fetches != fetches || w.subscriptions > 0 {
			t.Errorf("%d late frames caused %d fetches and %d subscriptions", late, w.fetches, w.subscriptions)
		}
	}
}

// A packedNeed has the book that a fetch across a narrow link needs.
type packedNeed struct{ *need }

func (n packedNeed) Book() (Book, bool)           { return n, false }
func (packedNeed) Orders([]grid.CellRange) []byte { return nil }

func TestAFrameIsNotFetchedAcrossANarrowLinkWhileOthersOfItsSecondAreStillComing(t *testing.T) {
	w := newTown()
	w.block(townGroups)
	w.run(settleTime)
	for id := range city.StationID(townGroups) {
		w.Delivered(w.now, id, 9, 1, false)
	}
	w.Ask(w.now, 0, Live, packedNeed{&need{second: 10}})
	for id := range city.StationID(10) {
		w.Delivered(w.now, id+1, 10, 1, false)
		w.run(drainGap / 2)
	}
	if w.fetches > 0 {
		t.Errorf("a frame at the back of the queue was fetched %d times", w.fetches)
	}
	w.run(drainGap)
	if w.fetches != 1 {
		t.Errorf("once the queue had drained, the frame was fetched %d times", w.fetches)
	}
}

func TestFetchesFromASilentDistrictLeaveANarrowLinkToTheOtherGroups(t *testing.T) {
	const silent = townGroups / 2
	w := newTown()
	w.block(townGroups)
	w.run(max(settleTime, lostAfter))
	for id := range city.StationID(silent) {
		w.Ask(w.now, id, Bulk, packedNeed{&need{second: 5}})
		w.Delivered(w.now, silent+id, 9, 1, false)
	}
	w.run(time.Second)
	before := w.fetches
	w.Ask(w.now, silent, Bulk, packedNeed{&need{second: 5}})
	w.run(time.Millisecond)
	if before == 0 || w.fetches != before+1 {
		t.Errorf("the silent groups have %d fetches, and one that delivers has %d", before, w.fetches-before)
	}
}
