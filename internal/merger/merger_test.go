package merger

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/merger/backfill"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// All times here are simulated.
const (
	prompt  = 600 * time.Millisecond // the grace and a little
	normal  = 2 * time.Second
	forever = time.Hour
)

func TestEveryWindowIsAnsweredOnceAndInOrder(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{})
	records := []*record{
		w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Window: 20, Epsilon: 0.05}}),
		w.addQuery(view.Query{Spec: view.Spec{Area: southWest, Window: 1}}),
		w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Window: 2, Refresh: 7, Epsilon: 0.01}}),
		w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Window: 10, Refresh: 3, Filter: reading.Filter{MinSpeed: 900}}}),
		w.addQuery(view.Query{Spec: view.Spec{Area: northEast, MinCount: 13}}),
		w.addQuery(view.Query{Spec: view.Spec{Area: rectangle(20, 20, 30, 30)}}),
	}
	w.run(41)
	for _, r := range records {
		w.wantComplete(r, 2, 40, prompt)
		w.wantComplete(r, 0, 1, normal)
		w.wantInOrder(r)
	}
	if w.fetchedFrames > stationCount {
		t.Errorf("%d frames were fetched, though all were delivered", w.fetchedFrames)
	}
}

func TestASlowStationDelaysOnlyTheQueriesThatNeedIt(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{})
	near, far := w.addQuery(view.Query{Spec: view.Spec{Area: southWest}}), w.addQuery(view.Query{Spec: view.Spec{Area: northEast}})
	w.run(5)
	w.silent[0] = true
	w.run(3)
	w.silent[0] = false
	w.lag[0] = 200 * time.Millisecond
	w.run(13)
	w.wantComplete(far, 3, 20, prompt)
	w.wantComplete(near, 3, 20, 5*time.Second)
}

func TestALostGroupGivesItsCoveredFractionAndIsCompleteAgainOnReturn(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{history: 20_000})
	// A quarter of this lies in station 1's cells.
	edge := float64(w.view.City.Grid.Bounds(4).Min.X) / 1e4
	r := w.addQuery(view.Query{Spec: view.Spec{Area: rectangle(edge-1.5, 0.5, edge+0.5, 2.5), Window: 100, Patience: 2000}})
	w.run(10)
	w.silent[1] = true // from second 9 on
	w.run(40)
	h := r.best(origin + 29)
	if want := 1 - 0.25*20/100; h.Status != answer.Incomplete || math.Abs(h.Covered-want) > 0.001 || !slices.Equal(h.Missing, []city.StationID{1}) {
		t.Errorf("got %+v, want %v covered and station 1 missing", h.Answer, want)
	}
	if h.late > 2*time.Second+50*time.Millisecond {
		t.Errorf("the answer came %v after the window, with a patience of 2s", h.late)
	}
	w.silent[1] = false
	w.run(11)
	w.wantComplete(r, 51, 60, normal)
	w.wantInOrder(r)
}

func TestTimeGoesOnWhenAllStationsAreSilent(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{})
	r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Window: 3, Patience: 1000}})
	w.run(5)
	for group := range w.silent {
		w.silent[group] = true
	}
	w.run(100)
	if h := r.best(origin + 103); h == nil || h.Covered != 0 || len(h.Missing) != stationCount {
		t.Errorf("got %+v, want nothing covered and every station missing", h)
	}
	if n := w.hosts["a"].merger.engines[0].pending.Len(); n > 10 {
		t.Errorf("%d seconds are pending for a window of 3 seconds", n)
	}
	w.wantInOrder(r)
}

func TestALongGraceIsNotMistakenForMissingData(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{grace: 30_000})
	r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Patience: 1000}})
	w.run(61)
	w.wantComplete(r, 0, 30, 31*time.Second)
}

