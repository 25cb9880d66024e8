package main

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/audit"
	"github.com/gridline/gridline/internal/city"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/traffic"
)

// A busyTown is a cluster under traffic, with a subscriber who must get every window complete.
// Its queries are patient, so a slow machine makes answers late and not incomplete.
type busyTown struct {
	*cluster.Cluster
	witness
	t       *testing.T
	api     *client.Client
	sender  *load.Sender
	quiet   func() // ends the traffic, and waits for its verdicts
	newest  sync.Map
	streams map[string]*audit.Stream
}

func startBusyTown(t *testing.T) *busyTown {
	place, err := city.Parse(launch(t, "bench city-file --seed 1"+hamlet).output(t))
	check(t, err)
	b := &busyTown{t: t, streams: map[string]*audit.Stream{}}
	b.Cluster, err = cluster.Start(t.Context(), cluster.Config{City: place, Dir: t.TempDir()})
	check(t, err)
	t.Cleanup(b.Stop)
	b.api, err = client.New(b.options())
	check(t, err)
	t.Cleanup(b.api.Close)

	target, err := load.Discover(t.Context(), b.options())
	check(t, err)
	model, patience := traffic.New(target.City, 600, 1), hangs.Seconds()
	for n := range 8 {
		q := model.Query(n, traffic.Mix{Window: []int{3, 600}[n%2], Cells: float64(25 * (n + 1))})
		request := q.Request()
		request.RefreshS, request.PatienceS = 1, &patience
		b.ask(t, b.api, q.ID, request)
		b.streams[q.ID] = b.Subscribe(b.queries[q.ID], 1)
	}
	b.follow()
	b.send(target, model)
	b.awaitAnswers()
	return b
}

func (b *busyTown) options() client.Options {
	manifest := b.Manifest()
	return client.Options{API: manifest.API, Token: manifest.Token}
}

func (b *busyTown) follow() {
	answers, err := b.api.Watch(b.t.Context(), client.WatchOptions{AfterMS: 1})
	check(b.t, err)
	var following sync.WaitGroup
	b.t.Cleanup(following.Wait)
	following.Go(func() {
		defer answers.Close()
		for a, err := answers.Next(); err == nil; a, err = answers.Next() {
			if s := b.streams[a.Query]; s != nil {
				s.Got(a)
				b.newest.Store(a.Query, a.EndMS)
				b.mustBeComplete(a)
			}
		}
	})
}

func (b *busyTown) mustBeComplete(a client.Answer) {
	if a.Status != client.OK && a.Status != client.Empty {
		b.t.Errorf("a window was missed: %+v", a)
	}
}

func (b *busyTown) send(target *load.Target, model *traffic.Model) {
	b.sender = load.NewSender(target, client.SendOptions{Token: b.options().Token})
	check(b.t, b.sender.Connect(nil))
	ctx, stop := context.WithCancel(b.t.Context())
	var sending sync.WaitGroup
	sending.Go(func() {
		defer b.sender.Close()
		b.sender.Run(ctx, load.Load{Source: load.Synthetic(model, new(load.Stadium).Surge), First: soon(), End: load.Forever, Settled: b.settled})
	})
	b.quiet = func() { stop(); sending.Wait() }
	b.t.Cleanup(b.quiet)
}

func (b *busyTown) await(what string, done func() bool) {
	b.t.Helper()
	for began := time.Now(); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > hangs || b.t.Failed() {
			b.t.Fatal("gave up waiting for " + what)
		}
	}
}

// awaitAnswers waits for windows that end after now, and so shows that the nodes which are running are enough.
func (b *busyTown) awaitAnswers() {
	b.t.Helper()
	now := time.Now().UnixMilli()
	for id, s := range b.streams {
		b.await("answers", func() bool { end, ok := b.newest.Load(id); return ok && end.(int64) > now })
		s.Owed(now)
	}
}

func (b *busyTown) awaitStatus(what string, done func(client.Status) bool) (s client.Status) {
	b.t.Helper()
	b.await(what, func() bool { s, _ = b.api.Status(b.t.Context()); return s.Leader != "" && done(s) })
	return s
}

func (b *busyTown) checkAnswers() {
	b.awaitAnswers()
	b.quiet()
	result, fates := b.Check(b.t.Context()), b.sender.Totals().Fates
	b.t.Logf("%+v; %d answers checked, %d undecided", fates, result.Checked, result.Undecided)
	if check(b.t, result.Err()); result.Checked <= result.Undecided || fates.Saved == 0 {
		b.t.Error("too little was checked")
	}
}

// command starts gridline with the flags that find the cluster.
func (b *busyTown) command(line string) *program { return launch(b.t, line+" --dir "+b.Dir()) }

