package main

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/city"
)

// A busyTown is a cluster under traffic, with a subscriber who must get every window complete.
// Its queries are patient, so a slow machine makes answers late and not incomplete.
type busyTown struct {
	*cluster.Cluster
	witness
	t         *testing.T
	apiClient *client.Client
	target    *load.Target
	sender    *load.Sender
	quiet     func() // ends the traffic, and waits for its verdicts

	mu      sync.Mutex
	streams map[string]*audit.Stream
	newest  map[string]int64
}

func startQuietTown(t *testing.T, cityFlags string, args func(cluster.Node) []string) *busyTown {
	place, err := city.Parse(launch(t, "bench city-file --seed 1"+cityFlags).output(t))
	check(t, err)
	b := &busyTown{t: t, streams: map[string]*audit.Stream{}, newest: map[string]int64{}}
	b.Cluster, err = cluster.Start(t.Context(), cluster.Config{City: place, Dir: t.TempDir(), Args: args})
	check(t, err)
	t.Cleanup(b.Stop)
	b.apiClient, err = client.New(b.options())
	check(t, err)
	t.Cleanup(b.apiClient.Close)
	b.target, err = load.Discover(t.Context(), b.options())
	check(t, err)
	return b
}

func startBusyTown(t *testing.T) *busyTown {
	b := startQuietTown(t, hamlet, nil)
	model := traffic.New(b.target.City, 600, 1)
	for n := range 8 {
		q := model.Query(n, traffic.Mix{Window: []int{3, 600}[n%2], Cells: float64(25 * (n + 1))})
		b.stand(q.ID, q.Request())
	}
	b.follow()
	b.send(load.Synthetic(model, new(load.Stadium).Surge))
	b.awaitAnswers()
	return b
}

// stand adds a standing query.
func (b *busyTown) stand(id string, q api.Query) {
	b.mu.Lock()
	defer b.mu.Unlock()
	q.RefreshS, q.PatienceS = 1, new(hangs.Seconds())
	b.ask(b.t, b.apiClient, id, q)
	b.streams[id] = b.Subscribe(b.queries[id], 1)
}

func (b *busyTown) options() client.Options {
	manifest := b.Manifest()
	return client.Options{API: manifest.API, Token: manifest.Token}
}

func (b *busyTown) follow() {
	answers, err := b.apiClient.Watch(b.t.Context(), client.WatchOptions{AfterMS: 1})
	check(b.t, err)
	var following sync.WaitGroup
	b.t.Cleanup(following.Wait)
	following.Go(func() {
		defer answers.Close()
		for a, err := answers.Next(); err == nil; a, err = answers.Next() {
			b.mustBeComplete(a)
			b.mu.Lock()
			b.streams[a.Query].Got(a)
			b.newest[a.Query] = a.EndMS
			b.mu.Unlock()
		}
	})
}

func (b *busyTown) mustBeComplete(a api.Answer) {
	if a.Status != api.OK && a.Status != api.Empty {
		b.t.Errorf("a window was missed: %+v", a)
	}
}

func (b *busyTown) send(source load.Source) {
	b.sender = load.NewSender(b.target, client.SendOptions{Token: b.options().Token})
	check(b.t, b.sender.Connect(nil))
	ctx, stop := context.WithCancel(b.t.Context())
	var sending sync.WaitGroup
	sending.Go(func() {
		defer b.sender.Close()
		b.sender.Run(ctx, load.Load{Source: source, First: soon(), End: load.Forever, Done: b.settled})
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
		b.await("answers", func() bool {
			b.mu.Lock()
			defer b.mu.Unlock()
			return b.newest[id] > now
		})
		s.Owed(now)
	}
}

func (b *busyTown) awaitStatus(what string, done func(api.Status) bool) (s api.Status) {
	b.t.Helper()
	b.await(what, func() bool { s, _ = b.apiClient.Status(b.t.Context()); return s.Leader != "" && done(s) })
	return s
}

func (b *busyTown) checkAnswers() {
	b.awaitAnswers()
	b.quiet()
	result, fates := b.Check(b.t.Context()), b.sender.Totals().Outcomes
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
