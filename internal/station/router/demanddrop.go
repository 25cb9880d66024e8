package router

import "github.com/gridline/gridline/internal/model/reading"

const (
	// A demandDrop follows dropSeconds seconds, from the oldest live one on, and compares each with the dropBaseline seconds before it.
	dropSeconds, dropBaseline = 4, 3
	// A second counts as calmer than the seconds before it if one of them had leastDrop times its readings.
	leastDrop = 1.3
)

// A demandDrop notices the end of a surge, from the times of the readings themselves.
//
// The share of vehicles that is shed is worked out from past rounds, and a writer's share reaches its routers later still. By
// itself, shedding would go on for a second or two after the surge, and turn away readings for which there is room.
type demandDrop struct {
	tallies [2 * dropSeconds]tally // by second, in a ring
	first   reading.Second
	by      [dropSeconds]float64 // for each second from first on: the factor by which the demand has fallen, or 1
}

// A tally counts one second's readings, and adds up their milliseconds within the second.
type tally struct {
	second        reading.Second
	count, millis int
}

// pace estimates how many readings the whole second will have. They come roughly in order, so their mean time is half way through the part that has come.
func (t *tally) pace() float64 {
	return float64(t.count) * max(1, 500*float64(t.count)/float64(t.millis+1))
}

func (e *demandDrop) of(second reading.Second) *tally {
	t := &e.tallies[uint64(second)%uint64(len(e.tallies))]
	if t.second != second {
		*t = tally{second: second}
	}
	return t
}

// note takes in some readings that are about to be shed or taken.
func (e *demandDrop) note(readings []reading.Reading, oldestLive reading.Second) {
	var added [dropSeconds]tally
	for i := range readings {
		if since := uint64(readings[i].Time - oldestLive.Millis()); since < 1000*dropSeconds {
			added[since/1000].count++
			added[since/1000].millis += int(since % 1000)
		}
	}
	e.first = oldestLive
	for i := range added {
		second := oldestLive + reading.Second(i)
		t, before := e.of(second), 0
		t.count, t.millis = t.count+added[i].count, t.millis+added[i].millis
		for back := range reading.Second(dropBaseline) {
			before = max(before, e.of(second-1-back).count)
		}
		e.by[i] = float64(before) / max(t.pace(), 1)
		if e.by[i] < leastDrop {
			e.by[i] = 1
		}
	}
}

// ease lowers the share of a second's vehicles that is shed if the demand has fallen, so that as many readings are taken as
// before.
func (e *demandDrop) ease(shed reading.Share, second reading.Second) reading.Share {
	if i := uint64(second - e.first); i < dropSeconds && e.by[i] > 1 {
		return reading.Whole - reading.Share(min(float64(reading.Whole-shed)*e.by[i], float64(reading.Whole)))
	}
	return shed
}
