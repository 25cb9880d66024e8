package roads

// A Meter is told of memory before work on a map takes it. It is also called, perhaps with 0, often enough for the work to be cancelled.
// An error ends the work, and is returned as it is. A nil Meter allows everything.
//
// A map's size says little about such work: an edge of two vertices may be cut into thousands of pieces.
type Meter func(bytes int) error

// Take asks for some more bytes.
func (m Meter) Take(bytes int) error {
	if m == nil {
		return nil
	}
	return m(bytes)
}

// poll lets the meter end a long loop, which is at its ith turn.
func (m Meter) poll(i int) error {
	if i%4096 != 0 {
		return nil
	}
	return m.Take(0)
}
