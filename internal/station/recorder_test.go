package station

import (
	"reflect"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/form"
)

// A recorder keeps what the cluster's senders were told, and what its merger was sent.
type recorder struct {
	statuses   map[reading.Reading]reading.Status
	told       map[reading.Status]int
	slowestAck time.Duration
	vehicles   uint64
	stopped    bool

	shares       map[cellSecond][]frame.Share
	completeAt   map[cellSecond]time.Duration
	unobserved   map[cellSecond]bool    // in some share
	missed       map[cellSecond]float64 // the most in any share
	observations map[groupSecond]frame.Observation
	fetched      reading.Second
	speculative  map[uint64][]byte
}

type cellSecond struct {
	cell   grid.Cell
	second reading.Second
}

type groupSecond struct {
	group  city.StationID
	second reading.Second
}

func newRecorder() recorder {
	return recorder{
		statuses: map[reading.Reading]reading.Status{}, told: map[reading.Status]int{},
		shares: map[cellSecond][]frame.Share{}, completeAt: map[cellSecond]time.Duration{}, speculative: map[uint64][]byte{},
		unobserved: map[cellSecond]bool{}, missed: map[cellSecond]float64{}, observations: map[groupSecond]frame.Observation{},
	}
}

// reading makes up a reading of a new vehicle.
func (w *testCluster) reading(cell grid.Cell, time int64) reading.Reading {
	w.vehicles++
	return reading.Reading{Vehicle: w.vehicles, Time: time, Position: w.view.City.Grid.Bounds(cell).Min, Speed: reading.Speed(w.Random.IntN(4000))}
}

// offer sends readings once. The result holds their statuses when they have come.
func (s *testNode) offer(readings ...reading.Reading) *[]reading.Status {
	result := new([]reading.Status)
	began := s.age()
	for _, r := range readings {
		if _, before := s.statuses[r]; !before {
			s.statuses[r] = reading.Unknown
		}
	}
	s.Do(func(now node.Now) {
		s.station.Offer(now, readings, func(statuses []reading.Status) {
			if *result != nil {
				s.t.Fatal("a batch is answered twice")
			}
			*result = slices.Clone(statuses)
			s.slowestAck = max(s.slowestAck, s.age()-began)
			for i, status := range statuses {
				s.note(readings[i], status)
			}
		})
	})
	return result
}

func (w *testCluster) note(r reading.Reading, status reading.Status) {
	w.told[status]++
	if status != reading.Saved && status != reading.Late {
		return
	}
	if before := w.statuses[r]; before != reading.Unknown && before != status {
		w.t.Fatalf("%+v was called %v, and then %v", r, before, status)
	}
	w.statuses[r] = status
}

// drive starts traffic in all cells, sent to any of the given stations. Some is sent twice,
// and what has no final status is sent again.
func (w *testCluster) drive(receivers ...int) {
	w.driveWithLag(func() int64 { return w.Random.Int64N(100) }, receivers...)
}

// driveWithLag is drive with readings that are so many milliseconds old.
func (w *testCluster) driveWithLag(lag func() int64, receivers ...int) {
	var send func([]reading.Reading)
	send = func(readings []reading.Reading) {
		result := w.nodes[receivers[w.Random.IntN(len(receivers))]].offer(readings...)
		w.After(3*time.Second, func() {
			if *result == nil || slices.Contains(*result, reading.Unknown) || slices.Contains(*result, reading.Shed) {
				send(readings)
			}
		})
	}
	w.Every(47*time.Millisecond, func() {
		if w.stopped {
			return
		}
		var readings []reading.Reading
		for cell := range grid.Cell(w.view.City.Grid.Cells()) {
			readings = append(readings, w.reading(cell, max(firstSecond.Millis(), w.Millis()-lag())))
		}
		send(readings)
		if w.Random.IntN(5) == 0 {
			w.After(time.Duration(w.Random.IntN(2000))*time.Millisecond, func() {
				if slices.ContainsFunc(readings, func(r reading.Reading) bool { return w.isClosing(r.Second()) }) {
					w.lateRepeats++
				}
				send(readings)
			})
		}
	})
}

