package succession_test

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/history/ask"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/history/succession"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/memfiles"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
)

const (
	midnight, bin = reading.Second(1799971200), reading.Second(300)
	incomplete    = -1
)

func startOf(n int) reading.Second { return midnight + reading.Second(n)*bin }

// A cluster has one query, of the whole city. Its bins are numbered from midnight.
type cluster struct {
	t     *testing.T
	files store.Store
	view  view.View
	query view.Query
}

func newCluster(t *testing.T, files store.Store, id string, first reading.Second) *cluster {
	c := &cluster{t: t, files: files, query: view.Query{ID: id, Key: 7, Continues: view.Continuation{Key: 7}}}
	file := city.File{BBox: []float64{0, 0, 0.02, 0.01}, CellM: 500, RetentionS: 60, Stations: harness.City(3).Stations}
	for i := range file.Stations {
		file.Stations[i].Lon, file.Stations[i].Lat = 0.005*float64(i+1), 0.005
	}
	harness.Check(t, c.view.Apply(&view.Update{Cluster: &view.Cluster{ID: id, City: file, First: first, Archive: view.Archive{Days: 9, Before: startOf(100)}}}))
	box := c.view.City.Grid.Box
	c.query.Area = [][][]grid.Point{{{box.Min, {X: box.Max.X, Y: box.Min.Y}, box.Max, {X: box.Min.X, Y: box.Max.Y}}}}
	return c
}

// record stores some bins from one on, with those counts, as its mergers would.
func (c *cluster) record(first int, counts ...int) {
	id, place := c.view.Cluster.ID, c.view.City
	for i, count := range counts {
		start := startOf(first + i)
		row := history.Row{Start: start, Arrival: start}.Bin(id, 7, bin, 0)
		row.Count = uint64(count)
		harness.Check(c.t, (&history.History{Store: c.files, Cluster: id}).Write(c.t.Context(), []history.Bin{row}))
		readings := make([]reading.Reading, count)
		for i := range readings {
			readings[i].Time, readings[i].Position = (start + bin - 1).Millis(), place.Grid.Box.Min
		}
		for _, b := range past.Blocks(place, max(start, c.view.Cluster.First), start+bin, readings) {
			harness.Check(c.t, (&archive.Archive{Store: c.files, Cluster: id, City: place}).Write(c.t.Context(), b))
		}
	}
}

func (c *cluster) source() *ask.Source {
	return ask.SourceOf(&c.view, c.files, slog.Default(), startOf(100).Millis(), nil)
}

func (c *cluster) history() *history.History {
	return &history.History{Store: succession.Through(c.files, &c.view.Cluster), Cluster: c.view.Cluster.ID, Log: slog.Default(), Masked: history.MaskedIn(&c.view), Moved: c.view.Cluster.Succession.Hidden()}
}

// tidy compacts all that the cluster reads, and sums it.
func (c *cluster) tidy() {
	ctx, later := c.t.Context(), time.Now().AddDate(100, 0, 0)
	harness.Check(c.t, errors.Join(c.source().Archive.Compact(ctx, startOf(100)), c.history().Compact(ctx, later, time.Time{}), c.history().Sum(ctx, later)))
}

func (c *cluster) takeOver(of string, now, moved reading.Second, keys ...uint64) error {
	t := succession.Takeover{Store: c.files, Log: slog.Default(), Cluster: c.view.Cluster, City: c.view.City, Keys: keys, Of: of, Now: now, Moved: moved}
	plan, err := t.Plan(c.t.Context())
	if err == nil {
		err = t.Claim(c.t.Context(), plan)
	}
	if err == nil {
		c.view.Cluster.Succession = plan.Succession
	}
	return err
}

// want checks history and the archive from midnight on, in steps of some bins.
func (c *cluster) want(binsInStep int, want ...int) {
	c.t.Helper()
	r := api.HistoryRequest{FromMS: midnight.Millis(), ToMS: startOf(binsInStep * len(want)).Millis(), StepS: int64(bin) * int64(binsInStep)}
	p, err := history.NewPeriod(&r, int(bin))
	harness.Check(c.t, err)
	p.CutOff(c.view.City.Schedule, startOf(100).Millis())
	countOf := func(a *answer.Answer) int {
		if !a.Complete() {
			return incomplete
		}
		return int(a.Count)
	}
	recorded, archived := make([]int, len(want)), make([]int, len(want))
	harness.Check(c.t, c.history().Answer(c.t.Context(), []*view.Query{&c.query}, p, func(a *history.Answer) { recorded[a.Step] = countOf(&a.Answer) }))
	steps, err := c.source().Answer(c.t.Context(), ask.Question{Query: &c.query, Period: p}, func(float64) {})
	harness.Check(c.t, err)
	for i := range steps {
		archived[i] = countOf(&steps[i].Answer)
	}
	if !slices.Equal(recorded, want) || !slices.Equal(archived, want) {
		c.t.Errorf("history has %v and the archive %v, for %v", recorded, archived, want)
	}
}

