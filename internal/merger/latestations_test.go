package merger

import (
	"maps"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// lateSide is the fake stations' side of delayed readings. It and the audit work in milliseconds, by the words of the guarantee, and use no schedule.
type lateSide struct {
	raises    []raise                            // in order
	late      map[reading.Second][]lateReading   // by their own seconds, in order of arrival
	shedLate  map[reading.Second][]shedLate      // likewise
	arriving  map[reading.Second][]agedReading   // drawn for a speculative frame
	doubts    map[groupSecond]bool               // these frames cannot be made yet
	notYet    bool                               // stations say that they are going to make them
	noneLate  bool                               // every reading is punctual
	allLate   bool                               // none is
	shedEvery int                                // unless 0, each group sheds some delayed readings once in so many seconds
	drawAges  func(arrival reading.Second) []int // if set, it gives the ages of a second's delayed readings
}

// A raise says that readings may be so many seconds late, from some second on.
type raise struct{ late, from reading.Second }

type agedReading struct {
	reading.Reading
	age reading.Second
}

type lateReading struct {
	reading.Reading
	countedFromMS int64
}

type shedLate struct {
	home          city.StationID
	fraction      float64
	countedFromMS int64
}

type groupSecond struct {
	group  city.StationID
	second reading.Second
}

func (w *harness) startLate(lateS int) {
	w.lateSide = lateSide{late: map[reading.Second][]lateReading{}, shedLate: map[reading.Second][]shedLate{}, doubts: map[groupSecond]bool{}}
	if lateS > 0 {
		w.raises = []raise{{reading.Second(lateS), origin}}
	}
}

// raiseLate raises late_s in the running cluster, from a second that is a little ahead.
func (w *harness) raiseLate(lateS int) {
	cluster, from := w.view.Cluster, w.second()+2
	cluster.AddedGraces = append(slices.Clip(cluster.AddedGraces), view.AddedGraces{GracesMS: []int{1000*lateS + w.view.City.GraceMS}, From: from})
	w.raises = append(w.raises, raise{reading.Second(lateS), from})
	w.change(&view.Update{Cluster: &cluster})
}

// lateOf returns a group's late_s for a second. Groups take up a raise at different times, the last row of the city last.
func (w *harness) lateOf(group city.StationID, s reading.Second) (late reading.Second) {
	for _, r := range w.raises {
		if s >= r.from+reading.Second(group/3*3) {
			late = r.late
		}
	}
	return late
}

// longestLate returns the city's late_s.
func (w *harness) longestLate() reading.Second { return w.lateOf(0, query.LastSecond) }

// sealMS returns when a second is sealed.
func (w *harness) sealMS(s reading.Second) int64 { return 1000*int64(s+1) + int64(w.view.City.GraceMS) }

// cutoffMS is the cut-off that a query's window must have.
func (w *harness) cutoffMS(r *record, end reading.Second) int64 { return w.sealMS(end + r.Delay - 1) }

// mayGrow reports whether a reading of the second before end can still be saved after a cut-off.
func (w *harness) mayGrow(end reading.Second, cutoffMS int64) bool {
	return w.sealMS(end-1+w.lateOf(0, end-1)) > cutoffMS
}

// randomDelayed draws the delayed readings that arrive in a second. There are long quiet runs, trickles and floods, of one age and of many.
func (w *harness) randomDelayed(arrival reading.Second) (delayed []agedReading) {
	longest := int(w.longestLate())
	if longest == 0 || w.noneLate {
		return nil
	}
	var ages []int
	if w.drawAges != nil {
		ages = w.drawAges(arrival)
	} else if arrival/13%4 > 0 {
		usual, spread := 1+w.rand.IntN(longest), oneOf(w, 0, 0.5, 1)
		for range oneOf(w, 0, 3, 3, 60+w.hot, 60+w.hot) {
			ages = append(ages, usual)
			if w.rand.Float64() < spread {
				ages[len(ages)-1] = min(longest, int(math.Pow(float64(longest+1), w.rand.Float64())+0.5))
			}
		}
	}
	var readings []reading.Reading
	for _, age := range ages {
		if len(readings) == 0 {
			readings = w.randomReadings()
			w.rand.Shuffle(len(readings), reflect.Swapper(readings))
		}
		if len(readings) == 0 {
			break
		}
		cell, _, _ := w.view.City.Grid.Locate(readings[0].Position)
		if age := reading.Second(age); age <= w.lateOf(w.view.City.Shard(cell), arrival-age) {
			delayed = append(delayed, agedReading{readings[0], age})
		}
		readings = readings[1:]
	}
	slices.SortStableFunc(delayed, func(a, b agedReading) int { return int(a.Speed) - int(b.Speed) })
	return delayed
}

// addDelayed gives each home's frame the delayed readings of its cells. Now and then it says that more were shed.
func (w *harness) addDelayed(frames []frame.Frame, delayed []agedReading) {
	c, byCell := w.view.City, map[grid.Cell]*frame.Share{}
	for _, r := range delayed {
		cell, x, y := c.Grid.Locate(r.Position)
		if byCell[cell] == nil {
			byCell[cell] = &frame.Share{Cell: cell, Slots: reading.AllSlots}
		}
		s := byCell[cell]
		s.Speeds, s.X, s.Y, s.Ages = append(s.Speeds, r.Speed), append(s.X, x), append(s.Y, y), append(s.Ages, uint16(r.age))
		if w.vary != nil {
			s.Attributes, s.Tags = append(s.Attributes, r.Attributes), append(s.Tags, r.Tag)
		}
	}
	for _, cell := range slices.Sorted(maps.Keys(byCell)) {
		frames[c.Shard(cell)].Delayed = append(frames[c.Shard(cell)].Delayed, *byCell[cell])
	}
	for i := range frames {
		f := &frames[i]
		late := w.lateOf(f.Group, f.Second)
		if late == 0 {
			continue
		}
		f.Later = []reading.Second{late}
		if w.shedEvery == 0 || i >= stationCount || (int(f.Second-origin)+3*i)%w.shedEvery != 5 {
			continue
		}
		for _, age := range []reading.Second{1 + f.Second%3, 4 + f.Second%late} {
			if age <= w.lateOf(f.Group, f.Second-age) {
				f.ShedDelayed = append(f.ShedDelayed, frame.AgedShare{Age: uint16(age), Share: reading.ShareOf(1, 4)})
			}
		}
	}
}

// sealDelayed adds the delayed readings to a second's final frames, and saves them.
func (w *harness) sealDelayed(s reading.Second, frames []frame.Frame) {
	delayed, drawn := w.arriving[s]
	if !drawn {
		delayed = w.randomDelayed(s)
	}
	for _, r := range delayed {
		w.late[s-r.age] = append(w.late[s-r.age], lateReading{r.Reading, w.sealMS(s)})
	}
	w.addDelayed(frames, delayed)
	for _, f := range frames {
		for _, shed := range f.ShedDelayed {
			own := s - reading.Second(shed.Age)
			w.shedLate[own] = append(w.shedLate[own], shedLate{f.Group, shed.Share.Fraction(), w.sealMS(s)})
		}
	}
}

// speculateDelayed adds them to its speculative frames. After a change of writer those may have fewer, or others.
func (w *harness) speculateDelayed(s reading.Second, frames []frame.Frame) {
	if len(w.raises) == 0 {
		return
	}
	delayed := w.randomDelayed(s)
	w.arriving = map[reading.Second][]agedReading{s: slices.Clone(delayed)}
	if len(delayed) > 1 && w.rand.Float64() < w.misspeculation {
		delayed[0].Speed, delayed = 0, delayed[:len(delayed)-1]
	}
	w.addDelayed(frames, delayed)
}

// doubt holds back a group's frame of a second for a time.
func (w *harness) doubt(group city.StationID, s reading.Second, d time.Duration) {
	w.doubts[groupSecond{group, s}] = true
	w.after(d, func() { delete(w.doubts, groupSecond{group, s}) })
}
