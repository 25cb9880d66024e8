package pane

import (
	"slices"

	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
)

// A Binning says what the bins of a Tally are.
type Binning[B comparable] struct {
	// Of returns the bin of the readings of one second that arrived in another, or in the same.
	Of func(second, arrival reading.Second) (bin B, selected bool)
	// SameUntil returns the end of the seconds of arrival, from a given one on, that Of does not tell apart for delayed readings.
	SameUntil func(arrival reading.Second) reading.Second
}

// A binFinder gives a Tally's bins small numbers, and caches for one hour of arrival which second belongs to which bin. Calling
// Binning.Of for each reading would take longer than counting the reading.
type binFinder[B comparable] struct {
	Binning[B]
	bins   []B
	number map[B]int32 // a bin's index in bins

	hourTables
}

// hourTables have the numbers of the bins that have been looked up for one hour of arrival.
type hourTables struct {
	hour     reading.Second
	punctual []int32                  // by the second of the hour
	spans    *[past.Hour]*arrivalSpan // by the second of the hour; nil until a delayed reading is looked up
}

// An arrivalSpan is seconds of arrival that a Binning does not tell apart.
type arrivalSpan struct {
	first, end int     // as seconds of the hour
	numbers    []int32 // of the bins, by how long before the end a reading's own second is
}

// In place of a bin's number.
const (
	unselected = -1
	unknownBin = -2
)

func (f *binFinder[B]) goTo(hour reading.Second) {
	if hour != f.hour || f.punctual == nil {
		f.hour, f.punctual, f.spans = hour, slices.Repeat([]int32{unknownBin}, int(past.Hour)), nil
	}
}

// binAt returns the number of the bin of a reading that arrived in a second of the hour, or unselected.
func (f *binFinder[B]) binAt(arrival, age uint16) int32 {
	if bin := f.punctual[arrival]; age == 0 && bin != unknownBin {
		return bin
	}
	return f.findBin(arrival, age)
}

func (f *binFinder[B]) findBin(arrival, age uint16) int32 {
	known := &f.punctual[arrival]
	if age > 0 {
		if f.spans == nil {
			f.divideHour()
		}
		s := f.spans[arrival]
		back := s.end - int(arrival) + int(age)
		for len(s.numbers) <= back {
			s.numbers = append(s.numbers, unknownBin)
		}
		known = &s.numbers[back]
	}
	if *known == unknownBin {
		*known = unselected
		at := f.hour + reading.Second(arrival)
		if bin, selected := f.Of(at-reading.Second(age), at); selected {
			*known = f.numberOf(bin)
		}
	}
	return *known
}

// spanAt returns the span of a second of the hour. It is empty while no delayed reading has been looked up.
func (t *hourTables) spanAt(arrival uint16) arrivalSpan {
	if t.spans == nil {
		return arrivalSpan{}
	}
	return *t.spans[arrival]
}

// knownRun returns how many readings at the start of the columns the cache already shows to be in a bin. It stops at a reading that
// did not arrive in the seconds of the hour [from, to), and at a delayed one that did not arrive within s. It does the work of binAt
// for a run of readings, without a call for each.
func (t *hourTables) knownRun(bin int32, arrivals, ages []uint16, from, to uint16, s arrivalSpan) int {
	punctual, ages := t.punctual[from:to], ages[:len(arrivals)]
	for i, arrival := range arrivals {
		at, age := int(arrival-from), int(ages[i])
		if at >= len(punctual) || age == 0 && punctual[at] != bin {
			return i
		}
		if back := s.end - int(arrival) + age; age != 0 && (int(arrival) < s.first || back <= age || back >= len(s.numbers) || s.numbers[back] != bin) {
			return i
		}
	}
	return len(arrivals)
}

func (f *binFinder[B]) divideHour() {
	f.spans = new([past.Hour]*arrivalSpan)
	s := &arrivalSpan{}
	for i := range f.spans {
		if i == s.end {
			s = &arrivalSpan{first: i, end: int(min(past.Hour, f.SameUntil(f.hour+reading.Second(i))-f.hour))}
		}
		f.spans[i] = s
	}
}

func (f *binFinder[B]) numberOf(bin B) int32 {
	number, seen := f.number[bin]
	if !seen {
		number = int32(len(f.bins))
		f.number[bin], f.bins = number, append(f.bins, bin)
	}
	return number
}
