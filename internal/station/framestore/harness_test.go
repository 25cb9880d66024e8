package framestore

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	first  reading.Second = 1798761600
	merger                = "merger"
	tick                  = 50 * time.Millisecond
)

// A testCluster is stations that keep the frames of group 0, and a merger that fetches them.
type testCluster struct {
	*testing.T
	now      node.Now
	random   *rand.Rand
	view     view.View
	stations []*station
	events   []func() // happen at the next tick
	loss     float64
	fetched  []*wire.FetchReply
	sent     map[string]int // bytes, by receiver

	allChained, noneChained bool // no second, or every second, is from before an upgrade

	next reading.Second
	made [][]byte // every frame, in order of second
}

type station struct {
	*Store   // nil while it is down
	cluster  *testCluster
	id       city.StationID
	disk     *memdisk.Disk
	backedUp map[string]int
	failure  error
}

func newTestCluster(t *testing.T, seed uint64, stations int) *testCluster {
	c := &testCluster{T: t, random: rand.New(rand.NewPCG(seed, 0)), next: first, sent: map[string]int{}}
	c.now.Wall = int64(first) * 1000
	var err error
	if c.view.City, err = city.New(city.File{BBox: []float64{0, 0, 0.01, 0.01}, CellM: 100, RetentionS: 3600, Stations: []city.Station{{ID: 0}, {ID: 1, Lon: 0.01}, {ID: 2, Lat: 0.01}}}); err != nil {
		t.Fatal(err)
	}
	var members []city.StationID
	for id := range city.StationID(stations) {
		s := &station{cluster: c, id: id, disk: memdisk.New(seed + uint64(id)), backedUp: map[string]int{}}
		s.start()
		c.stations = append(c.stations, s)
		members = append(members, id)
	}
	c.setMembers(members[:min(stations, city.GroupSize)]...)
	return c
}

func (c *testCluster) setMembers(members ...city.StationID) {
	var next epoch.Epoch
	for _, id := range members {
		next.Members = append(next.Members, epoch.Process{Station: id})
	}
	g := view.Group{Members: members, Epochs: append(c.view.Groups[0].Epochs, next)}
	if n := len(g.Epochs); n > 1 {
		g.Epochs[n-2].End = c.next
	}
	c.view.Groups = map[city.StationID]view.Group{0: g}
	for _, s := range c.stations {
		if s.Store != nil {
			s.FollowView()
		}
	}
}

func (s *station) start() {
	var err error
	if s.Store, err = Open(Frames, s.disk, s, s.id, &s.cluster.view); err != nil {
		s.cluster.Fatal(err)
	}
	s.Chain = s.cluster
}

// Digest implements Chain. A second with several frames stands for one from before an upgrade.
func (c *testCluster) Digest(_ city.StationID, second reading.Second) (digest [sha256.Size]byte, proof Proof) {
	proof = NoFrame
	if c.noneChained {
		return digest, Unchained
	}
	for _, b := range c.made {
		if _, at, _ := frame.Peek(b); at == second && proof == Known {
			return digest, Unchained
		} else if at == second {
			digest, _ = frame.Digest(b)
			proof = Known
		}
	}
	return digest, proof
}

func (c *testCluster) Frameless(city.StationID, reading.Second, reading.Second) int { return 0 }

func (c *testCluster) Sync(done func(node.Now, error)) { done(c.now, nil) }

func (s *station) Queued(to string) int { return s.backedUp[to] }
func (s *station) Fail(err error)       { s.failure = err }

func (s *station) Background(work func(), then func(node.Now)) {
	c := s.cluster
	run := s.Store
	c.events = append(c.events, func() {
		if s.Store == run {
			work()
			c.events = append(c.events, func() {
				if s.Store == run {
					then(c.now)
				}
			})
		}
	})
}

func (s *station) Send(to string, m wire.Message) bool {
	c := s.cluster
	var b bytes.Buffer
	wire.Encode(&b, m)
	c.sent[to] += b.Len()
	m, _ = wire.Decode(b.Bytes())
	if to == merger {
		c.fetched = append(c.fetched, m.(*wire.FetchReply))
		return true
	}
	c.events = append(c.events, func() {
		for _, peer := range c.stations {
			if peer.id.Name() == to && peer.Store != nil && c.random.Float64() >= c.loss {
				peer.Receive(c.now, s.id.Name(), m)
			}
		}
	})
	return true
}

func (c *testCluster) run(d time.Duration) {
	for ; d > 0; d -= tick {
		c.now.Mono += tick
		c.now.Wall += tick.Milliseconds()
		events := c.events
		c.events = nil
		for _, happen := range events {
			happen()
		}
		for _, s := range c.stations {
			if s.Store != nil {
				s.Advance(c.now)
			}
		}
	}
}

// frameOf has ten cells, with the given number of readings in each.
func frameOf(group city.StationID, second reading.Second, slots reading.Slots, readings int) []byte {
	f := frame.Frame{Group: group, Second: second}
	for cell := range grid.Cell(10) {
		x := slices.Repeat([]uint16{uint16(second) + uint16(cell)}, readings)
		f.Shares = append(f.Shares, frame.Share{Cell: cell, Slots: slots, Speeds: make([]reading.Speed, readings), X: x, Y: x})
	}
	return f.Encode()
}

func (c *testCluster) addToMembers(b []byte) {
	for _, id := range c.view.Groups[0].Members {
		if s := c.stations[id]; s.Store != nil {
			s.Add(c.now, b)
		}
	}
}

// seal lets seconds pass, each with a frame and some with a further one.
func (c *testCluster) seal(seconds, readings int) {
	for range seconds {
		frames := [][]byte{frameOf(0, c.next, 1, readings)}
		if c.next%17 == 0 && !c.allChained {
			frames = append(frames, frameOf(0, c.next, 2, 0))
		}
		for _, b := range frames {
			c.addToMembers(b)
		}
		c.made = append(c.made, frames...)
		c.next++
		c.run(time.Second)
	}
}

func (s *station) sync() (err error) {
	done := false
	s.Sync(func(_ node.Now, e error) { done, err = true, e })
	for !done {
		s.cluster.run(tick)
	}
	return err
}

func (s *station) fetch(m *wire.FetchRequest) *wire.FetchReply {
	c := s.cluster
	c.fetched = nil
	s.Receive(c.now, merger, m)
	for len(c.fetched) == 0 {
		c.run(tick)
	}
	return c.fetched[0]
}

// holdings fetches all of group 0, and fails the test if anything comes twice or was never made.
func (s *station) holdings() map[string]bool {
	s.cluster.Helper()
	made, held := map[string]bool{}, map[string]bool{}
	for _, b := range s.cluster.made {
		made[string(b)] = true
	}
	for from := first; ; {
		reply := s.fetch(&wire.FetchRequest{From: from, To: s.cluster.next})
		for _, b := range reply.Frames {
			if !made[string(b)] || held[string(b)] {
				s.cluster.Fatalf("station %d served a frame twice, or one that was never made", s.id)
			}
			held[string(b)] = true
		}
		if reply.Through < from {
			return held
		}
		from = reply.Through + 1
	}
}

func (s *station) mustHold(frames [][]byte) {
	s.cluster.Helper()
	held := s.holdings()
	for _, b := range frames {
		if _, second, _ := frame.Peek(b); !held[string(b)] {
			s.cluster.Fatalf("station %d lacks a frame of second %d", s.id, second-first)
		}
	}
}

func (s *station) diskBytes() (total int) {
	for files := range maps.Values(s.disk.Snapshot()) {
		for _, b := range files {
			total += len(b)
		}
	}
	return total
}
