package api

// A Plan lists the cells that are not simply left to their homes, and the groups that do not deliver plain frames.
type Plan struct {
	Mode       string     `json:"mode"` // off, fractions or full
	Cells      []CellPlan `json:"cells"`
	Deliveries []Delivery `json:"deliveries"`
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
