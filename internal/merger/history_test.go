package merger

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/lab/memfiles"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// A historyHarness is a harness whose mergers have a store.
type historyHarness struct {
	*harness
	files *memfiles.Store
}

func newHistoryHarness(t *testing.T, o options) historyHarness {
	files := &memfiles.Store{}
	configure := o.configure
	o.configure = func(w *harness) {
		w.config.Store = files
		if configure != nil {
			configure(w)
		}
	}
	return historyHarness{newHarness(t, o), files}
}

// wantBins checks that the store has a query's bins that start between two times, in seconds.
func (w historyHarness) wantBins(key uint64, from, to reading.Second) {
	w.t.Helper()
	found := map[reading.Second]bool{}
	kept := history.History{Store: w.files, Cluster: w.view.Cluster.ID, Log: slog.New(slog.DiscardHandler)}
	err := kept.Recorded(w.t.Context(), origin+from, origin+to, func(b *history.Bin) {
		found[b.Start()-origin] = found[b.Start()-origin] || b.Generation == key
	})
	for start := from; start < to; start += reading.Second(w.view.City.HistoryBinS) {
		if err != nil || !found[start] {
			w.t.Fatalf("the bin that starts at %d s is missing (%v)", start, err)
		}
	}
}

func TestBinsAreWrittenWhileAGroupsSealsAreLate(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ patience, retention int }{
		"as soon as the windows are answered": {20_000, 3600},
		"and if no window waits for them":     {1000, 60},
	} {
		t.Run(name, func(t *testing.T) {
			w := newHistoryHarness(t, options{bin: 5, retention: c.retention})
			w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, Patience: int64(c.patience)}})
			w.run(5)
			w.sealLag[4] = 8 * time.Second
			w.run(115)
			w.wantBins(w.lastKey, 5, 90)
		})
	}
}

func TestAQueryThatAMergerHearsOfLateGetsItsFirstBins(t *testing.T) {
	t.Parallel()
	w := newHistoryHarness(t, options{bin: 15})
	w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
	w.run(124)
	late := view.Query{ID: "late", Key: w.lastKey + 1, Spec: view.Spec{Area: everywhere, Window: 5, Refresh: 1, Patience: 1000, Quantiles: []float64{0.5}}}
	late.Created, late.FirstEnd = (origin + 10).Millis(), origin+11
	w.change(&view.Update{Queries: view.Changes[string, *view.Query]{Put: map[string]*view.Query{late.ID: new(late)}}})
	w.watch(late)
	w.run(30)
	w.wantBins(late.Key, 15, 135)
}

func TestADeletedQueryKeepsItsLastBin(t *testing.T) {
	t.Parallel()
	const end = 60
	for name, meanwhile := range map[string]func(historyHarness, *record){
		"among too many to ask at once": func(w historyHarness, _ *record) {
			many := map[string]*view.Query{}
			for range 8200 {
				q := w.withDefaults(view.Query{Spec: view.Spec{Area: everywhere, Window: 60, Refresh: 3600, NoHistory: true}})
				many[q.ID] = &q
				w.watch(q)
			}
			w.run(12)
			w.change(&view.Update{Queries: view.Changes[string, *view.Query]{Put: many}})
		},
		"if it was changed in that bin": func(w historyHarness, r *record) {
			w.addQuery(view.Query{ID: r.ID, Spec: r.Spec, Changed: r.ChangeAt(w.second())})
		},
		"if its seals were late": func(w historyHarness, _ *record) { w.sealLag[4] = 4 * time.Second },
		"if the merger was paused": func(w historyHarness, _ *record) {
			w.run(12)
			w.hosts["a"].pause(8 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newHistoryHarness(t, options{bin: 30})
			r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
			w.run(end - 15)
			meanwhile(w, r)
			w.run(end + 2 - w.now.Seconds())
			w.drop(r.ID)
			w.run(30)
			w.wantFinal(r, end-30, end)
			if missing := w.hosts["a"].merger.historyStatus().Missing; missing > 0 {
				t.Errorf("%d bins are still expected", missing)
			}
		})
	}
}

func TestTheRemovedHistoryOfADeletedQueryIsNotMadeAgain(t *testing.T) {
	t.Parallel()
	w := newHistoryHarness(t, options{bin: 30})
	r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
	w.run(92)
	w.drop(r.ID)
	w.run(1)
	w.removeForGood(r)
}

