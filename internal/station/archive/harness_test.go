package archive

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/disk/memdisk"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	first  reading.Second = 1798761600
	merger                = "merger"
	tick                  = 50 * time.Millisecond
)

// A world is stations that keep the frames of group 0, and a merger that fetches them.
type world struct {
	*testing.T
	now      node.Now
	random   *rand.Rand
	view     view.View
	stations []*station
	events   []func() // happen at the next tick
	loss     float64
	fetched  []*wire.FetchReply
	sent     map[string]int // bytes, by receiver

	next reading.Second
	made [][]byte // every frame, in order of second
}

type station struct {
	*Archive // nil while it is down
	world    *world
	id       city.StationID
	disk     *memdisk.Disk
	backedUp map[string]int
	failure  error
}

func newWorld(t *testing.T, seed uint64, stations int) *world {
	w := &world{T: t, random: rand.New(rand.NewPCG(seed, 0)), next: first, sent: map[string]int{}}
	w.view.City = &city.City{File: city.File{RetentionS: 3600}}
	var members []city.StationID
	for id := range city.StationID(stations) {
		s := &station{world: w, id: id, disk: memdisk.New(seed + uint64(id)), backedUp: map[string]int{}}
		s.start()
		w.stations, members = append(w.stations, s), append(members, id)
	}
	w.setMembers(members[:min(stations, city.GroupSize)]...)
	return w
}

func (w *world) setMembers(members ...city.StationID) {
	w.view.Groups = map[city.StationID]view.Group{0: {Members: members}}
}

func (s *station) start() {
	var err error
	if s.Archive, err = Open(s.disk, s, s.id, &s.world.view); err != nil {
		s.world.Fatal(err)
	}
}

func (s *station) Queued(to string) int { return s.backedUp[to] }
func (s *station) Fail(err error)       { s.failure = err }

func (s *station) Background(work func(), then func(node.Now)) {
	w, run := s.world, s.Archive
	w.events = append(w.events, func() {
		if s.Archive == run {
			work()
			w.events = append(w.events, func() {
				if s.Archive == run {
					then(w.now)
				}
			})
		}
	})
}

func (s *station) Send(to string, m wire.Message) bool {
	w := s.world
	var b bytes.Buffer
	wire.Encode(&b, m)
	w.sent[to] += b.Len()
	m, _ = wire.Decode(b.Bytes())
	if to == merger {
		w.fetched = append(w.fetched, m.(*wire.FetchReply))
		return true
	}
	w.events = append(w.events, func() {
		for _, peer := range w.stations {
			if peer.id.Name() == to && peer.Archive != nil && w.random.Float64() >= w.loss {
				peer.Receive(w.now, s.id.Name(), m)
			}
		}
	})
	return true
}

func (w *world) run(d time.Duration) {
	for ; d > 0; d -= tick {
		w.now.Mono += tick
		events := w.events
		w.events = nil
		for _, happen := range events {
			happen()
		}
		for _, s := range w.stations {
			if s.Archive != nil {
				s.Advance(w.now)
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

func (w *world) addToMembers(b []byte) {
	for _, id := range w.view.Groups[0].Members {
		if s := w.stations[id]; s.Archive != nil {
			s.Add(w.now, b)
		}
	}
}

// seal lets seconds pass, each with a frame and some with a further one.
func (w *world) seal(seconds, readings int) {
	for range seconds {
		frames := [][]byte{frameOf(0, w.next, 1, readings)}
		if w.next%17 == 0 {
			frames = append(frames, frameOf(0, w.next, 2, 0))
		}
		for _, b := range frames {
			w.addToMembers(b)
		}
		w.made = append(w.made, frames...)
		w.next++
		w.run(time.Second)
	}
}

func (s *station) sync() (err error) {
	done := false
	s.Sync(func(_ node.Now, e error) { done, err = true, e })
	for !done {
		s.world.run(tick)
	}
	return err
}

func (s *station) fetch(m *wire.FetchRequest) *wire.FetchReply {
	w := s.world
	w.fetched = nil
	s.Receive(w.now, merger, m)
	for len(w.fetched) == 0 {
		w.run(tick)
	}
	return w.fetched[0]
}

// holdings fetches all of group 0, and fails the test if anything comes twice or was never made.
func (s *station) holdings() map[string]bool {
	s.world.Helper()
	made, held := map[string]bool{}, map[string]bool{}
	for _, b := range s.world.made {
		made[string(b)] = true
	}
	for from := first; ; {
		reply := s.fetch(&wire.FetchRequest{From: from, To: s.world.next})
		for _, b := range reply.Frames {
			if !made[string(b)] || held[string(b)] {
				s.world.Fatalf("station %d served a frame twice, or one that was never made", s.id)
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
	s.world.Helper()
	held := s.holdings()
	for _, b := range frames {
		if _, second, _ := frame.Peek(b); !held[string(b)] {
			s.world.Fatalf("station %d lacks a frame of second %d", s.id, second-first)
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