// merge takes frames as a merger does, and fails if two of them disagree.
func (w *testCluster) merge(m wire.Message) {
	var frames [][]byte
	switch m := m.(type) {
	case *wire.Delivery:
		frames = [][]byte{m.Frame}
	case *wire.SpeculativeFrame:
		w.speculative[m.Sum()] = m.Frame
	case *wire.ConfirmFrame:
		frames = [][]byte{w.speculative[m.Sum]}
		if len(m.More) > 0 {
			frames[0] = w.unpack(frames[0]).With(w.unpack(m.More)).Encoded
		}
	case *wire.FetchReply:
		frames = m.Frames
		w.fetched = m.Through
	}
	for _, encoded := range frames {
		f := w.unpack(encoded)
		at := groupSecond{f.Group, f.Second}
		if was, known := w.observations[at]; known && !f.Unobserved && !was.Unobserved && !reflect.DeepEqual(was, f.Observation) {
			w.t.Fatalf("one frame of %+v says %+v, and another %+v", at, was, f.Observation)
		}
		w.observations[at] = f.Observation
		for _, share := range f.Shares {
			at := cellSecond{share.Cell, f.Second}
			w.mergeShare(at, share, f.Missed() > 0)
			w.missed[at] = max(w.missed[at], f.Missed())
		}
	}
}

func (w *testCluster) unpack(b []byte) *form.Frame {
	f, err := form.Unpack(w.view.City, b)
	if err != nil {
		w.t.Fatal(err)
	}
	return f
}

func (w *testCluster) mergeShare(at cellSecond, share frame.Share, unobserved bool) {
	covered := share.Slots
	for _, other := range w.shares[at] {
		if other.Slots == share.Slots && slices.Equal(other.Speeds, share.Speeds) {
			if len(w.shares[at]) == 1 && w.unobserved[at] != unobserved {
				w.t.Fatalf("%+v is observed in one frame, and not in another", at)
			}
			return
		}
		if other.Slots&share.Slots != 0 {
			w.t.Fatalf("%+v is accounted for twice: %+v and %+v", at, other, share)
		}
		covered |= other.Slots
	}
	w.shares[at] = append(w.shares[at], share)
	if unobserved {
		w.unobserved[at] = true
	}
	if covered == reading.AllSlots {
		w.completeAt[at] = w.age() - w.Delay // when it was sent
	}
}

// stop ends the traffic, waits for all statuses, and returns the last second that had any.
func (w *testCluster) stop() reading.Second {
	last := w.Second()
	w.stopped = true
	w.Run(9 * time.Second)
	return last
}

// fetch asks every station for all the frames that it keeps.
func (w *testCluster) fetch() {
	for _, s := range w.nodes {
		for _, group := range w.nodes {
			s.Do(func(now node.Now) {
				s.station.Receive(now, merger, &wire.FetchRequest{Group: group.id, From: firstSecond, To: w.Second()})
			})
			w.Run(20 * time.Millisecond)
		}
	}
}

// audit checks that the given seconds are complete and have no reading of unknown status, and that
// every complete cell-second holds exactly the readings that were saved.
func (w *testCluster) audit(first, last reading.Second) {
	w.t.Helper()
	saved := map[cellSecond][]reading.Speed{}
	unknown := map[cellSecond]bool{}
	for r, status := range w.statuses {
		cell, _, _ := w.view.City.Grid.Locate(r.Position)
		at := cellSecond{cell, r.Second()}
		if status == reading.Saved {
			saved[at] = append(saved[at], r.Speed)
		}
		unknown[at] = unknown[at] || status == reading.Unknown
	}
	for second := firstSecond; second <= last; second++ {
		for cell := range grid.Cell(w.view.City.Grid.Cells()) {
			at := cellSecond{cell, second}
			if _, complete := w.completeAt[at]; !complete || unknown[at] {
				if second >= first {
					w.t.Fatalf("cell %d in second %d: complete %v, unknown readings %v", cell, second-firstSecond, complete, unknown[at])
				}
				continue
			}
			var counted []reading.Speed
			for _, share := range w.shares[at] {
				counted = append(counted, share.Speeds...)
			}
			slices.Sort(counted)
			if slices.Sort(saved[at]); !slices.Equal(counted, saved[at]) {
				w.t.Fatalf("cell %d in second %d has %v, but %v were saved", cell, second-firstSecond, counted, saved[at])
			}
		}
	}
}

// mustBePrompt checks that every second was complete within some time of its end.
func (w *testCluster) mustBePrompt(within time.Duration) {
	w.t.Helper()
	for at, when := range w.completeAt {
		if delay := when - time.Duration(at.second+1-firstSecond)*time.Second; delay > within {
			w.t.Fatalf("cell %d in second %d was complete after %v, want %v", at.cell, at.second-firstSecond, delay, within)
		}
	}
}

func (w *testCluster) mustHaveSavedAll() {
	w.t.Helper()
	for r, status := range w.statuses {
		if status != reading.Saved {
			w.t.Fatalf("%+v is %v; senders were told %v", r, status, w.told)
		}
	}
}
