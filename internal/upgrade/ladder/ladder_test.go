package ladder

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Two groups have old epochs from begin to stop, with an outage, and a new one from restart on. Group 0 lends a cell to group 1 for a while.
const (
	begin, outage, outageEnd, stop, restart reading.Second = 1000, 1030, 1038, 1060, 1070
	lentFrom, lentUntil                     reading.Second = 1010, 1055
)

var delays = []reading.Second{3, 12, 100}

// A counted reading is known by its own second and its speed, which is unique in that second.
type counted struct {
	own   reading.Second
	speed reading.Speed
}

// A world is the stores of one station with a seat in both groups, and a merger's proxy.
type world struct {
	view     *view.View
	now      node.Now
	queue    []func()
	seconds  map[city.StationID]map[reading.Second]Second
	frames   map[wire.Series]map[reading.Second][]byte
	proxy    *Proxy
	replies  []*wire.FetchReply
	silent   string
	expected map[counted]reading.Second // the second of arrival
}

func runs(s reading.Second) bool { return s >= begin && s < outage || s >= outageEnd && s < stop }

func newWorld(t *testing.T, seed uint64) *world {
	c, err := city.Parse([]byte(`{"bbox": [5, 52, 5.1, 52.02], "stations": [{"id": 0, "lon": 5.02, "lat": 52.01}, {"id": 1, "lon": 5.08, "lat": 52.01},
		{"id": 2, "lon": 5.09, "lat": 52.01}], "later_graces_ms": [3500, 12500, 100500]}`))
	if err != nil {
		t.Fatal(err)
	}
	w := &world{view: &view.View{City: c, Groups: map[city.StationID]view.Group{}}, seconds: map[city.StationID]map[reading.Second]Second{},
		frames: map[wire.Series]map[reading.Second][]byte{}, expected: map[counted]reading.Second{}}
	members, graces := []epoch.Process{{Station: 0}, {Station: 1}}, []int{500, 3500, 12500, 100500}
	for id := range city.StationID(2) {
		w.view.Groups[id] = view.Group{Members: []city.StationID{0, 1}, First: begin, Epochs: []epoch.Epoch{
			{Members: members, GracesMS: graces, First: begin, End: outageEnd, Record: epoch.Link{Second: outage - 1}, Closed: true},
			{Members: members, GracesMS: graces, First: outageEnd, End: restart, Record: epoch.Link{Second: stop - 1}, Closed: true},
			{Members: members, GracesMS: graces[:1], LateS: 100, Version: epoch.Sparse, First: restart},
		}}
		w.seconds[id] = map[reading.Second]Second{}
		for s := begin; s <= restart; s++ {
			if runs(s) || s == restart {
				w.seconds[id][s] = Second{HasArrivals: true, Transfers: w.transfers(id, s)}
				w.AddLater(w.now, (&frame.Frame{Group: id, Second: s, Transfers: w.transfers(id, s)}).Encode())
			}
		}
	}
	w.log(rand.New(rand.NewPCG(seed, 0)))
	w.proxy = NewProxy(w, seed, func(_ node.Now, _ string, m *wire.FetchReply) { w.replies = append(w.replies, m) })
	w.proxy.ApplyView(w.view)
	return w
}

func (w *world) lentCell() grid.Cell { return w.view.City.CellsOf(0)[1] }

func (w *world) transfers(id city.StationID, s reading.Second) []frame.Transfer {
	if id != 0 || s < lentFrom || s >= lentUntil || !runs(s) {
		return nil
	}
	return []frame.Transfer{{Cell: w.lentCell(), Slots: reading.AllSlots, To: 1}}
}

// log sends up to three copies of each reading, of which the later ones have other speeds.
func (w *world) log(random *rand.Rand) {
	const readings = 30
	for own := begin; own < stop; own++ {
		for vehicle := range uint64(readings) {
			cell, owner := w.view.City.CellsOf(0)[vehicle%2], city.StationID(0)
			if cell == w.lentCell() && w.transfers(0, own) != nil {
				owner = 1
			}
			block, place := packed.PlaceOf(&w.view.City.Grid, cell)
			logged, isFirst := own+reading.Second(random.IntN(2)*random.IntN(20)), true
			for copies := range uint64(1 + random.IntN(3)) {
				speed := vehicle + readings*copies
				if runs(logged) {
					b := packed.NewDelayedBatch(nil, logged, block).AppendOf(own, packed.Record{Vehicle: vehicle, Fields: uint64(place)<<packed.PlaceShift | speed})
					second := w.seconds[owner][logged]
					second.Batches = append(second.Batches, b)
					w.seconds[owner][logged] = second
					if isFirst && logged > own {
						grace, _ := slices.BinarySearch(delays, logged-own)
						w.expected[counted{own, reading.Speed(speed)}] = min(own+delays[grace], restart)
					}
					isFirst = false
				}
				logged += reading.Second(random.IntN(2) * random.IntN(15))
			}
		}
	}
}

