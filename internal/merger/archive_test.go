package merger

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/memfiles"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

func newArchiveHarness(t *testing.T, o options) historyHarness {
	o.bin = 5
	w := newHistoryHarness(t, o)
	cluster := w.view.Cluster
	cluster.Archive = view.Archive{Days: 1, Before: origin}
	w.change(&view.Update{Cluster: &cluster})
	w.listStations()
	return w
}

// listStations gives them rows in the view. Without one a station counts as forgotten, and nothing waits for it.
func (w historyHarness) listStations() {
	u := &view.Update{}
	u.Nodes.Put = map[string]view.Node{}
	for id := range city.StationID(stationCount) {
		u.Nodes.Put[id.Name()] = view.Node{Name: id.Name(), Role: view.Station, Station: id}
	}
	w.change(u)
}

// archived returns how many readings the archive has of each second of arrival before one, and which of those seconds lack anything.
func (w historyHarness) archived(to reading.Second) (counts []int, lacking []reading.Second) {
	counts = make([]int, to)
	a := archive.Archive{Store: w.files, Cluster: w.view.Cluster.ID, City: w.view.City, Log: slog.New(slog.DiscardHandler)}
	l, err := a.List(w.t.Context())
	for home := city.StationID(0); home < stationCount && err == nil; home++ {
		var gaps []past.Extent
		lack := func(from, to reading.Second) {
			for ; from < to; from++ {
				lacking = append(lacking, from-origin)
			}
		}
		gaps, err = l.Read(w.t.Context(), archive.Want{Extent: past.Extent{Home: home, From: origin, To: origin + to}}, func(b *past.Block) {
			for _, c := range b.Cells {
				for _, r := range c.Rows {
					counts[r.Arrival]++
				}
			}
			for _, n := range b.Notes {
				if n.Kind == past.Missing {
					lack(n.From, n.To)
				}
			}
		})
		for _, gap := range gaps {
			lack(gap.From, gap.To)
		}
	}
	if err != nil {
		w.t.Fatal(err)
	}
	slices.Sort(lacking)
	return counts, slices.Compact(lacking)
}

func (w historyHarness) wantArchived(to reading.Second, but ...reading.Second) {
	w.t.Helper()
	counts, lacking := w.archived(to)
	if !slices.Equal(lacking, but) {
		w.t.Fatalf("the archive lacks seconds %v, and should lack %v", lacking, but)
	}
	for arrival := range to {
		want := 0
		for _, frames := range w.archives {
			for _, encoded := range frames[origin+arrival] {
				for s := range new(frame.Reopen(encoded)).AllShares {
					want += len(s.Speeds)
				}
			}
		}
		if counts[arrival] != want && !slices.Contains(but, arrival) {
			w.t.Fatalf("the archive has %d readings that arrived in second %d, and %d were saved", counts[arrival], arrival, want)
		}
	}
}

func TestEachReadingOfAnyAgeIsArchivedOnceThroughRestartsAndAFailingStore(t *testing.T) {
	t.Parallel()
	for seed := range uint64(long.Choose(3, 40)) {
		w := newArchiveHarness(t, options{seed: seed, late: 7})
		w.start("b")
		w.putLayout(2, []string{"a", "b"})
		w.dropLayout(1)
		w.loss, w.repeats = 0.02, 0.05
		failing := false
		w.files.Before = func(string, string) error {
			if failing {
				return errors.New("the store fails")
			}
			return nil
		}
		for range 20 {
			w.transfers[hotCell] = frame.Transfer{Cell: hotCell, Slots: reading.Slots(w.rand.Uint64()), To: city.StationID(1 + w.rand.IntN(stationCount-1))}
			w.run(3 * w.rand.Float64())
			failing = w.rand.IntN(3) == 0
			w.start([]string{"a", "b"}[w.rand.IntN(2)])
		}
		failing = false
		w.run(90 - w.now.Seconds())
		w.wantArchived(50)
		for _, h := range w.hosts {
			if before := h.merger.engines[0].progress(h.clock()).Archived; before < origin+50 {
				t.Errorf("seed %d: a merger reports only %d s as archived", seed, before-origin)
			}
		}
	}
}

