package schedule

import "github.com/gridline/gridline/internal/model/reading"

// History keeps a bin's readings apart by the bin in which they arrived. Bins are given by their starts.

// OldestBinTaken returns the oldest bin whose readings can arrive during a bin of arrival.
// The readings of every later bin can too, up to the bin of arrival itself.
func (s Schedule) OldestBinTaken(arrival, length reading.Second) reading.Second {
	return s.OldestTaken(arrival) / length * length
}

// NextArrivalBin returns the bin that follows a bin of arrival, or 0 if no reading of the bin at start can arrive in that one.
func (s Schedule) NextArrivalBin(start, arrival, length reading.Second) reading.Second {
	if next := arrival + length; s.Takes(start+length-1, next) {
		return next
	}
	return 0
}

// ArrivalsEnd returns the end of the last bin of arrival that the bins before end need. A bin is final only once it has a row for each
// bin in which its readings can arrive, even if none did.
func (s Schedule) ArrivalsEnd(end, length reading.Second) reading.Second {
	return (end-1+s.LateOf(end-1))/length*length + length
}