func (w *world) Has(series wire.Series, due reading.Second) bool { return w.frames[series][due] != nil }
func (w *world) Oldest(wire.Series) reading.Second               { return 0 }
func (w *world) Sync(done func(node.Now, error)) {
	w.Background(func() {}, func(now node.Now) { done(now, nil) })
}
func (w *world) Queued(string) int { return 0 }
func (w *world) Fail(err error)    { panic(err) }

func (w *world) AddLater(_ node.Now, b []byte) {
	f := frame.Reopen(b)
	series := wire.Series{Group: f.Group, Delay: f.Delay}
	if w.frames[series] == nil {
		w.frames[series] = map[reading.Second][]byte{}
	}
	w.frames[series][f.Second+f.Delay] = b
}

func (w *world) ReadSeconds(group city.StationID, _, _ reading.Second, use func(map[reading.Second]Second), then func(node.Now)) {
	w.Background(func() { use(w.seconds[group]) }, then)
}

func (w *world) Background(work func(), then func(node.Now)) {
	w.queue = append(w.queue, func() { work(); then(w.now) })
}

// Send replies with at most seven frames.
func (w *world) Send(to string, message wire.Message) bool {
	m := *message.(*wire.FetchRequest)
	reply := &wire.FetchReply{ID: m.ID, Through: min(m.To, m.From+6)}
	for s := m.From; s <= reply.Through; s++ {
		if b := w.frames[wire.Series{Group: m.Group, Delay: m.Delay}][s+m.Delay]; b != nil {
			reply.Frames = append(reply.Frames, b)
		}
	}
	if to != w.silent || m.Delay == 0 {
		w.queue = append(w.queue, func() { w.proxy.Receive(to, reply) })
	}
	return true
}

func (w *world) run(advance func(node.Now)) {
	for range 600 {
		w.now.Mono += time.Second
		advance(w.now)
		for len(w.queue) > 0 {
			next := w.queue[0]
			w.queue = w.queue[1:]
			next()
		}
	}
}

func (w *world) makeFrames() *Maker {
	m := NewMaker(0, w)
	m.ApplyView(w.view)
	w.run(m.Advance)
	return m
}

// fetchAll returns the second in which each delayed reading of group 0's cells arrives, and the seconds that have no frame.
func (w *world) fetchAll(t *testing.T) (arrivals map[counted]reading.Second, missing []reading.Second) {
	arrivals = map[counted]reading.Second{}
	for from := begin; from <= restart; {
		w.replies = nil
		w.proxy.Send("station-0", &wire.FetchRequest{ID: 1, Group: 0, From: from, To: from + 20})
		w.run(w.proxy.Advance)
		if len(w.replies) != 1 || w.replies[0].Through > restart {
			t.Fatalf("a fetch from %d has the replies %+v", from, w.replies)
		}
		for _, b := range w.replies[0].Frames {
			f, err := frame.Decode(b)
			if err != nil {
				t.Fatal(err)
			}
			for ; from < f.Second; from++ {
				missing = append(missing, from)
			}
			from++
			for _, s := range f.Delayed {
				for i, speed := range s.Speeds {
					r := counted{f.Second - reading.Second(s.Ages[i]), speed}
					if _, twice := arrivals[r]; twice {
						t.Errorf("%+v arrives twice", r)
					}
					arrivals[r] = f.Second
				}
			}
		}
		for ; from <= w.replies[0].Through; from++ {
			missing = append(missing, from)
		}
	}
	return arrivals, missing
}

func TestTheFirstCopyOfEachOldReadingArrivesOnceAtItsDueSecondOrTheUpgrade(t *testing.T) {
	defer func(usual int) { maxKept = usual }(maxKept)
	for seed, room := range []int{maxKept, maxKept, 40, 1} {
		t.Run(fmt.Sprint("room for ", room), func(t *testing.T) {
			w := newWorld(t, uint64(seed))
			maxKept = room
			if m := w.makeFrames(); m.Needed(0) != ownership.Forever || m.WillMake(0) {
				t.Errorf("the maker still needs the arrivals from %d", m.Needed(0))
			}
			if got, missing := w.fetchAll(t); !maps.Equal(got, w.expected) || len(missing) > 0 || len(got) < 500 {
				t.Errorf("%d readings arrive, of %d, or in other seconds; %v have no frame", len(got), len(w.expected), missing)
			}
		})
	}
}

func TestAStationThatDoesNotReplyIsPassedOver(t *testing.T) {
	w := newWorld(t, 5)
	w.makeFrames()
	w.silent = "station-0"
	if got, missing := w.fetchAll(t); !maps.Equal(got, w.expected) || len(missing) > 0 {
		t.Errorf("%d readings arrive, of %d; %v have no frame", len(got), len(w.expected), missing)
	}
}