func TestTheArchiveWaitsForAnAbsentStationButNotForAFrameThatAllLack(t *testing.T) {
	t.Parallel()
	w := newArchiveHarness(t, options{retention: 10})
	w.down[4] = true
	w.unsaved = func(f *frame.Frame) ([]grid.Cell, bool) { return nil, f.Group != 4 || f.Second != origin+7 }
	w.run(60)
	archiver := w.hosts["a"].merger.engines[0].archiver
	if _, lacking := w.archived(50); !slices.Equal(lacking, []reading.Second{5, 6, 7, 8, 9}) || archiver.Before() != origin+5 || !strings.Contains(archiver.Problem(), "station-4") {
		t.Fatalf("it lacks %v, has got to %d, and says %q", lacking, archiver.Before()-origin, archiver.Problem())
	}
	w.down[4] = false
	w.run(100)
	if _, lacking := w.archived(150); !slices.Equal(lacking, []reading.Second{7}) || archiver.Before() < origin+150 || archiver.Problem() != "" {
		t.Errorf("it lacks %v, has got to %d, and says %q", lacking, archiver.Before()-origin, archiver.Problem())
	}
}

func TestTheArchiveNeedsNoFrameOfAnOutage(t *testing.T) {
	t.Parallel()
	const from, to = origin + 10, origin + 23
	w := newArchiveHarness(t, options{retention: 10, late: 2})
	w.unsaved = func(f *frame.Frame) ([]grid.Cell, bool) {
		return nil, f.Group != 4 || f.Second < from || f.Second >= to
	}
	w.changeGroup(4, func(g *view.Group) {
		g.Epochs = []epoch.Epoch{{First: origin, End: to, Record: epoch.Link{Second: from - 1}, Closed: true}, {ID: epoch.ID{Number: 1}, First: to}}
	})
	w.run(120)
	w.wantArchived(50)
}

func TestTheArchiveWaitsForAnEpochUntilItIsClosedOrLost(t *testing.T) {
	t.Parallel()
	for _, lost := range []bool{false, true} {
		w := newArchiveHarness(t, options{retention: 10, late: 2})
		key := groupSecond{4, origin + 9}
		w.doubts[key] = true
		setEpoch := func(e epoch.Epoch) {
			w.changeGroup(4, func(g *view.Group) { g.Epochs = []epoch.Epoch{e, {ID: epoch.ID{Number: 1}, First: e.End}} })
		}
		e := epoch.Epoch{First: origin, End: origin + 10, Record: epoch.Link{Second: origin + 8}, Fenced: true}
		setEpoch(e)
		w.run(120)
		if archiver := w.hosts["a"].merger.engines[0].archiver; archiver.Before() != origin+5 || !strings.Contains(archiver.Problem(), "not settled") {
			t.Fatalf("it has got to %d, and says %q", archiver.Before()-origin, archiver.Problem())
		}
		var lacking []reading.Second
		e.Lost = lost
		if lost {
			lacking = []reading.Second{9}
		} else {
			e.Closed, e.Record.Second = true, origin+9
			delete(w.doubts, key)
		}
		setEpoch(e)
		w.run(150)
		w.wantArchived(50, lacking...)
	}
}

func TestTheArchiveWaitsForAFrameThatAStationIsGoingToMake(t *testing.T) {
	t.Parallel()
	w := newArchiveHarness(t, options{retention: 10, late: 2})
	w.doubts[groupSecond{4, origin + 9}], w.notYet = true, true
	w.run(120)
	clear(w.doubts)
	w.run(70)
	w.wantArchived(50)
}

func TestFilesThatTheStoreLosesAreWrittenAgainWhileStationsHaveTheirFrames(t *testing.T) {
	t.Parallel()
	wantArchivedAgainAfter(t, (*memfiles.Store).Lose)
}

func TestAFileThatTheStoreDamagesIsWrittenAgainWhileStationsHaveItsFrames(t *testing.T) {
	t.Parallel()
	wantArchivedAgainAfter(t, func(files *memfiles.Store) {
		for name := range files.Files() {
			if strings.Contains(name, fmt.Sprint("recent/s", origin)) {
				_ = files.Write(t.Context(), name, []byte("damaged"))
			}
		}
	})
}

