package harness

import (
	"context"
	"encoding/json"
	"os"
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
	"github.com/gridline/gridline/internal/model/reading"
)

// A Cluster is a cluster of real processes, with a subscriber who must get every window complete.
// Its queries are patient, so a slow machine makes answers late and not incomplete.
type Cluster struct {
	*cluster.Cluster
	Recorder
	t           *testing.T
	Gateways    *client.Client
	Target      *load.Target
	sender      *load.Sender
	stopTraffic func() // ends the traffic, and waits for its acks

	mu      sync.Mutex
	streams map[string]*audit.Stream
	newest  map[string]int64
}

// Start starts a cluster without traffic or queries. If args is not nil, it gives further flags for each node.
func Start(t *testing.T, file city.File, args func(cluster.Node) []string) *Cluster {
	return StartWith(t, file, cluster.Config{Args: args})
}

// StartWith is Start for a cluster of another shape. It fills in the city, the folder and the program.
func StartWith(t *testing.T, file city.File, config cluster.Config) *Cluster {
	place, err := city.New(file)
	Check(t, err)
	c := &Cluster{t: t, streams: map[string]*audit.Stream{}, newest: map[string]int64{}}
	config.City, config.Dir, config.Binary = place, t.TempDir(), Gridline
	c.Cluster, err = cluster.Start(t.Context(), config)
	Check(t, err)
	t.Cleanup(c.Stop)
	t.Cleanup(c.logNodesAfterAFailure)
	c.Gateways, err = client.New(c.ClientOptions())
	Check(t, err)
	t.Cleanup(c.Gateways.Close)
	c.Target, err = load.Discover(t.Context(), c.ClientOptions())
	Check(t, err)
	return c
}

// StartUnderLoad starts the small city with traffic and eight queries, and waits until they are answered.
func StartUnderLoad(t *testing.T) *Cluster { return Start(t, SmallCity(), nil).UnderLoad() }

// UnderLoad adds the traffic and the queries of StartUnderLoad.
func (c *Cluster) UnderLoad() *Cluster {
	model := traffic.New(c.Target.City, 600, 1)
	for n := range 8 {
		q := model.Query(n, traffic.Mix{Window: []int{3, 600}[n%2], Cells: float64(25 * (n + 1))})
		c.AddQuery(q.ID, q.Request())
	}
	c.SubscribeToAll()
	c.Send(load.Synthetic(model, new(load.Stadium).Surge))
	c.AwaitAnswers()
	return c
}

// AddQuery adds a standing query.
func (c *Cluster) AddQuery(id string, q api.Query) {
	c.mu.Lock()
	defer c.mu.Unlock()
	q.RefreshS = 1
	q.PatienceS = new(Timeout.Seconds())
	c.Register(c.t, c.Gateways, id, q)
	c.streams[id] = c.Subscribe(c.Queries[id], 1)
}

// ClientOptions returns what a client needs to reach the cluster.
func (c *Cluster) ClientOptions() client.Options {
	manifest := c.Manifest()
	return client.Options{API: manifest.API, Token: manifest.Token}
}

// SubscribeToAll records every answer until the test ends, and fails the test if one is not complete.
func (c *Cluster) SubscribeToAll() { c.SubscribeTo() }

// SubscribeTo is SubscribeToAll for only some of the queries.
func (c *Cluster) SubscribeTo(ids ...string) {
	answers, err := c.Gateways.Watch(c.t.Context(), client.WatchOptions{Queries: ids, AfterMS: 1})
	Check(c.t, err)
	var receiving sync.WaitGroup
	c.t.Cleanup(receiving.Wait)
	receiving.Go(func() {
		defer answers.Close()
		for a, err := answers.Next(); err == nil; a, err = answers.Next() {
			c.MustBeComplete(a)
			c.mu.Lock()
			c.streams[a.Query].Got(a)
			c.newest[a.Query] = a.EndMS
			c.mu.Unlock()
		}
	})
}

// MustBeComplete fails the test if an answer is incomplete or a gap.
func (c *Cluster) MustBeComplete(a api.Answer) {
	if a.Status != api.OK && a.Status != api.Empty {
		c.t.Errorf("a window was missed: %+v", a)
	}
}