// add starts a node with the command line of another, but for its folder, its ports and the given flag.
func (b *busyTown) add(like, flag, value string) *program {
	argv := slices.Clone(b.Node(like).Argv[1:])
	for name, value := range map[string]string{"--dir": b.t.TempDir(), "--http": "127.0.0.1:0", "--listen": "127.0.0.1:0", flag: value} {
		argv[slices.Index(argv, name)+1] = value
	}
	return launch(b.t, strings.Join(argv, " "))
}

func TestARollingRestartOfEveryNodeMissesNoWindow(t *testing.T) {
	t.Parallel()
	town := startBusyTown(t)
	for _, n := range town.Nodes() {
		town.Terminate(n.Name)
		town.awaitAnswers()
		check(t, town.Restart(n.Name))
		check(t, town.AwaitHealthy(t.Context(), n.Name))
	}
	town.checkAnswers()
}

func TestNodesAreAddedAndDrainedWithoutMissingAWindow(t *testing.T) {
	t.Parallel()
	town := startBusyTown(t)
	town.add("merger-0", "--name", "merger-2")
	town.add("merger-0", "--name", "merger-3")
	town.add("gateway-0", "--name", "gateway-2")
	spare := town.add("station-0", "--id", "9")
	status := town.awaitStatus("two territories and a fifth group", func(s client.Status) bool {
		return len(s.Layouts) == 1 && len(s.Layouts[0].Territories) == 2 && len(s.Groups) == 5 && len(s.Groups[4].Voting) == city.GroupSize
	})
	town.awaitAnswers()

	leaving := []string{"merger-0", "merger-1", "gateway-0", "station-1"}
	var drains []*program
	for _, name := range leaving {
		drains = append(drains, town.command("drain --wait "+name))
	}
	for i, name := range leaving {
		drains[i].output(t)
		town.Terminate(name)
	}
	// The drained station is in no group, so the cluster can still lose any other.
	spare.Process.Signal(syscall.SIGKILL)
	town.awaitAnswers()
	for _, name := range leaving {
		town.command("forget " + name).output(t)
	}
	town.awaitStatus("the nodes to be forgotten", func(s client.Status) bool {
		return !slices.ContainsFunc(s.Nodes, func(n client.NodeStatus) bool { return slices.Contains(leaving, n.Name) })
	})

	// The new gateway has every answer too, with those of the mergers that are gone.
	added := status.Nodes[slices.IndexFunc(status.Nodes, func(n client.NodeStatus) bool { return n.Name == "gateway-2" })]
	newcomer, err := client.New(client.Options{API: []string{added.HTTP}, Token: town.options().Token})
	check(t, err)
	defer newcomer.Close()
	now := time.Now().UnixMilli()
	town.listen(t, newcomer, 1, func(a client.Answer) bool { town.mustBeComplete(a); return a.EndMS >= now })
	town.checkAnswers()
}

func TestABackupRestoresQueriesAndRulesIntoAnotherCluster(t *testing.T) {
	t.Parallel()
	from, file, slow := startHamlet(t), filepath.Join(t.TempDir(), "backup.json"), 3.0
	c := from.connect(t)
	place, err := c.City(t.Context())
	check(t, err)
	w, s, e, n := place.BBox[0], place.BBox[1], place.BBox[2], place.BBox[3]
	whole := client.Query{Area: client.Box(w, s, e, n), Quantiles: []float64{0.5}, WindowS: 5, RefreshS: 1, MinCount: 7}
	road := client.Query{Area: client.LineString([][2]float64{{w, s}, {e, n}}), WidthM: 30, Quantiles: []float64{0.85}, WindowS: 60, RefreshS: 2, Epsilon: 0.01}
	put := func(id string, q client.Query) {
		_, err := c.PutQuery(t.Context(), id, q)
		check(t, err)
	}
	put("whole", whole)
	put("ring/road", road)
	_, err = c.PutRule(t.Context(), "jam", client.Rule{Query: "ring/road", Quantile: 0.85, BelowMPS: &slow, Labels: map[string]string{"team": "roads"}})
	check(t, err)
	launch(t, "backup "+file+" --dir "+from.dir).output(t)
	from.Process.Signal(syscall.SIGTERM)

	to := startHamlet(t)
	c = to.connect(t)
	put("whole", road)
	refused := launch(t, "restore "+file+" --dir "+to.dir)
	if <-refused.ended; refused.ProcessState.Success() || !strings.Contains(refused.stderr.String(), `query "whole"`) {
		t.Errorf("a taken id was not reported: %s", &refused.stderr)
	}
	launch(t, "restore --replace "+file+" --dir "+to.dir).output(t)

	var saved, restored struct{ Queries, Rules map[string]any }
	text, err := os.ReadFile(file)
	check(t, err)
	check(t, json.Unmarshal(text, &saved))
	launch(t, "backup - --dir "+to.dir).lastLine(t, &restored)
	if len(saved.Queries) != 2 || len(saved.Rules) != 1 || !reflect.DeepEqual(saved, restored) {
		t.Errorf("saved %v\nrestored %v", saved, restored)
	}
}
