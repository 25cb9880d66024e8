package compactor

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/memfiles"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// A gateway is a node whose leader writes records and nothing else. Its work runs when the test says.
type gateway struct {
	view    view.View
	now     node.Now
	files   memfiles.Store
	waiting []func()
	queries []*view.Query
	*Compactor
}

const monday = reading.Second(1_799_020_800)

func newGateway(t *testing.T) *gateway {
	g := &gateway{}
	cluster := &view.Cluster{ID: "c", First: monday, City: city.File{BBox: []float64{0, 0, 0.01, 0.01}, Stations: []city.Station{{ID: 0}, {ID: 1}, {ID: 2}}}}
	if err := g.view.Apply(&view.Update{Cluster: cluster}); err != nil {
		t.Fatal(err)
	}
	g.view.Records, g.now.Wall = map[string][]byte{}, (monday + 10*86400).Millis()
	g.Compactor = New(t.Context(), &Handle{Name: "g", Store: &g.files, Log: slog.New(slog.DiscardHandler), Gateway: g, Env: g}, UsualPace)
	return g
}

func (g *gateway) View() *view.View                    { return &g.view }
func (g *gateway) Ready(node.Now) error                { return nil }
func (g *gateway) Millis(now node.Now) int64           { return now.Wall }
func (g *gateway) HeardMasks() []view.SecondRange      { return nil }
func (g *gateway) QueriesRevision() int64              { return 0 }
func (g *gateway) Locked(f func(node.Now) error) error { return f(g.now) }
func (g *gateway) CatchUp(context.Context) error       { return nil }
func (g *gateway) WithMemory(work func(int))           { work(0) }
func (g *gateway) Go(work, then func())                { g.waiting = append(g.waiting, work, then) }

func (g *gateway) Standing(backfillsOnly bool) iter.Seq[*view.Query] {
	return slices.Values(slices.DeleteFunc(slices.Clone(g.queries), func(q *view.Query) bool { return backfillsOnly && q.BackfillFrom == 0 }))
}

func (g *gateway) Call(_ context.Context, r *control.Request) (*control.Reply, error) {
	if w := r.WriteRecord; w != nil {
		g.view.Records[w.Key] = w.Value
	}
	return &control.Reply{}, nil
}

func (g *gateway) giveDuty(to string, term int64) {
	g.view.Records[view.CompactorDuty.Key()] = view.Holder{Gateway: to, Term: term}.Encode()
}

func (g *gateway) run(d time.Duration) {
	for end := g.now.Mono + d; g.now.Mono < end; g.now.Mono, g.now.Wall = g.now.Mono+time.Second, g.now.Wall+1000 {
		for _, f := range g.waiting {
			f()
		}
		g.waiting = nil
		g.Advance(g.now)
	}
}

// importTwoFiles adds files to a day that is long over.
func (g *gateway) importTwoFiles(t *testing.T, first reading.Second) {
	for _, start := range []reading.Second{first, first + 300} {
		if err := g.handle.Folder("c").Write(t.Context(), []history.Bin{history.Row{Start: start, Arrival: start}.Bin("q", 1, 300, 0)}); err != nil {
			t.Fatal(err)
		}
	}
}

func (g *gateway) filesOfBins() (n int) {
	for name := range g.files.Files() {
		if _, end := history.SecondsOfFile(name); end != 0 {
			n++
		}
	}
	return n
}

