package replica

import (
	"bytes"
	"container/heap"
	"encoding/binary"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	ms              = time.Millisecond
	round           = 250 * ms
	retainedEntries = 24 // entries that a machine keeps out of its snapshots
)

type ids = []city.StationID

// A cluster runs hosts in simulated time, and checks everything that their machines are told.
type cluster struct {
	unsigned bool // stations that start have no certificates

	t      testing.TB
	random *rand.Rand
	now    time.Duration
	events events
	serial uint64

	starts   int64 // of all stations, by which the coordinators number them
	stations []*station
	groups   map[city.StationID]view.Group
	cut      map[[2]city.StationID]bool
	loss     float64
	jitter   time.Duration
	idle     bool // nothing is proposed
	padding  int  // bytes in each entry beyond its serial number

	beforeAdvance func(*station)

	linkRate     int // bytes a second from each station to each other; 0 is no limit
	busyUntil    map[[2]string]time.Duration
	longestQueue time.Duration

	history  map[logID]map[uint64]uint64 // the digest of each log up to each index, as first applied
	newest   map[logID]uint64
	messages int
	trace    xxhash.Digest
}

type logID struct {
	group city.StationID
	epoch uint32
}

type station struct {
	*cluster
	id       city.StationID
	disk     *memdisk.Disk
	syncTime time.Duration
	skew     time.Duration
	stale    bool // its view is not kept up to date
	view     view.View
	callers  map[city.StationID]*station // the machine that last spoke in each name, to which replies go

	host        *Host // nil while down
	generation  int
	incarnation int64
	startedAt   time.Duration
	pausedUntil time.Duration
	wakeAt      time.Duration
	failure     error
}

// newCluster starts n stations. The first three are the members of groups 0, 1 and 2.
func newCluster(t testing.TB, seed uint64, n int) *cluster {
	c := &cluster{
		t: t, random: rand.New(rand.NewPCG(seed, 1)), groups: map[city.StationID]view.Group{},
		cut: map[[2]city.StationID]bool{}, history: map[logID]map[uint64]uint64{}, newest: map[logID]uint64{},
		busyUntil: map[[2]string]time.Duration{},
	}
	c.trace.Reset()
	for g := range city.StationID(min(n, 3)) {
		var members ids
		for i := range city.StationID(min(n, 3)) {
			members = append(members, (g+i)%city.StationID(min(n, 3)))
		}
		c.groups[g] = view.Group{Members: members, InitialMembers: members}
	}
	for id := range city.StationID(n) {
		s := c.newStation(id)
		c.stations = append(c.stations, s)
		s.start()
	}
	return c
}

func (c *cluster) newStation(id city.StationID) *station {
	return &station{cluster: c, id: id, disk: memdisk.New(c.random.Uint64()), syncTime: ms, callers: map[city.StationID]*station{}}
}

// replace starts a station on another machine, with an empty disk or a copy. The old process is left as it is.
func (c *cluster) replace(old *station, copyDisk bool) *station {
	s := c.newStation(old.id)
	if copyDisk {
		s.disk.Rollback(old.disk.Snapshot())
	}
	c.stations[s.id] = s
	s.start()
	return s
}

type event struct {
	at     time.Duration
	serial uint64
	do     func()
}

type events []event

func (e events) Len() int { return len(e) }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].serial < e[j].serial
}
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

func (c *cluster) after(d time.Duration, do func()) {
	c.serial++
	heap.Push(&c.events, event{c.now + d, c.serial, do})
}

func (c *cluster) upTo(d time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(d) + 1))
}

func (c *cluster) run(d time.Duration) {
	end := c.now + d
	for len(c.events) > 0 && c.events[0].at <= end {
		e := heap.Pop(&c.events).(event)
		c.now = e.at
		e.do()
	}
	c.now = end
}

// await runs until a condition holds, which it must within the limit.
func (c *cluster) await(what string, limit time.Duration, holds func() bool) {
	c.t.Helper()
	for end := c.now + limit; !holds(); c.run(10 * ms) {
		if c.now > end {
			c.t.Fatalf("at %v, not within %v: %s\n%s", c.now, limit, what, c)
		}
	}
}

func (c *cluster) String() string {
	out := fmt.Sprintf("view: %v\n", c.groups)
	for _, s := range c.stations {
		if s.host == nil {
			out += fmt.Sprintf("station %d is down: %v\n", s.id, s.failure)
			continue
		}
		for _, g := range s.host.groups {
			out += fmt.Sprintf("station %d, group %d.%d: %v term=%d last=%v applied=%d membership=%v recovering=%v target=%v done=%v\n",
				s.id, g.ID, g.Epoch, g.raft.soft, g.log.term, g.log.last(), g.applied, g.membership, g.raft.node == nil, g.recovery.target, g.recovery.done)
		}
	}
	return out
}

func (c *cluster) member(station, group city.StationID) *Group {
	if h := c.stations[station].host; h != nil {
		return h.Group(group)
	}
	return nil
}

func (c *cluster) leads(station, group city.StationID) bool {
	g := c.member(station, group)
	return g != nil && g.Leading()
}