func TestAMissingTransferDestinationIsNamedAndItsSlotsAreWeighed(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{})
	box := w.view.City.Grid.Bounds(hotCell)
	ring := []grid.Point{box.Min, {X: box.Max.X, Y: box.Min.Y}, box.Max, {X: box.Min.X, Y: box.Max.Y}}
	r, neighbour := w.addQuery(view.Query{Spec: view.Spec{Area: [][][]grid.Point{{ring}}}}), w.addQuery(view.Query{Spec: view.Spec{Area: rectangle(2.5, 2.5, 3.5, 3.5)}})
	w.transfers[hotCell] = frame.Transfer{Cell: hotCell, Slots: 0xffff, To: 7}
	w.silent[7] = true
	w.run(21)
	if h := r.best(origin + 10); math.Abs(h.Covered-0.75) > 1e-9 || !slices.Equal(h.Missing, []city.StationID{7}) {
		t.Errorf("got %+v, want 0.75 covered and station 7 missing", h.Answer)
	}
	w.wantComplete(neighbour, 3, 20, prompt)
}

func TestAShareThatOverlapsWhatWasTakenIsReportedAndIsNotCounted(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{})
	r := w.addQuery(view.Query{Spec: view.Spec{Area: southWest}})
	w.transfers[hotCell] = frame.Transfer{Cell: hotCell, Slots: 0xffff, To: 7}
	home := w.view.City.Shard(hotCell)
	row := w.view.Groups[home]
	row.Destinations = []city.StationID{3, 7}
	w.change(&view.Update{Groups: view.Changes[city.StationID, view.Group]{Put: map[city.StationID]view.Group{home: row}}})
	w.lag[7] = 200 * time.Millisecond
	w.run(6.6)
	overlapping := frame.Frame{Group: 3, Second: origin + 5, Shares: []frame.Share{{Cell: hotCell, Slots: 0x1ffff, Speeds: []reading.Speed{7}, X: []uint16{1}, Y: []uint16{1}}}}
	w.send("station-3", "a", &wire.Delivery{Frame: overlapping.Encode()})
	w.send("station-3", "a", &wire.Delivery{Frame: []byte("not a frame")})
	w.run(5)
	w.wantComplete(r, 0, 10, normal)
	for _, kind := range []string{"overlapping", "malformed"} {
		if n := testutil.ToFloat64(w.hosts["a"].merger.metrics.rejected.WithLabelValues(kind)); n != 1 {
			t.Errorf("%v rejections of %s data, want 1", n, kind)
		}
	}
}

// emptyFrame says that none of a group's cells had a reading.
func (w *harness) emptyFrame(group city.StationID, second reading.Second) []byte {
	f := frame.Frame{Group: group, Second: second}
	for _, cell := range w.view.City.CellsOf(group) {
		f.Shares = append(f.Shares, frame.Share{Cell: cell, Slots: reading.AllSlots})
	}
	return f.Encode()
}

func TestAStationCannotReplaceTheFramesOfAGroupThatItHasNoPartIn(t *testing.T) {
	t.Parallel()
	for name, forge := range map[string]func([]byte) wire.Message{
		"delivered": func(b []byte) wire.Message { return &wire.Delivery{Group: 0, Frame: b, Relay: true} },
		"disguised": func(b []byte) wire.Message { return &wire.Delivery{Group: 1, Frame: b, Relay: true} },
		"fetched":   func(b []byte) wire.Message { return &wire.FetchReply{Frames: [][]byte{b}} },
	} {
		t.Run(name, func(t *testing.T) {
			w := newHarness(t, options{})
			r := w.addQuery(view.Query{Spec: view.Spec{Area: southWest}})
			w.run(6.6)
			w.send("station-1", "a", forge(w.emptyFrame(0, origin+6)))
			w.run(5)
			w.wantComplete(r, 0, 10, normal)
		})
	}
}