func wantRefusal(t *testing.T, err error, words string) {
	t.Helper()
	if _, refused := errors.AsType[succession.Refusal](err); !refused || !strings.Contains(err.Error(), words) {
		t.Errorf("got %v, for a refusal with %q", err, words)
	}
}

// The old cluster had readings until bin 5, but its store was away from bin 2 on. So nothing shows that the new one stood by.
func TestAStandbysTimeIsIncompleteThoughTheOldClusterLeftNoRecordOfIt(t *testing.T) {
	files := &memfiles.Store{}
	newCluster(t, files, "old", midnight).record(0, 5, 6)
	c := newCluster(t, files, "new", startOf(3)+10)
	c.record(3, 0, 0, 2)
	harness.Check(t, c.takeOver("old", startOf(5)+200, 0))
	c.record(6, 8)
	c.want(1, 5, 6, incomplete, incomplete, incomplete, incomplete, 8)

	third := newCluster(t, files, "third", startOf(8))
	harness.Check(t, third.takeOver("old", startOf(8), 0)) // with a backup of the first
	third.record(8, 1, 9)
	for range 2 {
		third.want(1, 5, 6, incomplete, incomplete, incomplete, incomplete, 8, incomplete, incomplete, 9)
		third.tidy()
	}
}

func TestTheBinOfAMoveIsIncompleteThoughItIsStoredAfterTheRestore(t *testing.T) {
	files := &memfiles.Store{}
	old, c := newCluster(t, files, "old", midnight), newCluster(t, files, "new", startOf(1))
	old.record(0, 5)
	harness.Check(t, c.takeOver("old", startOf(1)+100, 0))
	old.record(1, 4)
	c.record(1, 2, 7)
	c.want(1, 5, incomplete, 7)
}

func TestWhatAnOldOwnerStillWritesChangesNoAnswer(t *testing.T) {
	for _, oldTidiesFirst := range []bool{true, false} {
		files := &memfiles.Store{}
		old, c := newCluster(t, files, "old", midnight), newCluster(t, files, "new", startOf(4))
		old.record(0, 5, 6)
		harness.Check(t, c.takeOver("old", startOf(4), 0))
		c.record(4, slices.Repeat([]int{3}, 20)...)
		old.record(2, slices.Repeat([]int{0}, 22)...) // It takes its stop for empty, and then has no senders.
		for _, tidy := range map[bool][]func(){true: {old.tidy, c.tidy}, false: {c.tidy, old.tidy}}[oldTidiesFirst] {
			tidy()
			c.want(1, 5, 6, incomplete, incomplete, incomplete, 3, 3)
			c.want(12, incomplete, 36)
		}
	}
}

func TestAnOverlapIsRefusedUntilTheOperatorSaysWhenTheSendersMoved(t *testing.T) {
	files := &memfiles.Store{}
	old, c := newCluster(t, files, "old", midnight), newCluster(t, files, "new", startOf(1)+10)
	old.record(0, 5, 6, 7, 3, 0)
	old.tidy()
	c.record(1, 0, 0, 4, 8, 9)
	wantRefusal(t, c.takeOver("old", startOf(6), 0), "--moved")
	if successor, _ := succession.Successor(t.Context(), files.List, "old"); successor != "" {
		t.Error("a refused cluster has taken the history")
	}
	harness.Check(t, c.takeOver("old", startOf(6), startOf(4)+1))
	c.want(1, 5, incomplete, incomplete, incomplete, incomplete, 9)
	harness.Check(t, c.takeOver("old", startOf(7), startOf(3)+200))
	harness.Check(t, c.takeOver("old", startOf(8), 0))
	c.tidy()
	c.want(1, 5, incomplete, incomplete, incomplete, 8, 9)
}

// Nothing is copied, so a restore cannot take a cluster's own files for another's, wherever it is cut short.
func TestAMoveBackKeepsBothClustersBinsThoughEachRestoreIsCutShort(t *testing.T) {
	for cut := 1; cut <= 3; cut++ {
		files := &memfiles.Store{}
		restore := func(c *cluster, of string) {
			writes := 0
			c.files = failing{files, func() bool { writes++; return writes == cut }}
			if c.takeOver(of, c.view.Cluster.First, 0) == nil {
				t.Fatalf("it made no write number %d", cut)
			}
			harness.Check(t, c.takeOver(of, c.view.Cluster.First, 0))
		}
		first, second, again := newCluster(t, files, "a", midnight), newCluster(t, files, "b", startOf(1)), newCluster(t, files, "a2", startOf(3))
		first.record(0, 5)
		restore(second, "a")
		second.record(1, 1, 6)
		second.tidy()
		wantRefusal(t, first.takeOver("b", startOf(3), startOf(3)), "on empty folders")
		restore(again, "b")
		again.record(3, 1, 7)
		again.want(1, 5, incomplete, 6, incomplete, 7)
	}
}

