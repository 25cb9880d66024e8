package reading

// A Filter says which of the readings in a query's area and window are counted. The zero Filter keeps them all.
type Filter struct {
	MinSpeed Speed // slower readings are left out
}

// KeepsAll reports whether the filter leaves no reading out.
func (f Filter) KeepsAll() bool { return f == Filter{} }

// ReadsAttributes reports whether the filter depends on anything but a reading's speed.
func (f Filter) ReadsAttributes() bool { return f != Filter{MinSpeed: f.MinSpeed} }
