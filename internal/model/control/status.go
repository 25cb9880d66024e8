package control

import (
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
)

// Status is the cluster as its leader sees it. The JSON form is fit to show to people.
type Status struct {
	Cluster  string         `json:"cluster"` // empty until the founding
	Leader   string         `json:"leader"`
	Revision int64          `json:"revision"`
	TimeMS   int64          `json:"time_ms"` // by the median of the nodes' clocks
	FirstMS  int64          `json:"first_ms"`
	Queries  int            `json:"queries"`
	Nodes    []NodeStatus   `json:"nodes"`
	Groups   []GroupStatus  `json:"groups"`
	Layouts  []LayoutStatus `json:"layouts"`
}

// NodeStatus is one node and its last report.
type NodeStatus struct {
	Name     string    `json:"name"`
	Role     view.Role `json:"role"`
	HTTP     string    `json:"http"`
	Machine  string    `json:"machine,omitempty"`
	Zone     string    `json:"zone,omitempty"`
	Alive    bool      `json:"alive"`
	SilentMS int64     `json:"silent_ms"` // since its last report, or since this leader's term began
	SkewMS   int64     `json:"skew_ms"`   // its clock less the cluster's
	Draining bool      `json:"draining,omitempty"`
	Drained  bool      `json:"drained,omitempty"` // it has no work left, and can be stopped and forgotten

	Load *Load `json:"load,omitempty"` // stations only
}

// Load is a station's last second.
type Load struct {
	Station     city.StationID `json:"station"`
	CPU         float64        `json:"cores"`
	CPULimit    float64        `json:"cores_limit"`
	Uplink      float64        `json:"uplink_bytes_per_s"`
	UplinkLimit float64        `json:"uplink_limit_bytes_per_s,omitempty"`
	Received    int            `json:"heard_per_s"`
	Owned       int            `json:"owned_per_s"`
	Replicated  int            `json:"followed_per_s"`
	Refused     int            `json:"refused_per_s"`
}

// GroupStatus is one station's log.
type GroupStatus struct {
	Group    city.StationID   `json:"group"`
	Epoch    uint32           `json:"epoch"`
	Leader   string           `json:"leader,omitempty"` // empty when no member says that it leads
	Members  []city.StationID `json:"members"`          // as wanted
	Voting   []city.StationID `json:"voting"`           // alive and caught up
	SealedMS int64            `json:"sealed_ms"`        // the end of its newest sealed second
	LagMS    int64            `json:"lag_ms"`           // from then until its last report, or until now if that is old
	Readings int              `json:"readings_per_s"`
}

// LayoutStatus is one division of the city among mergers.
type LayoutStatus struct {
	Layout      int64             `json:"layout"`
	CaughtUp    bool              `json:"caught_up"`
	Territories []TerritoryStatus `json:"territories"`
}

// TerritoryStatus is one pair of mergers.
type TerritoryStatus struct {
	Mergers []string `json:"mergers"`
	Homes   int      `json:"stations"`
}

// A Plan lists the cells that are not simply left to their homes.
type Plan struct {
	Mode  string     `json:"mode"` // off, fractions or full
	Cells []CellPlan `json:"cells"`
}

// A CellPlan says who processes what fraction of a cell, and why.
type CellPlan struct {
	Cell        grid.Cell      `json:"cell"`
	BBox        [4]float64     `json:"bbox"`
	Home        city.StationID `json:"home"`
	Readings    int            `json:"readings_per_s"`
	Fractions   []Fraction     `json:"fractions"` // the home's first; they add up to 1
	ErrorBudget float64        `json:"allowance"` // the part of each query's bound that thinning may spend
	Reason      string         `json:"reason"`
}

// A Fraction is one station's part of a cell.
type Fraction struct {
	Station  city.StationID `json:"station"`
	Fraction float64        `json:"fraction"`
	Held     float64        `json:"held"`           // what its group last said that it owns; it trails Fraction during a hand-over
	Readings int            `json:"readings_per_s"` // that its group last said it was offered
}