func TestBinsThatComeLateDoNotBringARemovedHistoryBack(t *testing.T) {
	t.Parallel()
	w := newHistoryHarness(t, options{bin: 30})
	r, twin := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}}), w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
	w.run(87)
	w.hosts["a"].pause(20 * time.Second)
	w.run(5)
	w.drop(r.ID)
	w.run(6)
	w.removeForGood(r)
	w.wantFinal(twin, 30, 90)
}

// removeForGood removes a deleted query's history, and checks that none of it is back after a while.
func (w historyHarness) removeForGood(r *record) {
	kept := history.History{Store: w.files, Cluster: w.view.Cluster.ID, Log: slog.New(slog.DiscardHandler)}
	var record history.Deleted
	record.FirstGeneration = r.Key
	if err := kept.Remove(w.t.Context(), &record); err != nil {
		w.t.Fatal(err)
	}
	w.run(40)
	err := kept.Recorded(w.t.Context(), origin, origin+120, func(b *history.Bin) {
		if b.Generation == r.Key {
			w.t.Errorf("the bin at %d s is back", b.Start()-origin)
		}
	})
	if err != nil {
		w.t.Fatal(err)
	}
}

func TestAQueryThatIsDeletedWhileItsMergersAreDownKeepsItsLastBins(t *testing.T) {
	t.Parallel()
	w := newHistoryHarness(t, options{bin: 30})
	r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
	w.run(55)
	names := slices.Sorted(maps.Keys(w.hosts))
	for _, name := range names {
		w.kill(name)
	}
	w.run(10)
	w.drop(r.ID)
	for _, name := range names {
		w.start(name)
	}
	w.run(60)
	w.wantFinal(r, 30, 60)
}

func TestAQueryThatComesAndGoesWhileItsMergerIsCutOffGetsItsBins(t *testing.T) {
	t.Parallel()
	w := newHistoryHarness(t, options{bin: 5})
	w.run(12)
	h := w.hosts["a"]
	h.stale = true
	r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
	w.run(50)
	w.drop(r.ID)
	h.stale, h.updates = false, []*view.Update{w.view.Snapshot()}
	w.run(30)
	w.wantBins(r.Key, 15, 60)
}

func TestADeletedQuerysBinsOutlastTheStoreAndTheLayout(t *testing.T) {
	t.Parallel()
	w := newHistoryHarness(t, options{bin: 5, retention: 20})
	r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
	w.commitRecorded()
	w.run(20)
	w.files.Before = func(string, string) error { return errors.New("the store fails") }
	w.run(42)
	w.drop(r.ID)
	w.kill("a")
	w.start("a")
	w.putLayout(2, []string{"a"})
	w.dropLayout(1)
	w.run(60)
	w.files.Before = nil
	w.run(30)
	w.wantBins(r.Key, 5, 60)
}

func TestBinsThatWaitForTheStoreOutlastTheirLayout(t *testing.T) {
	t.Parallel()
	for _, successor := range []string{"a", "b"} {
		w := newHistoryHarness(t, options{bin: 5, retention: 20})
		w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
		w.files.Before = func(string, string) error { return errors.New("the store fails") }
		w.start("b")
		w.run(50)
		w.putLayout(2, []string{successor})
		w.run(10)
		w.dropLayout(1)
		w.run(30)
		w.files.Before = nil
		w.run(10)
		w.wantBins(w.lastKey, 5, 90)
		if left := len(w.hosts["a"].merger.draining); left > 0 {
			t.Errorf("%d recorders are left over", left)
		}
	}
}

func TestBinsThatWaitForTheStoreOutlastAMask(t *testing.T) {
	t.Parallel()
	w := newHistoryHarness(t, options{bin: 5, retention: 20})
	w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
	w.files.Before = func(string, string) error { return errors.New("the store fails") }
	w.run(60)
	w.changeGroup(0, func(g *view.Group) { g.Masks = g.Masks.With(view.SecondRange{From: origin, Through: origin}, true) })
	w.run(3)
	w.files.Before = nil
	w.run(20)
	w.wantBins(w.lastKey, 5, 65)
}

