package gateway

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/view"
)

// A state is how much is known of a window. It only ever rises.
type state uint8

const (
	unanswered state = iota
	held             // a merger has answered incomplete or skipped it, and a better answer may still come

	// Subscribers can read a window that is in any of these states.
	expired // it may have been answered while the gateway was away, but no merger has it any more
	gap
	noCPU    // a gap, since the mergers skipped it
	noMemory // a gap, since the mergers skipped it for want of memory
	incomplete
	complete
)

func (s state) settled() bool { return s >= expired }

// An entry is one window's bytes in a ring. Five minutes of 100,000 queries are 30 million windows, so they are packed into bytes,
// which the garbage collector does not scan.
//
//	            0      1          2, 3   4 to 7       8 to 15   16 to 19
//	complete    state  the figures, as the merger sent them
//	held        state  confirmed  list   held since   covered   merger
type entry []byte

const heldSize = 20

var le = binary.LittleEndian

// entrySize is the room that is reserved for one window's entry: enough for a city-wide answer during an outage.
func entrySize(q *view.Query) int { return 48 + 6*len(q.Quantiles) + 8*len(q.Thresholds) }

func (w entry) state() state    { return state(w[0]) }
func (w entry) figures() []byte { return w[1:] }

// putIncomplete stores the covered fraction, and the index in windowRing.lists of the missing stations.
func (w entry) putIncomplete(covered float64, list int) {
	le.PutUint16(w[2:], uint16(list))
	le.PutUint64(w[8:], math.Float64bits(covered))
}

// putSkipped marks a held window that mergers have only skipped so far. A covered fraction of -1 says so, and the list's place has the
// shortage.
func (w entry) putSkipped(s answer.Shortage) {
	w.putIncomplete(-1, int(s))
}

// outcome is the state in which a held window is settled if no better answer comes.
func (w entry) outcome() state {
	switch {
	case w.fraction() >= 0:
		return incomplete
	case answer.Shortage(w.list()) == answer.ShortOfMemory:
		return noMemory
	}
	return noCPU
}

func (w entry) list() int         { return int(le.Uint16(w[2:])) }
func (w entry) fraction() float64 { return math.Float64frombits(le.Uint64(w[8:])) }

// hold records which merger first answered incomplete, and when. The milliseconds wrap around, but their differences stay right.
func (w entry) hold(mono time.Duration, from mergerID) {
	w[0] = byte(held)
	w[1] = 0
	le.PutUint32(w[4:], uint32(mono.Milliseconds()))
	le.PutUint32(w[16:], uint32(from))
}

// confirm records that a second merger has also answered incomplete.
func (w entry) confirm(from mergerID) {
	if from != mergerID(le.Uint32(w[16:])) {
		w[1] = 1
	}
}

func (w entry) confirmed() bool { return w[1] == 1 }

func (w entry) heldFor(mono time.Duration) time.Duration {
	return time.Duration(uint32(mono.Milliseconds())-le.Uint32(w[4:])) * time.Millisecond
}
