package load

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/load/acks"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
)

// A feed sends what one station hears by radio, as a program beside that station would.
type feed struct {
	sender *client.Sender                                       // to the station, and then its neighbours; nil if none of them has joined the cluster
	first  func([]client.Reading, func([]client.ReadingStatus)) // if set, sends each reading the first time
	paced  atomic.Bool                                          // a pacer flushes it at every tick

	seconds []*StationSecond // that are being sent, oldest first; only the pacer uses them

	mu    sync.Mutex
	queue []request
}

// A request is the readings of a StationSecond that are due at one tick.
type request struct {
	second    *StationSecond
	indexes   []int32
	due       time.Time
	duplicate bool // it holds further copies, whose latency is not counted
	sheds     int  // how often its readings have been shed since their seal
}

// send sends the readings that are due at a tick, and reports whether there will be more.
func (f *feed) send(due time.Time) bool {
	f.seconds = slices.DeleteFunc(f.seconds, func(s *StationSecond) bool { return !s.enqueueDue(f, due) })
	f.flush()
	return len(f.seconds) > 0
}

func (f *feed) enqueue(r request) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.queue = append(f.queue, r)
}

var batches = sync.Pool{New: func() any { return new([]client.Reading) }}

// flush sends the queue as one batch.
func (f *feed) flush() {
	f.mu.Lock()
	requests := f.queue
	f.queue = nil
	f.mu.Unlock()
	if len(requests) == 0 {
		return
	}
	batch := batches.Get().(*[]client.Reading)
	readings := (*batch)[:0]
	for _, r := range requests {
		for _, i := range r.indexes {
			readings = append(readings, r.second.Readings[i])
		}
	}
	*batch = readings
	settled := func(statuses []client.ReadingStatus) {
		batches.Put(batch)
		for _, r := range requests {
			r.settle(f, statuses[:len(r.indexes)])
			statuses = statuses[len(r.indexes):]
		}
	}
	if f.first != nil {
		f.first(readings, func(statuses []client.ReadingStatus) { f.settleUnknown(readings, statuses, settled) })
		return
	}
	if f.sender == nil {
		settled(slices.Repeat([]client.ReadingStatus{client.Shed}, len(readings)))
		return
	}
	f.sender.Submit(readings, settled)
}

// settleUnknown has the sender resend the readings that another transport has left unknown.
func (f *feed) settleUnknown(readings []client.Reading, statuses []client.ReadingStatus, settled func([]client.ReadingStatus)) {
	var unknown []client.Reading
	var places []int
	for i, status := range statuses {
		if status == client.Unknown {
			unknown, places = append(unknown, readings[i]), append(places, i)
		}
	}
	if len(unknown) == 0 {
		settled(statuses)
		return
	}
	f.sender.Submit(unknown, func(again []client.ReadingStatus) {
		for i, status := range again {
			if status != client.Shed && status != client.Early { // Shed and Early describe only the resend, not the first try.
				statuses[places[i]] = status
			}
		}
		settled(statuses)
	})
}

func (r request) settle(f *feed, statuses []client.ReadingStatus) {
	sender := r.second.sender
	resends := time.Since(r.due) < sender.resendShedFor
	var shed []int32
	unknown, unsettled := 0, 0
	var late schedule.Lateness
	var greatestAge reading.Second // among the readings that are saved for the first time
	r.second.mu.Lock()
	for i, index := range r.indexes {
		if r.second.note(index, statuses[i]) {
			greatestAge = max(greatestAge, statuses[i].Age())
		}
		if statuses[i] == client.Unknown {
			unknown++
		}
		if statuses[i] != client.Saved {
			late.Note(statuses[i], r.due.UnixMilli()-r.second.Readings[index].Time)
		}
		if statuses[i] == client.Shed && resends {
			shed = append(shed, index)
		} else if !acks.Set(0).With(statuses[i]).Settled() {
			unsettled++
		}
	}
	r.second.mu.Unlock()
	if greatestAge > 0 {
		sender.noteCountedFrom(r.second.Second + greatestAge)
	}
	if !r.duplicate {
		sender.noteAck(r, unknown, late)
	}
	if len(shed)+unsettled > 0 {
		sender.noteUnsettled(len(shed), unsettled)
	}
	if len(shed) > 0 {
		r.resend(f, shed)
	} else {
		r.second.unref()
	}
}

// resend sends readings that were shed again: live ones at the next tick, and old ones after the pauses of docs/ingest.md.
func (r request) resend(f *feed, shed []int32) {
	const firstPause, doublings = 250 * time.Millisecond, 5
	var pause time.Duration
	if time.Now().UnixMilli() >= r.second.sender.target.City.Schedule.SealTime(r.second.Second) {
		pause = firstPause << min(r.sheds, doublings)
		r.sheds++
	}
	r.indexes, r.duplicate = shed, true
	time.AfterFunc(pause, func() {
		f.enqueue(r)
		if !f.paced.Load() {
			f.flush()
		}
	})
}