// wantFinal checks that the last query's history has every reading between two times, in seconds.
func (w historyHarness) wantFinal(r *record, from, to reading.Second) {
	w.t.Helper()
	want := 0
	for s := origin + from; s < origin+to; s++ {
		want += len(w.saved[s]) + len(w.late[s])
	}
	if got, err := w.historyOf(r, from, to); err != nil || got.Count != uint64(want) || got.MayGrow {
		w.t.Errorf("%d readings were saved, and history has %+v (%v)", want, got, err)
	}
}

func (w historyHarness) historyOf(r *record, from, to reading.Second) (history.Answer, error) {
	kept := history.History{Store: w.files, Cluster: w.view.Cluster.ID, Log: slog.New(slog.DiscardHandler)}
	p, err := history.NewPeriod(&api.HistoryRequest{FromMS: (origin + from).Millis(), ToMS: (origin + to).Millis()}, w.view.City.HistoryBinS)
	if err != nil {
		w.t.Fatal(err)
	}
	p.CutOff(w.view.City.Schedule, w.second().Millis())
	var got history.Answer
	err = kept.Answer(w.t.Context(), []*view.Query{&r.Query}, p, func(a *history.Answer) { got = *a })
	return got, err
}

func TestBinsAreMadeAgainForAsLongAsLateSKeepsTheirFrames(t *testing.T) {
	t.Parallel()
	w := newHistoryHarness(t, options{bin: 5, retention: 20, late: 60})
	r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
	w.run(62)
	w.files.Lose()
	w.run(80)
	w.wantFinal(r, 5, 45)
}

func TestBinsFromBeforeAStopThatOutlastsTheRetentionGetTheirAdditions(t *testing.T) {
	t.Parallel()
	const stop, restart = 22, 100
	w := newHistoryHarness(t, options{bin: 5, retention: 20, late: 10})
	r := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
	w.run(stop)
	w.kill("a")
	w.run(7)
	unaged := w.archives
	for group := range unaged {
		unaged[group] = maps.Clone(unaged[group])
	}
	w.run(restart - stop - 7)
	w.start("a")
	w.run(5) // The first check comes before the stop is settled.
	for group := range unaged {
		maps.Copy(w.archives[group], unaged[group])
		w.changeGroup(city.StationID(group), func(g *view.Group) {
			g.Epochs = []epoch.Epoch{{ID: epoch.ID{Number: 1}, First: origin, End: origin + restart, Closed: true}, {ID: epoch.ID{Number: 2}, First: origin + restart}}
			g.Epochs[0].Record.Second = origin + stop + 2
		})
	}
	w.run(20)
	w.wantFinal(r, 5, 25)
}

func TestAQueryThatTakesOverAnothersHistoryGetsTheRestOfItsOpenBins(t *testing.T) {
	t.Parallel()
	for _, late := range []int{0, 30} {
		w := newHistoryHarness(t, options{bin: 5, late: late})
		old := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
		w.run(52)
		successor := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}, Continues: view.Continuation{Key: old.Key, Since: old.Created}})
		w.drop(old.ID)
		w.run(90)
		w.wantFinal(successor, 5, 70)
	}
}

func TestBinsOutlastARestartWhileTheStoreIsAwayBeyondTheRetention(t *testing.T) {
	t.Parallel()
	w := newHistoryHarness(t, options{bin: 5, retention: 20})
	w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
	w.files.Before = func(string, string) error { return errors.New("the store fails") }
	w.commitRecorded()
	w.run(60)
	w.kill("a")
	w.files.Before = nil
	w.start("a")
	w.run(40)
	w.wantBins(w.lastKey, 5, 65)
}

// commitRecorded does that from now on, as the coordinators would.
func (w historyHarness) commitRecorded() {
	if h := w.hosts["a"]; h != nil {
		if cluster, load := w.view.Cluster, h.load(); len(load) > 0 && load[0].Recorded > cluster.Recorded && load[0].Began <= cluster.HistoryHold() {
			cluster.Recorded = load[0].Recorded
			w.change(&view.Update{Cluster: &cluster})
		}
	}
	w.after(time.Second, w.commitRecorded)
}