func TestOnlyTheHolderCompactsAndOldDaysOnlyAfterAChangeOrHours(t *testing.T) {
	g := newGateway(t)
	g.importTwoFiles(t, monday)
	for _, step := range []struct {
		name  string
		do    func()
		run   time.Duration
		files int
	}{
		{"another gateway has the duty", func() { g.giveDuty("other", 1) }, time.Hour, 2},
		{"this one gets it", func() { g.giveDuty("g", 2) }, 6 * time.Minute, 1},
		{"files come unannounced", func() { g.importTwoFiles(t, monday+600) }, time.Hour, 3},
		{"a change is noted", func() { g.handle.NoteChange(t.Context()) }, time.Hour, 1},
		{"more come unannounced", func() { g.importTwoFiles(t, monday+1200) }, 6 * time.Hour, 1},
		{"it loses the duty", func() { g.giveDuty("other", 3); g.importTwoFiles(t, monday+1800) }, 7 * time.Hour, 3},
	} {
		step.do()
		g.run(step.run)
		if got := g.filesOfBins(); got != step.files {
			t.Fatalf("%v after %s there are %d files, and not %d", step.run, step.name, got, step.files)
		}
	}
}

func TestAGatewayReportsItsStoreForAsLongAsThatFailsThoughItHasLostTheDuty(t *testing.T) {
	g := newGateway(t)
	g.files.Before = func(string, string) error { return errors.New("the mount is gone") }
	g.giveDuty("g", 1)
	g.run(5 * time.Second)
	g.giveDuty("other", 2)
	g.run(time.Minute)
	if !g.StoreFails() {
		t.Error("the failure is not reported")
	}
	g.files.Before = nil
	g.run(10 * time.Second)
	if g.StoreFails() || len(g.files.Files()) > 0 {
		t.Errorf("it still reports a failure (%v), or has left the files %v", g.StoreFails(), g.files.Files())
	}
}

func TestAStoreThatHangsIsProbed(t *testing.T) {
	g := newGateway(t)
	g.giveDuty("g", 1)
	g.Advance(g.now)
	g.waiting = nil // That work never ends.
	g.files.Before = func(string, string) error { return context.DeadlineExceeded }
	g.run(10 * time.Second)
	if !g.StoreFails() {
		t.Error("the store is not reported")
	}
}

func TestBinsThatExpiredDuringAnOutageAreMadeAsSoonAsTheArchiveHasThem(t *testing.T) {
	g := newGateway(t)
	c, stuck := g.view.City, monday+600
	box := c.Grid.Box
	g.queries = []*view.Query{{ID: "q", Key: 1, Created: (stuck - 1).Millis(), Spec: view.Spec{Area: [][][]grid.Point{{{box.Min, {X: box.Max.X, Y: box.Min.Y}, box.Max}}}}}}
	g.view.Cluster.Archive, g.now.Wall = view.Archive{Days: 1, Before: stuck}, stuck.Millis()
	g.giveDuty("g", 1)
	g.run(75 * time.Minute)
	for from := stuck; from < stuck+4500; from += 300 {
		for _, b := range past.Blocks(c, from, from+300, nil) {
			if err := (&archive.Archive{Store: &g.files, Cluster: "c", City: c}).Write(t.Context(), b); err != nil {
				t.Fatal(err)
			}
		}
	}
	g.view.Cluster.Archive.Before = stuck + 4500
	g.run(10 * time.Second)
	made := map[reading.Second]bool{}
	if err := g.handle.Folder("c").Recorded(t.Context(), stuck, stuck+900, func(b *history.Bin) { made[b.Start()] = true }); err != nil || len(made) != 3 {
		t.Errorf("of the three bins that have expired, %d are made (%v)", len(made), err)
	}
}

func TestAFileThatVanishesIsReported(t *testing.T) {
	known.Bug(t, "a-file-that-vanishes-is-not-reported")
	g := newGateway(t)
	var log strings.Builder
	g.handle.Log = slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelWarn}))
	g.giveDuty("g", 1)
	g.importTwoFiles(t, monday)
	g.importTwoFiles(t, monday+86400)
	g.run(time.Hour)
	for name := range g.files.Files() {
		if from, to := history.SecondsOfFile(name); from == monday && to != 0 {
			if err := g.files.Remove(t.Context(), name); err != nil {
				t.Fatal(err)
			}
		}
	}
	log.Reset()
	g.run(7 * time.Hour)
	if log.Len() == 0 {
		t.Error("a day's bins are gone, and nothing has said so")
	}
}