func TestASecondHasNoFrameUntilAllItsOldReadingsAreKnown(t *testing.T) {
	for name, harm := range map[string]func(*world){
		"the borrower lacks some arrivals": func(w *world) { w.seconds[1][1050] = Second{} },
		"the last old epoch is in doubt":   func(w *world) { w.view.Groups[0].Epochs[1].Closed = false },
		"the borrower's is":                func(w *world) { w.view.Groups[1].Epochs[1].Closed = false },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 6)
			harm(w)
			m := w.makeFrames()
			got, missing := w.fetchAll(t)
			if !slices.Contains(missing, restart) || missing[0] < 1050 || min(m.Needed(0), m.Needed(1)) > 1050 {
				t.Errorf("%v have no frame, and arrivals are kept from %d and %d", missing, m.Needed(0), m.Needed(1))
			}
			maps.DeleteFunc(w.expected, func(_ counted, arrival reading.Second) bool { return slices.Contains(missing, arrival) })
			if !maps.Equal(got, w.expected) {
				t.Errorf("%d readings arrive in the other seconds, of %d", len(got), len(w.expected))
			}
		})
	}
}

// A resend is told this second.
func TestABorrowerStatesTheSecondInWhichItsHomesFrameHasAnOldReading(t *testing.T) {
	for _, borrowerBegins := range []reading.Second{restart - 4, restart + 4} {
		w := newWorld(t, 9)
		epochs := w.view.Groups[1].Epochs
		epochs[1].End, epochs[2].First = borrowerBegins, borrowerBegins
		borrower := w.makeFrames().Of(1)
		got, _ := w.fetchAll(t)
		stated := map[counted]reading.Second{}
		for logged, second := range w.seconds[1] {
			for _, b := range second.Batches {
				if r := (counted{b.SecondOf(0), b.At(0).Speed()}); got[r] != 0 {
					stated[r], _ = borrower.Arrival(borrower.Peer(w.view, 0), r.own, logged)
				}
			}
		}
		for r, arrival := range stated {
			if arrival != got[r] {
				t.Fatalf("%+v is said to arrive in %d, and does in %d", r, arrival, got[r])
			}
		}
		if !slices.Contains(slices.Collect(maps.Values(stated)), restart) {
			t.Error("no borrowed reading arrives with the upgrade")
		}
	}
}

func TestNoSecondIsStatedThatTheHomesNewEpochCouldChange(t *testing.T) {
	w := newWorld(t, 9)
	before := &view.View{City: w.view.City, Groups: maps.Clone(w.view.Groups)}
	home := before.Groups[0]
	home.Epochs = home.Epochs[:2]
	before.Groups[0] = home

	maker, stated, withheld := w.makeFrames(), 0, 0
	got, _ := w.fetchAll(t)
	for id, seconds := range w.seconds {
		group, _ := Of(before, Graces(before), id)
		for logged, second := range seconds {
			for _, b := range second.Batches {
				r := counted{b.SecondOf(0), b.At(0).Speed()}
				if got[r] == 0 {
					continue
				}
				if arrival, known := group.Arrival(group.Peer(before, 0), r.own, logged); !known {
					withheld++
				} else {
					stated++
					if arrival != got[r] {
						t.Fatalf("before its home has begun, %+v is said to arrive in %d. It does in %d", r, arrival, got[r])
					}
				}
				if arrival, known := maker.Of(id).Arrival(maker.Of(0), r.own, logged); !known || arrival != got[r] {
					t.Fatalf("afterwards %+v is said to arrive in %d (%t). It does in %d", r, arrival, known, got[r])
				}
			}
		}
	}
	if stated == 0 || withheld == 0 {
		t.Errorf("%d seconds were stated and %d withheld", stated, withheld)
	}
}

// History and the archive wait without limit for a station that says so.
func TestAStationSaysThatItWillMakeFramesOnlyWhileItCan(t *testing.T) {
	for _, emptied := range []bool{false, true} {
		w := newWorld(t, 8)
		if emptied {
			clear(w.seconds[0])
		}
		m := NewMaker(0, w)
		m.ApplyView(w.view)
		made := func() bool { return w.Has(wire.Series{Delay: delays[0]}, stop-1+delays[0]) }
		w.run(func(now node.Now) {
			if !emptied && !made() && !m.WillMake(0) {
				t.Fatal("it denies a frame that it has yet to make")
			}
			m.Advance(now)
		})
		if m.WillMake(0) || made() == emptied {
			t.Errorf("disk emptied: %v; will make: %v; made: %v", emptied, m.WillMake(0), made())
		}
	}
}

func TestNoFrameIsTakenAsDeliveredWhileTheViewLacksTheFirstNewEpoch(t *testing.T) {
	w := newWorld(t, 7)
	if !w.proxy.Covers(0, restart) || w.proxy.Covers(0, restart+1) {
		t.Error("the proxy should cover the seconds up to the first of the new epoch")
	}
	w.view.Groups[0].Epochs[2].First = 0
	if !w.proxy.Covers(0, restart+1000) {
		t.Error("a frame that may be the first of the new epoch would be taken without its old readings")
	}
}
