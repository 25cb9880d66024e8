package etcd

import (
	"errors"
	"io"
	"maps"
	"net"
	"strings"
	"sync"
	"testing"
)

// A route is a proxy at a member's address. Moving it to another process closes its connections.
type route struct {
	mu    sync.Mutex
	to    string
	conns []net.Conn
}

func newRoute(t *testing.T, url string) *route {
	listener, err := net.Listen("tcp", strings.TrimPrefix(url, "http://"))
	must(t, err)
	r := &route{}
	t.Cleanup(func() { listener.Close(); r.move("") })
	go func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			r.carry(in)
		}
	}()
	return r
}

func (r *route) carry(in net.Conn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	out, err := net.Dial("tcp", r.to)
	if err != nil {
		in.Close()
		return
	}
	r.conns = append(r.conns, in, out)
	go func() { io.Copy(in, out); in.Close() }()
	go func() { io.Copy(out, in); out.Close() }()
}

func (r *route) move(to string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, conn := range r.conns {
		conn.Close()
	}
	r.to = to
	r.conns = nil
}

// newRoutedTestCluster starts members that are each behind a route.
func newRoutedTestCluster(t *testing.T, size int) (*testCluster, []*route) {
	c, routes := newStoppedTestCluster(t, size), make([]*route, size)
	for i := range routes {
		routes[i] = newRoute(t, c.configs[i].Peers[c.configs[i].Name])
		c.listenAnew(i, routes[i])
	}
	c.start(c.all()...)
	return c, routes
}

func (c *testCluster) listenAnew(member int, r *route) {
	c.configs[member].Listen = strings.TrimPrefix(freeURL(c.T), "http://")
	r.move(c.configs[member].Listen)
}

// The last rows are on the disks of the leader and the new process alone. Plain etcd
// would let the old process elect the member that never had them.
func TestASupersededMemberNeverVotesAgainAndStops(t *testing.T) {
	c, routes := newRoutedTestCluster(t, 3)
	c.write(3)
	c.awaitRunning(0, 1, 2)
	replaced, behind := c.others()
	leader := 3 - replaced - behind

	old, oldAddress := c.members[replaced], c.configs[replaced].Listen
	t.Cleanup(c.stops[replaced])
	c.isolate(replaced, true)
	c.configs[replaced].Dir = t.TempDir()
	c.listenAnew(replaced, routes[replaced])
	c.start(replaced)
	c.awaitRunning(replaced)
	c.isolate(behind, true)
	c.write(5)
	c.stop(leader, replaced)

	routes[replaced].move(oldAddress)
	c.isolate(behind, false)
	c.members[replaced] = old
	c.isolate(replaced, false)
	c.expectNoLeader()
	c.await("the old process to leave Raft", func() bool {
		member := old.running.Load()
		return member == nil || member.stopped()
	})
	if _, err := old.Campaign(t.Context(), func(string) {}); !errors.Is(err, ErrSuperseded) {
		t.Fatal(err)
	}
	routes[replaced].move(c.configs[replaced].Listen)
	c.start(leader, replaced)
	c.write(1)
}

func TestAReplacedMemberThatStartsAgainAtItsOldAddressOustsNobody(t *testing.T) {
	c := newTestCluster(t)
	c.write(3)
	c.stop(c.all()...)
	old := c.configs[0]
	old.Peers = maps.Clone(old.Peers)
	c.configs[0].Dir, c.configs[0].Peers[old.Name] = t.TempDir(), freeURL(t)
	c.start(c.all()...)
	c.awaitAll()

	returned, err := Embed(old)
	must(t, err)
	t.Cleanup(returned.Close)
	go returned.Start(t.Context())
	c.await("its attempt to join", func() bool {
		return returned.status().Running || strings.Contains(returned.Obstacle(), "does not find this process there")
	})
	if returned.status().Running {
		t.Fatal("it has taken the name")
	}
	c.stop(1)
	c.write(1)
}

// isolate drops, or stops dropping, all Raft messages to and from a member.
func (c *testCluster) isolate(member int, isolated bool) {
	e := c.members[member].running.Load()
	if e == nil && !isolated { // It has left Raft to compare logs, and the cuts went with its server.
		return
	}
	for _, m := range e.Server.Cluster().Members() {
		if isolated {
			e.Server.CutPeer(m.ID)
		} else {
			e.Server.MendPeer(m.ID)
		}
	}
}
