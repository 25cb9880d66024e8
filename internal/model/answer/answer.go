// Package answer is a query's answer for one window, as mergers hand it to gateways.
package answer

import (
	"math"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

// A Status is the kind of an answer. Gap notices are made by gateways, for windows that were skipped or never answered.
type Status uint8

const (
	OK Status = iota
	Empty
	Withheld // complete, but over fewer readings than the query's minimum
	Incomplete
	Skipped // the merger had no room for the query

	Statuses = iota
)

// An Answer is about the window of a query that ends at End.
type Answer struct {
	Query  uint64 // the query's key
	End    reading.Second
	Status Status

	// When complete. Package observation says what they mean.
	Observed       float64
	Refused        uint64
	SilentStations int
	SilentShare    float64 // only of a period, so it is never sent
	Unjudged       reading.Unjudged

	MayGrow bool // when complete: late readings can add to its window, so it is not final

	// When OK or Empty. An empty window has readings if they are weighed by distance, and all stood still.
	Count    uint64
	Standing uint64 // how many of them have speed 0
	Flow     Flow

	// When OK.
	Error  float64 // the rank error proved for every value and share
	Values []Value // one for each of the query's quantiles
	Mean   Mean
	Above  []float64 // for each of the query's thresholds, the share of the weight that is above it

	// When Incomplete.
	Covered float64
	Missing []city.StationID

	// When Skipped.
	Shortage Shortage
}

// Complete reports whether the answer accounts for all of its window.
func (a *Answer) Complete() bool { return a.Status < Incomplete }

// RefusedShare returns the largest share of the area's readings that can have been refused. Refusals are known only by cell and class,
// so all are assumed to lie in the area. It is 0 for a withheld answer, since the share would give away the count.
func (a *Answer) RefusedShare() float64 {
	if a.Status == Withheld {
		return 0
	}
	return CeilShare(float64(a.Refused), float64(a.Refused+a.Count))
}

// LacksNothing reports whether a complete answer knows of no traffic that its readings may not show.
func (a *Answer) LacksNothing() bool {
	return a.Observed >= 1 && a.Refused == 0 && a.SilentStations == 0 && a.Unjudged == reading.Unjudged{}
}

// A Value is a percentile, with a band that holds the exact one.
type Value struct{ Speed, Low, High reading.Speed }

// A Mean is a speed in units of 0.001 m/s.
type Mean uint32

// MPS returns the speed in metres a second.
func (m Mean) MPS() float64 { return float64(m) / 1000 }

// Band returns the range that holds the exact value of one of the answer's shares. Shares of 0 and 1 are exact, since the
// least and the greatest speed are.
func (a *Answer) Band(share float64) (low, high float64) {
	if share == 0 || share == 1 {
		return share, share
	}
	return max(share-a.Error, 0), min(share+a.Error, 1)
}

// Reset clears a for another window, and keeps its slices for reuse.
func (a *Answer) Reset(query uint64, end reading.Second) {
	*a = Answer{Query: query, End: end, Values: a.Values[:0], Above: a.Above[:0], Missing: a.Missing[:0]}
}

const million = 1_000_000

// Unobserved converts Observed to the form in which it is sent and stored: 1 - observed, in millionths. Only exactly 1
// gives 0.
func Unobserved(observed float64) uint32 {
	if observed >= 1 {
		return 0
	}
	return max(1, uint32(math.Round((1-max(observed, 0))*million)))
}

// FloorObserved rounds a bound on Observed down to what can be sent, so that it still holds when it arrives.
func FloorObserved(bound float64) float64 { return math.Floor(bound*million) / million }

// CeilShare returns a part's share of a whole, rounded up to millionths, and at most 1.
func CeilShare(part, whole float64) float64 {
	if part == 0 {
		return 0
	}
	return min(1, math.Ceil(part*million/whole)/million)
}

// Observed is the inverse of Unobserved.
func Observed(unobserved uint32) float64 { return float64(million-unobserved) / million }