func wantArchivedAgainAfter(t *testing.T, fault func(*memfiles.Store)) {
	w := newArchiveHarness(t, options{retention: 120, late: 2})
	w.run(40)
	cluster := w.view.Cluster
	cluster.Archive.Before = origin + 30
	w.change(&view.Update{Cluster: &cluster})
	w.run(5)
	fault(w.files)
	w.run(40)
	w.wantArchived(30)
}

func TestALostFileIsWrittenAgainBeyondTheRetentionWhileItsFramesAreHeldForHistory(t *testing.T) {
	t.Parallel()
	w := newArchiveHarness(t, options{retention: 20})
	cluster := w.view.Cluster
	cluster.Recorded = origin
	w.change(&view.Update{Cluster: &cluster})
	w.run(100)
	cluster.Archive.Before = origin + 90
	w.change(&view.Update{Cluster: &cluster})
	w.run(5)
	w.files.Lose()
	w.run(40)
	w.wantArchived(90)
}

func TestAFileThatWasLostDuringALongStopIsWrittenAgain(t *testing.T) {
	t.Parallel()
	const stop, restart = 30, 200
	w := newArchiveHarness(t, options{retention: 60})
	w.run(stop + 5)
	w.kill("a")
	unaged := w.archives
	for group := range unaged {
		unaged[group] = maps.Clone(unaged[group])
	}
	cluster := w.view.Cluster
	cluster.Archive.Before = origin + restart
	w.change(&view.Update{Cluster: &cluster})
	w.files.Lose()
	w.run(restart - stop - 5)
	for group := range unaged {
		maps.Copy(w.archives[group], unaged[group])
		w.changeGroup(city.StationID(group), func(g *view.Group) {
			g.Epochs = []epoch.Epoch{{ID: epoch.ID{Number: 1}, First: origin, End: origin + restart, Closed: true}, {ID: epoch.ID{Number: 2}, First: origin + restart}}
			g.Epochs[0].Record.Second = origin + stop
		})
	}
	w.start("a")
	w.run(15)
	w.wantArchived(stop)
}

func TestTheArchiveMarksWhatIsSavedAfterAGiveUpEvenIfTheMergerHearsOfItLate(t *testing.T) {
	t.Parallel()
	const home = 4
	for _, test := range []struct{ unheardFor, unused int }{{0, 9}, {60, 9}, {60, 8}} { // At the end of a piece, and inside it.
		unheardFor, unused := test.unheardFor, origin+reading.Second(test.unused)
		oldest := unused - 1
		w := newArchiveHarness(t, options{late: 4})
		w.doubts[groupSecond{home, unused}] = true
		if unheardFor > 0 {
			w.run(60)
		}
		w.changeGroup(home, func(g *view.Group) {
			lost := epoch.Epoch{ID: epoch.ID{Group: home}, First: origin, End: unused + 1, Record: epoch.Link{Second: unused - 1}, Fenced: true, Lost: true, GivenUp: true, Oldest: oldest}
			g.Epochs = []epoch.Epoch{lost, {ID: epoch.ID{Group: home, Number: 1}, First: lost.End}}
		})
		w.run(100)
		w.wantArchived(50, unused-origin)

		a := archive.Archive{Store: w.files, Cluster: w.view.Cluster.ID, City: w.view.City, Log: slog.New(slog.DiscardHandler)}
		l, err := a.List(t.Context())
		marked := 0
		for id := city.StationID(0); id < stationCount && err == nil; id++ {
			_, err = l.Read(t.Context(), archive.Want{Extent: past.Extent{Home: id, From: origin, To: origin + 50}}, func(b *past.Block) {
				for _, c := range b.Cells {
					for _, r := range c.Rows {
						own := r.Second(past.HourOf(origin))
						if arrival := own + reading.Second(r.Age); c.MayRepeat != (id == home && oldest <= own && own <= unused && arrival > unused) {
							t.Fatalf("after %d s, a reading of station %d and second %d that arrived in %d has the mark %v", unheardFor, id, own-origin, arrival-origin, c.MayRepeat)
						} else if c.MayRepeat {
							marked++
						}
					}
				}
			})
		}
		if err != nil || marked == 0 {
			t.Fatalf("%d rows are marked: %v", marked, err)
		}
	}
}
