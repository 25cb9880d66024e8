package etcd

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/cluster"
)

const waitLimit = 60 * time.Second

// A testCluster is some embedded members, each of which campaigns for as long as it runs.
type testCluster struct {
	*testing.T
	configs []Config
	stops   []func()
	members []*Embedded
	terms   chan heldTerm
	failed  chan error

	leader heldTerm
	saved  map[string]string // what has been acknowledged

	copying func(*http.Request, *http.Response) // called as each copy of a database begins, by members that start from now on
}

// watchedCopies shows a test the copies of a peer's database.
type watchedCopies struct {
	http.RoundTripper
	copying func(*http.Request, *http.Response)
}

func (w watchedCopies) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := w.RoundTripper.RoundTrip(r)
	if err == nil && r.URL.Path == imagePath && w.copying != nil {
		w.copying(r, response)
	}
	return response, err
}

type heldTerm struct {
	*Term
	member int
}

func freeURL(t *testing.T) string {
	address, release, err := cluster.ReserveAddress()
	must(t, err)
	t.Cleanup(release)
	return "http://" + address
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func testConfig(t *testing.T, name string, peers map[string]string) Config {
	peers[name] = freeURL(t)
	return Config{Name: name, Dir: t.TempDir(), Peers: peers, Election: 300 * time.Millisecond, Log: slog.New(slog.DiscardHandler)}
}

func newTestCluster(t *testing.T) *testCluster {
	c := newStoppedTestCluster(t, 3)
	c.start(c.all()...)
	return c
}

func (c *testCluster) all() (members []int) {
	for i := range c.configs {
		members = append(members, i)
	}
	return members
}

func (c *testCluster) await(what string, happened func() bool) {
	c.Helper()
	for deadline := time.Now().Add(waitLimit); !happened(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatal("still waiting for ", what)
		}
	}
}

// awaitAll waits until all members have a leader at once, and returns that. Until then slow members may begin another generation.
func (c *testCluster) awaitAll() heldTerm {
	c.Helper()
	c.await("all to have a leader", func() bool {
		generation := c.members[0].status().Generation
		return !slices.ContainsFunc(c.members, func(e *Embedded) bool {
			s := e.status()
			return !s.Running || s.Leaderless || s.Generation != generation
		})
	})
	return c.lead()
}

func (c *testCluster) awaitObstacle(member int, words string) {
	c.Helper()
	c.await("it to say "+words, func() bool { return strings.Contains(c.members[member].Obstacle(), words) })
}

func newStoppedTestCluster(t *testing.T, size int) *testCluster {
	t.Parallel()
	c := &testCluster{T: t, terms: make(chan heldTerm, 1000), failed: make(chan error, 100), saved: map[string]string{}}
	c.configs, c.stops, c.members = make([]Config, size), make([]func(), size), make([]*Embedded, size)
	peers := map[string]string{}
	for i := range c.configs {
		c.configs[i] = testConfig(t, fmt.Sprint("member-", i), peers)
		c.configs[i].ClusterKey, c.configs[i].ClusterOf = "cluster", func(row Row) string { return string(row.Value) }
	}
	t.Cleanup(func() { c.stop(c.all()...) })
	return c
}

func (c *testCluster) start(members ...int) {
	for _, i := range members {
		e, err := Embed(c.configs[i])
		must(c.T, err)
		ctx, cancel := context.WithCancel(context.Background())
		e.http.Transport = watchedCopies{e.http.Transport, c.copying}
		c.members[i] = e
		done := make(chan struct{})
		c.stops[i] = func() {
			cancel()
			<-done
			if member := e.running.Load(); member != nil {
				member.Server.HardStop() // as in a crash, it hands nothing over
			}
			e.Close()
		}
		go func() {
			defer close(done)
			if err := e.Start(ctx); err != nil && ctx.Err() == nil {
				c.failed <- err
				return
			}
			for ctx.Err() == nil {
				if term, err := e.Campaign(ctx, func(string) {}); err == nil {
					c.terms <- heldTerm{term, i}
					<-term.Done()
				} else if errors.Is(err, ErrSuperseded) {
					return
				}
			}
		}()
	}
}

func (c *testCluster) stop(members ...int) {
	for _, i := range members {
		if c.stops[i] != nil {
			c.stops[i]()
			c.stops[i] = nil
		}
	}
}

// lead waits for a term that holds, and checks that it has all that was ever acknowledged.
func (c *testCluster) lead() heldTerm {
	c.Helper()
	for c.leader.Term == nil || c.leader.Commit(nil) != nil {
		select {
		case c.leader = <-c.terms:
		case err := <-c.failed:
			c.Fatal(err)
		case <-time.After(waitLimit):
			for i, e := range c.members {
				if c.stops[i] != nil {
					c.Logf("%+v: %s", e.status(), e.Obstacle())
				}
			}
			c.Fatal("nobody leads")
		}
		rows, err := c.leader.Load()
		if err == ErrDamaged {
			c.Fatal(err)
		}
		found := map[string]string{}
		for _, row := range rows {
			found[row.Key] = string(row.Value)
		}
		for key, value := range c.saved {
			if err == nil && found[key] != value {
				c.Fatalf("member %d leads with %s = %.20q, but %.20q was acknowledged", c.leader.member, key, found[key], value)
			}
		}
	}
	return c.leader
}

// write commits n new rows, one at a time.
func (c *testCluster) write(n int) {
	c.Helper()
	for range n {
		key := fmt.Sprint("row-", len(c.saved))
		c.put(key, "value of "+key)
	}
}

// put commits a row, at the next leader if a busy machine has caused an election.
func (c *testCluster) put(key, value string) {
	c.Helper()
	for c.lead().Commit([]Row{{key, []byte(value)}}) != nil {
	}
	c.saved[key] = value
}

// awaitRunning waits until each of the members has started, and has a leader.
func (c *testCluster) awaitRunning(members ...int) {
	c.Helper()
	deadline := time.Now().Add(waitLimit)
	for _, i := range members {
		for r := c.members[i].running.Load(); r == nil || r.Server.Leader() == 0; r = c.members[i].running.Load() {
			time.Sleep(10 * time.Millisecond)
			if time.Now().After(deadline) {
				c.Fatalf("member %d does not run", i)
			}
		}
	}
}

// others returns the members that do not lead.
func (c *testCluster) others() (int, int) { return c.lead().others() }

func (t heldTerm) others() (int, int) { return (t.member + 1) % 3, (t.member + 2) % 3 }

// backUp copies a stopped member's folder, and returns a function that puts the copy back.
func (c *testCluster) backUp(member int) (restore func()) {
	backup := filepath.Join(c.TempDir(), "backup")
	must(c.T, os.CopyFS(backup, os.DirFS(c.configs[member].Dir)))
	return func() {
		c.wipe(member)
		must(c.T, os.CopyFS(c.configs[member].Dir, os.DirFS(backup)))
	}
}

func (c *testCluster) wipe(member int) { must(c.T, os.RemoveAll(c.configs[member].Dir)) }

// expectNoLeader watches for several elections' time.
func (c *testCluster) expectNoLeader() {
	c.Helper()
	for timeout := time.After(5 * c.configs[0].Election); ; {
		select {
		case term := <-c.terms:
			if term.Commit(nil) == nil {
				c.Fatalf("member %d leads", term.member)
			}
		case <-timeout:
			return
		}
	}
}

func asMap(rows []Row) map[string]string {
	return maps.Collect(func(yield func(string, string) bool) {
		for _, row := range rows {
			yield(row.Key, string(row.Value))
		}
	})
}