func TestAMemberThatLeftBeforeTheMergerStartedIsRefusedButNotReported(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{})
	r := w.addQuery(view.Query{Spec: view.Spec{Area: southWest}})
	row := w.view.Groups[0]
	row.InitialMembers = []city.StationID{1}
	var u view.Update
	u.Groups.Put = map[city.StationID]view.Group{0: row}
	w.change(&u)
	w.run(6.6)
	w.send("station-1", "a", &wire.Delivery{Group: 0, Frame: w.emptyFrame(0, origin+6), Relay: true})
	w.run(5)
	w.change(&view.Update{})
	w.run(1)
	w.wantComplete(r, 0, 10, normal)
	if n := testutil.ToFloat64(w.hosts["a"].merger.metrics.rejected.WithLabelValues("foreign")); n > 0 {
		t.Errorf("%v frames were reported as foreign", n)
	}
}

func TestAFrameFromBeforeAGroupsEpochsIsRefusedButNotReported(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{})
	row := w.view.Groups[0]
	row.Epochs = []epoch.Epoch{{First: origin - 100}}
	w.change(&view.Update{Groups: view.Changes[city.StationID, view.Group]{Put: map[city.StationID]view.Group{0: row}}})
	w.run(3)
	w.send("station-1", "a", &wire.Delivery{Group: 0, Frame: w.emptyFrame(0, origin-101)})
	w.run(5)
	w.change(&view.Update{})
	w.run(1)
	if n := testutil.ToFloat64(w.hosts["a"].merger.metrics.rejected.WithLabelValues("foreign")); n > 0 {
		t.Errorf("%v frames were reported as foreign", n)
	}
}

func TestARefusedFrameIsReportedOnlyIfALaterViewLacksItsSenderToo(t *testing.T) {
	t.Parallel()
	for joins, want := range map[bool]float64{true: 0, false: 1} {
		w := newHarness(t, options{})
		w.run(3)
		w.send("station-1", "a", &wire.Delivery{Group: 0, Frame: w.emptyFrame(0, origin+3)})
		w.run(5)
		row := w.view.Groups[0]
		if joins {
			row.Members = append(slices.Clip(row.Members), 1)
		}
		w.change(&view.Update{Groups: view.Changes[city.StationID, view.Group]{Put: map[city.StationID]view.Group{0: row}}})
		w.run(1)
		if got := testutil.ToFloat64(w.hosts["a"].merger.metrics.rejected.WithLabelValues("foreign")); got != want {
			t.Errorf("the station is a new member: %v; it was reported %v times", joins, got)
		}
	}
}

func TestAFormerMemberCannotReplaceTheFramesOfSecondsAfterItLeft(t *testing.T) {
	t.Parallel()
	for name, forge := range map[string]func([]byte) wire.Message{
		"delivered": func(b []byte) wire.Message { return &wire.Delivery{Group: 0, Frame: b, Relay: true} },
		"fetched":   func(b []byte) wire.Message { return &wire.FetchReply{Frames: [][]byte{b}} },
	} {
		t.Run(name, func(t *testing.T) {
			w := newHarness(t, options{})
			r := w.addQuery(view.Query{Spec: view.Spec{Area: southWest}})
			row := w.view.Groups[0]
			for _, leaving := range [][]city.StationID{{1}, nil} {
				row.InitialMembers, row.Leaving = []city.StationID{0, 1}, leaving
				w.change(&view.Update{Groups: view.Changes[city.StationID, view.Group]{Put: map[city.StationID]view.Group{0: row}}})
				w.run(1)
			}
			w.run(14.6)
			w.send("station-1", "a", forge(w.emptyFrame(0, origin+16)))
			w.run(5)
			w.wantComplete(r, 0, 20, normal)
		})
	}
}

func TestAFormerMemberCannotReplaceTheFramesOfSecondsBeforeItLeft(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{})
	r := w.addQuery(view.Query{Spec: view.Spec{Area: southWest}})
	row := w.view.Groups[0]
	row.InitialMembers = []city.StationID{0, 1}
	for _, row.Leaving = range [][]city.StationID{{1}, nil} {
		w.run(3.1)
		w.change(&view.Update{Groups: view.Changes[city.StationID, view.Group]{Put: map[city.StationID]view.Group{0: row}}})
	}
	w.run(0.4)
	w.send("station-1", "a", &wire.FetchReply{Frames: [][]byte{w.emptyFrame(0, origin+6)}})
	w.run(5)
	w.change(&view.Update{})
	w.run(1)
	w.wantComplete(r, 0, 10, normal)
	if n := testutil.ToFloat64(w.hosts["a"].merger.metrics.rejected.WithLabelValues("foreign")); n > 0 {
		t.Errorf("%v frames were reported as foreign", n)
	}
}