func TestABacklogIsMadeAroundABinThatIsLostAndThenHoldsNoFrames(t *testing.T) {
	t.Parallel()
	w := newHistoryHarness(t, options{bin: 5, retention: 20})
	w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
	w.unsaved = func(f *frame.Frame) ([]grid.Cell, bool) { return nil, f.Group != 4 || f.Second != origin+42 }
	w.commitRecorded()
	w.run(20)
	w.kill("a")
	w.run(400)
	w.start("a")
	w.run(180)
	w.wantBins(w.lastKey, 5, 40)
	w.wantBins(w.lastKey, 45, 590)
	if held := w.second() - w.view.Cluster.Recorded; held > 20 {
		t.Errorf("the frames of %d s are held", held)
	}
}

// wantBinsAfterALongCut checks that history has every bin of five retentions in which some groups did not reach the merger.
func wantBinsAfterALongCut(t *testing.T, cut func(*harness)) {
	w := newHistoryHarness(t, options{bin: 60, retention: 120})
	w.listStations()
	w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
	w.commitRecorded()
	w.run(20)
	cut(w.harness)
	w.run(600)
	clear(w.silent[:])
	w.run(30)
	w.wantBins(w.lastKey, 60, 600)
}

func TestBinsOutlastAMergerThatIsCutOffBeyondTheRetention(t *testing.T) {
	t.Parallel()
	wantBinsAfterALongCut(t, (*harness).silenceAll)
}

func TestBinsOutlastAGroupThatIsCutOffBeyondTheRetention(t *testing.T) {
	t.Parallel()
	wantBinsAfterALongCut(t, func(w *harness) { w.silent[4] = true })
}

func TestOnlyTheHomesOfQueriesThatWaitHoldTheirFrames(t *testing.T) {
	t.Parallel()
	w := newHistoryHarness(t, options{bin: 5, retention: 20})
	w.listStations()
	home := w.view.City.Stations[4]
	corner, _ := grid.PointAt(home.Lon, home.Lat)
	w.addQuery(view.Query{Spec: view.Spec{Area: [][][]grid.Point{{{corner, {X: corner.X + 100, Y: corner.Y}, {X: corner.X, Y: corner.Y + 100}}}}}})
	w.commitRecorded()
	w.run(20)
	w.silent[4] = true
	w.run(1000)
	written := w.hosts["a"].load()[0].Written
	if written.Recorded > origin+20 || written.OthersRecorded < origin+900 || !slices.Contains(written.Unrecorded, 4) || len(written.Unrecorded) > stationCount/2 {
		t.Errorf("from %d on it reports %+v", origin, written)
	}
	w.silent[4] = false
	w.run(60)
	w.wantBins(w.lastKey, 5, 1050)
	written = w.hosts["a"].load()[0].Written
	if written.Recorded < origin+1050 || len(written.Unrecorded) > 0 {
		t.Errorf("afterwards it reports %+v", written)
	}
}

func TestNoFramesAreHeldForAStoreThatIsAwayIfNoQueryKeepsHistory(t *testing.T) {
	t.Parallel()
	w := newHistoryHarness(t, options{bin: 5, retention: 20})
	w.addQuery(view.Query{Spec: view.Spec{Area: everywhere, NoHistory: true}})
	w.files.Before = func(string, string) error { return errors.New("the store fails") }
	w.commitRecorded()
	w.run(100)
	if held := w.second() - w.view.Cluster.Recorded; held > 30 {
		t.Errorf("the frames of %d s are held", held)
	}
}

// The query that had them was deleted, and is restored from a backup.
func TestBinsThatAreMovedToAQueryLongAfterTheyEndedAreFinished(t *testing.T) {
	t.Parallel()
	w := newHistoryHarness(t, options{bin: 5})
	deleted := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}})
	w.run(32)
	w.drop(deleted.ID)
	w.run(60)
	w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}, Continues: view.Continuation{Key: deleted.Key, Since: deleted.Created}})
	w.run(30)
	w.wantBins(deleted.Key, 5, 100)
}

func TestAQueryThatIsHeardOfLateGetsItsOldBinsThoughAnotherIsDeletedMeanwhile(t *testing.T) {
	t.Parallel()
	w := newHistoryHarness(t, options{bin: 5, retention: 20})
	others := w.addQueries(20, view.Query{Spec: view.Spec{Area: everywhere}})
	w.run(5)
	cluster := w.view.Cluster
	cluster.Recorded = origin + 5
	w.change(&view.Update{Cluster: &cluster})
	w.run(75)
	late := w.withDefaults(view.Query{Spec: view.Spec{Area: everywhere}})
	late.Created, late.FirstEnd = (origin + 10).Millis(), origin+11
	w.change(&view.Update{Queries: view.Changes[string, *view.Query]{Put: map[string]*view.Query{late.ID: new(late)}}})
	w.watch(late)
	for _, r := range others {
		w.run(0.05)
		w.drop(r.ID)
	}
	w.run(30)
	w.wantBins(late.Key, 15, 80)
}