func (c *cluster) applied(group city.StationID) uint64 {
	return c.newest[logID{group, c.groups[group].Epoch}]
}

// settled reports whether every group is just as the view asks, and kept by nobody else.
func (c *cluster) settled() bool {
	for id, row := range c.groups {
		for _, s := range c.stations {
			g := c.member(s.id, id)
			if g == nil || !slices.Contains(row.Members, s.id) {
				if g != nil || slices.Contains(row.Members, s.id) {
					return false
				}
				continue
			}
			if g.Epoch != row.Epoch || g.healthy(s.clocks()) != nil || g.raft.soft.Lead == 0 || g.Leading() != (s.id == row.Members[0]) ||
				!slices.Equal(g.membership.Voters, union(row.Members)) || len(g.membership.Learners)+len(g.membership.Leaving) > 0 {
				return false
			}
		}
	}
	return true
}

// settle waits until the cluster is settled and every member has applied a new entry, and so all earlier ones.
func (c *cluster) settle(limit time.Duration) {
	c.t.Helper()
	c.await("every group is as the view asks", limit, c.settled)
	for id := range city.StationID(len(c.groups)) {
		before := c.applied(id)
		c.await("every member applies a new entry", 2*time.Second, func() bool {
			return !slices.ContainsFunc(c.groups[id].Members, func(s city.StationID) bool {
				return c.member(s, id).machine.(*machine).index <= before
			})
		})
	}
}

func (c *cluster) setGroup(id city.StationID, row view.Group) {
	c.groups[id] = row
	for _, s := range c.stations {
		s.call(c.upTo(100*ms), s.applyView)
	}
}

func (c *cluster) setMembers(id city.StationID, members ...city.StationID) {
	row := c.groups[id]
	row.Members = members
	c.setGroup(id, row)
}

func (c *cluster) isolate(id city.StationID, sending, receiving bool) {
	for _, s := range c.stations {
		c.cut[[2]city.StationID{id, s.id}], c.cut[[2]city.StationID{s.id, id}] = sending, receiving
	}
}

func (s *station) start() {
	if s.host != nil || s.stations[s.id] != s {
		return
	}
	var log *slog.Logger
	if os.Getenv("REPLICA_TRACE") != "" {
		log = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey {
				return slog.Duration("at", s.now)
			}
			return a
		}})).With("self", s.id)
	}
	host, err := Open(Config{Self: s.id, Env: s, Disk: s.disk, Run: s.random.Uint64() | 1, Log: log, Join: s.join, Notary: s.notary()})
	if s.failure = err; err != nil {
		return
	}
	s.host = host
	s.startedAt = s.now
	s.pausedUntil = 0
	s.wakeAt = never
	s.starts++
	s.incarnation = s.starts
	s.call(s.upTo(20*ms), s.applyView)
	s.rounds()
}

// kill ends the process. The operating system keeps its writes and closes its connections.
func (s *station) kill() {
	s.host = nil
	s.generation++
	for _, o := range s.stations {
		if !s.cut[[2]city.StationID{s.id, o.id}] {
			o.call(ms+s.upTo(ms), func(now node.Now) { o.host.Lost(now, s.id.Name()) })
		}
	}
}

func (s *station) powerOff() {
	s.host = nil
	s.generation++
	s.disk.PowerLoss()
}

func (s *station) clocks() node.Now {
	return node.Now{Wall: 1e12 + (s.now + s.skew).Milliseconds(), Mono: s.now - s.startedAt}
}

// call runs f in the station's current process, and then Advance.
func (s *station) call(delay time.Duration, f func(node.Now)) {
	generation := s.generation
	if s.host == nil {
		return
	}
	s.after(delay, func() {
		switch {
		case s.generation != generation:
		case s.now < s.pausedUntil:
			s.call(s.pausedUntil-s.now, f)
		default:
			if f(s.clocks()); s.generation == generation {
				s.advance()
			}
		}
	})
}

func (s *station) advance() {
	if s.beforeAdvance != nil {
		s.beforeAdvance(s)
	}
	at := s.now + max(s.host.Advance(s.clocks()), 10*time.Microsecond)
	if at < s.wakeAt {
		s.wakeAt = at
		s.call(at-s.now, func(node.Now) {
			if s.wakeAt == at {
				s.wakeAt = never
			}
		})
	}
}

func (s *station) applyView(now node.Now) {
	u := &view.Update{}
	u.Nodes.Put = map[string]view.Node{s.id.Name(): {Incarnation: s.incarnation}}
	if u.Groups.Put = s.groups; s.stale {
		u.Groups.Put = s.view.Groups
	}
	if err := s.view.Apply(u); err != nil {
		s.t.Fatal(err)
	}
	s.host.ApplyView(now, &s.view, u)
}

func (s *station) rounds() {
	s.call(round-s.now%round+s.upTo(3*ms), func(node.Now) {
		for _, g := range s.host.groups {
			if g.Leading() && !s.idle {
				g.machine.(*machine).propose()
			}
		}
		s.rounds()
	})
}