func TestAGroupsFrameCannotReplaceTheCellsOfAnother(t *testing.T) {
	t.Parallel()
	for name, claimsTransfer := range map[string]bool{"unannounced": false, "announced by the taker": true} {
		t.Run(name, func(t *testing.T) {
			w := newHarness(t, options{})
			r := w.addQuery(view.Query{Spec: view.Spec{Area: southWest}})
			w.run(6.6)
			cell, _, _ := w.view.City.Grid.Locate(southWest[0][0][0])
			forged := frame.Frame{Group: 1, Second: origin + 6, Shares: []frame.Share{{Cell: cell, Slots: reading.AllSlots}}}
			if claimsTransfer {
				forged.Transfers = []frame.Transfer{{Cell: cell, Slots: reading.AllSlots, To: 1}}
			}
			w.send("station-1", "a", &wire.Delivery{Group: 1, Frame: forged.Encode(), Relay: true})
			w.run(5)
			w.wantComplete(r, 0, 10, normal)
		})
	}
}

func TestADestinationCannotReplaceSlotsThatItWasNotGiven(t *testing.T) {
	t.Parallel()
	for name, given := range map[string]reading.Slots{"it has given all back": 0, "it has others": 0xffff} {
		t.Run(name, func(t *testing.T) {
			w := newHarness(t, options{})
			r := w.addQuery(view.Query{Spec: view.Spec{Area: southWest}})
			home := w.view.City.Shard(hotCell)
			row := w.view.Groups[home]
			row.Destinations = []city.StationID{7}
			w.change(&view.Update{Groups: view.Changes[city.StationID, view.Group]{Put: map[city.StationID]view.Group{home: row}}})
			if given != 0 {
				w.transfers[hotCell] = frame.Transfer{Cell: hotCell, Slots: given, To: 7}
			}
			w.hot, w.lag[home] = 50, 200*time.Millisecond
			w.run(6)
			forged := frame.Frame{Group: 7, Second: origin + 5, Shares: []frame.Share{{Cell: hotCell, Slots: ^given}}}
			for range 20 { // before, and after, the home's frame
				w.send("station-7", "a", &wire.Delivery{Group: 7, Frame: forged.Encode(), Relay: true})
				w.run(0.05)
			}
			w.run(5)
			w.wantComplete(r, 0, 10, normal)
		})
	}
}

func TestANewQueryIsBackfilledFromMemory(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{})
	w.run(70.2)
	r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Window: 60, Epsilon: 0.01}})
	w.run(5)
	w.wantComplete(r, 0, 74, prompt)
	if w.fetchedFrames > 0 {
		t.Errorf("%d frames were fetched", w.fetchedFrames)
	}
}

func TestAQueryOutsideTheCityIsNeverIncomplete(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{})
	w.speculating = true
	w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
	w.run(10)
	var records []*record
	for range 20 { // at every phase of a second, so that some come after its panes have been built ahead
		records = append(records, w.addQuery(view.Query{FirstEnd: w.second(), Spec: view.Spec{Area: rectangle(20, 20, 21, 21), Window: 1}}))
		w.run(0.05)
	}
	w.run(8)
	for _, r := range records {
		w.wantComplete(r, 0, 17, 2*time.Second)
	}
}

func TestHistoryBeyondMemoryIsFetchedFromAnyMember(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{history: 100_000})
	w.run(200.2)
	w.down[4] = true // the first member to be asked for group 0's history
	r := w.addQuery(view.Query{Spec: view.Spec{Area: southWest, Window: 180}})
	w.run(10)
	w.wantComplete(r, 0, 209, 5*time.Second)
	if size := w.hosts["a"].merger.cache.Size(); size > 100_000 || w.fetchedFrames > 200 {
		t.Errorf("%d bytes are kept, and %d frames were fetched", size, w.fetchedFrames)
	}
}