func TestADeletedQuerysBinsGetTheirLateReadings(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		w, a := newNetworkHarness(t, options{seed: 15, bin: 10, late: 25, retention: 20}, 0)
		kept := historyHarness{w, w.config.Store.(*memfiles.Store)}
		plain, segments := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}}), a.addQuery(view.Spec{Window: 10, Refresh: 10})
		kept.commitRecorded()
		w.run(52)
		w.drop(plain.ID)
		w.drop(segments.ID)
		w.run(15)
		if restarts {
			w.kill("a")
			w.start("a")
		}
		w.run(60)
		kept.wantFinal(plain, 10, 50)
		a.wantHistory(segments, 50)
		if got, err := kept.historyOf(plain, 50, 60); err != nil || got.Complete() {
			t.Errorf("the bin after the deletion is %+v (%v)", got, err)
		}
		for _, d := range w.view.Deleted {
			if w.view.AwaitsBins(d) {
				t.Errorf("%s is still awaited, with the hold at %d s", d.ID, w.view.Cluster.Recorded-origin)
			}
		}
	}
}

// The files with a deleted query's late readings must not pass for all that arrived then.
func TestANetworkQueryThatIsRestoredGetsTheBinsSinceItsDeletion(t *testing.T) {
	t.Parallel()
	w, a := newNetworkHarness(t, options{seed: 16, bin: 10, late: 25}, 0)
	deleted := a.addQuery(view.Spec{Window: 10, Refresh: 10})
	w.run(32)
	w.drop(deleted.ID)
	w.run(45)
	restored := w.addQuery(view.Query{Spec: deleted.Spec, Continues: view.Continuation{Key: deleted.Key, Since: deleted.Created}})
	w.run(70)
	a.wantHistory(restored, 80)
}

// stopAll has the whole cluster down for some seconds, in which no group has a frame. Its merger is not started again.
func (w *harness) stopAll(seconds int) {
	last, resumed := w.second()-2, w.second()+reading.Second(seconds)
	w.kill("a")
	w.unsaved = func(f *frame.Frame) ([]grid.Cell, bool) { return nil, f.Second >= resumed }
	w.run(float64(seconds))
	for group := range city.StationID(stationCount) {
		w.changeGroup(group, func(g *view.Group) {
			g.Epochs = []epoch.Epoch{{ID: epoch.ID{Number: 1}, First: origin, End: resumed, Closed: true}, {ID: epoch.ID{Number: 2}, First: resumed}}
			g.Epochs[0].Record.Second = last
		})
	}
}

// The stop begins early in a bin, and late_s is no multiple of the bin. The merger returns once all of the stop has expired.
func TestBothRecordersWriteTheBinsAtBothEndsOfALongStop(t *testing.T) {
	t.Parallel()
	w, a := newNetworkHarness(t, options{seed: 17, bin: 30, late: 12, retention: 40}, 0)
	kept := historyHarness{w, w.config.Store.(*memfiles.Store)}
	plain, segments := w.addQuery(view.Query{Spec: view.Spec{Area: everywhere}}), a.addQuery(view.Spec{Window: 10, Refresh: 10})
	kept.commitRecorded()
	w.run(72)
	w.stopAll(200) // Readings of the bin from 240 s on arrive after it, from 272 s on.
	w.run(100)
	w.start("a")
	w.run(60)
	for start, wanted := range map[reading.Second]bool{60: true, 150: false, 240: true} {
		got, err := kept.historyOf(plain, start, start+30)
		_, rows := a.history(segments, []string{a.versions[a.network.Newest().Version].ID(0)}, origin+start, origin+start+30, 30)
		if err != nil || got.Complete() != wanted || rows[0][0].Complete() != wanted {
			t.Errorf("the bin at %d s is there for the area: %v, and for a segment: %v (%v)", start, got.Complete(), rows[0][0].Complete(), err)
		}
	}
}
