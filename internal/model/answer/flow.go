package answer

// A Flow is what rules and rankings need to know of a window besides its figures. The API states only its Sampling.
// The zero value is a window that is weighed by time, and has readings from end to end.
type Flow struct {
	// MeanByTime is 0 unless the window is OK and weighed by distance, by which a few fast vehicles outweigh a jam.
	MeanByTime Mean
	Fleet      Fleet

	// Before, After, Newest and Stop are set only for a live window with readings. For a query
	// that counts several seconds together, they are exact only to its step.
	Before, After int  // how many seconds at its start, and at its end, have no readings
	Newest        Mean // by time, of the last second that has some
	Stop          Stop // only if they span more than StopS, and are fewer than DenseCount

	// Settling and Lagging are set only for a standing query's window that has no count, and may still grow. No reading was
	// added to the window if no answer is Lagging, from this one up to the answer that ends Settling seconds later.
	Settling int
	Lagging  bool // readings have just been due, or may have been, in a grace that the query does not wait for
}

// Span returns the seconds from a window's first reading to its last.
func (f Flow) Span(window int) int { return window - f.Before - f.After }