func TestAOneOffQueryIsAnsweredWithinRetentionOnly(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{retention: 60, history: 100_000})
	w.run(150)
	kept := w.addQuery(view.Query{FirstEnd: origin + 120, Spec: view.Spec{Area: everywhere, Window: 20, Once: true}})
	expired := w.addQuery(view.Query{FirstEnd: origin + 50, Spec: view.Spec{Area: everywhere, Window: 20, Once: true}})
	before := w.addQuery(view.Query{FirstEnd: origin - 5, Spec: view.Spec{Area: everywhere, Window: 20, Once: true}})
	coming := w.addQuery(view.Query{FirstEnd: origin + 155, Spec: view.Spec{Area: everywhere, Window: 20, Once: true}})
	w.run(10)
	for r, want := range map[*record]answer.Status{kept: answer.OK, expired: answer.Incomplete, before: answer.Empty, coming: answer.OK} {
		if len(r.received) != 1 || r.received[0].Status != want {
			t.Errorf("window ending at %d: got %+v, want one answer of status %d", r.FirstEnd-origin, r.received, want)
		}
	}
}

func TestARestartFetchesEachSecondOnceAndAnswersTheWindowsThatItMissed(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{history: 100_000})
	var records []*record
	for i := range 2 * backfill.MinSharedScan {
		records = append(records, w.addQuery(view.Query{Spec: view.Spec{Area: w.randomArea(), Window: 1 + i, Epsilon: 0.05}}))
	}
	w.run(40)
	w.kill("a")
	w.run(20)
	w.fetchedFrames = 0
	w.start("a")
	w.run(11)
	for _, r := range records {
		w.wantComplete(r, 0, 66, forever)
		w.wantComplete(r, 67, 70, prompt)
		w.wantInOrder(r)
	}
	if w.fetchedFrames > 62*stationCount {
		t.Errorf("%d frames were fetched for 60 seconds of %d groups", w.fetchedFrames, stationCount)
	}
}

func TestANewQueryIsAnsweredWhileOthersKeepComing(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{history: 100_000})
	w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
	w.run(200)
	w.jitter = 10 * time.Millisecond
	var records []*record
	for range 50 {
		for range backfill.MinSharedScan {
			records = append(records, w.addQuery(view.Query{Spec: view.Spec{Area: w.randomArea(), Window: 200, Epsilon: 0.05}}))
		}
		w.run(0.04)
	}
	for _, r := range records[:backfill.MinSharedScan] {
		w.wantComplete(r, 201, 201, time.Second)
	}
}

func TestQueriesThatJoinTheScanOfALongWindowDoNotHoldUpEachOther(t *testing.T) {
	long.Waits(t, "it needs many queries with long windows")
	t.Parallel()
	w := newHarness(t, options{history: 100_000})
	w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
	w.run(1500)
	w.jitter = 10 * time.Millisecond
	addMany := func(q view.Query) (added []*record) {
		for range backfill.MinSharedScan + 8 { // enough to share the scan, even if a few areas have no cells
			q.Area, q.Epsilon = w.randomArea(), 0.05
			added = append(added, w.addQuery(q))
		}
		return added
	}
	addMany(view.Query{Spec: view.Spec{Window: 1500}})
	w.run(0.3)
	questions := addMany(view.Query{FirstEnd: origin + 1490, Spec: view.Spec{Window: 60, Once: true}})
	w.run(0.5)
	for _, r := range questions {
		w.wantComplete(r, 1490, 1490, forever)
	}
	var records []*record
	for range 15 {
		records = append(records, addMany(view.Query{Spec: view.Spec{Window: 200}})...)
		w.run(0.2)
	}
	w.run(3)
	for _, r := range records {
		w.wantComplete(r, 1501, 1504, 2*time.Second)
	}
}

