package station

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A record is what a town's senders were told, and what its merger was sent.
type record struct {
	fates      map[reading.Reading]reading.Status
	told       map[reading.Status]int
	slowestAck time.Duration
	vehicles   uint64
	quiet      bool

	shares     map[cellSecond][]frame.Share
	wholeAt    map[cellSecond]time.Duration
	unobserved map[cellSecond]bool // in some share
	fetched    reading.Second
	drafts     map[uint64][]byte
}

type cellSecond struct {
	cell   grid.Cell
	second reading.Second
}

func newRecord() record {
	return record{
		fates: map[reading.Reading]reading.Status{}, told: map[reading.Status]int{},
		shares: map[cellSecond][]frame.Share{}, wholeAt: map[cellSecond]time.Duration{}, drafts: map[uint64][]byte{},
		unobserved: map[cellSecond]bool{},
	}
}

// reading makes up a reading of a new vehicle.
func (w *town) reading(cell grid.Cell, time int64) reading.Reading {
	w.vehicles++
	return reading.Reading{Vehicle: w.vehicles, Time: time, Position: w.view.City.Grid.Bounds(cell).Min, Speed: reading.Speed(w.Random.IntN(4000))}
}

// offer sends readings once. The result holds their statuses when they have come.
func (s *site) offer(readings ...reading.Reading) *[]reading.Status {
	result, began := new([]reading.Status), s.age()
	for _, r := range readings {
		if _, before := s.fates[r]; !before {
			s.fates[r] = reading.Unknown
		}
	}
	s.Do(func(now node.Now) {
		s.station.Offer(now, readings, func(statuses []reading.Status) {
			if *result != nil {
				s.t.Fatal("a batch is settled twice")
			}
			*result, s.slowestAck = slices.Clone(statuses), max(s.slowestAck, s.age()-began)
			for i, status := range statuses {
				s.note(readings[i], status)
			}
		})
	})
	return result
}

func (w *town) note(r reading.Reading, status reading.Status) {
	w.told[status]++
	if status != reading.Saved && status != reading.Late {
		return
	}
	if before := w.fates[r]; before != reading.Unknown && before != status {
		w.t.Fatalf("%+v was called %v, and then %v", r, before, status)
	}
	w.fates[r] = status
}

// drive starts traffic in all cells, heard by any of the given stations. Some is sent twice,
// and what is not settled is sent again.
func (w *town) drive(hearers ...int) {
	var send func([]reading.Reading)
	send = func(readings []reading.Reading) {
		result := w.sites[hearers[w.Random.IntN(len(hearers))]].offer(readings...)
		w.After(3*time.Second, func() {
			if *result == nil || slices.Contains(*result, reading.Unknown) {
				send(readings)
			}
		})
	}
	w.Every(47*time.Millisecond, func() {
		if w.quiet {
			return
		}
		var readings []reading.Reading
		for cell := range grid.Cell(w.view.City.Grid.Cells()) {
			readings = append(readings, w.reading(cell, max(founded.Millis(), w.Millis()-w.Random.Int64N(100))))
		}
		send(readings)
		if w.Random.IntN(5) == 0 {
			w.After(time.Duration(w.Random.IntN(2000))*time.Millisecond, func() { send(readings) })
		}
	})
}

// merge takes frames as a merger does, and fails if two of them disagree.
func (w *town) merge(m wire.Message) {
	var frames [][]byte
	switch m := m.(type) {
	case *wire.Delivery:
		frames = [][]byte{m.Frame}
	case *wire.SpeculativeFrame:
		w.drafts[m.Sum()] = m.Frame
	case *wire.ConfirmFrame:
		frames = [][]byte{w.drafts[m.Sum]}
	case *wire.FetchReply:
		frames, w.fetched = m.Frames, m.Through
	}
	for _, encoded := range frames {
		f, err := frame.Decode(encoded)
		if err != nil {
			w.t.Fatal(err)
		}
		for _, share := range f.Shares {
			w.mergeShare(cellSecond{share.Cell, f.Second}, share, f.Unobserved)
		}
	}
}

func (w *town) mergeShare(at cellSecond, share frame.Share, unobserved bool) {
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
		w.wholeAt[at] = w.age() - w.Delay // when it was sent
	}
}

// stop ends the traffic, lets all be settled, and returns the last second that had any.
func (w *town) stop() reading.Second {
	last := w.Second()
	w.quiet = true
	w.Run(9 * time.Second)
	return last
}

// fetch asks every station for all the frames that it keeps.
func (w *town) fetch() {
	for _, s := range w.sites {
		for _, group := range w.sites {
			s.Do(func(now node.Now) {
				s.station.Receive(now, merger, &wire.FetchRequest{Group: group.id, From: founded, To: w.Second()})
			})
			w.Run(20 * time.Millisecond)
		}
	}
}

// audit checks that the given seconds are whole and settled, and that
// every whole cell-second holds exactly the readings that were saved.
func (w *town) audit(first, last reading.Second) {
	w.t.Helper()
	saved, doubtful := map[cellSecond][]reading.Speed{}, map[cellSecond]bool{}
	for r, fate := range w.fates {
		cell, _, _ := w.view.City.Grid.Locate(r.Position)
		at := cellSecond{cell, r.Second()}
		if fate == reading.Saved {
			saved[at] = append(saved[at], r.Speed)
		}
		doubtful[at] = doubtful[at] || fate == reading.Unknown
	}
	for second := founded; second <= last; second++ {
		for cell := range grid.Cell(w.view.City.Grid.Cells()) {
			at := cellSecond{cell, second}
			if _, whole := w.wholeAt[at]; !whole || doubtful[at] {
				if second >= first {
					w.t.Fatalf("cell %d in second %d: whole %v, unsettled readings %v", cell, second-founded, whole, doubtful[at])
				}
				continue
			}
			var counted []reading.Speed
			for _, share := range w.shares[at] {
				counted = append(counted, share.Speeds...)
			}
			slices.Sort(counted)
			if slices.Sort(saved[at]); !slices.Equal(counted, saved[at]) {
				w.t.Fatalf("cell %d in second %d has %v, but %v were saved", cell, second-founded, counted, saved[at])
			}
		}
	}
}

// mustBePrompt checks that every second was whole within some time of its end.
func (w *town) mustBePrompt(within time.Duration) {
	w.t.Helper()
	for at, when := range w.wholeAt {
		if delay := when - time.Duration(at.second+1-founded)*time.Second; delay > within {
			w.t.Fatalf("cell %d in second %d was whole after %v, want %v", at.cell, at.second-founded, delay, within)
		}
	}
}

func (w *town) mustHaveSavedAll() {
	w.t.Helper()
	for r, fate := range w.fates {
		if fate != reading.Saved {
			w.t.Fatalf("%+v is %v; senders were told %v", r, fate, w.told)
		}
	}
}