// A failing store reports the failure of some writes, which take effect all the same.
type failing struct {
	store.Store
	fails func() bool
}

func (f failing) Write(ctx context.Context, name string, data []byte) error {
	if err := f.Store.Write(ctx, name, data); err != nil || !f.fails() {
		return err
	}
	return errors.New("the store fails")
}

func TestOfTwoClustersThatClaimAtOnceOnlyOneOwnsTheHistory(t *testing.T) {
	files := &memfiles.Store{}
	newCluster(t, files, "old", midnight).record(0, 5)
	slow := newCluster(t, files, "slow", startOf(1))
	takeover := succession.Takeover{Store: files, Cluster: slow.view.Cluster, City: slow.view.City, Of: "old", Now: startOf(1)}
	plan, err := takeover.Plan(t.Context())
	harness.Check(t, errors.Join(err, newCluster(t, files, "winner", startOf(1)).takeOver("old", startOf(1), 0)))
	wantRefusal(t, takeover.Claim(t.Context(), plan), "another cluster")
	if successor, _ := succession.Successor(t.Context(), files.List, "old"); successor != "winner" {
		t.Errorf("the successor is %q", successor)
	}
}

func TestAHistoryIsNotTakenFromAClusterThatRuns(t *testing.T) {
	t.Parallel()
	files := store.Folder(t.TempDir())
	newCluster(t, files, "old", midnight).record(0, 5)
	harness.Check(t, succession.Renew(t.Context(), files, "old"))
	running, stop := context.WithCancel(t.Context())
	var gateway sync.WaitGroup
	gateway.Go(func() {
		for ; running.Err() == nil; time.Sleep(20 * time.Millisecond) {
			_ = succession.Renew(running, files, "old")
		}
	})
	c := newCluster(t, files, "new", startOf(1))
	wantRefusal(t, c.takeOver("old", startOf(1), 0), "still runs")
	stop()
	gateway.Wait()
	harness.Check(t, c.takeOver("old", startOf(1), 0))
}

func TestWhatDoesNotFitIsRefused(t *testing.T) {
	files := &memfiles.Store{}
	newCluster(t, files, "old", midnight).record(0, 5)
	c := newCluster(t, files, "new", startOf(1))
	wantRefusal(t, c.takeOver("old", startOf(1), 0, 3, 7), "generations")
	wantRefusal(t, c.takeOver("old", startOf(14), 0), "has run since")
	if err := c.takeOver("absent", startOf(1), 0); !errors.Is(err, succession.ErrNoHistory) {
		t.Errorf("without the folder: %v", err)
	}
	c.view.City.HistoryBinS = 60
	if err := c.takeOver("old", startOf(1), 0); !errors.Is(err, succession.ErrOtherBins) {
		t.Errorf("with other bins: %v", err)
	}
	c.view.City.HistoryBinS, c.view.City.Stations[0].Lon = int(bin), 0.001
	harness.Check(t, c.takeOver("old", startOf(1), 0))
	if days, err := c.source().Archive.Days(t.Context()); len(days) > 0 || err != nil {
		t.Errorf("another city's archive is read: %v (%v)", days, err)
	}
	wantRefusal(t, c.takeOver("unrelated", startOf(1), 0), "no second one")
}

func TestAHistoryThatWouldBeCutShortIsRefusedUntilTheOperatorGivesUpTheRest(t *testing.T) {
	files := &memfiles.Store{}
	newCluster(t, files, "old", midnight).record(0, 5, 6)
	c := newCluster(t, files, "new", startOf(4))
	plan := func(written, moved reading.Second) error {
		_, err := (&succession.Takeover{Store: files, Cluster: c.view.Cluster, City: c.view.City, Of: "old", Now: startOf(4), Written: written, Moved: moved}).Plan(t.Context())
		return err
	}
	wantRefusal(t, plan(startOf(3), 0), "need them up to")
	harness.Check(t, errors.Join(plan(startOf(2), 0), plan(startOf(3), startOf(4))))
	c.view.Cluster.First, c.view.City.Schedule = startOf(2)-50, schedule.New(60_000, 60, 60)
	wantRefusal(t, plan(0, 0), "a grace before its start")
}

func TestAHistoryThatWaitsForAnAbsentStationIsRefusedUntilTheOperatorGivesThatUp(t *testing.T) {
	files := &memfiles.Store{}
	newCluster(t, files, "old", midnight).record(0, 5, 6)
	c := newCluster(t, files, "new", startOf(4))
	takeover := succession.Takeover{Store: files, Cluster: c.view.Cluster, City: c.view.City, Of: "old", Now: startOf(4), Written: startOf(2), Waits: true}
	_, err := takeover.Plan(t.Context())
	wantRefusal(t, err, "absent station")
	takeover.Moved = startOf(4)
	_, err = takeover.Plan(t.Context())
	harness.Check(t, err)
}
