package api

// A Plan lists the cells that are not simply left to their homes, and the groups that do not deliver plain frames.
type Plan struct {
	Mode       string     `json:"mode"` // off, fractions or full
	Cells      []CellPlan `json:"cells"`
	Deliveries []Delivery `json:"deliveries"`
	Link       Link       `json:"link"`
}

// A Link is what the mergers have measured of the link from the stations to the centre.
type Link struct {
	WidthMbit  float64 `json:"width_mbit"`  // as a probe found it; 0 if it is wide, or not known
	DelayMS    int     `json:"delay_ms"`    // by which its queue delays the frames of three groups in four, at most
	Mbit       float64 `json:"mbit"`        // that live frames take, without headers
	PlainMbit  float64 `json:"plain_mbit"`  // about what they would take if all were plain
	ShedGroups int     `json:"shed_groups"` // whose frames it has no room for; the queries that need them are incomplete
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
