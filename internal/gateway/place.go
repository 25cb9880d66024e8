package gateway

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
)

// A state is how much is known of a window. It only ever rises.
type state uint8

const (
	unheard state = iota
	held          // a merger has said incomplete, and a better answer may still come

	// Subscribers can read a window that is in any of these states.
	forgotten // it may well have been answered while the gateway was away, but no merger has it
	gap
	incomplete
	ok
	empty
	withheld
)

func (s state) settled() bool { return s >= forgotten }
func (s state) whole() bool   { return s >= ok }

// A place is one window's bytes in a ring. Five minutes of 100,000 queries are 30 million
// windows, so they are packed where the garbage collector has nothing to follow.
//
//	        0      1 to 7              8 to 15   16 to 19   20 on
//	ok      state  count               error     observed   speed, low and high of each quantile
//	held    state  list, held since    covered   voice      seconded
type place []byte

var le = binary.LittleEndian

func placeSize(quantiles int) int { return 20 + 6*max(1, quantiles) }

func (p place) state() state { return state(p[0]) }

func (p place) putWhole(a *answer.Answer) {
	le.PutUint32(p[16:], answer.Unobserved(a.Observed))
	switch a.Status {
	case answer.Empty:
		p[0] = byte(empty)
	case answer.Withheld:
		p[0] = byte(withheld)
	default:
		le.PutUint64(p, a.Count<<8|uint64(ok))
		le.PutUint64(p[8:], math.Float64bits(a.Error))
		for i, v := range a.Values {
			at := p[20+6*i:]
			le.PutUint16(at, uint16(v.Speed))
			le.PutUint16(at[2:], uint16(v.Low))
			le.PutUint16(at[4:], uint16(v.High))
		}
	}
}

func (p place) observed() float64 { return answer.Observed(le.Uint32(p[16:])) }

func (p place) readOK(a *answer.Answer) {
	a.Count, a.Error = le.Uint64(p)>>8, p.fraction()
	for at := p[20:]; len(at) >= 6; at = at[6:] {
		a.Values = append(a.Values, answer.Value{
			Speed: reading.Speed(le.Uint16(at)), Low: reading.Speed(le.Uint16(at[2:])), High: reading.Speed(le.Uint16(at[4:])),
		})
	}
}

// putIncomplete keeps the covered fraction, and the number of the track's list of missing stations.
func (p place) putIncomplete(covered float64, list int) {
	le.PutUint16(p[2:], uint16(list))
	le.PutUint64(p[8:], math.Float64bits(covered))
}

func (p place) list() int         { return int(le.Uint16(p[2:])) }
func (p place) fraction() float64 { return math.Float64frombits(le.Uint64(p[8:])) }

// hold notes who first said incomplete, and when. The milliseconds wrap, which their difference survives.
func (p place) hold(mono time.Duration, from voice) {
	p[0], p[20] = byte(held), 0
	le.PutUint32(p[4:], uint32(mono.Milliseconds()))
	le.PutUint32(p[16:], uint32(from))
}

func (p place) second(from voice) {
	if from != voice(le.Uint32(p[16:])) {
		p[20] = 1
	}
}

func (p place) seconded() bool { return p[20] == 1 }

func (p place) heldFor(mono time.Duration) time.Duration {
	return time.Duration(uint32(mono.Milliseconds())-le.Uint32(p[4:])) * time.Millisecond
}
