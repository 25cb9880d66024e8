// Package observation adds up what stations have measured of the traffic that an area's readings may not show.
//
// The facts come in frames. A merger takes those of a query's cells and classes for each second, and they add up over
// territories, over the seconds of a window and over the bins of history. Only the sum becomes an answer's observed,
// refused and silent_stations, so a span of time gets the same figures however it was put together.
package observation

import (
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
)

// Facts are about an area and some time. The zero value is normal running.
type Facts struct {
	// Unobserved is how much of them had no writer or was shed, in a unit that the caller chooses, such as cell-seconds.
	Unobserved float64
	Refusals
	Silent []city.StationID // the area's stations and feeders that were out of touch, in order
}

// Refusals counts the readings that were turned away, and of which only the cell and the class are known.
type Refusals struct {
	_       struct{} `cbor:",toarray"`
	Refused uint64   // for their time
	Saved   uint64   // readings saved in the same cell, class and second as a refused reading
	Shed    uint64   // for lack of room, apart from the readings that Unobserved stands for
}

// Count adds a frame's refusal the given number of times, if it is of one of the given classes.
func (r *Refusals) Count(one frame.Refusal, classes reading.Classes, times uint64) {
	switch {
	case !classes.Has(one.Class &^ frame.ShedMark):
	case one.IsShed():
		r.Shed += times * uint64(one.Readings)
	default:
		r.Add(Refusals{Refused: times * uint64(one.Readings), Saved: times * uint64(one.Saved)})
	}
}

// Add counts other refusals too.
func (r *Refusals) Add(other Refusals) {
	r.Refused += other.Refused
	r.Saved += other.Saved
	r.Shed += other.Shed
}

// Add includes the facts of another area, or of another time. It changes no list of stations in place, so lists may be shared.
func (f *Facts) Add(other Facts) {
	f.Unobserved += other.Unobserved
	f.Refusals.Add(other.Refusals)
	f.Silent = city.Union(f.Silent, other.Silent)
}

// Observed returns the share of the whole that had a writer and was not shed. Where no time was asked about, none was observed.
func (f *Facts) Observed(whole float64) float64 {
	if whole == 0 {
		return 0
	}
	return max(0, 1-f.Unobserved/whole)
}

// Describe gives Observed, Refused and SilentStations to a complete answer that has its status, and is over count readings.
//
// Readings that were shed are all taken to have lain in the area, so Observed is a floor wherever in their cells they lay.
//
// Refused readings lower Observed only where they outnumber the saved ones. Any feed has some stragglers, and a sender may
// send a late reading many times. The answer's count and Saved each leave out some of what was saved in the area's cells,
// so the greater is nearer the truth.
func (f *Facts) Describe(a *answer.Answer, whole float64, count uint64) {
	a.Observed, a.Refused, a.SilentStations = f.Observed(whole), f.Refused, len(f.Silent)
	saved := max(f.Saved, count)
	if a.Status == answer.Withheld && (f.Shed > 0 || f.Refused > saved) { // A share would give away the count.
		a.Observed = 0
	}
	if f.Shed > 0 {
		a.Observed = answer.FloorObserved(a.Observed * float64(count) / float64(count+f.Shed))
	}
	if f.Refused > saved {
		a.Observed = min(a.Observed, answer.FloorObserved(float64(saved)/float64(saved+f.Refused)))
	}
}