// Send sends traffic until CheckAnswers is called, and records its acks.
func (c *Cluster) Send(source load.Source) {
	c.sender = load.NewSender(c.Target, client.SendOptions{Token: c.ClientOptions().Token})
	Check(c.t, c.sender.Connect(c.t.Context(), nil))
	ctx, stop := context.WithCancel(c.t.Context())
	var sending sync.WaitGroup
	sending.Go(func() {
		defer c.sender.Close()
		c.sender.Run(ctx, load.Load{Source: source, First: reading.SecondOf(time.Now().UnixMilli()) + 2, End: load.Forever, Done: c.NoteAcks})
	})
	c.stopTraffic = func() { stop(); sending.Wait() }
	c.t.Cleanup(c.stopTraffic)
}

// FollowStations has the traffic go to the stations that the cluster names from time to time.
func (c *Cluster) FollowStations() { go c.sender.Follow(c.t.Context(), c.ClientOptions()) }

// Await waits for something that is bound to happen.
func (c *Cluster) Await(what string, done func() bool) {
	c.t.Helper()
	Await(c.t, what, done)
}

// AwaitAnswers waits for windows that end after now, and so shows that the nodes which are running are enough.
func (c *Cluster) AwaitAnswers() {
	c.t.Helper()
	now := time.Now().UnixMilli()
	for id, s := range c.streams {
		c.Await("answers", func() bool {
			c.mu.Lock()
			defer c.mu.Unlock()
			return c.newest[id] > now
		})
		s.Due(now)
	}
}

// AwaitStatus waits until a coordinator leads and the status is as wanted. If it gives up, it logs the last one.
func (c *Cluster) AwaitStatus(what string, done func(api.Status) bool) (s api.Status) {
	c.t.Helper()
	var err error
	gaveUp := true
	defer func() {
		if gaveUp {
			text, _ := json.Marshal(s)
			c.t.Logf("the last status, with the error %v: %s", err, text)
			c.logStoppedNodes()
		}
	}()
	c.Await(what, func() bool { s, err = c.Gateways.Status(c.t.Context()); return s.Leader != "" && done(s) })
	gaveUp = false
	return s
}

func (c *Cluster) logStoppedNodes() {
	for _, n := range c.Nodes() {
		if !c.Running(n.Name) {
			c.t.Logf("%s has stopped: %s", n.Name, c.ExitReason(n.Name))
		}
	}
}

// logNodesAfterAFailure keeps the end of each node's log, whose folder goes with the test.
func (c *Cluster) logNodesAfterAFailure() {
	const keptLines = 30
	if !c.t.Failed() {
		return
	}
	for _, n := range c.Nodes() {
		text, _ := os.ReadFile(n.Log)
		lines := strings.SplitAfter(string(text), "\n")
		c.t.Logf("the log of %s ends:\n%s", n.Name, strings.Join(lines[max(0, len(lines)-keptLines):], ""))
	}
}

// CheckAnswers stops the traffic, and checks every recorded answer against the saved readings.
func (c *Cluster) CheckAnswers() {
	c.AwaitAnswers()
	c.stopTraffic()
	result := c.Check(c.t.Context())
	outcomes := c.sender.Totals().Outcomes
	c.t.Logf("%+v; %d answers checked, %d undecided", outcomes, result.Checked, result.Undecided)
	Check(c.t, result.Err())
	if result.Checked <= result.Undecided || outcomes.Saved == 0 {
		c.t.Error("too little was checked")
	}
}

// EmptyFolder removes the data of a node that is not running.
func (c *Cluster) EmptyFolder(name string) { Check(c.t, os.RemoveAll(c.Node(name).DataDir)) }

// Command starts gridline with the flags that find the cluster.
func (c *Cluster) Command(line string) *Program { return launch(c.t, Gridline, line+" --dir "+c.Dir()) }

// AddNode starts a node with the command line of another, but for its folder, its ports and the given flag.
func (c *Cluster) AddNode(like, flag, value string) *Program {
	argv := slices.Clone(c.Node(like).Argv[1:])
	for name, value := range map[string]string{"--dir": c.t.TempDir(), "--http": "127.0.0.1:0", "--listen": "127.0.0.1:0", flag: value} {
		argv[slices.Index(argv, name)+1] = value
	}
	return launch(c.t, Gridline, strings.Join(argv, " "))
}