func (s *station) Send(name string, m wire.Message) bool {
	to := s.stations[slices.IndexFunc(s.stations, func(o *station) bool { return o.id.Name() == name })]
	if caller := s.callers[to.id]; caller != nil && caller.host != nil && s.now >= caller.pausedUntil {
		to = caller
	}
	var buf bytes.Buffer
	wire.Encode(&buf, m)
	s.messages++
	s.trace.Write(buf.Bytes())
	if s.cut[[2]city.StationID{s.id, to.id}] || s.random.Float64() < s.loss {
		return true
	}
	delay := ms/2 + s.upTo(s.jitter)
	if link := [2]string{s.id.Name(), name}; s.linkRate > 0 {
		s.busyUntil[link] = max(s.now, s.busyUntil[link]) + time.Duration(buf.Len())*time.Second/time.Duration(s.linkRate)
		delay = s.busyUntil[link] - s.now + ms
		s.longestQueue = max(s.longestQueue, s.busyUntil[link]-s.now)
	}
	if s.random.Float64() < s.loss/4 { // A late duplicate, which may outlive both ends.
		s.deliver(to, s.upTo(3*time.Second), buf.Bytes())
	}
	s.deliver(to, delay, buf.Bytes())
	return true
}

func (s *station) deliver(to *station, delay time.Duration, b []byte) {
	s.after(delay, func() {
		to.call(0, func(now node.Now) {
			m, err := wire.Decode(b)
			if err != nil {
				s.t.Fatal(err)
			}
			to.callers[s.id] = s
			to.host.Receive(now, s.id.Name(), m)
		})
	})
}

func (s *station) Queued(name string) int {
	return int(max(0, s.busyUntil[[2]string{s.id.Name(), name}]-s.now).Seconds() * float64(s.linkRate))
}

func (s *station) Background(work func(), then func(node.Now)) {
	s.call(s.syncTime/2+s.upTo(s.syncTime/2), func(node.Now) {
		work()
		s.call(ms/10, then)
	})
}

func (s *station) Fail(err error) {
	s.failure = err
	s.kill()
}

// A machine keeps a digest of its log, and compares it with every other member's, past and present.
type machine struct {
	*station
	group         *Group
	index, digest uint64
	recent        [][2]uint64 // index and digest
	leading       bool
	outstanding   []uint64
}

func (s *station) join(_ node.Now, g *Group) StateMachine { return &machine{station: s, group: g} }

func (m *machine) propose() error {
	m.serial++
	data := fmt.Appendf(binary.BigEndian.AppendUint64(nil, m.serial), "vehicle-%d;", m.serial)
	err := m.group.Propose(append(data, make([]byte, m.padding)...))
	if err == nil {
		m.outstanding = append(m.outstanding, m.serial)
	}
	return err
}

func (m *machine) Apply(_ node.Now, index uint64, data []byte) {
	serial := binary.BigEndian.Uint64(data)
	if index <= m.index {
		m.t.Fatalf("station %d applied %d after %d", m.id, index, m.index)
	}
	if m.leading {
		if len(m.outstanding) == 0 || m.outstanding[0] != serial {
			m.t.Fatalf("station %d leads, proposed %v, and was applied %d", m.id, m.outstanding, serial)
		}
		m.outstanding = m.outstanding[1:]
	}
	m.reach(index, m.digest*1099511628211+serial)
	if m.recent = append(m.recent, [2]uint64{index, m.digest}); len(m.recent) >= retainedEntries+4 {
		m.group.Compact(m.recent[3][0], binary.BigEndian.AppendUint64(nil, m.recent[3][1]))
		m.recent = m.recent[4:]
		m.group.SuggestTransfer()
	}
}

func (m *machine) reach(index, digest uint64) {
	id := logID{m.group.ID, m.group.Epoch}
	if m.history[id] == nil {
		m.history[id] = map[uint64]uint64{}
	}
	if want, ok := m.history[id][index]; ok && want != digest || !ok && index < m.newest[id] {
		m.t.Fatalf("at %v station %d has another log %v up to %d than was committed\n%s", m.now, m.id, id, index, m.cluster)
	}
	m.index, m.digest = index, digest
	m.history[id][index] = digest
	m.newest[id] = max(m.newest[id], index)
}

func (m *machine) Restore(_ node.Now, index uint64, snapshot []byte) {
	m.reach(index, binary.BigEndian.Uint64(snapshot))
	m.recent = nil
}

func (*machine) Check(node.Now, *wire.Snapshot, iter.Seq[[]byte], [][]byte) error { return nil }

func (*machine) History() ([]view.SavedTerm, []view.Jump) { return nil, nil }

func (m *machine) Lead(_ node.Now, leading bool) {
	if leading == m.leading {
		m.t.Fatalf("station %d was told twice that leading is %v", m.id, leading)
	}
	m.leading = leading
	m.outstanding = nil
}

func (m *machine) Close(node.Now) {}

// Group returns the station's member of the newest epoch that it is in, or nil.
func (h *Host) Group(id city.StationID) *Group {
	for _, g := range slices.Backward(h.groups) {
		if g.ID == id {
			return g
		}
	}
	return nil
}