func TestNewQueriesDoNotWaitForTheScanOfAnOlderOnesLongWindow(t *testing.T) {
	long.Waits(t, "it needs many queries with long windows")
	t.Parallel()
	checkBurstBehindALongWindow(t, func(int) int { return 200 })
}

func TestABurstOfQueriesWithManyDifferentWindowsIsAnsweredInTime(t *testing.T) {
	long.Waits(t, "it needs many queries with long windows")
	t.Parallel()
	checkBurstBehindALongWindow(t, func(i int) int { return 10 + 19*i })
}

func TestWindowsOfMostOfAnHourAreCompleteAtFirstBesideABurstOfQueries(t *testing.T) {
	t.Parallel()
	long.Only(t, "it simulates most of an hour")
	w, longOnes, _ := burstBehindALongWindow(t, 3000, func(i int) int { return 10 + 19*i })
	for _, r := range longOnes {
		w.wantComplete(r, 3001, 3003, time.Minute)
	}
}

func TestAFewNewQueriesOverTheSameStationsReadThePastOnce(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{history: 100_000})
	w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
	w.run(600)
	w.jitter, w.fetchedFrames = 10*time.Millisecond, 0
	var records []*record
	for range 20 {
		records = append(records, w.addQuery(view.Query{Spec: view.Spec{Area: w.randomArea(), Window: 600, Epsilon: 0.05}}))
	}
	w.run(4)
	for _, r := range records {
		w.wantComplete(r, 601, 603, 2*time.Second)
	}
	if w.fetchedFrames > 2*600*stationCount {
		t.Errorf("%d frames were fetched for 600 seconds of %d groups", w.fetchedFrames, stationCount)
	}
}

func checkBurstBehindALongWindow(t *testing.T, windowOf func(i int) int) {
	w, _, burst := burstBehindALongWindow(t, 1500, windowOf)
	for _, r := range burst {
		w.wantComplete(r, 1501, 1505, 2*time.Second)
	}
}

// burstBehindALongWindow adds sets of queries, and gives the i-th of each set a window.
func burstBehindALongWindow(t *testing.T, longWindow int, windowOf func(i int) int) (w *harness, longOnes, burst []*record) {
	w = newHarness(t, options{history: 100_000})
	w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
	w.run(float64(longWindow))
	w.jitter = 10 * time.Millisecond
	addMany := func(windowOf func(int) int) (added []*record) {
		for i := range backfill.MinSharedScan {
			added = append(added, w.addQuery(view.Query{Spec: view.Spec{Area: w.randomArea(), Window: windowOf(i), Epsilon: 0.05}}))
		}
		return added
	}
	longOnes = addMany(func(int) int { return longWindow })
	w.run(0.5)
	for range 20 {
		burst = append(burst, addMany(windowOf)...)
		w.run(0.2)
	}
	w.run(3)
	return w, longOnes, burst
}

func TestAPausedMergerCatchesUpWithoutCallingAnythingIncomplete(t *testing.T) {
	t.Parallel()
	for _, pause := range []int{2, 20, 300} {
		w := newHarness(t, options{history: 100_000})
		r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Window: 30}})
		w.run(10)
		w.hosts["a"].pause(time.Duration(pause) * time.Second)
		w.run(float64(pause) + 11)
		w.wantComplete(r, max(0, pause-40), pause+20, forever)
		w.wantComplete(r, pause+15, pause+20, prompt)
	}
}

func TestAStationThatForgetsItsSubscribersIsSubscribedToAgain(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{})
	r := w.addQuery(view.Query{Spec: view.Spec{Area: southWest}})
	w.run(3)
	w.restartStation(0)
	w.run(7)
	w.wantComplete(r, 0, 9, normal)
	w.wantComplete(r, 6, 9, prompt)
}

