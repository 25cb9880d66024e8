package gateway

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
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
	noMemory // likewise
	incomplete
	ok
	empty
	withheld
)

func (s state) settled() bool  { return s >= expired }
func (s state) complete() bool { return s >= ok }

// An entry is one window's bytes in a ring. Five minutes of 100,000 queries are 30 million windows, so they are packed into bytes,
// which the garbage collector does not scan.
//
//	        0      1 to 7             8 to 15   16 to 19   20 to 23    24 to 28   29 to 33   34, 35   36 on
//	ok      state  count              error     observed   mean        standing   refused    silent   speed, low and high of each quantile; each share
//	held    state  list, held since   covered   merger     confirmed
//
// Observed needs only three of its bytes, and the last says whether the answer may grow.
type entry []byte

var le = binary.LittleEndian

const standingAt, refusedAt, silentAt, valuesAt = 24, 29, 34, 36

// putCount stores a count in five bytes, which hold an hour of 300 million readings a second.
func (w entry) putCount(at int, n uint64) {
	n = min(n, 1<<40-1)
	le.PutUint32(w[at:], uint32(n))
	w[at+4] = byte(n >> 32)
}

func (w entry) countAt(at int) uint64 { return uint64(le.Uint32(w[at:])) | uint64(w[at+4])<<32 }

func entrySize(q *view.Query) int { return valuesAt + 6*len(q.Quantiles) + 8*len(q.Thresholds) }

func (w entry) state() state { return state(w[0]) }

func (w entry) putComplete(a *answer.Answer) {
	le.PutUint32(w[16:], answer.Unobserved(a.Observed))
	if a.MayGrow {
		w[19] = 1
	}
	w.putCount(standingAt, a.Standing)
	w.putCount(refusedAt, a.Refused)
	le.PutUint16(w[silentAt:], uint16(min(a.SilentStations, math.MaxUint16)))
	switch a.Status {
	case answer.Empty:
		le.PutUint64(w, a.Count<<8|uint64(empty))
	case answer.Withheld:
		w[0] = byte(withheld)
	default:
		le.PutUint64(w, a.Count<<8|uint64(ok))
		le.PutUint64(w[8:], math.Float64bits(a.Error))
		le.PutUint32(w[20:], uint32(a.Mean))
		for i, share := range a.Above {
			le.PutUint64(w[valuesAt+6*len(a.Values)+8*i:], math.Float64bits(share))
		}
		for i, v := range a.Values {
			at := w[valuesAt+6*i:]
			le.PutUint16(at, uint16(v.Speed))
			le.PutUint16(at[2:], uint16(v.Low))
			le.PutUint16(at[4:], uint16(v.High))
		}
	}
}

// readComplete reads what every complete answer has.
func (w entry) readComplete(a *answer.Answer) {
	a.Observed = answer.Observed(le.Uint32(w[16:]) % (1 << 24))
	a.MayGrow = w[19] == 1
	a.Standing, a.Refused, a.SilentStations = w.countAt(standingAt), w.countAt(refusedAt), int(le.Uint16(w[silentAt:]))
}

func (w entry) count() uint64 { return le.Uint64(w) >> 8 }

func (w entry) readOK(a *answer.Answer, quantiles int) {
	a.Count = w.count()
	a.Error = w.fraction()
	a.Mean = answer.Mean(le.Uint32(w[20:]))
	for at := w[valuesAt+6*quantiles:]; len(at) >= 8; at = at[8:] {
		a.Above = append(a.Above, math.Float64frombits(le.Uint64(at)))
	}
	for at := w[valuesAt:][:6*quantiles]; len(at) > 0; at = at[6:] {
		a.Values = append(a.Values, answer.Value{
			Speed: reading.Speed(le.Uint16(at)), Low: reading.Speed(le.Uint16(at[2:])), High: reading.Speed(le.Uint16(at[4:])),
		})
	}
}

// putIncomplete stores the covered fraction, and the index in windowRing.lists of the missing stations.
func (w entry) putIncomplete(covered float64, list int) {
	le.PutUint16(w[2:], uint16(list))
	le.PutUint64(w[8:], math.Float64bits(covered))
}

// putSkipped marks a held window that no merger has done more than skip.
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
	w[20] = 0
	le.PutUint32(w[4:], uint32(mono.Milliseconds()))
	le.PutUint32(w[16:], uint32(from))
}

// confirm records that a second merger has also answered incomplete.
func (w entry) confirm(from mergerID) {
	if from != mergerID(le.Uint32(w[16:])) {
		w[20] = 1
	}
}

func (w entry) confirmed() bool { return w[20] == 1 }

func (w entry) heldFor(mono time.Duration) time.Duration {
	return time.Duration(uint32(mono.Milliseconds())-le.Uint32(w[4:])) * time.Millisecond
}
