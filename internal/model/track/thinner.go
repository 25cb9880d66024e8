package track

import (
	"slices"
	"sync"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
)

// A Thinner keeps one reading of each vehicle in each interval, so that all weigh alike. Each vehicle's intervals begin at times of its own.
// It is safe for concurrent use. Python's has the same rules.
//
// It keeps the first reading of an interval that it is given, and keeps that one again if it is repeated. Stations cannot tell that two
// readings stand for one interval, so all of a vehicle's readings must pass through one Thinner. They may come in any order.
type Thinner struct {
	Every time.Duration // it keeps everything if this is 0

	mu        sync.Mutex
	intervals memory[interval] // by a hash of the vehicle and the interval's number
}

// An interval is what a Thinner has seen of one vehicle in one interval.
type interval struct {
	keptAt   [2]int32 // in milliseconds from its start
	kept     int8     // how many of those are set
	frequent bool     // a reading has been left out

	wasSeen bool  // by a predecessor
	seenAt  int32 // the earliest reading that the predecessor is known to have seen
}

// Keep moves the readings that it keeps to the front of the slice, and returns them. It remembers their intervals for late and a little more.
func (t *Thinner) Keep(readings []reading.Reading, nowMS int64, late time.Duration) []reading.Reading {
	everyMS := t.Every.Milliseconds()
	if everyMS <= 0 {
		return readings
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.intervals.expire(nowMS, max(everyMS+late.Milliseconds(), MaxStepMS))
	return slices.DeleteFunc(readings, func(r reading.Reading) bool {
		in, at := t.intervalOf(&r)
		// A backlog may bring an interval's first reading when only its last has been seen. The next interval then shows what lies between.
		if in.kept == 1 && !in.frequent && at < in.keptAt[0] {
			key, _ := t.keyOf(r.Vehicle, r.Time+everyMS)
			in.frequent = t.intervals.peek(key).frequent
		}
		return !in.keeps(at, everyMS)
	})
}

// Inherit takes readings that a predecessor has thinned and sent, so that no second reading of their intervals is kept.
func (t *Thinner) Inherit(readings []reading.Reading) {
	if t.Every <= 0 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := range readings {
		if in, at := t.intervalOf(&readings[i]); in.wasSeen && at != in.seenAt {
			in.seenAt, in.frequent = min(in.seenAt, at), true
		} else {
			in.seenAt, in.wasSeen = at, true
		}
	}
}

// IntoInterval returns how long after the start of its interval a reading was taken.
func (t *Thinner) IntoInterval(r reading.Reading) time.Duration {
	_, at := t.keyOf(r.Vehicle, r.Time)
	return time.Duration(at) * time.Millisecond
}

func (t *Thinner) intervalOf(r *reading.Reading) (_ *interval, at int32) {
	key, at := t.keyOf(r.Vehicle, r.Time)
	return t.intervals.of(key, maxVehicles), at
}

func (t *Thinner) keyOf(vehicle uint64, millis int64) (key uint64, at int32) {
	everyMS, hash := t.Every.Milliseconds(), spread(vehicle)
	shifted := millis + int64(hash%uint64(everyMS))
	return spread(hash + uint64(shifted/everyMS)), int32(shifted % everyMS)
}

func (in *interval) keeps(at int32, everyMS int64) bool {
	first, taken := in.keptAt[0], in.kept > 0
	if !taken && in.wasSeen && in.seenAt < at { // A reading that is no later may be the one that the predecessor kept, and never got saved.
		first, taken = in.seenAt, true
	}
	switch {
	case slices.Contains(in.keptAt[:in.kept], at):
		return true
	// Two reports of a vehicle that reports about once an interval may fall in the same interval.
	case !taken, !in.frequent && in.kept < 2 && 10*int64(max(at-first, first-at)) >= 9*everyMS:
		in.keptAt[in.kept] = at
		in.kept++
		return true
	}
	in.frequent = true
	return false
}