func TestCellSpeedsHaveOnlyTheSharesOfACellsHomeAndTheSlotsThatItHasTransferred(t *testing.T) {
	t.Parallel()
	const half = reading.Slots(0xffff_ffff)
	for name, c := range map[string]struct {
		destinations []city.StationID
		given        reading.Slots
		shown        bool
	}{
		"a stranger":                     {},
		"a former destination":           {destinations: []city.StationID{1}},
		"a destination of other slots":   {destinations: []city.StationID{1}, given: ^half},
		"the destination of these slots": {destinations: []city.StationID{1}, given: half, shown: true},
	} {
		w := newHarness(t, options{})
		w.silent[8] = true
		row := w.view.Groups[8]
		row.Destinations = c.destinations
		w.change(&view.Update{Groups: view.Changes[city.StationID, view.Group]{Put: map[city.StationID]view.Group{8: row}}})
		w.run(9.9)
		cell := w.view.City.CellsOf(8)[0]
		share := frame.Share{Cell: cell, Slots: half, Speeds: []reading.Speed{7}, X: []uint16{1}, Y: []uint16{1}}
		w.send("station-1", "a", &wire.FetchReply{Frames: [][]byte{(&frame.Frame{Group: 1, Second: origin + 8, Shares: []frame.Share{share}}).Encode()}})
		if c.given != 0 {
			home := frame.Frame{Group: 8, Second: origin + 8, Transfers: []frame.Transfer{{Cell: cell, Slots: c.given, To: 1}}}
			w.send("station-8", "a", &wire.FetchReply{Frames: [][]byte{home.Encode()}})
		}
		w.run(0.1)
		w.send("gateway", "a", &wire.CellSpeedsRequest{ID: 7})
		w.run(1)
		i := slices.IndexFunc(w.others, func(m wire.Message) bool { _, ok := m.(*wire.CellSpeedsReply); return ok })
		if shown := slices.Contains(w.others[i].(*wire.CellSpeedsReply).Cells, cell); shown != c.shown {
			t.Errorf("the share of %s is shown: %v", name, shown)
		}
	}
}

func TestOnlyAGroupsOwnStationsCanSayThatItsLinkIsFull(t *testing.T) {
	t.Parallel()
	for station, believed := range map[string]bool{"station-0": true, "station-1": false} {
		w := newHarness(t, options{})
		w.addQuery(view.Query{Spec: view.Spec{Area: southWest}})
		w.run(10)
		a, now := w.hosts["a"].merger, w.hosts["a"].clock()
		before := a.linkLoad(now).Bytes
		a.Receive(now, station, &wire.Delivery{Group: 0, Number: 1, Frame: make([]byte, 1<<20)})
		a.Receive(now, station, &wire.Blocked{Group: 0, Persistent: true})
		if load := a.linkLoad(now); len(load.Smaller) > 0 != believed || load.Bytes > before != believed {
			t.Errorf("after the word of %s, the link's load is %+v, and was %d bytes", station, load, before)
		}
	}
}

func TestCellSpeedsHaveEachCellsCountAndMedian(t *testing.T) {
	t.Parallel()
	w := newHarness(t, options{})
	w.repeats = 0.5
	w.silent[8] = true
	w.run(10)
	w.send("gateway", "a", &wire.CellSpeedsRequest{ID: 7})
	w.run(1)
	got := w.others[0].(*wire.CellSpeedsReply)
	want := map[grid.Cell][]reading.Speed{}
	for s := got.End - reading.Second(got.Seconds); s < got.End; s++ {
		for _, r := range w.saved[s] {
			if cell, _, _ := w.view.City.Grid.Locate(r.Position); w.view.City.Shard(cell) != 8 {
				want[cell] = append(want[cell], r.Speed)
			}
		}
	}
	if got.ID != 7 || len(got.Cells) != len(want) || !slices.Equal(got.Silent, []city.StationID{8}) {
		t.Fatalf("got %+v, want %d cells and station 8 silent", got, len(want))
	}
	for i, cell := range got.Cells {
		speeds := slices.Sorted(slices.Values(want[cell]))
		if int(got.Counts[i]) != len(speeds) || got.Medians[i] != speeds[(len(speeds)-1)/2] {
			t.Errorf("cell %d: got %d readings with median %d, want %v", cell, got.Counts[i], got.Medians[i], speeds)
		}
	}
}
