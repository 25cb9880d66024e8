package api

// A Plan lists the cells whose readings are not all saved by their home, the nearest station, and the
// stations that send their readings to the mergers in a smaller form than the one in which they store them.
type Plan struct {
	Mode       string     `json:"mode"` // off, fractions or full
	Cells      []CellPlan `json:"cells"`
	Deliveries []Delivery `json:"deliveries"`
	Link       Link       `json:"link"`
}

// A Link is the link from the stations to the centre, and an estimate of what each form of delivery would take of it.
type Link struct {
	WidthMbit float64      `json:"width_mbit"`     // as the city file states it; 0 if it does not
	Mbit      float64      `json:"mbit"`           // that live frames take now, without headers
	Readings  int          `json:"readings_per_s"` // that the estimates are for
	Options   []LinkOption `json:"options"`        // from the largest form to the smallest that is allowed

}

// A LinkOption is what frames would take of the link in one form.
type LinkOption struct {
	Form        string  `json:"form"`
	ErrorBudget float64 `json:"error_budget"`
	Mbit        float64 `json:"mbit"`
	Chosen      bool    `json:"chosen"` // it is the first to take at most half of a stated width, or else the last
}

// A Delivery says in what form one station's group sends its readings to the mergers, and why.
type Delivery struct {
	Station     int32   `json:"station"`
	Form        string  `json:"form"`         // compact, which is exact, or panes
	ErrorBudget float64 `json:"error_budget"` // the part of each query's bound that the station may spend on panes
	Reason      string  `json:"reason"`
}

// A CellPlan says who processes what fraction of a cell, and why.
type CellPlan struct {
	Cell      uint32     `json:"cell"`
	BBox      [4]float64 `json:"bbox"`
	Home      int32      `json:"home"`
	Readings  int        `json:"readings_per_s"`
	Fractions []Fraction `json:"fractions"` // the home's first; they add up to 1
	Reason    string     `json:"reason"`
}

// A Fraction is one station's part of a cell.
type Fraction struct {
	Station  int32   `json:"station"`
	Fraction float64 `json:"fraction"`
	Held     float64 `json:"held"`           // what its group last said that it owns; it trails Fraction during a slot transfer
	Readings int     `json:"readings_per_s"` // that its group last said it was offered
}
